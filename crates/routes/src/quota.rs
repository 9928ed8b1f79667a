//! Which trips are recorded, so that what the fleet teaches has a bound. Every trip is scored.
//!
//! The model and its lessons are shared by all, so they grow with the [`Reach`] and not with the fleet. Every
//! choice here follows from the latest census and from hashes, and is the same however the fleet is sharded.

use convoy_core::{Millis, Point, ROUTE_MEMORY_MIB_USUAL, ROUTES_SMALL_FLEET, Settings, Slice};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::lesson::Census;
use crate::model::{District, Model};

/// Up to this size, the whole map learns at once. The model has room for about such a fleet's routes.
const WHOLE_FLEET: usize = 2_200_000;
/// A larger one cannot be covered whole. Its recorders' trips also leave thin traces in the districts round
/// them, so the larger it is, the fewer record, down to one part in so many of that size. More would fill
/// the model, and a full model raises false alerts (journal/routes-for-the-whole-fleet.md).
const RECORDERS_PARTS: u64 = 2;
/// While so many trips are kept for silent vehicles, no other is.
const LOST_MAX: usize = 1 << 21;
/// In a fleet that is not small, an origin with so many trips for each flow needs only a trickle more.
const RICH_FLOW_TRIPS: u32 = 24;
/// A trickle is one trip in so many.
const TRICKLE: u64 = 4;
const TURN_MS: Millis = 6 * 3_600_000;

/// How many whole times the usual memory routes have, beyond the first. Each of them multiplies the
/// bounds on what is learned, which suit two million vehicles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Reach(u32);

impl Reach {
    pub fn of(settings: &Settings) -> Self {
        Self((settings.route_memory_mib / ROUTE_MEMORY_MIB_USUAL).saturating_sub(1))
    }

    pub fn times(self, usual: usize) -> usize {
        usual * (1 + self.0 as usize)
    }
}

pub(crate) struct Quota {
    is_small: bool,
    /// Out of 2^32, how many districts have their turn at recording.
    odds: u64,
    /// Whether a trip whose vehicle falls silent now is kept.
    pub keeps_lost: bool,
    slice: Slice,
    turn: i64,
}

fn draw(of: &[u8], seed: i64) -> u64 {
    xxh3_64_with_seed(of, seed as u64) >> 32
}

impl Quota {
    pub fn new(settings: &Settings, census: Census, lost_trips: u64, slice: Slice) -> Self {
        let [whole, lost_max] =
            [WHOLE_FLEET, LOST_MAX].map(|it| Reach::of(settings).times(it) as u64);
        let fleet = census.vehicles.max(whole);
        let recorders = (whole * whole / fleet).max(whole / RECORDERS_PARTS);
        Self {
            is_small: census.vehicles <= ROUTES_SMALL_FLEET,
            odds: (recorders << 32) / fleet,
            keeps_lost: lost_trips < lost_max,
            slice,
            turn: settings.end_of(slice) / TURN_MS,
        }
    }

    /// Whether to record a vehicle's trip from a point.
    ///
    /// In a fleet too large to record whole, districts take turns, since a few trips from every
    /// place would teach nothing. A known origin also keeps a trickle between turns.
    pub fn records(&self, vehicle: u64, from: Point, model: &Model, rested: bool) -> bool {
        if self.is_small {
            return true;
        }
        let (flows, trips) = model.starts(from);
        let district = District::of(from).0.map(i32::to_le_bytes);
        let has_turn = draw(district.as_flattened(), self.turn) < self.odds;
        let trickles = trips > 0 && draw(&vehicle.to_le_bytes(), self.slice) < self.odds / TRICKLE;
        // A vehicle first seen on the move may be anywhere on its way.
        rested && has_turn && trips <= RICH_FLOW_TRIPS * flows || trickles
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a fleet's vehicles would record, judged by a sample from all over the map.
    fn recorders(vehicles: u64, route_memory_mib: u32) -> u64 {
        let settings = Settings { route_memory_mib, ..Settings::default() };
        let quota = Quota::new(&settings, Census { vehicles, ..Census::default() }, 0, 0);
        let from = |n: i32| Point { lat_e7: n / 300 * 1_200_000, lon_e7: n % 300 * 1_200_000 };
        let sample =
            (0..100_000).filter(|&n| quota.records(n as u64, from(n), &Model::default(), true));
        sample.count() as u64 * vehicles / 100_000
    }

    #[test]
    fn two_million_vehicles_all_record_and_one_to_two_million_of_any_larger_fleet() {
        assert_eq!(recorders(2_000_000, 0), 2_000_000);
        for vehicles in [2_500_000, 8_000_000, 20_000_000, 100_000_000] {
            assert!(
                (1_000_000..=WHOLE_FLEET as u64).contains(&recorders(vehicles, 0)),
                "{vehicles}"
            );
        }
    }

    #[test]
    fn each_gib_of_memory_lets_two_million_more_record() {
        assert_eq!(recorders(2_000_000, 128), 2_000_000);
        assert_eq!(recorders(12_000_000, 6_144), 12_000_000);
        assert!(recorders(12_000_000, 4_096) < 8_800_000);
    }
}
