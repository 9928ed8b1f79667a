//! How a log that has gone on from a stale copy repeats the erasures and revocations that it has missed.
//!
//! Every node's journal has them. A log that has lost its majority serves no read that they bear on, and
//! takes no new voter, until its leader has asked. So a restart or a new leader cannot skip that.
//!
//! The lost disks may have been the only ones to have an order. So if the store is silent, the catalog notes
//! that the log awaits it. The log then takes voters, fixes and slices, and only those reads wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use convoy_history::{Edit, Journal, JournalEntry, Lineage, Timeline};
use convoy_net::Address;
use convoy_replica::{GroupId, Replica};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::journal::{ReadJournal, Stored, spread_revocations};
use super::lineage::{Heir, authors, awaits_store};
use super::read::{HEAD_START, holders};
use super::remote::INTERVAL;
use super::resume::{ASKED_AT_ONCE, AWAITS_STORE, ask_each};
use super::{History, HistoryNode};
use crate::rpc::{Call, Fault, Result};
use crate::topology::{CONTROL, Role};

impl History {
    /// Whether this copy has outlived its majority, and has not asked for the journals since.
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
    tokio::join!(recall_for_log(node, history, replica), recall_for_store(node, history, replica));
}

/// A store that was silent at an order gets it from the leader's catalog or disk. But a new leader of the
/// control log may have missed it, and a restored catalog does not tell whose erasure it has repeated.
async fn recall_for_store(node: &HistoryNode, history: &History, replica: &Replica) {
    let (heir, mut done_in_term) = (Heir { node, history, replica }, None);
    while node.env.remote.is_some() {
        let state = replica.state();
        let is_heir = || {
            history.is_shard(node).is_ok_and(|it| it)
                && !history.catalog().lineage.ancestors.is_empty()
        };
        if state.leading
            && done_in_term != Some(state.term)
            && history.is_resumed(node)
            && (history.group == CONTROL || is_heir())
            // Other jobs tell of a store that does not answer.
            && let Ok(true) = heir.store_holders_orders().await
        {
            done_in_term = Some(state.term);
        }
        node.next_tick(INTERVAL).await;
    }
}

async fn recall_for_log(node: &HistoryNode, history: &History, replica: &Replica) {
    let (heir, mut unheard) = (Heir { node, history, replica }, BTreeSet::new());
    let mut resumed_in_term = None;
    loop {
        let (changed, state) = (replica.changed(), replica.state());
        history.note_wait(node);
        if state.leading && node.known_charter().is_ok() && !history.is_resumed(node) {
            resumed_in_term = Some(state.term);
        }
        if state.leading
            && history.is_resumed(node)
            && let Ok(view) = node.view()
        {
            let is_new = history.state.lock().recalled_in_term != Some(state.term);
            let members = || view.topology.by_address().into_keys().cloned();
            // A restore has just judged for itself whether it needs the store.
            let needs_store = history.awaits_recall(node) && resumed_in_term != Some(state.term);
            if history.awaits_recall(node) {
                unheard = members().collect();
            } else if is_new && node.host.is_disk_trusted() {
                // After a power loss every log asks, and hardly any has missed something.
                unheard.extend(members().take(ASKED_AT_ONCE));
            }
            let asked = unheard.iter().filter(|at| is_new || !node.is_down(at));
            let asked = Vec::from_iter(asked.cloned());
            if !asked.is_empty()
                && let Ok(heard) = heir.recall(&history.catalog().lineage, &asked).await
                && (!needs_store || heard.has_store || heir.await_store().await.is_ok())
            {
                if needs_store && heard.has_store {
                    // Otherwise the first reads would meet objects that have been rewritten, and fail.
                    timeout(HEAD_START, heir.inherit()).await.ok();
                }
                unheard.retain(|at| !heard.disks.contains_key(at));
                history.state.lock().recalled_in_term = Some(state.term);
            }
        }
        tokio::select! {
            biased;
            () = changed => {}
            () = node.next_tick(INTERVAL) => {}
        }
    }
}

/// Who has answered a question for journals.
pub(super) struct Heard {
    pub(super) disks: BTreeMap<Address, Journal>,
    pub(super) has_store: bool,
    /// What the timelines that have a say in this one have written, there or in the store.
    binding: Journal,
}

impl Heard {
    /// What binds, and what drills have written on those disks.
    fn with_drills(&self) -> Journal {
        self.disks.values().flatten().chain(&self.binding).copied().collect()
    }
}

impl Heir<'_> {
    /// Repeats what binds this log in the journals of some nodes and of the store, as far as they answer soon.
    pub(super) async fn recall(&self, lineage: &Lineage, nodes: &[Address]) -> Result<Heard> {
        let (node, call) = (self.node, ReadJournal(self.history.group));
        let (stored, own) = (Stored::of(node, self.history.group)?, node.view()?.cluster);
        let in_store = async { timeout(HEAD_START, stored.as_ref()?.list()).await.ok()?.ok() };
        let (on_disks, in_store) = tokio::join!(ask_each(node, nodes, &call), in_store);
        let disks = BTreeMap::from_iter(on_disks);
        let mut binding = Journal::from_iter(disks.values().chain(&in_store).flatten().copied());
        let authors = authors(lineage, &binding, own);
        binding.retain(|(it, _)| *it == own || authors.contains(it));
        self.replay(&binding, |_| true).await?;
        let heard = Heard { disks, has_store: in_store.is_some(), binding };
        if lineage.is_drill() {
            // Unlike an erasure, a revocation that an earlier drill on these machines only tried out
            // destroys nothing, since a new token can be issued.
            let mut all = heard.with_drills();
            all.retain(|(_, entry)| matches!(entry, JournalEntry::Revoked(_)));
            self.replay(&all.difference(&heard.binding).copied().collect(), |_| true).await?;
            self.adopt_revocations(&all, own).await;
        }
        Ok(heard)
    }

    /// Writes other timelines' revocations down as its `own`. A later restore that goes by this timeline
    /// may not go by those, or may not reach the place where they were found.
    async fn adopt_revocations(&self, journal: &Journal, own: Timeline) {
        let (_, passed_ms) = self.history.state.lock().revocations;
        let is_due = |it: JournalEntry| !it.is_spent_at(passed_ms) && !journal.contains(&(own, it));
        let revoked = BTreeSet::from_iter(journal.iter().filter_map(|&(_, entry)| match entry {
            JournalEntry::Revoked(token) if is_due(entry) => Some(token),
            _ => None,
        }));
        if !revoked.is_empty() {
            // Only a later restore needs this, so it stops no other.
            spread_revocations(self.node, Vec::from_iter(revoked), passed_ms).await.ok();
        }
    }

    /// Copies the orders on the holders' disks to the store, each under its author's name, so that they
    /// bind no more than before. Says if most holders have answered.
    async fn store_holders_orders(&self) -> Result<bool> {
        use JournalEntry::{Fenced, Owner, Since, Statement};
        let (node, group) = (self.node, self.history.group);
        let Some(stored) = Stored::of(node, group)? else { return Ok(true) };
        let (in_store, holders) = (stored.list().await?, holders(node, group)?);
        let answers = ask_each(node, &holders, &ReadJournal(group)).await;
        let has_most = 2 * answers.len() > holders.len();
        let on_disks = Journal::from_iter(answers.into_iter().flat_map(|(_, it)| it));
        for &(timeline, entry) in on_disks.difference(&in_store) {
            if !matches!(entry, Since(_) | Owner | Fenced | Statement) {
                stored.add(timeline, entry).await?;
            }
        }
        Ok(has_most)
    }

    /// [`Self::learn`] ends the wait.
    async fn await_store(&self) -> Result<()> {
        let (own, has_store) = (self.node.view()?.cluster, self.node.env.remote.is_some());
        self.edit(|catalog| {
            let mut lineage = catalog.lineage.clone();
            let is_news = lineage.unheard.insert(own, AWAITS_STORE).is_none();
            (has_store && is_news).then_some(Edit::Lineage(lineage))
        })
        .await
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
        let (history, own) = (&*node.of(self.0)?, node.view()?.cluster);
        let replica = &*node.replica(self.0).ok_or(Fault::Elsewhere(None))?;
        replica.read_barrier().await?;
        let has_waited = history.catalog().lineage.unheard.contains_key(&own);
        let heir = Heir { node, history, replica };
        heir.edit(|catalog| {
            let mut lineage = catalog.lineage.clone();
            lineage.unheard.remove(&own).map(|_| Edit::Lineage(lineage))
        })
        .await?;
        let is_owner = history.is_resumed(node) && !history.catalog().lineage.is_drill();
        Ok(Forgone { has_waited, is_owner })
    }
}
