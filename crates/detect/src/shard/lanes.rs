//! Interpolating many segments at once, with the widest vector instructions that the machine has.

use convoy_core::{Fix, Millis, Segment, Settings};
use fearless_simd::{Level, dispatch};

use crate::track::{Path, Spot, interpolate};

const SEGMENTS: usize = 64;
/// One for each end of each segment.
const LANES: usize = 2 * SEGMENTS;

/// The four fixes around each end of some segments, by column.
pub struct Lanes {
    after_ms: [[i32; LANES]; 4],
    lat_e7: [[i32; LANES]; 4],
    lon_e7: [[i32; LANES]; 4],
    /// Where each segment goes.
    targets: [usize; SEGMENTS],
    len: usize,
}

impl Lanes {
    pub fn new() -> Self {
        let column = [[0; LANES]; 4];
        Self { after_ms: column, lat_e7: column, lon_e7: column, targets: [0; SEGMENTS], len: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.len == SEGMENTS
    }

    /// Sets one of the fixes for one end of the coming segment.
    #[inline(always)]
    pub fn set(&mut self, end: usize, which: usize, fix: &Fix, instant_ms: Millis) {
        let lane = self.len % SEGMENTS * 2 + end;
        self.after_ms[which][lane] = (fix.time_ms - instant_ms) as i32;
        self.lat_e7[which][lane] = fix.point.lat_e7;
        self.lon_e7[which][lane] = fix.point.lon_e7;
    }

    /// Completes the coming segment.
    #[inline]
    pub fn push(&mut self, target: usize) {
        self.targets[self.len] = target;
        self.len += 1;
    }

    /// Writes each segment to its target, and empties the lanes.
    pub fn drain(&mut self, settings: &Settings, path: Path, segments: &mut [Segment]) {
        // A loop for each path, so that neither has a branch.
        let [lat_e7, lon_e7, slack] = match path {
            Path::Straight => {
                dispatch!(Level::new(), _ => self.interpolate(settings, Path::Straight))
            }
            Path::Cornered => {
                dispatch!(Level::new(), _ => self.interpolate(settings, Path::Cornered))
            }
        };
        for (at, &target) in self.targets[..std::mem::take(&mut self.len)].iter().enumerate() {
            let segment = &mut segments[target];
            for end in 0..2 {
                let lane = 2 * at + end;
                (segment.ends[end].lat_e7, segment.ends[end].lon_e7) = (lat_e7[lane], lon_e7[lane]);
                segment.slack[end] = slack[lane] as u16;
            }
        }
    }

    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "one index for fifteen columns")]
    fn interpolate(&self, settings: &Settings, path: Path) -> [[i32; LANES]; 3] {
        let mut out = [[0; LANES]; 3];
        for lane in 0..LANES {
            let spot = |which: usize| Spot {
                after_ms: self.after_ms[which][lane].into(),
                lat_e7: self.lat_e7[which][lane].into(),
                lon_e7: self.lon_e7[which][lane].into(),
            };
            let position = interpolate(settings, path, [spot(0), spot(1), spot(2), spot(3)]);
            out[0][lane] = position.point.lat_e7;
            out[1][lane] = position.point.lon_e7;
            out[2][lane] = position.slack.into();
        }
        out
    }
}
