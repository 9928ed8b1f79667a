//! Which start of a replica speaks for its node.
//!
//! A folder can be copied, and both copies run. To its peers that looks like a restart, except that the
//! earlier process lives on. So each start takes an [`Incarnation`] above all that it hears of, and nobody
//! who knows of it listens to a lower one again. Addresses play no part.
//!
//! Its [recovery](crate::recovery) spreads the word. Whoever answers a survey has first stored the
//! incarnation, and a leader's confirmation carries it to a majority. So by the time that it votes, every
//! majority has a member that ignores its predecessor. Messages carry the sender's [`Roll`] whenever the
//! recipient's differs, which informs those that were away or join later.
//!
//! A replica that is told of a later incarnation of itself recovers anew, which is as safe as a restart.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64;

use crate::{GroupId, NodeId, Store, wire};

/// The note in the node's identity that holds every group's roll.
pub(crate) const NOTE: &str = "incarnations";

/// Field order is the format, and the order of precedence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    count: u64,
    /// Differs for each start, also between copies of one folder.
    pub life: u64,
}

/// The latest incarnation that is known of each node's replica of one group.
pub(crate) type Roll = BTreeMap<NodeId, Incarnation>;

#[derive(Default)]
pub(crate) struct Incarnations {
    state: Mutex<State>,
    changed: Notify,
    /// How many of the changes are on disk. It is locked during a write.
    saved: tokio::sync::Mutex<u64>,
}

#[derive(Default)]
struct State {
    rolls: BTreeMap<GroupId, Roll>,
    /// Of those rolls that have not changed since it was last asked for.
    digests: BTreeMap<GroupId, u64>,
    changes: u64,
}

impl Incarnations {
    pub fn load(note: Option<&Vec<u8>>) -> io::Result<Self> {
        let rolls =
            note.map(|it| postcard::from_bytes(it)).transpose().map_err(io::Error::other)?;
        let state = State { rolls: rolls.unwrap_or_default(), ..State::default() };
        Ok(Self { state: Mutex::new(state), ..Self::default() })
    }

    pub fn latest(&self, group: GroupId, node: NodeId) -> Incarnation {
        let state = self.state.lock();
        state.rolls.get(&group).and_then(|roll| roll.get(&node)).copied().unwrap_or_default()
    }

    pub fn roll(&self, group: GroupId) -> Roll {
        self.state.lock().rolls.get(&group).cloned().unwrap_or_default()
    }

    pub fn digest(&self, group: GroupId) -> u64 {
        let State { rolls, digests, .. } = &mut *self.state.lock();
        *digests.entry(group).or_insert_with(|| xxh3_64(&wire::encode(&rolls.get(&group))))
    }

    /// Takes over whatever is later than what is known. That counts at once, and is soon on disk.
    pub fn learn(&self, group: GroupId, heard: impl IntoIterator<Item = (NodeId, Incarnation)>) {
        let State { rolls, digests, changes } = &mut *self.state.lock();
        let roll = rolls.entry(group).or_default();
        for (node, incarnation) in heard {
            if roll.get(&node) < Some(&incarnation) {
                roll.insert(node, incarnation);
                digests.remove(&group);
                *changes += 1;
                self.changed.notify_one();
            }
        }
    }
}

impl Store {
    /// An incarnation for this node's replica, above all that are known here.
    pub(crate) fn incarnate(&self, group: GroupId) -> Incarnation {
        let count = self.incarnations.latest(group, self.node_id()).count + 1;
        let incarnation = Incarnation { count, life: self.new_life() };
        self.incarnations.learn(group, [(self.node_id(), incarnation)]);
        incarnation
    }

    /// Waits until the incarnations that are known now are on disk. All groups share a write.
    pub(crate) async fn save_incarnations(&self) -> io::Result<()> {
        let Incarnations { state, saved, .. } = &self.incarnations;
        let wanted = state.lock().changes;
        let mut saved = saved.lock().await;
        if *saved < wanted {
            let (changes, note) = {
                let state = state.lock();
                (state.changes, wire::encode(&state.rolls))
            };
            self.set_note(NOTE, note.into()).await?;
            *saved = changes;
        }
        Ok(())
    }

    /// It ends if a write fails, which is the node's failure.
    pub(crate) async fn keep_saving_incarnations(&self) {
        while self.save_incarnations().await.is_ok() {
            self.incarnations.changed.notified().await;
        }
    }
}
