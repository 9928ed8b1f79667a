//! The search for a shard's leader. A gateway has one for each shard at most, however many batches wait.
//!
//! For as long as an election may take, the batches wait for it. After that they are refused at once,
//! and one holder at a time is asked, for as long as more come.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_replica::GroupId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::IngestNode;
use crate::base::replicas::require_leading;
use crate::rpc::{Call, Fault, Result, Tagged, unavailable};

/// How long fixes are held while a shard has no leader.
pub const PATIENCE: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_millis(200);
/// A search ends when no fix has needed it for so long.
const UNWANTED_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Searches(Mutex<BTreeMap<GroupId, Search>>);

struct Search {
    /// Why there is no leader, once patience has run out. It is dropped when one is found.
    fault: watch::Sender<Option<Fault>>,
    wanted_at: Instant,
}

impl Searches {
    pub fn is_under_way(&self, log: GroupId) -> bool {
        self.0.lock().contains_key(&log)
    }
}

/// Succeeds at a log's leader.
#[derive(Serialize, Deserialize)]
pub struct Probe(GroupId);

impl Call for Probe {
    /// Otherwise thirty gateways that miss three leaders would triple the cluster's messages.
    const SHARD_PAUSE_A_NODE: Duration = Duration::from_millis(2);
    type Reply = ();

    async fn serve(self, node: &Arc<IngestNode>, _: Bytes) -> Result<()> {
        require_leading(&*node.replica(self.0).ok_or(Fault::Elsewhere(None))?)
    }
}

/// Makes a call to a log's leader, once there is one.
pub async fn call_leader<C: Tagged>(
    node: &IngestNode,
    log: GroupId,
    deadline: Instant,
    make: impl FnOnce() -> (C, Bytes),
) -> Result<C::Reply> {
    let mut fault = {
        let mut searches = node.searches.0.lock();
        let known = searches.entry(log).or_insert_with(|| {
            node.spawn(search(node.shared(), log));
            Search { fault: watch::Sender::default(), wanted_at: Instant::now() }
        });
        known.wanted_at = Instant::now();
        known.fault.subscribe()
    };
    let ended = async { fault.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()) };
    match timeout_at(deadline, ended).await {
        Ok(None) => {}
        Ok(Some(fault)) => return Err(fault),
        Err(_) => {
            let name = node.view()?.topology.name(log);
            return Err(unavailable(format!("{name}: {}", Fault::Elsewhere(None))));
        }
    }
    let (call, body) = make();
    node.call_group(log, &call, body, deadline - Instant::now()).await
}

async fn search(node: Arc<IngestNode>, log: GroupId) {
    let is_wanted = || node.searches.0.lock()[&log].wanted_at.elapsed() < UNWANTED_MAX;
    while is_wanted()
        && let Err(fault) = node.call_group(log, &Probe(log), Bytes::new(), PATIENCE).await
    {
        node.searches.0.lock()[&log].fault.send_replace(Some(fault));
        for turn in (0..).take_while(|_| is_wanted()) {
            if has_news(&node, log, turn).await {
                break;
            }
        }
    }
    node.searches.0.lock().remove(&log);
}

/// Waits a while, or for a change in this node's own copy, and asks a holder whether anyone leads.
async fn has_news(node: &IngestNode, log: GroupId, turn: usize) -> bool {
    match node.replica(log) {
        Some(copy) => {
            timeout(PROBE_EVERY, copy.changed()).await.ok();
            if copy.state().leader.is_some() {
                return true;
            }
        }
        None => sleep(PROBE_EVERY).await,
    }
    let mut holders = node.view().map(|view| view.topology.holders(log)).unwrap_or_default();
    let is_up = |(_, address): &(_, String)| !node.is_down(address);
    if holders.iter().any(is_up) {
        holders.retain(is_up);
    }
    let Some((_, address)) = holders.get(turn % holders.len().max(1)) else { return false };
    let answer = timeout(PATIENCE, node.call(address, &Probe(log), Bytes::new())).await;
    matches!(answer, Ok(Ok(()) | Err(Fault::Elsewhere(Some(_)))))
}
