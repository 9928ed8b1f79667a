//! Keeps a destination that was long under way from undoing a later one.
//!
//! Its client may have been told 503, and have declared that destination and the next through another
//! node. So a request first takes a [`Turn`] from the coordinator, which refuses it if one of its
//! vehicles has been declared since. A gateway that is still waiting just takes another turn.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::RouteInput;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::ControlNode;
use super::inputs::AddInputs;
use crate::codec::decode;
use crate::rpc::{Call, PATIENCE, Result, unavailable};
use crate::topology::CONTROL;

/// Beyond so many, the vehicles are forgotten, and all turns that have been given out lapse.
const VEHICLES_MAX: usize = 65_536;

/// A coordinator's term, and how many requests it had let through.
pub type Turn = (u64, u64);

#[derive(Default)]
pub struct Declarations {
    count: u64,
    forgotten: u64,
    /// By the hash of a vehicle's ID, the count after its latest.
    latest: HashMap<u64, u64>,
}

impl Declarations {
    fn admit(&mut self, since: u64, vehicles: &[u64]) -> bool {
        let is_overtaken = |vehicle| self.latest.get(vehicle).is_some_and(|at| *at > since);
        if since < self.forgotten || vehicles.iter().any(is_overtaken) {
            return false;
        }
        if self.latest.len() > VEHICLES_MAX {
            (self.latest, self.forgotten) = (HashMap::new(), self.count);
        }
        self.count += 1;
        self.latest.extend(vehicles.iter().map(|vehicle| (*vehicle, self.count)));
        true
    }
}

/// Has the coordinator queue a list with destinations.
pub async fn declare(node: &ControlNode, add: AddInputs, body: Bytes) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        let call = AddInTurn(node.ask(CONTROL, &TakeTurn).await?, add.clone());
        if node.call_group(CONTROL, &call, body.clone(), PATIENCE).await? {
            return Ok(());
        }
    }
    Err(unavailable("other destinations for these vehicles keep overtaking them"))
}

#[derive(Serialize, Deserialize)]
pub struct TakeTurn;

impl Call for TakeTurn {
    type Reply = Turn;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<Turn> {
        Ok((node.leading()?.replica.state().term, node.declarations.lock().count))
    }
}

/// [`AddInputs`], unless the turn has passed.
#[derive(Serialize, Deserialize)]
pub struct AddInTurn(Turn, AddInputs);

impl Call for AddInTurn {
    const LANE: convoy_net::Lane = AddInputs::LANE;
    type Reply = bool;

    async fn serve(self, node: &Arc<ControlNode>, body: Bytes) -> Result<bool> {
        let inputs = decode::<Vec<RouteInput>>(&body);
        let vehicles = inputs.iter().filter_map(RouteInput::destination);
        let vehicles = Vec::from_iter(vehicles.map(|it| xxh3_64(it.0.as_bytes())));
        let Self((term, since), add) = self;
        if term != node.leading()?.replica.state().term
            || !node.declarations.lock().admit(since, &vehicles)
        {
            return Ok(false);
        }
        add.serve(node, body).await.map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_whose_own_vehicles_may_have_been_declared_since_is_refused() {
        let mut declarations = Declarations::default();
        assert!(declarations.admit(0, &[1]) && declarations.admit(0, &[2]));
        assert!(!declarations.admit(1, &[1, 2]) && declarations.admit(2, &[1, 2]));
        assert!(declarations.admit(3, &Vec::from_iter(10..11 + VEHICLES_MAX as u64)));
        assert!(declarations.admit(4, &[3]) && declarations.latest.len() == 1);
        assert!(!declarations.admit(2, &[1]));
    }
}
