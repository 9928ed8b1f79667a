//! Two scenarios on real processes. They need the `convoy` binary that the workspace's tests build.

use std::process::Command;

#[test]
fn promises_hold_through_a_partition_and_a_rolled_back_disk() {
    let mut run = Command::new(env!("CARGO_BIN_EXE_convoy-faults"));
    run.args(["run", "--untimed", "cut-at-close", "rolled-back-disk"]);
    let output = run.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && said.contains("2 of 2 scenarios passed"), "{said}");
}
