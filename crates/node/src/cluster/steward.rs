//! The coordinator's care of the topology: it admits nodes, places the shards, replaces lost
//! copies, evens out the load and carries out operators' orders.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_replica::NodeId;
use convoy_service::{Append, Charter, ClusterVersion, Order, ServiceError, VersionChange};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::ClusterNode;
use super::founding::answers_as;
use super::heartbeat::Heartbeat;
use super::{lost_logs, route_memory, whereabouts};
use crate::base::heartbeat_interval;
use crate::base::version;
use crate::control::receipts::{Effect, OrderNumber};
use crate::control::retention::Periods;
use crate::control::{self, ControlCopy, reconfigure};
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::topology::{
    Absences, CONTROL, Member, Presence, Standing, Topology, View, place_first_logs, plan,
};

const ORDER_TRIES_MAX: usize = 8;
const REMOVAL_WAIT: Duration = Duration::from_secs(10);
/// A week.
const MAINTENANCE_S_MAX: u64 = 7 * 86_400;

/// What a coordinator remembers while it is in office.
#[derive(Default)]
struct Tenure {
    absences: Absences,
    /// The topology's version and the nodes' presence, when a plan last found nothing to do.
    at_rest: Option<(u64, Presence)>,
}

pub async fn run(node: Arc<ClusterNode>) {
    let mut tenure = Tenure::default();
    while let Ok(view) = node.view() {
        match node.control.leading() {
            Err(_) => tenure = Tenure::default(),
            Ok(control) if control.may_be_stale() => {
                lost_logs::recover_topology(&node, &control).await.ok();
            }
            Ok(control) => {
                let heirs = find_heirs(&node, &view.topology).await;
                let next = review(&node, &control, &view, heirs, &mut tenure);
                if next != view.topology {
                    control.change_topology(next).await.ok();
                }
            }
        }
        node.next_tick(heartbeat_interval(&view)).await;
    }
}

/// The nodes that give a member's address as theirs, and do answer there. A machine that has been
/// replaced under its name can still call out, and must not displace its successor.
async fn find_heirs(node: &ClusterNode, topology: &Topology) -> Vec<Arc<Heartbeat>> {
    let members = topology.by_address();
    let mut claims = node.recent_reports();
    claims.retain(|it| members.get(&it.member.address).is_some_and(|id| *id != it.id));
    // A member that has moved there replaces nobody.
    claims
        .retain(|it| topology.nodes.get(&it.id).is_none_or(|it| it.standing == Standing::Replaced));
    let checks = claims.into_iter().map(async |claim| {
        answers_as(node, &claim.member.address, claim.id).await.then_some(claim)
    });
    join_all(checks).await.into_iter().flatten().collect()
}

/// The topology as it should be now.
fn review(
    node: &ClusterNode,
    control: &ControlCopy,
    view: &View,
    heirs: Vec<Arc<Heartbeat>>,
    tenure: &mut Tenure,
) -> Topology {
    let mut next = view.topology.clone();
    whereabouts::record(node, &mut next);
    if next.nodes != view.topology.nodes {
        // Heartbeats count only from their nodes' addresses.
        return next;
    }
    let mut reports = node.fresh_reports();
    for heir in heirs {
        reports.retain(|_, report| report.member.address != heir.member.address);
        reports.insert(heir.id, heir);
    }
    // One may date from just before the version was raised.
    reports.retain(|_, report| Some(report.versions.newest) >= next.version_in_force());
    if next.has_one_copy() {
        reports.retain(|id, it| {
            next.nodes.contains_key(id) || node.config.expects(&it.member.address)
        });
    }
    admit_nodes(&mut next, &reports);
    settle_groups(&mut next, &reports);
    let serves = |id: &NodeId| next.nodes.contains_key(id) && !reports[id].has_withdrawn;
    let up = reports.keys().copied().filter(serves).collect();
    let presence = tenure.absences.observe(&next, up, node.started.elapsed());
    next.mind_reboots(&presence, |id| reports.contains_key(&id), node.guessed_wall_ms());
    let inputs = Some((next.version, presence.clone()));
    if inputs != tenure.at_rest || next != view.topology {
        plan(&mut next, &presence);
        tenure.at_rest = inputs.filter(|_| next == view.topology);
    }

    let (shards, partitions) = (view.founding.shard_count(), view.founding.annex_count());
    if next.charter.is_some() {
        let promised = reports.iter().map(|(id, it)| (*id, it.versions.promised)).collect();
        let from = control.machine.state.lock().first_free_slice();
        version::raise(&mut next, &promised, from);
    } else if presence.up.difference(&presence.lost).count() >= view.founding.nodes
        && let Some(wall_ms) = node.agreed_wall_ms(&control.replica.state().voters)
        && place_first_logs(&mut next, &presence.up, shards, partitions).is_some()
    {
        let common = reports.values().map(|report| report.versions.newest).min();
        next.charter = Some(Arc::new(charter(view, wall_ms, common.unwrap_or(version::OLDEST))));
    }
    route_memory::choose(&mut next, &reports, &presence.lost);
    let held: BTreeSet<_> = next.groups.iter().flat_map(|placement| &placement.holders).collect();
    next.nodes.retain(|id, node| node.standing != Standing::Replaced || held.contains(id));
    node.reports
        .lock()
        .retain(|id, _| next.nodes.contains_key(id) || !view.topology.nodes.contains_key(id));
    next
}

fn charter(view: &View, wall_ms: Millis, version: ClusterVersion) -> Charter {
    let settings = view.founding.settings;
    let first_slice = settings.closed_at(wall_ms) + 1;
    Charter {
        cluster: format!("{:016x}", view.cluster),
        settings,
        first_slice,
        clock_speed: view.founding.clock_speed,
        clock_origin_ms: wall_ms,
        changes: Vec::new(),
        versions: vec![VersionChange { from_slice: first_slice, version }],
    }
}

fn admit_nodes(topology: &mut Topology, reports: &BTreeMap<NodeId, Arc<Heartbeat>>) {
    for report in reports.values() {
        // A node that joins holds nothing. This one knows of a growth that the topology does not.
        if topology.has_one_copy()
            && !topology.nodes.contains_key(&report.id)
            && report.copies.contains_key(&CONTROL)
        {
            continue;
        }
        let unchanged = topology.nodes.get(&report.id).is_some_and(|known| {
            let said = Member { standing: known.standing, ..report.member.clone() };
            // Only a sighting changes an address.
            known.standing != Standing::Replaced
                && (said == *known || said.address != known.address)
        });
        if !unchanged {
            topology.admit(report.id, report.member.clone());
        }
    }
}

fn settle_groups(topology: &mut Topology, reports: &BTreeMap<NodeId, Arc<Heartbeat>>) {
    for (group, copy) in reports.values().flat_map(|report| &report.copies) {
        if let Some(placement) = topology.groups.get_mut(*group as usize)
            && copy.settled_epoch == Some(placement.epoch)
        {
            // A node that leaves deletes its history, so first the others must have it.
            let leaves = |id: &&NodeId| !placement.wanted.contains(id);
            let is_present = |id| topology.nodes[id].standing != Standing::Replaced;
            let has_history = |id| {
                let theirs = reports.get(id).and_then(|report| report.copies.get(group));
                theirs.is_some_and(|theirs| theirs.history.has_all_of(copy.history.version))
            };
            if copy.history.version == 0
                || !placement.holders.iter().filter(leaves).any(is_present)
                || placement.wanted.iter().all(has_history)
            {
                placement.settle();
            }
        }
    }
}

/// An operator's order, on its way to the coordinator.
#[derive(Serialize, Deserialize)]
pub struct Command {
    order: Order,
    /// See [`control::receipts`].
    number: OrderNumber,
    /// The topology that it is for. So a call that was long under way cannot undo a later order.
    version: u64,
    entry: Option<Append>,
}

/// `entry` gives that for the log of changes, if there is one, and is asked again for each version.
pub async fn give_order<F: Future<Output = Result<Option<Append>>>>(
    node: &ClusterNode,
    order: Order,
    key: &[u8],
    entry: impl Fn() -> F,
) -> Result<()> {
    if let Order::TrustDisks = order {
        return lost_logs::trust_disks(node).await;
    }
    let topology = &node.view()?.topology;
    let number = node.control.number_order(&order, key);
    let removes_member =
        matches!(&order, Order::Remove { node } if topology.node_at(node).is_some());
    let mut command = Command { order, number, version: topology.version, entry: None };
    for _ in 0..ORDER_TRIES_MAX {
        command.entry = entry().await?;
        match node.ask(CONTROL, &command).await {
            Ok(Some(version)) => command.version = version,
            // It has gone meanwhile, as by this order under an earlier coordinator.
            Err(Fault::Service(ServiceError::NotFound(_))) if removes_member => return Ok(()),
            reply => return reply.map(|_| ()),
        }
    }
    Err(unavailable("the topology keeps changing"))
}

/// A node that is being removed will not return. So its history is copied now, and a short one is waited for.
pub async fn stop_awaiting(node: &ClusterNode, address: &str) -> Result<()> {
    let topology = &node.view()?.topology;
    let awaited =
        topology.node_at(address).filter(|it| topology.reboots.awaited_until_ms(*it).is_some());
    let Some(id) = awaited else { return Ok(()) };
    let order = Order::Maintenance { node: address.into(), seconds: 0 };
    give_order(node, order, &[], || async { Ok(None) }).await?;
    let mut views = node.view.subscribe();
    let is_empty = |view: &Arc<View>| view.topology.held_by(id).next().is_none();
    let emptied = views.wait_for(|view| view.as_ref().is_none_or(is_empty));
    tokio::time::timeout(REMOVAL_WAIT, emptied).await.ok();
    Ok(())
}

impl Call for Command {
    /// The present version, if the order was for another.
    type Reply = Option<u64>;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<Option<u64>> {
        let control = node.control.leading_in_epoch()?;
        // In this order, so that a topology which shows the order's effect comes with its receipt.
        let mut next = node.view()?.topology.clone();
        let periods = Periods::of(&self.order, self.version)?;
        if control.machine.state.lock().has_obeyed(self.number) {
            return Ok(None);
        }
        if next.version != self.version {
            return Ok(Some(next.version));
        }
        next.version += 1;
        let effect = if let Order::TrustClock = self.order {
            node.trust_clocks(&control.replica.state().voters).await?;
            control.tally(&node.control, Duration::ZERO, true).await?;
            // This changes only the version, so that a late copy of the call is refused.
            Effect::Topology(next.into())
        } else if let Some(periods) = periods {
            Effect::Retain(periods)
        } else if let Order::Set { values, from_slice } = &self.order {
            // Until then it has only its own clock, even if it has told other nodes the time.
            node.hear_the_time().await?;
            reconfigure::set((&node.control, &control), &mut next, values, *from_slice)?;
            route_memory::check_order(node, values)?;
            Effect::Topology(next.into())
        } else {
            let up = node.fresh_reports().into_keys().collect();
            obey(&mut next, self.order, &up, node.guessed_wall_ms())?;
            Effect::Topology(next.into())
        };
        let command = match self.entry {
            Some(entry) => control::Command::LoggedOrder(self.number, effect, entry),
            None => control::Command::Order(self.number, effect),
        };
        match control.propose(&command, &[]).await {
            Err(Fault::Service(ServiceError::Unavailable(_))) => {
                Ok(Some(node.view()?.topology.version))
            }
            outcome => outcome.map(|()| None),
        }
    }
}

fn obey(
    topology: &mut Topology,
    order: Order,
    up: &BTreeSet<NodeId>,
    wall_ms: Millis,
) -> convoy_service::Result<()> {
    let find = |address: &str| {
        let missing = || ServiceError::NotFound(format!("no node has the address {address}"));
        topology.node_at(address).ok_or_else(missing)
    };
    let reject = |why: String| Err(ServiceError::Rejected(why));
    let (id, standing) = match order {
        Order::Drain { node } => (find(&node)?, Standing::Draining),
        Order::Undrain { node } => (find(&node)?, Standing::Active),
        Order::Maintenance { seconds, .. } if seconds > MAINTENANCE_S_MAX => {
            return reject(format!("seconds is {seconds}; allowed: 0 to {MAINTENANCE_S_MAX}"));
        }
        Order::Maintenance { node, seconds } => {
            let id = find(&node)?;
            topology.reboots.announce(id, wall_ms + 1000 * seconds as Millis);
            return Ok(());
        }
        Order::Shards { count } => return reconfigure::set_shards(topology, count),
        Order::Copies { count } => {
            let machines = BTreeSet::from_iter(topology.active().map(|(_, it)| &it.machine)).len();
            if ![3, 5].contains(&count) {
                return reject(format!("copies is {count}; allowed: 3 or 5"));
            } else if count > machines && (count > topology.copies || topology.has_one_copy()) {
                return reject(format!(
                    "{count} copies need {count} machines; there are {machines}"
                ));
            }
            topology.copies = count;
            return Ok(());
        }
        Order::Remove { node } => {
            let id = find(&node)?;
            let is_wanted = topology.held_by(id).any(|(_, log)| log.wanted.contains(&id));
            if !is_wanted && topology.held_by(id).next().is_some() {
                return reject(format!(
                    "{node} still holds copies, which are being moved: try again later"
                ));
            } else if is_wanted {
                return reject(format!(
                    "{node} still holds copies: drain it, with a spare machine to take them"
                ));
            } else if up.contains(&id) {
                return reject(format!("{node} is running and would join again: stop it first"));
            }
            topology.nodes.remove(&id);
            return Ok(());
        }
        _ => {
            return reject("that order does not concern the topology".into());
        }
    };
    topology.nodes.entry(id).and_modify(|node| node.standing = standing);
    Ok(())
}
