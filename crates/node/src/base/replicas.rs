//! This node's copies of logs, as far as all kinds are alike.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use convoy_replica::{GroupId, Replica};
use futures::future::OptionFuture;

use super::BaseNode;
use crate::health::Pressure;
use crate::rpc::{Fault, Result};
use crate::topology::Standing;

impl BaseNode {
    pub(crate) fn replica(&self, group: GroupId) -> Option<Arc<Replica>> {
        self.replicas.lock().get(&group).cloned()
    }

    pub(crate) fn replicas(&self) -> Vec<(GroupId, Arc<Replica>)> {
        self.replicas.lock().iter().map(|(group, replica)| (*group, replica.clone())).collect()
    }

    /// Returns once this node leads a log, or once it does not.
    pub(crate) async fn until_leading(&self, group: GroupId, is_wanted: bool) {
        loop {
            let started = self.replica_started.notified();
            let replica = self.replica(group);
            let changed = OptionFuture::from(replica.as_ref().map(|it| it.changed()));
            if replica.is_some_and(|it| it.state().leading) == is_wanted {
                return;
            }
            tokio::select! {
                biased;
                () = started => {}
                Some(()) = changed => {}
            }
        }
    }

    pub(crate) fn is_fit_to_lead(&self) -> bool {
        self.can_go_on_leading() && self.pressure().is_none()
    }

    /// Whether its leads can wait for a good time to move. A node that is just over its memory would free
    /// little by them, and its peers, which hold the same copies, are most likely near theirs.
    pub(crate) fn can_go_on_leading(&self) -> bool {
        let standing =
            self.view().ok().and_then(|view| Some(view.topology.nodes.get(&self.id)?.standing));
        standing == Some(Standing::Active)
            && !self.leaving.load(Relaxed)
            && !self.clock_is_wrong()
            && !self.peers.is_slow()
            && self.pressure().is_none_or(|it| it == Pressure::Memory)
    }

    /// Whether every copy that this node should hold has caught up. Until then, loading them keeps
    /// its threads busy.
    pub(crate) fn has_caught_up(&self) -> bool {
        let is_current = |group| self.replica(group).is_some_and(|copy| copy.state().current);
        self.view().is_ok_and(|view| view.topology.held_by(self.id).all(|held| is_current(held.0)))
    }
}

pub fn require_leading(replica: &Replica) -> Result<()> {
    let state = replica.state();
    if state.leading { Ok(()) } else { Err(Fault::Elsewhere(state.leader)) }
}

/// A copy answers readers only once it has caught up, and while it hears from a leader.
pub fn require_current(replica: &Replica) -> Result<()> {
    let state = replica.state();
    if state.current && state.leader.is_some() {
        Ok(())
    } else {
        Err(Fault::Elsewhere(state.leader))
    }
}
