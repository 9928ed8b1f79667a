mod ages;
mod alarms;
pub mod memory;
mod rebuilt;
mod stories;

use convoy_core::Kind::{Convoy, Crowd, Stationary};
use convoy_core::TripEventType::{PaceStarted, RouteEnded, RouteStarted};

use super::query::{Filter, Section};
use super::*;
use crate::actions::State;
use crate::rules::mutes::Mute;
use crate::testing::*;
use convoy_triage::{Life, Ruling};

impl Board {
    fn under(mutes: Vec<Mute>) -> Self {
        let board = Self::new(Settings::default(), 0, &Roster::default(), Arc::new(rules(mutes)));
        Self { takeovers_from: 0, ..board }
    }

    fn now_ms(&self) -> Millis {
        self.settings.close_of(self.published)
    }

    fn publish(&mut self, slice: Slice, events: Vec<Event>) {
        self.advance(&[Arc::new(SliceEvents { slice, events })], slice);
        self.settle(self.now_ms());
    }

    fn act(&mut self, incident: &str, state: State) {
        let action = Action {
            number: self.last_action + 1,
            incident: incident.into(),
            state,
            slice: self.published,
            of_alert: self.get(&incident.parse().unwrap()).unwrap().is_alert(),
            ..Action::default()
        };
        let found =
            Found { through: action.number, entries: vec![action], expired: 0, losses: Vec::new() };
        assert!(self.learn(self.rules.clone(), found, self.now_ms()));
    }

    fn ids(&self, filter: &Filter, section: Section) -> Vec<String> {
        self.page(&Listing { filter: filter.clone(), section, offset: 0, limit: 100 })
            .unwrap()
            .incidents
            .into_iter()
            .map(|it| it.id)
            .collect()
    }

    fn waiting(&self) -> Vec<String> {
        self.ids(&Filter::default(), Section::Attention)
    }
}

#[test]
fn alerts_come_first_and_standing_groups_are_folded_away() {
    let mut board = Board::under(Vec::new());
    let groups = [("a", Convoy, ROAD), ("b", Stationary, DEPOT), ("c", Crowd, ROAD)];
    let mut events = groups.map(|(name, kind, lon)| starts(name, kind, lon)).to_vec();
    events.extend([trip(RouteStarted, ROAD), trip(PaceStarted, DEPOT)]);
    board.publish(1, events);
    assert_eq!(board.ids(&Filter::default(), Section::Standing), ["1-b0", "1-c0"]);
    board.publish(2, vec![turns("b", Stationary, Convoy, DEPOT), trip(RouteEnded, ROAD)]);
    assert_eq!(board.waiting(), ["1-b0", "1-a0", "pace-1-t-1", "route-1-t-1"]);

    let only = |filter| board.ids(&filter, Section::Attention);
    assert_eq!(
        only(Filter { zone: Some("depot".into()), ..Filter::default() }),
        ["1-b0", "pace-1-t-1"]
    );
    assert_eq!(
        only(Filter { vehicle: Some(convoy_service::Phrase::new("A3")), ..Filter::default() }),
        ["1-a0"]
    );
    assert_eq!(
        only(Filter { kinds: vec![IncidentKind::Route], ..Filter::default() }),
        ["route-1-t-1"]
    );
    let page = board
        .page(&Listing {
            filter: Filter::default(),
            section: Section::Attention,
            offset: 1,
            limit: 1,
        })
        .unwrap();
    assert_eq!(
        (page.counts.attention, page.incidents.len(), &*page.incidents[0].id),
        (4, 1, "1-a0")
    );
}

#[test]
fn an_acknowledged_standing_group_alerts_when_it_drives_off_but_not_after_each_halt() {
    let mut board = Board::under(Vec::new());
    board.publish(1, vec![starts("a", Stationary, DEPOT)]);
    board.act("1-a0", State::Acknowledged);
    board.publish(2, vec![turns("a", Stationary, Convoy, ROAD)]);
    assert_eq!(board.waiting(), ["1-a0"]);
    board.act("1-a0", State::Acknowledged);
    board.publish(3, vec![turns("a", Convoy, Stationary, ROAD)]);
    board.publish(4, vec![turns("a", Stationary, Convoy, ROAD)]);
    assert!(board.waiting().is_empty());

    board.publish(5, vec![turns("a", Convoy, Stationary, ROAD)]);
    board.publish(400, Vec::new());
    board.publish(401, vec![turns("a", Stationary, Convoy, ROAD)]);
    assert_eq!(board.waiting(), ["1-a0"], "after an hour's rest it is a new alert");
}

#[test]
fn a_convoy_alerts_on_leaving_a_muted_depot_and_stays_an_alert_on_entering_one() {
    let mut board = Board::under(vec![mute(0..100, Vec::new())]);
    board.publish(1, vec![starts("a", Convoy, DEPOT), starts("b", Convoy, ROAD)]);
    assert_eq!(board.waiting(), ["1-b0"]);
    board.publish(2, Vec::new());
    let (ids, witnesses) = board.moving();
    let witnesses = Vec::from_iter(witnesses.into_iter().map(|it| it.vehicles));
    assert_eq!(witnesses, [&five("a")[..3], &five("b")[..1]]);
    board.relocate(&ids, &[Some(at(ROAD)), Some(at(DEPOT))]);
    board.settle(board.now_ms());
    assert_eq!(board.waiting(), ["1-a0", "1-b0"]);
    assert_eq!((board.attention().count, board.attention().surfaced), (2, 2));
}

#[test]
fn a_zone_does_not_take_back_an_alert_that_is_waiting_in_new() {
    let mut board = Board::under(vec![mute(0..100, Vec::new())]);
    let places = [("out", DEPOT), ("gate", ROAD), ("seen", ROAD)];
    board.publish(1, places.map(|(name, lon)| starts(name, Convoy, lon)).into());
    board.relocate(&[(&id("out")).into()], &[Some(at(ROAD))]);
    board.publish(2, ["gate", "seen"].map(|name| turns(name, Convoy, Stationary, DEPOT)).into());
    board.act("1-seen0", State::Acknowledged);
    board.publish(3, ["gate", "seen"].map(|name| turns(name, Stationary, Convoy, DEPOT)).into());
    board.publish(4, places.map(|(name, _)| ends(name, Convoy, DEPOT)).into());
    assert_eq!(board.waiting(), ["1-gate0", "1-out0"]);
    assert_eq!(board.ids(&Filter::default(), Section::Muted), ["1-seen0"]);
}

#[test]
fn a_board_that_did_not_see_a_convoy_outside_its_muted_zone_goes_by_the_ruling() {
    let mut board = Board::under(vec![mute(2..100, Vec::new())]);
    board.publish(1, vec![starts("back", Convoy, DEPOT), starts("stays", Convoy, DEPOT)]);
    let ruled = |(name, escaped)| {
        let life = Life { escaped, ..Life::new(IncidentKind::Convoy, five(name), 1, at(DEPOT)) };
        let ruling = Ruling::new(&*board.rules, &life, board.settings.close_of(3));
        Assessment { ruling: Some(ruling), ..assessment(name, 3, DEPOT, DEPOT) }
    };
    let assessments = [("back", true), ("stays", false)].map(ruled);
    board.expect(assessments.into());
    board.publish(3, Vec::new());
    assert_eq!(board.waiting(), ["1-back0"]);
}

#[test]
fn a_convoy_that_has_parked_in_a_muted_depot_alerts_when_it_creeps_out() {
    let mut board = Board::under(vec![mute(0..100, Vec::new())]);
    board.publish(1, vec![starts("a", Convoy, DEPOT)]);
    board.publish(2, vec![turns("a", Convoy, Stationary, DEPOT)]);
    assert!(board.waiting().is_empty());
    let (ids, witnesses) = board.moving();
    assert_eq!(Vec::from_iter(witnesses.into_iter().map(|it| it.vehicles)), [five("a")]);
    board.relocate(&ids, &[Some(at(ROAD))]);
    board.settle(board.now_ms());
    assert_eq!(board.waiting(), ["1-a0"]);
}

#[test]
fn a_resolved_convoy_is_new_again_once_others_have_taken_it_over() {
    let mut board = Board::under(Vec::new());
    board.publish(1, vec![starts("a", Convoy, ROAD), starts("b", Convoy, ROAD)]);
    board.act("1-a0", State::Resolved);
    board.act("1-b0", State::Resolved);
    let swap = |name, kind, joined: &[convoy_core::Vehicle], left: &[_]| {
        let (joined, left) = (joined.to_vec(), left.to_vec());
        event(name, kind, ROAD, GroupChange::Changed { joined, left, was: Convoy })
    };
    let parks = swap("a", Stationary, &five("p"), &five("a"));
    board.publish(2, vec![parks, swap("b", Convoy, &five("q")[..4], &five("b")[..1])]);
    assert!(board.waiting().is_empty());
    let sets_off = turns("a", Stationary, Convoy, ROAD);
    board.publish(3, vec![sets_off, swap("b", Convoy, &five("q")[4..], &[])]);
    assert_eq!(board.waiting(), ["1-a0", "1-b0"]);
    board.act("1-b0", State::Resolved);
    board.publish(4, vec![swap("b", Convoy, &[], &five("b"))]);
    assert_eq!(board.waiting(), ["1-a0"]);
}

#[test]
fn when_a_mute_ends_only_open_alerts_come_back() {
    let mut board = Board::under(vec![mute(0..5, Vec::new())]);
    board.publish(1, vec![starts("a", Convoy, DEPOT), starts("b", Convoy, DEPOT)]);
    board.publish(2, vec![ends("b", Convoy, DEPOT)]);
    assert!(board.waiting().is_empty());
    board.publish(5, Vec::new());
    assert_eq!(board.waiting(), ["1-a0"]);
}

#[test]
fn an_alert_stays_until_an_hour_after_it_has_been_handled() {
    let mut board = Board::under(Vec::new());
    let kinds = [("a", Convoy), ("b", Stationary), ("c", Convoy)];
    board.publish(1, kinds.map(|(name, kind)| starts(name, kind, ROAD)).into());
    let halt = turns("c", Convoy, Stationary, ROAD);
    board.publish(2, vec![ends("a", Convoy, ROAD), ends("b", Stationary, ROAD), halt]);
    board.publish(5_000, Vec::new());
    assert_eq!((board.waiting(), board.incidents.len()), (vec!["1-c0".into(), "1-a0".into()], 2));
    board.act("1-a0", State::Resolved);
    board.publish(5_359, Vec::new());
    assert_eq!(board.ids(&Filter::default(), Section::Resolved), ["1-a0"]);
    board.publish(5_360, Vec::new());
    assert_eq!(board.incidents.len(), 1);
}

#[test]
fn a_full_board_says_that_it_has_let_unhandled_alerts_go() {
    let mut board = Board::under(Vec::new());
    let names = Vec::from_iter((0..=ENDED_MAX).map(|number| format!("v{number:05}-")));
    board.publish(1, names.iter().map(|name| starts(name, Convoy, ROAD)).collect());
    board.publish(2, names.iter().map(|name| ends(name, Convoy, ROAD)).collect());
    assert_eq!((board.incidents.len(), board.backlog.crowded_out.len()), (ENDED_MAX, 1));
    assert!(!board.has_room() && !board.backlog.is_complete());
}

#[test]
fn both_sides_of_a_split_or_merge_tell_of_it() {
    let mut board = Board::under(Vec::new());
    board.publish(1, vec![starts("a", Convoy, ROAD)]);
    let split = GroupChange::Started { vehicles: five("b"), from: vec![id("a")], suspect: false };
    board.publish(2, vec![event("b", Convoy, ROAD, split)]);
    board.publish(
        3,
        vec![event("b", Convoy, ROAD, GroupChange::Ended(convoy_core::Ending::Merged(id("a"))))],
    );
    let story = |name| {
        let timeline = &board.get(&(&id(name)).into()).unwrap().timeline;
        serde_json::json!(Vec::from_iter(timeline.iter().map(|(_, what)| what)))
    };
    let (a, b) = (story("a"), story("b"));
    assert_eq!([&a[1]["into"], &a[2]["group"]], ["1-b0"; 2]);
    assert_eq!([&b[0]["from"]["names"][0], &b[1]["into"]], ["1-a0"; 2]);
}

#[test]
fn an_incident_is_named_as_its_events_are() {
    for event in [starts("route-", Convoy, ROAD), trip(RouteEnded, ROAD), trip(PaceStarted, ROAD)] {
        assert_eq!(IncidentId::of(&event).to_string(), event.id());
        assert_eq!(event.id().parse(), Ok(IncidentId::of(&event)));
    }
}

#[test]
fn a_ruling_by_other_mutes_than_the_boards_is_no_sign_that_an_alert_has_left_its_zone() {
    let (settings, id) = (Settings::default(), IncidentId::from(&id("a")));
    let muted = Arc::new(rules(vec![mute(0..100, Vec::new())]));
    let mut board = Board::new(settings, 0, &Roster::default(), muted);
    let events = vec![starts("a", Kind::Convoy, DEPOT)];
    board.advance(&[Arc::new(SliceEvents { slice: 1, events })], 1);
    let (place, time_ms) = (at(DEPOT), settings.close_of(1));
    let life = Life::new(IncidentKind::Convoy, five("a"), 1, place);
    let ruling = Some(Ruling::new(&rules(Vec::new()), &life, time_ms));
    board.expect(vec![Assessment { ruling, ..assessment("a", 1, DEPOT, DEPOT) }]);
    board.settle(time_ms);
    assert!(board.get(&id).unwrap().muted);
}

#[test]
fn an_alert_is_found_by_a_former_member_or_its_tag_however_many_changes_follow() {
    let (settings, tags) =
        (Settings::default(), crate::tags::Tags::from_csv("vehicle,watched\na1,true\n"));
    let mut rules = rules(Vec::new());
    rules.tags = Arc::new(tags);
    let mut board = Board::new(settings, 0, &Roster::default(), Arc::new(rules));
    let Event::Group(start) = starts("a", Kind::Convoy, ROAD) else { unreachable!() };
    let change = |left| {
        let change = GroupChange::Changed { joined: Vec::new(), left, was: Kind::Convoy };
        Event::Group(convoy_core::GroupEvent { change, ..start.clone() })
    };
    let mut events = vec![Event::Group(start.clone()), change(vec!["a1".into()])];
    events.extend((0..60).map(|_| change(Vec::new())));
    board.advance(&[Arc::new(SliceEvents { slice: 1, events })], 1);
    let search = query::Filter { former_members: true, ..Default::default() };
    let by_member = query::Filter { member: Some("a1".into()), ..search.clone() };
    let by_tag = query::Filter { tag: "watched".to_owned().try_into().ok(), ..search };
    for filter in [by_member, by_tag] {
        assert!(filter.test(&board.rules).unwrap()(board.iter().next().unwrap().1));
    }
}
