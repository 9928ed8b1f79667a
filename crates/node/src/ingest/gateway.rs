//! Deals a client's fixes out to the shards' leaders, and gathers the verdicts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use convoy_core::{FixBatch, Verdict};
use convoy_detect::{Shard, shard_of};
use convoy_replica::{GroupId, NodeId};
use convoy_service::{Admission, Bounds, Ingested, ServiceError, Source, Ticket};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::Append;
use super::IngestNode;
use super::interval::{Interval, URGENT};
use super::late::{self, LateLane};
use super::queue::{Batch, Outcome, Part, Queue, Wave};
use crate::rpc::{Call, Fault, Tagged};
use crate::topology::View;

/// The most fixes that a gateway holds unanswered, for each core.
const HELD_FIXES_A_CORE: usize = 400_000;
/// What all the gateways together take the cluster to manage, until it has shown more.
const FIXES_PER_S_MIN: usize = 400_000;
/// How long fixes are held while a shard has no leader.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// How often a call that has no answer yet looks whether its shards have other leaders.
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Gateway {
    pub admission: Admission,
    /// For other tokens, and for light ones.
    queues: [Queue; 2],
    pub(super) late: LateLane,
    interval: Mutex<Interval>,
    /// By shard.
    logs: Vec<GroupId>,
    /// By shard: its last call found no leader. That is a fault and not load, so it must not narrow
    /// the window.
    is_leaderless: Vec<AtomicBool>,
}

impl Gateway {
    fn new(node: &IngestNode, view: &View) -> Self {
        let bounds = Bounds {
            fixes_per_s_min: FIXES_PER_S_MIN.div_ceil(view.size()),
            fixes_max: HELD_FIXES_A_CORE * node.config.cores,
        };
        Self {
            admission: Admission::new(bounds),
            queues: Default::default(),
            late: LateLane::new(node.config.cores),
            interval: Mutex::default(),
            logs: view.topology.shard_logs.clone(),
            is_leaderless: (0..view.topology.shard_count()).map(|_| false.into()).collect(),
        }
    }

    fn interval(&self, node: &IngestNode) -> Duration {
        let (nodes, is_near) = (node.view().map_or(1, |view| view.size()), node.close_is_near());
        self.interval.lock().length(nodes, is_near)
    }

    pub(super) fn shards(&self) -> usize {
        self.is_leaderless.len()
    }

    pub(super) fn next_late_wave(&self, node: &IngestNode) -> Instant {
        Instant::now() + self.interval(node)
    }

    /// Sends batches to the node that leads their shards. Those that it cannot take go on alone.
    async fn send<const IS_LIGHT: bool>(
        &self,
        node: &IngestNode,
        to: Option<NodeId>,
        batches: Vec<Batch>,
        wait: Duration,
    ) where
        Append<IS_LIGHT>: Tagged<Reply = Vec<Outcome>>,
    {
        let sent = Instant::now();
        let call = async {
            let view = node.view()?;
            let member = to.and_then(|id| view.topology.nodes.get(&id));
            let address = &member.ok_or(Fault::Elsewhere(None))?.address;
            let (call, body) = Append::<IS_LIGHT>::of(&batches, wait);
            let none_silent = BTreeSet::new();
            let outcomes = tokio::select! {
                biased;
                reply = node.call_holder(address, &none_silent, &call, &body) => reply?,
                () = leaders_moved(node, &self.logs, &batches, to) => Err(Fault::Unreachable(address.clone()))?,
            };
            self.interval.lock().note_answer(sent.elapsed());
            Ok(outcomes)
        };
        let reply = timeout(PATIENCE, call).await.unwrap_or_else(|_| {
            batches.iter().for_each(|batch| node.note_leader(self.logs[batch.shard()], None));
            Err(Fault::Slow("a shard".into()))
        });
        let outcomes = reply.unwrap_or_else(|fault| vec![Err(fault); batches.len()]);
        let mut again = Vec::new();
        for (batch, outcome) in batches.into_iter().zip(outcomes) {
            match outcome {
                Err(fault @ (Fault::Elsewhere(_) | Fault::Unreachable(_))) => {
                    let named = if let Fault::Elsewhere(leader) = fault { leader } else { None };
                    let leader = named.or_else(|| other_leader(node, self.logs[batch.shard()], to));
                    node.note_leader(self.logs[batch.shard()], leader);
                    let patience = PATIENCE.saturating_sub(sent.elapsed());
                    again.push(self.send_alone::<IS_LIGHT>(node, batch, fault, patience));
                }
                outcome => self.answer(batch, &outcome),
            }
        }
        join_all(again).await;
    }

    /// Looks for a shard's leader, after a fault. A call that got no answer may yet be served.
    async fn send_alone<const IS_LIGHT: bool>(
        &self,
        node: &IngestNode,
        mut batch: Batch,
        after: Fault,
        patience: Duration,
    ) where
        Append<IS_LIGHT>: Tagged<Reply = Vec<Outcome>>,
    {
        if self.is_leaderless[batch.shard()].load(Relaxed) {
            batch.release_tickets();
        }
        let (call, body) = Append::<IS_LIGHT>::of(std::slice::from_ref(&batch), Duration::ZERO);
        let mut reply = node.call_group(self.logs[batch.shard()], &call, body, patience).await;
        if let Fault::Unreachable(_) = after {
            reply = reply.map(Append::<IS_LIGHT>::hedge);
        }
        self.answer(batch, &reply.and_then(|mut outcomes| outcomes.remove(0)));
    }

    fn answer(&self, batch: Batch, outcome: &Outcome) {
        let is_leaderless = matches!(outcome, Err(Fault::Service(ServiceError::Unavailable(_))));
        self.is_leaderless[batch.shard()].store(is_leaderless, Relaxed);
        batch.answer(outcome);
    }
}

/// The shard's leader, if that is not `than`: by this node's own copy if it has one, and else by the
/// answers to other calls.
fn other_leader(node: &IngestNode, group: GroupId, than: Option<NodeId>) -> Option<NodeId> {
    let leader = match node.replica(group) {
        Some(copy) => copy.state().leader,
        None => node.leaders.lock().get(&group).copied(),
    };
    leader.filter(|_| leader != than)
}

/// Ends once all these batches' shards have some other leader. A slow node hands over long before
/// the calls that are stuck on its link get their answers.
async fn leaders_moved(
    node: &IngestNode,
    logs: &[GroupId],
    batches: &[Batch],
    from: Option<NodeId>,
) {
    let has_moved = |batch: &Batch| other_leader(node, logs[batch.shard()], from).is_some();
    loop {
        sleep(LOOK_EVERY).await;
        if batches.iter().all(has_moved) {
            return;
        }
    }
}

/// Makes one call for each wave and each node that leads.
async fn forward<const IS_LIGHT: bool>(node: Arc<IngestNode>, gateway: Arc<Gateway>)
where
    Append<IS_LIGHT>: Tagged<Reply = Vec<Outcome>>,
{
    let start = |wave: Wave| {
        let wait = if wave.is_urgent { Duration::ZERO } else { gateway.interval(&node) / 2 };
        let (leaders, mut calls) = (node.leaders.lock(), BTreeMap::<_, Vec<_>>::new());
        for (shard, batch) in wave.batches {
            calls.entry(leaders.get(&gateway.logs[shard]).copied()).or_default().push(batch);
        }
        calls
            .into_iter()
            .map(|(to, batches)| gateway.send::<IS_LIGHT>(&node, to, batches, wait))
            .collect()
    };
    gateway.queues[usize::from(IS_LIGHT)].run(start).await;
}

fn leaving() -> ServiceError {
    ServiceError::Unavailable("this node is shutting down".into())
}

fn gateway(node: &IngestNode) -> convoy_service::Result<&Gateway> {
    if node.leaving.load(Relaxed) {
        return Err(leaving());
    }
    if let Some(gateway) = node.gateway.get() {
        return Ok(gateway);
    }
    node.known_charter()?;
    let view = node.view()?;
    Ok(node.gateway.get_or_init(|| {
        let gateway = Arc::new(Gateway::new(node, &view));
        node.spawn(forward::<false>(node.shared(), gateway.clone()));
        node.spawn(forward::<true>(node.shared(), gateway.clone()));
        node.spawn(late::forward(node.shared(), gateway.clone()));
        gateway
    }))
}

pub async fn admit(
    node: &IngestNode,
    source: Source<'_>,
    fixes: usize,
) -> convoy_service::Result<Ticket> {
    let gateway = gateway(node)?;
    match node.memory_pressure().filter(|_| !gateway.admission.spares(source, fixes)) {
        Some(cause) => Err(ServiceError::Overloaded(cause.to_string())),
        None => gateway.admission.admit(source, fixes).await,
    }
}

pub async fn save(node: &IngestNode, ticket: Ticket, fixes: FixBatch) -> Ingested {
    let count = fixes.len();
    let dealt = async {
        let gateway = gateway(node)?;
        let mut ingested = gateway.admission.attend(deal(node, gateway, ticket, &fixes)).await?;
        late::keep(node, gateway, &fixes, &mut ingested).await;
        Ok(ingested)
    };
    let dealt = node.stop.run_until_cancelled(dealt).await.unwrap_or_else(|| Err(leaving()));
    let ingested = dealt.unwrap_or_else(|cause| Ingested::refused(count, cause));
    node.meters.count(&ingested.verdicts);
    ingested
}

async fn deal(
    node: &IngestNode,
    gateway: &Gateway,
    ticket: Ticket,
    fixes: &FixBatch,
) -> convoy_service::Result<Ingested> {
    let mut withheld = super::ahead::screen(node, fixes).await?;
    // What has been published is sealed, whatever this node's clock says.
    let (charter, published) = (node.known_charter()?, node.meters.published.load(Relaxed));
    withheld.add_late(fixes, Shard::late_before_ms(&charter.settings, published));
    let fixes = withheld.rest(fixes);
    let (verdicts, cause) = match fixes.is_empty() {
        true => Default::default(),
        false => append(node, gateway, ticket, &fixes).await?,
    };
    let verdicts = withheld.merge(verdicts);
    let put_off = || verdicts.contains(&Verdict::Retry).then_some(ServiceError::PutOff);
    Ok(Ingested { retry_cause: cause.or_else(put_off), verdicts })
}

/// Each fix's verdict, and why some shard gave none.
type Gathered = (Vec<Verdict>, Option<ServiceError>);

async fn append(
    node: &IngestNode,
    gateway: &Gateway,
    ticket: Ticket,
    fixes: &FixBatch,
) -> convoy_service::Result<Gathered> {
    let (came, left) = (Instant::now(), node.time_left(fixes));
    ticket.take_turn(fixes.len(), left).await?;
    let is_light = ticket.is_light();
    if let Some(cause) = node.memory_pressure().filter(|_| !is_light) {
        return Err(ServiceError::Overloaded(cause.to_string()));
    }
    let (parts, homes) = split(fixes, gateway.shards(), Some(ticket));
    let due = (left.saturating_sub(came.elapsed()) >= URGENT).then(|| {
        let (length, now_ms) = (gateway.interval(node), node.guessed_wall_ms());
        Instant::now() + gateway.interval.lock().wait(length, now_ms)
    });
    Ok(gather(&homes, gateway.queues[usize::from(is_light)].push(parts, due).await))
}

/// A part for each shard that has fixes, and the shard of each fix.
pub(super) fn split(
    fixes: &FixBatch,
    shards: usize,
    ticket: Option<Ticket>,
) -> (Vec<Part>, Vec<usize>) {
    let homes = Vec::from_iter(fixes.iter().map(|(vehicle, _)| shard_of(vehicle, shards)));
    let ticket = ticket.map(Arc::new);
    let part = |(shard, fixes)| Part { shard, fixes, ticket: ticket.clone() };
    // A tracker sends one fix a request, which needs no dealing.
    if let [shard] = homes[..] {
        return (vec![part((shard, fixes.clone()))], homes);
    }
    let mut rows = homes.iter();
    let parts = fixes.split(shards, |_| *rows.next().expect("each fix has a home")).into_iter();
    (parts.enumerate().filter(|(_, fixes)| !fixes.is_empty()).map(part).collect(), homes)
}

/// Puts the verdicts in the order of the fixes. Those of a shard that gave none are `Retry`.
pub(super) fn gather(homes: &[usize], outcomes: Vec<(usize, Outcome)>) -> Gathered {
    let (mut by_shard, mut cause) = (BTreeMap::new(), None);
    for (shard, outcome) in outcomes {
        match outcome {
            Ok(verdicts) => _ = by_shard.insert(shard, verdicts),
            Err(fault) => cause = Some(fault.into()),
        }
    }
    let is_saved = |verdicts: &Vec<_>| verdicts.iter().all(|it| *it == Verdict::Saved);
    if by_shard.values().filter(|it| is_saved(it)).map(Vec::len).sum::<usize>() == homes.len() {
        return (vec![Verdict::Saved; homes.len()], None);
    }
    let mut rest = BTreeMap::from_iter(by_shard.iter().map(|(shard, all)| (shard, all.iter())));
    let verdict = |shard| rest.get_mut(shard).and_then(Iterator::next).copied();
    (homes.iter().map(verdict).map(|verdict| verdict.unwrap_or(Verdict::Retry)).collect(), cause)
}
