//! Bounds the search for tails, and what is remembered of it.
//!
//! The shards try each look behind against every vehicle nearby, so in a crowd of watched trucks the
//! work would be the square of the crowd. So many vehicles take each turn there that it shows little anyway.

use std::cmp::Reverse;

use convoy_core::geo::{METRES_PER_E7, cos_lat};
use convoy_core::{Point, Vehicle};
use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::scene::Scene;
use crate::machine::Round;
use crate::state::State;

/// The most looks behind in a slice: in one square, and in all.
const SQUARE_M: f64 = 1_000.0;
const SQUARE_GLANCES_MAX: usize = 16;
const GLANCES_MAX: usize = 10_000;
/// Of all guarded vehicles together. Each takes about 250 bytes.
pub const SUSPECTS_MAX: usize = 200_000;

fn square(place: Point) -> [i32; 2] {
    let side_e7 = SQUARE_M / METRES_PER_E7;
    let row = (f64::from(place.lat_e7) / side_e7).floor();
    [row, (f64::from(place.lon_e7) * cos_lat(row * side_e7) / side_e7).floor()].map(|it| it as i32)
}

impl Round {
    /// Whether the service guards a vehicle. Those go first, so that no tenant's trucks can crowd them out.
    pub(super) fn is_services(&self, vehicle: &Vehicle) -> bool {
        Scene::new(self, &self.orders(vehicle), &[]).is_services()
    }
}

impl State {
    /// The service's trucks go first, and then those with the likeliest tails. Equals draw lots.
    /// A look that is left out counts neither for a suspect nor against it.
    pub(super) fn choose_glances(&self, round: &mut Round) {
        let mut glances = std::mem::take(&mut round.patrol.glances);
        glances.sort_by_cached_key(|(vehicle, _)| {
            // Nearly every truck in traffic has had somebody behind it at one turn.
            let turns = self.guards.get(vehicle).map_or(0, |it| it.tail.strength().0).max(1);
            let lot = xxh3_64_with_seed(vehicle.as_bytes(), round.slice as u64);
            Reverse((round.is_services(vehicle), turns, lot))
        });
        let mut counts = HashMap::<_, usize>::default();
        glances.retain(|(_, (lead, _))| {
            let count = counts.entry(square(lead.place)).or_default();
            *count += 1;
            *count <= SQUARE_GLANCES_MAX
        });
        glances.truncate(GLANCES_MAX);
        glances.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        round.patrol.glances = glances;
    }

    /// If there are too many, the trucks that come last by the same order forget theirs, but for the tails that alerts name.
    pub(super) fn limit_suspects(&mut self, round: &Round, most: usize) {
        let mut count: usize = self.guards.values().map(|it| it.tail.count()).sum();
        if count <= most {
            return;
        }
        let suspicious = self.guards.iter().filter(|it| it.1.tail.count() > 0);
        let ranked =
            suspicious.map(|(id, it)| (round.is_services(id), it.tail.strength(), id.clone()));
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_unstable();
        for (.., vehicle) in ranked {
            if count <= most {
                break;
            }
            let named = self.followers_of(round, &vehicle);
            let tail = &mut self.guards.edit_shared(&vehicle).expect("it has been ranked").tail;
            count -= tail.count();
            tail.keep_only(&named);
            count += tail.count();
        }
    }
}
