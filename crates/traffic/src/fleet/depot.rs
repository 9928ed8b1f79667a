//! One depot's vehicles: where each is at any time, and the trips that it makes.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use convoy_core::{Millis, Point};

use super::DepotPlan;
use super::anomaly::{Ground, OddTrip};
use super::pair::{Pair, Run, STOP_S_MIN};
use super::upset::Upsets;
use crate::dice::Dice;
use crate::options::Recipe;
use crate::path::{Path, moved};
use crate::roads::Roads;
use crate::stream::Mover;
use crate::tracker::Name;
use crate::{Anomaly, Trip, Upset};

/// A run of so many turns holds at most one anomaly.
const SHIFT_TURNS: i64 = 8;
/// An anomalous trip may overrun, so it takes up its own turn and the next two.
const ODD_TURNS: i64 = 3;
const STUCK_S: (f64, f64) = (60.0, 900.0);
const HEADWAY_MS: Millis = 1_800;
/// How long it takes to get between a parking bay and the road.
const YARD_S: f64 = 25.0;
const BAY_M: f64 = 9.0;
/// How far from a customer's door a vehicle may park.
const KERB_M: f64 = 70.0;
/// Prime to every power of ten, so that multiplying by it shuffles the vehicles' numbers.
const SHUFFLE: u64 = 7_654_321;

pub struct Depot {
    pub plan: DepotPlan,
    roads: Arc<dyn Roads>,
    pairs: Vec<Pair>,
    upsets: Upsets,
    /// Each vehicle's pair, and its rank among that pair's vehicles.
    members: Vec<(u8, u8)>,
    /// Half the side of the depot's yard.
    yard_m: f64,
    name_digits: u32,
    long_ids: bool,
    anomaly_share: f64,
    stuck_share: f64,
    calm_s: Option<u32>,
    calm_until_ms: Millis,
    /// The latest anomaly worked out for some members, with its turn.
    odd_trips: Vec<(usize, i64, Option<OddTrip>)>,
}

/// One vehicle's timetable.
#[derive(Clone, Copy)]
struct Driver {
    pair: usize,
    dice: Dice,
    /// When its turn 0 starts.
    origin_ms: Millis,
    turn_ms: Millis,
    in_platoon: bool,
}

impl Driver {
    fn turn_at(&self, time_ms: Millis) -> i64 {
        (time_ms - self.origin_ms).div_euclid(self.turn_ms)
    }

    fn start_of(&self, turn: i64) -> Millis {
        self.origin_ms + turn * self.turn_ms
    }
}

impl Depot {
    pub fn new(plan: DepotPlan, roads: Arc<dyn Roads>, recipe: &Recipe) -> Self {
        let (site, pair_dice) = (roads.site(plan.dice.about("site")), plan.dice.about("pair"));
        let pair = |n| Pair::new(&*roads, site, recipe, pair_dice.branch(n));
        let ranks = |(pair, &size)| (0..size as u8).map(move |rank| (pair, rank));
        let pairs: Vec<_> = (0..plan.pair_vehicles.len() as u64).map(pair).collect();
        Self {
            upsets: Upsets::new(&*roads, &pairs, recipe, plan.dice.about("upset")),
            pairs,
            members: (0..).zip(&plan.pair_vehicles).flat_map(ranks).collect(),
            yard_m: BAY_M / 2.0 * (plan.vehicles() as f64).sqrt(),
            name_digits: (recipe.vehicles.max(1).ilog10() + 1).max(7),
            long_ids: recipe.long_ids,
            anomaly_share: recipe.anomaly_share,
            stuck_share: recipe.stuck_share,
            calm_s: recipe.calm_s,
            calm_until_ms: Millis::MIN,
            odd_trips: Vec::new(),
            plan,
            roads,
        }
    }

    /// Says when the run starts, which is when its calm spell does.
    pub fn starting_at(self, start_ms: Millis) -> Self {
        let calm_until_ms = self.calm_s.map(|calm_s| start_ms + Millis::from(calm_s) * 1_000);
        Self { calm_until_ms: calm_until_ms.unwrap_or(Millis::MIN), ..self }
    }

    /// Numbers are shuffled, so that the order of IDs says nothing about places.
    #[inline]
    fn name(&self, member: usize) -> Name {
        let number = u64::from(self.plan.first_vehicle) + member as u64;
        let shuffled = number * SHUFFLE % 10u64.pow(self.name_digits);
        let name = Name::default().with(b'v', shuffled as u32, self.name_digits);
        if self.long_ids { name.lengthened(number) } else { name }
    }

    #[inline]
    fn driver(&self, member: usize) -> Driver {
        let (pair, rank) = (usize::from(self.members[member].0), self.members[member].1);
        let Pair { turn_ms, platoon, .. } = self.pairs[pair];
        let in_platoon = usize::from(rank) < platoon;
        let behind = if in_platoon { rank } else { 0 };
        let mut dice = self.plan.dice.branch(1_000 + (member - usize::from(behind)) as u64);
        let phase_ms = dice.below((SHIFT_TURNS * turn_ms) as usize) as Millis;
        let origin_ms = phase_ms + Millis::from(behind) * HEADWAY_MS;
        Driver { pair, dice, origin_ms, turn_ms, in_platoon }
    }

    /// The turn of the anomalous trip that takes up this turn, if one does.
    #[inline]
    fn odd_turn(&self, driver: &Driver, turn: i64) -> Option<i64> {
        let shift = turn.div_euclid(SHIFT_TURNS);
        let mut dice = driver.dice.branch(!shift as u64);
        if driver.in_platoon || !dice.chance(self.anomaly_share * SHIFT_TURNS as f64) {
            return None;
        }
        let odd = shift * SHIFT_TURNS + dice.below((SHIFT_TURNS - ODD_TURNS + 1) as usize) as i64;
        let planted = driver.start_of(odd) >= self.calm_until_ms;
        (planted && (odd..odd + ODD_TURNS).contains(&turn)).then_some(odd)
    }

    /// The anomalous trip that takes up this turn, with its own turn.
    #[inline]
    fn odd_trip(&mut self, member: usize, driver: &Driver, turn: i64) -> Option<(i64, &OddTrip)> {
        let turn = self.odd_turn(driver, turn)?;
        let known = self.odd_trips.iter().position(|odd| (odd.0, odd.1) == (member, turn));
        let index = known.unwrap_or_else(|| {
            let pair = &self.pairs[driver.pair];
            let run = pair.run(driver.dice, turn);
            let ground = Ground { roads: &*self.roads, pair, pairs: &self.pairs, run };
            let room_s = (ODD_TURNS * pair.turn_ms) as f64 / 1_000.0 - run.departure_s - STOP_S_MIN;
            let trip = ground.plant(driver.dice.about("anomaly").branch(turn as u64));
            self.odd_trips.retain(|odd| odd.0 != member);
            self.odd_trips.push((
                member,
                turn,
                trip.filter(|trip| trip.path.duration_s() < room_s),
            ));
            self.odd_trips.len() - 1
        });
        Some((turn, self.odd_trips[index].2.as_ref()?))
    }

    /// A trip with no anomaly, and its outward path.
    #[inline]
    fn normal_trip(&self, driver: &Driver, turn: i64) -> (Run, Cow<'_, Path>, Option<Upset>) {
        let pair = &self.pairs[driver.pair];
        let mut run = pair.run(driver.dice, turn);
        let (path, upset) = self.upsets.apply((driver.pair, pair), &mut run, driver.start_of(turn));
        (run, pair.as_lit(path, &run), upset)
    }

    /// When in a turn the tracker is stuck. That may start in the yard, and last into the next stop.
    fn stuck_ms(&self, driver: &Driver, turn: i64) -> Option<[Millis; 2]> {
        let mut dice = driver.dice.about("stuck").branch(turn as u64);
        if driver.in_platoon
            || !dice.chance(self.stuck_share)
            || self.odd_turn(driver, turn).is_some()
        {
            return None;
        }
        let (run, path, _) = self.normal_trip(driver, turn);
        let onset_s = dice.between(0.0, run.departure_s + path.duration_s());
        let from_ms = driver.start_of(turn) + (onset_s * 1e3) as Millis;
        let until_ms = from_ms + (dice.between(STUCK_S.0, STUCK_S.1) * 1e3) as Millis;
        Some([from_ms, until_ms.min(driver.start_of(turn + 1))])
    }

    /// Moves a vehicle that is at or near an end of its trip towards its parking bay there.
    #[inline]
    fn parked(
        &self,
        member: usize,
        run: &Run,
        on_road: Point,
        [gone_s, left_s]: [f64; 2],
    ) -> Point {
        let share = (1.0 - gone_s.min(left_s) / YARD_S).min(1.0);
        if share <= 0.0 {
            return on_road;
        }
        let at_depot = (gone_s < left_s) != run.homeward;
        let yard_m = share * if at_depot { self.yard_m } else { KERB_M };
        let mut dice = self.plan.dice.branch(!(member as u64));
        moved(on_road, [dice.between(-yard_m, yard_m), dice.between(-yard_m, yard_m)])
    }

    /// The trips that overlap a span of time: those with an anomaly, or all of them.
    pub fn trips(mut self, span_ms: Range<Millis>, all: bool) -> Vec<Trip> {
        let mut trips = Vec::new();
        for member in 0..self.members.len() {
            let driver = self.driver(member);
            for turn in driver.turn_at(span_ms.start) - ODD_TURNS..=driver.turn_at(span_ms.end) {
                if all || self.odd_turn(&driver, turn).is_some() {
                    trips.extend(self.trip(member, &driver, turn));
                }
            }
        }
        trips.retain(|trip| trip.until_ms > span_ms.start && trip.from_ms < span_ms.end);
        trips.retain(|trip| all || trip.anomaly.is_some());
        trips
    }

    fn trip(&mut self, member: usize, driver: &Driver, turn: i64) -> Option<Trip> {
        let (run, path, upset) = self.normal_trip(driver, turn);
        let to = path.at(if run.homeward { 0.0 } else { f64::INFINITY });
        let normal_s = path.duration_s() * run.stretch;
        let at_ms =
            |after_s: f64| driver.start_of(turn) + ((run.departure_s + after_s) * 1e3) as i64;
        let (duration_s, anomaly) = match self.odd_trip(member, driver, turn) {
            Some((odd_turn, _)) if odd_turn != turn => return None,
            Some((_, &OddTrip { kind, ref path, from_s, until_s })) => {
                let anomaly = Anomaly { kind, from_ms: at_ms(from_s), until_ms: at_ms(until_s) };
                (path.duration_s(), Some(anomaly))
            }
            None => (normal_s, None),
        };
        let depot = format!("depot-{}", self.plan.number);
        let customer = format!("customer-{}-{}", self.plan.number, driver.pair);
        let (origin, destination) =
            if run.homeward { (customer, depot) } else { (depot, customer) };
        Some(Trip {
            vehicle: self.name(member).to_string(),
            origin,
            destination,
            to: [to.lat(), to.lon()],
            path: run.path,
            from_ms: at_ms(0.0),
            until_ms: at_ms(duration_s),
            anomaly,
            upset: upset.filter(|_| anomaly.is_none()),
            stuck_ms: self.stuck_ms(driver, turn),
        })
    }
}

impl Mover for Depot {
    fn taken_ms(&mut self, member: usize, time_ms: Millis) -> Millis {
        if self.stuck_share == 0.0 {
            return time_ms;
        }
        let driver = self.driver(member);
        match self.stuck_ms(&driver, driver.turn_at(time_ms)) {
            Some([from_ms, until_ms]) if (from_ms..until_ms).contains(&time_ms) => from_ms,
            _ => time_ms,
        }
    }

    fn locate(&mut self, member: usize, time_ms: Millis) -> Option<(Name, Point)> {
        let driver = self.driver(member);
        let turn = driver.turn_at(time_ms);
        let gone_s =
            |turn, run: &Run| (time_ms - driver.start_of(turn)) as f64 / 1_000.0 - run.departure_s;
        let odd_turn = self.odd_trip(member, &driver, turn).map(|(turn, _)| turn);
        let (run, gone_s, on_road, duration_s) = match odd_turn {
            Some(odd_turn) => {
                let run = self.pairs[driver.pair].run(driver.dice, odd_turn);
                let (gone_s, path) =
                    (gone_s(odd_turn, &run), &self.odd_trip(member, &driver, turn)?.1.path);
                (run, gone_s, path.at(gone_s), path.duration_s())
            }
            None => {
                let (run, path, _) = self.normal_trip(&driver, turn);
                let (gone_s, usual_s) = (gone_s(turn, &run), path.duration_s());
                let along_s = run.progress_s(gone_s, usual_s);
                let point = path.at(if run.homeward { usual_s - along_s } else { along_s });
                (run, gone_s, point, usual_s * run.stretch)
            }
        };
        Some((self.name(member), self.parked(member, &run, on_road, [gone_s, duration_s - gone_s])))
    }
}
