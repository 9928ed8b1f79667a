//! How a vehicle's fixes are written as words.
//!
//! A fix is a *stamp* and a position. The *wide* form gives each a word for the stamp and two for
//! the position, and can hold any track. The *narrow* form takes two words in all: 22 bits of stamp,
//! and 21 each of latitude and longitude from a corner of the vehicle's own. That covers 23 km from
//! south to north, and by default 262 s, which is enough for nearly every vehicle. Both are exact.

use convoy_core::Point;
use convoy_core::prefetch::prefetch;
use fearless_simd::{i32x8, prelude::*, u32x8};

const OFFSET_BITS: u32 = 21;
/// A narrow fix's stamp is below this.
pub const NARROW_STAMP_END: i32 = 1 << (u32::BITS - NARROW_SHIFT);
const OFFSET_END: u32 = 1 << OFFSET_BITS;
/// The bits of position below the stamp, in a narrow fix's first word.
const NARROW_SHIFT: u32 = 2 * OFFSET_BITS - u32::BITS;
/// A corner's unit is 2^16 of a point's.
const CORNER_SHIFT: u32 = 16;
/// A narrow track starts with room to move, so that it is seldom written again.
const EXTENT_E7_MAX: i64 = OFFSET_END as i64 * 3 / 4;

#[derive(Clone, Copy)]
pub struct Stamped {
    pub stamp: u32,
    pub point: Point,
}

/// The latitude and longitude of the south-west corner, or [`Form::WIDE`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Form([i16; 2]);

impl Form {
    /// No latitude is this far south.
    const WIDE: Self = Self([i16::MIN, 0]);

    /// The smallest form that holds all these fixes.
    pub fn fitting(fixes: impl Iterator<Item = Stamped>) -> Self {
        let (mut least, mut most, mut stamps) = ([i32::MAX; 2], [i32::MIN; 2], 0);
        for Stamped { stamp, point } in fixes {
            least = [least[0].min(point.lat_e7), least[1].min(point.lon_e7)];
            most = [most[0].max(point.lat_e7), most[1].max(point.lon_e7)];
            stamps |= stamp;
        }
        let ranges = [0, 1].map(|axis| (i64::from(least[axis]), i64::from(most[axis])));
        let is_small = ranges.iter().all(|(least, most)| most - least <= EXTENT_E7_MAX);
        if !is_small || stamps.leading_zeros() < NARROW_SHIFT {
            return Self::WIDE;
        }
        let corner = |(least, most)| (least + most - i64::from(OFFSET_END)) >> (1 + CORNER_SHIFT);
        Self(ranges.map(|range| corner(range) as i16))
    }

    #[inline(always)]
    pub fn is_wide(self) -> bool {
        self.0[0] == Self::WIDE.0[0]
    }

    /// The words that a fix takes.
    #[inline(always)]
    pub fn stride(self) -> usize {
        2 + usize::from(self.is_wide())
    }

    /// How far up a fix's first word its stamp is.
    #[inline(always)]
    pub fn stamp_shift(self) -> u32 {
        if self.is_wide() { 0 } else { NARROW_SHIFT }
    }

    #[inline(always)]
    pub fn corner_e7(self) -> [i32; 2] {
        self.0.map(|steps| i32::from(steps) << CORNER_SHIFT)
    }

    #[inline(always)]
    fn offsets(self, point: Point) -> [u32; 2] {
        let [south, west] = self.corner_e7();
        [point.lat_e7.wrapping_sub(south) as u32, point.lon_e7.wrapping_sub(west) as u32]
    }

    #[inline(always)]
    pub fn holds(self, fix: Stamped) -> bool {
        let [north, east] = self.offsets(fix.point);
        self.is_wide() | ((north | east < OFFSET_END) & (fix.stamp <= u32::MAX >> NARROW_SHIFT))
    }

    #[inline(always)]
    pub fn read(self, words: &[u32], at: usize) -> Stamped {
        if self.is_wide() {
            let [stamp, lat_e7, lon_e7] = words.as_chunks().0[at];
            return Stamped {
                stamp,
                point: Point { lat_e7: lat_e7 as i32, lon_e7: lon_e7 as i32 },
            };
        }
        Self::read_narrow(Self::narrow_word(words, at), self.corner_e7())
    }

    /// A narrow fix's two words as one.
    #[inline(always)]
    pub fn narrow_word(words: &[u32], at: usize) -> u64 {
        let [high, low] = words.as_chunks().0[at];
        u64::from(low) << u32::BITS | u64::from(high)
    }

    #[inline(always)]
    pub fn read_narrow(word: u64, [south, west]: [i32; 2]) -> Stamped {
        let (high, low) = (word as u32, (word >> u32::BITS) as u32);
        let north = (high << (u32::BITS - OFFSET_BITS) | low >> OFFSET_BITS) % OFFSET_END;
        let point =
            Point { lat_e7: south + north as i32, lon_e7: west + (low % OFFSET_END) as i32 };
        Stamped { stamp: high >> NARROW_SHIFT, point }
    }

    /// The form must hold the fix.
    #[inline(always)]
    pub fn write(self, words: &mut [u32], at: usize, Stamped { stamp, point }: Stamped) {
        if self.is_wide() {
            words.as_chunks_mut().0[at] = [stamp, point.lat_e7 as u32, point.lon_e7 as u32];
            return;
        }
        let [north, east] = self.offsets(point);
        let high = stamp << NARROW_SHIFT | north >> (u32::BITS - OFFSET_BITS);
        words.as_chunks_mut().0[at] = [high, north << OFFSET_BITS | east];
    }

    /// How many of some fixes, which are in order, have a lower stamp.
    #[inline(always)]
    pub fn count_below(self, words: &[u32], stamp: i64) -> usize {
        if self.is_wide() {
            return words.as_chunks::<3>().0.partition_point(|fix| i64::from(fix[0]) < stamp);
        }
        words.as_chunks::<2>().0.partition_point(|fix| i64::from(fix[0] >> NARROW_SHIFT) < stamp)
    }

    /// The same for several stamps, of narrow fixes. On a usual track, one pass for all is quicker than
    /// a search for each.
    #[inline(always)]
    pub fn count_each_below<S: Simd>(self, simd: S, words: &[u32], stamps: i32x8<S>) -> [i32; 8] {
        const AHEAD_BYTES: usize = 2_048;
        const RUN: usize = 8;
        const PASS_WORDS_MAX: usize = 512;
        if words.len() > PASS_WORDS_MAX {
            return stamps.to_array().map(|stamp| self.count_below(words, stamp.into()) as i32);
        }
        // Whole words are compared, so that a fix goes from memory straight to every lane.
        let (fixes, mut counts) = (words.as_chunks::<2>().0, i32x8::splat(simd, 0));
        let highest: u32x8<S> = ((stamps << NARROW_SHIFT) - 1).bitcast();
        let mut count =
            |[high, _]: [u32; 2]| counts = highest.simd_ge(high).select(counts + 1, counts);
        let (runs, rest) = fixes.as_chunks::<RUN>();
        for run in runs {
            // Shelves lie in slot order, so this is some track that is soon to come.
            prefetch(run.as_ptr().wrapping_byte_add(AHEAD_BYTES));
            run.iter().copied().for_each(&mut count);
        }
        prefetch(rest.as_ptr().wrapping_byte_add(AHEAD_BYTES));
        // A loop's end is seldom foreseen, so the last run is filled up with repeats of the last fix.
        if let Some(last) = fixes.len().checked_sub(1) {
            (0..RUN - 1).for_each(|at| count(fixes[(fixes.len() - rest.len() + at).min(last)]));
        }
        stamps.simd_gt(0).select(counts.min(fixes.len() as i32), stamps).to_array()
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::geo::{LAT_E7_MAX, LON_E7_MAX};

    use super::*;

    /// Whether two fixes are wide together. Either way they must come back exactly.
    fn are_wide(fixes: [(u32, i32, i32); 2]) -> bool {
        let stamped = |(stamp, lat_e7, lon_e7)| Stamped { stamp, point: Point { lat_e7, lon_e7 } };
        let (form, mut words) = (Form::fitting(fixes.map(stamped).into_iter()), [0; 6]);
        for (at, fix) in fixes.into_iter().enumerate() {
            assert!(form.holds(stamped(fix)));
            form.write(&mut words, at, stamped(fix));
        }
        let back = [0, 1].map(|at| form.read(&words, at));
        assert_eq!(back.map(|fix| (fix.stamp, fix.point.lat_e7, fix.point.lon_e7)), fixes);
        form.is_wide()
    }

    #[test]
    fn a_track_is_narrow_up_to_each_limit_anywhere_on_the_map() {
        let (extent, last_stamp) = (EXTENT_E7_MAX as i32, u32::MAX >> NARROW_SHIFT);
        let corners = [
            (-LAT_E7_MAX, -LON_E7_MAX),
            (-1, -1),
            (LAT_E7_MAX - extent - 1, LON_E7_MAX - extent - 1),
        ];
        for (lat, lon) in corners {
            assert!(!are_wide([(0, lat, lon), (last_stamp, lat + extent, lon + extent)]));
            assert!(are_wide([(0, lat, lon), (last_stamp + 1, lat, lon)]));
            assert!(are_wide([(0, lat, lon), (1, lat + extent + 1, lon)]));
            assert!(are_wide([(0, lat, lon), (1, lat, lon + extent + 1)]));
        }
        assert!(are_wide([(0, 0, LON_E7_MAX), (1, 0, -LON_E7_MAX)]));
    }
}
