//! How a restored control log keeps the periods of retention that were lengthened after its backup.
//!
//! It weighs each one that a journal shows, whenever that is heard. While the store may hide one,
//! no time counts towards retention.

use bytes::Bytes;
use convoy_history::{Fork, Journal, JournalEntry};
use futures::future::join_all;

use super::journal::{ReadJournal, spread};
use super::lineage::Heir;
use super::logs::RetainAgain;
use super::resume::AWAITS_STORE;
use super::{History, HistoryNode};
use crate::rpc::{Call, Result};
use crate::topology::CONTROL;

impl History {
    /// Whether this control log is a restore that has yet to hear the journals which have its periods.
    pub fn may_lack_a_period(&self, node: &HistoryNode) -> bool {
        let (is_resumed, own) = (self.is_resumed(node), node.cluster_id());
        let copies = Vec::from_iter(node.copies.lock().values().cloned());
        let has_objects = copies.iter().any(|it| it.state.lock().has_objects());
        let state = self.state.lock();
        let lineage = &state.catalog.lineage;
        let mut unheard = lineage.unheard.iter().filter(|(timeline, _)| Some(**timeline) != own);
        let is_store_missed = match node.env.remote {
            Some(_) => unheard.any(|(_, bound_ms)| *bound_ms == AWAITS_STORE),
            None => state.catalog.is_muted_drill() && has_objects,
        };
        !is_resumed || is_store_missed
    }
}

impl Heir<'_> {
    /// [`Self::weigh_periods`], if this is the control log of a restore.
    pub(super) async fn learn_periods(&self, journal: Journal) -> Result<()> {
        let own = self.node.view()?.cluster;
        let fork = self.history.catalog().forks.iter().copied().find(|it| it.restore == own);
        let Some(fork) = fork.filter(|_| self.history.group == CONTROL) else { return Ok(()) };
        self.weigh_periods(fork, journal).await
    }

    /// Takes the longer periods in a `journal` and on this disk. An earlier drill's on these machines
    /// count too, since keeping history longer destroys nothing.
    pub(super) async fn weigh_periods(&self, fork: Fork, mut journal: Journal) -> Result<()> {
        let node = self.node;
        // A disk that cannot be read is reported by its own job, and must not stop a restore.
        let on_disk = ReadJournal(CONTROL).serve(&node.shared(), Bytes::new()).await;
        journal.extend(on_disk.unwrap_or_default());
        let periods = Vec::from_iter(fork.unweighed_periods(&journal));
        if !periods.is_empty() {
            node.ask(CONTROL, &RetainAgain(periods.clone())).await?;
            // One that is not written down is weighed again.
            let note = |period| spread(node, CONTROL, JournalEntry::Weighed(period));
            join_all(periods.into_iter().map(note)).await;
        }
        Ok(())
    }
}
