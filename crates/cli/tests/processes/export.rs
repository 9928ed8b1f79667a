//! Exports that break off, or that nobody reads.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::{PermissionsExt, symlink};

use convoy_client::ConnectArgs;
use convoy_service::wire::export;
use rustix::process::Signal;

use crate::support::{Running, Site, eventually, saved, signal, status};

#[test]
fn an_export_that_nobody_reads_holds_up_no_other() {
    let site = Site::new();
    let flags =
        format!("node {} --cores 1 --shards 2 --clock-speed 20 --log warn", site.node_flags(0));
    let _node = Running(site.command(&flags).spawn().unwrap());
    let address = format!("127.0.0.1:{}", site.port);
    let connect = ConnectArgs::of_urls([format!("http://{address}")]);
    status(&connect);
    // These make several files a shard, and as text are far more than a socket's buffers hold.
    site.run(&format!("sim --url http://{address} --vehicles 10000 --duration-s 300"));
    let count = saved(&connect);
    assert!(count > 200_000, "{count}");

    let begin = |_| {
        loop {
            let mut socket = TcpStream::connect(&address).unwrap();
            let request = "GET /v1/export?format=jsonl HTTP/1.1\r\nhost: localhost\r\n\r\n";
            socket.write_all(request.as_bytes()).unwrap();
            let mut line = [0; "HTTP/1.1 200".len()];
            socket.read_exact(&mut line).unwrap();
            // The node may not have noticed yet that the last round's clients have gone.
            if &line != b"HTTP/1.1 429" {
                assert_eq!(&line, b"HTTP/1.1 200");
                break socket;
            }
        }
    };
    // Where an export comes to a stand is a matter of chance.
    for _ in 0..5 {
        let (_unread, connect) = ([(); 2].map(begin), connect.clone());
        let reader = std::thread::spawn(move || [(); 2].map(|()| saved(&connect)));
        eventually("the other exports end", || reader.is_finished());
        assert_eq!(reader.join().unwrap(), [count; 2]);
    }
}

/// A stand-in node whose exports have one fix, and lack their end unless `is_whole`.
fn exporting(runtime: &tokio::runtime::Runtime, is_whole: bool) -> String {
    let mut body = export::MAGIC.to_vec();
    let mut batch = convoy_core::ReceivedBatch::default();
    let fix =
        convoy_core::Fix::new(1_780_300_800_000, convoy_core::Point::from_degrees(50.0, 10.0));
    batch.push(b"a", &fix, fix.time_ms).unwrap();
    export::write_batch(&batch, &mut body);
    if is_whole {
        export::write_end(1, &mut body);
    }
    let router = axum::Router::new().route("/v1/export", axum::routing::get(async || body));
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, router).into_future());
    url
}

#[test]
fn a_file_behind_a_link_is_replaced_only_by_a_whole_export() {
    let (site, runtime) = (Site::new(), tokio::runtime::Runtime::new().unwrap());
    fs::create_dir(site.path("days")).unwrap();
    fs::write(site.path("days/monday"), "earlier").unwrap();
    fs::set_permissions(site.path("days/monday"), fs::Permissions::from_mode(0o600)).unwrap();
    symlink("monday", site.path("days/latest.jsonl")).unwrap();
    let export = |is_whole| format!("export --url {}", exporting(&runtime, is_whole));

    site.refuse(&format!("{} -o days/latest.jsonl", export(false)), "not whole");
    assert_eq!(site.read("days/monday"), "earlier");
    site.run(&format!("{} -o days/latest.jsonl", export(true)));
    assert!(site.read("days/monday").starts_with(r#"{"vehicle":"a""#));
    assert!(site.path("days/latest.jsonl").is_symlink());
    assert_eq!(site.path("days/monday").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(site.run(&format!("{} -o /dev/stdout", export(true))).starts_with("vehicle,"));
}

#[test]
fn an_export_whose_reader_has_gone_fails() {
    let (site, runtime) = (Site::new(), tokio::runtime::Runtime::new().unwrap());
    // A process that another test is starting may hold a pipe's end for a moment, but cannot undo this.
    let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
    reader.shutdown(std::net::Shutdown::Both).unwrap();
    let mut export = site.command(&format!("export --url {}", exporting(&runtime, true)));
    let ended = export.stdout(std::os::fd::OwnedFd::from(writer)).output().unwrap();
    assert!(!ended.status.success());
    assert!(String::from_utf8(ended.stderr).unwrap().contains("its reader has gone"));
}

#[test]
fn a_file_is_begun_again_on_another_node_when_its_export_breaks_off() {
    let (site, runtime) = (Site::new(), tokio::runtime::Runtime::new().unwrap());
    let urls = [false, true].map(|is_whole| exporting(&runtime, is_whole)).join(",");
    site.run(&format!("export --url {urls} -o all.jsonl"));
    assert_eq!(site.read("all.jsonl").lines().count(), 1);
}

#[test]
fn an_export_without_a_coordinator_is_entered_although_its_node_is_killed() {
    let site = Site::new();
    let mut nodes = site.up("--nodes 3");
    site.run(&format!("status --url {} --wait 100", nodes[0].url));
    // A coordinator would have the entry in its own copy of the log.
    let cluster = status(&ConnectArgs::of_urls([&nodes[0].url]));
    let other = cluster.nodes.iter().find(|it| it.address != cluster.coordinator).unwrap();
    nodes.sort_by_key(|node| node.url != other.url);
    let address = other.url.trim_start_matches("http://");
    let ask = |path: &str| {
        let mut stream = TcpStream::connect(address).unwrap();
        let request =
            format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).unwrap();
        BufReader::new(stream).lines().map(Result::unwrap)
    };
    nodes[1..].iter().for_each(|node| signal(node.pid, Signal::KILL));
    assert!(ask("/v1/export").next().unwrap().contains("200"));
    let kept = || nodes[0].folder.join("data/drawer").read_dir().into_iter().flatten().flatten();
    eventually("it is kept", || kept().any(|file| file.metadata().unwrap().len() > 0));
    signal(nodes[0].pid, Signal::KILL);
    eventually("it has ended", || TcpStream::connect(address).is_err());

    site.up("");
    let is_entered = || ask("/v1/log").collect::<String>().contains("entered late");
    eventually("it is entered, and no longer kept", || is_entered() && kept().count() == 0);
}

#[test]
fn an_export_that_stands_still_says_so() {
    let site = Site::new();
    let nodes = site.up("--nodes 3");
    site.run(&format!("status --url {} --wait 100", nodes[0].url));
    nodes[1..].iter().for_each(|node| signal(node.pid, Signal::KILL));
    let mut export = site.command(&format!("export --url {} -o all.csv", nodes[0].url));
    let mut export = Running(export.stderr(std::process::Stdio::piped()).spawn().unwrap());
    let first = BufReader::new(export.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(first.starts_with("waiting for the cluster, after 0 fixes"), "{first}");
}
