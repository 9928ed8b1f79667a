//! The way from a client's batch to its shards' logs.
//!
//! The [`gateway`] on the node that took the request admits it, deals its fixes out by shard, and
//! sends them to the nodes that lead those (`forward`, `search`).
//! There the [`leader`] stamps and commits them. Both ends
//! merge what is waiting (`queue`), so the calls and log entries do not grow with the requests.
//!
//! A gateway's batch `interval` grows with the cluster, under load, and near a [close](crate::base::close). No fix
//! waits for a batch when its own close is near. The fleet has a limit (`newcomers`). A fix that is
//! [`ahead`] of the clock is not sent on. One whose slice has closed takes another way ([`late`]).

pub mod ahead;
mod alarm_rate;
mod erased;
mod forward;
pub mod gateway;
mod hold;
mod interval;
pub mod late;
mod late_lane;
pub mod leader;
mod moved;
pub mod newcomers;
mod queue;
pub mod refused;
mod reservation;
mod room;
pub mod saved_ledgers;
mod search;
mod unnamed;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{BatchSummary, FixBatch, Verdict};
use convoy_service::Admission;
use serde::{Deserialize, Serialize};

use self::queue::{Batch, Outcome, Part, Run};
pub use self::reservation::{BYTES_A_VEHICLE, SLEEPER_BYTES};
use crate::base::BaseNode;
use crate::history::HistoryNode;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::shard::ShardNode;

crate::rpc::calls! {
    IngestNode, 50..70;
    50 => Append,
    51 => search::Probe,
    52 => newcomers::AskRoom,
    53 => ahead::AskBounds,
    54 => late::Keep,
    65 => refused::AskRefused,
}

/// A node's part in ingest.
pub struct IngestNode {
    this: Weak<Self>,
    base: Arc<BaseNode>,
    histories: Arc<HistoryNode>,
    shards: Arc<ShardNode>,
    gateway: OnceLock<Arc<gateway::Gateway>>,
    forwarder: forward::Forwarder,
    searches: search::Searches,
    leader: leader::Leader,
    hold: hold::Hold,
    rooms: newcomers::Rooms,
    old_orders: unnamed::Cache,
    refusals: refused::Refusals,
    pub alarm_rate: alarm_rate::AlarmRate,
}

crate::base::part!(IngestNode);

impl IngestNode {
    pub fn new(
        base: &Arc<BaseNode>,
        histories: &Arc<HistoryNode>,
        shards: &Arc<ShardNode>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            base: base.clone(),
            histories: histories.clone(),
            shards: shards.clone(),
            gateway: Default::default(),
            forwarder: Default::default(),
            searches: Default::default(),
            leader: Default::default(),
            hold: Default::default(),
            rooms: Default::default(),
            alarm_rate: Default::default(),
            old_orders: Default::default(),
            refusals: Default::default(),
        })
    }

    /// `None` until this node has been sent fixes.
    pub fn admission(&self) -> Option<&Admission> {
        self.gateway.get().map(|gateway| &gateway.admission)
    }
}

/// Hands batches to the node that leads their shards, or to a hub. The call's body has them one after
/// another.
#[derive(Serialize, Deserialize)]
pub struct Append {
    batches: Vec<Appended>,
    terms: Terms,
}

#[derive(Serialize, Deserialize)]
struct Appended {
    shard: usize,
    /// Where in the body it ends.
    end: usize,
    /// Its gateway has checked every row, so the leader need not read them for that.
    summary: BatchSummary,
    runs: Vec<Run>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Terms {
    /// How long the batches may wait for other gateways'.
    wait_max: Duration,
    /// They are of light tokens, and are taken even while memory is full.
    is_light: bool,
    is_for_hub: bool,
}

impl Append {
    fn of(batches: &[Batch], terms: Terms) -> (Self, Bytes) {
        let mut body = Vec::with_capacity(batches.iter().map(Batch::bytes).sum());
        let write = |batch: &Batch| {
            batch.write_to(&mut body);
            let mut summary = BatchSummary::default();
            batch.parts().for_each(|fixes| summary.add(fixes.summary()));
            Appended { shard: batch.shard(), end: body.len(), summary, runs: batch.runs() }
        };
        (Self { batches: batches.iter().map(write).collect(), terms }, body.into())
    }
}

impl Call for Append {
    /// For each batch. A lone batch's fault at a leader is the call's, so that another is tried.
    type Reply = Vec<Outcome>;

    /// Only a fix that is ahead of the clock can be refused now and saved later.
    fn hedge(mut outcomes: Vec<Outcome>) -> Vec<Outcome> {
        let verdicts = outcomes.iter_mut().flatten().flatten();
        verdicts.filter(|it| **it == Verdict::Ahead).for_each(|it| *it = Verdict::Retry);
        outcomes
    }

    async fn serve(self, node: &Arc<IngestNode>, body: Bytes) -> Result<Vec<Outcome>> {
        let Terms { wait_max, is_light, is_for_hub } = self.terms;
        let (mut parts, mut start) = (Vec::new(), 0);
        for Appended { shard, end, summary, runs } in self.batches {
            let bytes = body.get(start..end).ok_or_else(|| unavailable("a batch is cut short"))?;
            let fixes = FixBatch::from_parts(bytes.into(), summary);
            parts.push(Part { shard, fixes, ticket: None, runs });
            start = end;
        }
        drop(body);
        if is_for_hub {
            gateway::gateway(node)?;
            let shards = Vec::from_iter(parts.iter().map(|part| part.shard));
            let pushed = node.forwarder.push(node, parts, is_light, wait_max.is_zero());
            let mut outcomes = BTreeMap::from_iter(pushed.await);
            let take = |shard| outcomes.remove(&shard).unwrap_or(Err(Fault::Elsewhere(None)));
            return Ok(shards.into_iter().map(take).collect());
        }
        let outcomes = leader::append(node, parts, wait_max, is_light).await;
        if let [Err(fault)] = &outcomes[..] { Err(fault.clone()) } else { Ok(outcomes) }
    }
}
