//! The real network over loopback. Each test runs both ends on one thread, so a busy machine
//! slows them alike and cannot make one look silent to the other.

mod support;

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::{Authority, FRAME_BYTES_MAX, Lane, NetError, Network, TcpNetwork, Timing};
use futures::FutureExt;
use futures::future::join_all;
use support::{Proxy, eventually, keys, keys_from, node, node_at};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

async fn ask(from: &TcpNetwork, to: &str, head: &'static str) -> Result<Bytes, NetError> {
    from.call(to, Lane::Quick, head.into(), "body".into()).await
}

async fn cause(from: &TcpNetwork, to: &str, head: &'static str) -> String {
    ask(from, to, head).await.unwrap_err().cause
}

#[tokio::test]
async fn concurrent_calls_of_every_size_share_one_connection_a_lane() {
    for keys in [None, Some(keys())] {
        let (a, _) = node(keys.clone(), Timing::default());
        let (b, echo) = node(keys, Timing::default());
        let proxy = Proxy::to(b.address()).await;
        let calls = (0..600_usize).map(async |index| {
            let length = if index % 100 == 99 { 1_000_003 } else { index * index % 40_000 };
            let body: Bytes = (0..length).map(|at| ((at + index) % 251) as u8).collect();
            let lane = [Lane::Quick, Lane::Slice, Lane::Bulk][index % 3];
            assert!(a.call(&proxy.address, lane, "".into(), body.clone()).await.unwrap() == body);
        });
        join_all(calls).await;
        assert_eq!((a.calls(), echo.started.load(SeqCst)), (600, 600));
        assert_eq!(proxy.connections.load(SeqCst), 3);
    }
}

#[tokio::test]
async fn notes_arrive_in_order_and_are_refused_when_they_back_up_or_their_peer_is_down() {
    let ((a, _), (b, echo)) = (node(None, Timing::default()), node(None, Timing::default()));
    // Nothing is written meanwhile, since this never yields.
    let notes = (0..100).map(|number| Bytes::from(vec![number; 1 << (number % 21)]));
    let halves = |note: &Bytes| vec![note.slice(..note.len() / 2), note.slice(note.len() / 2..)];
    let taken =
        Vec::from_iter(notes.take_while(|note| a.tell(b.address(), "".into(), halves(note))));
    assert!((40..50).contains(&taken.len()), "{}", taken.len());
    eventually(async || echo.notes.lock().len() == taken.len()).await;
    assert!(*echo.notes.lock() == taken);
    b.stop();
    eventually(async || !a.tell(b.address(), "".into(), Vec::new())).await;
}

#[tokio::test]
async fn notes_between_answered_calls_draw_no_acknowledgements() {
    let timing = Timing { silence: Duration::from_millis(1_200), ..Timing::default() };
    let ((a, _), (b, _)) = (node(None, timing), node(None, timing));
    let proxy = Proxy::to(b.address()).await;
    ask(&a, &proxy.address, "").await.unwrap();
    let before = proxy.back.reads.load(SeqCst);
    for _ in 0..10 {
        assert!(a.tell(&proxy.address, "note".into(), Vec::new()));
        sleep(timing.silence / 8).await;
        ask(&a, &proxy.address, "").await.unwrap();
    }
    // A tick may fall between a call and its answer.
    let acknowledgements = proxy.back.reads.load(SeqCst) - before - 10;
    assert!(acknowledgements <= 3, "{acknowledgements}");
}

#[tokio::test]
async fn notes_alone_keep_their_connection_and_find_a_cut_in_either_direction() {
    for cuts_forth in [true, false] {
        let timing = Timing { idle: Duration::from_millis(200), ..Timing::default() };
        let ((a, _), (b, echo)) = (node(None, timing), node(None, timing));
        let proxy = Proxy::to(b.address()).await;
        let tell = || a.tell(&proxy.address, "note".into(), Vec::new());
        for _ in 0..100 {
            assert!(tell());
            sleep(Duration::from_millis(10)).await;
        }
        eventually(async || echo.notes.lock().len() == 100).await;
        assert_eq!(proxy.connections.load(SeqCst), 1);
        if cuts_forth { &proxy.forth } else { &proxy.back }.cut();
        let is_down = || a.silence(&proxy.address) == Duration::MAX;
        eventually(async || !tell() && is_down()).await;
    }
}

#[tokio::test]
async fn calls_beyond_the_window_wait_their_turn() {
    let ((a, _), (b, echo)) = (node(None, Timing::default()), node(None, Timing::default()));
    let mut calls = tokio::task::JoinSet::new();
    for _ in 0..20_000 {
        let (a, to) = (a.clone(), b.address().clone());
        calls.spawn(async move { ask(&a, &to, "slow").await });
    }
    assert!(calls.join_all().await.iter().all(Result::is_ok));
    assert_eq!(echo.started.load(SeqCst), 20_000);
}

#[tokio::test]
async fn a_call_to_the_advertised_address_touches_no_socket() {
    let listen = "127.0.0.1:0".parse().unwrap();
    let a = TcpNetwork::bind(listen, Some("me".into()), None, Timing::default()).unwrap();
    assert_eq!(cause(&a, "me", "").await, "this node is not serving");
    a.serve(std::sync::Arc::new(support::Echo::default()));
    assert_eq!(ask(&a, "me", "").await.unwrap(), "body");
    assert_eq!(a.calls(), 0);
}

#[tokio::test]
async fn a_slow_handler_is_not_silence() {
    let ((a, _), (b, _)) = (node(None, Timing::default()), node(None, Timing::default()));
    assert_eq!(ask(&a, b.address(), "slow").await.unwrap(), "body");
}

#[tokio::test]
async fn a_peer_is_not_called_silent_before_it_has_been_pinged() {
    let patient = Timing { silence: Duration::from_secs(6), ..Timing::default() };
    let ((a, _), (b, _)) = (node(None, patient), node(None, patient));
    let watch = async {
        for _ in 0..30 {
            tokio::time::sleep(Duration::from_millis(50)).await;
            assert_eq!(a.silence(b.address()), Duration::ZERO);
        }
    };
    tokio::select! {
        answer = ask(&a, b.address(), "hang") => panic!("{answer:?}"),
        () = watch => {}
    }
}

#[tokio::test]
async fn a_slow_link_is_not_silence_even_within_one_tls_record() {
    let keys = Some(keys());
    let ((a, _), (b, _)) = (node(keys.clone(), Timing::default()), node(keys, Timing::default()));
    let proxy = Proxy::to(b.address()).await;
    proxy.forth.bytes_per_s.store(25_000, SeqCst);
    proxy.back.bytes_per_s.store(25_000, SeqCst);
    let body = Bytes::from(vec![7; 40_000]);
    assert!(a.call(&proxy.address, Lane::Bulk, "".into(), body.clone()).await.unwrap() == body);
}

#[tokio::test]
async fn our_own_pause_is_not_silence() {
    let ((a, _), (b, echo)) = (node(None, Timing::default()), node(None, Timing::default()));
    let pause = async {
        eventually(async || echo.started.load(SeqCst) == 1).await;
        std::thread::sleep(3 * Timing::default().silence);
    };
    let (answer, ()) = tokio::join!(ask(&a, b.address(), "slow"), pause);
    assert_eq!(answer.unwrap(), "body");
}

#[tokio::test]
async fn a_cut_in_either_direction_fails_calls_until_it_heals() {
    let ((a, _), (b, echo)) = (node(None, Timing::default()), node(None, Timing::default()));
    let proxy = Proxy::to(b.address()).await;
    for flow in [&proxy.forth, &proxy.back] {
        let before = echo.started.load(SeqCst);
        let cut = async {
            eventually(async || echo.started.load(SeqCst) > before).await;
            flow.cut();
        };
        let (cause, ()) = tokio::join!(cause(&a, &proxy.address, "hang"), cut);
        assert_eq!(cause, "silent for 300 ms");

        let mut next = a.call(&proxy.address, Lane::Bulk, "".into(), "".into());
        assert!((&mut next).now_or_never().is_none(), "a failure yields once");
        assert!(next.now_or_never().expect("and waits for nothing else").is_err());

        flow.heal();
        eventually(async || ask(&a, &proxy.address, "").await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_peer_whose_handshakes_outlast_the_silence_is_reached_on_every_lane() {
    let ((a, _), (b, _)) = (node(None, Timing::default()), node(None, Timing::default()));
    let proxy = Proxy::to(b.address()).await;
    proxy.setup_ms.store(600, SeqCst);
    eventually(async || ask(&a, &proxy.address, "").await.is_ok()).await;
    for lane in [Lane::Slice, Lane::Bulk] {
        a.call(&proxy.address, lane, "".into(), "".into()).await.unwrap();
    }
}

#[tokio::test]
async fn a_peer_whose_round_trip_is_twice_the_silence_is_reached() {
    let ((a, _), (b, _)) = (node(None, Timing::default()), node(None, Timing::default()));
    let far = support::far_away(b.address(), Timing::default().silence).await;
    eventually(async || ask(&a, &far, "").await.is_ok()).await;
    tokio::time::sleep(3 * Timing::default().silence).await;
    assert_eq!(ask(&a, &far, "").await.unwrap(), "body");
}

#[tokio::test]
async fn a_peer_that_is_prompt_and_late_by_turns_is_given_up_only_twice() {
    let ((a, _), (b, _)) = (node(None, Timing::default()), node(None, Timing::default()));
    let proxy = Proxy::to(b.address()).await;
    let mut answered = Vec::new();
    for _ in 0..4 {
        eventually(async || ask(&a, &proxy.address, "").await.is_ok()).await;
        proxy.back.stall_ms.store(800, SeqCst);
        answered.push(ask(&a, &proxy.address, "").await.is_ok());
    }
    assert_eq!(answered[2..], [true, true]);
    proxy.back.cut();
    assert_eq!(cause(&a, &proxy.address, "").await, "silent for 300 ms");
}

#[tokio::test]
async fn a_member_of_a_crowd_seldom_probes() {
    let probe_gap = Timing::for_cluster(1_000_000).probe_gap;
    let (a, _) = node(None, Timing { probe_gap, ..Timing::default() });
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, mut knocks) = (door.local_addr().unwrap().to_string(), 0);
    let slam = async {
        while door.accept().await.is_ok() {
            knocks += 1;
        }
    };
    let call = async {
        for _ in 0..20 {
            assert!(ask(&a, &address, "").await.is_err());
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! { () = slam => {} () = call => {} }
    assert_eq!(knocks, 2, "the first call, and one probe");
}

#[tokio::test]
async fn a_silence_shows_before_calls_fail_and_ends_with_the_first_answer() {
    let patient = Timing { silence: Duration::from_secs(1), ..Timing::default() };
    let ((a, _), (b, _)) = (node(None, patient), node(None, patient));
    let proxy = Proxy::to(b.address()).await;
    assert_eq!(a.silence(&proxy.address), Duration::ZERO);
    proxy.back.cut();
    let unanswered = ask(&a, &proxy.address, "");
    let growing = eventually(async || (1..1_000).contains(&a.silence(&proxy.address).as_millis()));
    assert!(tokio::join!(unanswered, growing).0.is_err());
    assert_eq!(a.silence(&proxy.address), Duration::MAX);

    proxy.back.heal();
    eventually(async || ask(&a, &proxy.address, "").await.is_ok()).await;
    assert_eq!(a.silence(&proxy.address), Duration::ZERO);
}

#[tokio::test]
async fn impatient_callers_still_get_a_dead_connection_replaced() {
    let ((a, _), (b, _)) = (node(None, Timing::default()), node(None, Timing::default()));
    let proxy = Proxy::to(b.address()).await;
    let briefly = || tokio::time::timeout(Duration::from_millis(20), ask(&a, &proxy.address, ""));
    ask(&a, &proxy.address, "").await.unwrap();
    proxy.forth.cut();
    assert!(briefly().await.is_err());
    sleep(Duration::from_millis(20)).await;
    proxy.forth.heal();
    eventually(async || matches!(briefly().await, Ok(Ok(_)))).await;
}

#[tokio::test]
async fn a_port_that_accepts_but_never_speaks_is_silent() {
    let (a, _) = node(None, Timing::default());
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = paused.local_addr().unwrap().to_string();
    assert_eq!(cause(&a, &address, "").await, "silent for 300 ms");
}

#[tokio::test]
async fn a_stopped_peer_fails_its_calls_and_is_found_again_after_a_restart() {
    let ((a, _), (b, echo)) = (node(None, Timing::default()), node(None, Timing::default()));
    let stop = async {
        eventually(async || echo.started.load(SeqCst) == 1).await;
        b.stop();
    };
    let (lost, ()) = tokio::join!(cause(&a, b.address(), "hang"), stop);
    assert!(lost.starts_with("connection lost"), "{lost}");
    eventually(async || echo.ended.load(SeqCst) == 1).await;
    assert!(cause(&a, b.address(), "").await.contains("refused"));

    let (again, echo) = node_at(b.address().parse().unwrap(), None, Timing::default());
    eventually(async || ask(&a, again.address(), "").await.is_ok()).await;
    assert_eq!(echo.started.load(SeqCst), 1, "no failed call is sent again");
}

#[tokio::test]
async fn dropping_a_call_drops_its_handler() {
    let ((a, _), (b, echo)) = (node(None, Timing::default()), node(None, Timing::default()));
    tokio::select! {
        _ = ask(&a, b.address(), "hang") => unreachable!(),
        () = eventually(async || echo.started.load(SeqCst) == 1) => {}
    }
    eventually(async || echo.ended.load(SeqCst) == 1).await;
}

#[tokio::test]
async fn a_panic_or_an_oversized_head_fails_only_its_own_call() {
    let ((a, _), (b, _)) = (node(None, Timing::default()), node(None, Timing::default()));
    let proxy = Proxy::to(b.address()).await;
    assert_eq!(cause(&a, &proxy.address, "panic").await, "its handler panicked");
    let huge = a.call(&proxy.address, Lane::Quick, vec![0; FRAME_BYTES_MAX].into(), "x".into());
    assert!(huge.await.unwrap_err().cause.contains("over the limit"));
    ask(&a, &proxy.address, "").await.unwrap();
    assert_eq!(proxy.connections.load(SeqCst), 1);
}

#[tokio::test]
async fn a_body_and_an_answer_may_be_larger_than_a_frame() {
    let patient = Timing { silence: Duration::from_secs(30), ..Timing::default() };
    let ((a, _), (b, _)) = (node(None, patient), node(None, patient));
    let body = Bytes::from(Vec::from_iter(0..251).repeat(FRAME_BYTES_MAX / 250));
    for to in [b.address(), a.address()] {
        assert!(a.call(to, Lane::Slice, "".into(), body.clone()).await.unwrap() == body);
    }
}

#[tokio::test]
async fn idle_connections_close_and_reopen_unnoticed() {
    let timing = Timing { idle: Duration::from_millis(50), ..Timing::default() };
    let ((a, _), (b, _)) = (node(None, timing), node(None, Timing::default()));
    let proxy = Proxy::to(b.address()).await;
    ask(&a, &proxy.address, "slow").await.unwrap();
    assert_eq!(proxy.connections.load(SeqCst), 1);
    let mut pause_ms = 40;
    eventually(async || {
        pause_ms += 5;
        sleep(Duration::from_millis(pause_ms)).await;
        ask(&a, &proxy.address, "").await.unwrap();
        proxy.connections.load(SeqCst) > 3
    })
    .await;
}

#[tokio::test]
async fn only_members_of_the_cluster_are_answered() {
    let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let (b, echo) = node(Some(keys_from(&ours, &ours, "127.0.0.1")), Timing::default());
    let strangers = [
        None,
        Some(keys_from(&ours, &theirs, "127.0.0.1")),
        Some(keys_from(&theirs, &ours, "127.0.0.1")),
    ];
    for keys in strangers {
        let (stranger, _) = node(keys, Timing::default());
        assert!(ask(&stranger, b.address(), "").await.is_err());
    }
    assert_eq!(echo.started.load(SeqCst), 0);

    let misnamed = keys_from(&ours, &ours, "other.example");
    assert!(misnamed.check("other.example:1").is_ok() && misnamed.check("127.0.0.1:1").is_err());
    let (c, _) = node(Some(misnamed), Timing::default());
    assert!(cause(&b, c.address(), "").await.contains("not valid for name"));
}

#[tokio::test]
async fn without_keys_it_listens_on_loopback_only() {
    for listen in ["0.0.0.0:0", "[::]:0"] {
        let bound = TcpNetwork::bind(listen.parse().unwrap(), None, None, Timing::default());
        assert_eq!(bound.err().unwrap().to_string(), "listening beyond loopback needs keys");
    }
}

#[tokio::test]
async fn a_web_page_or_another_version_reaches_no_handler() {
    let (b, echo) = node(None, Timing::default());
    let call: &[u8] = b"\x01\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
    let openings: [(&[u8], usize); 3] = [
        (b"POST / HTTP/1.1\r\nContent-Length: 29\r\n\r\n\0convoy\0\x08\0\0\0", 0),
        (b"\0convoy\0\xff\0\0\0", 0),
        (b"\0convoy\0\x08\0\0\0", 1),
    ];
    for (opening, handled) in openings {
        let mut socket = TcpStream::connect(b.address()).await.unwrap();
        socket.write_all(&[opening, call].concat()).await.unwrap();
        let answered = socket.read_exact(&mut [0; 12 + 17]).await.is_ok();
        assert_eq!(usize::from(answered), handled);
        eventually(async || echo.started.load(SeqCst) == handled).await;
    }
}
