//! How the control log knows the repeat of an order.
//!
//! A call may be made twice, and its first copy changes the topology that the second is for. So an
//! order has a number, which is logged in the same entry as its effect. Any coordinator then knows it.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;

use convoy_service::Order;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::ControlNode;
use super::State;
use super::retention::Periods;
use crate::codec::encode;
use crate::topology::Topology;

/// How many of the latest orders are known again.
const RECEIPTS_MAX: usize = 1_024;

pub type OrderNumber = u128;

/// The numbers of the orders that have been carried out, the latest first.
pub type Receipts = VecDeque<OrderNumber>;

/// What an order changes.
#[derive(Serialize, Deserialize)]
pub enum Effect {
    Topology(Box<Topology>),
    Retain(Periods),
}

impl State {
    pub fn has_obeyed(&self, number: OrderNumber) -> bool {
        self.receipts.contains(&number)
    }

    pub(super) fn obey(
        &mut self,
        number: OrderNumber,
        effect: Effect,
    ) -> convoy_service::Result<()> {
        if self.has_obeyed(number) {
            return Ok(());
        }
        match effect {
            Effect::Topology(topology) => self.set_topology(*topology)?,
            Effect::Retain(periods) => self.set_periods(periods)?,
        }
        self.receipts.truncate(RECEIPTS_MAX - 1);
        self.receipts.push_front(number);
        Ok(())
    }
}

impl ControlNode {
    /// A number that no other order has, on any node or in any run. With a client's key, which may be
    /// empty, it is that of the client's other tries.
    pub(crate) fn number_order(&self, order: &Order, key: &[u8]) -> OrderNumber {
        if !key.is_empty() {
            return xxh3_128(&encode(&(order, key)));
        }
        u128::from(self.env.fresh_id) << 64 | u128::from(self.orders_taken.fetch_add(1, Relaxed))
    }
}
