//! What a restored log learns from the journals of the timelines before it.
//!
//! Its leader replays their erasures before any fix is read. It goes on following the store, since a
//! drill's original goes on too.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{
    AWAITS_STORE, Catalog, Edit, Journal, JournalEntry, Lineage, NOT_REPEATED, Timeline,
};
use convoy_replica::Replica;
use convoy_service::{Descent, EpochCause};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::HistoryNode;
use super::journal::{Stored, founded_as};
use super::keeper::FOLLOW_EVERY;
use super::logs::BeginEpoch;
use super::machine::commit;
use super::remote::{INTERVAL, SWEEP_EVERY, has_any};
use super::{History, Job};
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::topology::CONTROL;

/// The note in which a backup tells its last slice.
pub const SLICE_NOTE: &str = "backup-slice-1";
/// The note with the ID that a folder got when it was restored. Releases up to 0.6.0 wrote none.
pub const RESTORED_NOTE: &str = "restored-as-1";
pub(super) const FENCED: &str =
    "a restore of this cluster has taken over its objects; stop one of the two clusters";
const TOKENS_WAIT: &str = "this cluster takes no issued token and no sign-in until the object store \
    tells which were revoked. If that is gone, give `convoy admin take-over --without-journal`, and revoke them again";
const FIXES_WAIT: &str = "fixes from before the loss of disks are not read until the object store \
    tells which were erased. If that is gone, give `convoy admin take-over --without-journal`, and erase them again";

pub(super) fn awaits_store(node: &HistoryNode, lineage: &Lineage) -> bool {
    node.env.remote.is_some() && lineage.unheard.values().any(|it| *it == AWAITS_STORE)
}

impl History {
    /// Fails from a restore, or the loss of a majority, until the erasures and revocations that the log has
    /// missed are in force again. Callers retry.
    pub fn require_replayed(&self, node: &HistoryNode) -> Result<()> {
        if self.replayed_as(node)? == node.view()?.cluster && !self.awaits_recall(node) {
            return Ok(());
        }
        Err(Fault::Elsewhere(None))
    }

    /// The control log's [`Self::require_replayed`], which also fails while revocations may be in a silent store.
    pub fn require_revocations(&self, node: &HistoryNode) -> Result<()> {
        self.require_replayed(node)?;
        match awaits_store(node, &self.catalog().lineage) {
            true => Err(unavailable(TOKENS_WAIT)),
            false => Ok(()),
        }
    }

    /// A shard's [`Self::require_replayed`], which also fails while erasures of what was received from
    /// `from_ms` on may be in a silent store.
    pub fn require_erasures(&self, node: &HistoryNode, from_ms: Millis) -> Result<()> {
        self.require_replayed(node)?;
        match from_ms < self.doubted_before_ms(node) {
            true => Err(unavailable(FIXES_WAIT)),
            false => Ok(()),
        }
    }

    /// The log may have yet to learn of erasures with bounds up to this.
    fn doubted_before_ms(&self, node: &HistoryNode) -> Millis {
        let state = self.state.lock();
        match awaits_store(node, &state.catalog.lineage) {
            true => state.awaits_store_since_ms.unwrap_or(Millis::MAX),
            false => Millis::MIN,
        }
    }

    fn replayed_as(&self, node: &HistoryNode) -> Result<Timeline> {
        self.catalog().lineage.restored_as.map_or_else(|| founded_as(node), Ok)
    }

    /// Whether it has taken the first step after a restore, if there was one.
    pub fn is_resumed(&self, node: &HistoryNode) -> bool {
        self.replayed_as(node).is_ok_and(|it| Some(it) == node.cluster_id())
    }
}

/// Only a restored cluster asks its control log.
pub async fn descent(node: &HistoryNode) -> Result<Descent> {
    if node.view()?.cluster == founded_as(node)? {
        return Ok(Descent::of_founder(node.known_charter()?.cluster.clone()));
    }
    Ok(node.ask(CONTROL, &AskDescent).await?.0)
}

/// Whether this cluster is a restore that has been told to take over.
pub async fn has_taken_over(node: &HistoryNode) -> Result<bool> {
    Ok(node.view()?.cluster != founded_as(node)? && node.ask(CONTROL, &AskDescent).await?.1)
}

#[derive(Serialize, Deserialize)]
pub struct AskDescent;

impl Call for AskDescent {
    /// With whether it has taken over.
    type Reply = (Descent, bool);

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Self::Reply> {
        let history = node.of(CONTROL)?;
        node.replica(CONTROL).ok_or(Fault::Elsewhere(None))?.read_barrier().await?;
        history.require_replayed(node)?;
        let catalog = history.catalog();
        let restores = catalog.forks.iter().map(|it| (format!("{:016x}", it.restore), it.slice));
        let descent = Descent {
            founder: node.known_charter()?.cluster.clone(),
            restores: restores.collect(),
            returns: Vec::new(),
            is_drill: catalog.is_muted_drill(),
        };
        Ok((descent, catalog.lineage.taken.is_some()))
    }
}

/// What an operator should know of a restored log.
pub(super) fn warnings(
    node: &HistoryNode,
    history: &History,
) -> impl Iterator<Item = &'static str> + use<> {
    let catalog = history.catalog();
    let lineage = &catalog.lineage;
    let blind = "this restore has found no journal, so vehicles that were erased after its backup \
        may be back, and so may revoked tokens. Erase and revoke them again, and then give `convoy admin take-over`";
    let left = "erased fixes remain in the objects of the cluster that this one was restored \
        from. If that is gone, `convoy admin take-over` deletes them";
    let has_left = lineage.has_left_fixes && node.env.remote.is_some();
    let rehearsed = "an earlier drill on these machines has erased vehicles, which this \
        restore still has. Erase them again if that was meant, and then give `convoy admin take-over`";
    // A disk's journal looks the same whether its cluster ended with it or went on without it.
    let storeless = "this restore has no object store, so it knows only the erasures and revocations \
        that its own machines took. If the original ran on while they were down, erase and revoke \
        again. Then give `convoy admin take-over`";
    let is_storeless =
        history.group == CONTROL && catalog.is_muted_drill() && node.env.remote.is_none();
    let has = |is_drills| lineage.unheard.values().any(|it| (*it == NOT_REPEATED) == is_drills);
    let waits = awaits_store(node, lineage);
    let all = [
        (waits, if history.group == CONTROL { TOKENS_WAIT } else { FIXES_WAIT }),
        (has(false) && !waits, blind),
        (is_storeless, storeless),
        (has(true), rehearsed),
        (has_left, left),
    ];
    all.into_iter().filter_map(|(holds, warning)| holds.then_some(warning))
}

pub(super) async fn run(node: &HistoryNode, history: &History, replica: &Replica) {
    let mut followed: Option<(_, Instant)> = None;
    loop {
        let (changed, is_replayed) = (replica.changed(), history.is_resumed(node));
        let (news, is_drill) = {
            let state = history.state.lock();
            let (catalog, era) = (&state.catalog, node.view().map_or(0, |it| it.topology.era()));
            let waits = awaits_store(node, &catalog.lineage);
            let news = (catalog.erased.len(), state.missed_objects().count(), waits, era);
            (news, catalog.lineage.is_drill())
        };
        if !replica.state().leading || node.known_charter().is_err() {
            followed = None;
            history.note_trouble(Job::Journal, None);
        } else if followed.is_none_or(|(seen, due)| seen != news || due <= Instant::now()) {
            let outcome = Heir { node, history, replica }.follow().await;
            let rest = if is_drill || !is_replayed { FOLLOW_EVERY } else { SWEEP_EVERY };
            followed = matches!(outcome, Ok(true)).then(|| (news, Instant::now() + rest));
            history.note_trouble(Job::Journal, outcome.as_ref().err().map(|it| it.to_string()));
            if outcome.is_err() {
                sleep(INTERVAL).await;
            }
        }
        tokio::select! {
            biased;
            () = changed => {}
            () = node.next_tick(if is_replayed { INTERVAL } else { INTERVAL / 20 }) => {}
        }
    }
}

/// A log's leader.
pub(super) struct Heir<'a> {
    pub(super) node: &'a HistoryNode,
    pub(super) history: &'a History,
    pub(super) replica: &'a Replica,
}

impl Heir<'_> {
    /// Brings the catalog and the journal into step. Says if nothing is left to wait for.
    async fn follow(&self) -> Result<bool> {
        if !self.history.is_resumed(self.node) {
            return self.resume().await.map(|()| false);
        }
        if self.node.view()?.topology.era() > 0 {
            // The control log may have forgotten how far this log's retention has come.
            self.tell_expiry(Millis::MIN).await?;
        }
        if self.history.group == CONTROL && self.may_lack_a_period() {
            let begin = BeginEpoch { id: self.node.view()?.cluster, cause: EpochCause::Restore };
            self.node.ask(CONTROL, &begin).await?;
        }
        // Status tells of a cluster without a coordinator in other words.
        let is_in_step = self.catch_up().await.is_ok();
        let Some(stored) = Stored::of(self.node, self.history.group)? else {
            return Ok(is_in_step);
        };
        let (journal, catalog) = (stored.list().await?, self.history.catalog());
        // The coordinator has written them, but its store may be another.
        let is_missing = |it: &JournalEntry| !journal.contains(&(stored.own, *it));
        let missing = Vec::from_iter(catalog.journal_entries().filter(is_missing));
        let is_journaled = missing.is_empty();
        if is_journaled {
            self.history.state.lock().journaled = catalog.erased.len();
        }
        if journal.iter().any(|(_, entry)| *entry == JournalEntry::Statement) {
            self.inherit().await?;
        }
        if !catalog.erased.is_empty() {
            self.mind_partial_takeover(&stored, &journal, &catalog.lineage).await?;
        }
        if journal.contains(&(stored.own, JournalEntry::Fenced)) {
            return Err(unavailable(FENCED));
        }
        // This store vouches for the log, so a restore would not warn of an erasure that it lacks.
        for entry in missing {
            stored.add(stored.own, entry).await?;
        }
        let keeper = self.history.state.lock().keeper.clone();
        stored.prune(&journal, keeper.map_or(0, |it| it.passed_ms())).await?;
        Ok(is_in_step && is_journaled)
    }

    /// Whether this is a drill that has not heard its store. If release 0.6.1 restored it, it has no epoch
    /// yet, and has been waiting to learn of longer periods there.
    fn may_lack_a_period(&self) -> bool {
        let catalog = self.history.catalog();
        let has_objects = |it: &Arc<History>| it.state.lock().has_objects();
        let copies = Vec::from_iter(self.node.copies.lock().values().cloned());
        let lacks_store = self.node.env.remote.is_none() && copies.iter().any(has_objects);
        catalog.is_muted_drill() && (lacks_store || awaits_store(self.node, &catalog.lineage))
    }

    /// Notes if erased fixes may remain, since a takeover did not reach the store, which was dead or not set.
    async fn mind_partial_takeover(
        &self,
        stored: &Stored<'_>,
        journal: &Journal,
        lineage: &Lineage,
    ) -> Result<()> {
        let (node, own) = (self.node, stored.own);
        if journal.contains(&(own, JournalEntry::Owner)) || !has_taken_over(node).await? {
            return Ok(());
        }
        for &ancestor in &lineage.ancestors {
            if has_any(stored.objects, ancestor, self.history.group).await? {
                let is_left = |it: &Lineage| it.has_taken().all(|taken| taken != ancestor);
                self.amend(|it| it.has_left_fixes |= is_left(it)).await?;
            }
        }
        Ok(())
    }

    /// Commits the edit that the catalog calls for, if any, whatever else changes it meanwhile.
    pub(super) async fn edit(&self, make: impl Fn(&Catalog) -> Option<Edit>) -> Result<()> {
        loop {
            let catalog = self.history.catalog();
            let Some(edit) = make(&catalog) else { return Ok(()) };
            if commit(self.replica, catalog.version, edit).await? {
                return Ok(());
            }
        }
    }

    /// Commits a change of the lineage, if it is one.
    pub(super) async fn amend(&self, change: impl Fn(&mut Lineage)) -> Result<()> {
        self.edit(|catalog| {
            let mut lineage = catalog.lineage.clone();
            change(&mut lineage);
            (lineage != catalog.lineage).then_some(Edit::Lineage(lineage))
        })
        .await
    }
}
