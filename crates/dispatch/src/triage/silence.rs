//! Finds the watched vehicles that go silent while they move. It does no I/O.

use std::collections::HashMap;

use convoy_core::{Fix, Millis, Settings, Slice, Vehicle};

use super::assessment::SilenceEnd;
use super::facts::{Course, Tracks};
use crate::board::incident::IncidentId;

/// A vehicle that was slower than this may have parked and switched its tracker off.
const MOVING_KMH_MIN: f64 = 15.0;
const OPEN_MS_MAX: Millis = 6 * 3_600_000;
/// Fixes are kept for this long before the last, to tell the speed from.
const KEPT_MS: Millis = 30_000;
const FORGOTTEN_MS: Millis = 600_000;
/// If more than this many go silent at once, and more than still report, the feed has failed.
const OUTAGE_VEHICLES_MIN: usize = 20;

/// The last fixes of each watched vehicle that has been heard lately.
#[derive(Default)]
pub struct Lookout(Tracks);

impl Lookout {
    /// Takes the latest fixes of all the watched vehicles. Returns those that have now been silent
    /// for longer than a track can bridge, with their last fixes.
    pub fn look(
        &mut self,
        settings: &Settings,
        slice: Slice,
        latest: &Tracks,
    ) -> Vec<(Vehicle, Vec<Fix>)> {
        for (vehicle, fixes) in latest {
            let Some((first, last)) = fixes.first().zip(fixes.last()) else { continue };
            let track = self.0.entry(vehicle.clone()).or_default();
            track.retain(|fix| fix.time_ms < first.time_ms);
            track.extend(fixes);
            let stale = track.partition_point(|fix| fix.time_ms <= last.time_ms - KEPT_MS);
            track.drain(..stale.saturating_sub(1));
        }
        let heard_ms = settings.end_of(slice) - settings.gap_ms_max;
        // Nothing is known of a vehicle that is missing from `latest`: its shard gave no answer.
        self.0.retain(|_, track| track[track.len() - 1].time_ms > heard_ms - FORGOTTEN_MS);
        let is_silent = |vehicle: &Vehicle, track: &mut Vec<Fix>| {
            track[track.len() - 1].time_ms < heard_ms && latest.contains_key(vehicle)
        };
        let moved = |track: &[Fix]| {
            Course::of(track, Millis::MAX).is_some_and(|it| it.speed_kmh() >= MOVING_KMH_MIN)
        };
        let silent: HashMap<_, _> = self.0.extract_if(is_silent).collect();
        let is_heard = |fixes: &&Vec<Fix>| {
            fixes.last().is_some_and(|fix| fix.time_ms >= settings.end_of(slice))
        };
        if silent.len() > OUTAGE_VEHICLES_MIN.max(latest.values().filter(is_heard).count()) {
            return Vec::new();
        }
        silent.into_iter().filter(|(_, track)| moved(track)).collect()
    }

    /// Why an open silence ends now, if it does.
    pub fn end_of(
        &self,
        settings: &Settings,
        slice: Slice,
        id: &IncidentId,
        is_watched: bool,
    ) -> Option<SilenceEnd> {
        if self.0.contains_key(&id.vehicle) {
            Some(SilenceEnd::Reported)
        } else if !is_watched {
            Some(SilenceEnd::Unwatched)
        } else {
            ((slice - id.born) * settings.slice_ms >= OPEN_MS_MAX).then_some(SilenceEnd::TimedOut)
        }
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::Point;

    use super::*;

    /// Vehicles report every 10 s until 100 s. Returns who is found silent, and after which slice.
    fn found(speeds_mps: &[f64]) -> Vec<(Slice, Vehicle)> {
        let (mut lookout, settings, mut found) =
            (Lookout::default(), Settings::default(), Vec::new());
        for slice in 0..30 {
            let track = |(number, speed): (usize, &f64)| {
                let times = (slice - 3..slice + 5).filter(|tens| (0..=10).contains(tens));
                let place = |tens| Point::from_degrees(0.0, speed * 10.0 * tens as f64 / 111_195.0);
                (
                    format!("v{number}").into(),
                    times.map(|it| Fix::new(it * 10_000, place(it))).collect(),
                )
            };
            let latest = speeds_mps.iter().enumerate().map(track).collect();
            found.extend(
                lookout.look(&settings, slice, &latest).into_iter().map(|it| (slice, it.0)),
            );
        }
        found
    }

    #[test]
    fn only_a_vehicle_that_was_moving_is_missed_and_not_when_the_whole_feed_fails() {
        assert_eq!(found(&[20.0, 0.5]), [(16, "v0".into())]);
        assert_eq!(found(&[20.0; 100]), []);
    }
}
