//! Exports from a real node, to clients that do not read them.

use std::io::{Read, Write};
use std::net::TcpStream;

use convoy_client::ConnectArgs;

use crate::support::{Running, Site, eventually, saved, status};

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
