//! Rules out at a glance nearly all the stretches of a rough view that are no excursions.
//!
//! A track that scatters has ten stretches to try for each fix, in each slice. So the view is laid flat
//! once, and all stretches of one length are tested in a loop without branches, which compiles to vector
//! instructions. It errs only towards suspicion, and [`super::cleaning`] has the last word.

use std::ops::Range;

use convoy_core::geo::{METRES_PER_E7, cos_lat};
use convoy_core::{Fix, Settings};

use super::{GLITCH_ALLOWANCE_MPS2, seconds};

/// Covers the rounding of positions.
const MARGIN_M: f64 = 0.1;
/// Covers the error of a cosine.
const COS_MARGIN: f64 = 1e-5;

pub(super) struct Chart {
    /// Each fix's time in seconds, its metres north, and the metres east that it would have on the equator.
    axes: [Vec<f64>; 3],
    /// The least and the most that a squared distance east is to be multiplied by.
    east_scales: [f64; 2],
}

impl Chart {
    /// `None` if the view is empty, or may cross the antimeridian.
    pub fn new(view: &[Fix]) -> Option<Self> {
        let (first_ms, lats, lons) = (
            view.first()?.time_ms,
            view.iter().map(|fix| fix.point.lat_e7),
            view.iter().map(|fix| fix.point.lon_e7),
        );
        if f64::from(lons.clone().max()?) - f64::from(lons.clone().min()?) > 179e7 {
            return None;
        }
        let (south_e7, north_e7) = (f64::from(lats.clone().min()?), f64::from(lats.clone().max()?));
        let least_cos = (cos_lat(north_e7.max(-south_e7)) - COS_MARGIN).max(0.0);
        let most_cos = cos_lat(0_f64.clamp(south_e7, north_e7)) + COS_MARGIN;
        let in_metres = |e7| f64::from(e7) * METRES_PER_E7;
        let times_s = view.iter().map(|fix| seconds(fix.time_ms - first_ms)).collect();
        Some(Self {
            axes: [times_s, lats.map(in_metres).collect(), lons.map(in_metres).collect()],
            east_scales: [least_cos * least_cos, most_cos * most_cos],
        })
    }

    /// Notes for each of the starts of inner stretches of one length whether an excursion may start there.
    /// It leaves the second fix as it is, which has no bend before it.
    ///
    /// Without an excursion the track has no excess at the fix before it. And its first fix is further from
    /// the new line than the radius, and twice that bend.
    pub fn mark_suspects(
        &self,
        settings: &Settings,
        starts: Range<usize>,
        len: usize,
        is_suspect: &mut [bool],
    ) {
        let first = starts.start.max(2);
        let Some(count @ 1..) = starts.end.checked_sub(first) else { return };
        let (axes, [least, most]) = (&self.axes, self.east_scales);
        let (earlier, before) =
            (Fixes::of(axes, first - 2, count), Fixes::of(axes, first - 1, count));
        let (own, after) = (Fixes::of(axes, first, count), Fixes::of(axes, first + len, count));
        let (least_m, most_m) =
            ((settings.radius_m - MARGIN_M).max(0.0), settings.radius_m + MARGIN_M);
        for (at, is_suspect) in (0..count).zip(&mut is_suspect[first..][..count]) {
            let (earlier, before, after) = (earlier.get(at), before.get(at), after.get(at));
            let spans_s2 = (before[0] - earlier[0]) * (after[0] - before[0]);
            let bend_m = off_line_m2([earlier, before, after], least).sqrt();
            let beyond_m = least_m + 2.0 * bend_m;
            *is_suspect = (bend_m <= most_m + GLITCH_ALLOWANCE_MPS2 * spans_s2)
                & (off_line_m2([before, own.get(at), after], most) >= beyond_m * beyond_m);
        }
    }
}

/// Some consecutive fixes of a chart. With lengths that the compiler knows, a loop over them checks no bounds.
struct Fixes<'a>([&'a [f64]; 3]);

impl<'a> Fixes<'a> {
    #[inline(always)]
    fn of([times, north, east]: &'a [Vec<f64>; 3], first: usize, count: usize) -> Self {
        Self([&times[first..][..count], &north[first..][..count], &east[first..][..count]])
    }

    #[inline(always)]
    fn get(&self, at: usize) -> [f64; 3] {
        [self.0[0][at], self.0[1][at], self.0[2][at]]
    }
}

/// The square of how far the middle fix is from where steady travel between the others puts it.
#[inline(always)]
fn off_line_m2([from, middle, to]: [[f64; 3]; 3], east_scale: f64) -> f64 {
    let share = (middle[0] - from[0]) / (to[0] - from[0]);
    let off_m = |axis: usize| middle[axis] - from[axis] - share * (to[axis] - from[axis]);
    off_m(1) * off_m(1) + off_m(2) * off_m(2) * east_scale
}
