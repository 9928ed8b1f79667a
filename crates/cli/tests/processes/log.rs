//! A log that cannot be written costs lines, and nothing else.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use convoy_client::ConnectArgs;
use rustix::process::Signal;

use crate::support::{Running, Site, eventually, signal, status};

#[test]
fn a_node_whose_log_nobody_reads_saves_positions_and_stops_when_told() {
    let (site, (mut log, _unread)) = (Site::new(), UnixStream::pair().unwrap());
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 1024]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = site.command(&format!("node {}", site.node_flags(0)));
    let mut node = Running(command.stderr(OwnedFd::from(log)).spawn().unwrap());

    let url = format!("http://127.0.0.1:{}", site.port);
    status(&ConnectArgs::of_urls([&url]));
    let now_s = jiff::Timestamp::now().as_second();
    fs::write(site.path("fix.csv"), format!("vehicle,time,lat,lon\ntruck,{now_s},50,8\n")).unwrap();
    site.run(&format!("send fix.csv --url {url}"));
    signal(node.0.id(), Signal::TERM);
    eventually("it has stopped", || node.0.try_wait().unwrap().is_some());
    assert!(node.0.wait().unwrap().success());
}

#[test]
fn a_bridge_whose_log_is_on_a_full_disk_goes_on() {
    let (site, broker) = (Site::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (url, address) = (&site.up("--nodes 1")[0].url, broker.local_addr().unwrap());
    let words = format!("bridge --broker mqtt://{address} --topic fleet --no-spool --url {url}");
    let full = File::options().write(true).open("/dev/full").unwrap();
    let mut bridge = Running(site.command(&words).stderr(full).spawn().unwrap());

    // It logs that the broker has hung up, before it calls again.
    broker.set_nonblocking(true).unwrap();
    for _ in 0..3 {
        eventually("it calls the broker", || {
            assert_eq!(bridge.0.try_wait().unwrap(), None);
            broker.accept().is_ok()
        });
    }
}
