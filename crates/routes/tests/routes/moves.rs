//! Trips follow their vehicles from shard to shard, even those of vehicles that are silent.

use convoy_core::{Millis, ReceivedBatch, RouteInput, Settings, Slice, TripEvent, vehicle_hash};
use convoy_routes::Knowledge;
use convoy_routes::local::{Replayer, Scorer};
use convoy_traffic::{Preset, TrafficOptions, World};
use rand::prelude::*;

#[path = "../../../detect/tests/common/moves.rs"]
pub mod random;

const START_MS: Millis = 1_780_300_800_000;

/// Ranges move before that share of the slices.
fn events(batches: &[ReceivedBatch], share: f64) -> (Vec<(Slice, TripEvent)>, Knowledge) {
    let (settings, rng) = (Settings::default(), &mut StdRng::seed_from_u64(1));
    let mut scorer = Scorer::new(settings, 3);
    for (vehicle, fix, _) in batches.iter().step_by(300).filter_map(|it| it.iter().next()) {
        let (vehicle, to) = (str::from_utf8(vehicle).unwrap().into(), Some(fix.point));
        let from = settings.slice_of(fix.time_ms) - 200;
        scorer.add_input(from, RouteInput::Destination { vehicle, to });
    }
    let mut replayer = Replayer::new(settings, &mut scorer, |scorer, slice, fleets| {
        scorer.score(slice, fleets).into_iter().map(|event| (slice, event)).collect()
    });
    let epoch_of = |batch: &ReceivedBatch| settings.closed_at(batch.received_ms[0]);
    let mut events = Vec::new();
    for epoch in batches.chunk_by(|a, b| epoch_of(a) == epoch_of(b)) {
        events.extend(replayer.push(epoch_of(&epoch[0]), epoch));
        if rng.random_bool(share) {
            replayer.move_ranges(|map| random::random_moves(map, rng));
        }
    }
    events.extend(replayer.finish());
    (events, scorer.knowledge)
}

#[test]
fn moving_ranges_changes_no_event_and_no_model() {
    let options = TrafficOptions {
        preset: Preset::Routes,
        vehicles: Some(120),
        anomaly_share: Some(0.1),
        calm_s: Some(0),
        ..TrafficOptions::default()
    };
    let stream = World::new(&options).unwrap().stream(START_MS..START_MS + 6 * 3_600_000);
    // Each tracker is silent for six minutes in every hour, so its shard forgets its ID.
    let stream = stream.map(|mut reports| {
        let turn = |vehicle: &[u8]| (vehicle_hash(vehicle) % 10) as Millis;
        reports.retain(|it| it.time_ms / 360_000 % 10 != turn(it.vehicle.as_bytes()));
        reports
    });
    let batches = Vec::from_iter(crate::run::batches(stream).filter(|it| !it.fixes.is_empty()));
    let plain = events(&batches, 0.0);
    for reason in ["detour", "slow", "halt", "rejoined", "unobserved"] {
        assert!(plain.0.iter().any(|(_, event)| event.reason == reason), "no {reason}");
    }
    assert!(plain == events(&batches, 0.1));
}
