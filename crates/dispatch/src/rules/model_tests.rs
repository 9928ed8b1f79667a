//! Trucks drive through zones while people change every kind of rule at random. The alerts are those of
//! a plain model that keeps each version whole, however late the fixes are and however far triage lags.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use convoy_api::{Change, TriageFeed};
use convoy_core::{Fix, FixBatch, Millis, Point, Settings, Slice, Vehicle};
use convoy_service::RecordChange;
use convoy_simulation::cluster::Cluster;
use convoy_simulation::{runner, seconds, traffic};
use convoy_triage::{Entry, Local, Machine, Orders, Plan, Rule, Weights, overlap};
use rand::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::mutes::Mute;
use super::plan_form::PlanForm;
use super::plans::Assignment;
use super::redrawing_tests::{lon_at, passed};
use super::shape::Shape;
use super::{Rules, plans, zones};
use crate::input::stamp;
use crate::tags::Tags;
use crate::triage::simulated::{pass, replay, replay_by, start_dispatch};
use crate::triage::weights;
use crate::{Dispatch, store};

const TRUCKS: [&str; 5] = ["t0", "t1", "t2", "t3", "t4"];
const ZONES: [&str; 5] = ["a", "b", "c", "d", "e"];
const LENGTH_S: i64 = 700;

/// They drive east side by side, 1 km apart.
fn place(truck: usize, s: f64) -> Point {
    Point::from_degrees(0.01 * truck as f64, lon_at(s))
}

#[derive(Clone, Debug)]
enum Edit {
    /// The zone that the trucks are in between two seconds.
    Draw(&'static str, [i32; 2]),
    Rename(&'static str, &'static str),
    DeleteZone(&'static str),
    Risk(BTreeSet<String>),
    SavePlan(String, Value),
    DeletePlan(String),
    Tag(&'static str, &'static str, bool),
    /// From long ago, so that only its stamp keeps it from the past.
    Mute(&'static str, bool),
}

#[derive(Clone)]
struct ModelZone {
    name: &'static str,
    seconds: [i32; 2],
    shape: Shape,
    is_deleted: bool,
}

/// All the rules at one time. A zone's ID is its place in the list.
#[derive(Clone, Default)]
struct World {
    zones: Vec<ModelZone>,
    weights: Weights,
    plans: BTreeMap<String, (Assignment, Arc<Plan>)>,
    tags: BTreeMap<&'static str, (&'static str, bool)>,
    muted: BTreeSet<&'static str>,
}

impl World {
    fn id(&self, name: &str) -> Option<usize> {
        self.zones.iter().position(|it| it.name == name && !it.is_deleted)
    }

    fn tags(&self, vehicle: &str) -> convoy_triage::Tags<'static> {
        let (cargo, watched) = self.tags.get(vehicle).copied().unwrap_or_default();
        convoy_triage::Tags { owner: "", cargo, watched }
    }

    fn plans(&self, vehicle: &str) -> impl Iterator<Item = &Arc<Plan>> {
        let is_for = move |it: &Assignment| {
            it.vehicles.iter().any(|it| it == vehicle)
                || it.tag.iter().any(|it| it.picks(self.tags(vehicle)))
        };
        self.plans.values().filter(move |it| is_for(&it.0)).map(|it| &it.1)
    }

    /// One that the cluster would accept.
    fn random_edit(&self, random: &mut StdRng, now_s: i64) -> Edit {
        let (zone, truck) = (*ZONES.choose(random).unwrap(), *TRUCKS.choose(random).unwrap());
        let (plan, cargo) = (format!("p{}", random.random_range(0..3)), ["", "wire", "sand"]);
        let mut some_zones = |share: f64| {
            let drawn = ZONES.into_iter().filter(|it| self.id(it).is_some());
            BTreeSet::from_iter(drawn.filter(|_| random.random_bool(share)).map(String::from))
        };
        let [risky, forbidden, secure, stop] = [0.4, 0.4, 0.2, 0.2].map(&mut some_zones);
        let is_named = |id: usize| {
            let mut plans = self.plans.values().map(|it| &it.1);
            plans.any(|it| {
                [&it.forbidden_zones, &it.secure_zones, &it.stop_zones]
                    .iter()
                    .any(|it| it.contains(&id.to_string()))
            })
        };
        match (random.random_range(0..12), self.id(zone)) {
            (0 | 1, Some(_)) => match ZONES.into_iter().find(|it| self.id(it).is_none()) {
                Some(free) => Edit::Rename(zone, free),
                None => Edit::Risk(risky),
            },
            (2, Some(id)) if !is_named(id) => Edit::DeleteZone(zone),
            (0..=3, _) => {
                let west_s = now_s as i32 + random.random_range(-90..60);
                Edit::Draw(zone, [west_s, west_s + random.random_range(15..200)])
            }
            (4, _) => Edit::Risk(risky),
            (5, _) if self.plans.contains_key(&plan) => Edit::DeletePlan(plan),
            (5..=7, _) => {
                let mut form = json!({
                    "forbidden_zones": forbidden, "secure_zones": &secure - &forbidden,
                    "stop_zones": stop, "from": stamp(0),
                });
                match random.random_range(0..3) {
                    0 => form["tag"] = ["cargo:WIRE", "watched"].choose(random).copied().into(),
                    _ => form["vehicles"] = json!([truck, TRUCKS.choose(random)]),
                }
                if random.random_bool(0.4) {
                    // Along one lane, which it may well leave.
                    let (lane, until_s) = (random.random_range(0..5), random.random_range(0..200));
                    let ends = [0, now_s + until_s].map(|s| place(lane, s as f64 + 1.0));
                    let line = ends.map(|it| [it.lon(), it.lat()]);
                    form["route"] = json!({"type": "LineString", "coordinates": line});
                }
                Edit::SavePlan(plan, form)
            }
            (8, _) => Edit::Mute(truck, !self.muted.contains(truck)),
            _ => Edit::Tag(truck, cargo.choose(random).unwrap(), random.random()),
        }
    }

    fn after(&self, edit: &Edit) -> Self {
        let (mut world, id) = (self.clone(), |name: &String| self.id(name).unwrap().to_string());
        match edit.clone() {
            Edit::Draw(name, seconds) => {
                let zone = ModelZone { name, seconds, shape: passed(seconds), is_deleted: false };
                match self.id(name) {
                    Some(id) => world.zones[id] = zone,
                    None => world.zones.push(zone),
                }
            }
            Edit::Rename(old, new) => world.zones[self.id(old).unwrap()].name = new,
            Edit::DeleteZone(name) => {
                world.zones[self.id(name).unwrap()].is_deleted = true;
                world.weights.risk_zones.remove(&id(&name.into()));
            }
            Edit::Risk(names) => world.weights.risk_zones = names.iter().map(id).collect(),
            Edit::SavePlan(name, form) => {
                let assignment = assignment(&form);
                let mut plan = assignment.plan.clone();
                let lists =
                    [&mut plan.stop_zones, &mut plan.secure_zones, &mut plan.forbidden_zones];
                lists.into_iter().flatten().for_each(|it| *it = id(it));
                world.plans.insert(name, (assignment, plan.into()));
            }
            Edit::DeletePlan(name) => _ = world.plans.remove(&name),
            Edit::Tag(truck, cargo, watched) => _ = world.tags.insert(truck, (cargo, watched)),
            Edit::Mute(truck, true) => _ = world.muted.insert(truck),
            Edit::Mute(truck, false) => _ = world.muted.remove(truck),
        }
        world
    }

    /// Whether a truck is truly in a zone that it must not enter, or off its corridors.
    fn is_broken(&self, rule: Rule, truck: usize, s: i64) -> bool {
        let plans = Vec::from_iter(self.plans(TRUCKS[truck]));
        let is_in = |id: &String| {
            let [west_s, east_s] = self.zones[id.parse::<usize>().unwrap()].seconds;
            (west_s..=east_s).contains(&(s as i32))
        };
        let permitted = || plans.iter().flat_map(|it| it.stop_zones.iter().chain(&it.secure_zones));
        if rule == Rule::Corridor {
            let mut corridors = plans.iter().filter_map(|it| it.corridor.as_ref()).peekable();
            return corridors.peek().is_some()
                && !corridors.any(|it| it.holds(place(truck, s as f64), 1.0))
                && !permitted().any(is_in);
        }
        let is_guarded = self.tags(TRUCKS[truck]).watched || !plans.is_empty();
        let risky = self.weights.risk_zones.iter().filter(|id| !permitted().any(|it| it == *id));
        is_guarded && plans.iter().flat_map(|it| &it.forbidden_zones).chain(risky).any(is_in)
    }
}

fn assignment(form: &Value) -> Assignment {
    PlanForm::deserialize(form).unwrap().try_into().unwrap()
}

/// Every version, each from its stamp on.
#[derive(Clone)]
struct Model(Vec<(Millis, World)>);

impl Model {
    fn new() -> Self {
        Self(vec![(Millis::MIN, World::default())])
    }

    fn latest(&self) -> &World {
        self.world(Millis::MAX)
    }

    fn world(&self, time_ms: Millis) -> &World {
        &self.0.iter().rfind(|it| it.0 <= time_ms).unwrap().1
    }

    /// A version that is replaced in the same instant never holds.
    fn edit(&mut self, edit: &Edit, stamp_ms: Millis) {
        let world = self.latest().after(edit);
        self.0.pop_if(|it| it.0 == stamp_ms);
        self.0.push((stamp_ms, world));
    }

    /// A fix may be borne out by one from before its zone was drawn, or from after it was deleted.
    fn zone(&self, id: &str, time_ms: Millis) -> Option<&ModelZone> {
        let id = id.parse::<usize>().unwrap();
        let versions = self.0.iter().filter_map(|it| Some((it.0, it.1.zones.get(id)?)));
        let mut drawn = versions.filter(|it| !it.1.is_deleted);
        drawn.clone().rfind(|it| it.0 <= time_ms).or_else(|| drawn.next()).map(|it| it.1)
    }
}

impl convoy_triage::Rules for Model {
    fn weights(&self, time_ms: Millis) -> &Weights {
        &self.world(time_ms).weights
    }

    fn risk_zones(&self, _: Range<Millis>) -> BTreeSet<String> {
        self.zones_between(Default::default()).into_iter().collect()
    }

    fn tags(&self, vehicle: &str, time_ms: Millis) -> convoy_triage::Tags<'_> {
        self.world(time_ms).tags(vehicle)
    }

    fn guardable(&self, _: Range<Millis>) -> Vec<Vehicle> {
        TRUCKS.map(Vehicle::from).into()
    }

    fn orders(&self, vehicle: &str, _: Range<Millis>) -> Orders {
        let (mut orders, ends_ms) = (Orders::default(), self.0.iter().skip(1).map(|it| it.0));
        for ((from_ms, world), until_ms) in self.0.iter().zip(ends_ms.chain([Millis::MAX])) {
            let span_ms = *from_ms..until_ms;
            let plans = world.plans(vehicle).map(|it| (overlap(&span_ms, &it.span_ms), it.clone()));
            orders.plans.extend(plans);
            orders.watches.extend(world.tags(vehicle).watched.then_some(span_ms));
        }
        Orders { services_watches: orders.watches.clone(), ..orders }
    }

    fn zones_of(&self, place: Point, time_ms: Millis) -> Vec<String> {
        let ids = ZONES.into_iter().filter_map(|it| Some(self.world(time_ms).id(it)?.to_string()));
        ids.filter(|it| self.zone_holds(it, place, time_ms)).collect()
    }

    fn zone_holds(&self, zone: &str, place: Point, time_ms: Millis) -> bool {
        self.zone(zone, time_ms).is_some_and(|it| it.shape.contains(place))
    }

    fn zone_name<'a>(&'a self, zone: &'a str, time_ms: Millis) -> &'a str {
        self.zone(zone, time_ms).unwrap().name
    }

    fn zone_redrawn_ms(&self, zone: &str, time_ms: Millis) -> Option<Millis> {
        let outline = |time_ms| Some(self.zone(zone, time_ms)?.seconds);
        let mut changes_ms = self.0[1..].iter().map(|it| it.0).filter(|it| *it <= time_ms);
        changes_ms.rfind(|it| outline(it - 1).is_some_and(|old| Some(old) != outline(*it)))
    }

    fn zones_between(&self, _: [Point; 2]) -> Vec<String> {
        (0..self.latest().zones.len()).map(|it| it.to_string()).collect()
    }

    fn mutes_places(&self, _: Point, _: Point, _: Millis) -> bool {
        false
    }

    fn mutes_vehicle(&self, vehicle: &Vehicle, time_ms: Millis) -> bool {
        self.world(time_ms).muted.contains(vehicle.as_str())
    }
}

impl Edit {
    /// What a request for it commits, unless it is a change of tags.
    fn changes(&self, rules: &Rules, now_ms: Millis) -> convoy_service::Result<Vec<RecordChange>> {
        match self {
            Self::Draw(name, seconds) => {
                zones::save(rules, &[((*name).into(), passed(*seconds))].into())
            }
            Self::Rename(old, new) => zones::renaming(rules, old, new),
            Self::DeleteZone(name) => zones::deleting(rules, name),
            Self::Risk(names) => {
                weights::saving(rules, &Weights { risk_zones: names.clone(), ..Weights::default() })
            }
            Self::SavePlan(name, form) => plans::saving(rules, name, assignment(form), now_ms),
            Self::DeletePlan(name) => Ok(vec![store::remove(plans::key(name))]),
            Self::Tag(..) => Ok(rules.tags.editing(&self.file().unwrap())),
            Self::Mute(truck, is_muted) => {
                let until = stamp(if *is_muted { now_ms + 9_000_000 } else { 0 });
                let (id, vehicles) = ((*truck).into(), vec![(*truck).into()]);
                let mute = Mute { id, vehicles, until, ..Mute::default() };
                Ok(vec![store::put(mute.key(), &mute)])
            }
        }
    }

    fn file(&self) -> Option<String> {
        let Self::Tag(truck, cargo, watched) = self else { return None };
        Some(format!("vehicle,cargo,watched\n{truck},{cargo},{watched}\n"))
    }
}

/// Each truck's fixes, which come every 2 to 20 s from some instant on.
fn fixes(random: &mut StdRng, zero_ms: Millis) -> Vec<(&'static str, Fix)> {
    let mut all = Vec::new();
    for (truck, name) in TRUCKS.into_iter().enumerate() {
        let every_ms = *[2_000, 5_000, 10_000, 20_000].choose(random).unwrap();
        for ms in (random.random_range(0..every_ms)..1_000 * LENGTH_S).step_by(every_ms as usize) {
            all.push((name, Fix::new(zero_ms + ms, place(truck, ms as f64 / 1e3))));
        }
    }
    all.sort_by_key(|it| it.1.time_ms);
    all
}

/// What is told of each breach, but for where the truck is at each close, which hangs on its tracker's delay.
fn told(entries: &[Entry]) -> Vec<String> {
    let news = entries.iter().filter(|it| it.raised.is_some() || it.has_ended);
    let tell = |Entry { assessment: it, .. }: &Entry| {
        let ruling = it.ruling.as_ref().unwrap();
        let tags = (ruling.watched, &ruling.cargoes, ruling.muted);
        format!("{} {} {:?} {:?} {tags:?}", it.slice, it.incident, it.silence, it.breach())
    };
    news.map(tell).collect()
}

/// Holds the alerts against the truth: none without a breach, and no breach of a minute without one.
fn check_truth(model: &Model, entries: &[Entry]) {
    for (truck, rule) in (0..TRUCKS.len()).flat_map(|it| [(it, Rule::Entry), (it, Rule::Corridor)])
    {
        let is_broken = |s: i64| model.world(1_000 * s).is_broken(rule, truck, s);
        let mut open_s = BTreeMap::<Slice, Range<i64>>::new();
        for it in entries.iter().map(|it| &it.assessment) {
            if it.incident.vehicle == TRUCKS[truck] && it.incident.subject.rule() == Some(rule) {
                let until_s = if it.is_closed() { 10 * it.slice + 10 } else { LENGTH_S };
                open_s.insert(it.raised, it.silence.unwrap().last_fix_ms / 1_000..until_s);
            }
        }
        for (raised, span_s) in &open_s {
            // A change may be undone within a second.
            let changes_ms = model.0.iter().map(|it| it.0);
            let mut instants_ms = (0..LENGTH_S).map(|s| 1_000 * s).chain(changes_ms);
            let within_ms = 1_000 * (span_s.start - 1)..10_000 * raised + 11_000;
            let is_true = |ms: Millis| model.world(ms).is_broken(rule, truck, ms / 1_000);
            assert!(
                instants_ms.any(|ms| within_ms.contains(&ms) && is_true(ms)),
                "{rule:?} of t{truck} in slice {raised} is invented"
            );
        }
        for s in (60..LENGTH_S - 120).filter(|s| (s - 60..=*s).all(is_broken)) {
            let is_told = open_s.values().any(|it| it.start <= s && s - 60 <= it.end);
            assert!(is_told, "{rule:?} of t{truck} until {s} s is missed");
        }
    }
}

#[test]
fn the_alerts_are_those_of_a_model_that_keeps_every_version() {
    let (settings, mut raised) = (Settings::default(), BTreeMap::<_, usize>::new());
    for seed in 0..std::env::var("GUARD_SEEDS").map_or(40, |it| it.parse().unwrap()) {
        print!("{seed} ");
        let mut random = StdRng::seed_from_u64(seed);
        let (mut model, mut versions) =
            (Model::new(), vec![(Millis::MIN, Arc::<Rules>::default())]);
        let mut now_ms = 0;
        while now_ms < 1_000 * LENGTH_S {
            let edit = model.latest().random_edit(&mut random, now_ms / 1_000);
            let rules = &versions[versions.len() - 1].1;
            versions
                .push((now_ms, rules.after(edit.changes(rules, now_ms).unwrap(), now_ms).into()));
            model.edit(&edit, now_ms);
            now_ms += [0, 1, 5_000, random.random_range(0..25_000)].choose(&mut random).unwrap();
        }
        let (model, fixes) = (Arc::new(model), fixes(&mut random, 0));
        let [mut prompt, mut late, mut real] = [(); 3].map(|()| Local::new(&settings, -1));
        for (truck, fix) in fixes {
            prompt.fixes.add(truck.as_bytes(), [(fix, fix.time_ms)]);
            let row = [(fix, fix.time_ms + random.random_range(0..settings.lateness_ms))];
            late.fixes.add(truck.as_bytes(), row);
            real.fixes.add(truck.as_bytes(), row);
        }
        let (mut all, mut read_ms) = ([(); 3].map(|()| Vec::new()), 0);
        for slice in 0..LENGTH_S / 10 - 6 {
            all[0].extend(prompt.take(settings, model.clone(), &[]));
            all[1].extend(late.take(settings, model.clone(), &[]));
            let lag_ms = if random.random_bool(0.1) { random.random_range(0..300_000) } else { 0 };
            read_ms = read_ms.max(settings.close_of(slice) + lag_ms);
            let rules = &versions.iter().rfind(|it| it.0 <= read_ms).unwrap().1;
            let rules = rules.forgetting(crate::triage::rules_needed_ms(&settings, slice));
            all[2].extend(real.take(settings, Arc::new(rules), &[]));
            *real.machine() = Machine::load([real.machine().save(true)], Default::default());
        }
        let [prompt, late, real] = all;
        real.iter().zip(&late).for_each(|(found, owed)| assert_eq!(found, owed));
        assert_eq!(real.len(), late.len());
        assert_eq!(told(&late), told(&prompt));
        check_truth(&model, &real);
        for entry in real.iter().filter(|it| it.raised.is_some()) {
            *raised.entry(entry.assessment.incident.subject.rule()).or_default() += 1;
        }
    }
    println!("{raised:?}");
    assert!([Rule::Entry, Rule::Exit, Rule::Corridor].iter().all(|it| raised[&Some(*it)] > 20));
}

/// Makes an edit through some node that is up, and gives its stamp.
async fn commit(cluster: &Cluster, edit: &Edit, random: &mut StdRng) -> Millis {
    let node = cluster.node(random.random_range(0..3)).unwrap();
    let (desk, asked_ms) = (Dispatch::new(node.clone()), cluster.now_ms());
    let before = desk.rules.current(&*node).await.unwrap();
    if let Some(file) = edit.file() {
        Tags::post(&desk, &file).await;
    } else {
        let logged = Change::new(None, 0, "edited", "");
        let changes = |rules: &Rules| edit.changes(rules, asked_ms);
        super::change(&desk, logged, |_| String::new(), changes).await.unwrap();
    }
    let after = desk.rules.current(&*node).await.unwrap();
    // One that changes nothing has no stamp.
    let kept = after.past.all().get(before.past.all().len());
    let stamp_ms = kept.map_or(after.present_ms(asked_ms), |it| it.until_ms);
    assert!((asked_ms - 1_000..cluster.now_ms() + 1_000).contains(&stamp_ms));
    stamp_ms
}

#[test]
fn so_are_those_of_a_cluster_whose_coordinators_die_and_of_its_ledger_of_inputs() {
    let seeds = std::env::var("SIM_SEEDS").map_or(3, |it| it.parse().unwrap());
    runner::run_all(0..seeds, async |seed| {
        let (cluster, mut random) = (Cluster::found(seed, 3).await, StdRng::seed_from_u64(seed));
        let mut duties = Vec::from_iter((0..3).map(|index| start_dispatch(&cluster, index)));
        let (settings, first) = (cluster.charter().settings, cluster.charter().first_slice);
        let (zero_ms, mut requests) = (cluster.now_ms(), JoinSet::new());
        for (number, (truck, fix)) in (0..).zip(fixes(&mut random, zero_ms)) {
            let (cluster, due_ms) = (cluster.clone(), fix.time_ms + random.random_range(0..20_000));
            requests.spawn(async move {
                while cluster.now_ms() < due_ms {
                    tokio::time::sleep(seconds(
                        ((due_ms - cluster.now_ms()) as f64 / 2e4).max(0.05),
                    ))
                    .await;
                }
                let mut batch = FixBatch::default();
                batch.push(truck.as_bytes(), &fix).unwrap();
                traffic::deliver(cluster, Arc::default(), batch, number).await;
            });
        }
        let mut model = Model::new();
        for turn in 0.. {
            let now_s = (cluster.now_ms() - zero_ms) / 1_000;
            if now_s > LENGTH_S - 100 {
                break;
            }
            let edit = model.latest().random_edit(&mut random, now_s);
            model.edit(&edit, commit(&cluster, &edit, &mut random).await);
            pass(&cluster, random.random_range(0..10)).await;
            if turn % 30 == 10 {
                // Triage falls behind, and the changes go on.
                duties.iter_mut().for_each(JoinSet::abort_all);
            } else if turn % 30 == 25 {
                let index = cluster.coordinator().unwrap();
                cluster.crash(index);
                pass(&cluster, 5).await;
                cluster.start(index).await;
                cluster.heal().await;
                duties = (0..3).map(|index| start_dispatch(&cluster, index)).collect();
            }
        }
        duties = (0..3).map(|index| start_dispatch(&cluster, index)).collect();
        requests.join_all().await;
        let (node, last) =
            (cluster.node(0).unwrap(), settings.slice_of(zero_ms) + LENGTH_S / 10 - 8);
        let page = Dispatch::new(node.clone()).page(first - 1, last).await.unwrap();
        assert_eq!(page.through, last, "triage has not caught up");
        let found = Vec::from_iter(page.slices.into_values().flat_map(|it| it.entries));
        assert!(told(&found).len() > 4, "{found:?}");
        assert_eq!(found, replay(&*node, last).await);
        assert_eq!(found, replay_by(&*node, last, Some(Arc::new(model))).await);
        drop(duties);
    });
}
