//! Plays one truck's story with some tracker, under rules that may change meanwhile.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use convoy_core::{Fix, Millis, Point, Settings, Slice, Vehicle};
use convoy_triage::{
    Conditions, Cover, Entry, Intake, Local, Machine, Plan, Rules, Tags, Weights, overlap,
};
use rand::prelude::*;

thread_local! {
    /// How often a script has been asked which zones hold a place.
    pub static ZONE_QUESTIONS: Cell<usize> = const { Cell::new(0) };
}

/// Metres east and north at each second, while its tracker is on.
pub type Way = Box<dyn Fn(f64) -> Option<[f64; 2]>>;

pub fn place([east_m, north_m]: [f64; 2]) -> Point {
    Point::from_degrees(north_m / 111_195.0, 9.0 + east_m / 111_195.0)
}

/// Steady travel through marks of a second and a place. It stands before the first and after the last.
pub fn way(marks: &[(i32, i32, i32)]) -> Way {
    let marks = Vec::from_iter(marks.iter().map(|it| [it.0, it.1, it.2].map(f64::from)));
    Box::new(move |s| {
        let next = marks.partition_point(|it| it[0] < s);
        let (from, to) = (marks[next.saturating_sub(1)], marks[next.min(marks.len() - 1)]);
        let part = if from == to { 0.0 } else { (s - from[0]) / (to[0] - from[0]) };
        Some([1, 2].map(|axis| from[axis] + part * (to[axis] - from[axis])))
    })
}

pub fn off(from_s: i32, until_s: i32, way: Way) -> Way {
    Box::new(move |s| way(s).filter(|_| !(f64::from(from_s)..f64::from(until_s)).contains(&s)))
}

/// The sum of twelve even draws is nearly normal.
pub fn normal(random: &mut StdRng) -> f64 {
    (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0
}

/// What dispatchers have said of the truck.
#[derive(Clone, Default)]
pub struct Orders {
    pub is_watched: bool,
    /// Other vehicles that are watched.
    pub colleagues: Vec<Vehicle>,
    pub plan: Option<Plan>,
    /// Other vehicles that have its plans.
    pub sharers: Vec<Vehicle>,
    pub tenants_plan: Option<Plan>,
    /// The service's plan for a tag that its tenant has set.
    pub declared_plan: Option<Plan>,
    /// Each with its western, southern, eastern and northern edge, by name.
    pub zones: Vec<(&'static str, [i32; 4])>,
    pub weights: Weights,
}

impl Orders {
    fn watches(&self, vehicle: &str) -> bool {
        (self.is_watched && vehicle == "v0") || self.colleagues.iter().any(|it| it == vehicle)
    }

    fn zones_between(&self, [low, high]: [Point; 2]) -> impl Iterator<Item = String> {
        let meets = move |[west, south, east, north]: [f64; 4]| {
            let [from, to] = [[west, south], [east, north]].map(place);
            (from.lat_e7 <= high.lat_e7 && low.lat_e7 <= to.lat_e7)
                && (from.lon_e7 <= high.lon_e7 && low.lon_e7 <= to.lon_e7)
        };
        self.zones.iter().filter(move |it| meets(it.1.map(f64::from))).map(|it| it.0.into())
    }
}

/// Each version of the orders, with its time and its plans.
#[derive(Clone, Default)]
pub struct Script(Vec<(Range<Millis>, Orders, Vec<Arc<Plan>>)>);

impl Script {
    fn then(mut self, from_ms: Millis, orders: Orders) -> Self {
        let of_tenant = orders.tenants_plan.clone().map(|it| Plan { is_tenants: true, ..it });
        let declared = orders.declared_plan.clone().map(|it| Plan { is_declared: true, ..it });
        let plans = [orders.plan.clone(), of_tenant, declared].into_iter().flatten().map(Arc::new);
        self.0.iter_mut().for_each(|it| it.0.end = it.0.end.min(from_ms));
        self.0.push((from_ms..Millis::MAX, orders, plans.collect()));
        self
    }

    fn version(&self, time_ms: Millis) -> &Orders {
        &self.0.iter().find(|it| it.0.contains(&time_ms)).unwrap().1
    }

    fn versions(&self) -> impl Iterator<Item = &Orders> {
        self.0.iter().map(|it| &it.1)
    }
}

impl Rules for Script {
    fn weights(&self, time_ms: Millis) -> &Weights {
        &self.version(time_ms).weights
    }

    fn risk_zones(&self, _: Range<Millis>) -> BTreeSet<String> {
        self.versions().flat_map(|it| it.weights.risk_zones.clone()).collect()
    }

    fn tags(&self, vehicle: &str, time_ms: Millis) -> Tags<'_> {
        Tags { watched: self.version(time_ms).watches(vehicle), ..Tags::default() }
    }

    fn guardable(&self, _: Range<Millis>) -> Vec<Vehicle> {
        let others = self.versions().flat_map(|it| it.colleagues.iter().chain(&it.sharers));
        others.cloned().chain(["v0".into()]).collect()
    }

    fn orders(&self, vehicle: &str, _: Range<Millis>) -> convoy_triage::Orders {
        let mut all = convoy_triage::Orders::default();
        for (span_ms, orders, plans) in &self.0 {
            all.watches.extend(orders.watches(vehicle).then(|| span_ms.clone()));
            if vehicle == "v0" || orders.sharers.iter().any(|it| it == vehicle) {
                all.plans
                    .extend(plans.iter().map(|it| (overlap(span_ms, &it.span_ms), it.clone())));
            }
        }
        convoy_triage::Orders { services_watches: all.watches.clone(), ..all }
    }

    fn zones_of(&self, place: Point, time_ms: Millis) -> Vec<String> {
        ZONE_QUESTIONS.set(ZONE_QUESTIONS.get() + 1);
        self.version(time_ms).zones_between([place; 2]).collect()
    }

    fn zone_cover(&self, zone: &str, corners: [Point; 2], time_ms: Millis) -> Cover {
        let (span_ms, orders, _) = self.0.iter().find(|it| it.0.contains(&time_ms)).unwrap();
        let meets = |corners| orders.zones_between(corners).any(|it| it == zone);
        // A zone that is one box holds all between two of its places.
        let is_box = orders.zones.iter().filter(|it| it.0 == zone).count() == 1;
        let holds_all = is_box && corners.iter().all(|it| meets([*it; 2]));
        let holds_all = (holds_all || !meets(corners)).then_some(holds_all);
        Cover { span_ms: span_ms.clone(), holds_all }
    }

    fn mutes_places(&self, _: Point, _: Point, _: Millis) -> bool {
        false
    }

    fn mutes_vehicle(&self, _: &Vehicle, _: Millis) -> bool {
        false
    }

    fn zones_between(&self, corners: [Point; 2]) -> Vec<String> {
        Vec::from_iter(BTreeSet::from_iter(
            self.versions().flat_map(|it| it.zones_between(corners)),
        ))
    }
}

pub struct Story {
    /// The truck's is the first.
    pub ways: Vec<Way>,
    pub rules: Arc<Script>,
    pub length_s: i64,
    /// Where one of the truck's fixes is thrown to.
    pub wild: Option<[f64; 2]>,
    /// From when its tracker repeats one position, and whether it also repeats its speed.
    pub pinned: Option<(f64, bool)>,
    /// The seconds in which the cluster is down.
    pub outage_s: std::ops::Range<i64>,
}

impl Story {
    pub fn new(length_s: i64, truck: Way, orders: Orders) -> Self {
        let (ways, rules) = (vec![truck], Arc::new(Script::default().then(Millis::MIN, orders)));
        Self { ways, rules, length_s, wild: None, pinned: None, outage_s: 0..0 }
    }

    pub fn with(mut self, others: impl IntoIterator<Item = Way>) -> Self {
        self.ways.extend(others);
        self
    }

    pub fn then(self, from_s: i64, later: Orders) -> Self {
        Self { rules: Arc::new(Script::clone(&self.rules).then(1_000 * from_s, later)), ..self }
    }

    /// Each tracker reports every 1 to 30 s, evenly or not, with an error of up to 6 m. A late one's
    /// fixes take up to 45 s, all alike or each its own time.
    pub fn record(&self, seed: u64, is_late: bool) -> Local {
        let (mut local, mut random) =
            (Local::new(&Settings::default(), -1), StdRng::seed_from_u64(seed));
        for (number, way) in self.ways.iter().enumerate() {
            let every_ms = 1_000 * *[1, 2, 3, 5, 10, 15, 20, 30, 30].choose(&mut random).unwrap();
            let early_ms = if random.random() { every_ms / 3 } else { 0 };
            let steady_ms = [random.random_range(0..45_000), 40_000, 45_000].map(Some);
            let delay_ms = steady_ms.get(random.random_range(0..4)).copied().flatten();
            let (noise_m, mut time_ms) =
                (random.random_range(1.0..6.0), random.random_range(0..every_ms));
            let wild_ms = random.random_range(0..1_000 * self.length_s);
            let (mut wild, mut pinned) = (self.wild.filter(|_| number == 0), None::<Fix>);
            while time_ms < 1_000 * self.length_s + 60_000 {
                let s = time_ms as f64 / 1e3;
                let mut error = || noise_m * normal(&mut random);
                let pin = self.pinned.filter(|it| number == 0 && s >= it.0);
                let true_s = pin.map_or(s, |it| it.0);
                if let Some(truth) = way(true_s) {
                    let seen = wild.take_if(|_| time_ms >= wild_ms).unwrap_or(truth);
                    let mut fix = Fix::new(time_ms, place(seen.map(|m| m + error())));
                    let before = way(true_s - 1.0).filter(|_| pin.is_some_and(|it| it.1));
                    fix.speed_cms = before
                        .map(|it| (100.0 * (truth[0] - it[0]).hypot(truth[1] - it[1])) as u16);
                    if pin.is_some() {
                        fix = Fix { time_ms, ..*pinned.get_or_insert(fix) };
                    }
                    let delay_ms = delay_ms.unwrap_or(random.random_range(0..=45_000));
                    let at_ms = time_ms + delay_ms * Millis::from(is_late);
                    if !self.outage_s.contains(&(at_ms / 1_000)) {
                        local.fixes.add(format!("v{number}").as_bytes(), [(fix, at_ms)]);
                    }
                }
                time_ms += every_ms - random.random_range(0..=early_ms);
            }
        }
        local
    }

    pub fn take(&self, local: &mut Local, slice: Slice) -> Vec<Entry> {
        let settings = Settings::default();
        let close_s = settings.close_of(slice) / 1_000;
        let intake = if self.outage_s.contains(&close_s) { Intake::Unknown } else { Intake::Open };
        let conditions = Conditions::open(self.rules.clone());
        local.take_under(settings, Conditions { intake, ..conditions }, &[])
    }

    /// With late fixes, the machine is also made anew after every slice from what it has saved.
    pub fn play(&self, seed: u64, is_late: bool) -> Vec<Entry> {
        let (mut local, mut entries) = (self.record(seed, is_late), Vec::new());
        for slice in 0..self.length_s / 10 {
            entries.extend(self.take(&mut local, slice));
            if is_late {
                let saved = postcard::to_stdvec(&local.machine().save(true)).unwrap();
                let saved = postcard::from_bytes(&saved).unwrap();
                *local.machine() = Machine::load([saved], Default::default());
            }
        }
        entries
    }

    /// The share of trackers that give just these breaches, of the prompt ones and of the late ones.
    pub fn shares(&self, owed: &str) -> [f64; 2] {
        [false, true].map(|is_late| {
            let right = seeds().filter(|it| in_words(&self.play(*it, is_late)) == owed).count();
            right as f64 / seeds().count() as f64
        })
    }

    /// Every tracker gives just these breaches, and in the same slices however late it is.
    #[track_caller]
    pub fn gives(&self, owed: &str) {
        let mut swayed = Vec::new();
        for seed in seeds() {
            let [prompt, late] = [false, true].map(|is_late| self.play(seed, is_late));
            assert_eq!([in_words(&prompt), in_words(&late)], [owed; 2], "seed {seed}");
            swayed.extend((breaches(&prompt) != breaches(&late)).then_some(seed));
        }
        assert_eq!(swayed, [0; 0], "with these seeds, lateness moves an alert");
    }
}

pub fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("GUARD_SEEDS").map_or(60, |it| it.parse().unwrap())
}

/// The rule of each breach that starts, and after a `/` of each that ends, with its slice.
pub fn breaches(entries: &[Entry]) -> Vec<(Slice, String)> {
    let name = |Entry { assessment: it, raised, .. }: &Entry| {
        let mark = if it.is_closed() { "/" } else { raised.as_ref().map(|_| "")? };
        Some((it.slice, format!("{mark}{}", it.incident.subject.rule()?.name())))
    };
    entries.iter().filter_map(name).collect()
}

pub fn in_words(entries: &[Entry]) -> String {
    Vec::from_iter(breaches(entries).into_iter().map(|it| it.1)).join(" ")
}
