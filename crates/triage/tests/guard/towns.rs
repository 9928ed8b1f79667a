//! Tails in a town's dense traffic. `TOWN_SEEDS=3..9` scores other towns, and `--nocapture` prints the scores.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::{Settings, Vehicle};
use convoy_triage::{Entry, Reason, followers_named};
use rand::prelude::*;

use super::stage::{Orders, Story, Way, in_words, way};
use super::{stairs, watched};

const LENGTH_S: i32 = 1_200;
const TRUCKS: usize = 200;
/// With these, about 100 vehicles drive in each square kilometre.
const STRANGERS: usize = 2_500;
const SIDE_M: i32 = 5_400;

/// A crossing, counted in blocks.
type Node = [i32; 2];

struct Town {
    random: StdRng,
    block_m: i32,
    /// How far a crossing may be off the grid.
    askew_m: i32,
}

impl Town {
    /// The crossings after one, with a turn every two to five blocks.
    fn route(&mut self, mut at: Node, mut step: Node) -> Vec<Node> {
        let (mut route, side) = (Vec::new(), SIDE_M / self.block_m);
        while route.len() < 200 {
            for _ in 0..self.random.random_range(2..=5) {
                at = [at[0] + step[0], at[1] + step[1]];
                route.push(at);
            }
            step = if self.random.random() { [-step[1], step[0]] } else { [step[1], -step[0]] };
            if (0..2).any(|it| (2 * at[it] - side) * step[it] > side - 4) {
                step = step.map(|it| -it);
            }
        }
        route
    }

    fn any_route(&mut self) -> Vec<Node> {
        let at = [(); 2].map(|()| self.random.random_range(0..SIDE_M / self.block_m));
        let step = *[[1, 0], [0, 1], [-1, 0], [0, -1]].choose(&mut self.random).unwrap();
        self.route(at, step)
    }

    /// When a vehicle reaches and leaves each crossing, at 25 to 55 km/h and with red lights.
    fn times(&mut self, count: usize) -> Vec<[i32; 2]> {
        let (mps, mut s) = (self.random.random_range(8.0..14.0), 0);
        Vec::from_iter((0..count).map(|_| {
            s += (f64::from(self.block_m) / mps * self.random.random_range(0.9..1.15)) as i32;
            let came_s = s;
            s += if self.random.random_bool(0.15) { self.random.random_range(5..40) } else { 0 };
            [came_s, s]
        }))
    }

    fn drive(&self, stops: impl IntoIterator<Item = (Node, [i32; 2])>) -> Way {
        let marks = |([x, y], times): (Node, [i32; 2])| {
            let askew_m = |a: i32, b: i32| {
                (a * a * 31 + a * b * 17 + b * b * 7 + 5 * b).rem_euclid(2 * self.askew_m + 1)
            };
            times.map(|s| (s, x * self.block_m + askew_m(x, y), y * self.block_m + askew_m(y, x)))
        };
        way(&Vec::from_iter(stops.into_iter().flat_map(marks)))
    }

    /// A truck, and a car that comes from another street, shares so many turns, and goes straight on at the next.
    fn pair(&mut self, shared: usize) -> [Way; 2] {
        let route = self.any_route();
        let times = self.times(route.len());
        let step = |to: usize| [0, 1].map(|it| route[to][it] - route[to - 1][it]);
        let turns = Vec::from_iter((1..route.len() - 1).filter(|it| step(*it) != step(it + 1)));
        let (first, last) = (turns[1], turns[shared + 2]);
        let mut lag_s = self.random.random_range(5..40);
        let mut car = Vec::from_iter((first..=last).map(|it| {
            lag_s = (lag_s + self.random.random_range(-2..=2)).clamp(4, 40);
            (route[it], times[it].map(|s| s + lag_s))
        }));
        let (came_s, left_s) = (car[0].1[0], car[car.len() - 1].1[1]);
        let before = self.route(route[first], step(first + 1).map(|it| -it));
        for (node, [from_s, until_s]) in before.into_iter().zip(self.times(50)) {
            car.insert(0, (node, [came_s - until_s, came_s - from_s]));
        }
        let after = self.route(route[last], step(last)).into_iter().zip(self.times(200));
        car.extend(after.map(|(node, times)| (node, times.map(|s| left_s + s))));
        [self.drive(route.into_iter().zip(times)), self.drive(car)]
    }
}

/// How many tails of eight turns are named, how many cars that share one to three, and how many strangers.
fn score(seed: u64, is_late: bool) -> [usize; 3] {
    let (block_m, askew_m) = [(120, 10), (80, 0), (200, 30)][seed as usize % 3];
    let mut town = Town { random: StdRng::seed_from_u64(seed), block_m, askew_m };
    let shared = |truck: usize| if truck.is_multiple_of(2) { 8 } else { 1 + truck % 3 };
    let (mut ways, cars): (Vec<_>, Vec<_>) =
        (0..TRUCKS).map(|it| <(Way, Way)>::from(town.pair(shared(it)))).unzip();
    ways.extend(cars);
    for _ in 0..STRANGERS {
        let stops = town.any_route().into_iter().zip(town.times(200));
        ways.push(town.drive(stops));
    }
    let name = |number: usize| Vehicle::from(format!("v{number}"));
    let orders = Orders { colleagues: (1..TRUCKS).map(name).collect(), ..watched() };
    let story = Story::new(LENGTH_S.into(), ways.remove(0), orders).with(ways);
    let (mut local, mut named) = (story.record(seed, is_late), BTreeMap::<_, BTreeSet<_>>::new());
    for entry in
        (0..LENGTH_S / 10).flat_map(|_| local.take(Settings::default(), story.rules.clone(), &[]))
    {
        named.entry(entry.assessment.incident.vehicle.clone()).or_default().extend(tails(&entry));
    }
    let mut score = [0; 3];
    for truck in 0..TRUCKS {
        let mut named = named.remove(&name(truck)).unwrap_or_default();
        score[truck % 2] += usize::from(named.remove(&name(TRUCKS + truck)));
        score[2] += named.len();
    }
    score
}

fn tails(entry: &Entry) -> Vec<Vehicle> {
    let names = |(reason, _): &(Reason, u32)| match reason {
        Reason::Breach(words) => followers_named(words),
        _ => Vec::new(),
    };
    entry.assessment.reasons.iter().flat_map(names).collect()
}

#[test]
fn tails_are_told_from_a_towns_other_traffic() {
    let seeds = std::env::var("TOWN_SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let shares = [false, true].map(|is_late| {
        let scores = Vec::from_iter(seeds.clone().map(|it| score(it, is_late)));
        let sums = [0, 1, 2].map(|kind| scores.iter().map(|it| it[kind]).sum::<usize>());
        println!("late: {is_late}; tails, fellow travellers and strangers: {sums:?} {scores:?}");
        sums.map(|it| it as f64 / (scores.len() * TRUCKS / 2) as f64)
    });
    for [tails, fellows, strangers] in shares {
        assert!(tails >= 0.92 && fellows <= 0.02 && strangers / 2.0 <= 0.02, "{shares:?}");
    }
}

#[test]
fn a_second_tail_has_its_own_alert_and_each_ends_when_its_follower_has_gone() {
    let [truck, second] = [0, 25].map(|lag_s| stairs(24, lag_s, (1_500 + lag_s, 11_000, 9_600)));
    let first = stairs(18, 12, (2_000, 20_000, 7_200));
    let story = Story::new(1_450, truck, watched()).with([first, super::off(0, 520, second)]);
    for (seed, is_late) in (0..20).flat_map(|it| [(it, false), (it, true)]) {
        let entries = story.play(seed, is_late);
        assert_eq!(in_words(&entries), "tail tail /tail", "{seed} {is_late}");
        let raised = entries.iter().filter(|it| it.raised.is_some());
        assert_eq!(Vec::from_iter(raised.flat_map(tails)), ["v1", "v2"]);
    }
}

#[test]
fn a_car_that_drives_ahead_is_no_tail() {
    for lead_s in [5, 15] {
        let [truck, car] = [lead_s, 0].map(|lag_s| stairs(12, lag_s, (1_500, 16_000, 4_800)));
        Story::new(900, truck, watched()).with([car]).gives("");
    }
}
