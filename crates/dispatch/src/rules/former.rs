//! The outlines that zones had before they were redrawn or deleted, if they were muted, were zones
//! of risk, a webhook filtered by them, or a plan named them.
//!
//! An incident that has ended is judged by the mutes that held at its end. Without these, changing
//! a zone would bring back all the alerts that it had silenced, and a webhook that is behind would miss
//! those that were in it. A guarded vehicle's fixes are judged a minute or more after their time.

use std::collections::BTreeSet;
use std::ops::Range;

use convoy_core::Millis;
use convoy_service::RecordChange;
use serde::{Deserialize, Serialize};

use super::shape::Shape;
use super::{Rules, Zone};
use crate::store;

pub const PREFIX: &str = "former-zone/";
/// Past this, the oldest are forgotten. Those that only triage needs have as many to themselves.
const POINTS_IN_ALL_MAX: usize = 200_000;
/// A later change forgets those after so long.
const FOR_TRIAGE_MS: Millis = 86_400_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Former {
    pub name: String,
    pub shape: Shape,
    pub muted: Vec<Range<Millis>>,
    /// When it was changed. The present outline of that name is muted only from then on.
    pub until_ms: Millis,
}

impl Former {
    pub fn key(&self) -> String {
        format!("{PREFIX}{}-{}", self.until_ms, self.name)
    }

    /// Whether it is needed after its fixes have been judged.
    fn is_lasting(&self, rules: &Rules) -> bool {
        !self.muted.is_empty()
            || rules.webhook_zones.contains_key(&self.name)
            || rules.weights.risk_zones.contains(&self.name)
    }
}

/// The changes that keep the past of these zones, which are about to be changed.
pub fn keep<'a>(
    rules: &Rules,
    zones: impl Iterator<Item = &'a Zone>,
    until_ms: Millis,
) -> Vec<RecordChange> {
    let past = |zone: &Zone| {
        let muted = zone.muted.0.iter().map(|span| span.start..span.end.min(until_ms));
        let muted: Vec<_> = muted.filter(|span| !span.is_empty()).collect();
        let former = Former { name: zone.name.clone(), shape: zone.shape.clone(), muted, until_ms };
        Some(former).filter(|it| it.is_lasting(rules) || rules.plans.zones.contains(&it.name))
    };
    // The time can stand still. Of the outlines that end in one instant, only the first ever held.
    let kept = rules.former.iter().filter(|former| former.until_ms == until_ms);
    let kept = BTreeSet::from_iter(kept.map(|former| &former.name));
    let zones = zones.filter(|zone| !kept.contains(&zone.name));
    let added: Vec<Former> = zones.filter_map(past).collect();
    let mut points = [0; 2];
    let mut is_forgotten = |former: &Former| {
        let is_lasting = former.is_lasting(rules);
        let points = &mut points[usize::from(is_lasting)];
        *points += former.shape.points();
        *points > POINTS_IN_ALL_MAX || (!is_lasting && former.until_ms < until_ms - FOR_TRIAGE_MS)
    };
    added.iter().for_each(|former| _ = is_forgotten(former));
    let forgotten = rules.former.iter().rev().filter(|former| is_forgotten(former));
    let removals = forgotten.map(|former| store::remove(former.key()));
    removals.chain(added.iter().map(|former| store::put(former.key(), former))).collect()
}
