//! The runbook's edits of the operator's `env.sh`.

use std::process::Command;

fn line_with(words: &str) -> &'static str {
    include_str!("../../../docs/deploy.md").lines().find(|line| line.contains(words)).unwrap()
}

#[test]
fn removing_any_machine_leaves_the_other_urls() {
    let (first, grow) = (line_with("URLS=https"), line_with(">> env.sh"));
    let remove = line_with("sed -i").rsplit("&&").next().unwrap();
    for gone in 1..=4 {
        let folder = tempfile::tempdir().unwrap();
        let remove = remove.replace("node4", &format!("node{gone}"));
        let script = format!("echo {first} > env.sh\n{grow}\n{remove}\n. ./env.sh\necho $URLS");
        let output = Command::new("bash").args(["-c", &script]).current_dir(&folder).output();
        let others = (1..=4).filter(|&node| node != gone);
        let urls: Vec<_> = others.map(|node| format!("https://node{node}.example:7700")).collect();
        assert_eq!(String::from_utf8(output.unwrap().stdout).unwrap().trim(), urls.join(","));
    }
}
