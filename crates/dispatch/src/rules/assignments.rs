//! Every plan that is known to have held, by the vehicles and tags that it names.
//!
//! A tag's plans are not handed out to its vehicles. A vehicle finds them through the tags that it had.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use convoy_core::{Millis, Vehicle};
use convoy_triage::{Orders, Plan, overlap};
use parking_lot::Mutex;

use super::Rules;
use super::past::Was;
use super::plans::Assignment;
use super::tenant_plans::Author;
use crate::tags::{Pick, Tags};

/// A plan from one save to the next.
pub struct Version {
    pub name: String,
    /// The part of that time in which it was in force.
    span_ms: Range<Millis>,
    pub assignment: Arc<Assignment>,
    plan: Arc<Plan>,
    /// The same, for the vehicles whose tenant has set its tag.
    declared: Arc<Plan>,
}

/// A version as one vehicle had it, and for how long.
pub struct Held<'a> {
    pub span_ms: Range<Millis>,
    pub version: &'a Version,
    pub plan: &'a Arc<Plan>,
}

/// Places in the list of versions.
#[derive(Default)]
struct Index {
    by_vehicle: HashMap<Vehicle, Vec<u32>>,
    by_tag: HashMap<Pick, Vec<u32>>,
}

#[derive(Default)]
pub struct Assignments {
    /// Today's.
    pub by_name: BTreeMap<String, Arc<Assignment>>,
    /// The first to end comes first.
    versions: Vec<Version>,
    /// Most nodes never need it.
    index: OnceLock<Index>,
    /// The vehicles that have one of some tags. That takes a pass over all tags.
    picked: Mutex<(Weak<Tags>, HashSet<Pick>, Vec<Vehicle>)>,
}

impl Assignments {
    /// Takes each version with its name, and the time from its save to the next.
    pub fn new(all: impl IntoIterator<Item = (String, Range<Millis>, Arc<Assignment>)>) -> Self {
        let (mut by_name, mut versions) = (BTreeMap::new(), Vec::new());
        for (name, saved_ms, assignment) in all {
            if saved_ms.end == Millis::MAX {
                by_name.insert(name.clone(), assignment.clone());
            }
            let is_tenants = assignment.author == Author::Tenant;
            let plan = Arc::new(Plan { is_tenants, ..assignment.plan.clone() });
            let declared = match assignment.tag {
                Some(_) => Arc::new(Plan { is_declared: true, ..Plan::clone(&plan) }),
                None => plan.clone(),
            };
            let span_ms = overlap(&saved_ms, &plan.span_ms);
            if !span_ms.is_empty() {
                versions.push(Version { name, span_ms, assignment, plan, declared });
            }
        }
        versions.sort_by_key(|it| it.span_ms.end);
        Self { by_name, versions, ..Self::default() }
    }

    /// Plans that have never been changed.
    pub fn unchanging(all: impl IntoIterator<Item = (String, Assignment)>) -> Arc<Self> {
        let all = all.into_iter().map(|(name, it)| (name, Millis::MIN..Millis::MAX, it.into()));
        Arc::new(Self::new(all))
    }

    fn index(&self) -> &Index {
        self.index.get_or_init(|| {
            let mut index = Index::default();
            for (place, Version { assignment, .. }) in (0..).zip(&self.versions) {
                for vehicle in &assignment.vehicles {
                    index.by_vehicle.entry(vehicle.clone()).or_default().push(place);
                }
                if let Some(tag) = &assignment.tag {
                    index.by_tag.entry(tag.pick().clone()).or_default().push(place);
                }
            }
            index
        })
    }

    /// Those of some versions that were in force within a span.
    fn within<'a>(
        &'a self,
        places: Option<&'a Vec<u32>>,
        span_ms: Range<Millis>,
    ) -> impl Iterator<Item = &'a Version> {
        let places = places.map_or(&[][..], |it| it);
        let version = |place: &u32| &self.versions[*place as usize];
        let ended = places.partition_point(|it| version(it).span_ms.end <= span_ms.start);
        let later = places[ended..].iter().map(version);
        later.filter(move |it| !overlap(&it.span_ms, &span_ms).is_empty())
    }
}

impl Rules {
    /// The plans that a vehicle had within a span, by name.
    pub fn plans_within(&self, vehicle: &str, span_ms: &Range<Millis>) -> Vec<Held<'_>> {
        let (plans, index, mut found) = (&self.plans, self.plans.index(), Vec::new());
        for version in plans.within(index.by_vehicle.get(vehicle), span_ms.clone()) {
            found.push(Held { span_ms: version.span_ms.clone(), version, plan: &version.plan });
        }
        if !index.by_tag.is_empty() {
            for (tagged_ms, tagged) in self.past.tags_from(&self.tags, vehicle, span_ms.start) {
                for pick in Pick::all_of(tagged.into()) {
                    for version in
                        plans.within(index.by_tag.get(&pick), overlap(&tagged_ms, span_ms))
                    {
                        let plan = if tagged.is_declared(&pick) {
                            &version.declared
                        } else {
                            &version.plan
                        };
                        found.push(Held {
                            span_ms: overlap(&version.span_ms, &tagged_ms),
                            version,
                            plan,
                        });
                    }
                }
            }
        }
        // The order of the versions hangs on later changes, and no answer may.
        found.sort_by_key(|it| &it.version.name);
        found
    }

    pub(super) fn orders_of(&self, vehicle: &str, span_ms: &Range<Millis>) -> Orders {
        let held = self.plans_within(vehicle, span_ms).into_iter();
        let plans = held.map(|it| (it.span_ms, it.plan.clone())).collect();
        let mut orders = Orders { plans, ..Orders::default() };
        for (tagged_ms, tagged) in self.past.tags_from(&self.tags, vehicle, span_ms.start) {
            if tagged.watched && !tagged.has_tenants_watch() {
                orders.services_watches.push(tagged_ms.clone());
            }
            if tagged.watched {
                orders.watches.push(tagged_ms);
            }
        }
        orders
    }

    /// Those that a plan of this time names, or that have had a watch or its tag since it began.
    pub(super) fn guardable_within(&self, span_ms: &Range<Millis>) -> Vec<Vehicle> {
        let (mut found, mut picks) = (Vec::new(), HashSet::from([Pick::Watched]));
        for version in &self.plans.versions {
            if !overlap(&version.span_ms, span_ms).is_empty() {
                found.extend(version.assignment.vehicles.iter().cloned());
                picks.extend(version.assignment.tag.iter().map(|it| it.pick().clone()));
            }
        }
        for undo in self.past.after(span_ms.start) {
            if let Was::Tags(tags) = &undo.was {
                found.extend(tags.picked(&picks));
            }
        }
        let mut picked = self.plans.picked.lock();
        if picked.0.as_ptr() != Arc::as_ptr(&self.tags) || picked.1 != picks {
            // Triage sorts them in every slice, which then takes one pass.
            let mut vehicles = self.tags.picked(&picks);
            vehicles.sort_unstable();
            *picked = (Arc::downgrade(&self.tags), picks, vehicles);
        }
        found.extend(picked.2.iter().cloned());
        found
    }
}
