//! Finds out whose erasures those were that a release up to 0.5.0 has finished.
//!
//! Such a catalog keeps only the latest bound. The vehicles are in the log of actions, which had each
//! order before it was carried out. They matter until no late fix can be as old as the last of them.

use std::sync::Arc;

use convoy_core::Millis;
use convoy_history::{Erasure, LATE_AGE_MS_MAX, Tombstones};
use convoy_service::{HOUR_MS, Hour, Ledger, LedgerEntry, LedgerQuery, ServiceError};
use tokio::sync::Mutex;

use super::IngestNode;
use crate::control::ledgers::ReadLedger;
use crate::health::ReadStatus;
use crate::rpc::{Fault, Result};
use crate::topology::CONTROL;

/// An order's entry is dated by one node's clock, before its bound was found.
const ORDER_TIME_MS_MAX: Millis = 60_000;

#[derive(Default)]
pub struct Orders {
    pub tombstones: Tombstones,
    /// The entries of erasures with earlier bounds may have expired, or be lost.
    pub known_from_ms: Millis,
}

/// It is locked while the orders are being read.
pub type Cache = Arc<Mutex<Option<Arc<Orders>>>>;

impl Orders {
    pub fn note(&mut self, entry: &LedgerEntry) {
        if let Some((vehicle, at_ms)) = crate::legacy::order_to_erase(&entry.value) {
            self.tombstones.add(&Erasure { vehicle, before_ms: at_ms + ORDER_TIME_MS_MAX });
        }
    }
}

/// `None` until they have been read, which this sets off.
pub fn orders(node: &IngestNode) -> Option<Arc<Orders>> {
    let mut cache = node.old_orders.clone().try_lock_owned().ok()?;
    if cache.is_some() {
        return cache.clone();
    }
    let reader = node.shared();
    node.spawn(async move { *cache = read(&reader).await.ok().map(Arc::new) });
    None
}

async fn read(node: &IngestNode) -> Result<Orders> {
    let from_ms = node.ask(CONTROL, &ReadStatus).await?.now_ms - 2 * LATE_AGE_MS_MAX;
    let hours = from_ms / HOUR_MS..=Hour::MAX;
    let mut query = LedgerQuery { hours, ..LedgerQuery::after(Ledger::Actions, 0) };
    // Unlike an action on an incident, an order has no key.
    query.keys.push(String::new());
    let mut orders = Orders::default();
    loop {
        let page = match node.ask(CONTROL, &ReadLedger(query.clone())).await {
            Err(Fault::Service(ServiceError::Rejected(_))) => {
                return Ok(Orders { known_from_ms: Millis::MAX, ..orders });
            }
            page => page?,
        };
        page.entries.iter().for_each(|(_, entry)| orders.note(entry));
        query.after = page.through;
        if page.through >= page.last {
            if page.expired > 0 {
                let status = node.ask(CONTROL, &ReadStatus).await?;
                orders.known_from_ms =
                    status.charter.settings.close_of(status.retained_from) + ORDER_TIME_MS_MAX;
            }
            return Ok(orders);
        }
    }
}
