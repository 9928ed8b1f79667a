//! Keeps the logs from filling a disk that alone is short of room.
//!
//! Fixes are refused only once most of a shard's disks are nearly full, and a copy must log all that the
//! others take. So below a *floor* it withdraws: its log goes on as if this node were down. It stays if
//! the others are short too, or down, since no fixes come then, and the log needs its vote.

use std::sync::Arc;
use std::time::Duration;

use convoy_net::Address;
use convoy_replica::{NodeId, Replica};

use super::BaseNode;
use super::health::{Pressure, disk_reserve_bytes};
use crate::{Gauges, ballast};

const INTERVAL: Duration = Duration::from_millis(200);
/// After a start, a peer that has not yet been heard counts for so long as one with room.
const FIRST_WORD_WITHIN: Duration = Duration::from_secs(5);
pub const PROBLEM: &str = "the disk is full, so its copies take nothing more: make room, or shorten \
                           the retention and then restart this node";

#[derive(Default)]
pub struct Floor {
    /// Since the start.
    most_free_bytes: u64,
    is_passed: bool,
}

impl Floor {
    /// It leaves room for a snapshot, which may take the first half of the reserve. A node that starts
    /// nearly full may use half of what it has, to learn of a shorter retention, but not the room for a start.
    fn note(&mut self, disk: &Gauges) {
        self.most_free_bytes = self.most_free_bytes.max(disk.disk_free_bytes);
        let reserve = disk_reserve_bytes(disk);
        let mut floor = reserve / 4 * 3;
        if self.most_free_bytes < reserve {
            floor = floor.min((self.most_free_bytes / 2).max(ballast::BYTES_MAX));
        }
        self.is_passed = disk.disk_free_bytes < if self.is_passed { floor / 3 * 4 } else { floor };
    }
}

pub async fn run(node: Arc<BaseNode>) {
    loop {
        let (started, disk) = (node.replica_started.notified(), (node.env.gauges)());
        node.meters.floor.lock().note(&disk);
        let is_full = node.meters.floor.lock().is_passed;
        for (group, replica) in node.replicas() {
            let is_withdrawn = is_full && node.can_be_spared(&replica);
            if is_withdrawn != replica.is_withdrawn() {
                tracing::warn!(
                    group,
                    is_withdrawn,
                    disk.disk_free_bytes,
                    "the room for a copy has changed"
                );
                replica.set_withdrawn(is_withdrawn);
            }
        }
        tokio::select! {
            biased;
            () = started => {}
            () = node.next_tick(INTERVAL) => {}
        }
    }
}

impl BaseNode {
    /// A leader first hands over, as it does for any pressure.
    fn can_be_spared(&self, replica: &Replica) -> bool {
        let state = replica.state();
        let serves = |&(&id, address): &(&NodeId, &Address)| {
            let has_room = match self.peers.pressure(id) {
                Some(pressure) => !matches!(pressure, Some(Pressure::Disk | Pressure::Inodes)),
                None => self.started.elapsed() < FIRST_WORD_WITHIN,
            };
            id != self.id && has_room && !self.is_down(address)
        };
        !state.leading && state.voters.iter().filter(serves).count() > state.voters.len() / 2
    }

    /// Whether its copies had better be made elsewhere, and it should get no others.
    pub(crate) fn has_withdrawn(&self) -> bool {
        let (is_full, replicas) = (self.meters.floor.lock().is_passed, self.replicas());
        is_full && replicas.iter().all(|(_, it)| it.is_withdrawn()) && self.known_charter().is_ok()
    }
}
