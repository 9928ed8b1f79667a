//! Stories of standing groups, told to the coordinator of a cluster in memory. The corpus of
//! `convoy_triage` has those that need real detection.

mod halts_and_queues;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::*;

use crate::board::Board;
use crate::board::tests::memory::{FIRST, Memory, Node};
use convoy_triage::Concern::{self, Creeping, Gathering, MovingCrowd};
use convoy_triage::IncidentId;

struct Story {
    cluster: Arc<Memory>,
    node: Node,
}

/// Metres east along one of many roads, which lie about 5 km apart.
fn spot(road: usize, east_m: i64) -> Point {
    Point::from_degrees(road as f64 * 0.05, east_m as f64 / 111_195.0)
}

fn names(prefix: &str, numbers: Range<usize>) -> Vec<Vehicle> {
    numbers.map(|number| format!("{prefix}-{number:02}").into()).collect()
}

/// Drives up, and stops in this second.
fn arrives(at_s: i64) -> impl Fn(i64) -> i64 + Copy {
    move |s| 15 * (s - at_s).min(0)
}

/// A group's name and the slice of its birth, counted from the first.
type Name<'a> = (&'a str, Slice);

fn id((name, born): Name) -> GroupId {
    GroupId { born: FIRST + born, vehicle: format!("{name}-00").into() }
}

fn event(group: Name, size: usize, place: Point, change: GroupChange) -> Event {
    let kind = if size > 50 { Kind::Crowd } else { Kind::Stationary };
    Event::Group(GroupEvent { id: id(group), kind, size: size as u32, place, change })
}

fn starts(group: Name, size: usize, place: Point, from: Option<Name>) -> Event {
    let (vehicles, from) = (names(group.0, 0..size), from.into_iter().map(id).collect());
    event(group, size, place, GroupChange::Started { vehicles, from, suspect: false })
}

impl Story {
    fn new() -> Self {
        let cluster = Memory::new();
        Self { node: cluster.node(true), cluster }
    }

    fn drive(
        &self,
        vehicles: Vec<Vehicle>,
        road: usize,
        way: impl Fn(i64) -> i64 + Copy + Send + 'static,
    ) {
        for vehicle in vehicles {
            self.cluster.stored.lock().ways.insert(vehicle, Box::new(move |s| spot(road, way(s))));
        }
    }

    /// Publishes each slice up to one that has these events, and waits for triage after each.
    async fn run(&self, until: Slice, mut events: Vec<Event>) {
        for slice in self.cluster.latest() + 1..=FIRST + until {
            let events = if slice == FIRST + until { std::mem::take(&mut events) } else { vec![] };
            self.cluster.publish(slice, events);
            let triage = &self.node.dispatch.triage;
            triage.reach(slice).await;
        }
    }

    fn fail_over(&mut self) {
        self.node = self.cluster.node(true);
    }

    /// Why a group is an alert, and in which slice it was last raised.
    async fn alert(&self, group: Name<'_>) -> Option<(Concern, Slice)> {
        self.node.dispatch.board.read(|_| ()).await.unwrap();
        crate::board::catch_up(&self.node.dispatch).await.unwrap();
        let id = IncidentId::from(&id(group));
        let read = move |board: &Board| {
            let incident = board.get(&id).unwrap();
            Some((incident.assessment.as_ref()?.concern?, incident.raised.0 - FIRST))
        };
        self.node.dispatch.board.read(read).await.unwrap()
    }

    async fn concern(&self, group: Name<'_>) -> Option<Concern> {
        self.alert(group).await.map(|(concern, _)| concern)
    }
}

#[tokio::test(start_paused = true)]
async fn a_meeting_is_raised_once_its_latecomers_are_members_but_a_queue_is_not() {
    let (story, field, queue) = (Story::new(), ("field", 18), ("queue", 18));
    story.drive(names("field", 0..9), 0, arrives(0));
    story.drive(names("queue", 0..5), 1, arrives(0));
    story.drive(names("tail", 0..4), 1, |s| arrives(0)(s) - 180);
    story
        .run(18, vec![starts(field, 5, spot(0, 0), None), starts(queue, 5, spot(1, 0), None)])
        .await;
    let (joined, was) = (names("field", 5..9), Kind::Stationary);
    let change = GroupChange::Changed { joined, left: Vec::new(), was };
    story.run(26, vec![event(field, 9, spot(0, 0), change)]).await;
    story.run(80, Vec::new()).await;
    assert_eq!(story.alert(field).await, Some((Gathering, 26)));
    assert_eq!(story.alert(queue).await, None);
}

#[tokio::test(start_paused = true)]
async fn trucks_that_stand_near_where_they_split_from_their_depot_have_driven_there() {
    let (story, depot, five) = (Story::new(), ("depot", 18), ("five", 32));
    story.drive(names("depot", 0..20), 0, |_| 0);
    story.drive(names("five", 0..5), 0, |s| 10 * (s - 300).clamp(0, 40));
    story.run(18, vec![starts(depot, 20, spot(0, 0), None)]).await;
    story.run(32, vec![starts(five, 5, spot(0, 200), Some(depot))]).await;
    story.run(90, Vec::new()).await;
    assert_eq!(story.concern(five).await, Some(Gathering));
}

#[tokio::test(start_paused = true)]
async fn a_group_that_stays_when_its_jam_has_cleared_is_raised_and_one_that_follows_is_not() {
    let (story, stays, follows) = (Story::new(), ("stays", 18), ("follows", 18));
    story.drive(names("stays", 0..5), 0, arrives(0));
    story.drive(names("follows", 0..5), 1, |s| arrives(0)(s) + 15 * (s - 500).max(0));
    for road in 0..2 {
        let way = |s| arrives(0)(s) + 150 + 15 * (s - 400).max(0);
        story.drive(names(&format!("jam{road}"), 0..4), road, way);
    }
    story
        .run(18, vec![starts(stays, 5, spot(0, 0), None), starts(follows, 5, spot(1, 0), None)])
        .await;
    story.run(60, Vec::new()).await;
    assert_eq!([story.concern(stays).await, story.concern(follows).await], [Some(Gathering), None]);
}

#[tokio::test(start_paused = true)]
async fn trucks_that_are_driven_from_a_depot_to_a_lonely_spot_are_raised_there() {
    let (story, depot, taken) = (Story::new(), ("depot", 18), ("taken", 32));
    story.drive(names("depot", 0..20), 0, |_| 0);
    story.drive(names("taken", 0..5), 0, |s| 15 * (s - 300).clamp(0, 60));
    story.run(18, vec![starts(depot, 20, spot(0, 0), None)]).await;
    story.run(32, vec![starts(taken, 5, spot(0, 200), Some(depot))]).await;
    story.run(60, Vec::new()).await;
    assert_eq!([story.concern(taken).await, story.concern(depot).await], [Some(Gathering), None]);
}

/// Five trucks leave a depot of twenty, and stop 400 m on. They drive on after so many seconds.
async fn halt_near_a_depot(halt_s: i64) -> (Story, Name<'static>) {
    let (story, depot, five) = (Story::new(), ("depot", 18), ("five", 32));
    story.drive(names("depot", 0..20), 0, |_| 0);
    let way = move |s: i64| 10 * (s - 300).clamp(0, 40) + 12 * (s - 340 - halt_s).max(0);
    story.drive(names("five", 0..5), 0, way);
    story.run(18, vec![starts(depot, 20, spot(0, 0), None)]).await;
    story.run(32, vec![starts(five, 5, spot(0, 50), Some(depot))]).await;
    (story, five)
}

impl Story {
    /// There is no coordinator from the latest slice until another.
    async fn break_until(&mut self, back_in: Slice, events: Vec<(Slice, Event)>) {
        tokio::time::sleep(Duration::from_secs(1)).await;
        self.node = self.cluster.node(false);
        for (slice, event) in events {
            self.cluster.publish(FIRST + slice, vec![event]);
        }
        self.cluster.publish(self.cluster.latest().max(FIRST + back_in - 1), Vec::new());
        self.fail_over();
    }

    /// Where a group was first raised.
    async fn first_raised_at(&self, group: Name<'_>) -> Option<Point> {
        let keys = vec![IncidentId::from(&id(group)).to_string()];
        let all = super::entries::read(&*self.cluster, 0, 0..=i64::MAX, keys).await.unwrap();
        all.entries.first()?.raised_at
    }
}

/// Five trucks leave a depot of twenty, halt 400 m on for so many seconds, and drive back.
async fn outing(halt_s: i64, last_seen: Slice, back_in: Slice) -> (Story, Name<'static>) {
    let (mut story, depot, five) = (Story::new(), ("depot", 18), ("five", 32));
    story.drive(names("depot", 0..20), 0, |_| 0);
    let way = move |s: i64| 10 * ((s - 300).clamp(0, 40) - (s - 340 - halt_s).clamp(0, 40));
    story.drive(names("five", 0..5), 0, way);
    story.run(18, vec![starts(depot, 20, spot(0, 0), None)]).await;
    let mut birth = vec![(32, starts(five, 5, spot(0, 50), Some(depot)))];
    if last_seen >= 32 {
        story.run(32, vec![birth.remove(0).1]).await;
    }
    story.run(last_seen, Vec::new()).await;
    story.break_until(back_in, birth).await;
    (story, five)
}

#[tokio::test(start_paused = true)]
async fn no_break_loses_a_halt_or_makes_one_of_a_short_stop() {
    for last_seen in 30..38 {
        for back_in in (last_seen + 2).max(33)..56 {
            for (halt_s, is_raised) in [(110, true), (50, false)] {
                let (story, five) = outing(halt_s, last_seen, back_in).await;
                story.run(60, Vec::new()).await;
                let off_m = story.first_raised_at(five).await.map(|it| it.distance_m(spot(0, 400)));
                let told = format!("{halt_s} s, {last_seen} to {back_in}");
                assert_eq!(off_m.map(|it| it < 50.0), is_raised.then_some(true), "{told}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_halt_from_which_trucks_are_back_in_their_depot_before_there_is_a_coordinator_is_raised()
{
    let (mut story, five) = outing(110, 33, 34).await;
    let merged = GroupChange::Ended(Ending::Merged(id(("depot", 18))));
    story.break_until(70, vec![(67, event(five, 5, spot(0, 0), merged))]).await;
    story.run(80, Vec::new()).await;
    assert!(story.first_raised_at(five).await.is_some(), "the halt is lost");
}

#[tokio::test(start_paused = true)]
async fn a_short_halt_of_trucks_whose_alert_has_lapsed_is_raised() {
    assert!(is_raised_after_a_lapse(120).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "W9")]
async fn open_w9_a_halt_of_110_s_after_a_lapse_is_raised() {
    assert!(is_raised_after_a_lapse(110).await, "W9");
}

async fn is_raised_after_a_lapse(halt_s: i64) -> bool {
    let (story, five) = (Story::new(), ("five", 18));
    story.drive(names("yard", 0..9), 0, |_| -100);
    let way = move |s: i64| {
        arrives(200)(s) + 10 * (s - 4_200).clamp(0, 45) + 12 * (s - 4_245 - halt_s).max(0)
    };
    story.drive(names("five", 0..5), 0, way);
    let Event::Group(start) = starts(five, 5, spot(0, 0), None) else { unreachable!() };
    story.run(18, vec![Event::Group(GroupEvent { kind: Kind::Convoy, ..start })]).await;
    let change = GroupChange::Changed { joined: Vec::new(), left: Vec::new(), was: Kind::Convoy };
    story.run(30, vec![event(five, 5, spot(0, 0), change)]).await;
    story.run(445, vec![ends(five, 5, spot(0, 450))]).await;
    story.run(450, Vec::new()).await;
    matches!(story.alert(five).await, Some((_, 420..)))
}

/// A mute of the depot would hide an alert that was raised there.
#[tokio::test(start_paused = true)]
async fn trucks_that_halt_outside_their_depot_and_drive_back_are_raised_where_they_halted() {
    let (story, five) = halt_near_a_depot(110).await;
    story.drive(names("five", 0..5), 0, |s| 10 * ((s - 300).clamp(0, 40) - (s - 450).clamp(0, 40)));
    story.run(60, Vec::new()).await;
    let raised_at = story.first_raised_at(five).await.unwrap();
    assert!(raised_at.distance_m(spot(0, 400)) < 50.0, "{raised_at:?}");
}

#[tokio::test(start_paused = true)]
async fn a_depot_has_not_moved_when_some_of_its_vehicles_drive_off() {
    let (story, depot) = (Story::new(), ("depot", 18));
    story.drive(names("depot", 0..7), 0, |_| 0);
    story.drive(names("depot", 0..1), 0, |s| 15 * (s - 250).clamp(0, 60));
    story.drive(names("depot", 6..7), 0, |s| 15 * (s - 180).clamp(0, 60));
    story.run(18, vec![starts(depot, 7, spot(0, 0), None)]).await;
    story.run(70, Vec::new()).await;
    assert_eq!(story.concern(depot).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_long_row_is_a_gathering_only_if_it_has_driven_there_and_does_not_creep() {
    let (story, parked, came) = (Story::new(), ("parked", 18), ("came", 18));
    for member in 0..15 {
        let east_m = 55 * member as i64;
        story.drive(names("parked", member..member + 1), 0, move |_| east_m);
        story.drive(names("came", member..member + 1), 1, move |s| arrives(0)(s) + east_m);
    }
    story
        .run(18, vec![starts(parked, 15, spot(0, 0), None), starts(came, 15, spot(1, 0), None)])
        .await;
    story.run(60, Vec::new()).await;
    assert_eq!([story.concern(parked).await, story.concern(came).await], [None, Some(Gathering)]);
}

#[tokio::test(start_paused = true)]
async fn on_the_first_day_a_place_where_vehicles_come_and_go_is_a_depot() {
    let (story, yard) = (Story::new(), ("yard", 18));
    story.drive(names("yard", 0..9), 0, arrives(0));
    story.drive(names("yard", 4..5), 0, |s| arrives(0)(s) + 15 * (s - 200).max(0));
    story.run(18, vec![starts(yard, 5, spot(0, 0), None)]).await;
    let (joined, left, was) = (names("yard", 5..9), names("yard", 4..5), Kind::Stationary);
    story
        .run(26, vec![event(yard, 8, spot(0, 0), GroupChange::Changed { joined, left, was })])
        .await;
    story.run(60, Vec::new()).await;
    assert_eq!(story.concern(yard).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_meeting_that_has_broken_up_by_the_close_of_its_slice_is_raised() {
    let (story, field) = (Story::new(), ("field", 18));
    for (member, mps) in [-30, -15, 0, 15, 30].into_iter().enumerate() {
        let way = move |s| arrives(0)(s) + mps * (s - 190).max(0);
        story.drive(names("field", member..member + 1), 0, way);
    }
    story.run(18, vec![starts(field, 5, spot(0, 0), None)]).await;
    assert_eq!(story.concern(field).await, Some(Gathering));
}

#[tokio::test(start_paused = true)]
async fn a_convoy_that_stops_and_goes_is_raised_whatever_it_did_at_its_birth() {
    let (story, groups) = (Story::new(), Vec::from_iter((0..11).map(|it| format!("c{it}"))));
    let mut events = Vec::new();
    for (road, name) in groups.iter().enumerate() {
        let way = move |s: i64| {
            let s = s + 1_100 + 10 * road as i64;
            s / 110 * 300 + 10 * (s % 110).min(30)
        };
        story.drive(names(name, 0..5), road, way);
        events.push(starts((name, 18), 5, spot(road, way(180)), None));
    }
    story.run(18, events).await;
    story.run(18 + 12, Vec::new()).await;
    let alerts = async || {
        let mut alerts = Vec::new();
        for name in &groups {
            alerts.push(story.alert((name, 18)).await.expect(name));
        }
        alerts
    };
    let first = alerts().await;
    story.run(45, Vec::new()).await;
    let later = alerts().await;
    for (first, later) in first.iter().zip(&later) {
        assert_eq!(later.0, Creeping);
        assert!(first.0 == Gathering || first == later, "{first:?} became {later:?}");
    }
    story.run(90, Vec::new()).await;
    assert_eq!(alerts().await, later);
}

#[tokio::test(start_paused = true)]
async fn a_lapsed_alert_is_raised_again_when_it_drives_off_and_only_then() {
    let (story, crowd, parked) = (Story::new(), ("crowd", 18), ("parked", 18));
    story.drive(names("crowd", 0..60), 0, |s| arrives(300)(s) + 15 * (s - 4_200).max(0));
    story.drive(names("parked", 0..5), 1, arrives(0));
    story
        .run(18, vec![starts(crowd, 60, spot(0, 0), None), starts(parked, 5, spot(1, 0), None)])
        .await;
    story.run(430, Vec::new()).await;
    assert!(matches!(story.alert(crowd).await, Some((MovingCrowd, 420..))));
    assert_eq!(story.alert(parked).await, Some((Gathering, 18)));
}

#[tokio::test(start_paused = true)]
async fn limits_delay_a_first_days_gatherings_and_a_successor_loses_none() {
    let (mut story, groups) = (Story::new(), Vec::from_iter((0..600).map(|it| format!("g{it}"))));
    let mut events = Vec::new();
    for (road, name) in groups.iter().enumerate() {
        story.drive(names(name, 0..5), road, arrives(0));
        events.push(starts((name, 18), 5, spot(road, 0), None));
    }
    story.run(18, events).await;
    story.run(20, Vec::new()).await;
    story.fail_over();
    story.run(44, Vec::new()).await;
    for name in &groups {
        assert_eq!(story.concern((name, 18)).await, Some(Gathering), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_archive_that_cannot_be_read_delays_a_gathering_and_raises_no_depot() {
    let (story, field, depot) = (Story::new(), ("field", 18), ("depot", 18));
    story.drive(names("field", 0..5), 0, arrives(0));
    story.drive(names("depot", 0..5), 1, |_| 0);
    story.cluster.stored.lock().lacks_archive = true;
    let born = vec![starts(field, 5, spot(0, 0), None), starts(depot, 5, spot(1, 0), None)];
    story.cluster.publish(FIRST + 18, born);
    story.cluster.publish(FIRST + 25, Vec::new());
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_eq!(story.concern(field).await, None);
    story.cluster.stored.lock().lacks_archive = false;
    story.run(30, Vec::new()).await;
    assert_eq!([story.alert(field).await, story.alert(depot).await], [Some((Gathering, 18)), None]);
}

#[tokio::test(start_paused = true)]
async fn groups_are_judged_by_the_settings_that_were_set_since_the_founding() {
    let (story, field) = (Story::new(), ("field", 90));
    story.run(1, Vec::new()).await;
    let settings = Settings { duration_ms: 900_000, group_size: 8, ..Settings::default() };
    let change = SettingsChange { from_slice: FIRST + 2, settings };
    story.cluster.stored.lock().settings_changes.push(change);
    story.drive(names("field", 0..20), 0, arrives(0));
    story.run(90, vec![starts(field, 20, spot(0, 0), None)]).await;
    assert_eq!(story.alert(field).await, Some((Gathering, 90)));
}

#[tokio::test(start_paused = true)]
async fn a_meeting_that_ends_while_it_waits_is_raised() {
    let (story, groups) = (Story::new(), Vec::from_iter((0..30).map(|it| format!("g{it}"))));
    let mut events = Vec::new();
    for (road, name) in groups.iter().enumerate() {
        story.drive(names(name, 0..5), road, arrives(0));
        events.push(starts((name, 18), 5, spot(road, 0), None));
    }
    story.run(18, events).await;
    let end = GroupChange::Ended(Ending::Dispersed);
    story.run(33, vec![event(("g0", 18), 5, spot(0, 0), end)]).await;
    story.run(40, Vec::new()).await;
    assert_eq!(story.concern(("g1", 18)).await, Some(Gathering));
    assert_eq!(story.alert(("g0", 18)).await, Some((Gathering, 32)), "it ended while it waited");
}

fn ends(group: Name, size: usize, place: Point) -> Event {
    event(group, size, place, GroupChange::Ended(Ending::Dispersed))
}

impl Story {
    /// The first members of the alerts in New, on the coordinator's board and on a new one.
    async fn unhandled(&self) -> Vec<Vehicle> {
        let other = self.cluster.node(false);
        tokio::time::sleep(Duration::from_secs(30)).await;
        let read = |board: &Board| {
            let all = board.iter().filter(|(_, it)| it.is_unhandled());
            Vec::from_iter(all.map(|(_, it)| it.vehicles[0].clone()))
        };
        let found = self.node.dispatch.board.read(read).await.unwrap();
        assert_eq!(other.dispatch.board.read(read).await.unwrap(), found);
        found
    }
}

#[tokio::test(start_paused = true)]
async fn a_meeting_that_comes_and_goes_without_a_coordinator_is_raised_but_no_depot_or_jam() {
    for back_in in [40, 1_000] {
        let mut story = Story::new();
        story.drive(names("field", 0..5), 0, arrives(0));
        story.drive(names("depot", 0..5), 1, |_| 0);
        story.drive(names("head", 0..5), 2, arrives(0));
        story.drive(names("tail", 0..20), 2, |s| arrives(0)(s) - 200);
        story.run(3, Vec::new()).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        story.node = story.cluster.node(false);
        let groups = [
            ("field", 5, spot(0, 0)),
            ("depot", 5, spot(1, 0)),
            ("head", 5, spot(2, 0)),
            ("tail", 20, spot(2, -200)),
        ];
        let born = groups.map(|(name, size, place)| starts((name, 18), size, place, None));
        story.cluster.publish(FIRST + 18, born.into());
        story
            .cluster
            .publish(FIRST + 22, groups.map(|(name, size, at)| ends((name, 18), size, at)).into());
        story.cluster.publish(FIRST + back_in, Vec::new());
        let survivor = story.cluster.node(false);
        tokio::time::sleep(Duration::from_secs(1)).await;
        story.fail_over();
        story.run(back_in + 5, Vec::new()).await;
        assert_eq!(story.unhandled().await, ["field-00"], "back in {back_in}");
        // A console chimes when this grows.
        let waiting = survivor.dispatch.board.read(Board::attention).await.unwrap();
        assert!(waiting.surfaced >= FIRST + back_in, "it is no news");
    }
}

#[tokio::test(start_paused = true)]
async fn strangers_who_take_over_a_convoy_that_stands_or_make_it_a_crowd_are_raised_but_not_in_a_depot()
 {
    let story = Story::new();
    let groups = [("field", 13), ("depot", 30), ("crowd", 55)];
    let (mut born, mut grown) = (Vec::new(), Vec::new());
    for (road, (name, size)) in groups.into_iter().enumerate() {
        let stops_s = if name == "crowd" { 9_000 } else { 250 };
        story.drive(names(name, 0..size), road, arrives(stops_s));
        let place = spot(road, arrives(stops_s)(180));
        let Event::Group(start) = starts((name, 18), 5, place, None) else { unreachable!() };
        born.push(Event::Group(GroupEvent { kind: Kind::Convoy, ..start }));
        let (joined, was) = (names(name, 5..size), Kind::Convoy);
        let change = GroupChange::Changed { joined, left: Vec::new(), was };
        grown.push(event((name, 18), size, spot(road, arrives(stops_s)(500)), change));
    }
    story.run(18, born).await;
    story.run(50, grown).await;
    story.run(80, Vec::new()).await;
    assert_eq!(story.alert(("field", 18)).await, Some((Gathering, 50)));
    assert_eq!(story.alert(("crowd", 18)).await, Some((MovingCrowd, 50)));
    assert_eq!(story.alert(("depot", 18)).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_gathering_whose_members_drive_off_does_not_creep() {
    let (story, apart, along) = (Story::new(), ("apart", 18), ("along", 18));
    for (member, mps) in [-28, -14, 9, 14, 28].into_iter().enumerate() {
        let way = move |s| arrives(0)(s) + mps * (s - 400).max(0);
        story.drive(names("apart", member..member + 1), 0, way);
    }
    story.drive(names("along", 0..5), 1, |s| arrives(0)(s) + 25 * (s - 400).max(0));
    story
        .run(18, vec![starts(apart, 5, spot(0, 0), None), starts(along, 5, spot(1, 0), None)])
        .await;
    story.run(48, Vec::new()).await;
    assert_eq!([story.concern(apart).await, story.concern(along).await], [Some(Gathering); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_gathering_that_moves_on_is_raised_anew_once() {
    let (story, drives, creeps) = (Story::new(), ("drives", 18), ("creeps", 18));
    story.drive(names("drives", 0..5), 0, |s| arrives(0)(s) + 15 * (s - 400).clamp(0, 60));
    story.drive(names("creeps", 0..5), 1, |s| arrives(0)(s) + 3 * (s - 400).max(0) / 2);
    story
        .run(18, vec![starts(drives, 5, spot(0, 0), None), starts(creeps, 5, spot(1, 0), None)])
        .await;
    story.run(100, Vec::new()).await;
    for group in [drives, creeps] {
        let alert = story.alert(group).await;
        assert!(matches!(alert, Some((Creeping, 37..65))), "{group:?}: {alert:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gathering_does_not_creep_when_one_van_leaves_trucks_that_are_switched_off() {
    for (leaves_s, way_m) in [(450, 9_000), (460, 9_000), (470, 9_000), (450, 500)] {
        let (story, yard) = (Story::new(), ("yard", 18));
        story.drive(names("yard", 0..5), 0, arrives(0));
        story.drive(names("yard", 0..1), 0, move |s| {
            arrives(0)(s) + (14 * (s - leaves_s)).clamp(0, way_m)
        });
        story.run(18, vec![starts(yard, 5, spot(0, 0), None)]).await;
        story.run(40, Vec::new()).await;
        for truck in names("yard", 1..5) {
            story.cluster.stored.lock().ways.remove(&truck);
        }
        story.run(56, Vec::new()).await;
        assert_eq!(story.alert(yard).await, Some((Gathering, 18)), "{leaves_s} s, {way_m} m");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gathering_that_breaks_up_in_a_muted_zone_stays_muted() {
    assert!(stays_muted(5, &[[-9, 0], [9, 0], [0, 9], [0, -9], [9, 9]]).await);
}

#[tokio::test(start_paused = true)]
async fn a_gathering_stays_muted_when_one_van_leaves_trucks_that_are_switched_off() {
    assert!(stays_muted(5, &[[9, 0]]).await);
    assert!(!stays_muted(5, &[[9, 0]; 3]).await);
}

#[tokio::test(start_paused = true)]
async fn a_muted_gathering_of_three_goes_by_most_of_its_members_too() {
    assert!(stays_muted(3, &[[9, 0]]).await);
    assert!(stays_muted(3, &[[9, 0], [0, 9], [9, 9]]).await);
    assert!(!stays_muted(3, &[[9, 0]; 2]).await);
}

/// Some vans met in a muted zone. Those that are still heard have gone so many tenths of a degree.
async fn stays_muted(size: usize, ways: &[[i32; 2]]) -> bool {
    use crate::testing::{DEPOT, at, mute, rules};
    let story = Story::new();
    let (now, yard) = (FIRST + 50, at(DEPOT));
    for (member, way) in ways.iter().enumerate() {
        let [lat, lon] = way.map(|it| f64::from(it) * 0.1);
        let place = Point::from_degrees(yard.lat() + lat, yard.lon() + lon);
        story
            .cluster
            .stored
            .lock()
            .ways
            .insert(names("vans", 0..5).remove(member), Box::new(move |_| place));
    }
    story.cluster.publish(now, Vec::new());
    let rules = Arc::new(rules(vec![mute(FIRST..now + 9, Vec::new())]));
    let (settings, vans) = (Settings::default(), ("vans", 18));
    let mut board = Board::new(settings, FIRST, &Roster::default(), rules);
    let Event::Group(start) = starts(vans, size, yard, None) else { unreachable!() };
    let (joined, left, was) = (Vec::new(), Vec::new(), Kind::Convoy);
    let events = vec![
        Event::Group(GroupEvent { kind: Kind::Convoy, ..start }),
        event(vans, size, yard, GroupChange::Changed { joined, left, was }),
    ];
    board.advance(&[Arc::new(SliceEvents { slice: FIRST + 18, events })], now);
    board.settle(settings.close_of(now));
    let (ids, sets) = board.moving();
    board.relocate(&ids, &crate::locate::places(&*story.cluster, &settings, now, &sets).await);
    board.settle(settings.close_of(now));
    board.get(&ids[0]).unwrap().muted
}

#[tokio::test(start_paused = true)]
async fn a_commit_of_many_parts_is_made_once_wherever_it_breaks_off() {
    const CONVOYS: usize = 9_000;
    for writes in 0..12 {
        let mut story = Story::new();
        story.run(1, Vec::new()).await;
        let start = |number| {
            let name = format!("{:032x}", (number as u128).wrapping_mul(u128::MAX / 1_000_003));
            let Event::Group(start) = starts((&name, 2), 5, spot(0, 0), None) else {
                unreachable!()
            };
            Event::Group(GroupEvent { kind: Kind::Convoy, ..start })
        };
        story.cluster.stored.lock().writes_left = Some(writes);
        story.cluster.publish(FIRST + 2, (0..CONVOYS).map(start).collect());
        tokio::time::sleep(Duration::from_secs(1)).await;
        story.fail_over();
        story.cluster.stored.lock().writes_left = None;
        story.run(3, Vec::new()).await;
        let all = super::entries::read(&*story.cluster, 0, 0..=i64::MAX, Vec::new()).await.unwrap();
        let first = all.entries.iter().filter(|it| it.slice == FIRST + 2).map(|it| &it.incident);
        let first = Vec::from_iter(first);
        assert!(first.len() == CONVOYS && first.is_sorted_by(|a, b| a < b), "{writes}");
    }
}

#[tokio::test(start_paused = true)]
async fn triage_goes_on_from_where_release_0_5_0_stopped() {
    use convoy_service::Service;

    use crate::store;

    let (cluster, zero_ms) = (Memory::new(), Settings::default().end_of(FIRST));
    let square = [spot(1, 0).lat_e7 >> 14, spot(1, 0).lon_e7 >> 14];
    let usual = (3_u8, (zero_ms / 86_400_000) as u32, 0_u16);
    let left = vec![
        store::put("standing-places/07", &(zero_ms - 86_400_000, vec![(square, usual)])),
        store::put("standing-unjudged", &(FIRST + 11, FIRST + 11)),
    ];
    cluster.change_records(left).await.unwrap();
    let (field, yard) = (("field", 18), ("yard", 18));
    for (road, name) in ["field", "yard"].into_iter().enumerate() {
        for vehicle in names(name, 0..5) {
            cluster.stored.lock().ways.insert(vehicle, Box::new(move |_| spot(road, 0)));
        }
    }
    let born = vec![starts(field, 5, spot(0, 0), None), starts(yard, 5, spot(1, 0), None)];
    cluster.publish(FIRST + 18, born);
    cluster.publish(FIRST + 90, Vec::new());
    let story = Story { node: cluster.node(true), cluster };
    story.run(91, Vec::new()).await;
    // Its first day is over, so it does not ask whether they drove there.
    assert_eq!([story.alert(field).await, story.alert(yard).await], [Some((Gathering, 18)), None]);
    assert!(story.cluster.stored.lock().records.keys().all(|key| !key.starts_with("standing-")));
}

#[tokio::test(start_paused = true)]
async fn the_empty_slices_of_a_long_stop_are_not_taken_one_by_one() {
    let story = Story::new();
    story.run(1, Vec::new()).await;
    story.cluster.stored.lock().page_slices = Some(Slice::MAX / 2);
    story.cluster.publish(FIRST + 300_000_000, Vec::new());
    assert_eq!(story.node.dispatch.triage.reach(FIRST + 2).await, FIRST + 300_000_000);
}
