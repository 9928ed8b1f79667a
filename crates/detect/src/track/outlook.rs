//! Where a vehicle will be in the slices that are still open, for early warnings.
//!
//! At a slice's close, most vehicles have already reported from the next few. Those that have not
//! are reckoned for longer than a segment would be.

use convoy_core::WARNING_SLICES_MAX;
use convoy_core::{Fix, Point, Segment, Settings, Slice};
use serde::{Deserialize, Serialize};

use super::picks::pick_end;
use super::position::Line;
use super::{Cleaned, Legs, first_mean, spot};

/// A position and its slack at the end of a slice, and of each that a warning looks ahead to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outlook([Option<(Point, u16)>; WARNING_SLICES_MAX + 1]);

impl Outlook {
    /// `fixes` is the vehicle's view for the slice, cleaned.
    pub fn new(settings: &Settings, slice: Slice, fixes: &[Fix]) -> Self {
        let reckon_ms_max = settings.reckon_ms_max.max(settings.gap_ms_max);
        let loose = &Settings { reckon_ms_max, ..*settings };
        let (track, mut outlook) = (Cleaned { settings, fixes }, Self::default());
        let Some(mean) = first_mean(&track, slice) else { return outlook };
        for (slice, end) in (slice..).zip(&mut outlook.0[..=settings.warning_lead()]) {
            let at_ms = settings.end_of(slice);
            *end = pick_end(loose, &track, track.passed(at_ms), at_ms).map(|[a, b]| {
                let line = Line::new(spot(&fixes[a], at_ms), spot(&fixes[b], at_ms), 0.0);
                (line.point(), line.slack(&mean))
            });
        }
        outlook
    }

    /// Where it is at the end of the slice itself.
    pub fn place(&self) -> Option<Point> {
        self.0[0].map(|(point, _)| point)
    }

    /// Whether two vehicles are neighbours in the slice that is `ahead` of this one.
    pub fn is_neighbour(&self, other: &Self, ahead: usize, radius_m: f64) -> bool {
        (ahead - 1..=ahead).all(|end| {
            self.0[end].zip(other.0[end]).is_some_and(|((a, a_slack), (b, b_slack))| {
                let reach_m = Segment::reach_m(radius_m, a_slack.max(b_slack));
                a.distance_m2(b) <= reach_m * reach_m
            })
        })
    }
}
