//! `convoy reference` on the stories in `tests/cases`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

fn cases() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/cases")
}

fn reference(file: &Path, flags: &[&str]) -> Vec<Value> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_convoy"));
    let output = command.arg("reference").arg(file).args(flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    values(&output.stdout)
}

fn values(lines: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(lines).into_iter().map(Result::unwrap).collect()
}

#[test]
fn every_story_gives_its_groups() {
    let paths = fs::read_dir(cases()).unwrap().map(|entry| entry.unwrap().path());
    let stories: Vec<_> = paths.filter(|path| path.extension() == Some("csv".as_ref())).collect();
    assert!(stories.len() >= 17);
    for story in stories {
        let expected = values(&fs::read(story.with_extension("groups.jsonl")).unwrap());
        let flags = ["--groups", "--rejudge-slices", "0", "--linger-slices", "0"];
        assert_eq!(reference(&story, &flags), expected, "{}", story.display());
    }
}

#[test]
fn a_later_start_keeps_the_given_ids() {
    let (story, groups) = (cases().join("merges.csv"), cases().join("merges.groups.jsonl"));
    let mut expected = reference(&story, &[]);
    expected.retain(|event| event["slice"].as_i64() >= Some(178_030_099));
    assert!(expected.iter().any(|event| event["reason"] == "merged"));
    let flags = ["--first-slice", "178030099", "--start-groups", groups.to_str().unwrap()];
    assert_eq!(reference(&story, &flags), expected);
}

#[test]
fn a_late_row_at_the_end_changes_nothing_on_any_count_of_threads() {
    let mut csv = String::from("vehicle,time,lat,lon,received\n");
    for (convoy, member) in (0..24).flat_map(|convoy| (0..5).map(move |member| (convoy, member))) {
        for at_s in (10 * convoy..=420).step_by(5) {
            let lon = 1.0 + f64::from(20 * at_s - 14 * member) / 111e3;
            let time = 1_780_000_000 + at_s;
            csv += &format!("c{convoy}-{member},{time},1.{convoy:02},{lon:.6},{time}\n");
        }
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, &csv).unwrap();
    let expected = reference(file.path(), &["--warnings", "--threads", "1"]);
    assert_eq!(expected.len(), 2 * 24);
    fs::write(&file, csv + "van,1780000418,5,5,1780000488\n").unwrap();
    for threads in 1..=16 {
        let found = reference(file.path(), &["--warnings", "--threads", &threads.to_string()]);
        assert!(found == expected, "{threads} threads");
    }
}
