//! Heirs, IDs, kinds and events, from labels that are written by hand.
//!
//! A story has one string a slice and one letter a vehicle, from `a` on. Equal letters share a
//! cluster, `.` is noise, and `_` is a vehicle that has gone silent.

use convoy_core::{
    Ending, Event, Fix, GroupChange, HashRange, Move, PREFIX_HASHES, Point, ReceivedBatch,
    Settings, Slice, Vehicle, vehicle_hash,
};
use convoy_detect::Segments;
use convoy_detect::cells::NO_LABEL;
use convoy_detect::chain::Scope;
use convoy_detect::local::Local;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const FIRST: i64 = 10;

fn settings() -> Settings {
    let brief = Settings { duration_ms: 20_000, group_size: 2, ..Settings::default() };
    let brief = brief.with_first_rule();
    Settings { lateness_ms: 1_000, reckon_ms_max: 0, look_back_ms: 0, ..brief }
}

/// A vehicle's number is its longitude. It drives 100 m north in each slice for which `moves` holds.
fn fleet(settings: Settings, story: &[&str], moves: fn(i32, i32) -> bool, shards: usize) -> Local {
    let mut local = Local::new(settings, shards, FIRST - 1);
    for step in 0..=story.len() as i32 {
        let time_ms = settings.start_of(FIRST + i64::from(step));
        let mut batch = ReceivedBatch::default();
        for (number, letter) in (0..).zip(story[(step as usize).max(1) - 1].bytes()) {
            let lat_e7 = 9_000 * (0..step).filter(|&step| moves(number, step)).count() as i32;
            let fix = Fix::new(time_ms, Point { lat_e7, lon_e7: number + 1 });
            if letter != b'_' {
                batch.push(&[b'a' + number as u8], &fix, time_ms).unwrap();
            }
        }
        local.seal(settings.closed_at(time_ms));
        local.ingest(&[batch]);
    }
    local.seal(FIRST + story.len() as Slice);
    local
}

fn detect(local: &mut Local, letters: &str, reducers: usize, scope: Scope) -> Vec<Event> {
    let labels = |segments: &Segments| {
        let letter = |at: i32| letters.as_bytes()[at as usize - 1];
        let letters = segments.segments().iter().map(|segment| letter(segment.ends[0].lon_e7));
        letters.map(|l| if l == b'.' { NO_LABEL } else { l.into() }).collect()
    };
    let segments = local.segments();
    local
        .chain(&segments, segments.iter().map(labels).collect(), None, reducers, scope, |_| {})
        .events
}

/// The slice, the ID, what happened, the kind and size, and the place as a vehicle and its steps.
fn describe(slice: Slice, event: &Event) -> String {
    let Event::Group(event) = event else { panic!("not a group event") };
    let list = |vehicles: &[Vehicle]| vehicles.concat();
    let change = match &event.change {
        GroupChange::Started { vehicles, from, .. } => {
            let from: String = from.iter().map(|id| format!(" from {id}")).collect();
            format!("starts {}{from}", list(vehicles))
        }
        GroupChange::Changed { joined, left, was } => {
            format!("+{} -{} was {was:?}", list(joined), list(left))
        }
        GroupChange::Ended(Ending::Merged(into)) => format!("merges into {into}"),
        GroupChange::Ended(Ending::Dispersed) => "disperses".into(),
        GroupChange::Ended(Ending::Silent) => "goes silent".into(),
    };
    let (vehicle, steps) =
        (char::from(b'a' + event.place.lon_e7 as u8 - 1), event.place.lat_e7 / 9_000);
    format!("{slice}: {} {change}; {:?} {} at {vehicle}{steps}", event.id, event.kind, event.size)
}

fn check(settings: Settings, moves: fn(i32, i32) -> bool, story: &[&str], expected: &[&str]) {
    let shapes = [(1, 1, Scope::Restless), (4, 3, Scope::Restless), (4, 3, Scope::All)];
    for (shards, reducers, scope) in shapes {
        let mut local = fleet(settings, story, moves, shards);
        assert_eq!(detect(&mut local, "", reducers, scope), []);
        let mut told = Vec::new();
        for (slice, letters) in (FIRST..).zip(story) {
            let events = detect(&mut local, letters, reducers, scope);
            told.extend(events.iter().map(|event| describe(slice, event)));
        }
        assert_eq!(told, expected);
    }
}

fn check_convoys(story: &[&str], expected: &[&str]) {
    check(settings(), |_, _| true, story, expected);
}

#[test]
fn members_join_after_a_whole_duration_and_leave_at_once() {
    check_convoys(
        &[".xx.", "xxx.", "yyy.", "zzzz", ".xxx", "...."],
        &[
            "11: 11-b starts bc; Convoy 2 at b2",
            "12: 11-b +a - was Convoy; Convoy 3 at a3",
            "14: 11-b +d -a was Convoy; Convoy 3 at b5",
            "15: 11-b disperses; Convoy 3 at b5",
        ],
    );
}

/// The vehicles leave their shard and come back in another order, while the first group lingers.
#[test]
fn groups_that_linger_stay_apart_when_a_move_gives_one_the_others_key() {
    let story = ["xxyy", "xxyy", "..yy", "....", "xxyy", "xxyy", "xxyy"];
    let settings = Settings { linger_slices: 4, ..settings() };
    let events = |order: &[u8]| {
        let mut local = fleet(settings, &story, |_, _| true, 1);
        let mut events = detect(&mut local, "", 1, Scope::All);
        for (step, letters) in story.iter().enumerate() {
            for vehicle in order.iter().filter(|_| step == 3) {
                let first = vehicle_hash(&[*vehicle]) & !(PREFIX_HASHES - 1);
                let range = HashRange { first, last: first | (PREFIX_HASHES - 1) };
                local.move_ranges(&[Move { range, from: 0, to: 1 }]);
            }
            if step == 3 && !order.is_empty() {
                let ranges = local.map().ranges_of(1);
                let back = |vehicle: &u8| {
                    let range = *ranges
                        .ranges()
                        .iter()
                        .find(|it| it.has(vehicle_hash(&[*vehicle])))
                        .unwrap();
                    Move { range, from: 1, to: 0 }
                };
                local.move_ranges(&Vec::from_iter(order.iter().map(back)));
            }
            events.extend(detect(&mut local, letters, 1, Scope::All));
        }
        events
    };
    assert_eq!(events(b"").len(), 2);
    assert_eq!(events(b"cdab"), events(b""));
}

#[test]
fn the_larger_part_of_a_split_is_the_heir() {
    check_convoys(
        &["xxxxx", "xxxxx", "xxyyy"],
        &[
            "11: 11-a starts abcde; Convoy 5 at a2",
            "12: 11-a + -ab was Convoy; Convoy 3 at c3",
            "12: 12-a starts ab from 11-a; Convoy 2 at a3",
        ],
    );
}

#[test]
fn of_tied_heirs_the_one_with_the_smallest_old_member_wins() {
    // The newcomer a is the smallest of all, but was no member.
    check_convoys(
        &[".xxxx", "xxxxx", "yxyyx"],
        &[
            "11: 11-b starts bcde; Convoy 4 at b2",
            "12: 11-b + -cd was Convoy; Convoy 2 at b3",
            "12: 12-a starts acd from 11-b; Convoy 3 at a3",
        ],
    );
}

#[test]
fn a_merger_keeps_the_id_that_gave_most_members() {
    check_convoys(
        &["xxyyy", "xxyyy", "xxxxx", "xxxxx"],
        &[
            "11: 11-a starts ab; Convoy 2 at a2",
            "11: 11-c starts cde; Convoy 3 at c2",
            "13: 11-a merges into 11-c; Convoy 2 at a3",
            "13: 11-c +ab - was Convoy; Convoy 5 at a4",
        ],
    );
}

#[test]
fn a_tied_merger_keeps_the_oldest_id_and_then_the_smallest() {
    check_convoys(
        &["..yyzz", "xxyyzz", "xxyyzz", "xxxxxx", "xxxxxx"],
        &[
            "11: 11-c starts cd; Convoy 2 at c2",
            "11: 11-e starts ef; Convoy 2 at e2",
            "12: 12-a starts ab; Convoy 2 at a3",
            "14: 11-c +abef - was Convoy; Convoy 6 at a5",
            "14: 11-e merges into 11-c; Convoy 2 at e4",
            "14: 12-a merges into 11-c; Convoy 2 at a4",
        ],
    );
}

#[test]
fn a_group_that_goes_silent_ends_where_it_was_last() {
    check_convoys(
        &["xx", "xx", "xx", "__", "__"],
        &["11: 11-a starts ab; Convoy 2 at a2", "13: 11-a goes silent; Convoy 2 at a3"],
    );
}

fn check_lingering(story: &[&str], expected: &[&str]) {
    check(Settings { linger_slices: 2, ..settings() }, |_, _| true, story, expected);
}

#[test]
fn a_group_lingers_through_a_bad_slice_and_keeps_its_id() {
    check_lingering(&["xx", "xx", "..", "xx", "xx", "xx"], &["11: 11-a starts ab; Convoy 2 at a2"]);
}

#[test]
fn a_group_that_stays_apart_ends_after_lingering_where_it_was_last_found() {
    check_lingering(
        &["xx", "xx", "..", "..", ".."],
        &["11: 11-a starts ab; Convoy 2 at a2", "14: 11-a disperses; Convoy 2 at a2"],
    );
}

/// A story under a duration of four slices, which is longer than a group may stay apart.
fn check_breaks(story: &str, expected: &[&str]) {
    let settings = Settings { linger_slices: 2, duration_ms: 40_000, ..settings() };
    let story = Vec::from_iter(story.chars().map(|it| if it == 'x' { "xx" } else { ".." }));
    check(settings, |_, _| true, &story, expected);
}

#[test]
fn a_group_that_is_together_again_lingers_until_it_is_found() {
    for story in ["xxxx.xxxxx", "xxxx..xxxxx", "xxxx.xxxx..xxxx"] {
        check_breaks(story, &["13: 13-a starts ab; Convoy 2 at a4"]);
    }
}

#[test]
fn a_group_ends_once_it_has_been_apart_too_long_or_too_often() {
    for (story, end) in [("xxxx...x", 16), ("xxxx.x...x", 18), ("xxxx.x.x.x.x.x", 20)] {
        let ended = format!("{end}: 13-a disperses; Convoy 2 at a4");
        check_breaks(story, &["13: 13-a starts ab; Convoy 2 at a4", &ended]);
    }
}

#[test]
fn a_lingering_group_can_name_an_heir() {
    check_lingering(
        &["xxyyy", "xxyyy", "..yyy", "y.yyy", "y.yyy"],
        &[
            "11: 11-a starts ab; Convoy 2 at a2",
            "11: 11-c starts cde; Convoy 3 at c2",
            "14: 11-a merges into 11-c; Convoy 2 at a2",
            "14: 11-c +a - was Convoy; Convoy 4 at a5",
        ],
    );
}

#[test]
fn half_of_all_segments_moving_makes_a_convoy() {
    check(
        settings(),
        |vehicle, step| (vehicle, step) >= (1, 2),
        &["xx"; 5],
        &["11: 11-a starts ab; Stationary 2 at a0", "13: 11-a + - was Stationary; Convoy 2 at a0"],
    );
}

#[test]
fn size_duration_and_crowd_are_settings() {
    let settings = Settings { group_size: 3, duration_ms: 30_000, crowd_above: 3, ..settings() };
    check(
        settings,
        |_, _| true,
        &["xxxxyy", "xxxxyy", "xxxxyy", "xxx.yy", "xx..yy"],
        &[
            "12: 12-a starts abcd; Crowd 4 at a3",
            "13: 12-a + -d was Crowd; Convoy 3 at a4",
            "14: 12-a disperses; Convoy 3 at a4",
        ],
    );
}

/// The piece has the crowd's smallest member, and the rest has quiet ones that came after the cut.
#[test]
fn a_piece_that_bears_its_crowds_banner_is_held_back() {
    let (whole, thinned) = ("xxxxxxxxx....", "xxxxxxx__xxxx");
    check(
        Settings { crowd_above: 4, ..settings() },
        |_, _| false,
        &[whole, whole, thinned, thinned, thinned, "yyxxxxx__xxxx"],
        &[
            "11: 11-a starts abcdefghi; Crowd 9 at a0",
            "12: 11-a + -hi was Crowd; Crowd 7 at a0",
            "13: 11-a +jklm - was Crowd; Crowd 11 at a0",
            "15: 11-a + -ab was Crowd; Crowd 9 at c0",
        ],
    );
}

/// Nothing changes for `a` and `b`, so their shards do not send them unasked.
#[test]
fn parked_vehicles_are_a_group_once_the_held_piece_beside_them_has_gone() {
    let story = ["..xxxxxx", "..xxxxxx", "xxxxx___", "xxxxx___", "xxxxx___", "xx______"];
    for linger_slices in [0, 8] {
        let settings = Settings { crowd_above: 5, linger_slices, ..settings() };
        let mut expected = vec!["11: 11-c starts cdefgh; Crowd 6 at c0"];
        if linger_slices == 0 {
            expected.push("12: 11-c goes silent; Crowd 6 at c0");
        }
        expected.push("15: 15-a starts ab; Stationary 2 at a0");
        check(settings, |_, _| false, &story, &expected);
    }
}

/// Vehicles that mostly stay in one of a few clusters, whose labels now and then change.
fn random_story(rng: &mut StdRng) -> Vec<String> {
    let mut labels = *b"..wxyz";
    let mut clusters: Vec<usize> = (0..26).map(|_| rng.random_range(0..6)).collect();
    let odds = rng.random_range(0.005..0.08);
    let slice = |_| {
        for cluster in &mut clusters {
            if rng.random_bool(odds) {
                *cluster = rng.random_range(0..6);
            }
        }
        if rng.random_bool(0.2) {
            labels[rng.random_range(2..6)] = rng.random_range(b't'..=b'z');
        }
        clusters.iter().map(|&cluster| char::from(labels[cluster])).collect()
    };
    (0..60).map(slice).collect()
}

#[test]
fn leaving_out_quiet_vehicles_changes_no_event() {
    let mut events = 0;
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let story = random_story(&mut rng);
        let story: Vec<_> = story.iter().map(String::as_str).collect();
        let settings = Settings {
            duration_ms: rng.random_range(2..10) * 10_000,
            group_size: rng.random_range(2..6),
            crowd_above: rng.random_range(4..12),
            linger_slices: rng.random_range(0..4),
            ..settings()
        };
        let moves: [fn(i32, i32) -> bool; 3] = [
            |_, _| false,
            |a, b| (a * 7 + b * 3) % 11 < 3,
            |a, b| (a * b + a + b) % 7 < (a + b) % 8,
        ];
        let told = |scope| {
            let mut local = fleet(settings, &story, moves[seed as usize % 3], 3);
            let slices = [""].iter().chain(&story);
            Vec::from_iter(slices.map(|letters| detect(&mut local, letters, 2, scope)))
        };
        let all = told(Scope::All);
        assert_eq!(all, told(Scope::Restless), "seed {seed}");
        events += all.concat().len();
    }
    assert!(events > 5_000, "only {events} events");
}
