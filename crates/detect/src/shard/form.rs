//! How a vehicle's fixes are written.
//!
//! A fix is a *stamp* and a position. The *wide* form takes 12 bytes, and can hold any track. The *narrow*
//! form takes one word: 22 bits of stamp, above 21 each of latitude and longitude from a corner of the
//! vehicle's own. That covers 23 km from south to north, and by default 262 s, which is enough for nearly
//! every vehicle. Both are exact.

use convoy_core::Point;

const OFFSET_BITS: u32 = 21;
const OFFSET_END: u32 = 1 << OFFSET_BITS;
/// How far up a narrow fix its stamp is.
pub const STAMP_SHIFT: u32 = 2 * OFFSET_BITS;
/// A narrow fix's stamp is below this.
pub const NARROW_STAMP_END: u32 = 1 << (u64::BITS - STAMP_SHIFT);
/// A corner's unit is 2^16 of a point's.
const CORNER_SHIFT: u32 = 16;
/// A narrow track starts with room to move, so that it is seldom written again.
const EXTENT_E7_MAX: i64 = OFFSET_END as i64 * 3 / 4;

#[derive(Clone, Copy, Default)]
pub struct Stamped {
    pub stamp: u32,
    pub point: Point,
}

/// The latitude and longitude of the south-west corner, or [`Form::WIDE`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Form([i16; 2]);

impl Form {
    /// No latitude is this far south.
    pub const WIDE: Self = Self([i16::MIN, 0]);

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
        if !is_small || stamps >= NARROW_STAMP_END {
            return Self::WIDE;
        }
        let corner = |(least, most)| (least + most - i64::from(OFFSET_END)) >> (1 + CORNER_SHIFT);
        Self(ranges.map(|range| corner(range) as i16))
    }

    #[inline(always)]
    pub fn is_wide(self) -> bool {
        self.0[0] == Self::WIDE.0[0]
    }

    #[inline(always)]
    pub fn corner_e7(self) -> [i32; 2] {
        self.0.map(|steps| i32::from(steps) << CORNER_SHIFT)
    }

    /// A fix in this narrow form, if it fits. No fix is near the corner of the wide one.
    #[inline(always)]
    pub fn write(self, Stamped { stamp, point }: Stamped) -> Option<u64> {
        let [south, west] = self.corner_e7();
        let north = point.lat_e7.wrapping_sub(south) as u32;
        let east = point.lon_e7.wrapping_sub(west) as u32;
        let word = u64::from(stamp) << STAMP_SHIFT | u64::from(north) << OFFSET_BITS;
        ((north | east < OFFSET_END) & (stamp < NARROW_STAMP_END)).then_some(word | u64::from(east))
    }

    #[inline(always)]
    pub fn read(self, word: u64) -> Stamped {
        let ([south, west], [stamp, north, east]) = (self.corner_e7(), fields(word));
        let point = Point { lat_e7: south + north as i32, lon_e7: west + east as i32 };
        Stamped { stamp: stamp as u32, point }
    }
}

#[inline(always)]
pub fn stamp_of(word: u64) -> u32 {
    (word >> STAMP_SHIFT) as u32
}

/// A narrow fix's stamp, and how far north and east of its corner it is.
#[inline(always)]
pub fn fields(word: u64) -> [u64; 3] {
    let end = u64::from(OFFSET_END);
    [word >> STAMP_SHIFT, (word >> OFFSET_BITS) % end, word % end]
}

#[cfg(test)]
mod tests {
    use convoy_core::geo::{LAT_E7_MAX, LON_E7_MAX};

    use super::*;

    /// Whether two fixes are wide together. If not, they must come back exactly.
    fn are_wide(fixes: [(u32, i32, i32); 2]) -> bool {
        let stamped = |(stamp, lat_e7, lon_e7)| Stamped { stamp, point: Point { lat_e7, lon_e7 } };
        let form = Form::fitting(fixes.map(stamped).into_iter());
        for fix in fixes {
            let back = form.write(stamped(fix)).map(|word| form.read(word));
            let back = back.map(|fix| (fix.stamp, fix.point.lat_e7, fix.point.lon_e7));
            assert_eq!(back, (!form.is_wide()).then_some(fix));
        }
        form.is_wide()
    }

    #[test]
    fn a_track_is_narrow_up_to_each_limit_anywhere_on_the_map() {
        let (extent, last_stamp) = (EXTENT_E7_MAX as i32, NARROW_STAMP_END - 1);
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
