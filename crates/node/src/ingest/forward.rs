//! Sends a gateway's waves on: one call to each node that leads, or one to a *hub*.
//!
//! If every node of a large cluster called every leader, the calls and sockets would grow with the
//! square of its size, and most calls would carry one fix. So a small wave goes whole to one of a few
//! hubs, which merges it into its own. A wave that is worth its calls never does, which bounds a hub's work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use convoy_net::Address;
use convoy_replica::{GroupId, NodeId};
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::interval::{Interval, LOADED, LONGEST, SHORTEST};
use super::queue::{Batch, Outcome, Part, Queue, Wave};
use super::search::{PATIENCE, call_leader};
use super::{Append, IngestNode, Terms, leader};
use crate::rpc::{Call, Fault, Result};
use crate::topology::{CONTROL, Standing, View};

/// A cluster of up to so many nodes has no hubs.
const DIRECT_NODES_MAX: usize = 32;
/// A wave with so many fixes for each leader goes straight to them.
const DIRECT_FIXES_MIN: usize = 32;
const HUBS_TRIED: usize = 3;
/// How often a call that has no answer yet looks whether its shards have other leaders.
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Forwarder {
    /// For other tokens, and for light ones.
    queues: [Queue; 2],
    interval: Mutex<Interval>,
    /// The hubs that have answered with a fault or not in time, the latest last.
    failed_hubs: Mutex<Vec<Address>>,
}

impl Forwarder {
    pub fn interval(&self, node: &IngestNode) -> Duration {
        let (nodes, is_near) = (node.view().map_or(1, |view| view.size()), node.close_is_near());
        self.interval.lock().length(nodes, is_near)
    }

    /// The fault may be the shard's, or that of a hub which cannot call out. Only another hub can tell.
    fn note_failed(&self, hub: &Address, hubs: &[Address]) {
        let mut failed = self.failed_hubs.lock();
        failed.retain(|it| it != hub && hubs.contains(it));
        failed.push(hub.clone());
    }

    /// Queues parts for the next wave, and gives their outcomes.
    pub async fn push(
        &self,
        node: &IngestNode,
        parts: Vec<Part>,
        is_light: bool,
        is_urgent: bool,
    ) -> Vec<(usize, Outcome)> {
        let due = (!is_urgent).then(|| {
            let (length, now_ms) = (self.interval(node), node.guessed_wall_ms());
            Instant::now() + self.interval.lock().wait(length, now_ms)
        });
        self.queues[usize::from(is_light)].push(parts, due).await
    }
}

pub async fn run(node: Arc<IngestNode>, is_light: bool) {
    let (node, forwarder) = (&*node, &node.forwarder);
    let start = |wave: Wave| {
        // One that leaves between the round times waits for them at its leaders, or those would fall out of step.
        let interval = match forwarder.interval(node) {
            LOADED if !wave.has_waited => SHORTEST,
            interval => interval,
        };
        let wait_max = interval / 2 * u32::from(!wave.is_urgent);
        if !wave.is_urgent {
            forwarder.interval.lock().load.note_wave(wave.fixes(), wave.callers, Instant::now());
        }
        let terms = Terms { wait_max, is_light, is_for_hub: false };
        let hubs = node.view().map(|view| hubs_for(node, &view, &wave)).unwrap_or_default();
        if !hubs.is_empty() {
            let batches = wave.batches.into_values().collect();
            return vec![send_to_hub(node, hubs, batches, terms).boxed()];
        }
        let mut calls = BTreeMap::<_, Vec<_>>::new();
        for (shard, batch) in wave.batches {
            let log = node.log_of(shard).ok().filter(|log| !node.searches.is_under_way(*log));
            let leader = log.and_then(|log| node.leaders.lock().get(&log).copied());
            calls.entry(leader).or_default().push(batch);
        }
        calls.into_iter().map(|(to, batches)| send(node, to, batches, terms).boxed()).collect()
    };
    forwarder.queues[usize::from(is_light)].run(start).await;
}

/// The hubs to try in turn. There are none for a wave that goes straight to the leaders.
fn hubs_for(node: &IngestNode, view: &View, wave: &Wave) -> Vec<Address> {
    let (topology, nodes) = (&view.topology, view.size());
    let is_large = wave.fixes() >= DIRECT_FIXES_MIN * nodes.min(topology.shard_count());
    if nodes <= DIRECT_NODES_MAX || is_large || wave.batches.values().any(Batch::has_come_by_call) {
        return Vec::new();
    }
    let control = &topology.groups[CONTROL as usize].wanted;
    let members = topology.nodes.iter();
    let free = members.filter(|(id, it)| it.standing == Standing::Active && !control.contains(id));
    let sound = free.filter(|(_, it)| node.is_up(&it.address));
    let mut hubs = Vec::from_iter(sound.take(nodes.isqrt() / 2));
    if hubs.iter().any(|(id, _)| **id == node.id) {
        return Vec::new();
    }
    hubs.sort_by_key(|(id, _)| xxhash_rust::xxh3::xxh3_64_with_seed(&id.to_le_bytes(), node.id));
    hubs.truncate(HUBS_TRIED);
    let failed = node.forwarder.failed_hubs.lock();
    hubs.sort_by_key(|(_, hub)| failed.iter().position(|it| *it == hub.address));
    hubs.into_iter().map(|(_, it)| it.address.clone()).collect()
}

async fn send_to_hub(node: &IngestNode, hubs: Vec<Address>, batches: Vec<Batch>, terms: Terms) {
    let (call, body) = Append::of(&batches, Terms { is_for_hub: true, ..terms });
    let try_each = async {
        let mut reply = Err(Fault::Elsewhere(None));
        for (tried, hub) in hubs.iter().enumerate() {
            reply = node.call(hub, &call, body.clone()).await;
            if let Ok(outcomes) = &reply {
                if outcomes.iter().any(Result::is_err) {
                    node.forwarder.note_failed(hub, &hubs);
                }
                return if tried == 0 { reply } else { reply.map(Append::hedge) };
            }
        }
        reply
    };
    let reply = timeout(PATIENCE + 2 * LONGEST, try_each).await;
    let reply = reply.unwrap_or_else(|_| {
        node.forwarder.note_failed(&hubs[0], &hubs);
        Err(Fault::Slow("a hub".into()))
    });
    with_outcomes(batches, reply).for_each(|(batch, outcome)| batch.answer(&outcome));
}

fn with_outcomes(
    batches: Vec<Batch>,
    reply: Result<Vec<Outcome>>,
) -> impl Iterator<Item = (Batch, Outcome)> {
    let outcomes = reply.unwrap_or_else(|fault| vec![Err(fault); batches.len()]);
    batches.into_iter().zip(outcomes)
}

/// Sends batches to the node that leads their shards. Those that it cannot take go on alone.
async fn send(node: &IngestNode, to: Option<NodeId>, batches: Vec<Batch>, terms: Terms) {
    let sent = Instant::now();
    let logs = Vec::from_iter(batches.iter().flat_map(|batch| node.log_of(batch.shard())));
    let call = async {
        let view = node.view()?;
        let member = to.and_then(|id| view.topology.nodes.get(&id));
        let address = &member.ok_or(Fault::Elsewhere(None))?.address;
        let append = async {
            if to == Some(node.id) {
                let parts = batches.iter().map(Batch::to_part).collect();
                return Ok(leader::append(node, parts, terms.wait_max, terms.is_light).await);
            }
            let (call, body) = Append::of(&batches, terms);
            node.call_holder(address, &BTreeSet::new(), &call, &body).await
        };
        let outcomes = tokio::select! {
            biased;
            reply = append => reply?,
            () = leaders_moved(node, &logs, to) => Err(Fault::Unreachable(address.clone()))?,
        };
        node.forwarder.interval.lock().note_answer(sent.elapsed());
        Ok(outcomes)
    };
    let reply = timeout_at(sent + PATIENCE, call).await.unwrap_or_else(|_| {
        logs.iter().for_each(|&log| node.note_leader(log, None));
        Err(Fault::Slow("a shard".into()))
    });
    let mut again = Vec::new();
    for (batch, outcome) in with_outcomes(batches, reply) {
        match outcome {
            Err(fault @ (Fault::Elsewhere(_) | Fault::Unreachable(_))) => again.push(async move {
                let outcome = send_alone(node, &batch, terms, (to, fault), sent + PATIENCE).await;
                batch.answer(&outcome);
            }),
            outcome => batch.answer(&outcome),
        }
    }
    join_all(again).await;
}

/// Looks for a shard's leader, after a fault. A call that got no answer may yet be served.
async fn send_alone(
    node: &IngestNode,
    batch: &Batch,
    terms: Terms,
    (tried, fault): (Option<NodeId>, Fault),
    deadline: Instant,
) -> Outcome {
    let log = node.log_of(batch.shard())?;
    if !node.searches.is_under_way(log) {
        let named = if let Fault::Elsewhere(leader) = fault { leader } else { None };
        node.note_leader(log, named.or_else(|| other_leader(node, log, tried)));
    }
    let terms = Terms { wait_max: Duration::ZERO, ..terms };
    let make = || Append::of(std::slice::from_ref(batch), terms);
    let mut outcomes = call_leader(node, log, deadline, make).await?;
    if let Fault::Unreachable(_) = fault {
        outcomes = Append::hedge(outcomes);
    }
    outcomes.remove(0)
}

/// The shard's leader, if that is not `than`: by this node's own copy if it has one, and else by the
/// answers to other calls.
fn other_leader(node: &IngestNode, log: GroupId, than: Option<NodeId>) -> Option<NodeId> {
    let leader = match node.replica(log) {
        Some(copy) => copy.state().leader,
        None => node.leaders.lock().get(&log).copied(),
    };
    leader.filter(|_| leader != than)
}

/// Ends once all these logs have some other leader. A slow node hands over long before the calls that
/// are stuck on its link get their answers.
async fn leaders_moved(node: &IngestNode, logs: &[GroupId], from: Option<NodeId>) {
    loop {
        sleep(LOOK_EVERY).await;
        if logs.iter().all(|&log| other_leader(node, log, from).is_some()) {
            return;
        }
    }
}
