//! A shard's side of moving a range: the entries of its log, and the calls between the two leaders.
//!
//! The `Advance` to a handover's slice tells every shard its new ranges. A donor then logs `Release`,
//! and its leader sends each parcel to the receiver's, which logs `Adopt`. A shard supplies nothing to
//! the slice until its ranges are the new ones, so the slice ends only after every adoption.
//!
//! A donor keeps its parcels until the next `Advance`. Only that entry takes checkpoints, so none holds
//! a parcel: a copy that restarts makes them again from the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{
    HashRange, MapShare, Millis, Move, RangeSet, SettingsChange, ShardMaps, Slice, vehicle_hash,
};
use convoy_detect::Parcel;
use convoy_history::Erasure;
use convoy_net::Lane;
use convoy_routes::Trips;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Command, ShardNode, State, erasure};
use crate::base::BaseNode;
use crate::chunks::scale_patience;
use crate::codec::{decode, encode, split_entry};
use crate::rpc::{Call, PATIENCE, Result, unavailable};

/// A shard's ranges around one slice, as the `Advance` to that slice tells them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ownership {
    /// Before the slice's handover, if it has one that has not ended.
    before: RangeSet,
    after: MapShare,
}

impl Ownership {
    /// Reads the end of an `Advance`'s payload. Releases up to 0.5.0 wrote none.
    pub(super) fn in_advance(payload: &[u8]) -> Option<Self> {
        let (_, _, ownership): (Vec<SettingsChange>, BTreeMap<Slice, u64>, _) =
            postcard::from_bytes(payload).ok()?;
        ownership
    }

    pub fn of(maps: &ShardMaps, shard: usize, slice: Slice) -> Self {
        Self { before: maps.current.ranges_of(shard), after: maps.at(slice).share_of(shard) }
    }
}

/// An entry of the handover before a slice. At any other slice, or a second time, it does nothing.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Step {
    /// The payload is a list of ranges.
    Release(Slice),
    /// The payload is a [`Shipment`], and then the range's sleepers. Releases up to 0.6.1 logged none.
    Adopt(Slice, HashRange),
}

/// All that passes from the donor's state to the receiver's.
#[derive(Serialize, Deserialize)]
struct Shipment {
    /// The donor's latest `received` time.
    stamp_ms: Millis,
    trips: Bytes,
    vehicles: Parcel,
}

impl State {
    /// Takes up its ranges for slice `next`, which it has just reached or was at already.
    pub(super) fn take_up(&mut self, Ownership { before, after }: Ownership, has_advanced: bool) {
        let is_over = before == after.ranges && after.version >= self.shard.map_version_told();
        if !has_advanced && !is_over {
            return;
        }
        // Only a log that has gone on from a stale or empty copy has missed a handover.
        if *self.shard.ranges() != before {
            tracing::warn!("a shard has missed a move of its ranges");
            let mut gone = self.shard.ranges().clone();
            before.ranges().iter().for_each(|range| gone.remove(*range));
            self.release(gone.ranges());
            before.ranges().iter().for_each(|range| self.shard.claim(*range));
        }
        self.shipments.clear();
        self.shard.follow(after);
    }

    pub(super) fn take_step(&mut self, step: Step, payload: &Bytes) {
        let (Step::Release(slice) | Step::Adopt(slice, _)) = step;
        if slice != self.shard.next() || self.shard.map_version().is_some() {
            return;
        }
        match step {
            Step::Release(_) => {
                let mut ranges: Vec<HashRange> = decode(payload);
                ranges.retain(|range| self.shard.ranges().covers(*range));
                self.release(&ranges);
            }
            Step::Adopt(_, range) if self.shard.ranges().covers(range) => {}
            Step::Adopt(..) => {
                let (Shipment { stamp_ms, trips, vehicles }, sleepers) = split_entry(payload);
                if !sleepers.is_empty() {
                    self.sleepers.adopt(decode(&sleepers), slice);
                }
                self.archive.bounds.stamp_ms = self.archive.bounds.stamp_ms.max(stamp_ms);
                self.shard.adopt(vehicles);
                self.trips
                    .change(move |own| own.absorb(Trips::load(&trips).expect("they are whole")));
            }
        }
    }

    fn release(&mut self, ranges: &[HashRange]) {
        if ranges.is_empty() {
            return;
        }
        for vehicles in self.shard.release(ranges) {
            let (range, stamp_ms) = (vehicles.range, self.archive.bounds.stamp_ms);
            let trips = self.trips.get_mut().release(range).save().into();
            let sleepers = self.sleepers.release(range, self.shard.next());
            let shipment = encode(&(Shipment { stamp_ms, trips, vehicles }, sleepers));
            self.shipments.insert(range, shipment.into());
        }
    }
}

/// Has a donor's leader see its moves through. The reply is the latest slice that it has sealed.
#[derive(Serialize, Deserialize)]
pub struct Give {
    pub shard: usize,
    pub slice: Slice,
    pub moves: Vec<Move>,
}

impl Call for Give {
    const LANE: Lane = Lane::Slice;
    type Reply = Slice;

    async fn serve(self, node: &Arc<ShardNode>, _: Bytes) -> Result<Slice> {
        let (copy, slice) = (node.copy(self.shard)?, self.slice);
        let history = node.histories.of(node.log_of(self.shard)?)?;
        history.require_replayed(&node.histories)?;
        let ranges = encode(&Vec::from_iter(self.moves.iter().map(|it| it.range)));
        copy.propose(Command::Handover(Step::Release(slice)), &ranges).await?;
        let send = async |Move { range, to, .. }| {
            let shipment = copy.machine.glance(|state| {
                state.shipments.get(&range).filter(|_| state.shard.next() == slice).cloned()
            });
            let shipment =
                shipment.await.ok_or_else(|| unavailable("a donor is at another slice"))?;
            let mut erasures = history.catalog().erasures.clone();
            erasures
                .retain(|it| it.named().is_none_or(|id| range.has(vehicle_hash(id.as_bytes()))));
            let (call, patience) = (
                Take { shard: to, slice, range, erasures },
                scale_patience(PATIENCE, shipment.len()),
            );
            node.call_group(node.log_of(to)?, &call, shipment, patience).await
        };
        try_join_all(self.moves.iter().copied().map(send)).await?;
        Ok(copy.machine.progress.borrow().sealed)
    }
}

/// Has a receiver's leader log a [`Shipment`], which is the call's body.
#[derive(Serialize, Deserialize)]
pub struct Take {
    shard: usize,
    slice: Slice,
    range: HashRange,
    /// Those that are under way. They cover some of the fixes in the shipment.
    erasures: Vec<Erasure>,
}

impl Call for Take {
    const LANE: Lane = Lane::Slice;
    type Reply = ();

    async fn serve(self, node: &Arc<ShardNode>, shipment: Bytes) -> Result<()> {
        let Self { shard, slice, range, erasures } = self;
        let copy = node.copy(shard)?;
        node.histories.of(node.log_of(shard)?)?.require_replayed(&node.histories)?;
        let has_it = |State { shard, .. }: &State| {
            shard.next() > slice || (shard.next() == slice && shard.ranges().covers(range))
        };
        if copy.machine.glance(has_it).await {
            return Ok(());
        }
        for erasure in erasures {
            erasure::log(node, shard, erasure).await?;
        }
        copy.propose(Command::Handover(Step::Adopt(slice, range)), &shipment).await?;
        let is_adopted = copy.machine.glance(has_it).await;
        is_adopted.then_some(()).ok_or_else(|| unavailable("a receiver is at another slice"))
    }
}

/// Asks whether a shard knows the range of each of its trips: see [`Trips::can_release`]. It fails if the
/// shard could neither give nor take yet, for which a slice would have to wait.
#[derive(Serialize, Deserialize)]
pub struct CanGive(pub usize);

impl Call for CanGive {
    type Reply = bool;

    async fn serve(self, node: &Arc<ShardNode>, _: Bytes) -> Result<bool> {
        let copy = node.copy(self.0)?;
        copy.replica.read_barrier().await?;
        node.histories.of(node.log_of(self.0)?)?.require_erasures(&node.histories, i64::MIN)?;
        let trips = copy.machine.glance(|state| state.trips.clone()).await;
        Ok(node.env.compute.run(move || trips.can_release()).await)
    }
}

/// Asks a shard's leader for [`convoy_detect::Shard::slots`]. They may be far more than its vehicles.
#[derive(Serialize, Deserialize)]
pub struct AskSlots(pub usize);

impl Call for AskSlots {
    type Reply = usize;

    async fn serve(self, node: &Arc<ShardNode>, _: Bytes) -> Result<usize> {
        let copy = node.copy(self.0)?;
        copy.replica.read_barrier().await?;
        Ok(copy.machine.glance(|state| state.shard.slots()).await)
    }
}

/// Asks a shard's leader for the latest version of the map that its log has.
#[derive(Serialize, Deserialize)]
pub struct AskMapVersion(usize);

impl Call for AskMapVersion {
    type Reply = u32;

    async fn serve(self, node: &Arc<ShardNode>, _: Bytes) -> Result<u32> {
        let copy = node.copy(self.0)?;
        copy.replica.read_barrier().await?;
        Ok(copy.machine.glance(|state| state.shard.map_version_told()).await)
    }
}

/// The maps, with every move that has begun. Any shard that has held a range can vouch for that, since
/// all are told of a version before its first release.
pub async fn fresh_maps(
    node: &BaseNode,
    shard: usize,
    patience: Duration,
) -> Result<Arc<ShardMaps>> {
    let (log, call) = (node.log_of(shard)?, AskMapVersion(shard));
    let version = node.call_group(log, &call, Bytes::new(), patience).await?;
    let mut views = node.view.subscribe();
    let told = views.wait_for(|view| {
        view.as_ref().is_some_and(|it| it.topology.shard_maps.latest().version() >= version)
    });
    let stale = |_| unavailable("this node has not heard where the vehicles have moved");
    timeout(patience, told).await.map(drop).map_err(stale)?;
    Ok(node.view()?.topology.shard_maps.clone())
}
