//! Where some vehicles are bound. A declaration waits in the control log, and then moves to its shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{Point, Slice, Vehicle};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::ReadNode;
use crate::base::replicas::require_current;
use crate::codec::split_entry;
use crate::rpc::{Call, PATIENCE, Result};
use crate::shard::owners::{Guess, Premise};
use crate::shard::{State, TripsOutcome};
use crate::topology::CONTROL;

#[derive(Serialize, Deserialize)]
pub struct ReadWaiting(BTreeSet<Vehicle>);

impl Call for ReadWaiting {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    /// Each vehicle's latest. `None` is a withdrawal.
    type Reply = BTreeMap<Vehicle, Option<Point>>;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Self::Reply> {
        let control = node.control.leading()?;
        let state = control.machine.state.lock();
        let asked = state.school.inputs.under_way().filter(|it| self.0.contains(it.0));
        Ok(asked.map(|(vehicle, to)| (vehicle.clone(), to)).collect())
    }
}

#[derive(Serialize, Deserialize)]
pub struct ReadDeclared {
    shard: usize,
    premise: Premise,
    vehicles: Vec<Vehicle>,
}

impl Call for ReadDeclared {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    /// `None` if the premise is wrong.
    type Reply = Option<Vec<(Vehicle, Point)>>;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Self::Reply> {
        let copy = node.shards.copy(self.shard)?;
        require_current(&copy.replica)?;
        copy.replica.read_barrier().await?;
        let look = |state: &State| {
            self.premise.holds(&state.shard).then(|| (state.trips.clone(), state.staged.clone()))
        };
        let Some((trips, staged)) = copy.machine.glance(look).await else { return Ok(None) };
        let find = move || {
            // A slice's declarations leave the queue before the shard takes in that slice's outcome.
            let outcome = staged.map(|it| split_entry::<TripsOutcome>(&it).0);
            let latest = BTreeMap::from_iter(outcome.iter().flat_map(|it| it.declared().0));
            let bound = |vehicle: Vehicle| {
                let to = latest.get(&vehicle).copied();
                to.unwrap_or_else(|| trips.destination(vehicle.as_bytes())).map(|to| (vehicle, to))
            };
            self.vehicles.into_iter().filter_map(bound).collect()
        };
        Ok(Some(node.env.background.run(find).await))
    }
}

pub async fn gather(node: &ReadNode, vehicles: Vec<Vehicle>) -> Result<Vec<(Vehicle, Point)>> {
    // The queue comes first, so that a declaration which moves meanwhile is found.
    let asked = ReadWaiting(vehicles.into_iter().collect());
    let waiting = node.ask(CONTROL, &asked).await?;
    let mut guess = Guess::first(node, PATIENCE)?;
    loop {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for vehicle in asked.0.iter().filter(|it| !waiting.contains_key(*it)) {
            let shard = guess.map().shard_of(vehicle.as_bytes());
            by_shard.entry(shard).or_default().push(vehicle.clone());
        }
        let calls = by_shard.into_iter().map(|(shard, vehicles)| {
            let call = ReadDeclared { shard, premise: guess.premise(shard, Slice::MAX), vehicles };
            async move { node.ask(node.log_of(shard)?, &call).await }
        });
        if let Some(parts) = Option::<Vec<_>>::from_iter(try_join_all(calls).await?) {
            let waiting = waiting.into_iter().filter_map(|(vehicle, to)| Some((vehicle, to?)));
            let all = BTreeMap::from_iter(waiting.chain(parts.into_iter().flatten()));
            return Ok(all.into_iter().collect());
        }
        guess.revise(node).await?;
    }
}
