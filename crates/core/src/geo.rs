//! Positions and distances on the sphere.
//!
//! Everything is IEEE basics on degrees, so every machine gets the same bits. A distance is
//! equirectangular at the mean latitude of its ends, which over the few kilometres that detection
//! measures is within 0.01% of the great circle up to 85°, also across the antimeridian.

use serde::{Deserialize, Serialize};

pub const EARTH_RADIUS_M: f64 = 6_371_008.8;
/// The map's northern edge, in 1e-7 degrees.
pub const LAT_E7_MAX: i32 = 850_000_000;
pub const LON_E7_MAX: i32 = 1_800_000_000;
const RADIANS_PER_E7: f64 = std::f64::consts::PI / 1.8e9;
/// The length of 1e-7 degrees of latitude.
pub const METRES_PER_E7: f64 = EARTH_RADIUS_M * RADIANS_PER_E7;

/// A position in 1e-7 degrees.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    bytemuck::Pod,
    bytemuck::Zeroable,
)]
#[repr(C)]
pub struct Point {
    pub lat_e7: i32,
    pub lon_e7: i32,
}

/// The cosine of a latitude, from its Taylor series: within 5e-7 everywhere.
#[inline]
pub fn cos_lat(lat_e7: f64) -> f64 {
    let x = lat_e7 * RADIANS_PER_E7;
    let z = x * x;
    let tail = -1.0 / 720.0 + z * (1.0 / 40_320.0 - z * (1.0 / 3_628_800.0));
    1.0 + z * (-0.5 + z * (1.0 / 24.0 + z * tail))
}

/// Brings a longitude, or a difference of two, into `[-180°, 180°)`.
#[inline]
pub fn wrap_lon(lon_e7: i64) -> i64 {
    const HALF: i64 = LON_E7_MAX as i64;
    if (-HALF..HALF).contains(&lon_e7) {
        lon_e7
    } else {
        lon_e7.saturating_add(HALF).rem_euclid(2 * HALF) - HALF
    }
}

impl Point {
    /// Rounds degrees to the nearest point, without checking that it is on the map.
    pub fn from_degrees(lat: f64, lon: f64) -> Self {
        Self { lat_e7: (lat * 1e7).round() as i32, lon_e7: (lon * 1e7).round() as i32 }
    }

    pub fn lat(self) -> f64 {
        f64::from(self.lat_e7) / 1e7
    }

    pub fn lon(self) -> f64 {
        f64::from(self.lon_e7) / 1e7
    }

    /// Metres east and north from here to `other`.
    #[inline]
    pub fn offset_m(self, other: Self) -> [f64; 2] {
        let (from, to) = (f64::from(self.lat_e7), f64::from(other.lat_e7));
        let east_e7 = wrap_lon(i64::from(other.lon_e7) - i64::from(self.lon_e7)) as f64;
        [east_e7 * cos_lat((from + to) * 0.5) * METRES_PER_E7, (to - from) * METRES_PER_E7]
    }

    /// The place so many metres east and north of here, for short steps. A longer one, which a wild
    /// fix can ask for, ends at the pole.
    pub fn moved_m(self, [east, north]: [f64; 2]) -> Self {
        const POLE_E7: i32 = 900_000_000;
        let east_e7 = east / (cos_lat(f64::from(self.lat_e7)) * METRES_PER_E7);
        let lon_e7 = wrap_lon(i64::from(self.lon_e7).saturating_add(east_e7 as i64));
        let lat_e7 = self.lat_e7.saturating_add((north / METRES_PER_E7) as i32);
        Self { lat_e7: lat_e7.clamp(-POLE_E7, POLE_E7), lon_e7: lon_e7 as i32 }
    }

    /// Metres to the nearest place on a leg, which is straight in longitude and latitude.
    pub fn distance_to_leg_m(self, from: Self, to: Self) -> f64 {
        let step = |from: Self, to: Self| {
            let east_e7 = wrap_lon(i64::from(to.lon_e7) - i64::from(from.lon_e7)) as f64;
            [
                east_e7 * cos_lat(f64::from(self.lat_e7)),
                f64::from(to.lat_e7) - f64::from(from.lat_e7),
            ]
        };
        let ([x, y], [east, north]) = (step(from, self), step(from, to));
        let part =
            ((x * east + y * north) / (east * east + north * north).max(1.0)).clamp(0.0, 1.0);
        let [x, y] = [x - part * east, y - part * north];
        (x * x + y * y).sqrt() * METRES_PER_E7
    }

    /// The squared distance in metres. It is the same in both directions, to the bit.
    #[inline]
    pub fn distance_m2(self, other: Self) -> f64 {
        let [east, north] = self.offset_m(other);
        east * east + north * north
    }

    #[inline]
    pub fn distance_m(self, other: Self) -> f64 {
        self.distance_m2(other).sqrt()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_any_length_ends_on_the_globe() {
        for metres in [1e7, 3e7, 1e30, f64::INFINITY] {
            for sign in [-1.0, 1.0] {
                let moved = Point::from_degrees(80.0 * sign, 179.0).moved_m([metres * sign; 2]);
                assert_eq!(moved.lat(), 90.0 * sign);
                assert!(moved.lon().abs() <= 180.0);
            }
        }
    }
}
