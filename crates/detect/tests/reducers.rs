//! How the groups are shared between reducers, and that a sender cannot make two of them meet.

use std::collections::BTreeSet;

use convoy_core::{
    Event, Fix, GroupChange, Point, ReceivedBatch, Segment, Settings, SettingsChange, Slice,
};
use convoy_detect::Segments;
use convoy_detect::cells::{Label, NO_LABEL};
use convoy_detect::chain::{Failure, Reducer, Scope, Wanted};
use convoy_detect::local::{Local, exchange};

const FIRST: Slice = 10;
const SHARDS: usize = 3;
const REDUCERS: usize = 6;
const KEY: u64 = 7;

fn events(
    settings: Settings,
    scope: Scope,
    vehicles: &[String],
    slices: usize,
    label: impl Fn(usize, usize) -> Label,
) -> Vec<Vec<Vec<Event>>> {
    events_with_a_change(settings, None, scope, vehicles, slices, label).unwrap()
}

/// The events of each slice from [`FIRST`] on, by reducer. `label` takes a vehicle's index and the slice's.
/// The radius may change from some slice on, which the labels ignore. That change has a key.
fn events_with_a_change(
    settings: Settings,
    changed_from: Option<(Slice, Option<u64>)>,
    scope: Scope,
    vehicles: &[String],
    slices: usize,
    label: impl Fn(usize, usize) -> Label,
) -> Result<Vec<Vec<Vec<Event>>>, Failure> {
    let settings = Settings { lateness_ms: 1_000, reckon_ms_max: 0, look_back_ms: 0, ..settings };
    let mut local = Local::new(settings, SHARDS, FIRST - 1);
    if let Some((from_slice, key)) = changed_from {
        let change =
            SettingsChange { from_slice, settings: Settings { radius_m: 70.0, ..settings } };
        local.shards_mut().for_each(|shard| shard.schedule(&[change], |_| key));
    }
    for slice in FIRST..=FIRST + slices as Slice + 1 {
        let (time_ms, mut batch) = (settings.start_of(slice), ReceivedBatch::default());
        for (lon_e7, vehicle) in (1..).zip(vehicles) {
            let fix = Fix::new(time_ms, Point { lat_e7: 0, lon_e7 });
            batch.push(vehicle.as_bytes(), &fix, time_ms).unwrap();
        }
        local.seal(settings.closed_at(time_ms));
        local.ingest(&[batch]);
    }
    local.seal(FIRST + slices as Slice);
    let detect = |_| {
        let (slice, segments) = (local.next(), local.segments());
        let labels = |segments: &Segments| {
            let index = segments.segments().iter().map(|it| it.ends[0].lon_e7 as usize - 1);
            index.map(|index| label(index, (slice - FIRST) as usize)).collect()
        };
        let sources = || local.shards().zip(&segments);
        let (nominations, drafts): (Vec<_>, Vec<_>) = sources()
            .map(|(shard, found)| shard.nominate(found, labels(found), REDUCERS, scope, KEY))
            .unzip();
        let mut reducers = [(); REDUCERS].map(|()| Reducer::new(settings, slice, SHARDS));
        let (mut events, requests): (Vec<_>, Vec<_>) = reducers
            .iter_mut()
            .zip(exchange(nominations))
            .map(|(it, sent)| it.reduce(&sent))
            .collect::<Result<_, _>>()?;
        let wanted = Wanted::read(&requests.concat());
        let recalled = sources().zip(&drafts);
        let recalled =
            recalled.map(|((it, found), draft)| it.recall(found, draft, &wanted, REDUCERS));
        for (at, sent) in exchange(recalled.collect()).iter().enumerate() {
            if !requests[at].is_empty() {
                events[at].extend(reducers[at].reduce(sent)?.0);
            }
        }
        let answers = exchange(reducers.map(Reducer::finish).into());
        for ((shard, draft), answers) in local.shards_mut().zip(drafts).zip(answers) {
            shard.advance(&draft.finish(&answers));
        }
        Ok(events)
    };
    (0..=slices).map(detect).skip(1).collect()
}

fn numbered(count: usize) -> Vec<String> {
    (0..count).map(|number| number.to_string()).collect()
}

/// 600 groups form, lose their links, and end or come back with a member fewer.
#[test]
fn groups_are_shared_between_the_reducers_under_any_duration() {
    for (duration, scope) in
        [(2, Scope::Restless), (6, Scope::All), (6, Scope::Restless), (18, Scope::Restless)]
    {
        let settings = Settings { duration_ms: duration as i64 * 10_000, ..Settings::default() };
        let label = |vehicle: usize, slice| match slice {
            _ if slice < duration => vehicle as Label / 6,
            _ if slice == duration || vehicle >= 1_800 || vehicle.is_multiple_of(6) => NO_LABEL,
            _ => vehicle as Label / 6,
        };
        let settings = Settings { rejudge_slices: 0, ..settings };
        let mut busy_slices = 0;
        for reducers in events(settings, scope, &numbered(3_600), duration + 10, label) {
            let counts = Vec::from_iter(reducers.iter().map(Vec::len));
            let (all, most) = (counts.iter().sum::<usize>(), counts.iter().max().unwrap());
            if all > 0 {
                assert!(3 * most < all, "{counts:?} at a duration of {duration} slices");
                busy_slices += 1;
            }
        }
        assert!(busy_slices >= 2, "the groups start and end");
    }
}

/// The labels were found by Wagner's algorithm, for the digest that has no key.
#[test]
fn vehicles_that_never_met_are_no_group_though_their_labels_have_the_same_sum() {
    let labels: [[Label; 16]; 2] = [
        [0, 9, 14, 12, 15, 0, 12, 13, 8, 11, 8, 1, 8, 2, 0, 2],
        [39, 39, 32, 20, 23, 21, 23, 34, 24, 34, 22, 24, 39, 35, 36, 28],
    ];
    let settings = Settings { duration_ms: 170_000, ..Settings::default().with_first_rule() };
    let label = |vehicle: usize, slice: usize| labels[vehicle / 3][slice.min(15)];
    assert_eq!(events(settings, Scope::All, &numbered(6), 18, label).concat().concat(), []);
}

/// The two IDs have the same XXH3 hash, which release 0.4.0 tags a group with.
#[test]
fn two_groups_linger_apart_whatever_their_names() {
    let vehicles = ["cNDnFiPV2NE", "~1", "9NpT_7vGwwH", "~2"].map(String::from);
    let settings = Settings { duration_ms: 20_000, group_size: 2, ..Settings::default() };
    let label = |vehicle: usize, slice| if slice < 2 { vehicle as Label / 2 } else { NO_LABEL };
    let mut ended = BTreeSet::new();
    for event in events(settings, Scope::Restless, &vehicles, 12, label).concat().concat() {
        if let Event::Group(event) = event
            && matches!(event.change, GroupChange::Ended(_))
        {
            ended.insert(event.id.to_string());
        }
    }
    let hashes =
        BTreeSet::from_iter(ended.iter().map(|id| xxhash_rust::xxh3::xxh3_64(id.as_bytes())));
    assert_eq!((ended.len(), hashes.len()), (2, 1), "{ended:?}");
}

/// Two groups share their first and their latest cluster. The labels between were found by Wagner's algorithm.
#[test]
fn two_groups_stay_apart_when_the_settings_change_though_their_labels_have_the_same_sum() {
    let labels: [[Label; 16]; 2] = [
        [3, 24, 42, 27, 27, 56, 5, 66, 23, 15, 15, 62, 73, 49, 57, 79],
        [185, 187, 146, 176, 168, 111, 186, 152, 149, 191, 182, 167, 184, 182, 172, 171],
    ];
    let settings = Settings { group_size: 3, ..Settings::default().with_first_rule() };
    let label = |vehicle: usize, slice: usize| match slice {
        1..=16 => labels[vehicle / 3][slice - 1],
        _ => 0,
    };
    let events = |from| events_with_a_change(settings, from, Scope::All, &numbered(6), 19, label);
    let told = |change| events(change).unwrap().concat().concat();
    assert_eq!(told(Some((FIRST + 18, Some(KEY)))), told(None));
    // An order of release 0.5.0 has no key. The collision is then an error, and no panic.
    assert!(events(Some((FIRST + 18, None))).is_err());
}

/// One shard of nine that stand. They are one cluster for three slices, and then two.
struct Parting(Local);

impl Parting {
    fn new() -> Self {
        let settings = Settings { duration_ms: 20_000, group_size: 3, ..Settings::default() };
        let settings =
            Settings { lateness_ms: 1_000, reckon_ms_max: 0, look_back_ms: 0, ..settings };
        let mut local = Local::new(settings.with_first_rule(), 1, FIRST - 1);
        for slice in FIRST..FIRST + 8 {
            let (time_ms, mut batch) = (settings.start_of(slice), ReceivedBatch::default());
            for (lon_e7, vehicle) in (1..).zip(numbered(9)) {
                let fix = Fix::new(time_ms, Point { lat_e7: 0, lon_e7 });
                batch.push(vehicle.as_bytes(), &fix, time_ms).unwrap();
            }
            local.seal(settings.closed_at(time_ms));
            local.ingest(&[batch]);
        }
        local.seal(FIRST + 6);
        Self(local)
    }

    /// The sizes of the groups that start or change in the next slice.
    fn detect(
        &mut self,
        prepare: impl Fn(Reducer) -> Reducer,
        is_given_up: bool,
    ) -> Result<Vec<u32>, Failure> {
        let shard = self.0.shards_mut().next().unwrap();
        shard.merge();
        let (slice, segments) = (shard.next(), shard.segments());
        let label = |it: &Segment| Label::from(slice >= FIRST + 2 && it.ends[0].lon_e7 > 5);
        let labels = segments.segments().iter().map(label).collect();
        let (sent, draft) = shard.nominate(&segments, labels, 1, Scope::Restless, KEY);
        let mut reducer = prepare(Reducer::new(*shard.settings(), slice, 1));
        let (mut events, request) = reducer.reduce_until(&sent, || is_given_up)?;
        if !request.is_empty() {
            let recalled = shard.recall(&segments, &draft, &Wanted::read(&request), 1);
            events.extend(reducer.reduce(&recalled)?.0);
        }
        shard.advance(&draft.finish(&reducer.finish()));
        let size = |event| if let Event::Group(it) = event { Some(it.size) } else { None };
        Ok(events.into_iter().filter_map(size).collect())
    }

    fn until_it_parts() -> Self {
        let mut story = Self::new();
        let sizes = [(); 3].map(|()| story.detect(|it| it, false).unwrap());
        assert_eq!(sizes.concat(), [9]);
        story
    }
}

#[test]
fn a_set_that_an_earlier_release_held_back_starts_in_the_slice_after() {
    assert_eq!(Parting::until_it_parts().detect(|it| it, false).unwrap(), [5, 4]);

    let mut story = Parting::until_it_parts();
    let published = (5, Point { lat_e7: 0, lon_e7: 1 });
    assert_eq!(story.detect(|it| it.as_published(vec![published]), false).unwrap(), [5]);
    assert_eq!(story.detect(|it| it, false).unwrap(), [4]);
}

#[test]
fn a_reducer_stops_once_its_attempt_is_given_up() {
    assert!(matches!(Parting::until_it_parts().detect(|it| it, true), Err(Failure::GivenUp)));
}
