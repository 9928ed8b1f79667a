//! The cluster's status, which the coordinator puts together from the heartbeats.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::time::rfc3339;
use convoy_replica::{GroupId, NodeId};
use convoy_service::{
    CellStatus, ClusterStatus, HistoryStatus, NodeStatus, ReplicaSetStatus, ZoneStatus,
};

use super::ReadNode;
use crate::clock::since_close;
use crate::cluster::heartbeat::Heartbeat;
use crate::cluster::lost_logs;
pub use crate::health::ReadStatus;
use crate::history::Report;
use crate::rpc::{Call, Result, unavailable};
use crate::slice::layout::Layout;
use crate::topology::{CONTROL, Placement, Standing, Topology};

/// The promised time from a close to its alerts.
const ALERT_TIME_MAX: Duration = Duration::from_secs(10);

type Fresh = BTreeMap<NodeId, Arc<Heartbeat>>;

impl Call for ReadStatus {
    type Reply = ClusterStatus;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<ClusterStatus> {
        node.cluster.await_first_reports().await?;
        let control = node.control.leading()?;
        // After a pause, another coordinator may have answered orders.
        control.replica.confirm_lead().await?;
        let (charter, view) = (node.known_charter()?, node.view()?);
        let (topology, now_ms) = (&view.topology, node.guessed_ms());
        let reports = node.cluster.fresh_reports();
        let (published, retained_from) = {
            let alerts = &control.machine.state.lock().alerts;
            (alerts.published, alerts.whole_from())
        };
        let (fixes_retained_from, fixes_retention_s, former_retention) = {
            let state = control.machine.state.lock();
            (state.fixes_whole_from(), state.fixes_retention_s(), state.former_retention())
        };
        let routes = control.machine.state.lock().school.status();
        let nodes = nodes(topology, &reports);
        let mut replicas: Vec<_> = (0..topology.groups.len())
            .map(|group| replica_set(topology, &reports, group as GroupId))
            .collect();
        count_erasing(topology, &reports, &mut replicas);
        let lag_slices = (charter.settings.closed_at(now_ms) - published).max(0);
        let relay = crate::routes::relay_problem(&charter, &control.machine.state.lock().school);
        let history = node.slices.history.lock();
        let mut problems = problems(&nodes, &replicas);
        // The coordinator logs that copies are in place a moment after they are.
        let copies = if topology.has_one_copy() { 1 } else { topology.copies };
        let is_in_place = |it: &Placement| it.is_settled() && it.wanted.len() == copies;
        if problems.is_empty() && !topology.groups.iter().all(is_in_place) {
            problems.push("copies are being placed or moved".into());
        }
        problems.extend(name_the_missed(topology, &reports, &mut replicas));
        problems.extend(topology.active().filter_map(|(id, member)| {
            let until = rfc3339(topology.reboots.awaited_until_ms(id)?);
            topology.held_by(id).find(|(_, log)| !log.wanted.contains(&id))?;
            Some(format!(
                "the history of {} is not copied elsewhere before {until}",
                member.address
            ))
        }));
        problems.extend(relay);
        let leaderless = (0..).zip(&replicas).filter(|(_, set)| set.leader.is_none());
        problems.extend(lost_logs::problem(topology, leaderless.map(|(group, _)| group)));
        if since_close(&charter, published + 1, now_ms) > ALERT_TIME_MAX {
            problems.push(format!("alerts are late: {lag_slices} closed slices are unpublished"));
        }
        if published > charter.settings.closed_at(now_ms) + 1 {
            let until = rfc3339(charter.settings.end_of(published));
            problems.push(format!(
                "slices closed ahead of the clocks: positions are late until {until}"
            ));
        }
        problems.extend(
            history
                .trouble
                .iter()
                .filter(|_| lag_slices > 0)
                .map(|why| format!("alerts are held up: {why}")),
        );
        let triage = node.meters.triage.lock().clone();
        let mut status = ClusterStatus {
            charter: (*charter).clone(),
            now_ms,
            coordinator: node.config.address.clone(),
            published,
            lag_slices,
            triage_lag_slices: triage.slices,
            retained_from,
            fixes_retained_from,
            fixes_retention_s,
            former_retention,
            retention_s: topology.retention_s,
            problems,
            warnings: Vec::new(),
            zones: ZoneStatus::of_all(&nodes, &replicas),
            nodes,
            replicas,
            active_shards: topology.shard_maps.current.shards(),
            shards_goal: crate::ranges::policy::unmet_goal(&topology.shard_maps),
            cells: history.layout.as_deref().map(cells).unwrap_or_default(),
            routes,
            webhooks: node.meters.webhooks.lock().clone(),
            slices: history.slices.iter().cloned().collect(),
        };
        status.add_warnings(triage.problem.as_deref());
        Ok(status)
    }
}

/// Without a coordinator, the error says what this node knows of the cause.
pub async fn fetch(node: &ReadNode) -> Result<ClusterStatus> {
    node.ask(CONTROL, &ReadStatus).await.map_err(|fault| {
        let problems = node.cluster.own_health().problems;
        if problems.is_empty() { fault } else { unavailable(problems.join("; ")) }
    })
}

fn nodes(topology: &Topology, reports: &Fresh) -> Vec<NodeStatus> {
    let present = topology.nodes.iter().filter(|(_, node)| node.standing != Standing::Replaced);
    let mut nodes: Vec<_> = present
        .map(|(id, node)| NodeStatus {
            id: format!("{id:016x}"),
            address: node.address.clone(),
            url: node.url.clone(),
            machine: node.machine.clone(),
            zone: node.zone.clone(),
            up: reports.contains_key(id),
            draining: node.standing == Standing::Draining,
            release: reports.get(id).map(|report| report.versions.release.clone()),
            newest_version: reports.get(id).map(|report| report.versions.newest),
            health: reports.get(id).map(|report| report.health.clone()).unwrap_or_default(),
        })
        .collect();
    nodes.sort_by(|a, b| a.address.cmp(&b.address));
    nodes
}

fn replica_set(topology: &Topology, reports: &Fresh, group: GroupId) -> ReplicaSetStatus {
    let holders = topology.holders(group);
    let copies = holders
        .iter()
        .filter_map(|(id, address)| Some((id, address, reports.get(id)?.copies.get(&group)?)));
    // A copy that missed its own removal takes itself for a voter.
    let votes = |id| copies.clone().flat_map(|(.., copy)| &copy.voters).all(|ids| ids.contains(id));
    let wanted = &topology.groups[group as usize].wanted;
    ReplicaSetStatus {
        name: topology.name(group),
        leader: copies
            .clone()
            .find(|(.., copy)| copy.voters.is_some())
            .map(|(_, address, _)| address.clone()),
        wanted: wanted.iter().map(|id| topology.nodes[id].address.clone()).collect(),
        current: copies
            .clone()
            .filter(|(id, _, copy)| copy.current && votes(*id))
            .map(|(_, address, _)| address.clone())
            .collect(),
        sealed: copies.clone().filter_map(|(.., copy)| copy.sealed).max(),
        history: history(topology, reports, group),
        vehicles: copies.map(|(.., copy)| copy.vehicles).max().unwrap_or(0),
    }
}

/// A dead node's copies are wanted elsewhere after a while, but a log with no leader cannot move them.
/// So such a node is listed as wanted again, and named in a problem.
fn name_the_missed(
    topology: &Topology,
    reports: &Fresh,
    sets: &mut [ReplicaSetStatus],
) -> Vec<String> {
    let mut missed = BTreeMap::<_, Vec<_>>::new();
    for (group, set) in (0..).zip(sets).filter(|(_, set)| set.leader.is_none()) {
        for (id, address) in topology.holders(group) {
            if !reports.contains_key(&id) && !set.wanted.contains(&address) {
                set.wanted.push(address.clone());
                missed.entry(address).or_default().push(set.name.clone());
            }
        }
    }
    let describe = |(address, names): (String, Vec<String>)| {
        let names = names.join(", ");
        format!("{address} has copies of logs without a leader, so keep its disk: {names}")
    };
    missed.into_iter().map(describe).collect()
}

/// What a log's wanted copies have said of their history.
fn histories<'a>(
    topology: &'a Topology,
    reports: &'a Fresh,
    group: GroupId,
) -> impl Iterator<Item = (&'a NodeId, &'a Report)> {
    let wanted = topology.groups[group as usize].wanted.iter();
    wanted.filter_map(move |id| Some((id, &reports.get(id)?.copies.get(&group)?.history)))
}

fn latest_history<'a>(
    topology: &'a Topology,
    reports: &'a Fresh,
    group: GroupId,
) -> Option<&'a Report> {
    // Only the leader knows that an erasure has nothing left but lost files.
    let rank = |copy: &&Report| (copy.version, Reverse(copy.status.erasures_pending));
    histories(topology, reports, group).map(|(_, copy)| copy).max_by_key(rank)
}

/// Every shard that has held a vehicle erases it, and only the first counts it.
fn count_erasing(topology: &Topology, reports: &Fresh, sets: &mut [ReplicaSetStatus]) {
    let mut seen = BTreeSet::new();
    for (group, set) in (0..).zip(sets) {
        let vehicles =
            latest_history(topology, reports, group).into_iter().flat_map(|it| &it.erasing);
        set.history.vehicles_erasing = vehicles.filter(|it| seen.insert(**it)).count() as u64;
    }
}

fn history(topology: &Topology, reports: &Fresh, group: GroupId) -> HistoryStatus {
    let latest = latest_history(topology, reports, group);
    let mut status = latest.map(|copy| copy.status.clone()).unwrap_or_default();
    for (id, copy) in histories(topology, reports, group) {
        let missing_bytes = copy.missing_bytes().unwrap_or(status.local_bytes);
        status.missing_bytes += missing_bytes;
        status.complete.extend((missing_bytes == 0).then(|| topology.nodes[id].address.clone()));
    }
    status
}

fn problems(nodes: &[NodeStatus], replicas: &[ReplicaSetStatus]) -> Vec<String> {
    let mut problems = Vec::new();
    for node in nodes {
        let holds = || replicas.iter().any(|set| set.wanted.contains(&node.address));
        problems.extend((!node.up).then(|| format!("{} is down", node.address)));
        problems.extend((node.draining && holds()).then(|| {
            format!("{} cannot drain: no other machine can take its copies", node.address)
        }));
        problems.extend(
            node.health.problems.iter().map(|problem| format!("{}: {problem}", node.address)),
        );
    }
    let machines = BTreeMap::from_iter(nodes.iter().map(|node| (&node.address, &node.machine)));
    let is_crowded = |set: &ReplicaSetStatus| {
        let mut seen = BTreeSet::new();
        !set.wanted.iter().filter_map(|at| machines.get(at)).all(|machine| seen.insert(machine))
    };
    let mut count = |what: &str, test: &dyn Fn(&ReplicaSetStatus) -> bool| {
        let affected = replicas.iter().filter(|set| test(set)).count();
        problems.extend(
            (affected > 0).then(|| format!("{affected} of {} replica sets {what}", replicas.len())),
        );
    };
    count("have no leader", &|set| set.leader.is_none());
    count("are still copying history", &|set| set.history.missing_bytes > 0);
    count("have two copies on one machine, for want of machines", &is_crowded);
    count("lack a current copy", &|set| set.wanted.iter().any(|node| !set.current.contains(node)));
    problems
}

fn cells(layout: &Layout) -> Vec<CellStatus> {
    let cells = layout.plan.cells().into_iter().map(|cell| CellStatus {
        south: cell.south,
        west: cell.west,
        north: cell.north,
        east: cell.east,
        owner: layout.owners[cell.part].clone(),
        share: cell.share,
    });
    cells.collect()
}
