use reqwest::StatusCode;

use super::*;

/// Whether a sender with a stream to each of three nodes ends. In each round, the nodes close their
/// connections: `r` refuses the token, `x` says nothing, and any other letter stays.
fn ends_after(rounds: &[&str]) -> bool {
    let mut now = Instant::now();
    let mut outbox = Outbox::new(vec![String::new(); 3], SendOptions::default(), now);
    outbox.tick(now);
    for id in 1..=3 {
        outbox.handle(
            id,
            Event::Opened {
                is_stream: true,
                state: NodeState { ready: true, schedule: None, leads: Default::default() },
            },
            now,
        );
    }
    for round in rounds {
        for (id, node) in Vec::from_iter(outbox.connections.iter().map(|(&id, it)| (id, it.node))) {
            let error = match round.as_bytes()[node] {
                b'r' => ClientError::Refused {
                    url: String::new(),
                    status: StatusCode::UNAUTHORIZED,
                    message: String::new(),
                },
                b'x' => ClientError::unanswered("", "closed"),
                _ => continue,
            };
            outbox.handle(id, Event::Closed(error), now);
        }
        now += REDIAL_PAUSE;
        outbox.tick(now);
    }
    outbox.failure.is_some()
}

#[test]
fn a_dead_node_does_not_keep_a_revoked_sender_going() {
    assert!(!ends_after(&["rr.", "rr."]), "one node still serves");
    assert!(!ends_after(&["rr.", "rrx"]), "its connection was only cut");
    assert!(!ends_after(&["r..", "rxx", "rxx"]), "most nodes took the token, and may return");
    assert!(ends_after(&["..x", "..x", "rr."]));
    assert!(ends_after(&["rr.", "rrx", "rrx"]));
}
