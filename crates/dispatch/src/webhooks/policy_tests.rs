use std::sync::Arc;

use convoy_core::Kind::{Convoy, Crowd, Stationary};
use convoy_core::TripEventType::{RouteEnded, RouteStarted};
use convoy_core::evidence::{Evidence, PackedTrack};
use convoy_core::{Event, Fix, GroupChange, Roster, Settings, Slice, SliceEvents};

use super::assessed::{KEPT_SLICES, Latest};
use super::memory::Memory;
use super::policy::{Filter, Judge, members_in};
use crate::rules::mutes::Mute;
use crate::testing::*;
use convoy_triage::IncidentKind;
use convoy_triage::{Assessment, Concern, Input, Intake, Machine, Seed};

/// Plays one event a slice from slice 1 to triage and an endpoint, with everything then at the longitude
/// beside it. Returns each message as the slice in which it is sent and the slice of its event.
fn play(filter: Filter, mutes: Vec<Mute>, story: Vec<(Option<Event>, f64)>) -> Vec<(Slice, Slice)> {
    play_with(|_| filter.clone(), mutes, story)
}

fn play_with(
    filter_in: impl Fn(Slice) -> Filter,
    mutes: Vec<Mute>,
    story: Vec<(Option<Event>, f64)>,
) -> Vec<(Slice, Slice)> {
    let (rules, settings) = (Arc::new(rules(mutes)), Settings::default());
    let (mut roster, mut memory, mut sent) = (Roster::default(), Memory::default(), Vec::new());
    let mut triage = Machine::new(&settings, 0, Roster::default(), Seed::default());
    let (last, mut assessed, mut was_at) = (story.len() as Slice, Latest::new(), story[0].1);
    let story = story.into_iter().chain((0..KEPT_SLICES).map(|_| (None, ROAD)));
    for (slice, (event, lon)) in (1..).zip(story) {
        if slice > last {
            // Only an ended alert that was withheld stays a while, for triage's last word on it.
            assert!(memory.told.is_empty() && memory.held.values().all(|it| it.ended.is_some()));
        }
        let events = SliceEvents { slice, events: Vec::from_iter(event) };
        let input =
            Input { events: &events.events, settings, rules: rules.clone(), intake: Intake::Open };
        let fix = |slice, lon| Fix::new(settings.end_of(slice), at(lon));
        let track = vec![fix(slice - 1, std::mem::replace(&mut was_at, lon)), fix(slice, lon)];
        let entries;
        (triage, entries) = triage.run(input, |ask| Evidence {
            tracks: ask.vehicles.iter().map(|it| (it.clone(), PackedTrack::new(&track))).collect(),
            ..ask.nothing()
        });
        let entered = entries.into_iter().map(|it| it.assessment);
        assessed.extend(entered.map(|it| (it.incident.clone(), Arc::new(it))));
        let (filter, before) = (&filter_in(slice), &roster.clone());
        let judge = Judge { filter, rules: &rules, settings, slice, assessed: &assessed, before };
        let notices = memory.take(&judge, &events, 0, None);
        assert!(events.events.iter().all(|it| roster.follow(it)));
        assert!(notices.iter().all(|notice| !notice.vehicles.is_empty()));
        sent.extend(notices.iter().map(|notice| (slice, notice.slice)));
        for id in memory.held.clone().into_keys() {
            let released = memory.release(&judge, &id, &members_in(&roster, &id));
            sent.extend(released.map(|held| (slice, held.slice)));
        }
    }
    assert_eq!(memory, Memory::default(), "every story ends, and leaves nothing to remember");
    sent
}

#[test]
fn what_a_mute_held_is_released_only_if_the_filter_still_selects_it() {
    let story = || {
        let mut story = vec![here(starts("a", Convoy, ROAD))];
        story.extend([(None, ROAD), (None, ROAD), (None, ROAD), here(ends("a", Convoy, ROAD))]);
        story
    };
    let kinds = Filter { kinds: vec![IncidentKind::Route], ..Filter::default() };
    let zones = Filter { zones: vec!["depot".into()], ..Filter::default() };
    for (edited, sent) in [(Filter::default(), 2), (kinds, 0), (zones, 0)] {
        // The mute ends while the convoy drives, or with its end.
        for until in [3, 5] {
            let filter_in = |slice| if slice < 2 { Filter::default() } else { edited.clone() };
            let found = play_with(filter_in, vec![mute(0..until, five("a"))], story());
            assert_eq!(found.len(), sent, "{edited:?} {until}");
        }
    }
}

#[test]
fn a_suspect_convoy_is_sent_like_any_other() {
    for suspect in [false, true] {
        for born_as in [Convoy, Stationary] {
            let start = GroupChange::Started { vehicles: five("a"), from: Vec::new(), suspect };
            let mut story = vec![here(event("a", born_as, ROAD, start))];
            story.extend((born_as != Convoy).then(|| here(turns("a", born_as, Convoy, ROAD))));
            story.extend([(None, ROAD), here(ends("a", Convoy, ROAD))]);
            assert_eq!(play(Filter::default(), Vec::new(), story).len(), 2, "{born_as:?}");
        }
    }
}

fn here(event: Event) -> (Option<Event>, f64) {
    let lon = event.place().lon();
    (Some(event), lon)
}

/// A group stands in the depot, drives off, gains a member, halts, drives on, parks and disperses.
fn outing() -> Vec<(Option<Event>, f64)> {
    let join = GroupChange::Changed { joined: vec!["x".into()], left: Vec::new(), was: Convoy };
    let events = [
        starts("a", Stationary, DEPOT),
        turns("a", Stationary, Convoy, ROAD),
        event("a", Convoy, ROAD, join),
        turns("a", Convoy, Stationary, ROAD),
        turns("a", Stationary, Convoy, ROAD),
        turns("a", Convoy, Stationary, DEPOT),
        ends("a", Stationary, DEPOT),
    ];
    events.map(here).into()
}

fn every_kind() -> Filter {
    use IncidentKind::{Convoy, Crowd, Pace, Route, Stationary};
    Filter { kinds: vec![Convoy, Stationary, Crowd, Route, Pace], ..Filter::default() }
}

fn sent_of_outing(filter: Filter, mutes: Vec<Mute>) -> Vec<Slice> {
    play(filter, mutes, outing()).into_iter().map(|(_, of)| of).collect()
}

#[test]
fn a_group_notifies_when_it_starts_first_becomes_a_convoy_and_ends() {
    assert_eq!(sent_of_outing(every_kind(), Vec::new()), [1, 2, 7]);
    let every_change = Filter { every_change: true, ..every_kind() };
    assert_eq!(sent_of_outing(every_change, Vec::new()), [1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn filters_select_but_never_hide_the_end_of_an_announced_convoy() {
    let sent = |filter| sent_of_outing(filter, Vec::new());
    assert_eq!(sent(Filter::default()), [2, 7], "by default, standing groups are left out");
    assert_eq!(sent(Filter { kinds: vec![IncidentKind::Convoy], ..every_kind() }), [2, 7]);
    assert_eq!(sent(Filter { kinds: vec![IncidentKind::Route], ..every_kind() }), [0; 0]);
    assert_eq!(sent(Filter { zones: vec!["depot".into()], ..every_kind() }), [1, 7]);
    assert_eq!(
        sent(Filter { types: vec![convoy_core::EventType::GroupEnded], ..every_kind() }),
        [7]
    );
    assert_eq!(sent_of_outing(every_kind(), vec![mute(0..99, Vec::new())]), [2, 7]);
}

#[test]
fn an_endpoint_that_was_told_of_a_group_only_by_a_change_is_told_of_its_end() {
    let standing =
        Filter { kinds: vec![IncidentKind::Stationary], every_change: true, ..Filter::default() };
    let story = [
        starts("a", Convoy, ROAD),
        turns("a", Convoy, Stationary, ROAD),
        turns("a", Stationary, Convoy, ROAD),
        ends("a", Convoy, ROAD),
    ];
    assert_eq!(play(standing, Vec::new(), story.map(here).into()), [(2, 2), (4, 4)]);
}

#[test]
fn a_group_is_muted_only_if_all_its_members_are() {
    assert_eq!(sent_of_outing(every_kind(), vec![mute(0..99, five("a")[1..].into())]), [1, 2, 7]);
    let sent = play(every_kind(), vec![mute(0..99, five("a"))], outing());
    assert_eq!(sent, [(3, 2), (7, 7)], "the stranger who joins lets the held event go");
}

#[test]
fn a_convoy_that_is_outside_its_zone_when_that_is_muted_is_assessed_at_once() {
    let (rules, settings) = (Arc::new(rules(vec![mute(4..100, Vec::new())])), Settings::default());
    let mut triage = Machine::new(&settings, 0, Roster::default(), Seed::default());
    let mut escaped_in = Vec::new();
    for slice in 1..=6 {
        let events = Vec::from_iter((slice == 1).then(|| starts("a", Convoy, DEPOT)));
        let input = Input { events: &events, settings, rules: rules.clone(), intake: Intake::Open };
        let fix =
            |slice| Fix::new(settings.end_of(slice), at(if slice < 2 { DEPOT } else { ROAD }));
        let entries;
        (triage, entries) = triage.run(input, |ask| Evidence {
            tracks: ask
                .vehicles
                .iter()
                .map(|it| (it.clone(), PackedTrack::new(&[fix(slice - 1), fix(slice)])))
                .collect(),
            ..ask.nothing()
        });
        let rulings = entries.into_iter().filter_map(|it| it.assessment.ruling);
        escaped_in.extend(rulings.filter(|it| it.out_of_zones).map(|_| slice));
    }
    assert_eq!(escaped_in, [4]);
}

#[test]
fn a_convoy_that_forms_in_a_muted_depot_notifies_when_it_leaves() {
    let leaving = |lon| {
        vec![
            here(starts("a", Convoy, DEPOT)),
            (None, DEPOT),
            (None, lon),
            here(ends("a", Convoy, lon)),
        ]
    };
    let muted = |until| vec![mute(0..until, Vec::new())];
    assert_eq!(play(every_kind(), muted(99), leaving(ROAD)), [(3, 1), (4, 4)]);
    assert_eq!(play(every_kind(), muted(99), leaving(DEPOT)), []);
    assert_eq!(play(every_kind(), muted(2), leaving(DEPOT)), [(2, 1), (4, 4)]);
}

#[test]
fn a_convoy_that_has_parked_in_a_muted_depot_notifies_again_when_it_leaves() {
    let story = [
        starts("a", Convoy, ROAD),
        turns("a", Convoy, Stationary, DEPOT),
        turns("a", Stationary, Convoy, ROAD),
        ends("a", Convoy, ROAD),
    ];
    let sent = play(every_kind(), vec![mute(0..99, Vec::new())], story.map(here).into());
    assert_eq!(sent, [(1, 1), (3, 3), (4, 4)]);
}

#[test]
fn a_convoy_that_others_take_over_one_by_one_is_sent_again() {
    let swap = |(joins, leaves)| {
        let change = GroupChange::Changed { joined: vec![joins], left: vec![leaves], was: Convoy };
        event("a", Convoy, ROAD, change)
    };
    let swaps = five("p").into_iter().zip(five("a")).map(swap);
    let story =
        [starts("a", Convoy, ROAD)].into_iter().chain(swaps).chain([ends("a", Convoy, ROAD)]);
    let sent = play(Filter::default(), Vec::new(), story.map(here).collect());
    assert_eq!(sent, [(1, 1), (4, 4), (7, 7)], "once most of its members are new");
}

#[test]
fn route_alerts_follow_the_same_rules() {
    let story = || vec![here(trip(RouteStarted, ROAD)), here(trip(RouteEnded, ROAD))];
    assert_eq!(play(every_kind(), Vec::new(), story()), [(1, 1), (2, 2)]);
    assert_eq!(play(every_kind(), vec![mute(0..99, vec!["t-1".into()])], story()), []);
}

#[test]
fn a_crowd_that_leaves_a_muted_depot_notifies_and_does_so_again_as_a_convoy() {
    let story = vec![
        here(starts("a", Crowd, DEPOT)),
        (None, ROAD),
        here(turns("a", Crowd, Convoy, ROAD)),
        here(ends("a", Convoy, ROAD)),
    ];
    assert_eq!(play(every_kind(), vec![mute(0..99, Vec::new())], story), [(2, 1), (3, 3), (4, 4)]);
}

/// A convoy starts and parks in the depot. After so many slices there, the rest of the story follows.
fn parked_for(slices: usize, rest: &[Event]) -> Vec<(Option<Event>, f64)> {
    let parks = [starts("a", Convoy, DEPOT), turns("a", Convoy, Stationary, DEPOT)].map(here);
    let rest = rest.iter().cloned().map(here);
    parks.into_iter().chain(vec![(None, DEPOT); slices]).chain(rest).collect()
}

#[test]
fn the_end_of_a_mute_releases_a_convoy_that_has_parked_unless_its_alert_has_lapsed() {
    let (muted, end) = (|until| vec![mute(0..until, Vec::new())], [ends("a", Stationary, DEPOT)]);
    assert_eq!(play(Filter::default(), muted(3), parked_for(1, &end)), [(3, 1), (4, 4)]);
    assert_eq!(play(every_kind(), muted(3), parked_for(1, &end)), [(3, 1), (4, 4)]);
    assert_eq!(play(Filter::default(), muted(390), parked_for(400, &end)), []);
}

#[test]
fn a_convoy_that_is_released_while_it_stands_is_sent_again_when_it_sets_off_an_hour_later() {
    let story = parked_for(400, &[turns("a", Stationary, Convoy, ROAD), ends("a", Convoy, ROAD)]);
    let sent = play(Filter::default(), vec![mute(0..9, five("a"))], story);
    assert_eq!(sent, [(9, 1), (403, 403), (404, 404)]);
}

#[test]
fn warnings_go_only_to_endpoints_that_ask_and_are_not_held() {
    let warning = convoy_core::Warning { id: id("a"), vehicles: five("a"), place: at(DEPOT) };
    let sent =
        |filter, mutes| play(filter, mutes, vec![here(Event::Warning(warning.clone()))]).len();
    let asks = || Filter { warnings: true, ..Filter::default() };
    let lists = |event_type| Filter { types: vec![event_type], ..Filter::default() };
    assert_eq!(sent(every_kind(), Vec::new()), 0);
    assert_eq!(sent(lists(convoy_core::EventType::GroupStarted), Vec::new()), 0);
    assert_eq!(sent(lists(convoy_core::EventType::GroupForming), Vec::new()), 1);
    assert_eq!(sent(asks(), Vec::new()), 1);
    assert_eq!(sent(asks(), vec![mute(0..99, Vec::new())]), 0);
}

#[test]
fn a_zone_selects_a_concern_by_where_it_was_raised() {
    let is_sent = |raised_lon, lon| {
        let judge = Judge {
            filter: &Filter { zones: vec!["depot".into()], ..Filter::default() },
            rules: &rules(Vec::new()),
            settings: Settings::default(),
            slice: 9,
            assessed: &Default::default(),
            before: &Roster::default(),
        };
        let assessment = assessment("a", 9, raised_lon, lon);
        Memory::default().hear(&judge, &assessment, IncidentKind::Crowd, &five("a"))
    };
    assert_eq!([is_sent(ROAD, DEPOT), is_sent(DEPOT, ROAD)], [false, true]);
}

#[test]
fn a_held_start_does_not_stand_for_a_later_raising_as_a_gathering() {
    let (rules, incident) = (rules(vec![mute(0..50, Vec::new())]), (&id("a")).into());
    let (filter, before) = Default::default();
    let concern = Some(Concern::Gathering);
    let gathering = Assessment { raised: 40, concern, ..assessment("a", 50, DEPOT, DEPOT) };
    let assessed = Default::default();
    let judge = |slice| Judge {
        filter: &filter,
        rules: &rules,
        settings: Settings::default(),
        slice,
        assessed: &assessed,
        before: &before,
    };
    let mut memory = Memory::default();
    let events = SliceEvents { slice: 1, events: vec![starts("a", Convoy, DEPOT)] };
    assert_eq!(memory.take(&judge(1), &events, 0, None), []);
    assert!(memory.release(&judge(50), &incident, &five("a")).is_some());
    let hears = |slice| memory.hear(&judge(slice), &gathering, Stationary.into(), &five("a"));
    assert_eq!([50, 51].map(hears), [true, false]);
}

#[test]
fn whoever_was_told_of_a_standing_group_or_a_crowd_gets_its_end_whatever_it_has_become() {
    for (first, last) in [(Stationary, Convoy), (Crowd, Stationary), (Crowd, Convoy)] {
        let story =
            [starts("a", first, DEPOT), turns("a", first, last, ROAD), ends("a", last, ROAD)];
        let filter = Filter { kinds: vec![first.into()], ..Filter::default() };
        assert_eq!(play(filter, Vec::new(), story.map(here).into()), [(1, 1), (3, 3)]);
    }
}
