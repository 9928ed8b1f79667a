//! How a log obeys the erasures and revocations that it has missed, by a restore or as a stale copy.
//!
//! A log that has lost its majority serves no read that they bear on, and takes no new voter, until its
//! leader has asked the [coordinator](super::keeper). So a restart or a new leader cannot skip that.
//!
//! If the control log has lost its disks too, they may have been the only ones to have an order. So if
//! the store is silent, the catalog notes that the log awaits it. The log then takes voters, fixes and
//! slices, and only those reads wait.

use std::sync::Arc;

use bytes::Bytes;
use convoy_history::{AWAITS_STORE, Edit, Found, JournalEntry, Lineage};
use convoy_replica::{GroupId, Replica};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::keeper::{AskOrders, HandIn};
use super::lineage::{Heir, awaits_store};
use super::logs::RevokeAgain;
use super::read::HEAD_START;
use super::remote::INTERVAL;
use super::{History, HistoryNode};
use crate::rpc::{Call, Fault, Result};
use crate::topology::{CONTROL, Role};

impl History {
    /// Whether this copy has outlived its majority, and has not asked for the orders since.
    /// A restored log asks as it resumes. Its catalog shows whether it has, so new voters need not wait.
    pub fn awaits_recall(&self, node: &HistoryNode) -> bool {
        let (Some(replica), Ok(view)) = (node.replica(self.group), node.view()) else {
            return false;
        };
        let (state, topology) = (replica.state(), &view.topology);
        topology.groups[self.group as usize].is_minority(state.voters.len())
            && state.voters.contains_key(&node.id)
            && topology.charter.is_some()
            && !matches!(topology.role(self.group), Some(Role::Partition(_)))
            && self.is_resumed(node)
            && self.state.lock().recalled_in_term != Some(state.term)
    }

    fn note_wait(&self, node: &HistoryNode) {
        let waits = awaits_store(node, &self.catalog().lineage) && node.known_charter().is_ok();
        let now_ms = waits.then(|| node.readers_ms());
        let since_ms = &mut self.state.lock().awaits_store_since_ms;
        *since_ms = since_ms.filter(|_| waits).or(now_ms);
    }
}

pub(super) async fn run(node: &HistoryNode, history: &History, replica: &Replica) {
    loop {
        let (changed, state) = (replica.changed(), replica.state());
        history.note_wait(node);
        let is_due = state.leading && history.awaits_recall(node);
        if is_due && (Heir { node, history, replica }).recall().await.is_ok() {
            history.state.lock().recalled_in_term = Some(state.term);
        }
        tokio::select! {
            biased;
            () = changed => {}
            () = node.next_tick(if is_due { INTERVAL / 20 } else { INTERVAL }) => {}
        }
    }
}

impl Heir<'_> {
    /// Carries out the orders that bind a log of this lineage.
    pub(super) async fn obey(&self, lineage: &Lineage) -> Result<Found> {
        let found = self.node.ask(CONTROL, &AskOrders(self.history.group, lineage.clone())).await?;
        let mut revoked = Vec::new();
        for (_, entry) in &found.binding {
            if let JournalEntry::Erased(record) = *entry {
                self.edit(|it| (!it.erased.contains(&record)).then(|| Edit::Erase(record.into())))
                    .await?;
            } else if let JournalEntry::Revoked(token) = entry {
                revoked.push(token.digest);
            }
        }
        if !revoked.is_empty() {
            self.node.ask(CONTROL, &RevokeAgain(revoked)).await?;
        }
        Ok(found)
    }

    /// The first step of a stale copy.
    async fn recall(&self) -> Result<()> {
        let found = self.obey(&self.history.catalog().lineage).await?;
        if found.lacks_store && !found.is_whole {
            let own = self.node.view()?.cluster;
            return self.amend(|lineage| _ = lineage.unheard.insert(own, AWAITS_STORE)).await;
        }
        // Otherwise the first reads would meet objects that have been rewritten, and fail.
        timeout(HEAD_START, self.inherit()).await.ok();
        Ok(())
    }

    /// Brings a running log and the set into step, both ways.
    pub(super) async fn catch_up(&self) -> Result<()> {
        let (node, history) = (self.node, self.history);
        if history.group != CONTROL && !history.is_shard(node)? {
            return Ok(());
        }
        let lineage = history.catalog().lineage.clone();
        let found = self.obey(&lineage).await?;
        if awaits_store(node, &lineage) && !found.lacks_store {
            timeout(HEAD_START, self.inherit()).await.ok();
        }
        let own = node.view()?.cluster;
        self.amend(|lineage| found.settle(lineage, own, &history.catalog())).await?;
        let catalog = history.catalog();
        if catalog.lineage.taken.is_some() && history.group == CONTROL {
            // The takeover may have reached no disk, as those of release 0.6.0 did not.
            node.ask(CONTROL, &HandIn(CONTROL, vec![JournalEntry::Owner])).await?;
        }
        let entries = found.owed(own, &catalog, history.require_revocations(node).is_ok());
        if entries.is_empty() {
            Ok(())
        } else {
            node.ask(CONTROL, &HandIn(history.group, entries)).await
        }
    }
}

/// Tells a log's leader that the set may have news for it.
#[derive(Serialize, Deserialize)]
pub struct Obey(pub(super) GroupId);

impl Call for Obey {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        let history = &*node.of(self.0)?;
        let replica = &*node.replica(self.0).ok_or(Fault::Elsewhere(None))?;
        replica.read_barrier().await?;
        history.require_replayed(node)?;
        Heir { node, history, replica }.catch_up().await
    }
}

/// Tells a log's leader to go on without what a silent store may have.
#[derive(Serialize, Deserialize)]
pub struct ForgoStore(pub(super) GroupId);

#[derive(Serialize, Deserialize)]
pub struct Forgone {
    pub(super) has_waited: bool,
    /// The log was never restored, or has taken over already.
    pub(super) is_owner: bool,
}

impl Call for ForgoStore {
    type Reply = Forgone;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Forgone> {
        let history = &*node.of(self.0)?;
        let replica = &*node.replica(self.0).ok_or(Fault::Elsewhere(None))?;
        replica.read_barrier().await?;
        let has_waited = history.catalog().lineage.unheard.values().any(|it| *it == AWAITS_STORE);
        let forgo = |it: &mut Lineage| it.unheard.retain(|_, bound_ms| *bound_ms != AWAITS_STORE);
        Heir { node, history, replica }.amend(forgo).await?;
        let is_owner = history.is_resumed(node) && !history.catalog().lineage.is_drill();
        Ok(Forgone { has_waited, is_owner })
    }
}
