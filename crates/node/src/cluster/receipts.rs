//! How the coordinator knows the repeat of an order.
//!
//! A call may be made twice, and its first copy changes the topology that the second is for. So the node
//! that takes an order numbers it, and the coordinator remembers which numbers it has carried out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::Node;
use crate::codec::encode;

/// How many of the latest orders a coordinator knows again.
const RECEIPTS_MAX: usize = 1_024;

/// Whether an order has been carried out. It is locked during an attempt.
type Receipt = Arc<tokio::sync::Mutex<bool>>;

#[derive(Default)]
pub struct Receipts {
    numbered: AtomicU64,
    latest: Mutex<VecDeque<(Bytes, Receipt)>>,
}

impl Node {
    /// A number that no other order has, on any node or in any run.
    pub(super) fn number_order(&self) -> Bytes {
        encode(&(self.env.fresh_id, self.receipts.numbered.fetch_add(1, Relaxed))).into()
    }

    /// An order with an empty number is never taken for a repeat.
    pub(super) fn receipt(&self, number: &[u8]) -> Receipt {
        let mut latest = self.receipts.latest.lock();
        if let Some((_, receipt)) = latest.iter().find(|(known, _)| known == number) {
            return receipt.clone();
        }
        let receipt = Receipt::default();
        if !number.is_empty() {
            latest.truncate(RECEIPTS_MAX - 1);
            latest.push_front((Bytes::copy_from_slice(number), receipt.clone()));
        }
        receipt
    }
}
