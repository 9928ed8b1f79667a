//! Signs that a vehicle's fixes are too coarse or too skewed to show who drives beside it.

use convoy_core::geo::METRES_PER_E7;
use convoy_core::{Fix, Millis, Point, Settings};

/// A thousandth of a degree, to which six significant digits round a longitude beyond 100.
const GRID_E7: i32 = 10_000;
/// Fewer fixes or steps than this show no habit.
const SAMPLE_MIN: u32 = 10;
/// A right clock is closer than this to the receiver's.
const CLOCK_ERROR_MS_MAX: Millis = 2_000;

#[derive(Default)]
pub(super) struct Skew {
    fixes: u32,
    /// The latest first.
    recent: [Point; 4],
    /// The steps that changed the latitude, and the longitude.
    moves: [u32; 2],
    /// Whether any such step ended off the grid.
    is_fine: [bool; 2],
    /// The fixes that were received well before their time, and by how much in all.
    early: u32,
    early_ms: Millis,
    /// The fixes that gave a place a second time while the vehicle drove.
    copies: u32,
}

impl Skew {
    /// Takes the fixes in order of time.
    pub fn add(&mut self, fix: &Fix, received_ms: Millis, settings: &Settings) {
        let axes = |point: Point| [point.lat_e7, point.lon_e7];
        let [latest, .., oldest] = self.recent;
        for (axis, (from, to)) in axes(latest).into_iter().zip(axes(fix.point)).enumerate() {
            self.moves[axis] = self.moves[axis].saturating_add(u32::from(from != to));
            self.is_fine[axis] |= to % GRID_E7 != 0;
        }
        if fix.time_ms - received_ms > CLOCK_ERROR_MS_MAX {
            self.early = self.early.saturating_add(1);
            self.early_ms += fix.time_ms - received_ms;
        }
        // A vehicle that stands gives its place more than twice, and has not come far.
        if self.recent.iter().filter(|it| **it == fix.point).count() == 1 {
            let [east_m, north_m] = oldest.offset_m(fix.point);
            let has_driven = east_m.hypot(north_m) > settings.radius_m / 2.0;
            self.copies = self.copies.saturating_add(u32::from(has_driven));
        }
        self.fixes = self.fixes.saturating_add(1);
        self.recent.rotate_right(1);
        self.recent[0] = fix.point;
    }

    /// The step of the grid that its places lie on, if that can hide a neighbour.
    pub fn grid_m(&self, settings: &Settings) -> Option<f64> {
        let north_m = f64::from(GRID_E7) * METRES_PER_E7;
        let steps_m = [north_m, north_m * self.recent[0].lat().to_radians().cos()];
        let axis = (0..2).find(|&axis| self.moves[axis] >= SAMPLE_MIN && !self.is_fine[axis])?;
        Some(steps_m[axis]).filter(|step_m| *step_m > settings.radius_m / 2.0)
    }

    /// How far its clock is ahead of the receiver's at least, if it mostly is.
    pub fn lead_ms(&self) -> Option<Millis> {
        let is_steady = self.early >= SAMPLE_MIN && self.early > self.fixes / 2;
        is_steady.then(|| self.early_ms / Millis::from(self.early))
    }

    pub fn has_copies(&self) -> bool {
        self.copies >= SAMPLE_MIN && self.copies > self.fixes / 4
    }
}
