//! Alarms that a board is told of before their slice is published.

use convoy_triage::{Reason, Silence};

use super::*;

fn told(raised: Slice, alarms: u32) -> Assessment {
    Assessment {
        incident: "alarm-359-t".parse().unwrap(),
        raised,
        silence: Some(Silence { last_fix_ms: 0, ended: None }),
        reasons: vec![(Reason::Alarms("sos".into(), alarms), 40)],
        ..assessment("a", raised, ROAD, ROAD)
    }
}

#[test]
fn an_action_on_an_alarm_is_entered_in_an_hour_of_its_life() {
    let (mut board, first) = (Board::under(Vec::new()), told(359, 1));
    assert_eq!([358, 359].map(|it| hour_of(&board.settings, it)), [0, 1]);
    board.publish(358, Vec::new());
    board.hear(first.clone());
    let hour = |it: &Board| it.detail(&first.incident, it.get(&first.incident).unwrap(), &[]).hour;
    assert_eq!(hour(&board), 1);
    board.publish(800, Vec::new());
    assert_eq!(hour(&board), 1, "triage is behind, and may yet end it in that hour");
}

#[test]
fn a_resolve_stands_until_there_is_another_alarm_in_its_slice_or_a_later_one() {
    let mut board = Board::under(Vec::new());
    for (slice, alarms) in [(359, 1), (359, 2), (365, 3)] {
        board.publish(slice - 1, Vec::new());
        board.hear(told(slice, alarms));
        assert_eq!(board.waiting(), ["alarm-359-t"]);
        let (number, incident, state) = (alarms.into(), "alarm-359-t".into(), State::Resolved);
        let action =
            Action { number, incident, state, slice, of_alert: true, alarms, ..Action::default() };
        let entries =
            vec![crate::store::from_bytes(&crate::store::to_bytes(&action.stored())).unwrap()];
        let found = Found { through: number, entries, expired: 0, losses: Vec::new() };
        board.learn(board.rules.clone(), found, board.now_ms());
        assert!(board.waiting().is_empty());
    }
    board.publish(365, Vec::new());
    board.expect(vec![told(365, 3)]);
    assert!(board.waiting().is_empty());
}

#[test]
fn each_alarm_between_two_closes_is_news_and_its_close_is_none() {
    let mut board = Board::under(Vec::new());
    board.publish(358, Vec::new());
    let other = Assessment { incident: "alarm-359-u".parse().unwrap(), ..told(359, 1) };
    let mut heard = std::collections::BTreeSet::new();
    for (count, alarm) in (1..).zip([told(359, 1), other.clone(), told(359, 2)]) {
        board.hear(alarm);
        heard.extend(board.attention().marks);
        assert_eq!(heard.len(), count);
    }
    let early = board.attention();
    board.publish(359, Vec::new());
    board.expect(vec![told(359, 2), other]);
    assert_eq!(board.attention(), early);
}

#[test]
fn the_csv_dates_no_alarm_before_it_was_sent() {
    let mut board = Board::under(Vec::new());
    let sent_ms = |slice| Settings::default().close_of(slice) - 4_000;
    for (slice, count, name) in [(359, 1, "tow"), (379, 2, "sos")] {
        board.publish(slice, Vec::new());
        board.expect(vec![Assessment {
            silence: Some(Silence { last_fix_ms: sent_ms(slice), ended: None }),
            reasons: vec![(Reason::Alarms(name.into(), count), 40)],
            ..told(slice, count)
        }]);
    }
    let id = told(359, 1).incident;
    let detail = board.detail(&id, board.get(&id).unwrap(), &[]);
    let whole = convoy_service::WholeTracks { tracks: Vec::new(), may_lack_late: false };
    let replay = crate::incidents::export::Replay {
        detail,
        window: 0..1,
        whole,
        normal_paths: Vec::new(),
        doubtful_paths: Vec::new(),
    };
    let csv = String::from_utf8(replay.csv()).unwrap();
    let of_sos =
        Vec::from_iter(csv.lines().filter(|it| it.ends_with(",sos") || it.contains(",raised,")));
    let sent = crate::input::stamp(sent_ms(379)).to_string();
    assert!(of_sos.len() == 2 && of_sos.iter().all(|it| it.contains(&sent)), "{csv}");
}
