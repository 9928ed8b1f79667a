//! A node with no fixes and no trouble rests: all its duties share one wake-up in each [`REST_PERIOD`],
//! and the logs that it leads [rest](convoy_replica::Host::allow_rest) too.
//!
//! Whatever needs prompt duties *stirs* the node: fixes, a new topology, a change in a log's state, a
//! problem of its own, or a peer that is in doubt or hangs up. The followers of a resting log would be late
//! to miss their leader, so a caller that finds a peer silent has them [roused](Rouse).
//! `journal/idle-nodes.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::Address;
use convoy_replica::{NodeId, REST_PERIOD};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::BaseNode;
use super::slack::stretch;
use crate::rpc::{Call, Result};

/// A node rests once nothing has stirred it for this long.
const CALM: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Rest {
    state: Mutex<State>,
    ended: Notify,
    /// When the followers of each silent peer were last roused.
    roused: Mutex<BTreeMap<Address, Instant>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Stirred,
    CalmSince(Instant),
    Resting,
}

impl BaseNode {
    pub(crate) fn is_resting(&self) -> bool {
        *self.rest.state.lock() == State::Resting
    }

    pub(crate) fn stir(&self) {
        let mut state = self.rest.state.lock();
        if std::mem::take(&mut *state) == State::Resting {
            self.host.allow_rest(false);
            self.rest.ended.notify_waiters();
        }
    }

    pub(super) fn rest_if_calm(&self) {
        let mut state = self.rest.state.lock();
        match *state {
            State::Stirred => *state = State::CalmSince(Instant::now()),
            State::CalmSince(since) if since.elapsed() >= CALM => {
                *state = State::Resting;
                self.host.allow_rest(true);
            }
            State::CalmSince(_) | State::Resting => {}
        }
    }

    pub(crate) async fn until_stirred(&self) {
        let ended = self.rest.ended.notified();
        if self.is_resting() {
            ended.await;
        }
    }

    /// Waits for the next round of a duty, which is rarer while the node rests.
    pub(crate) async fn next_tick(&self, period: Duration) {
        self.next_round(period, REST_PERIOD).await;
    }

    /// The same, for a duty with a period of its own for the rest.
    pub(crate) async fn next_round(&self, period: Duration, at_rest: Duration) {
        let store = self.host.store();
        if period < at_rest && self.is_resting() {
            timeout_at(store.next_multiple(at_rest), self.until_stirred()).await.ok();
        } else {
            sleep_until(store.next_multiple(stretch(period, self.peers.slack()))).await;
        }
    }

    fn rouse_copies(&self, is_in_doubt: impl Fn(NodeId) -> bool) {
        for (_, replica) in self.replicas() {
            if replica.state().leader.is_some_and(&is_in_doubt) {
                replica.rouse(self.silence_max() / 2);
            }
        }
    }

    /// Tells the nodes that share a log with a peer that it has not answered.
    pub(super) fn rouse_followers_of(&self, peer: &str) {
        {
            let mut roused = self.rest.roused.lock();
            if roused.get(peer).is_some_and(|at| at.elapsed() < self.silence_max()) {
                return;
            }
            roused.retain(|_, at| at.elapsed() < self.silence_max());
            roused.insert(peer.into(), Instant::now());
        }
        let Ok(view) = self.view() else { return };
        let Some(silent) = view.topology.node_at(peer) else { return };
        let holders = view.topology.held_by(silent).flat_map(|(log, _)| view.topology.holders(log));
        for (_, address) in BTreeSet::from_iter(holders.filter(|(id, _)| *id != silent)) {
            let node = self.shared();
            self.spawn(async move {
                node.call_by(None, &address, &Rouse(silent), Bytes::new()).await.ok();
            });
        }
    }
}

/// Ends the rest when the process of a node that shares a log may have ended, so that the survivors
/// pair up as soon as busy ones would.
pub async fn wake_at_hang_ups(node: Arc<BaseNode>) {
    let mut hang_ups = node.env.network.hang_ups();
    loop {
        match hang_ups.recv().await {
            Ok(peer) if super::peers::fellows(&node).contains(&peer) => {
                let gone = node.view().ok().and_then(|view| view.topology.node_at(&peer));
                node.rouse_copies(|leader| Some(leader) == gone);
            }
            Ok(_) => continue,
            Err(RecvError::Lagged(_)) => node.rouse_copies(|_| true),
            Err(RecvError::Closed) => return,
        }
        node.stir();
    }
}

/// Says that a node has been silent for a third of the usual silence. If it leads resting logs, it gets
/// half a silence more to answer their followers.
#[derive(Serialize, Deserialize)]
pub struct Rouse(NodeId);

impl Call for Rouse {
    type Reply = ();

    async fn serve(self, node: &Arc<BaseNode>, _: Bytes) -> Result<()> {
        node.rouse_copies(|leader| leader == self.0);
        Ok(())
    }
}
