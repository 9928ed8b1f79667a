//! Deals a client's fixes out to the shards' leaders, and gathers the verdicts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{FixBatch, Millis, Verdict};
use convoy_detect::shard_of;
use convoy_service::{Ingested, Line, ServiceError};
use tokio::time::Instant;

use super::Append;
use super::beat::{self, Beat};
use super::gate::{Gate, Pass};
use super::queue::Queue;
use crate::Node;
use crate::cluster::topology::{View, group_of};
use crate::rpc::Fault;

/// The most fixes that a gateway holds unanswered, for each core.
const HELD_FIXES_A_CORE: usize = 400_000;
/// How long fixes are held while a shard has no leader.
const PATIENCE: Duration = Duration::from_secs(2);

/// What all the gateways together may have in flight, however little has been answered lately.
const FLIGHT_FIXES_MIN: usize = 200_000;
/// Beats come this long before a round time, so that a close finds the last wave in the log.
const BEAT_LEAD_MS: Millis = 8;
/// A stretched one has further to go, and must catch the leader's.
const STRETCHED_LEAD_MS: Millis = 28;

pub struct Gateway {
    pub gate: Gate,
    /// By shard.
    outlets: Vec<Arc<Outlet>>,
    /// The fixes that are not answered yet.
    held: Line,
}

/// The way to one shard.
struct Outlet {
    queue: Queue,
    /// The last call found no leader. That is a fault and not load, so it must not narrow the gate.
    is_broken: AtomicBool,
}

impl Gateway {
    pub fn holds_fixes(&self) -> bool {
        self.held.length() > 0
    }

    fn start(node: &Arc<Node>, view: &View) -> Self {
        let outlet = |shard| {
            let queue = Queue::new(HELD_FIXES_A_CORE, Beat::new(1.0));
            let outlet = Arc::new(Outlet { queue, is_broken: AtomicBool::new(false) });
            node.spawn(forward(node.clone(), shard, outlet.clone()));
            outlet
        };
        Self {
            gate: Gate::new(FLIGHT_FIXES_MIN.div_ceil(view.size())),
            outlets: (0..view.topology.shard_count()).map(outlet).collect(),
            held: Line::default(),
        }
    }
}

async fn forward(node: Arc<Node>, shard: usize, outlet: Arc<Outlet>) {
    let linger = |beat| {
        let lead_ms = if beat == beat::SHORTEST { BEAT_LEAD_MS } else { STRETCHED_LEAD_MS };
        beat::until_next(beat, lead_ms, node.guessed_wall_ms())
    };
    loop {
        outlet.queue.until_filled().await;
        match node.hush(STRETCHED_LEAD_MS) {
            Some(wait) => outlet.queue.linger(wait).await,
            None => outlet.queue.ripen(linger).await,
        }
        let (load, caller, outlet) = (outlet.queue.take(), node.clone(), outlet.clone());
        node.spawn(async move {
            let (body, sent) = (Bytes::copy_from_slice(load.fixes.as_bytes()), Instant::now());
            let outcome =
                caller.call_group(group_of(shard), &Append { shard }, body, PATIENCE).await;
            let is_broken = matches!(outcome, Err(Fault::Service(ServiceError::Unavailable(_))));
            outlet.is_broken.store(is_broken, Relaxed);
            outlet.queue.answer(load, sent, outcome);
        });
    }
}

fn leaving() -> ServiceError {
    ServiceError::Unavailable("this node is shutting down".into())
}

pub fn admit<'a>(node: &'a Node, sender: &str) -> convoy_service::Result<&'a Gateway> {
    let gateway = match node.gateway.get() {
        Some(gateway) => gateway,
        None => {
            node.known_charter()?;
            let view = node.view()?;
            node.gateway.get_or_init(|| Gateway::start(&node.shared(), &view))
        }
    };
    if node.leaving.load(Relaxed) {
        return Err(leaving());
    }
    let full = gateway.held.is_full_for(sender, HELD_FIXES_A_CORE * node.config.cores);
    let full = full.then_some("too many fixes are waiting for their shards");
    match full.or_else(|| node.memory_pressure()) {
        Some(cause) => Err(ServiceError::Overloaded(cause.into())),
        None => gateway.gate.check(sender).map(|()| gateway),
    }
}

pub async fn ingest(node: &Node, sender: &str, fixes: FixBatch) -> Ingested {
    let count = fixes.len();
    let dealt = match admit(node, sender) {
        Ok(gateway) => {
            let dealt = node.stop.run_until_cancelled(deal(node, gateway, sender, fixes)).await;
            dealt.unwrap_or_else(|| Err(leaving()))
        }
        Err(cause) => Err(cause),
    };
    let ingested = dealt.unwrap_or_else(|cause| Ingested {
        verdicts: vec![Verdict::Retry; count],
        retry_cause: Some(cause),
    });
    node.meters.count(&ingested.verdicts);
    ingested
}

async fn deal(
    node: &Node,
    gateway: &Gateway,
    sender: &str,
    fixes: FixBatch,
) -> convoy_service::Result<Ingested> {
    let _held = gateway.held.join(sender, fixes.len());
    let pass = gateway.gate.enter(sender, fixes.len()).await?;
    let (count, is_urgent) = (gateway.outlets.len(), node.is_urgent(&fixes));
    let first = fixes.iter().next().map(|(vehicle, _)| shard_of(vehicle, count));
    let (verdicts, cause) = match first.filter(|_| fixes.len() == 1) {
        // A tracker sends one fix a request, which needs no dealing.
        Some(shard) => {
            match send(&gateway.outlets, vec![(shard, fixes)], pass, is_urgent).await.remove(0).1 {
                Ok(verdicts) => (verdicts, None),
                Err(fault) => (vec![Verdict::Retry], Some(fault.into())),
            }
        }
        None => deal_many(&gateway.outlets, fixes, pass, is_urgent).await,
    };
    let put_off = || {
        let cause = "a slice is being closed, or the cluster can take no more vehicles";
        ServiceError::Unavailable(cause.into())
    };
    Ok(Ingested {
        retry_cause: cause.or_else(|| verdicts.contains(&Verdict::Retry).then(put_off)),
        verdicts,
    })
}

async fn deal_many(
    outlets: &[Arc<Outlet>],
    fixes: FixBatch,
    pass: Pass<'_>,
    is_urgent: bool,
) -> (Vec<Verdict>, Option<ServiceError>) {
    let (count, mut homes) = (outlets.len(), Vec::with_capacity(fixes.len()));
    let parts = fixes.split(count, |vehicle| {
        let shard = shard_of(vehicle, count);
        homes.push(shard as u16);
        shard
    });
    drop(fixes);
    let parts = parts.into_iter().enumerate().filter(|(_, part)| !part.is_empty()).collect();
    let (mut by_shard, mut cause) = (vec![Vec::new().into_iter(); count], None);
    for (shard, answer) in send(outlets, parts, pass, is_urgent).await {
        match answer {
            Ok(verdicts) => by_shard[shard] = verdicts.into_iter(),
            Err(fault) => cause = Some(fault.into()),
        }
    }
    let verdict = |shard: u16| by_shard[usize::from(shard)].next().unwrap_or(Verdict::Retry);
    (homes.into_iter().map(verdict).collect(), cause)
}

/// Queues each part for its shard, and gives up the pass once the shards that work have answered.
async fn send(
    outlets: &[Arc<Outlet>],
    parts: Vec<(usize, FixBatch)>,
    pass: Pass<'_>,
    is_urgent: bool,
) -> Vec<(usize, Result<Vec<Verdict>, Fault>)> {
    let mut answers = Vec::with_capacity(parts.len());
    let (broken, working): (Vec<_>, Vec<_>) = (parts.into_iter())
        .map(|(shard, part)| (shard, outlets[shard].queue.push(part, is_urgent)))
        .partition(|(shard, _)| outlets[*shard].is_broken.load(Relaxed));
    for (shard, answer) in working {
        answers.push((shard, answer.await));
    }
    pass.answered();
    for (shard, answer) in broken {
        answers.push((shard, answer.await));
    }
    answers
}
