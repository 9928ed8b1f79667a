use convoy_core::{Fix, Point, vehicle_hash};
use convoy_service::stream::{Leads, Schedule};
use convoy_service::{Code, IngestAnswer, Refusal};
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

/// N25. A sender that is full of what the cluster refuses would send it nothing that it takes.
#[test]
fn room_is_made_of_hopeless_rows_and_then_of_refused_ones_but_never_of_new_ones() {
    const NOW_MS: i64 = 1_780_300_800_000;
    let now = Instant::now();
    let mut outbox = Outbox::new(vec![String::new()], SendOptions::default(), now);
    outbox.tick(now);
    let schedule = Schedule { now_ms: NOW_MS, speed: 1, slice_ms: 10_000, lateness_ms: 45_000 };
    let state = NodeState { ready: true, schedule: Some(schedule), leads: Default::default() };
    outbox.handle(1, Event::Opened { is_stream: true, state }, now);
    let rows = |times_ms: &[i64]| {
        let mut rows = Rows::default();
        for &time_ms in times_ms {
            rows.push(b"a", &Fix::new(time_ms, Point::from_degrees(50.0, 10.0)), 0);
        }
        rows
    };
    outbox.add(rows(&[NOW_MS, NOW_MS + 1, NOW_MS - 100_000]), now);
    outbox.poll(now);
    let refused = Vec::from_iter((0..3).map(|row| Refusal::new(row, Code::PutOff, String::new())));
    let answer = Answer::new(0, IngestAnswer { saved: 0, refused }, |_| 0);
    outbox.handle(1, Event::Notice(Notice::Answer(answer)), now);
    outbox.add(rows(&[NOW_MS + 2]), now);

    let mut shed = || (outbox.shed_to(outbox.weight, now), outbox.tally.unsent);
    assert_eq!([shed(), shed(), shed()], [(true, 1), (true, 3), (false, 3)]);
    assert_eq!((outbox.tally.waiting, outbox.weight), (1, rows(&[NOW_MS + 2]).weight()));
}

/// How long a sender with a stream to each of so many nodes computes, to have 100,000 rows saved in
/// frames of 100. Of the nodes, 50 lead shards. Also returns how many rows went to their leaders.
fn time_to_send(nodes: u32, any_node: bool) -> (Duration, usize) {
    const LEADERS: u32 = 50;
    let (mut now, options) = (Instant::now(), SendOptions::default());
    let options = SendOptions { any_node, batch: 100, in_flight: 32_768, ..options };
    let mut outbox = Outbox::new(vec![String::new(); nodes as usize], options, now);
    outbox.tick(now);
    let (spacing, width) = (nodes / LEADERS, u32::MAX / LEADERS);
    for node in 0..nodes {
        let first = node / spacing * width;
        let keys = Vec::from_iter((node % spacing == 0).then_some([first, first + width - 1]));
        let leads = Leads { keys, ..Leads::default() };
        let state = NodeState { ready: true, schedule: None, leads };
        outbox.handle(u64::from(node) + 1, Event::Opened { is_stream: true, state }, now);
    }
    let fix = Fix::new(1_780_300_800_000, Point::from_degrees(50.0, 10.0));
    for batch in 0..1_000 {
        let mut rows = Rows::default();
        (0..100).for_each(|row| rows.push(format!("{batch}-{row}").as_bytes(), &fix, 0));
        outbox.add(rows, now);
    }

    let (began, mut direct) = (std::time::Instant::now(), 0);
    while outbox.tally.waiting > 0 {
        outbox.poll(now);
        now += Duration::from_millis(1);
        let mut answers = Vec::new();
        for (&id, connection) in &outbox.connections {
            for (&number, frame) in &connection.frames {
                let lanes = frame.rows.iter().map(|row| Some(Leads::key_of(vehicle_hash(row.0))));
                direct += lanes.filter(|&lane| leads_lane(&connection.leads, lane)).count();
                let saved = IngestAnswer { saved: frame.rows.len() as _, refused: Vec::new() };
                answers.push((id, Answer::new(number, saved, |_| 0)));
            }
        }
        for (id, answer) in answers {
            outbox.handle(id, Event::Notice(Notice::Answer(answer)), now);
        }
    }
    (began.elapsed(), direct)
}

/// N978. The best of three runs is compared, since other work may take the processor.
#[test]
fn dealing_among_a_thousand_nodes_costs_little_more_than_sending_to_any() {
    let best = |nodes, any_node| (0..3).map(|_| time_to_send(nodes, any_node)).min().unwrap();
    let ((dealt, direct), (undealt, by_chance)) = (best(1_000, false), best(1_000, true));
    assert!(direct > 10 * by_chance, "{direct} rows went to their leaders, {by_chance} by chance");
    assert!(dealt < 20 * undealt, "{dealt:?} against {undealt:?}");
}

/// N978. A sender that has fallen behind finds many answers at once, in any order.
#[test]
fn frames_are_judged_overtaken_only_after_all_answers_at_hand() {
    let retries_after = |answering: &[u64]| {
        let mut now = Instant::now();
        let mut outbox = Outbox::new(vec![String::new(); 3], SendOptions::default(), now);
        outbox.tick(now);
        for id in 1..=2 {
            now += 2 * CONNECTION_LEAD;
            let state = NodeState { ready: true, schedule: None, leads: Leads::default() };
            outbox.handle(id, Event::Opened { is_stream: true, state }, now);
            let mut rows = Rows::default();
            rows.push(b"a", &Fix::new(1_780_300_800_000, Point::from_degrees(50.0, 10.0)), 0);
            outbox.add(rows, now);
            outbox.poll(now);
        }
        now += Duration::from_millis(1);
        for &id in answering {
            let answer = Answer::new(0, IngestAnswer { saved: 1, refused: Vec::new() }, |_| 0);
            outbox.handle(id, Event::Notice(Notice::Answer(answer)), now);
        }
        outbox.poll(now);
        outbox.tally.retries
    };
    assert_eq!(retries_after(&[2]), 1);
    assert_eq!(retries_after(&[2, 1]), 0);
}
