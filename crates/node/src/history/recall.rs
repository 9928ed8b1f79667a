//! How a log that has gone on from a stale copy repeats the erasures and revocations that it has missed.
//!
//! Every node's journal has them. A log that has lost its majority serves no read that they bear on, and
//! takes no new voter, until its leader has asked. So a restart or a new leader cannot skip that.

use std::collections::{BTreeMap, BTreeSet};

use convoy_history::{Journal, Lineage};
use convoy_net::Address;
use convoy_replica::Replica;
use tokio::time::timeout;

use super::journal::{ReadJournal, Stored};
use super::lineage::{Heir, authors};
use super::read::HEAD_START;
use super::remote::INTERVAL;
use super::resume::{ASKED_AT_ONCE, ask_each};
use super::{History, HistoryNode};
use crate::rpc::Result;
use crate::topology::Role;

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
}

pub(super) async fn run(node: &HistoryNode, history: &History, replica: &Replica) {
    let (heir, mut unheard) = (Heir { node, history, replica }, BTreeSet::new());
    loop {
        let (changed, state) = (replica.changed(), replica.state());
        if state.leading
            && history.is_resumed(node)
            && let Ok(view) = node.view()
        {
            let is_new = history.state.lock().recalled_in_term != Some(state.term);
            let members = || view.topology.by_address().into_keys().cloned();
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
            {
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
}

impl Heir<'_> {
    /// Repeats what binds this log in the journals of some nodes and of the store, as far as they answer soon.
    pub(super) async fn recall(&self, lineage: &Lineage, nodes: &[Address]) -> Result<Heard> {
        let (node, call) = (self.node, ReadJournal(self.history.group));
        let (stored, own) = (Stored::of(node, self.history.group)?, node.view()?.cluster);
        let in_store = async { timeout(HEAD_START, stored.as_ref()?.list()).await.ok()?.ok() };
        let (on_disks, in_store) = tokio::join!(ask_each(node, nodes, &call), in_store);
        let heard = Heard { disks: on_disks.into_iter().collect(), has_store: in_store.is_some() };
        let journal = Journal::from_iter(heard.disks.values().chain(&in_store).flatten().copied());
        let authors = authors(lineage, &journal, own);
        self.replay(&journal, |it| *it == own || authors.contains(it)).await?;
        Ok(heard)
    }
}
