//! What a restored log learns from the journals of the timelines before it.
//!
//! Its leader replays their erasures before any fix is read. It goes on following the store, since a
//! drill's original goes on too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{Catalog, Edit, Journal, JournalEntry, Lineage, Timeline, has_all_since};
use convoy_replica::Replica;
use convoy_service::{Descent, EpochCause};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::HistoryNode;
use super::journal::{Stored, founded_as};
use super::logs::{BeginEpoch, RevokeAgain};
use super::machine::commit;
use super::remote::{INTERVAL, SWEEP_EVERY, has_any};
use super::resume::{AWAITS_STORE, NOT_REPEATED};
use super::{History, Job};
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::topology::CONTROL;

/// How often a drill reads the store's journals. Other timelines seldom find news there.
const FOLLOW_EVERY: Duration = Duration::from_secs(30);
/// The note in which a backup tells its last slice.
pub const SLICE_NOTE: &str = "backup-slice-1";
/// The note with the ID that a folder got when it was restored. Releases up to 0.6.0 wrote none.
pub const RESTORED_NOTE: &str = "restored-as-1";
pub(super) const FENCED: &str =
    "a restore of this cluster has taken over its objects; stop one of the two clusters";
const TOKENS_WAIT: &str = "this cluster takes no issued token and no sign-in until the object store \
    tells which were revoked. If that is gone, give `convoy admin take-over --without-lease`, and revoke them again";
const FIXES_WAIT: &str = "fixes from before the loss of disks are not read until the object store \
    tells which were erased. If that is gone, give `convoy admin take-over --without-lease`, and erase them again";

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
    let lineage = &history.catalog().lineage;
    let blind = "this restore has found no journal, so vehicles that were erased after its backup \
        may be back, and so may revoked tokens. Erase and revoke them again, and then give `convoy admin take-over`";
    let left = "erased fixes remain in the objects of the cluster that this one was restored \
        from. If that is gone, `convoy admin take-over` deletes them";
    let has_left = lineage.has_left_fixes && node.env.remote.is_some();
    let rehearsed = "an earlier drill on these machines has erased vehicles, which this \
        restore still has. Erase them again if that was meant, and then give `convoy admin take-over`";
    let has = |is_drills| lineage.unheard.values().any(|it| (*it == NOT_REPEATED) == is_drills);
    let waits = awaits_store(node, lineage);
    let all = [
        (waits, if history.group == CONTROL { TOKENS_WAIT } else { FIXES_WAIT }),
        (has(false) && !waits, blind),
        (has(true), rehearsed),
        (has_left, left),
    ];
    all.into_iter().filter_map(|(holds, warning)| holds.then_some(warning))
}

/// The other timelines that have a say in this one's history. A drill has none, but in its own restores.
pub(super) fn authors(lineage: &Lineage, journal: &Journal, own: Timeline) -> BTreeSet<Timeline> {
    let owners = journal.iter().filter(|(_, entry)| *entry == JournalEntry::Owner);
    let all = lineage.ancestors.iter().chain(owners.map(|(timeline, _)| timeline));
    all.copied().filter(|timeline| *timeline != own).collect()
}

pub(super) async fn run(node: &HistoryNode, history: &History, replica: &Replica) {
    let mut followed: Option<(_, Instant)> = None;
    let mut asked = BTreeSet::new();
    loop {
        let is_replayed = history.is_resumed(node);
        let (news, is_drill) = {
            let state = history.state.lock();
            let is_drill = state.catalog.lineage.is_drill();
            let nodes =
                node.view().ok().filter(|_| is_drill).map_or(0, |it| it.topology.nodes.len());
            let orders = state.catalog.erased.len() + state.revocations.0;
            let waits = awaits_store(node, &state.catalog.lineage);
            let era = node.view().map_or(0, |it| it.topology.era());
            ((orders, state.missed_objects().count(), nodes, waits, era), is_drill)
        };
        if !replica.state().leading || node.known_charter().is_err() {
            followed = None;
            history.note_trouble(Job::Journal, None);
        } else if followed.is_none_or(|(seen, due)| seen != news || due <= Instant::now()) {
            let outcome = Heir { node, history, replica }.follow(&mut asked).await;
            let rest = if is_drill || !is_replayed { FOLLOW_EVERY } else { SWEEP_EVERY };
            followed = matches!(outcome, Ok(true)).then(|| (news, Instant::now() + rest));
            history.note_trouble(Job::Journal, outcome.as_ref().err().map(|it| it.to_string()));
            if outcome.is_err() {
                sleep(INTERVAL).await;
            }
        }
        node.next_tick(if is_replayed { INTERVAL } else { INTERVAL / 20 }).await;
    }
}

impl Stored<'_> {
    async fn enter_as_owner(&self, journal: &Journal) -> Result<()> {
        match journal.contains(&(self.own, JournalEntry::Owner)) {
            true => Ok(()),
            false => self.add(self.own, JournalEntry::Owner).await,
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
    /// Brings the catalog and the journal in the store into step. Says if nothing is left to wait for.
    async fn follow(&self, asked: &mut BTreeSet<String>) -> Result<bool> {
        let stored = Stored::of(self.node, self.history.group)?;
        if !self.history.is_resumed(self.node) {
            return self.resume(stored.as_ref()).await.map(|()| false);
        }
        if self.node.view()?.topology.era() > 0 {
            // The control log may have forgotten how far this log's retention has come.
            self.tell_expiry(Millis::MIN).await?;
        }
        if self.history.group == CONTROL && self.may_lack_a_period() {
            let begin = BeginEpoch { id: self.node.view()?.cluster, cause: EpochCause::Restore };
            self.node.ask(CONTROL, &begin).await?;
        }
        let has_asked_all = self.hear_other_disks(asked).await?;
        let Some(stored) = stored else { return Ok(has_asked_all) };
        let journal = stored.list().await?;
        self.learn(&stored, &journal).await?;
        let catalog = self.history.catalog();
        if self.history.is_shard(self.node)? {
            stored.mirror(&catalog, &journal).await?;
            if !catalog.erased.is_empty() {
                self.mind_partial_takeover(&stored, &journal, &catalog.lineage).await?;
            }
        } else if self.history.group == CONTROL {
            // A takeover may not have reached the store.
            if catalog.lineage.taken.is_some() && catalog.lineage.restored_as.is_some() {
                stored.enter_as_owner(&journal).await?;
            }
            let (_, passed_ms) = self.history.state.lock().revocations;
            stored.mirror_revocations(self.node, &journal, passed_ms).await?;
        }
        self.history.state.lock().journaled = catalog.erased.len();
        if journal.contains(&(stored.own, JournalEntry::Fenced)) {
            return Err(unavailable(FENCED));
        }
        Ok(has_asked_all)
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

    /// What erasures need after a takeover that did not reach the store, which was dead or not set.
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
        // Restores go by this journal too. The original does not, and no lease has shown it to be gone.
        let control = Stored::of(node, CONTROL)?.expect("the node has a store");
        control.enter_as_owner(&control.list().await?).await?;
        for &ancestor in &lineage.ancestors {
            if has_any(stored.objects, ancestor, self.history.group).await? {
                self.edit(|Catalog { lineage, .. }| {
                    let is_news =
                        !lineage.has_left_fixes && lineage.has_taken().all(|it| it != ancestor);
                    let lineage = Lineage { has_left_fixes: true, ..lineage.clone() };
                    is_news.then_some(Edit::Lineage(lineage))
                })
                .await?;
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

    pub(super) async fn replay(
        &self,
        journal: &Journal,
        is_author: impl Fn(&Timeline) -> bool,
    ) -> Result<()> {
        let mut revoked = Vec::new();
        for (_, entry) in journal.iter().filter(|(timeline, _)| is_author(timeline)) {
            if let JournalEntry::Erased(record) = *entry {
                self.edit(|it| (!it.erased.contains(&record)).then(|| Edit::Erase(record.into())))
                    .await?;
            } else if let JournalEntry::Revoked(token) = entry {
                revoked.push(token.digest);
            }
        }
        if revoked.is_empty() {
            Ok(())
        } else {
            self.node.ask(CONTROL, &RevokeAgain(revoked)).await
        }
    }

    /// Does what the other timelines have written down.
    pub(super) async fn learn(&self, stored: &Stored<'_>, journal: &Journal) -> Result<()> {
        let lineage = self.history.catalog().lineage.clone();
        let authors = authors(&lineage, journal, stored.own);
        let binds = |it: &Timeline| *it == stored.own || authors.contains(it);
        self.replay(journal, binds).await?;
        if lineage.is_drill() && self.history.is_shard(self.node)? {
            self.repeat(&lineage, journal.clone(), (&[], true)).await?;
        }
        if journal.iter().any(|(_, entry)| *entry == JournalEntry::Statement) {
            self.inherit().await?;
        }
        self.edit(|catalog| {
            let mut lineage = catalog.lineage.clone();
            lineage.unheard.retain(|&it, &mut bound_ms| {
                bound_ms != AWAITS_STORE && !has_all_since(journal, it, bound_ms)
            });
            (lineage != catalog.lineage).then_some(Edit::Lineage(lineage))
        })
        .await
    }
}
