//! Bounds the [past](super::past).
//!
//! What triage has yet to judge is never forgotten: a change is put off instead. The rest serves
//! webhooks that are behind, searches and alerts' pages, and is kept while there is room.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use convoy_api::Change;
use convoy_core::Millis;
use convoy_service::{LedgerEntry, Result, ServiceError};

use super::Rules;
use super::past::{Past, SWEPT_KEY, Swept, Undo, Was};
use super::records::Rule;
use crate::{Dispatch, store, triage};

const SWEEP_GAP: Duration = Duration::from_secs(10);
/// About what a record takes besides its value.
const RECORD_BYTES: usize = 256;
/// What retention has overtaken goes this much later at most, so that sweeps are rare.
const OVERDUE_MS: Millis = 3_600_000;
/// Changes are put off at these sizes. The last to be let in may be a whole set of tags.
const STORED_BYTES_MAX: u64 = 128 << 20;
const MEMORY_BYTES_MAX: u64 = 128 << 20;
/// Of the node's `memory`, besides.
const MEMORY_PARTS: u64 = 8;
/// A larger change is an import.
const SMALL_BYTES_MAX: usize = 16 << 10;

/// Each has its own room, so that many changes of one kind push out none of another.
#[derive(Clone, Copy, PartialEq)]
enum Shelf {
    Tags,
    Plans,
    /// Without them, a search would show the incidents that a zone's mute had hidden.
    MutedZones,
    Others,
}

impl Shelf {
    const ALL: [Self; 4] = [Self::Tags, Self::Plans, Self::MutedZones, Self::Others];

    fn bytes_max(self) -> usize {
        if self == Self::Tags { 24 << 20 } else { 8 << 20 }
    }

    fn of(undo: &Undo, muted_zones: &HashSet<&str>) -> Self {
        match &undo.was {
            Was::Tags(_) => Self::Tags,
            Was::Rule(Rule::Plan(..)) => Self::Plans,
            Was::Rule(Rule::Zone(id, _)) if muted_zones.contains(&**id) => Self::MutedZones,
            Was::Rule(Rule::Mute(_, Some(mute))) if mute.zone.is_some() => Self::MutedZones,
            Was::Rule(_) => Self::Others,
        }
    }
}

impl Undo {
    fn stored_bytes(&self) -> usize {
        RECORD_BYTES + self.value.len()
    }

    fn memory_bytes(&self) -> usize {
        match &self.was {
            Was::Tags(tags) => self.stored_bytes() + tags.bytes(),
            Was::Rule(_) => self.stored_bytes(),
        }
    }
}

/// Puts off a change of so many bytes while the past is full. Tenants stop at half, and imports at
/// three quarters, so that neither keeps a dispatcher from watching a truck.
pub fn check(dispatch: &Dispatch, past: &Past, logged: &Change, bytes: usize) -> Result<()> {
    let is_tenants = logged.append().entries[0].key.starts_with(LedgerEntry::BY_TENANT);
    let quarters = match bytes {
        _ if is_tenants => 2,
        0..=SMALL_BYTES_MAX => 4,
        _ => 3,
    };
    let memory_bytes_max = MEMORY_BYTES_MAX + dispatch.memory_bytes.load(Relaxed) / MEMORY_PARTS;
    let fits = |size: fn(&Undo) -> usize, bytes_max: u64| {
        past.all().iter().map(|it| size(it) as u64).sum::<u64>() <= bytes_max / 4 * quarters
    };
    if fits(Undo::stored_bytes, STORED_BYTES_MAX) && fits(Undo::memory_bytes, memory_bytes_max) {
        return Ok(());
    }
    let why = "so much has just been changed that triage must first judge the fixes from before";
    Err(ServiceError::Overloaded(why.into()))
}

/// What to forget, if triage needs all after one instant, and nobody needs any before another.
pub(super) fn surplus(rules: &Rules, needed_ms: Millis, retained_ms: Millis) -> Vec<&Arc<Undo>> {
    let (muted_zones, mut surplus) = (HashSet::from_iter(rules.muting.zones()), Vec::new());
    for shelf in Shelf::ALL {
        let (mut bytes, mut spare) = (0, Vec::new());
        for undo in rules.past.all().iter().rev().filter(|it| Shelf::of(it, &muted_zones) == shelf)
        {
            bytes += undo.memory_bytes();
            if undo.until_ms <= needed_ms
                && (bytes > shelf.bytes_max() || undo.until_ms < retained_ms)
            {
                spare.push(undo);
            }
        }
        // After a sweep every node reads the past anew, so it waits until it is worth that.
        if spare.iter().map(|it| it.memory_bytes()).sum::<usize>() >= shelf.bytes_max() / 4
            || spare.last().is_some_and(|it| it.until_ms < retained_ms - OVERDUE_MS)
        {
            surplus.extend(spare);
        }
    }
    surplus
}

/// Run by the coordinator.
pub async fn sweep_for_ever(dispatch: &Dispatch) {
    loop {
        if let Err(error) = sweep(dispatch).await {
            tracing::debug!(%error, "cannot sweep the past of the rules");
        }
        tokio::time::sleep(SWEEP_GAP).await;
    }
}

async fn sweep(dispatch: &Dispatch) -> Result<()> {
    let service = &*dispatch.service;
    let rules = dispatch.rules.current(service).await?;
    if rules.past.all().is_empty() {
        return Ok(());
    }
    let status = service.status().await?;
    let needed_ms = triage::rules_needed_from_ms(service, &status).await?;
    let retained_ms = status.charter.settings.start_of(status.retained_from);
    // An alert is published after the fixes that it is about.
    let surplus = surplus(&rules, needed_ms, retained_ms - OVERDUE_MS);
    if surplus.is_empty() {
        return Ok(());
    }
    let (version, Swept { plans_known_from_ms }) = rules.past.swept;
    let of_plans =
        surplus.iter().filter(|it| matches!(it.was, Was::Tags(_) | Was::Rule(Rule::Plan(..))));
    let plans_known_from_ms = of_plans.map(|it| it.until_ms).max().max(plans_known_from_ms);
    let mut changes = Vec::from_iter(surplus.iter().map(|it| store::remove(&it.key)));
    changes.push(store::swap(SWEPT_KEY, version, &Swept { plans_known_from_ms }));
    service.change_records(changes).await
}

#[cfg(test)]
mod tests {
    use convoy_core::Settings;

    use super::*;
    use crate::board::tests::memory::Memory;
    use crate::tags::Tags;

    /// Each file gives 30,000 vehicles a long cargo of their own, which takes about 4 MiB.
    async fn import(node: &Arc<Dispatch>, edition: usize) {
        let rows = (0..30_000).map(|it| format!("v{it},{edition}-{it:090}\n"));
        Tags::post(node, &format!("vehicle,cargo\n{}", String::from_iter(rows))).await;
    }

    async fn triage_all(cluster: &Arc<Memory>) {
        let coordinator = cluster.node(true);
        coordinator.dispatch.triage.reach(cluster.latest()).await;
    }

    #[tokio::test(start_paused = true)]
    async fn imports_wait_while_triage_needs_a_full_past_and_a_small_change_does_not() {
        let cluster = Memory::new();
        let (node, other) = (Dispatch::new(cluster.clone()), Dispatch::new(cluster.clone()));
        node.keep_within(64 << 20);
        // Triage begins, and then stops.
        cluster.publish(cluster.latest() + 1, Vec::new());
        triage_all(&cluster).await;
        let logged = Change::new(None, 0, "tags.saved", "");
        let has_room = async |bytes| {
            check(&node, &other.rules.current(&*cluster).await.unwrap().past, &logged, bytes)
                .is_ok()
        };
        let (began_ms, mut edition) = (Settings::default().close_of(cluster.latest()), 0);
        while has_room(1 << 20).await {
            edition += 1;
            import(&node, edition).await;
            cluster.publish(cluster.latest() + 1, Vec::new());
            sweep(&node).await.unwrap();
        }
        assert!(has_room(100).await);
        let cargo_at = async |time_ms| {
            other.rules.current(&*cluster).await.unwrap().at(time_ms).tags("v0").cargo.to_owned()
        };
        assert_eq!(cargo_at(began_ms).await, "");

        cluster.publish(cluster.latest() + 30, Vec::new());
        triage_all(&cluster).await;
        sweep(&node).await.unwrap();
        assert!(has_room(1 << 20).await);
        let before_the_last_ms = began_ms + 10_000 * (edition as Millis - 1);
        assert!(cargo_at(before_the_last_ms).await.starts_with(&format!("{}-", edition - 1)));
        let swept = other.rules.current(&*cluster).await.unwrap().past.swept.1;
        assert!(swept.plans_known_from_ms > Some(began_ms));
    }
}
