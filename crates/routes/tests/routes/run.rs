//! Feeds fixes through real shards to a scorer. The tests and the evaluation share it.

use convoy_core::{Fix, ReceivedBatch, Settings, Slice, TripEvent};
use convoy_routes::ShardFleet;
use convoy_routes::local::{Replayer, Scorer};

/// Replays batches, each within one second and in order, until every trip has ended. `score` takes
/// each slice, and gives its events.
pub fn replay(
    batches: impl IntoIterator<Item = ReceivedBatch>,
    scorer: &mut Scorer,
    score: impl FnMut(&mut Scorer, Slice, &[ShardFleet]) -> Vec<TripEvent>,
) -> Vec<(Slice, TripEvent)> {
    replay_under(Settings::default(), batches, scorer, score)
}

pub fn replay_under(
    settings: Settings,
    batches: impl IntoIterator<Item = ReceivedBatch>,
    scorer: &mut Scorer,
    mut score: impl FnMut(&mut Scorer, Slice, &[ShardFleet]) -> Vec<TripEvent>,
) -> Vec<(Slice, TripEvent)> {
    let mut replayer = Replayer::new(settings, scorer, |scorer, slice, fleets| {
        score(scorer, slice, fleets).into_iter().map(|event| (slice, event)).collect()
    });
    let mut events = push_all(settings, batches, &mut replayer);
    events.extend(replayer.finish());
    events
}

/// Hands batches, each within one second and in order, to a replayer.
pub fn push_all<T>(
    settings: Settings,
    batches: impl IntoIterator<Item = ReceivedBatch>,
    replayer: &mut Replayer<impl FnMut(&mut Scorer, Slice, &[ShardFleet]) -> Vec<T>>,
) -> Vec<T> {
    let epoch_of = |batch: &ReceivedBatch| settings.closed_at(batch.received_ms[0]);
    let mut batches = batches.into_iter().filter(|batch| !batch.received_ms.is_empty()).peekable();
    let mut results = Vec::new();
    while let Some(epoch) = batches.peek().map(epoch_of) {
        let of_epoch = std::iter::from_fn(|| batches.next_if(|batch| epoch_of(batch) == epoch));
        results.extend(replayer.push(epoch, &of_epoch.collect::<Vec<_>>()));
    }
    results
}

/// The generator's reports, a second at a time.
pub fn batches(
    stream: impl Iterator<Item = Vec<convoy_traffic::Report>>,
) -> impl Iterator<Item = ReceivedBatch> {
    stream.map(|reports| {
        let mut batch = ReceivedBatch::default();
        for report in reports {
            let (vehicle, fix) = (report.vehicle.as_bytes(), report.fix());
            batch.push(vehicle, &fix, report.received_ms).expect("generated fixes are valid");
        }
        batch
    })
}

/// Tracks as batches of one fix, each received at its own time.
pub fn in_order<'a>(
    tracks: impl Iterator<Item = (&'a str, &'a [Fix])>,
) -> impl Iterator<Item = ReceivedBatch> {
    let mut rows: Vec<_> =
        tracks.flat_map(|(name, fixes)| fixes.iter().map(move |fix| (name, fix))).collect();
    rows.sort_by_key(|(_, fix)| fix.time_ms);
    rows.into_iter().map(|(name, fix)| {
        let mut batch = ReceivedBatch::default();
        batch.push(name.as_bytes(), fix, fix.time_ms).expect("the fixes are valid");
        batch
    })
}
