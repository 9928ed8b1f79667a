//! A tag's plans hold for the fixes from the time in which a vehicle had that tag.
//!
//! Fixes are judged up to a minute after their time, and the rules have only the tags at the close. So the
//! machine notes between which two closes a tag came or went. Between those, its plans hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use convoy_core::{Alarms, Millis, Settings};
use serde::{Deserialize, Serialize};

use super::plan::{IN_DOUBT_MS, Plan, Plans};
use crate::Rules;
use crate::state::State;

/// When a vehicle had a tag that a plan names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    tag: String,
    /// `None` if no earlier fix is left to judge, or no plan named the tag then.
    from_ms: Option<Millis>,
    until_ms: Option<Millis>,
}

impl Tenure {
    fn is_settled(&self) -> bool {
        self.from_ms.or(self.until_ms).is_none()
    }

    fn part_of(&self, plan: &Plan) -> Option<Arc<Plan>> {
        let span_ms = plan.span_ms.start.max(self.from_ms.unwrap_or(Millis::MIN))
            ..plan.span_ms.end.min(self.until_ms.unwrap_or(Millis::MAX));
        // Alarms count when they arrive, whatever their time.
        let alarms = self.until_ms.map_or(plan.alarms, |_| Alarms::NONE);
        (!span_ms.is_empty()).then(|| Arc::new(Plan { span_ms, alarms, ..plan.clone() }))
    }
}

impl State {
    /// Takes the tags at the slice's close, and gives each vehicle's plans.
    pub fn follow_tags(&mut self, settings: &Settings, rules: &dyn Rules) -> Arc<Plans> {
        let (mut plans, of_tags, slice) = (rules.plans(), rules.tag_plans(), self.head.slice);
        let settled_ms = settings.start_of(slice) - IN_DOUBT_MS;
        let (none, mut changed) = (Vec::new(), Vec::new());
        let others = plans.keys().filter(|it| !self.tenures.contains_key(*it));
        for (vehicle, before) in self.tenures.iter().chain(others.map(|it| (it, &none))) {
            let tags = plans.get(vehicle).into_iter().flatten().filter_map(|it| it.tag.as_ref());
            let mut all = before.clone();
            all.retain_mut(|it| {
                it.from_ms.take_if(|ms| *ms <= settled_ms);
                if tags.clone().all(|tag| *tag != it.tag) {
                    it.until_ms.get_or_insert(settings.close_of(slice));
                }
                of_tags.contains_key(&it.tag) && it.until_ms.is_none_or(|ms| ms > settled_ms)
            });
            for tag in tags {
                if !all.iter().any(|it| it.tag == *tag && it.until_ms.is_none()) {
                    let from_ms = self.planned_tags.get(tag).map(|()| settings.close_of(slice - 1));
                    all.push(Tenure { tag: tag.clone(), from_ms, until_ms: None });
                }
            }
            changed.extend((all != *before).then(|| (vehicle.clone(), all)));
        }
        changed.into_iter().for_each(|(vehicle, all)| self.tenures.put(vehicle, all));
        self.tenures.retain(|_, all| !all.is_empty());
        self.planned_tags.retain(|tag, ()| of_tags.contains_key(tag));
        of_tags.keys().for_each(|tag| self.planned_tags.put(tag.clone(), ()));

        // A whole fleet may change its tag at once, and then shares the parts.
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for (vehicle, all) in self.tenures.iter().filter(|it| !it.1.iter().all(Tenure::is_settled))
        {
            let own = Arc::make_mut(&mut plans).entry(vehicle.clone()).or_default();
            own.retain(|it| it.tag.is_none());
            for tenure in all {
                let cut =
                    || of_tags[&tenure.tag].iter().filter_map(|it| tenure.part_of(it)).collect();
                own.extend_from_slice(parts.entry(tenure).or_insert_with(cut));
            }
        }
        plans
    }
}
