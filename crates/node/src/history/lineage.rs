//! What a restored log learns from the journals of the timelines before it.
//!
//! Its leader replays their erasures before any fix is read. It goes on following the store, since a
//! drill's original goes on too. An object that the original has deleted is let go only if that
//! wrote a statement of it, so a wrong or half-copied bucket deletes nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_history::{
    Catalog, Edit, Fate, Fork, Journal, JournalEntry, Kind, Lineage, Statement, Timeline,
    has_all_since,
};
use convoy_replica::{GroupId, Replica};
use convoy_service::Descent;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::HistoryNode;
use super::journal::{ReadJournal, Stored, founded_as};
use super::logs::CountAge;
use super::machine::commit;
use super::read::{HEAD_START, holders};
use super::remote::{INTERVAL, SWEEP_EVERY, has};
use super::{History, Job};
use crate::codec::decode;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::topology::{CONTROL, Role, Topology};

/// How often a drill reads the store's journals. Other timelines seldom find news there.
const FOLLOW_EVERY: Duration = Duration::from_secs(30);
/// The note in which a backup tells its last slice.
pub const SLICE_NOTE: &str = "backup-slice-1";
pub(super) const FENCED: &str =
    "a restore of this cluster has taken over its objects; stop one of the two clusters";

impl History {
    /// Fails from a restore until the erasures since its backup are in force again. Callers retry.
    pub fn require_replayed(&self, node: &HistoryNode) -> Result<()> {
        let replayed_as =
            self.catalog().lineage.restored_as.map_or_else(|| founded_as(node), Ok)?;
        if replayed_as == node.view()?.cluster {
            return Ok(());
        }
        Err(Fault::Elsewhere(None))
    }
}

/// Only a restored cluster asks its control log.
pub async fn descent(node: &HistoryNode) -> Result<Descent> {
    if node.view()?.cluster == founded_as(node)? {
        return Ok(Descent::of_founder(node.known_charter()?.cluster.clone()));
    }
    node.ask(CONTROL, &AskDescent).await
}

#[derive(Serialize, Deserialize)]
pub struct AskDescent;

impl Call for AskDescent {
    type Reply = Descent;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Descent> {
        let history = node.of(CONTROL)?;
        node.replica(CONTROL).ok_or(Fault::Elsewhere(None))?.read_barrier().await?;
        history.require_replayed(node)?;
        let catalog = history.catalog();
        let restores = catalog.forks.iter().map(|it| (format!("{:016x}", it.restore), it.slice));
        Ok(Descent {
            founder: node.known_charter()?.cluster.clone(),
            restores: restores.collect(),
            is_drill: catalog.lineage.is_drill(),
        })
    }
}

/// What an operator should know of a restored log.
pub(super) fn warnings(
    node: &HistoryNode,
    lineage: &Lineage,
) -> impl Iterator<Item = &'static str> + use<> {
    let blind = "this restore has found no journal, so vehicles that were erased after its backup \
        are back. Erase them again, and then give `convoy admin take-over`";
    let left = "erased fixes remain in the objects of the cluster that this one was restored \
        from. If that is gone, `convoy admin take-over` deletes them";
    let has_left = lineage.has_left_fixes && node.env.remote.is_some();
    let all = [(!lineage.unheard.is_empty(), blind), (has_left, left)];
    all.into_iter().filter_map(|(holds, warning)| holds.then_some(warning))
}

/// Whether a log is a shard that has never held a range, and so owes nothing to any other timeline.
fn is_unused(topology: &Topology, log: GroupId) -> bool {
    let Some(Role::Shard(shard)) = topology.role(log) else { return false };
    let maps = &topology.shard_maps;
    shard >= maps.founders && maps.past.iter().all(|(it, _)| it.to != shard)
}

/// The other timelines that have a say in this one's history. A drill has none, but in its own restores.
pub(super) fn authors(lineage: &Lineage, journal: &Journal, own: Timeline) -> BTreeSet<Timeline> {
    let owners = journal.iter().filter(|(_, entry)| *entry == JournalEntry::Owner);
    let all = lineage.ancestors.iter().chain(owners.map(|(timeline, _)| timeline));
    all.copied().filter(|timeline| *timeline != own).collect()
}

pub(super) async fn run(node: &HistoryNode, history: &History, replica: &Replica) {
    let mut followed: Option<((usize, usize), Instant)> = None;
    loop {
        let is_replayed = history.require_replayed(node).is_ok();
        let (news, is_drill) = {
            let state = history.state.lock();
            let news = (state.catalog.erased.len(), state.missed_objects().count());
            (news, state.catalog.lineage.is_drill())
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
        node.next_tick(if is_replayed { INTERVAL } else { INTERVAL / 20 }).await;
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
    pub(super) async fn follow(&self) -> Result<bool> {
        let stored = Stored::of(self.node, self.history.group)?;
        if self.history.require_replayed(self.node).is_err() {
            return self.resume(stored.as_ref()).await.map(|()| false);
        }
        let Some(stored) = stored else { return Ok(true) };
        let journal = stored.list().await?;
        let (is_settled, catalog) = (self.learn(&stored, &journal).await?, self.history.catalog());
        if self.history.is_shard(self.node)? {
            stored.mirror(&catalog, &journal).await?;
        }
        self.history.state.lock().journaled = catalog.erased.len();
        if journal.contains(&(stored.own, JournalEntry::Fenced)) {
            return Err(unavailable(FENCED));
        }
        Ok(is_settled)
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

    async fn replay(&self, journal: &Journal, is_author: impl Fn(&Timeline) -> bool) -> Result<()> {
        for (_, entry) in journal.iter().filter(|(timeline, _)| is_author(timeline)) {
            if let JournalEntry::Erased(record) = *entry {
                self.edit(|it| (!it.erased.contains(&record)).then(|| Edit::Erase(record.into())))
                    .await?;
            }
        }
        Ok(())
    }

    /// The first step of a restored log. Whatever has run on these machines counts as an author.
    async fn resume(&self, stored: Option<&Stored<'_>>) -> Result<()> {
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
        if self.history.require_replayed(node).is_ok() {
            return Ok(());
        } else if !self.history.is_shard(node)? {
            lineage.unheard.clear();
            return self.edit(|_| Some(Edit::Restored(lineage.clone(), fork))).await;
        } else if is_unused(&node.view()?.topology, group) {
            let lineage = Lineage {
                restored_as: Some(own),
                taken: Some(Default::default()),
                ..Lineage::default()
            };
            return self.edit(|_| Some(Edit::Lineage(lineage.clone()))).await;
        }
        let (holders, call) = (holders(node, group)?, &ReadJournal(group));
        let asked = holders.iter().map(|at| timeout(HEAD_START, node.call(at, call, Bytes::new())));
        let on_disks = Vec::from_iter(join_all(asked).await.into_iter().flatten().flatten());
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
        let authors = authors(&lineage, &in_store, own);
        self.replay(&in_store, |timeline| authors.contains(timeline)).await?;
        self.replay(&on_disks.into_iter().flatten().collect(), |_| true).await?;
        lineage.unheard.retain(|&it, &mut bound_ms| !has_all_since(&in_store, it, bound_ms));
        if !lineage.unheard.is_empty() {
            tracing::warn!(group, "no journal was found, so erasures since the backup are undone");
        }
        self.edit(|_| Some(Edit::Restored(lineage.clone(), fork))).await
    }

    /// Does what the other timelines have written down. Says if that is all done.
    pub(super) async fn learn(&self, stored: &Stored<'_>, journal: &Journal) -> Result<bool> {
        let lineage = self.history.catalog().lineage.clone();
        let authors = authors(&lineage, journal, stored.own);
        self.replay(journal, |timeline| authors.contains(timeline)).await?;
        self.edit(|catalog| {
            let mut lineage = catalog.lineage.clone();
            lineage.unheard.retain(|&it, &mut bound_ms| !has_all_since(journal, it, bound_ms));
            (lineage != catalog.lineage).then_some(Edit::Lineage(lineage))
        })
        .await?;
        let (mut is_settled, is_owner) = (true, lineage.has_taken().next().is_some());
        for author in authors.into_iter().filter(|_| !is_owner) {
            if journal.contains(&(author, JournalEntry::Statement))
                && let Some(statement) = stored.statement_of(author).await?
            {
                is_settled &= self.inherit(author, &statement).await?;
            }
        }
        Ok(is_settled)
    }

    /// Lets go of the objects that a statement explains, and that are really gone.
    async fn inherit(&self, author: Timeline, statement: &Statement) -> Result<bool> {
        let (node, group, catalog) = (self.node, self.history.group, self.history.catalog());
        let keep_from_ms = self.history.log.keep_from_ms(&node.known_charter()?.settings).await;
        let mut expired = None;
        for old in catalog.segments.iter().rev().filter(|it| catalog.is_inherited(it)) {
            let fate = statement.fate(author, old, &catalog, keep_from_ms);
            let is_covered = |until_ms| expired.is_some_and(|(_, it)| it >= until_ms);
            match fate {
                None => {}
                Some(Fate::Expired(until_ms)) if is_covered(until_ms) => {}
                Some(_) if has(node, group, old).await? => {}
                Some(Fate::Expired(until_ms)) => expired = Some((old.kind, until_ms)),
                Some(Fate::Replaced(Some(new))) if !has(node, group, &new).await? => {}
                Some(Fate::Replaced(new)) => {
                    self.edit(|catalog| {
                        let place = catalog.segments.iter().position(|it| it == old)?;
                        Some(Edit::Replace(place..place + 1, new.clone()))
                    })
                    .await?;
                }
            }
        }
        let Some((kind, until_ms)) = expired else { return Ok(true) };
        Ok(!node.ask(CONTROL, &CountAge { of_fixes: kind != Kind::Pack, until_ms }).await?)
    }
}
