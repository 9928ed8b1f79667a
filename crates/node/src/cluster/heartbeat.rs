//! Each node's regular word with the coordinator: how it is, for the topology and the time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, Slice};
use convoy_net::Address;
use convoy_replica::{GroupId, NodeId, REST_PERIOD};
use convoy_service::{ClusterVersion, Health};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::ClusterNode;
use super::founding::Hello;
use super::patches::{NO_BASE, Patch};
use crate::base::heartbeat_interval;
use crate::base::peers::Pulse;
use crate::base::version::{self, Versions};
use crate::clock::{Reading, since_close};
use crate::rpc::{Call, Result};
use crate::topology::{CONTROL, Member, Role, View};

/// It bounds how long status takes a resting node for up after its death.
const INTERVAL_AT_REST: Duration = Duration::from_secs(1);
/// A node calls all holders of the control log in one of this many periods of rest. That is well within
/// the time after which [an idle connection](convoy_net::Timing::idle) is closed.
const PERIODS_PER_VISIT: u64 = 16;

#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    pub id: NodeId,
    pub member: Member,
    pub versions: Versions,
    topology_version: u64,
    /// From the last news, which shows that this heartbeat is no older.
    postmark: Option<Postmark>,
    pub health: Health,
    pub memory_bytes_max: u64,
    /// Whether it has work in hand that would go faster without ingest.
    is_busy: bool,
    is_slow: bool,
    /// For a full disk.
    pub has_withdrawn: bool,
    /// Whether one of its shards has recent fixes.
    has_fixes: bool,
    is_resting: bool,
    pub copies: BTreeMap<GroupId, CopyReport>,
}

#[derive(Serialize, Deserialize)]
pub struct CopyReport {
    /// Whether it has caught up, and is a voter with no change of voters under way.
    pub current: bool,
    /// From a leader: those of its voters that keep up.
    pub voters: Option<Vec<NodeId>>,
    /// From a leader whose voters are the wanted ones: the epoch that wants them.
    pub settled_epoch: Option<u64>,
    pub sealed: Option<Slice>,
    pub vehicles: u64,
    pub history: crate::history::Report,
}

/// When a coordinator answered, by its own steady clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Postmark {
    term: u64,
    uptime: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct News {
    postmark: Postmark,
    /// Whether the heartbeat was recent enough to count.
    counted: bool,
    topology: Option<Patch>,
    /// The cluster version that the node is to promise.
    promise: Option<ClusterVersion>,
    wall_ms: Option<Millis>,
    published: Slice,
    /// Whether gateways should let nothing in until the next news.
    give_way: bool,
    /// Whether the coordinator rests.
    is_resting: bool,
}

/// The latest heartbeat of each node, and when it came.
pub type Reports = BTreeMap<NodeId, (Instant, Arc<Heartbeat>)>;

pub(super) fn age_max(node: &ClusterNode, view: &View) -> Duration {
    Duration::from_secs(1) + 2 * heartbeat_interval(view) + node.peers.slack()
}

fn is_recent(node: &ClusterNode, view: &View, (at, beat): &(Instant, Arc<Heartbeat>)) -> bool {
    let rest =
        INTERVAL_AT_REST.saturating_sub(heartbeat_interval(view)) * u32::from(beat.is_resting);
    at.elapsed() < age_max(node, view) + rest
}

impl Call for Heartbeat {
    /// No more often than usual, or all nodes together would bury those who are electing a coordinator.
    const CONTROL_PAUSE_A_NODE: Duration = Duration::from_millis(1);
    type Reply = News;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<News> {
        let control = node.control.leading()?;
        if node.known_charter().is_err() {
            // The node will take the news for proof that no shard exists yet.
            control.replica.read_barrier().await?;
        }
        let (view, state) = (node.view()?, control.replica.state());
        let topology = &view.topology;
        node.in_office_since(state.term);
        let postmark = Postmark { term: state.term, uptime: node.started.elapsed() };
        // One that waited in a cut link may tell of copies that have since been lost.
        let counted = self.postmark.is_some_and(|echo| {
            echo.term == postmark.term && postmark.uptime < echo.uptime + age_max(node, &view)
        });
        let published = *control.machine.published.borrow();
        let overdue = (topology.charter.as_ref()).map_or(Duration::ZERO, |charter| {
            since_close(charter, published + 1, node.guessed_ms())
        });
        let newest_of = |id: &NodeId| {
            let reports = node.reports.lock();
            reports
                .get(id)
                .filter(|it| is_recent(node, &view, it))
                .map(|(_, beat)| beat.versions.newest)
        };
        if self.has_fixes || !self.health.ready {
            node.stir();
        }
        let news = News {
            postmark,
            counted,
            topology: node.patches.lock().leading_to(topology, self.topology_version),
            promise: version::promise_due(topology, &self.versions, newest_of),
            wall_ms: node.agreed_wall_ms(&state.voters),
            published,
            is_resting: node.is_resting(),
            give_way: node.ingest.should_pause(self.is_busy, overdue),
        };
        if counted {
            node.reports.lock().insert(self.id, (Instant::now(), Arc::new(self)));
        }
        Ok(news)
    }
}

impl ClusterNode {
    fn in_office_since(&self, term: u64) -> Instant {
        let mut took_office = self.took_office.lock();
        took_office.take_if(|(noted, _)| *noted != term);
        took_office.get_or_insert((term, Instant::now())).1
    }

    /// Waits until a missing heartbeat means that its node is down. A new coordinator begins with none.
    pub(crate) async fn await_first_reports(&self) -> Result<()> {
        loop {
            let (term, view) = (self.control.leading()?.replica.state().term, self.view()?);
            if self.in_office_since(term).elapsed() >= age_max(self, &view) {
                return Ok(());
            }
            let reports = self.fresh_reports();
            let members = view.topology.by_address();
            if members.iter().all(|(at, id)| reports.contains_key(id) || self.is_down(at)) {
                return Ok(());
            }
            sleep(heartbeat_interval(&view) / 10).await;
        }
    }

    /// The nodes that have lately told the coordinator that they are slow.
    pub(crate) fn slow_nodes(&self) -> BTreeSet<Address> {
        let Ok(view) = self.view() else { return BTreeSet::new() };
        let reports = self.reports.lock();
        let slow = reports.values().filter(|it| it.1.is_slow && is_recent(self, &view, it));
        slow.map(|(_, beat)| beat.member.address.clone()).collect()
    }

    /// Every recent heartbeat, the latest last. Several nodes may give the same address.
    pub(super) fn recent_reports(&self) -> Vec<Arc<Heartbeat>> {
        let Ok(view) = self.view() else { return Vec::new() };
        let reports = self.reports.lock();
        let mut recent = Vec::from_iter(reports.values());
        recent.retain(|it| is_recent(self, &view, it));
        recent.sort_by_key(|(at, _)| *at);
        recent.into_iter().map(|(_, beat)| beat.clone()).collect()
    }

    /// The heartbeats of the nodes that the coordinator takes to be up: the members, and those that
    /// ask to join at a free address.
    pub(crate) fn fresh_reports(&self) -> BTreeMap<NodeId, Arc<Heartbeat>> {
        let Ok(view) = self.view() else { return BTreeMap::new() };
        let (members, mut by_address) = (view.topology.by_address(), BTreeMap::new());
        for beat in self.recent_reports() {
            if members.get(&beat.member.address).is_none_or(|id| *id == beat.id) {
                by_address.insert(beat.member.address.clone(), beat);
            }
        }
        by_address.into_values().map(|beat| (beat.id, beat)).collect()
    }
}

fn compose(node: &ClusterNode, view: &View, postmark: Option<Postmark>) -> Heartbeat {
    let mut copies = BTreeMap::new();
    for (group, placement) in view.topology.held_by(node.id) {
        let Some(replica) = node.replica(group) else { continue };
        let state = replica.state();
        let in_place = !state.joint && *state.voters == view.topology.members(&placement.wanted);
        let is_confirmed = node.has_confirmed(group, state.term, placement.epoch);
        let shard = match view.topology.role(group) {
            Some(Role::Shard(shard)) => node.shards.copy(shard).ok(),
            _ => None,
        };
        let progress = shard.map(|shard| *shard.machine.progress.borrow());
        let report = CopyReport {
            current: state.current && !state.joint && state.voters.contains_key(&node.id),
            voters: state.leading.then(|| replica.voters_abreast()),
            settled_epoch: (state.leading && in_place && is_confirmed).then_some(placement.epoch),
            history: node.histories.of(group).map(|it| it.report()).unwrap_or_default(),
            sealed: progress.map(|progress| progress.sealed),
            vehicles: progress.map_or(0, |progress| progress.vehicles as u64),
        };
        copies.insert(group, report);
    }
    let health = node.own_health();
    let has_fixes = node.shards.copies().iter().any(|it| it.machine.progress.borrow().fixes > 0);
    if has_fixes || health.problems.len() > health.warnings.len() {
        node.stir();
    }
    Heartbeat {
        id: node.id,
        member: node.config.member(),
        versions: Versions::of(node),
        topology_version: view.topology.version,
        postmark,
        health,
        memory_bytes_max: node.config.memory_bytes_max,
        is_busy: node.env.compute.is_busy() || node.has_backlog(),
        is_slow: node.peers.is_slow(),
        has_withdrawn: node.has_withdrawn(),
        has_fixes,
        is_resting: node.is_resting(),
        copies,
    }
}

pub async fn run(node: Arc<ClusterNode>) {
    let (mut postmark, mut is_repeat, mut wants_whole) = (None, false, false);
    for round in node.id as u32 as usize.. {
        let Ok(view) = node.view() else { return };
        if let Err(error) = version::check(&view, node.env.newest_version) {
            return node.fail(error);
        }
        let (mut heartbeat, asked) = (compose(&node, &view, postmark), Instant::now());
        if wants_whole {
            heartbeat.topology_version = NO_BASE;
        }
        let patience =
            Duration::from_secs(1).max(3 * heartbeat_interval(&view)) + node.peers.slack();
        match node.call_group(CONTROL, &heartbeat, Bytes::new(), patience).await {
            Ok(news) => {
                let topology = news.topology.as_ref().and_then(|it| it.apply(&view.topology));
                let is_misfit = news.topology.is_some() && topology.is_none();
                if !std::mem::replace(&mut wants_whole, is_misfit) && is_misfit {
                    continue;
                }
                if !is_misfit && topology.as_ref().unwrap_or(&view.topology).charter.is_none() {
                    node.copies.lock().younger_from.get_or_insert(CONTROL + 1);
                }
                topology.inspect(|topology| node.learn(topology));
                if let Some(reading) =
                    news.wall_ms.and_then(|now| Reading::new(now, asked).if_prompt())
                {
                    node.take_the_time(reading);
                }
                node.meters.published.fetch_max(news.published, Relaxed);
                node.ingest.pause_for(age_max(&node, &view) * u32::from(news.give_way));
                *node.meters.isolation.lock() = None;
                if let Some(version) = news.promise {
                    version::promise(&node, version).await;
                }
                // Whoever may have to take over keeps the coordinator's pace.
                if !news.is_resting && node.replica(CONTROL).is_some_and(|it| !it.state().leading) {
                    node.stir();
                }
                postmark = Some(news.postmark);
                is_repeat = !news.counted && !is_repeat;
                if is_repeat {
                    continue;
                }
            }
            Err(fault) => {
                *node.meters.isolation.lock() = Some(format!("no coordinator ({fault})"));
                ask_around(&node, &view, round).await;
            }
        }
        node.next_round(heartbeat_interval(&view), INTERVAL_AT_REST).await;
    }
}

/// Keeps a connection open to each node that may coordinate next. A large cluster's handshakes would
/// otherwise all come during the election, and make its voters seem dead.
pub async fn stay_connected(node: Arc<ClusterNode>) {
    for period in node.id % PERIODS_PER_VISIT.. {
        node.next_tick(REST_PERIOD).await;
        let Ok(view) = node.view() else { return };
        if period.is_multiple_of(PERIODS_PER_VISIT) && !view.is_small() {
            let holders = view.topology.holders(CONTROL);
            let visits = holders.iter().map(|(_, at)| node.call_by(None, at, &Pulse, Bytes::new()));
            timeout(REST_PERIOD, join_all(visits)).await.ok();
        }
    }
}

/// Asks another node for its topology, in case the control log has moved.
async fn ask_around(node: &ClusterNode, view: &View, round: usize) {
    let members = view.topology.nodes.values().map(|member| &member.address);
    let inviter = node.inviter.lock().clone();
    let addresses: Vec<_> = node.config.seeds.iter().chain(&inviter).chain(members).collect();
    let greeting = node.call(addresses[round % addresses.len()], &Hello, Bytes::new()).await;
    let theirs = greeting.ok().and_then(|greeting| greeting.view);
    if let Some(theirs) = theirs.filter(|theirs| theirs.cluster == view.cluster) {
        node.learn(&theirs.topology);
    }
}
