use std::fs::File;
use std::net::TcpStream;
use std::process::Command;

use convoy_client::ConnectArgs;

use crate::support::{Running, Site, fixes, save, saved, status};

const FILES: usize = 256;

#[test]
fn idle_connections_take_neither_the_nodes_own_files_nor_a_senders_place() {
    let site = Site::new();
    let limited =
        format!("ulimit -n {FILES} && exec \"$0\" node --shards 2 {}", site.node_flags(0));
    let mut command = Command::new("sh");
    command.args(["-c", &limited, env!("CARGO_BIN_EXE_convoy")]).current_dir(site.path(""));
    let mut node =
        Running(command.stderr(File::create(site.path("log")).unwrap()).spawn().unwrap());
    let connect = ConnectArgs::of_urls([format!("http://127.0.0.1:{}", site.port)]);
    status(&connect);

    let flood = |port| (0..FILES).map(move |_| TcpStream::connect(("127.0.0.1", port)).unwrap());
    let _idle: Vec<_> = flood(site.port).chain(flood(site.port + 50)).collect();
    save(&connect, &fixes("truck", 50));
    assert_eq!(saved(&connect), 50);
    assert!(node.0.try_wait().unwrap().is_none());
    assert!(!site.read("log").contains("Too many open files"));
}
