//! Syncs that only a loss of power would miss, seen by a library that is loaded into each program.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// Adds a line to `calls` for each sync, with the path of what is synced.
const SPY: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static int note(const char *name, long call, int fd) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    readlink(link, path, sizeof path - 1);
    FILE *calls = fopen("calls", "a");
    fprintf(calls, "%s %s\n", name, path);
    fclose(calls);
    return call == SYS_syncfs ? 0 : syscall(call, fd);
}
int fsync(int fd) { return note("fsync", SYS_fsync, fd); }
int syncfs(int fd) { return note("syncfs", SYS_syncfs, fd); }
"#;

struct Spy {
    root: PathBuf,
    _folder: tempfile::TempDir,
}

impl Spy {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().canonicalize().unwrap();
        fs::write(root.join("spy.c"), SPY).unwrap();
        let flags = ["-w", "-shared", "-fPIC", "-o", "spy.so", "spy.c"];
        assert!(Command::new("cc").args(flags).current_dir(&root).status().unwrap().success());
        Self { root, _folder: folder }
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.root).env("LD_PRELOAD", self.root.join("spy.so"));
        command
    }

    /// Those since the last look, with paths from the root.
    fn calls(&self) -> Vec<String> {
        let calls = fs::read_to_string(self.root.join("calls")).unwrap_or_default();
        fs::write(self.root.join("calls"), "").unwrap();
        calls.replace(self.root.to_str().unwrap(), "").lines().map(String::from).collect()
    }

    /// Runs the runbook's block that has these words, with `/var` in the root.
    fn follow(&self, words: &str) {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/backup.md");
        let runbook = fs::read_to_string(path).unwrap();
        let mut blocks = runbook.split("```").filter_map(|block| block.strip_prefix("sh\n"));
        let block = blocks.find(|block| block.contains(words)).unwrap();
        let noted = "tar() { command tar \"$@\" && echo tar >>calls; }
            rm() { echo rm >>calls; }
            systemctl() { echo \"$1\" >>calls; }\n";
        let script = noted.to_owned() + &block.replace(" /var/", " var/");
        assert!(self.command("bash").args(["-c", &script]).status().unwrap().success());
    }
}

#[test]
fn the_runbook_syncs_a_backup_before_it_removes_the_other_and_a_restore_before_the_start() {
    let spy = Spy::new();
    let data = spy.root.join("var/lib/convoy/backups/nightly/data");
    fs::create_dir_all(&data).unwrap();
    fs::write(data.join("identity"), "saved").unwrap();
    spy.follow("-cf /var/backups");
    assert_eq!(spy.calls(), ["tar", "syncfs /var/backups/convoy", "rm"]);
    spy.follow("-xf /var/backups");
    assert_eq!(spy.calls(), ["tar", "syncfs /var/lib/convoy", "start"]);
    assert_eq!(fs::read(spy.root.join("var/lib/convoy/data/identity")).unwrap(), b"saved");
}

#[test]
fn the_bridge_syncs_the_folder_of_its_refusals_before_it_calls_anybody() {
    let (spy, listener) = (Spy::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    fs::create_dir(spy.root.join("kept")).unwrap();
    std::os::unix::fs::symlink("kept/refusals.jsonl", spy.root.join("link")).unwrap();
    let at = listener.local_addr().unwrap();
    let words = format!("bridge --url http://{at} --broker mqtt://{at} --topic a --refusals link");
    let mut command = spy.command(env!("CARGO_BIN_EXE_convoy"));
    let mut bridge = command.args(words.split(' ')).stderr(Stdio::null()).spawn().unwrap();
    listener.set_nonblocking(true).unwrap();
    while listener.accept().is_err() {
        assert!(bridge.try_wait().unwrap().is_none(), "the bridge has ended");
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    bridge.kill().and_then(|()| bridge.wait()).unwrap();
    assert_eq!(spy.calls(), ["fsync /kept"]);
}
