//! Where a vehicle will be in the slices that are still open, for early warnings.
//!
//! At a slice's close, most vehicles have already reported from the next few. Those that have not
//! are reckoned for longer, and with more slack, than a segment would be.

use convoy_core::WARNING_SLICES_MAX;
use convoy_core::{Fix, Point, Segment, Settings, Slice};
use serde::{Deserialize, Serialize};

use super::{Cleaned, Legs, Path, Position, position};

/// The most slack of dead reckoning, in radii.
const SLACK_RADII: f64 = 3.0;

/// A position and its slack at the end of a slice, and of each that a warning looks ahead to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outlook([Option<(Point, u16)>; WARNING_SLICES_MAX + 1]);

impl Outlook {
    /// `fixes` is the vehicle's view for the slice, cleaned.
    pub fn new(settings: &Settings, slice: Slice, fixes: &[Fix]) -> Self {
        let loose = &Settings {
            radius_m: SLACK_RADII * settings.radius_m,
            reckon_ms_max: settings.reckon_ms_max.max(settings.gap_ms_max),
            ..*settings
        };
        let (track, mut outlook) = (Cleaned { settings, fixes }, Self::default());
        for (slice, end) in (slice..).zip(&mut outlook.0[..=settings.warning_lead()]) {
            let at_ms = settings.end_of(slice);
            let at = fixes.partition_point(|fix| fix.time_ms <= at_ms).checked_sub(1);
            *end = at.and_then(|at| {
                let Position { point, slack } = position(loose, Path::Straight, &track, at, at_ms)?;
                let one_radius = Segment::SLACK_FULL / SLACK_RADII as u16;
                Some((point, if track.has_leg(at) { slack.min(one_radius) } else { slack }))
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
                let slack =
                    (f64::from(a_slack) + f64::from(b_slack)) / f64::from(Segment::SLACK_FULL);
                let reach_m = radius_m * (1.0 + SLACK_RADII * slack);
                a.distance_m2(b) <= reach_m * reach_m
            })
        })
    }
}
