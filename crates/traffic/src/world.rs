//! Puts the roads, the fleet and the scenes together.

use std::ops::Range;
use std::sync::Arc;

use convoy_core::Millis;
use rayon::prelude::*;

use crate::dice::Dice;
use crate::fleet::{self, Depot, DepotPlan};
use crate::options::Recipe;
use crate::roads::{Extract, Lattice, Roads};
use crate::scenes::{Driver, HotSpot, Jam, Squad};
use crate::stream::{Stream, Troop};
use crate::tracker::Make;
use crate::{Part, Planted, TrafficError, TrafficOptions};

/// The most vehicles of a scene in one troop, so that parts and threads can share the scene.
const TROOP_VEHICLES: u32 = 64;

/// Everything that a seed and the options fix. Cheap to make: paths are laid by [`World::stream`].
pub struct World {
    recipe: Recipe,
    dice: Dice,
    roads: Arc<dyn Roads>,
}

impl World {
    pub fn new(options: &TrafficOptions) -> Result<Self, TrafficError> {
        let (recipe, dice) = (options.recipe()?, Dice::new(options.seed));
        let roads: Arc<dyn Roads> = match &options.roads {
            Some(path) => Arc::new(Extract::read(path)?),
            None => Arc::new(Lattice::new(recipe.size_km, recipe.uneven, dice.about("roads"))),
        };
        Ok(Self { recipe, dice, roads })
    }

    /// The size of the whole fleet, planted convoys aside.
    pub fn vehicles(&self) -> u32 {
        self.recipe.vehicles
    }

    pub fn part(&self) -> Part {
        self.recipe.part
    }

    /// This part's reports of the fixes taken in a span of time.
    pub fn stream(&self, span_ms: Range<Millis>) -> Stream {
        self.stream_on(self.lay_paths(), span_ms)
    }

    /// The slow step of starting a stream, which does not depend on the time.
    pub(crate) fn lay_paths(&self) -> Vec<Depot> {
        self.depot_plans().into_par_iter().map(|plan| self.depot(plan)).collect()
    }

    pub(crate) fn stream_on(&self, depots: Vec<Depot>, span_ms: Range<Millis>) -> Stream {
        let (make, from_ms) = (Make::of(&self.recipe), span_ms.start);
        let troop = |depot: Depot| {
            let (size, dice) = (depot.plan.vehicles(), depot.plan.dice);
            Troop::new(Box::new(depot.starting_at(from_ms)), size, make, dice, from_ms)
        };
        let mut troops: Vec<Troop> = depots.into_par_iter().map(troop).collect();

        let (hot_spot, jam) = (self.hot_spot(), self.jam());
        let exact = Make { noise_m: 0.0, ..make };
        let hot_make = if self.recipe.hot_spot_side_m == 0.0 { exact } else { make };
        for (first, size) in self.shares(self.recipe.hot_spot) {
            let dice = self.dice.about("hot spot").branch(u64::from(first));
            troops.push(Troop::new(hot_spot.starting_at(first), size, hot_make, dice, from_ms));
        }
        for (first, size) in self.shares(self.recipe.jam) {
            let dice = self.dice.about("jam").branch(u64::from(first));
            troops.push(Troop::new(jam.starting_at(first), size, make, dice, from_ms));
        }
        for squad in self.squads().map(Arc::new) {
            for member in 0..squad.size() {
                let (make, dice) = (squad.make(member, make), squad.dice.branch(member as u64));
                troops.push(Troop::new(
                    Box::new(Driver(squad.clone(), member)),
                    1,
                    make,
                    dice,
                    from_ms,
                ));
            }
        }
        Stream::new(troops, from_ms, span_ms.end)
    }

    /// The hot spot and the jam, and in part 0 the convoys and near misses.
    pub fn scenes(&self, span_ms: Range<Millis>) -> Vec<Planted> {
        let throngs = [self.hot_spot().planted(), self.jam().planted()].into_iter().flatten();
        throngs.chain(self.squads().flat_map(|squad| squad.planted(span_ms.clone()))).collect()
    }

    /// This part's trips: those with an anomaly, or all of them.
    pub fn trips(&self, span_ms: Range<Millis>, all: bool) -> impl Iterator<Item = Planted> {
        let trips =
            move |plan| self.depot(plan).starting_at(span_ms.start).trips(span_ms.clone(), all);
        self.depot_plans().into_iter().flat_map(trips).map(Planted::Trip)
    }

    fn depot_plans(&self) -> Vec<DepotPlan> {
        fleet::plan(&self.recipe, self.dice.about("fleet"))
    }

    fn depot(&self, plan: DepotPlan) -> Depot {
        Depot::new(plan, self.roads.clone(), &self.recipe)
    }

    fn hot_spot(&self) -> HotSpot {
        HotSpot::new(&self.recipe, self.roads.centre(), self.dice.about("hot spot"))
    }

    fn jam(&self) -> Jam {
        Jam::new(self.recipe.jam, self.roads.centre(), self.dice.about("jam"))
    }

    /// Part 0 drives them all, so it alone knows when each began.
    fn squads(&self) -> impl Iterator<Item = Squad> {
        let convoys = if self.recipe.part.index == 0 { self.recipe.convoys } else { 0 };
        let dice = self.dice.about("squad");
        (0..convoys + convoys * 3 / 5)
            .map(move |slot| Squad::new(slot, convoys, &*self.roads, dice))
    }

    /// This part's troops of a scene: the first vehicle of each, and its size.
    fn shares(&self, count: u32) -> impl Iterator<Item = (u32, usize)> {
        (0..count.div_ceil(TROOP_VEHICLES))
            .filter(|&troop| self.recipe.part.holds(troop as usize))
            .map(|troop| troop * TROOP_VEHICLES)
            .map(move |first| (first, TROOP_VEHICLES.min(count - first) as usize))
    }
}
