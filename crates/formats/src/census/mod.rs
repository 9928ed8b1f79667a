//! What a file holds, and what in it keeps vehicles out of groups.
//!
//! A file that is read wrongly mostly gives no alert at all, which looks like good news. So commands
//! say how many vehicles they saw over what time, and name the usual causes. None of it affects a
//! result. A large fleet is sampled by the hash of the ID, so each sampled vehicle is seen whole.

mod skew;

use std::fmt;
use std::hash::BuildHasher;

use convoy_core::geo::METRES_PER_E7;
use convoy_core::time::rfc3339;
use convoy_core::{Fix, Millis, ReceivedBatch, Settings, Vehicle};
use foldhash::HashMap;
use foldhash::fast::FixedState;
use rayon::prelude::*;

use self::skew::Skew;
use crate::refusal::is_rolled_over;

/// Beyond this many vehicles, the sample is halved. Its count is then off by about 1%.
const VEHICLES_MAX: usize = 16_384;
/// The most that the settings for gaps allow.
const GAP_MS_MAX: Millis = 600_000;

/// Whether a vehicle can have gone from one fix to a later one.
pub type IsPossible = fn(&Settings, &Fix, &Fix) -> bool;

/// The hash of a vehicle's ID, that ID, a fix and its received time.
type Keyed<'a> = (u64, &'a [u8], Fix, Millis);

#[derive(Default)]
pub struct Census {
    /// What steps are judged by, if the fixes come in order of time.
    rule: Option<(Settings, IsPossible)>,
    /// By the hash of the ID.
    tracks: HashMap<u64, Track>,
    /// One vehicle in `2^halvings` is followed.
    halvings: u32,
    times: Times,
}

#[derive(Clone, Copy)]
struct Times {
    first_ms: Millis,
    last_ms: Millis,
    has_seconds: bool,
}

impl Default for Times {
    fn default() -> Self {
        Self { first_ms: Millis::MAX, last_ms: Millis::MIN, has_seconds: false }
    }
}

impl Times {
    /// Adds a batch's times, and shows `visit` each fix with the hash of its ID.
    #[inline]
    fn walk<'a>(mut self, batch: &'a ReceivedBatch, mut visit: impl FnMut(Keyed<'a>)) -> Self {
        for (vehicle, fix, received_ms) in batch.iter() {
            let has_seconds = self.has_seconds || fix.time_ms % 60_000 != 0;
            self = self.join(Self { first_ms: fix.time_ms, last_ms: fix.time_ms, has_seconds });
            visit((FixedState::default().hash_one(vehicle), vehicle, fix, received_ms));
        }
        self
    }

    fn join(self, other: Self) -> Self {
        Self {
            first_ms: self.first_ms.min(other.first_ms),
            last_ms: self.last_ms.max(other.last_ms),
            has_seconds: self.has_seconds || other.has_seconds,
        }
    }
}

#[derive(Default)]
struct Track {
    vehicle: Vehicle,
    last: Fix,
    steps: u32,
    long_steps: u32,
    latest_long_step_ms: Millis,
    /// Fixes with an impossible step in and another out.
    spikes: u32,
    has_jumped: bool,
    /// Fixes at the time of the one before, but in another place.
    clashes: u32,
    skew: Skew,
}

impl Track {
    fn add(&mut self, fix: Fix, received_ms: Millis, rule: Option<&(Settings, IsPossible)>) {
        self.steps = self.steps.saturating_add(1);
        let step_ms = fix.time_ms - self.last.time_ms;
        let Some((settings, is_possible)) = rule else { return };
        if step_ms <= 0 {
            self.clashes += u32::from(step_ms == 0 && fix.point != self.last.point);
            return;
        }
        self.skew.add(&fix, received_ms, settings);
        if step_ms > bridged_ms(settings) {
            (self.long_steps, self.latest_long_step_ms) = (self.long_steps + 1, step_ms);
        }
        // Most steps are short even by a bound that needs no cosine.
        let (from, to) = (self.last.point, fix.point);
        let bound_e7 =
            f64::from(from.lat_e7.abs_diff(to.lat_e7)) + f64::from(from.lon_e7.abs_diff(to.lon_e7));
        let jumps = bound_e7 * METRES_PER_E7 > settings.speed_mps_max * 1e-3 * step_ms as f64
            && !is_possible(settings, &self.last, &fix);
        self.spikes += u32::from(jumps && self.has_jumped);
        (self.last, self.has_jumped) = (fix, jumps);
    }
}

/// Whether something happens in too many of a vehicle's steps to be a slip.
fn is_habit(count: u32, steps: u32) -> bool {
    count > 2 && count > steps / 10
}

/// The longest time between reports that leaves a vehicle with a position in every slice.
fn bridged_ms(settings: &Settings) -> Millis {
    let Settings { gap_ms_max, look_back_ms, lateness_ms, reckon_ms_max, .. } = *settings;
    gap_ms_max.min(look_back_ms).min(lateness_ms + reckon_ms_max)
}

impl Census {
    /// A census that also judges each vehicle's steps. It needs fixes in the order of a replay.
    pub fn judging(settings: Settings, is_possible: IsPossible) -> Self {
        Self { rule: Some((settings, is_possible)), ..Self::default() }
    }

    pub fn add(&mut self, mut batches: &[ReceivedBatch]) {
        // While every vehicle is followed, other threads would have nothing to sift out.
        while self.halvings == 0
            && let Some(batch) = batches.split_off_first()
        {
            self.times = self.times.walk(batch, |row| self.follow(row));
        }
        for batches in batches.chunks(8 << self.halvings.min(8)) {
            let samples: Vec<_> = batches.par_iter().map(|batch| self.sample(batch)).collect();
            for (times, rows) in samples {
                self.times = self.times.join(times);
                rows.into_iter().for_each(|row| self.follow(row));
            }
        }
    }

    fn is_sampled(key: u64, halvings: u32) -> bool {
        key.leading_zeros() >= halvings
    }

    fn sample<'a>(&self, batch: &'a ReceivedBatch) -> (Times, Vec<Keyed<'a>>) {
        let mut rows = Vec::new();
        let times = self.times.walk(batch, |row| {
            if Self::is_sampled(row.0, self.halvings) {
                rows.push(row);
            }
        });
        (times, rows)
    }

    #[inline]
    fn follow(&mut self, (key, vehicle, fix, received_ms): Keyed) {
        if let Some(track) = self.tracks.get_mut(&key) {
            return track.add(fix, received_ms, self.rule.as_ref());
        }
        if Self::is_sampled(key, self.halvings) {
            let vehicle = Vehicle::from_utf8_lossy(vehicle);
            self.tracks.insert(key, Track { vehicle, last: fix, ..Track::default() });
        }
        if self.tracks.len() > VEHICLES_MAX {
            self.halvings += 1;
            self.tracks.retain(|&key, _| Self::is_sampled(key, self.halvings));
        }
    }

    /// Exact up to 16,384, and an estimate beyond.
    pub fn vehicles(&self) -> u64 {
        (self.tracks.len() as u64) << self.halvings
    }

    pub fn span_ms(&self) -> Millis {
        self.times.last_ms.saturating_sub(self.times.first_ms).max(0)
    }

    /// Whether any time is not a whole minute.
    pub fn has_seconds(&self) -> bool {
        self.times.has_seconds
    }

    /// A count in the sample, as one of the whole file.
    fn scaled(&self, count: u64) -> String {
        format!("{}{}", if self.halvings > 0 { "about " } else { "" }, count << self.halvings)
    }

    fn note_on_single_fixes(&self) -> Option<String> {
        (self.tracks.len() > 1 && self.tracks.values().all(|track| track.steps == 0)).then(|| {
            "no vehicle has a second fix; if the vehicle column numbers the rows, name another \
             with --vehicle-column"
                .into()
        })
    }

    fn note_on_gaps(&self) -> Option<String> {
        let (settings, _) = self.rule.as_ref()?;
        let seldom = self.tracks.values().filter(|track| track.long_steps > track.steps / 2);
        let mut steps_ms: Vec<Millis> = seldom.map(|track| track.latest_long_step_ms).collect();
        steps_ms.sort_unstable();
        let usual_ms = *steps_ms.get(steps_ms.len() / 2)?;
        // A tenth more allows for jitter.
        let ms = ((usual_ms + usual_ms / 10) / 10_000 * 10_000 + 10_000).min(GAP_MS_MAX);
        let flags = [
            ("gap-ms-max", settings.gap_ms_max),
            ("look-back-ms", settings.look_back_ms),
            ("lateness-ms", settings.lateness_ms),
        ];
        let short = flags.iter().filter(|&&(_, now_ms)| now_ms < ms);
        let flags: String = short.map(|(flag, _)| format!(" --{flag} {ms}")).collect();
        Some(format!(
            "{}% of the vehicles report too seldom to be followed: about every {} s, where these \
             settings need {} s; {}",
            (100 * steps_ms.len()).div_ceil(self.tracks.len()),
            usual_ms / 1000,
            bridged_ms(settings) / 1000,
            if usual_ms <= ms { format!("try{flags}") } else { "no settings bridge that".into() },
        ))
    }

    fn note_on_clashes(&self) -> Option<String> {
        let worst = self.tracks.values().max_by_key(|track| (track.clashes, &track.vehicle))?;
        (self.has_seconds() && is_habit(worst.clashes, worst.steps)).then(|| {
            format!(
                "{:?} is in two places at once {} times; do two vehicles share that ID? If the \
                 vehicle column holds something else, name another with --vehicle-column",
                worst.vehicle, worst.clashes
            )
        })
    }

    fn note_on_rollover(&self) -> Option<String> {
        let is_old = |track: &&Track| is_rolled_over(self.times.last_ms - track.last.time_ms);
        let vehicle = self.tracks.values().filter(is_old).map(|track| &track.vehicle).min()?;
        Some(format!(
            "the dates of {vehicle:?} are a multiple of 19.6 years behind the latest, which \
             suggests GPS week rollover in the device"
        ))
    }

    /// How many vehicles show a sign, with the first of them and what it shows.
    fn showing<T>(&self, sign: impl Fn(&Skew) -> Option<T>) -> Option<(String, T)> {
        let shown = self.tracks.values().filter_map(|it| Some((&it.vehicle, sign(&it.skew)?)));
        let shown = Vec::from_iter(shown);
        let count = self.scaled(shown.len() as u64);
        let (vehicle, detail) = shown.into_iter().min_by_key(|it| it.0)?;
        Some((format!("{count} of the vehicles, such as {vehicle:?},"), detail))
    }

    fn note_on_grid(&self) -> Option<String> {
        let (settings, _) = self.rule.as_ref()?;
        let (who, step_m) = self.showing(|skew| skew.grid_m(settings))?;
        Some(format!(
            "the coordinates of {who} move in steps of {step_m:.0} m or more, which hides groups; \
             write them with five decimals"
        ))
    }

    fn note_on_fast_clocks(&self) -> Option<String> {
        let (who, lead_ms) = self.showing(Skew::lead_ms)?;
        Some(format!(
            "the fixes of {who} are received {} s before their own time, which hides groups; is a \
             clock fast, or on GPS time, which is 18 s ahead?",
            lead_ms / 1000
        ))
    }

    fn note_on_copies(&self) -> Option<String> {
        let (who, ()) = self.showing(|skew| skew.has_copies().then_some(()))?;
        Some(format!(
            "the places of {who} come twice with different times while they drive, which hides \
             groups; does a second forwarder stamp its own time on them?"
        ))
    }

    fn note_on_times_of_day(&self) -> Option<String> {
        // From 10:00:00 on, `hhmmss` has no leading zero to tell it from a count of seconds.
        let times_of_day_ms = 100_000_000..=235_959_999;
        let Times { first_ms, last_ms, .. } = self.times;
        (times_of_day_ms.contains(&first_ms) && times_of_day_ms.contains(&last_ms)).then(|| {
            "all times were read as seconds since 1970; if they are times of day, as in 123519, \
             name the day's column with --date-column"
                .into()
        })
    }

    fn note_on_jumps(&self) -> Option<String> {
        let jumpers = || self.tracks.values().filter(|track| track.spikes > 0);
        let worst = jumpers().max_by_key(|track| (track.spikes, &track.vehicle))?;
        let spikes = self.scaled(jumpers().map(|track| u64::from(track.spikes)).sum());
        let is_habit = is_habit(worst.spikes, worst.steps);
        Some(format!(
            "fixes left out of tracks as impossible jumps: {spikes}, of which {:?} has {}{}",
            worst.vehicle,
            worst.spikes,
            if is_habit { "; do two vehicles share that ID?" } else { "" },
        ))
    }
}

impl fmt::Display for Census {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "vehicles: {}", self.scaled(self.tracks.len() as u64))?;
        let Times { first_ms, last_ms, .. } = self.times;
        if first_ms <= last_ms {
            write!(f, ", from {} to {}", rfc3339(first_ms), rfc3339(last_ms))?;
        }
        let notes = [
            self.note_on_single_fixes(),
            self.note_on_gaps(),
            self.note_on_jumps(),
            self.note_on_clashes(),
            self.note_on_rollover(),
            self.note_on_grid(),
            self.note_on_fast_clocks(),
            self.note_on_copies(),
            self.note_on_times_of_day(),
        ];
        notes.iter().flatten().try_for_each(|note| write!(f, "\nnote: {note}"))
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::Point;

    use super::*;

    #[test]
    fn a_large_fleet_is_estimated_in_bounded_memory() {
        let (mut batch, mut census) = (ReceivedBatch::default(), Census::default());
        for row in 0..600_000 {
            let fix = Fix::new(row, Point { lat_e7: 1, lon_e7: 1 });
            batch.push(format!("truck-{}", row % 300_000).as_bytes(), &fix, row).unwrap();
        }
        census.add(&[batch]);
        assert!(census.vehicles().abs_diff(300_000) < 12_000, "{census}");
        assert!(census.tracks.len() <= VEHICLES_MAX);
        assert!(census.tracks.values().all(|track| track.steps == 1));
        assert_eq!(census.span_ms(), 599_999);
    }
}
