//! Times triage with each documented limit, and the likely pairs, at a tenth and in full.
//! `journal/triage-at-the-limits.md` has the results.
//!
//! `LIMITS=zone cargo test --release -p convoy-dispatch limits_bench -- --ignored --nocapture` runs
//! the cases with that word.

use std::collections::BTreeMap;
use std::f64::consts::TAU;
use std::sync::Arc;
use std::time::Instant;

use convoy_core::evidence::Recording;
use convoy_core::{
    Event, Fix, GroupChange, GroupEvent, GroupId, Kind, Millis, Point, Settings, Vehicle,
};
use convoy_triage::{Corridor, Input, Intake, Machine, Plan, Seed};
use rand::prelude::*;

use super::Rules;
use super::assignments::Assignments;
use super::plans::Assignment;
use super::shape::{GeoJson, Shape};
use super::tenant_plans::Author;
use crate::store;
use crate::tags::Tags;

const SLICES: i64 = 12;

fn place(at_m: [f64; 2]) -> Point {
    Point::from_degrees(50.0, 8.0).moved_m(at_m)
}

fn circle([east, north]: [f64; 2], radius_m: f64, corners: usize) -> Vec<Point> {
    let turns = (0..corners - 1).chain([0]).map(|it| TAU * it as f64 / (corners - 1) as f64);
    turns.map(|it| place([east + radius_m * it.cos(), north + radius_m * it.sin()])).collect()
}

struct Load {
    /// Each is watched, and goes round a block somewhere in a square.
    trucks: usize,
    every_ms: Millis,
    side_m: f64,
    block_m: f64,
    /// How far every other fix is thrown.
    jump_m: f64,
    id_bytes: usize,
    zones: BTreeMap<String, Shape>,
    are_zones_of_risk: bool,
    plans: Vec<Assignment>,
    /// Whether all the trucks are one group.
    is_crowd: bool,
}

fn fleet(trucks: usize, every_ms: Millis, side_m: f64) -> Load {
    let (zones, plans, are_zones_of_risk, is_crowd) = Default::default();
    let (block_m, jump_m, id_bytes) = (600.0, 0.0, 8);
    Load {
        trucks,
        every_ms,
        side_m,
        block_m,
        jump_m,
        id_bytes,
        zones,
        are_zones_of_risk,
        plans,
        is_crowd,
    }
}

impl Load {
    fn name(&self, number: usize) -> Vehicle {
        format!("{number:0width$}", width = self.id_bytes).into()
    }

    /// Round zones of so many positions, all over the square. A single one is in its middle.
    fn zones(mut self, count: usize, radius_m: f64, corners: usize) -> Self {
        let mut random = StdRng::seed_from_u64(1);
        for number in 0..count {
            let parts = if count == 1 { [0.5; 2] } else { random.random() };
            let ring = circle(parts.map(|it| it * self.side_m), radius_m, corners);
            let coordinates = vec![ring.iter().map(|it| vec![it.lon(), it.lat()]).collect()];
            let shape = GeoJson::Polygon { coordinates }.try_into().unwrap();
            self.zones.insert(format!("zone-{number}"), shape);
        }
        self
    }

    fn of_risk(self) -> Self {
        Self { are_zones_of_risk: true, ..self }
    }

    /// Each plan names the next so many trucks.
    fn plans(
        mut self,
        count: usize,
        each: usize,
        author: Author,
        fill: impl Fn(&mut Plan),
    ) -> Self {
        for number in 0..count {
            let vehicles = (0..each).map(|it| self.name((number * each + it) % self.trucks));
            let mut plan = Plan { span_ms: 0..Millis::MAX, ..Plan::default() };
            fill(&mut plan);
            let (vehicles, note) = (vehicles.collect(), String::new());
            self.plans.push(Assignment { vehicles, tag: None, note, plan, author });
        }
        self
    }

    fn secured(self) -> Self {
        let (count, zones) = (self.trucks / 100, Vec::from_iter(self.zones.keys().cloned()));
        self.plans(count, 100, Author::Service, |it| it.secure_zones = zones.clone())
    }

    fn routed(self, count: usize, each: usize, author: Author, line: Vec<Point>) -> Self {
        self.plans(count, each, author, |it| it.corridor = Some(Corridor::new(&line, 1_000)))
    }

    fn fixes(&self) -> Recording {
        let (mut fixes, mut random) = (Recording::default(), StdRng::seed_from_u64(0));
        for number in 0..self.trucks {
            let corner =
                random.random::<[f64; 2]>().map(|it| (it * self.side_m / 200.0).floor() * 200.0);
            let (first_ms, start_m) =
                (random.random_range(0..self.every_ms), random.random_range(0.0..1e4));
            let times_ms = (first_ms..10_000 * SLICES + 45_000).step_by(self.every_ms as usize);
            let fix = |(count, ms): (usize, Millis)| {
                let way_m = (start_m + ms as f64 / 100.0) % (4.0 * self.block_m);
                let leg = |it: f64| (way_m - it * self.block_m).clamp(0.0, self.block_m);
                let at_m = [corner[0] + leg(0.0) - leg(2.0), corner[1] + leg(1.0) - leg(3.0)];
                let jump_m = self.jump_m * (count % 2) as f64;
                (
                    Fix::new(
                        ms,
                        place(at_m.map(|it| it + jump_m + random.random_range(-3.0..3.0))),
                    ),
                    ms,
                )
            };
            fixes.add(self.name(number).as_bytes(), times_ms.enumerate().map(fix));
        }
        fixes
    }

    fn rules(&self) -> Rules {
        let rows =
            String::from_iter((0..self.trucks).map(|it| format!("{},true\n", self.name(it))));
        let mut rules = Rules::new(1, self.zones.clone(), Vec::new());
        rules.tags = Tags::from_csv(&format!("vehicle,watched\n{rows}")).into();
        let plans = self.plans.iter().enumerate().map(|(name, it)| (name.to_string(), it.clone()));
        rules.plans = Assignments::unchanging(plans);
        rules
            .weights
            .risk_zones
            .extend(self.zones.keys().filter(|_| self.are_zones_of_risk).cloned());
        rules
    }

    fn crowd(&self) -> Event {
        let vehicles = Vec::from_iter((0..self.trucks).map(|it| self.name(it)));
        let id = GroupId { born: 1, vehicle: self.name(0) };
        let change = GroupChange::Started { vehicles, from: Vec::new(), suspect: false };
        let (kind, size, place) = (Kind::Crowd, self.trucks as u32, place([0.0; 2]));
        Event::Group(GroupEvent { id, kind, size, place, change })
    }

    /// The worst slice's seconds on the coordinator and on the shards, and the MiB of the largest answer and of the state.
    fn run(&self) -> [f64; 4] {
        let (settings, fixes, rules) = (Settings::default(), self.fixes(), Arc::new(self.rules()));
        let mut machine = Machine::new(&settings, -1, Default::default(), Seed::default());
        let mib = |bytes: Vec<u8>| bytes.len() as f64 / f64::from(1 << 20);
        let mut worst = [0.0_f64; 4];
        for slice in 0..SLICES {
            let events = Vec::from_iter((self.is_crowd && slice == 1).then(|| self.crowd()));
            let input =
                Input { events: &events, settings, rules: rules.clone(), intake: Intake::Open };
            let (began, mut answering_s) = (Instant::now(), 0.0);
            (machine, _) = machine.run(input, |ask| {
                let began = Instant::now();
                let evidence = fixes.answer(&settings, ask);
                worst[2] = worst[2].max(mib(store::to_bytes(&evidence)));
                answering_s += began.elapsed().as_secs_f64();
                evidence
            });
            worst[0] = worst[0].max(began.elapsed().as_secs_f64() - answering_s);
            worst[1] = worst[1].max(answering_s);
        }
        worst[3] = mib(store::to_bytes(&machine.save(true)));
        worst
    }
}

/// Each is given 1 or 10, by which it multiplies the number that its name begins with.
type Case = (&'static str, fn(usize) -> Load);

const CASES: [Case; 17] = [
    ("100,000 watched, a fix in 8 s", |n| fleet(10_000 * n, 8_000, 6e5)),
    ("100,000 watched, 2.5 fixes a second", |n| fleet(10_000 * n, 400, 6e5)),
    ("100,000 watched, IDs of 128 bytes, in one group", |n| Load {
        id_bytes: 128,
        is_crowd: true,
        ..fleet(10_000 * n, 8_000, 6e5)
    }),
    ("40,000 watched in 2 km", |n| fleet(4_000 * n, 10_000, 2e3)),
    ("100,000 watched in 30 km", |n| fleet(10_000 * n, 8_000, 3e4)),
    ("1,000 fixes a second, 100 trucks in a zone of 10,000", |n| {
        fleet(100, 10 / n as Millis, 4e3).zones(1, 2e3, 10_000).secured()
    }),
    ("10,000 positions in the secure zone of 100,000 trucks", |n| {
        fleet(100_000, 8_000, 3e5).zones(1, 2e5, 1_000 * n).secured()
    }),
    ("10,000 positions in a risk zone among 100,000 trucks", |n| {
        fleet(100_000, 8_000, 3e5).zones(1, 1e5, 1_000 * n).of_risk()
    }),
    ("40,000 at a fix a second, in a port's secure zone of 10,000", |n| {
        fleet(4_000 * n, 1_000, 2e3).zones(1, 1.5e3, 10_000).secured()
    }),
    ("10,000 risk zones of 50, among 100,000 trucks", |n| {
        fleet(100_000, 8_000, 6e5).zones(1_000 * n, 500.0, 50).of_risk()
    }),
    ("100 secure zones in the plans of 100,000 trucks", |n| {
        fleet(100_000, 8_000, 6e5).zones(10 * n, 500.0, 5_000).secured()
    }),
    ("10,000 plans of 10 trucks and 50 positions", |n| {
        fleet(10_000 * n, 8_000, 6e4).routed(
            1_000 * n,
            10,
            Author::Service,
            circle([3e4; 2], 2e4, 50),
        )
    }),
    ("10,000 positions in the corridor of 100,000 trucks", |n| {
        let corridor = Corridor::new(&circle([3e4; 2], 2e4, 1_000 * n), 1_000);
        let fill = |it: &mut Plan| it.corridor = Some(corridor.clone());
        fleet(100_000, 8_000, 6e4).plans(1_000, 100, Author::Service, fill)
    }),
    ("25,000 positions of a tenant, wound just round its 100 fast trucks", |n| {
        let line = circle([5.0; 2], 530.0, 250).repeat(5 * n);
        Load { block_m: 10.0, ..fleet(100, 100, 1.0) }.routed(2, 100, Author::Tenant, line)
    }),
    ("200 plans of a tenant, for each of its 10 fast trucks", |n| {
        fleet(10, 100, 1e3).routed(20 * n, 10, Author::Tenant, circle([0.0; 2], 5e3, 125))
    }),
    ("2,000 of a tenant that jump 400 km, among 10,000 risk zones", |n| {
        Load { jump_m: 4e5, ..fleet(200 * n, 400, 2e5) }.zones(10_000, 500.0, 50).of_risk()
    }),
    ("2,000 fast trucks of a tenant on one block", |n| fleet(200 * n, 400, 1.0)),
];

#[test]
#[ignore = "a benchmark"]
fn each_limit_at_a_tenth_and_in_full() {
    let word = std::env::var("LIMITS").unwrap_or_default();
    println!("| case | coordinator, s | shards, s | answer, MiB | state, MiB |");
    for (name, load) in CASES.iter().filter(|it| it.0.contains(&word)) {
        let [tenth, full] = [1, 10].map(|it| load(it).run());
        let cells = tenth.iter().zip(full).map(|(tenth, full)| format!(" {tenth:.2}; {full:.2} |"));
        println!("| {name} |{}", String::from_iter(cells));
    }
}
