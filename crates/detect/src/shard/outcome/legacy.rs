//! The outcomes of releases up to 0.6.1, which name vehicles by their IDs and have no places.

use convoy_core::{Slice, Vehicle};
use serde::Deserialize;

use super::{Changes, OUTCOME_VERSION, Outcome, Shard};
use crate::chain::{Banner, Notice};

const VERSION_WITH_ADDENDUM: u8 = 3;
/// That of releases up to 0.3.0.
const VERSION_BARE: u8 = 2;

#[derive(Deserialize)]
struct Bare {
    _version: u8,
    slice: Slice,
    first: Changes,
    assignments: Vec<(Vehicle, Option<Banner>)>,
}

#[derive(Default, Deserialize)]
struct Addendum {
    second: Changes,
    notices: Vec<(Vehicle, Notice)>,
}

/// `shard` is the one that is about to take it in.
pub fn read(shard: &Shard, bytes: &[u8]) -> postcard::Result<Outcome> {
    let (Bare { slice, first, assignments, .. }, Addendum { second, notices }) = match bytes.first()
    {
        Some(&VERSION_WITH_ADDENDUM) => postcard::from_bytes(bytes)?,
        Some(&VERSION_BARE) => (postcard::from_bytes(bytes)?, Addendum::default()),
        other => panic!("the outcome is of version {other:?}"),
    };
    let slot_of = |vehicle: Vehicle| {
        shard.fleet.find(vehicle.as_bytes()).expect("a candidate keeps its slot")
    };
    let window = shard.window();
    let place_of =
        |&slot| Some((slot, shard.fleet.fixes(slot, &shard.rule).segment(&window)?.ends[1]));
    Ok(Outcome {
        version: OUTCOME_VERSION,
        slice,
        first,
        second,
        assignments: assignments.into_iter().map(|(it, banner)| (slot_of(it), banner)).collect(),
        notices: notices.into_iter().map(|(it, notice)| (slot_of(it), notice)).collect(),
        places: shard.banners.keys().filter_map(place_of).collect(),
    })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use convoy_core::{Fix, Point, ReceivedBatch, Settings};

    use super::*;
    use crate::cells::NO_LABEL;
    use crate::chain::{Reducer, Scope, Wanted};
    use crate::local::Local;

    const FIRST: Slice = 178_030_080;

    fn detect(shard: &Shard, label: u32) -> Bytes {
        let segments = shard.segments();
        let labels = vec![label; segments.keys().len()];
        let (sent, draft) = shard.nominate(&segments, labels, 1, Scope::Restless, 1);
        let mut reducer = Reducer::new(*shard.settings(), shard.next(), 1);
        let wanted = Wanted::read(&reducer.reduce(&sent).unwrap().1);
        reducer.reduce(&shard.recall(&segments, &draft, &wanted, 1)).unwrap();
        draft.finish(&reducer.finish())
    }

    /// The same outcome, as release 0.6.1 wrote it.
    fn by_ids(shard: &Shard, outcome: &[u8]) -> Vec<u8> {
        let outcome: Outcome = postcard::from_bytes(outcome).unwrap();
        let id = |slot| str::from_utf8(shard.vehicle_of(shard.key_of(slot))).unwrap();
        let assignments = Vec::from_iter(outcome.assignments.iter().map(|it| (id(it.0), &it.1)));
        let notices = Vec::from_iter(outcome.notices.iter().map(|it| (id(it.0), it.1)));
        let bare = (VERSION_WITH_ADDENDUM, outcome.slice, &outcome.first, assignments);
        postcard::to_stdvec(&(bare, &outcome.second, notices)).unwrap()
    }

    /// A convoy starts, drives on, lingers and ends.
    #[test]
    fn an_outcome_of_an_earlier_release_leaves_the_same_state() {
        let settings = Settings { duration_ms: 60_000, linger_slices: 2, ..Settings::default() };
        let mut local = Local::new(settings, 1, FIRST - 5);
        let (mut has_been_found, mut has_lingered) = (false, false);
        for step in 0..24 {
            let time_ms = settings.start_of(FIRST + step);
            let mut batch = ReceivedBatch::default();
            for (rank, vehicle) in (0..).zip(["e", "d", "c", "b", "a"]) {
                let point = Point { lat_e7: 10_000 * step as i32, lon_e7: 100 + 100 * rank };
                batch.push(vehicle.as_bytes(), &Fix::new(time_ms, point), time_ms).unwrap();
            }
            local.ingest(&[batch]);
            local.seal(local.next());
            let shard = local.shards_mut().next().unwrap();
            let outcome = detect(shard, if step < 17 { 0 } else { NO_LABEL });
            let mut earlier = shard.clone();
            earlier.advance(&by_ids(shard, &outcome));
            shard.advance(&outcome);
            assert_eq!(earlier.capture().save(), shard.capture().save(), "step {step}");
            has_been_found |= !shard.banners.is_empty();
            has_lingered |= !shard.lingering.is_empty();
        }
        assert!(has_been_found && has_lingered);
    }
}
