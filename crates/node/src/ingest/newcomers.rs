//! The limit on the fleet.
//!
//! Each vehicle costs time in every slice, however seldom it reports, and memory on every copy of its
//! shard. Both fall due a whole lateness after its fixes are saved, and no slowing of ingest can take
//! them back. So a shard that has its share of what a node can detect in time, or of what its smallest
//! copy has room for, takes fixes only from the vehicles that it holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Fix, FixBatch, Verdict};
use convoy_net::Address;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::IngestNode;
use crate::base::peers::fellows;
use crate::rpc::{Call, Result};
use crate::shard::ShardCopy;

/// What a node needs for a vehicle of one of its copies, at the peak of a slice.
const BYTES_A_VEHICLE: u64 = 600;
/// The fixes that this allows it. One that reports every 8 s has 17 held, under the default settings.
const FIXES_A_VEHICLE: usize = 20;
const ASK_EVERY: Duration = Duration::from_secs(2);

/// Each fellow's last answer to [`AskRoom`]. That of one which is down holds until it returns.
#[derive(Default)]
pub struct Rooms(Mutex<BTreeMap<Address, usize>>);

/// Asks how many vehicles each of a node's shards may have, for its memory's sake.
#[derive(Serialize, Deserialize)]
pub struct AskRoom;

impl Call for AskRoom {
    type Reply = usize;

    async fn serve(self, node: &Arc<IngestNode>, _: Bytes) -> Result<usize> {
        Ok(node.room_a_shard())
    }
}

pub async fn ask_fellows(node: Arc<IngestNode>) {
    loop {
        if node.known_charter().is_ok() {
            let (fellows, rooms) = (fellows(&node), &node.rooms.0);
            rooms.lock().retain(|address, _| fellows.contains(address));
            let ask = async |address: Address| {
                let room = timeout(ASK_EVERY, node.call(&address, &AskRoom, Bytes::new())).await;
                Some((address, room.ok()?.ok()?))
            };
            let answers = join_all(fellows.into_iter().map(ask)).await;
            rooms.lock().extend(answers.into_iter().flatten());
        }
        node.next_tick(ASK_EVERY).await;
    }
}

impl IngestNode {
    /// A shard without a range takes no room.
    fn active_copies(&self) -> usize {
        self.shards.copies().iter().filter(|it| it.machine.progress.borrow().has_ranges).count()
    }

    fn room_a_shard(&self) -> usize {
        let vehicles = self.config.memory_bytes_max / BYTES_A_VEHICLE;
        usize::try_from(vehicles).unwrap_or(usize::MAX) / self.active_copies().max(1)
    }

    /// The share of one shard in the memory of whichever of its copies' nodes has least.
    pub(super) fn least_memory_a_shard(&self, copy: &ShardCopy) -> u64 {
        let (rooms, voters) = (self.rooms.0.lock().clone(), copy.replica.state().voters);
        let known = voters.values().filter_map(|at| rooms.get(at).copied());
        (known.fold(self.room_a_shard(), usize::min) as u64).saturating_mul(BYTES_A_VEHICLE)
    }

    /// What this node lacks for more vehicles in a shard. It is the source of one in three of the
    /// shards that it holds, or of all if it is alone.
    pub(crate) fn fleet_problem(&self, copy: &ShardCopy) -> Option<&'static str> {
        let vehicles = copy.machine.progress.borrow().vehicles;
        let sources = self.active_copies().div_ceil(copy.replica.state().voters.len().max(1));
        if vehicles * sources >= self.config.vehicles_max {
            return Some("it has as many vehicles as its cores can detect in time");
        }
        (vehicles >= self.room_a_shard()).then_some("it has as many vehicles as its memory holds")
    }

    pub(super) fn overfills(&self, copy: &ShardCopy, holder: &Address) -> bool {
        let room_at = |at: &Address| match *at == self.config.address {
            true => Some(self.room_a_shard()),
            false => self.rooms.0.lock().get(at).copied(),
        };
        let (fixes, voters) = (copy.machine.progress.borrow().fixes, copy.replica.state().voters);
        let rooms = Vec::from_iter(voters.values().map(room_at));
        room_at(holder).is_some_and(|room| overfill_alone(fixes, room, &rooms))
    }

    pub(crate) fn is_full(&self, copy: &ShardCopy) -> bool {
        let (vehicles, voters) =
            (copy.machine.progress.borrow().vehicles, copy.replica.state().voters);
        let lacks_room = |at| self.rooms.0.lock().get(at).is_some_and(|room| vehicles >= *room);
        self.fleet_problem(copy).is_some() || voters.values().any(lacks_room)
    }
}

/// Whether a shard's fixes are more than the largest fleet in `room` would hold, and most of its
/// copies have more room. Otherwise those fill as soon, and refuse by themselves.
fn overfill_alone(fixes: usize, room: usize, rooms: &[Option<usize>]) -> bool {
    let roomier = rooms.iter().filter(|other| **other > Some(room));
    fixes / FIXES_A_VEHICLE >= room && roomier.count() > rooms.len() / 2
}

/// The fixes of the shard's own vehicles, and which rows those are. A fix whose time rules it out
/// goes with them, so that it gets its final verdict and is not retried for ever.
pub async fn turn_away(copy: &ShardCopy, batch: &FixBatch) -> (FixBatch, Vec<bool>) {
    let (settings, open) =
        (copy.machine.charter.settings, copy.machine.progress.borrow().sealed + 1);
    let timely_ms = settings.start_of(open)..=settings.close_of(open) + settings.ahead_ms_max;
    let holds = |state: &crate::shard::State| {
        let goes_on = |(vehicle, fix): (_, Fix)| {
            !timely_ms.contains(&fix.time_ms) || state.shard.holds(vehicle)
        };
        Vec::from_iter(batch.iter().map(goes_on))
    };
    let is_held = copy.machine.peek(holds).await;
    (batch.select(&is_held), is_held)
}

/// The verdicts of the whole batch, in which the newcomers are told to retry.
pub fn with_retries(verdicts: Vec<Verdict>, is_held: &[bool]) -> Vec<Verdict> {
    let mut verdicts = verdicts.into_iter();
    let verdict = |is_held: &bool| is_held.then(|| verdicts.next()).flatten();
    is_held.iter().map(verdict).map(|verdict| verdict.unwrap_or(Verdict::Retry)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_copy_with_less_room_than_most_is_overfilled_alone() {
        let shapes = [[10, 11, 11], [10, 10, 10], [10, 10, 99]];
        let overfilled = shapes.map(|rooms| overfill_alone(1_000_000, 10, &rooms.map(Some)));
        assert_eq!(overfilled, [true, false, false]);
    }
}
