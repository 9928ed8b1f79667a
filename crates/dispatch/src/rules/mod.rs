//! Zones, mutes, tags and weights, and the question that they answer: is this incident muted?
//!
//! Every change also swaps one head record. Its version tells a node whether its copy is current,
//! and makes limits and references hold under concurrent changes.

pub mod files;
mod former;
pub mod import;
pub mod mutes;
pub mod old_plans;
mod plan_form;
pub mod plans;
mod records;
#[cfg(test)]
mod redrawing_tests;
mod replaced_plans;
pub mod shape;
mod tenant_plans;
pub mod zones;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use convoy_api::{Change, Lane};
use convoy_core::{Alarms, Millis, Point, Vehicle};
use convoy_service::{Phrase, RecordChange, Result, Service, ServiceError};
use rstar::RTree;
use rstar::primitives::{GeomWithData, Rectangle};

use self::former::Former;
use self::mutes::Mute;
use self::records::{PREFIXES, Records};
use self::shape::Shape;
use crate::tags::former::Past;
use crate::tags::{Tag, Tags};
use crate::{Dispatch, board, store, webhooks};
use convoy_triage::Weights;

pub const HEAD_KEY: &str = "rules";

/// When one zone or vehicle is muted.
#[derive(Clone, Default)]
struct Spans(Vec<Range<Millis>>);

impl Spans {
    fn cover(&self, time_ms: Millis) -> bool {
        self.0.iter().any(|span| span.contains(&time_ms))
    }
}

#[derive(Clone)]
pub struct Zone {
    pub name: String,
    pub shape: Shape,
    muted: Spans,
    /// Its former outlines by their places in the list, oldest first.
    former: Vec<usize>,
}

#[derive(Clone, Default)]
pub struct Rules {
    pub version: u64,
    /// By name.
    pub zones: Vec<Zone>,
    pub mutes: Vec<Mute>,
    pub weights: Weights,
    pub plans: Arc<plans::Assignments>,
    /// They have a head record and a version of their own.
    pub tags: Arc<Tags>,
    /// Each zone that a webhook filters by, and that webhook.
    webhook_zones: BTreeMap<String, String>,
    bounds: Bounds,
    /// Oldest first.
    former: Vec<Former>,
    former_bounds: Bounds,
    /// The places in that list of each zone that has been deleted.
    deleted_zones: HashMap<String, Vec<usize>>,
    muted_vehicles: HashMap<Vehicle, Spans>,
    muted_tags: Vec<(Tag, Range<Millis>)>,
    /// The places in `mutes` of those that name alarms, with the alarms.
    muted_alarms: Vec<(usize, Alarms)>,
    /// What all but the tags were read from.
    records: Arc<Records>,
}

/// Finds shapes by their place in a list.
type Bounds = RTree<GeomWithData<Rectangle<[f64; 2]>, usize>>;

fn bounds_of<'a>(shapes: impl Iterator<Item = &'a Shape>) -> Bounds {
    let boxes = shapes.enumerate().map(|(index, shape)| {
        let [low, high] = shape.bounds.map(planar);
        GeomWithData::new(Rectangle::from_corners(low, high), index)
    });
    RTree::bulk_load(boxes.collect())
}

/// Reads the names of alarms in a plan or a mute.
fn alarms_named(names: &[String]) -> std::result::Result<Alarms, String> {
    names.iter().try_fold(Alarms::NONE, |all, name| {
        let alarm = Alarms::parse(name.as_bytes());
        if alarm.is_empty() || (alarm.contains(Alarms::OTHER) && name != "other") {
            return Err(format!("there is no alarm named {name:?}"));
        }
        Ok(all.union(alarm))
    })
}

fn planar(point: Point) -> [f64; 2] {
    [point.lon(), point.lat()]
}

impl Rules {
    pub fn new(version: u64, shapes: BTreeMap<String, Shape>, mutes: Vec<Mute>) -> Self {
        let mut muted_zones = HashMap::<&str, Spans>::new();
        let mut muted_vehicles = HashMap::<Vehicle, Spans>::new();
        let mut muted_tags = Vec::new();
        for mute in &mutes {
            let span = mute.from.as_millisecond()..mute.until.as_millisecond();
            muted_tags.extend(mute.tag.clone().map(|tag| (tag, span.clone())));
            if let Some(zone) = &mute.zone {
                muted_zones.entry(zone).or_default().0.push(span.clone());
            }
            for vehicle in &mute.vehicles {
                muted_vehicles.entry(vehicle.clone()).or_default().0.push(span.clone());
            }
        }
        let zone = |(name, shape): (String, Shape)| {
            let muted = muted_zones.remove(name.as_str()).unwrap_or_default();
            Zone { name, shape, muted, former: Vec::new() }
        };
        let zones: Vec<Zone> = shapes.into_iter().map(zone).collect();
        let bounds = bounds_of(zones.iter().map(|zone| &zone.shape));
        let named =
            mutes.iter().map(|it| Alarms::parse(it.alarms.join(",").as_bytes())).enumerate();
        let muted_alarms = named.filter(|it| !it.1.is_empty()).collect();
        Self {
            version,
            zones,
            mutes,
            bounds,
            muted_vehicles,
            muted_tags,
            muted_alarms,
            ..Self::default()
        }
    }

    fn with_former(mut self, mut former: Vec<Former>) -> Self {
        former.sort_by_key(|it| it.until_ms);
        for (number, Former { name, until_ms, .. }) in former.iter().enumerate() {
            if let Ok(index) = self.zones.binary_search_by(|zone| zone.name.cmp(name)) {
                let spans = self.zones[index].muted.0.iter_mut();
                spans.for_each(|span| span.start = span.start.max(*until_ms));
                self.zones[index].former.push(number);
            } else {
                self.deleted_zones.entry(name.clone()).or_default().push(number);
            }
        }
        Self { former_bounds: bounds_of(former.iter().map(|it| &it.shape)), former, ..self }
    }

    #[allow(dead_code)]
    pub fn at(&self, time_ms: Millis) -> convoy_triage::At<'_> {
        <dyn convoy_triage::Rules>::at(self, time_ms)
    }

    /// Grows with every change, those to tags included.
    pub fn revision(&self) -> u64 {
        self.version.max(self.tags.version)
    }

    /// Makes a change fail if zones, mutes or webhooks have changed since these rules were read.
    pub fn guard(&self) -> RecordChange {
        store::swap(HEAD_KEY, self.version, &())
    }

    pub fn zone(&self, name: &str) -> Option<&Zone> {
        let index = self.zones.binary_search_by(|zone| zone.name.as_str().cmp(name)).ok()?;
        Some(&self.zones[index])
    }

    fn zones_near(&self, place: Point) -> impl Iterator<Item = &Zone> {
        self.bounds.locate_all_at_point(&planar(place)).map(|found| &self.zones[found.data])
    }

    /// The names of the zones that hold a place, in order.
    pub fn zones_at(&self, place: Point) -> Vec<String> {
        let zones = self.zones_near(place).filter(|zone| zone.shape.contains(place));
        let mut names: Vec<String> = zones.map(|zone| zone.name.clone()).collect();
        names.sort();
        names
    }

    /// Divides a zone's former outlines into those that had ended by some time, and the rest.
    fn divide<'a>(&self, former: &'a [usize], time_ms: Millis) -> (&'a [usize], &'a [usize]) {
        former.split_at(former.partition_point(|it| self.former[*it].until_ms <= time_ms))
    }

    /// Whether a zone held a place, by the outline that it had at the time.
    pub fn zone_held(&self, name: &str, place: Point, time_ms: Millis) -> bool {
        self.zone(name).is_some_and(|zone| {
            let former = self.divide(&zone.former, time_ms).1.first();
            former.map_or(&zone.shape, |it| &self.former[*it].shape).contains(place)
        })
    }

    /// The names of the zones that did, in order.
    pub fn zones_that_held(&self, place: Point, time_ms: Millis) -> Vec<String> {
        let former = self.former_bounds.locate_all_at_point(&planar(place));
        let former = former.map(|found| &self.former[found.data].name);
        let near = BTreeSet::from_iter(self.zones_near(place).map(|it| &it.name).chain(former));
        near.into_iter().filter(|name| self.zone_held(name, place, time_ms)).cloned().collect()
    }

    /// Whether one muted zone holds both places: where an incident was raised, and where it is.
    pub fn mutes_places(&self, raised: Point, now: Point, time_ms: Millis) -> bool {
        let holds = |shape: &Shape| shape.contains(now) && shape.contains(raised);
        let mut former = self.former_bounds.locate_all_at_point(&planar(now));
        self.zones_near(now).any(|zone| zone.muted.cover(time_ms) && holds(&zone.shape))
            || former.any(|found| {
                let Former { shape, muted, .. } = &self.former[found.data];
                muted.iter().any(|span| span.contains(&time_ms)) && holds(shape)
            })
    }

    /// Whether every vehicle is muted. One muted escort must not hide the trucks that follow it.
    /// Tags count as they were then.
    pub fn muted_vehicles<'a>(
        &self,
        vehicles: impl IntoIterator<Item = &'a Vehicle>,
        time_ms: Millis,
        past: &Past,
    ) -> bool {
        let tags = self.muted_tags.iter().filter(|(_, span)| span.contains(&time_ms));
        let is_muted = |vehicle: &Vehicle| {
            self.muted_vehicles.get(vehicle).is_some_and(|spans| spans.cover(time_ms))
                || tags.clone().any(|(tag, _)| past.had(&self.tags, vehicle, tag, time_ms))
        };
        let mut vehicles = vehicles.into_iter().peekable();
        vehicles.peek().is_some() && vehicles.all(is_muted)
    }
}

impl convoy_triage::Rules for Rules {
    fn weights(&self) -> &Weights {
        &self.weights
    }

    fn watched(&self) -> Vec<Vehicle> {
        self.tags.watched().cloned().collect()
    }

    fn is_watched(&self, vehicle: &str) -> bool {
        self.tags.of(vehicle).watched
    }

    fn is_watched_by_service(&self, vehicle: &str) -> bool {
        let tagged = self.tags.of(vehicle);
        tagged.watched && !tagged.has_tenants_watch()
    }

    fn plans(&self) -> Arc<convoy_triage::Plans> {
        self.plans.given(&self.tags).0
    }

    fn tag_plans(&self) -> Arc<convoy_triage::TagPlans> {
        self.plans.given(&self.tags).1
    }

    fn words(&self, vehicle: &str) -> [&str; 2] {
        let tagged = self.tags.of(vehicle);
        [tagged.owner, tagged.cargo]
    }

    fn count_owners(&self, vehicles: &[Vehicle]) -> usize {
        let owners = vehicles.iter().map(|it| self.tags.of(it).owner).filter(|it| !it.is_empty());
        BTreeSet::from_iter(owners.map(Phrase::new)).len()
    }

    fn zones_of(&self, place: Point, time_ms: Millis) -> Vec<String> {
        self.zones_that_held(place, time_ms)
    }

    fn zone_holds(&self, name: &str, place: Point, time_ms: Millis) -> bool {
        // A replaced plan may name a deleted zone, and still holds for the fixes from before.
        let Some(all) = self.deleted_zones.get(name) else {
            return self.zone_held(name, place, time_ms);
        };
        let former = self.divide(all, time_ms).1.first().or(all.last());
        former.is_some_and(|it| self.former[*it].shape.contains(place))
    }

    fn zone_redrawn_ms(&self, name: &str, time_ms: Millis) -> Option<Millis> {
        let all = self.zone(name).map(|it| &it.former).or_else(|| self.deleted_zones.get(name))?;
        self.divide(all, time_ms).0.last().map(|it| self.former[*it].until_ms)
    }

    fn zones_between(&self, [low, high]: [Point; 2]) -> Vec<String> {
        let area = rstar::AABB::from_corners(planar(low), planar(high));
        let [now, former] =
            [&self.bounds, &self.former_bounds].map(|it| it.locate_in_envelope_intersecting(&area));
        let names = now
            .map(|it| &self.zones[it.data].name)
            .chain(former.map(|it| &self.former[it.data].name));
        BTreeSet::from_iter(names).into_iter().cloned().collect()
    }

    fn mutes_places(&self, raised: Point, now: Point, time_ms: Millis) -> bool {
        self.mutes_places(raised, now, time_ms)
    }

    fn mutes_vehicle(&self, vehicle: &Vehicle, time_ms: Millis) -> bool {
        self.muted_vehicles([vehicle], time_ms, &Past::default())
    }

    fn muted_alarms(&self, vehicle: &Vehicle, time_ms: Millis) -> Alarms {
        let holds = |mute: &Mute| {
            (mute.from.as_millisecond()..mute.until.as_millisecond()).contains(&time_ms)
                && (mute.vehicles.contains(vehicle)
                    || mute.tag.as_ref().is_some_and(|it| it.picks(self.at(time_ms).tags(vehicle))))
        };
        let holding = self.muted_alarms.iter().filter(|it| holds(&self.mutes[it.0]));
        holding.fold(Alarms::NONE, |all, it| all.union(it.1))
    }
}

/// This node's copy of the rules, and the [era](Service::era) that they are of.
pub struct Cache(tokio::sync::Mutex<Arc<Rules>>, Lane, AtomicU64);

impl Default for Cache {
    fn default() -> Self {
        Self(Default::default(), Lane::new(1), AtomicU64::default())
    }
}

impl Cache {
    /// Takes tags that this node has just saved.
    pub async fn adopt_tags(&self, tags: Arc<Tags>) {
        let mut kept = self.0.lock().await;
        if kept.tags.version < tags.version {
            Arc::make_mut(&mut kept).tags = tags;
        }
    }

    /// The rules with every change made before the call.
    pub async fn current(&self, service: &dyn Service) -> Result<Arc<Rules>> {
        let era = service.era();
        let ((mut version, ()), head) =
            tokio::try_join!(store::get_or_default(service, HEAD_KEY), Tags::head(service))?;
        let mut kept = self.0.lock().await;
        if self.2.swap(era, Relaxed) != era {
            *kept = Arc::default();
        }
        if let Some(tags) = kept.tags.newer(service, &self.1, head).await? {
            Arc::make_mut(&mut kept).tags = Arc::new(tags);
        }
        while kept.version < version {
            let mut records = Records::new();
            for prefix in PREFIXES {
                records.extend(store::raw(service, prefix).await?);
            }
            let webhook_zones = webhooks::endpoints::by_zone(service).await?;
            let (rules, unreadable) = Rules::from_records(version, records);
            if let Some(key) = unreadable {
                let why = format!("this version cannot read the record {key}");
                return Err(ServiceError::Unavailable(why));
            }
            // After a change between these reads, they would mix the old rules with the new.
            (version, ()) = store::get_or_default(service, HEAD_KEY).await?;
            if version == rules.version {
                let tags = kept.tags.clone();
                *kept = Arc::new(Rules { webhook_zones, tags, ..rules });
            }
        }
        Ok(kept.clone())
    }
}

/// Commits the changes that `plan` makes to the current rules. `was` tells the log what they replace.
pub async fn change(
    dispatch: &Arc<Dispatch>,
    logged: Change,
    was: impl Fn(&Rules) -> String,
    plan: impl Fn(&Rules) -> Result<Vec<RecordChange>>,
) -> Result<()> {
    let service = &*dispatch.service;
    let guarded = || async {
        let rules = dispatch.rules.current(service).await?;
        let mut changes = plan(&rules)?;
        changes.push(rules.guard());
        Ok((changes, was(&rules), ()))
    };
    store::change(service, &logged, guarded).await?;
    board::show_own_change(dispatch).await;
    Ok(())
}
