//! Is the tracker to be believed?
//!
//! A stuck tracker repeats its last coordinates to the bit, but so does a sound one that pins its
//! position whenever the vehicle stands. So each tracker is watched while it is parked. On the road,
//! repeated coordinates from one that jittered there are no position at all, just as silence is.
//! From one that pins, they are a stop unless it ran into them without braking.

use convoy_core::{Fix, Millis, Point, Segment};
use convoy_detect::track;

use super::{DEPARTURE_M, Look, MOVE_M, Scene};
use crate::plane;
use crate::trips::state::{State, flag};

/// A standing vehicle's segment is shorter than this, unless its tracker is very noisy.
pub(super) const JITTER_M: f64 = 25.0;
/// A vehicle that has stood this long on live fixes is standing, whatever its tracker does next.
const STANDING_S: u16 = 120;
/// No vehicle leaves its yard at this speed.
const LEAP_MPS: f64 = 35.0;
/// A view that starts this far from where the vehicle was parked has missed its departure.
const LEAP_M: f64 = 1_000.0;
/// A vehicle that comes to rest drives its last leg at under this share of its speed before.
const BRAKED_SHARE: f64 = 0.7;
const CREEP_MPS: f64 = 5.0;
/// A longer leg than this can hide a vehicle's braking.
const BRAKING_LEG_MS: Millis = 20_000;
/// Fixes this far apart leave some looks without a new one.
pub(super) const SPARSE_MS: Millis = 36_000;
/// A step of no more each way is plainly less than a move.
const NO_MOVE_E7: u32 = (0.7 * MOVE_M as f64 / convoy_core::geo::METRES_PER_E7) as u32;
/// A fix this near the line between its neighbours has been smoothed.
const SMOOTH_M: f32 = 0.3;

/// All that a look reads of a segment.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Sighting {
    pub point: Point,
    /// Whether it is reckoned, or for another reason as uncertain as can be.
    pub is_vague: bool,
    /// Whether the segment's ends are the same to the bit, and whether they are near each other.
    pub(super) is_frozen: bool,
    pub is_short: bool,
    /// A straggler's next fix shortens its view, so the view's length alone cannot tell that a look is stale.
    is_straggler: bool,
}

impl Sighting {
    #[inline]
    pub fn of(segment: &Segment, is_straggler: bool) -> Self {
        const JITTER_E7: u32 = (JITTER_M / convoy_core::geo::METRES_PER_E7) as u32;
        let [from, point] = segment.ends;
        let moved_e7 = from.lat_e7.abs_diff(point.lat_e7) | from.lon_e7.abs_diff(point.lon_e7);
        Self {
            point,
            is_vague: segment.is_vague(),
            is_frozen: moved_e7 == 0,
            is_short: moved_e7 < JITTER_E7,
            is_straggler,
        }
    }
}

/// Notes whether a parked vehicle's tracker has pinned its position.
#[inline]
fn watch_pinning(state: &mut State, sighting: Sighting) {
    // One look can agree by chance, and a stuck tracker can come unstuck in the yard.
    let lead = state.streak.saturating_add_signed(if sighting.is_frozen { 1 } else { -1 });
    state.streak = lead;
    state.set(flag::PINS, lead > 0);
    state.set(flag::JITTERS, lead == 0);
}

/// All that a look makes of a parked vehicle, if that is plainly where it was. Half of a fleet is.
#[inline]
pub(crate) fn still_parked(mut state: State, sighting: Sighting) -> Option<State> {
    let anchor = state.anchor();
    let off_e7 = anchor.lat_e7.abs_diff(sighting.point.lat_e7);
    let off_e7 = off_e7.max(anchor.lon_e7.abs_diff(sighting.point.lon_e7));
    if !state.is_parked() || off_e7 > NO_MOVE_E7 {
        return None;
    }
    if sighting.is_short {
        watch_pinning(&mut state, sighting);
    }
    (state.flags, state.missed_s) = (state.flags | flag::RESTED, 0);
    Some(state)
}

impl Scene<'_> {
    /// A vehicle's cleaned view, or nothing if its tracker is not to be believed just now.
    pub(super) fn sound_fixes(&self, at: usize) -> Vec<Fix> {
        let smooth = self.fleet.smooth_view(at);
        let smooth_len = smooth.as_ref().map(Vec::len);
        let view = self.read(smooth.unwrap_or_else(|| self.fleet.view(at)));
        // Thinning can make a smooth view rough.
        if smooth_len == Some(view.len()) {
            return if keeps_returning(&view) { Vec::new() } else { view };
        }
        let fixes = track::clean(self.settings, &view);
        let jumps =
            fixes.windows(2).any(|two| !track::is_possible(self.settings, &two[0], &two[1]));
        if jumps || keeps_returning(&view) { Vec::new() } else { fixes }
    }
}

/// Whether a tracker leaps back to the very same coordinates, as one with a stuck position does.
fn keeps_returning(view: &[Fix]) -> bool {
    let leap_m2 = f64::from(MOVE_M * MOVE_M);
    (2..view.len()).any(|at| {
        let (from, to) = (view[at - 1].point, view[at].point);
        (from.lat_e7.abs_diff(to.lat_e7) | from.lon_e7.abs_diff(to.lon_e7)) > NO_MOVE_E7
            && view[..at - 1].iter().fold(false, |is_old, earlier| is_old | (earlier.point == to))
            && to.distance_m2(from) > leap_m2
            // One wild fix beside a standing vehicle makes the same pattern, but only once.
            && view.iter().filter(|fix| fix.point != view[at].point).count() > 1
    })
}

fn speed_mps(from: &Fix, to: &Fix) -> f64 {
    1e3 * from.point.distance_m(to.point) / (to.time_ms - from.time_ms) as f64
}

/// Whether raw fixes run at full speed into the coordinates that they then repeat, by a leg of at
/// most so long. A tracker that smooths its fixes may be expected to pin them too.
fn stops_dead(fixes: &[Fix], frozen: Point, leg_ms_max: Millis) -> bool {
    let live = fixes.iter().position(|fix| fix.point == frozen).map_or(0, |at| at + 1);
    let [first, .., before, last] = &fixes[..live] else { return false };
    let is_smoothed = fixes[..live].windows(3).all(|three| {
        let [a, b, c] = [0, 1, 2].map(|at| plane::spot(frozen, three[at].point));
        let spans_ms = [1, 2].map(|at| (three[at].time_ms - three[0].time_ms) as f32);
        plane::distance_m(b, plane::between(a, c, spans_ms[0] / spans_ms[1])) < SMOOTH_M
    });
    !is_smoothed
        && last.time_ms - before.time_ms <= leg_ms_max
        && speed_mps(before, last) > CREEP_MPS.max(BRAKED_SHARE * speed_mps(first, before))
}

impl Look<'_> {
    /// Where the vehicle is, with the index of its segment, if its tracker says so credibly.
    pub(super) fn believe(&mut self, at: usize, sighting: Sighting) -> Option<(usize, Point)> {
        let is_near = |a: Point, b: Point| a.distance_m2(b) < f64::from(MOVE_M * MOVE_M);
        let is_parked = !self.state.has(flag::TRAVELLING);
        if !is_parked && self.is_stuck(at, sighting) {
            // Its trail would teach a road that is none.
            self.drop_trail();
            // From now on its repeats are not a stop, until it has moved again.
            self.state.set(flag::PINS, false);
            return None;
        }
        if is_parked && sighting.is_short && is_near(sighting.point, self.state.anchor()) {
            watch_pinning(&mut self.state, sighting);
        }
        // Reckoning from the jitter of a standing tracker can throw it hundreds of metres. So if a
        // vehicle that was standing seems to move, and its latest fixes say that it has not, they win.
        if (is_parked || self.state.still_s > 0)
            && sighting.is_vague
            && !is_near(sighting.point, self.state.anchor())
            && let [first, .., last] = self.fixes()
            && is_near(first.point, last.point)
        {
            return Some((at, last.point));
        }
        Some((at, sighting.point))
    }

    /// The leg that its position lies on or is reckoned from, if its tracker is slower than the looks.
    pub(super) fn sparse_leg(&self) -> Option<[Fix; 2]> {
        let (fixes, to) = (self.fixes(), self.fixes_so_far().len().max(1));
        let is_sparse = fixes.windows(2).all(|two| two[1].time_ms - two[0].time_ms >= SPARSE_MS);
        fixes[..fixes.len().min(to + 1)].last_chunk().copied().filter(|_| is_sparse)
    }

    /// Whether a travelling vehicle's coordinates repeat by the tracker's fault, or just have.
    fn is_stuck(&self, at: usize, sighting: Sighting) -> bool {
        let state = &self.state;
        let matters = state.has(flag::SCORED | flag::RECORDING);
        if !matters || state.still_s >= STANDING_S {
            false
        } else if state.has(flag::PINS) {
            sighting.is_frozen && stops_dead(self.fixes(), sighting.point, BRAKING_LEG_MS)
        } else if !sighting.is_frozen {
            // Positions drawn between a stuck fix and a live one are neither here nor there.
            state.missed_s > 0
                && self.scene.view(at).windows(2).any(|two| two[0].point == two[1].point)
        } else {
            // If it has not been seen parked, its way of stopping decides, once.
            state.has(flag::JITTERS)
                || state.missed_s > 0
                || stops_dead(self.fixes(), sighting.point, Millis::MAX)
        }
    }

    /// Whether a vehicle that seems to set out has instead come unstuck, somewhere on its way.
    pub(super) fn has_leapt(&self, moved_m: f32) -> bool {
        let has_jittered = self.state.has(flag::JITTERS);
        let Some((at, _)) = self.seen.filter(|_| !has_jittered || f64::from(moved_m) > LEAP_M)
        else {
            return false;
        };
        let (view, anchor) = (self.scene.view(at), self.state.anchor());
        let is_there = |fix: &Fix| fix.point.distance_m(anchor) < f64::from(DEPARTURE_M);
        match view.iter().rposition(is_there).map(|last| &view[last..]) {
            Some([there, gone, ..]) => {
                speed_mps(there, gone) > LEAP_MPS && gone.point.distance_m(anchor) > LEAP_M / 2.0
            }
            Some(_) => false,
            None => view.first().is_some_and(|first| first.point.distance_m(anchor) > LEAP_M),
        }
    }
}
