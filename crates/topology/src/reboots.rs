//! How long the history of a node that has been given up is waited for.
//!
//! A log's votes are restored in seconds, but its history may take hours to copy. So a silent node's
//! stand-ins take only the votes and the new files at first. If it returns, the moves are called off.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::Millis;
use serde::{Deserialize, Serialize};

use crate::{GroupId, NodeId, Placement, Presence, REPLACE_AFTER, Topology};

/// How long a node may be silent before its history is copied, unless its maintenance was announced.
pub const REBOOT_MS_MAX: Millis = 600_000;

/// All times are real ones. They are part of the topology, so that no new coordinator waits anew.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reboots {
    /// Until when an operator has said that each node may be away.
    announced: BTreeMap<NodeId, Millis>,
    /// The nodes whose votes have gone elsewhere, and until when their history waits, if it still does.
    away: BTreeMap<NodeId, Option<Millis>>,
}

impl Reboots {
    /// It replaces any earlier wait for that node, be that shorter or longer.
    pub fn announce(&mut self, id: NodeId, until_ms: Millis) {
        self.announced.insert(id, until_ms);
        self.away.entry(id).and_modify(|it| *it = Some(until_ms));
    }

    /// Until when a node's history is not copied.
    pub fn awaited_until_ms(&self, id: NodeId) -> Option<Millis> {
        *self.away.get(&id)?
    }

    pub(crate) fn is_away(&self, id: NodeId) -> bool {
        self.away.contains_key(&id)
    }

    /// Their moves have been called off.
    pub(crate) fn note_returns(&mut self, up: &BTreeSet<NodeId>) {
        self.away.retain(|id, _| !up.contains(id));
    }
}

impl Topology {
    /// Begins and ends the waits. It comes before [`crate::plan()`]. A node that is lost and yet
    /// `answers` has a full disk, and is not waited for.
    pub fn mind_reboots(
        &mut self,
        presence: &Presence,
        answers: impl Fn(NodeId) -> bool,
        now_ms: Millis,
    ) {
        let mut reboots = std::mem::take(&mut self.reboots);
        let Reboots { announced, away } = &mut reboots;
        away.retain(|id, _| self.is_active(*id));
        announced
            .retain(|id, until_ms| self.is_active(*id) && (now_ms < *until_ms || !answers(*id)));
        for &id in presence.lost.iter().filter(|id| self.is_active(**id) && !answers(**id)) {
            let usual_ms = now_ms + REBOOT_MS_MAX - REPLACE_AFTER.as_millis() as Millis;
            away.entry(id).or_insert(Some(announced.get(&id).copied().unwrap_or(usual_ms)));
        }
        // History is never left with a minority of its copies for the sake of a wait.
        let is_at_risk = |log: &Placement| {
            log.is_minority(log.settled().iter().filter(|id| !presence.lost.contains(id)).count())
        };
        for (id, until_ms) in away {
            let is_needed = self.held_by(*id).any(|(_, log)| is_at_risk(log));
            until_ms.take_if(|it| *it <= now_ms || is_needed);
        }
        self.reboots = reboots;
    }

    /// Whether a holder should fetch the history that it lacks. A stand-in for a node that is awaited
    /// should not, and nor should one whose move was called off.
    pub fn needs_history(&self, group: GroupId, id: NodeId) -> bool {
        let Some(log) = self.groups.get(group as usize) else { return true };
        let is_awaited =
            |it: &NodeId| !log.wanted.contains(it) && self.reboots.awaited_until_ms(*it).is_some();
        !log.is_moving_to(id) || (log.wanted.contains(&id) && !log.settled().iter().any(is_awaited))
    }
}
