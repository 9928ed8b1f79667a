//! Strips of latitude, and the coarse positions in which a strip's segments are compared.
//!
//! A coarse position is one word: 16 bits east and 16 bits north, in *units* of 36 cm or, under a radius of
//! over 90 m, of 1/128 to 1/256 of it. Only differences count, and those wrap around.

use convoy_core::Segment;
use convoy_core::geo::{EARTH_RADIUS_M, LON_E7_MAX, METRES_PER_E7, cos_lat};

use super::lat_span_e7;

/// A strip is 2^13 units high, which is 2.9 km, and a column 2^6 units of longitude wide.
const STRIP_BITS: u32 = 13;
const COLUMN_BITS: u32 = 6;
/// A unit is at least 2^5 × 1e-7 degrees.
const UNIT_BITS_MIN: u32 = 5;
/// A longitude keeps so many bits below a unit until it has been multiplied by the cosine.
const SPARE_BITS: u32 = 3;
/// If no end is further from its mean, no difference in a strip wraps around to a small one.
const FAR_UNITS: i32 = 12_288;
/// The most by which rounding to units changes a distance.
const ROUNDING_UNITS: f64 = 1.6;

/// How the map is cut into strips and columns, for a radius.
#[derive(Clone, Copy)]
pub struct Scale {
    pub radius_m: f64,
    /// A unit is 2 to this power, in 1e-7 degrees.
    pub unit_bits: u32,
}

impl Scale {
    pub fn new(radius_m: f64) -> Self {
        let bits = lat_span_e7(radius_m).ilog2().saturating_sub(7);
        Self { radius_m, unit_bits: bits.max(UNIT_BITS_MIN) }
    }

    /// A strip is 2 to this power high, in 1e-7 degrees.
    #[inline(always)]
    pub fn strip_bits(self) -> u32 {
        self.unit_bits + STRIP_BITS
    }

    /// The number of the strip that holds a latitude. Strip 0 begins at the equator.
    #[inline(always)]
    pub fn strip_of(self, lat_e7: i32) -> i32 {
        lat_e7 >> self.strip_bits()
    }

    /// A column is 2 to this power wide. Column 0 begins at Greenwich.
    #[inline(always)]
    pub fn column_bits(self) -> u32 {
        self.unit_bits + COLUMN_BITS
    }
}

/// What the coarse test of one strip needs. It allows for using one cosine throughout, and for rounding.
pub struct Gauge {
    pub scale: Scale,
    /// A segment whose mean is at least so far north may have a neighbour in the next strip.
    pub rim_e7: i32,
    /// An end that is further from its mean in either coordinate is not compared coarsely.
    pub far_e7: i32,
    /// A longitude is shifted right by the first, and times the second has its units in the upper half.
    pub lon_bits: u32,
    pub lon_factor: i32,
    /// How many columns apart two means can be at face value, and with any slack.
    pub face_columns: i32,
    pub wide_columns: i32,
    /// A mean in a column further from Greenwich than this may have a neighbour across the antimeridian.
    pub seam_column: i32,
    /// A reach in units that no neighbour seems to be beyond: with no slack, and for each step of it.
    pub least_reach: f32,
    pub step_reach: f32,
    /// Face value for the ends and for the means, as squares of units: what is surely within it, and what may be.
    pub surely: [u32; 2],
    pub maybe: [u32; 2],
}

impl Gauge {
    pub fn new(scale: Scale, strip: i32) -> Self {
        let reach_e7 = |slack| Segment::reach_m(scale.radius_m, slack) / METRES_PER_E7;
        let face_e7 = reach_e7(Segment::FACE_VALUE[2]) + 2.0;
        let wide_e7 = reach_e7(Segment::SLACK_MAX[2]) + 2.0;
        let height_e7 = f64::from(1 << scale.strip_bits());
        let far_e7 = FAR_UNITS << scale.unit_bits;

        // Every position that is compared lies within the spread of the strip's middle.
        let middle_e7 = (f64::from(strip) + 0.5) * height_e7;
        let spread_e7 = 0.5 * height_e7 + wide_e7 + f64::from(far_e7);
        let cos_min = cos_lat(middle_e7.abs() + spread_e7).max(1e-3);
        let lon_factor = (cos_lat(middle_e7) * f64::from(1 << (16 - SPARE_BITS))).round().max(1.0);
        let cos_error = spread_e7 * METRES_PER_E7 / EARTH_RADIUS_M + 1e-6;
        let error = 1.05 * cos_error / cos_min + 0.6 / lon_factor + 1e-4;

        let units = |slack| reach_e7(slack) / f64::from(1 << scale.unit_bits);
        let at_most = |slack| units(slack) * (1.0 + error) + ROUNDING_UNITS;
        let at_least = |slack| (units(slack) * (1.0 - error) - ROUNDING_UNITS).max(0.0);
        let face_value = [Segment::FACE_VALUE[0], Segment::FACE_VALUE[2]];
        let columns = |reach_e7: f64| ((reach_e7 / cos_min) as i32 >> scale.column_bits()) + 1;
        Self {
            scale,
            rim_e7: (middle_e7 + 0.5 * height_e7 - wide_e7) as i32 - 1,
            far_e7,
            lon_bits: scale.unit_bits - SPARE_BITS,
            lon_factor: lon_factor as i32,
            face_columns: columns(face_e7),
            wide_columns: columns(wide_e7),
            seam_column: (LON_E7_MAX >> scale.column_bits()) - columns(wide_e7) - 1,
            least_reach: at_most(0) as f32,
            step_reach: (at_most(1) - at_most(0)) as f32,
            // "Surely" is a strict bound, so that 0 means never.
            surely: face_value.map(|slack| at_least(slack).powi(2) as u32),
            maybe: face_value.map(|slack| (at_most(slack).powi(2) + 1.0) as u32),
        }
    }
}
