//! How a restored log begins: it finds the erasures and revocations since its backup, and records where it forked.
//!
//! Only the erasures of its ancestors, and of restores that have taken over, are repeated. One that was
//! tried out in a drill must not reach the history of that drill's original.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{Edit, Fork, Journal, JournalEntry, Lineage, Timeline, has_all_since};
use convoy_net::Address;
use convoy_replica::GroupId;
use convoy_service::EpochCause;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::HistoryNode;
use super::journal::{ReadJournal, Stored, founded_as};
use super::lineage::{Heir, RESTORED_NOTE, SLICE_NOTE, authors, has_taken_over};
use super::logs::BeginEpoch;
use super::read::{HEAD_START, holders};
use crate::codec::{decode, encode};
use crate::rpc::{Call, Result, Tagged, unavailable};
use crate::topology::{CONTROL, Role, Topology};

/// Among a lineage's `unheard`, the bound of a drill whose erasures were found. No journal vouches for it.
pub(super) const NOT_REPEATED: Millis = Millis::MIN;
/// Likewise, that of a timeline whose revocations or erasures only the store can have, which has not answered.
pub(super) const AWAITS_STORE: Millis = Millis::MIN + 1;
/// Every shard asks, so a large cluster's nodes are asked a few at a time.
pub(super) const ASKED_AT_ONCE: usize = 16;

/// Asks whether a node's folder has the note of this restore.
#[derive(Serialize, Deserialize)]
pub struct AskRestored;

impl Call for AskRestored {
    type Reply = bool;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<bool> {
        has_the_note(node)
    }
}

fn has_the_note(node: &HistoryNode) -> Result<bool> {
    Ok(node.host.store().note(RESTORED_NOTE) == Some(encode(&node.view()?.cluster)))
}

/// Whether an earlier release restored this cluster, which has then been in use.
async fn is_old_restore(node: &HistoryNode) -> Result<bool> {
    if has_the_note(node)? {
        return Ok(false);
    }
    let holders = holders(node, CONTROL)?;
    let answers = ask_each(node, &holders, &AskRestored).await;
    if 2 * answers.len() <= holders.len() {
        return Err(unavailable("too few nodes can tell when this cluster was restored"));
    }
    Ok(answers.iter().all(|(_, has_the_note)| !has_the_note))
}

/// The answers that come soon.
pub(super) async fn ask_each<C: Tagged + Sync>(
    node: &HistoryNode,
    nodes: &[Address],
    call: &C,
) -> Vec<(Address, C::Reply)> {
    let asked = nodes.iter().map(|at| timeout(HEAD_START, node.call(at, call, Bytes::new())));
    let answers = join_all(Vec::from_iter(asked)).await;
    nodes.iter().zip(answers).filter_map(|(at, it)| Some((at.clone(), it.ok()?.ok()?))).collect()
}

/// Whether a log is a shard that has never held a range, and so owes nothing to any other timeline.
fn is_unused(topology: &Topology, log: GroupId) -> bool {
    let Some(Role::Shard(shard)) = topology.role(log) else { return false };
    let maps = &topology.shard_maps;
    shard >= maps.founders && maps.past.iter().all(|(it, _)| it.to != shard)
}

/// A log's journals on some disks, and in the store if that is to be asked.
async fn gather(
    node: &HistoryNode,
    log: GroupId,
    disks: &[Address],
    asks_store: bool,
) -> Result<Journal> {
    let mut journal = match Stored::of(node, log)?.filter(|_| asks_store) {
        Some(stored) => stored.list().await?,
        None => Journal::new(),
    };
    let on_disks = ask_each(node, disks, &ReadJournal(log)).await;
    if on_disks.len() < disks.len() {
        return Err(unavailable("a node has stopped reading its journal/ folder"));
    }
    journal.extend(on_disks.into_iter().flat_map(|(_, it)| it));
    Ok(journal)
}

impl Heir<'_> {
    /// The first step of a restored log.
    pub(super) async fn resume(&self, stored: Option<&Stored<'_>>) -> Result<()> {
        let (node, group) = (self.node, self.history.group);
        self.replica.read_barrier().await?;
        let (own, founded_as) = (node.view()?.cluster, founded_as(node)?);
        let catalog = self.history.catalog();
        let mut lineage = catalog.lineage_as(own, founded_as);
        // An earlier try may have replayed erasures, and nothing else.
        let replayed = catalog.erasures.iter().filter(|it| it.named().is_none()).count();
        let fork = Fork {
            parent: catalog.lineage.restored_as.unwrap_or(founded_as),
            restore: own,
            version: catalog.version - replayed as u64,
            slice: node.host.store().note(SLICE_NOTE).map(|note| decode(&note)),
        };
        if self.history.is_resumed(node) {
            return Ok(());
        }
        let is_old = is_old_restore(node).await?;
        if group == CONTROL && !is_old {
            node.ask(CONTROL, &BeginEpoch { id: own, cause: EpochCause::Restore }).await?;
        }
        let end = |lineage: &Lineage| match is_old {
            true => Some(Edit::Lineage(Lineage { unheard: Default::default(), ..lineage.clone() })),
            false => Some(Edit::Restored(lineage.clone(), fork)),
        };
        if !self.history.is_shard(node)? {
            // A partition that begins after the takeover has inherited nothing.
            if group != CONTROL && catalog.version == 0 && has_taken_over(node).await? {
                lineage.taken = Some(Default::default());
            }
            if group == CONTROL {
                // Alerts need this log, so only the tokens wait for the store.
                let holders = holders(node, group)?;
                let heard = self.recall(&lineage, &holders).await?;
                lineage.unheard.retain(|&it, _| {
                    let vouching = heard.disks.values().filter(|disk| has_all_since(disk, it, 0));
                    stored.is_some() && !heard.has_store && 2 * vouching.count() <= holders.len()
                });
                lineage.unheard.values_mut().for_each(|it| *it = AWAITS_STORE);
            } else {
                lineage.unheard.clear();
            }
            return self.edit(|_| end(&lineage)).await;
        } else if is_unused(&node.view()?.topology, group) {
            let lineage = Lineage {
                restored_as: Some(own),
                taken: Some(Default::default()),
                ..Lineage::default()
            };
            return self.edit(|_| Some(Edit::Lineage(lineage.clone()))).await;
        }
        let holders = holders(node, group)?;
        let (disks, on_disks): (Vec<_>, Vec<_>) =
            ask_each(node, &holders, &ReadJournal(group)).await.into_iter().unzip();
        let is_most = |count: usize| 2 * count > holders.len();
        if !is_most(on_disks.len()) {
            return Err(unavailable("too few nodes can read their journal/ folder"));
        }
        lineage.unheard.retain(|&it, &mut bound_ms| {
            !is_most(on_disks.iter().filter(|disk| has_all_since(disk, it, bound_ms)).count())
        });
        let in_store = match stored {
            None => Journal::new(),
            Some(stored) if !lineage.unheard.is_empty() => stored.list().await?,
            // A dead store holds up no restore that the disks can vouch for.
            Some(stored) => match timeout(HEAD_START, stored.list()).await {
                Ok(Ok(journal)) => journal,
                _ => Journal::new(),
            },
        };
        lineage.unheard.retain(|&it, &mut bound_ms| !has_all_since(&in_store, it, bound_ms));
        if !lineage.unheard.is_empty() {
            tracing::warn!(group, "no journal was found, so erasures since the backup are undone");
        }
        let sources = (&disks[..], !in_store.is_empty());
        let on_disks = Journal::from_iter(on_disks.into_iter().flatten());
        let mut drills = self.repeat(&lineage, &in_store | &on_disks, sources).await?;
        // One on other machines cannot be what this restore replaces.
        drills.retain(|(drill, _)| on_disks.iter().any(|(timeline, _)| timeline == drill));
        lineage.unheard.extend(drills);
        self.edit(|_| end(&lineage)).await
    }

    /// Repeats what binds this shard in its `journal`, which is from these sources. Returns the drills
    /// that have further erasures in it.
    pub(super) async fn repeat(
        &self,
        lineage: &Lineage,
        journal: Journal,
        (disks, asks_store): (&[Address], bool),
    ) -> Result<Vec<(Timeline, Millis)>> {
        let (node, view) = (self.node, self.node.view()?);
        let of_control = gather(node, CONTROL, disks, asks_store).await?;
        let authors = authors(lineage, &(&of_control | &journal), view.cluster);
        self.replay(&journal, |timeline| authors.contains(timeline)).await?;
        // Another restore may have had other shards. Only a vehicle's first one is the same in all.
        let is_sibling = |it: &Timeline| authors.contains(it) && !lineage.ancestors.contains(it);
        let maps = &view.topology.shard_maps;
        if authors.iter().any(is_sibling) && !maps.past.is_empty() {
            for founder in 0..maps.founders {
                let journal = gather(node, node.log_of(founder)?, disks, asks_store).await?;
                self.replay(&journal, is_sibling).await?;
            }
        }
        let catalog = self.history.catalog();
        let is_left = |it| matches!(it, JournalEntry::Erased(it) if !catalog.erased.contains(&it));
        Ok(journal.into_iter().filter(|it| is_left(it.1)).map(|it| (it.0, NOT_REPEATED)).collect())
    }

    /// Reads the journals of some nodes that a drill has not `asked` yet. The holders of its backup may
    /// have been retired before an erasure, and their successors join last. Says if none is left.
    pub(super) async fn hear_other_disks(&self, asked: &mut BTreeSet<Address>) -> Result<bool> {
        let (node, lineage) = (self.node, self.history.catalog().lineage.clone());
        let is_control = self.history.group == CONTROL;
        if !lineage.is_drill() || !(is_control || self.history.is_shard(node)?) {
            return Ok(true);
        }
        let mut left = Vec::from_iter(node.view()?.topology.by_address().into_keys().cloned());
        left.retain(|at| !asked.contains(at) && !node.is_down(at));
        let (some, call) =
            (&left[..left.len().min(ASKED_AT_ONCE)], ReadJournal(self.history.group));
        if is_control {
            if !some.is_empty() {
                let heard = self.recall(&lineage, some).await?;
                asked.extend(heard.disks.into_keys());
            }
            return Ok(left.iter().all(|at| asked.contains(at)));
        }
        let (disks, journals): (Vec<_>, Vec<_>) =
            ask_each(node, some, &call).await.into_iter().unzip();
        let journal = journals.into_iter().flatten().collect();
        let drills = self.repeat(&lineage, journal, (&disks, false)).await?;
        self.edit(|catalog| {
            let mut lineage = catalog.lineage.clone();
            lineage.unheard.extend(drills.iter().copied());
            (lineage.is_drill() && lineage != catalog.lineage).then_some(Edit::Lineage(lineage))
        })
        .await?;
        let is_done = disks.len() == left.len();
        asked.extend(disks);
        Ok(is_done)
    }
}
