//! Working out many segments at once, with the widest vector instructions that the machine has.

use convoy_core::{Point, Segment};
use fearless_simd::{Level, dispatch};

use super::fixes::{Rule, Window};
use super::form::Form;
use crate::track::{Instants, PICKS, Picks, Spot, segment_of};

const LANES: usize = 32;

/// The picked fixes of some tracks, by column, in the narrow [`Form`].
pub struct Lanes {
    words: [[u64; LANES]; PICKS],
    /// Each track's corner, and how long after the slice's end its stamps start.
    origins: [[i32; LANES]; 3],
    /// Where each segment goes.
    targets: [usize; LANES],
    len: usize,
    /// Just after each instant, and then the view's start, from the slice's end.
    pub bounds_ms: [i32; 8],
}

impl Lanes {
    pub fn new(window: &Window) -> Self {
        let bound_ms =
            |at: usize| window.instants.0.get(at).map_or(window.view_from_ms, |it| it + 1);
        let bounds_ms = std::array::from_fn(|at| (bound_ms(at) - window.instants.end_ms()) as i32);
        Self {
            words: [[0; LANES]; PICKS],
            origins: [[0; LANES]; 3],
            targets: [0; LANES],
            len: 0,
            bounds_ms,
        }
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.len == LANES
    }

    #[inline(always)]
    pub fn push(&mut self, target: usize, origin: [i32; 3], words: &[u32], picks: &Picks) {
        let lane = self.len % LANES;
        for (pick, column) in self.words.iter_mut().enumerate() {
            column[lane] = Form::narrow_word(words, picks.get(pick));
        }
        [self.origins[0][lane], self.origins[1][lane], self.origins[2][lane]] = origin;
        (self.targets[lane], self.len) = (target, lane + 1);
    }

    /// Writes each segment to its target, and empties the lanes.
    pub fn drain(&mut self, rule: &Rule, instants: &Instants, segments: &mut [Segment]) {
        let out = dispatch!(Level::new(), _ => self.columns(rule, instants));
        for (lane, &target) in self.targets[..std::mem::take(&mut self.len)].iter().enumerate() {
            let point = |at: usize| Point { lat_e7: out[at][lane], lon_e7: out[at + 1][lane] };
            let slack = [out[6][lane] as u16, out[7][lane] as u16, out[8][lane] as u16];
            segments[target] =
                Segment { ends: [point(0), point(2)], mean: point(4), slack, jumps: 0 };
        }
    }

    #[inline(always)]
    fn columns(&self, rule: &Rule, instants: &Instants) -> [[i32; LANES]; 9] {
        let (mut out, after_ms) = ([[0; LANES]; 9], instants.after_end_ms());
        for lane in 0..LANES {
            let [south, west, base_ms] = &self.origins;
            let Segment { ends: [start, end], mean, slack, .. } = segment_of(
                rule.settings.radius_m,
                after_ms,
                #[inline(always)]
                |pick| {
                    let fix = Form::read_narrow(self.words[pick][lane], [south[lane], west[lane]]);
                    Spot::new(
                        base_ms[lane].wrapping_add(rule.offset_ms(fix.stamp) as i32),
                        fix.point,
                    )
                },
            );
            [out[0][lane], out[1][lane]] = [start.lat_e7, start.lon_e7];
            [out[2][lane], out[3][lane]] = [end.lat_e7, end.lon_e7];
            [out[4][lane], out[5][lane]] = [mean.lat_e7, mean.lon_e7];
            [out[6][lane], out[7][lane], out[8][lane]] =
                [slack[0].into(), slack[1].into(), slack[2].into()];
        }
        out
    }
}
