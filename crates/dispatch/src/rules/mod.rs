//! Zones, plans, mutes, tags and weights: as they are today, and as they were at any instant.
//!
//! Every change also swaps one head record. Its version tells a node whether its copy is current,
//! and makes limits and references hold under concurrent changes. What is stored names a zone by its
//! ID, and the requests' handlers translate.

pub mod assignments;
pub mod files;
pub mod import;
pub mod legacy;
#[cfg(test)]
mod limits_bench;
#[cfg(test)]
mod model_tests;
pub mod mutes;
mod muting;
pub mod old_plans;
mod outlines;
pub mod past;
pub mod plan_form;
pub mod plans;
mod records;
#[cfg(test)]
mod redrawing_tests;
#[cfg(test)]
mod replanning_tests;
pub mod room;
pub mod shape;
mod tenant_plans;
pub mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use convoy_api::{Change, Lane};
use convoy_core::{Alarms, Millis, Point, Vehicle};
use convoy_service::{Phrase, RecordChange, Result, Service};
use convoy_triage::{At, Cover, Orders, Weights};

use self::assignments::Assignments;
use self::mutes::Mute;
use self::muting::Muting;
use self::outlines::Outlines;
use self::past::{Past, SWEPT_KEY};
use self::records::{PREFIXES, Records, Rule, keeping_the_past, unreadable};
use self::shape::Shape;
use self::zones::Zone;
use crate::tags::Tags;
use crate::{Dispatch, board, store, webhooks};

pub const HEAD_KEY: &str = "rules";

/// The public fields are today's.
#[derive(Clone, Default)]
pub struct Rules {
    pub version: u64,
    /// By name.
    pub zones: Vec<Arc<Zone>>,
    pub mutes: Vec<Mute>,
    pub weights: Weights,
    pub plans: Arc<Assignments>,
    /// They have a head record and a version of their own.
    pub tags: Arc<Tags>,
    /// Each zone that a webhook filters by, and that webhook.
    webhook_zones: BTreeMap<String, String>,
    /// What all but the tags were read from.
    records: Arc<Records>,
    pub past: Arc<Past>,
    outlines: Arc<Outlines>,
    muting: Arc<Muting>,
    /// Each until when, oldest first.
    former_weights: Vec<(Millis, Arc<Weights>)>,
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

impl Rules {
    /// Zones and mutes that have never been changed. A zone's name is its ID.
    pub fn new(version: u64, shapes: BTreeMap<String, Shape>, mutes: Vec<Mute>) -> Self {
        let zones = shapes.into_iter().map(|(name, shape)| {
            Rule::Zone(name.clone(), Some(Arc::new(Zone { id: name.clone(), name, shape })))
        });
        let mutes = (0..).zip(mutes).map(|(n, it)| Rule::Mute(format!("{n:09}"), Some(it.into())));
        Self::from_rules(version, zones.chain(mutes).collect(), Arc::default())
    }

    pub fn at(&self, time_ms: Millis) -> At<'_> {
        <dyn convoy_triage::Rules>::at(self, time_ms)
    }

    /// The present, for a node whose clock says this. It may trail the stamp of the latest change.
    pub fn present_ms(&self, now_ms: Millis) -> Millis {
        self.past.all().last().map_or(now_ms, |it| it.until_ms.max(now_ms))
    }

    /// Whether any vehicle may have had a watch or a plan after an instant.
    pub fn may_guard_after(&self, time_ms: Millis) -> bool {
        self.tags.watched().next().is_some()
            || !self.plans.by_name.is_empty()
            || !self.past.after(time_ms).is_empty()
    }

    /// Grows with every change, those to tags included.
    pub fn revision(&self) -> u64 {
        self.version.max(self.tags.version)
    }

    /// Makes a change fail if zones, mutes or webhooks have changed since these rules were read.
    pub fn guard(&self) -> RecordChange {
        store::swap(HEAD_KEY, self.version, &())
    }

    /// The zone that has a name today.
    pub fn zone(&self, name: &str) -> Option<&Zone> {
        let index = self.zones.binary_search_by(|zone| zone.name.as_str().cmp(name)).ok()?;
        Some(&self.zones[index])
    }

    pub fn zone_id(&self, name: &str) -> Result<String> {
        Ok(self.zone(name).ok_or_else(|| zones::unknown(name))?.id.clone())
    }

    /// The latest name of the zone with an ID.
    pub fn name_of(&self, zone: &str) -> String {
        self.at(TODAY_MS).zone_name(zone).to_owned()
    }

    /// The names of the zones that hold a place today, in order.
    pub fn zones_at(&self, place: Point) -> Vec<String> {
        self.zones_that_held(place, TODAY_MS)
    }

    /// Whether the zone with an ID held a place, by the outline that it had at the time.
    pub fn zone_held(&self, zone: &str, place: Point, time_ms: Millis) -> bool {
        self.outlines.of(zone, time_ms).is_some_and(|it| it.zone.shape.contains(place))
    }

    /// The names of those of today's zones that did, in order.
    pub fn zones_that_held(&self, place: Point, time_ms: Millis) -> Vec<String> {
        let near = BTreeSet::from_iter(self.outlines.near([place; 2]).map(|it| &it.zone.id));
        let held = near.into_iter().filter(|id| self.zone_held(id, place, time_ms));
        let latest = held.filter_map(|id| self.outlines.of(id, TODAY_MS));
        let todays = latest.filter(|it| it.span_ms.contains(&TODAY_MS));
        Vec::from_iter(BTreeSet::from_iter(todays.map(|it| it.zone.name.clone())))
    }

    /// Whether one muted zone holds both places: where an incident was raised, and where it is.
    pub fn mutes_places(&self, raised: Point, now: Point, time_ms: Millis) -> bool {
        let mut zones = self.outlines.holding(now, time_ms);
        zones.any(|it| self.muting.covers_zone(&it.id, time_ms) && it.shape.contains(raised))
    }

    /// Whether every vehicle is muted.
    pub fn mutes_all(&self, vehicles: &[Vehicle], time_ms: Millis) -> bool {
        <dyn convoy_triage::Rules>::mutes_all(self, vehicles, time_ms)
    }

    /// The alarms that each of a vehicle's mutes named.
    fn mutes_of(&self, vehicle: &str, time_ms: Millis) -> impl Iterator<Item = Alarms> {
        self.muting.of_vehicle(vehicle, time_ms, move || self.at(time_ms).tags(vehicle))
    }
}

/// An instant after every change.
const TODAY_MS: Millis = Millis::MAX - 1;

impl convoy_triage::Rules for Rules {
    fn weights(&self, time_ms: Millis) -> &Weights {
        let over = self.former_weights.partition_point(|it| it.0 <= time_ms);
        self.former_weights.get(over).map_or(&self.weights, |it| &it.1)
    }

    fn risk_zones(&self, span_ms: Range<Millis>) -> BTreeSet<String> {
        let former = self.former_weights.iter().filter(|it| it.0 > span_ms.start);
        let all = former.map(|it| &*it.1).chain([&self.weights]);
        all.flat_map(|it| &it.risk_zones).cloned().collect()
    }

    fn tags(&self, vehicle: &str, time_ms: Millis) -> convoy_triage::Tags<'_> {
        self.past.tags_at(&self.tags, vehicle, time_ms).into()
    }

    fn count_owners(&self, vehicles: &[Vehicle], time_ms: Millis) -> usize {
        let owners = vehicles.iter().map(|it| self.at(time_ms).tags(it).owner);
        BTreeSet::from_iter(owners.filter(|it| !it.is_empty()).map(Phrase::new)).len()
    }

    fn guardable(&self, span_ms: Range<Millis>) -> Vec<Vehicle> {
        self.guardable_within(&span_ms)
    }

    fn orders(&self, vehicle: &str, span_ms: Range<Millis>) -> Orders {
        self.orders_of(vehicle, &span_ms)
    }

    fn zones_of(&self, place: Point, time_ms: Millis) -> Vec<String> {
        let mut zones = Vec::from_iter(self.outlines.holding(place, time_ms));
        zones.sort_by_key(|it| &it.name);
        zones.into_iter().map(|it| it.id.clone()).collect()
    }

    fn zone_holds(&self, zone: &str, place: Point, time_ms: Millis) -> bool {
        self.zone_held(zone, place, time_ms)
    }

    fn zone_cover(&self, zone: &str, corners: [Point; 2], time_ms: Millis) -> Cover {
        match self.outlines.with_span(zone, time_ms) {
            Some((it, span_ms)) => {
                Cover { span_ms, holds_all: it.zone.shape.contains_all(corners) }
            }
            None => Cover { span_ms: Millis::MIN..Millis::MAX, holds_all: Some(false) },
        }
    }

    fn zone_name<'a>(&'a self, zone: &'a str, time_ms: Millis) -> &'a str {
        self.outlines.of(zone, time_ms).map_or(zone, |it| &it.zone.name)
    }

    fn zone_redrawn_ms(&self, zone: &str, time_ms: Millis) -> Option<Millis> {
        self.outlines.of(zone, time_ms)?.redrawn_ms
    }

    fn zones_between(&self, corners: [Point; 2]) -> Vec<String> {
        let near = BTreeSet::from_iter(self.outlines.near(corners).map(|it| &it.zone.id));
        near.into_iter().cloned().collect()
    }

    fn mutes_places(&self, raised: Point, now: Point, time_ms: Millis) -> bool {
        self.mutes_places(raised, now, time_ms)
    }

    fn mutes_vehicle(&self, vehicle: &Vehicle, time_ms: Millis) -> bool {
        // A mute of a faulty alarm must not hide the truck's theft.
        self.mutes_of(vehicle, time_ms).any(Alarms::is_empty)
    }

    fn muted_alarms(&self, vehicle: &Vehicle, time_ms: Millis) -> Alarms {
        self.mutes_of(vehicle, time_ms).fold(Alarms::NONE, Alarms::union)
    }
}

#[derive(Default)]
struct Kept {
    rules: Arc<Rules>,
    /// The [era](Service::era) that they are of.
    era: u64,
}

/// This node's copy of the rules.
pub struct Cache(tokio::sync::Mutex<Kept>, Lane);

impl Default for Cache {
    fn default() -> Self {
        Self(Default::default(), Lane::new(1))
    }
}

impl Cache {
    /// Takes tags that this node has just saved, so that it need not fetch them.
    pub async fn adopt_tags(&self, service: &dyn Service, tags: Arc<Tags>) {
        let mut kept = self.0.lock().await;
        let known = kept.rules.clone();
        if known.tags.version < tags.version
            && let Ok(past) = known.past.newer(service, &self.1, known.past.swept).await
        {
            kept.rules = Arc::new(Rules { tags, past, ..Rules::clone(&known) });
        }
    }

    /// The rules with every change made before the call.
    pub async fn current(&self, service: &dyn Service) -> Result<Arc<Rules>> {
        let (era, lane) = (service.era(), &self.1);
        let ((version, ()), head, swept) = tokio::try_join!(
            store::get_or_default(service, HEAD_KEY),
            Tags::head(service),
            store::get_or_default(service, SWEPT_KEY),
        )?;
        let mut kept = self.0.lock().await;
        if kept.era != era {
            *kept = Kept { rules: Arc::default(), era };
        }
        let known = kept.rules.clone();
        let swept = std::cmp::max_by_key(swept, known.past.swept, |it| it.0);
        let tags = known.tags.newer(service, lane, head).await?.map(Arc::new);
        if known.version < version || swept != known.past.swept {
            let (version, records, webhook_zones) = read_today(service, version).await?;
            // The past comes last, so that it undoes every change which the rest has.
            let past = known.past.newer(service, lane, swept).await?;
            let read = move || Rules::from_records(version, Arc::new(records), past);
            let (rules, left_out) = lane.run(read).await;
            if let Some(key) = left_out {
                return Err(unreadable(&key));
            }
            let tags = tags.unwrap_or_else(|| known.tags.clone());
            kept.rules = Arc::new(Rules { webhook_zones, tags, ..rules });
        } else if let Some(tags) = tags {
            let past = known.past.newer(service, lane, swept).await?;
            kept.rules = Arc::new(Rules { tags, past, ..Rules::clone(&known) });
        }
        Ok(kept.rules.clone())
    }
}

/// The records and the zones of webhooks as of one version, which is this or a later one.
async fn read_today(
    service: &dyn Service,
    mut version: u64,
) -> Result<(u64, Records, BTreeMap<String, String>)> {
    loop {
        let mut records = Records::new();
        for prefix in PREFIXES {
            records.extend(store::raw(service, prefix).await?);
        }
        let webhook_zones = webhooks::endpoints::by_zone(service).await?;
        // After a change between these reads, they would mix the old rules with the new.
        let (latest, ()) = store::get_or_default(service, HEAD_KEY).await?;
        if latest == version {
            return Ok((version, records, webhook_zones));
        }
        version = latest;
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
        let replaced = changes.iter().filter_map(|it| rules.records.get(&it.key));
        room::check(dispatch, &rules.past, &logged, replaced.map(|it| it.len()).sum())?;
        changes.push(rules.guard());
        Ok((keeping_the_past(changes), was(&rules), ()))
    };
    store::change(service, &logged, guarded).await?;
    board::show_own_change(dispatch).await;
    Ok(())
}
