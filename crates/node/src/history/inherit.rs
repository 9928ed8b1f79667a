//! How a log that has gone back learns what became of the objects that it lists and the store lacks.
//!
//! Whoever deletes an object first writes a [`Statement`]. An object is let go only if one explains it,
//! and it is really gone. So a wrong or half-copied bucket costs nothing, and nothing here deletes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{
    Edit, Expiry, Fate, Journal, JournalEntry, Segment, Statement, Timeline, authors,
};
use convoy_replica::GroupId;
use serde::{Deserialize, Serialize};

use super::HistoryNode;
use super::journal::Stored;
use super::lineage::Heir;
use super::logs::{AskDue, NoteExpiry};
use super::remote::{has, survey};
use crate::rpc::{Call, Fault, Result};
use crate::topology::CONTROL;

/// For a few requests to the store.
const PATIENCE: Duration = Duration::from_secs(25);

impl Heir<'_> {
    /// Lists the successors of the missing objects that the statements in the store explain.
    pub(super) async fn inherit(&self) -> Result<()> {
        let (node, group) = (self.node, self.history.group);
        let (Some(store), Some(stored)) = (&node.env.remote, Stored::of(node, group)?) else {
            return Ok(());
        };
        let statements = self.statements(&stored, &stored.list().await?).await?;
        if statements.is_empty() {
            return Ok(());
        }
        let (catalog, settings) = (self.history.catalog(), node.known_charter()?.settings);
        let keep_from_ms = self.history.log.keep_from_ms(&settings).await;
        let fates = |old: &Segment, due_ms| {
            let may_explain =
                |it: &&(Timeline, Statement)| old.remote == Some(it.0) || catalog.is_inherited(old);
            let expiry = Expiry { keep_from_ms, due_ms };
            let each = statements.iter().filter(may_explain);
            Vec::from_iter(each.filter_map(|(author, it)| it.fate(*author, old, &catalog, expiry)))
        };
        if catalog.segments.iter().all(|it| fates(it, Millis::MAX).is_empty()) {
            return Ok(());
        }
        let due_ms = node.ask(CONTROL, &AskDue { of_fixes: self.history.is_shard(node)? }).await?;
        let (kept, taken) = (BTreeSet::new(), BTreeSet::new());
        for old in survey(node, (store, group), (&catalog, &kept), &taken).await?.missing {
            for fate in fates(old, due_ms) {
                if self.accept(old, fate).await? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Its own statement is ahead of a log that has gone on from a stale copy. An owner goes by no other.
    async fn statements(
        &self,
        stored: &Stored<'_>,
        journal: &Journal,
    ) -> Result<Vec<(Timeline, Statement)>> {
        let lineage = self.history.catalog().lineage.clone();
        let is_owner = lineage.has_taken().next().is_some();
        let others = authors(&lineage, journal, stored.own).into_iter().filter(|_| !is_owner);
        let mut statements = Vec::new();
        for author in others.chain([stored.own]) {
            if journal.contains(&(author, JournalEntry::Statement)) {
                statements.extend(stored.statement_of(author).await?.map(|it| (author, it)));
            }
        }
        Ok(statements)
    }

    /// Strikes off a missing object, unless its successor is missing too. Says whether it has.
    async fn accept(&self, old: &Segment, fate: Fate) -> Result<bool> {
        if let Some(successor) = &fate.successor
            && !has(self.node, self.history.group, successor).await?
        {
            return Ok(false);
        }
        // Readers must know first, or they would take the gap for a time without history.
        if let Some(before_ms) = fate.expired_before_ms {
            self.tell_expiry(before_ms).await?;
        }
        self.edit(|catalog| {
            let place = catalog.segments.iter().position(|it| it == old)?;
            Some(Edit::Replace(place..place + 1, fate.successor.clone()))
        })
        .await?;
        Ok(true)
    }

    /// Tells the coordinator from when on this log is whole, without what came before an instant.
    pub(super) async fn tell_expiry(&self, before_ms: Millis) -> Result<()> {
        let (node, history) = (self.node, self.history);
        let whole_from = history.log.whole_from(before_ms, &node.known_charter()?.settings).await;
        node.ask(CONTROL, &NoteExpiry { of_fixes: history.is_shard(node)?, whole_from }).await
    }
}

/// Asks a log's leader whether it still lists a missing segment. For an object it first reads the statements.
#[derive(Serialize, Deserialize)]
pub struct IsUnexplained(GroupId, Segment);

impl Call for IsUnexplained {
    type Reply = bool;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<bool> {
        let Self(group, segment) = self;
        let history = &*node.of(group)?;
        let replica = &*node.replica(group).ok_or(Fault::Elsewhere(None))?;
        replica.read_barrier().await?;
        if segment.remote.is_some() {
            history.require_replayed(node)?;
            if !history.state.lock().is_lost(&segment) {
                Heir { node, history, replica }.inherit().await?;
            }
        }
        Ok(history.catalog().segments.contains(&segment))
    }
}

/// No reader is told that a segment is lost before this has said so.
pub(super) async fn is_unexplained(
    node: &HistoryNode,
    group: GroupId,
    segment: &Segment,
) -> Result<bool> {
    node.call_group(group, &IsUnexplained(group, segment.clone()), Bytes::new(), PATIENCE).await
}
