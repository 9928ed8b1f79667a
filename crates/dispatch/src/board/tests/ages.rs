//! An incident's times agree with each other.

use convoy_core::TripEvent;
use convoy_triage::{Assessment, Reason};

use super::*;
use crate::board::query::Detail;
use crate::incidents::replay;
use crate::triage::ranking::Ranking;

fn detail(board: &Board, id: &str) -> Detail {
    let id = id.parse().unwrap();
    board.detail(&id, board.get(&id).unwrap(), &[])
}

#[test]
fn a_halt_dates_from_when_the_vehicle_stopped() {
    let mut board = Board::under(Vec::new());
    let Event::Trip(trip) = trip(PaceStarted, ROAD) else { unreachable!() };
    let explanation = "stopped for 4.5 min at no usual stop of 30 trips that came its way".into();
    board.publish(1, vec![Event::Trip(TripEvent { reason: "halt".into(), explanation, ..trip })]);
    let summary = detail(&board, "pace-1-t-1").summary;
    assert_eq!(summary.started.as_second() - summary.ranking.since.as_second(), 270);
}

#[test]
fn a_group_that_is_raised_anew_has_one_age_and_is_replayed_from_its_start() {
    let mut board = Board::under(Vec::new());
    board.publish(1, vec![starts("a", Stationary, ROAD)]);
    board.publish(43, vec![turns("a", Stationary, Convoy, ROAD)]);
    let detail = detail(&board, "1-a0");
    let window = replay::window(&Default::default(), &detail, &board.settings, board.now_ms());
    let lead_ms = detail.summary.ranking.since.as_millisecond() - window.start;

    let reasons = vec![(Reason::Together { minutes: 3 }, 1)];
    let assessment = Assessment { reasons, ..assessment("a", 43, ROAD, ROAD) };
    let ranking = Ranking::new(&board.settings, &assessment.incident, Some(&assessment), 43);
    let told = serde_json::json!(ranking)["reasons"][0]["text"].take();
    assert_eq!((lead_ms, told.as_str()), (120_000, Some("in its present form for 3 min")));
}
