//! How a restored log begins: it finds the erasures and revocations since its backup, and records where it forked.

use std::sync::Arc;

use bytes::Bytes;
use convoy_history::{AWAITS_STORE, Edit, Fork, Lineage, NOT_REPEATED};
use convoy_replica::GroupId;
use convoy_service::EpochCause;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::HistoryNode;
use super::journal::founded_as;
use super::lineage::{Heir, RESTORED_NOTE, SLICE_NOTE, has_taken_over};
use super::logs::BeginEpoch;
use super::read::{holders, tell_holders};
use super::remote::INTERVAL;
use crate::codec::{decode, encode};
use crate::rpc::{Call, Result, unavailable};
use crate::topology::{CONTROL, Role, Topology};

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
    let answers = tell_holders(node, CONTROL, &AskRestored).await;
    if 2 * answers.len() <= holders(node, CONTROL)?.len() {
        return Err(unavailable("too few nodes can tell when this cluster was restored"));
    }
    Ok(answers.iter().all(|has_the_note| !has_the_note))
}

/// Whether a log is a shard that has never held a range, and so owes nothing to any other timeline.
fn is_unused(topology: &Topology, log: GroupId) -> bool {
    let Some(Role::Shard(shard)) = topology.role(log) else { return false };
    let maps = &topology.shard_maps;
    shard >= maps.founders && maps.past.iter().all(|(it, _)| it.to != shard)
}

impl Heir<'_> {
    /// The first step of a restored log. A shard may have to wait, and then leaves it untaken.
    pub(super) async fn resume(&self) -> Result<()> {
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
        if is_unused(&node.view()?.topology, group) {
            let taken = Some(Default::default());
            let lineage = Lineage { restored_as: Some(own), taken, ..Lineage::default() };
            return self.edit(|_| Some(Edit::Lineage(lineage.clone()))).await;
        }
        if group == CONTROL || self.history.is_shard(node)? {
            let found = self.obey(&lineage).await?;
            found.settle(&mut lineage, own, &self.history.catalog());
            let is_blind = lineage.unheard.values().any(|it| *it != NOT_REPEATED);
            if group == CONTROL {
                // Alerts need this log, so only the tokens wait for the store.
                lineage.unheard.retain(|_, _| found.lacks_store);
                lineage.unheard.values_mut().for_each(|it| *it = AWAITS_STORE);
            } else if !found.has_most_disks()
                || (is_blind && found.lacks_store && !found.has_taken_over)
            {
                sleep(INTERVAL / 4).await;
                return Ok(());
            } else if is_blind {
                tracing::warn!(
                    group,
                    "no journal was found, so erasures since the backup are undone"
                );
            }
        } else {
            lineage.unheard.clear();
            // A partition that begins after the takeover has inherited nothing.
            if catalog.version == 0 && has_taken_over(node).await? {
                lineage.taken = Some(Default::default());
            }
        }
        // It has just judged for itself whether it needs the store.
        self.history.state.lock().recalled_in_term = Some(self.replica.state().term);
        let end = match is_old {
            true => Edit::Lineage(Lineage { unheard: Default::default(), ..lineage }),
            false => Edit::Restored(lineage, fork),
        };
        self.edit(|_| Some(end.clone())).await
    }
}
