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
