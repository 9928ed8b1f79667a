//! Keeps a replica from breaking promises that its disk has forgotten.
//!
//! A disk restored from an old copy looks like any restart, so every start is treated as one, as
//! in Viewstamped Replication (Liskov and Cowling, 2012). The replica refuses votes and entries
//! until it has surveyed its peers and heard from either
//!
//! - a leader that a majority has just confirmed, necessarily without this replica;
//! - a recovered member of a recorded [pair](crate::entry::Pair), which every decision has needed;
//! - both members of such a pair, if it is in the newest membership that any of them knows;
//! - every voter of that membership; or
//! - all but one of four or five voters, once they are behind a [`Fence`].
//!
//! Whatever it voted for or acknowledged, the candidate or leader knows too. So it adopts the
//! greatest term reported, and from then on backs no log shorter than the longest that a voter
//! reported. What only others hold was never committed, and they cannot stand to pass it on.
//!
//! An empty disk never counts: the lost one may have been the only one to know of newer entries or
//! members. Nor does a voter that has discarded a longer log than any reported, since there is a
//! newer membership to be found. A sole voter must also hear the holders that its own node names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use convoy_net::Address;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::entry::LogId;
use crate::incarnations::Roll;
use crate::store::Knowledge;
use crate::wire::{Refusal, Request};
use crate::{Members, NodeId, Replica};

const CALLERS_MAX: usize = 16;
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);
const COMPLAIN_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Report {
    Knows(Knowledge),
    /// From a leader that a majority confirmed after the question came, or from a recovered member
    /// of a recorded pair.
    HasAll(Knowledge),
}

/// The most that this replica may have promised before it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Floor {
    /// It may have voted in this term, and in any before.
    pub term: u64,
    pub last: LogId,
}

/// Who has called during the recovery. A replica with an old or empty log may know of nobody else.
#[derive(Default)]
pub(crate) struct Callers(Mutex<Members>);

impl Callers {
    pub fn note(&self, (node, address): &(NodeId, Address)) {
        let mut callers = self.0.lock();
        if callers.len() == CALLERS_MAX {
            callers.clear();
        }
        callers.insert(*node, address.clone());
    }
}

/// Lets a replica recover without one voter of five.
///
/// Every majority has two of the other four, so one that has not forgotten. They therefore know each
/// term that had a leader before this replica started. But the absent voter may still lead, and count
/// an acknowledgement that this replica has forgotten towards a commit that is yet to come. So the four
/// first move to a later term, in which they take no entry from it, and only then report their logs.
#[derive(Clone, Copy)]
struct Fence {
    term: u64,
    /// It would upset an election, so the others first get the time to finish one.
    due: Instant,
}

/// A survey that lacks some answers.
#[derive(Debug, Default)]
struct Unfinished {
    awaited: Members,
    /// What the others show. A disk that is trusted goes by it, so that it costs only what none of
    /// them has.
    floor: Floor,
    /// Whether those that have answered would be enough behind a fence.
    may_fence: bool,
}

/// The floor that the reports establish. `witnesses` must answer, whether or not they are known to be
/// voters.
fn conclude(
    reports: &BTreeMap<NodeId, Report>,
    witnesses: &Members,
    fence_term: Option<u64>,
) -> Result<Floor, Unfinished> {
    let mut floor = Floor::default();
    let (mut longest, mut newest) = (LogId::default(), None);
    for (node, report) in reports {
        let known = match report {
            Report::HasAll(known) => return Ok(Floor { term: known.term, last: known.last }),
            Report::Knows(known) => known,
        };
        floor.term = floor.term.max(known.term);
        if known.membership.is_voter(*node) {
            floor.last = floor.last.max(known.last);
        }
        if known.last > longest {
            (longest, newest) = (known.last, Some(&known.membership));
        }
    }
    let Some(membership) = newest else { return Err(Unfinished::default()) };
    let knows = |node: &NodeId| matches!(reports.get(node), Some(Report::Knows(known)) if known.forgotten <= longest);
    let is_complete = match &membership.pair {
        Some(pair) if pair.is_recorded => pair.nodes.iter().all(knows),
        _ => membership.configs.iter().flatten().all(knows),
    };
    let is_fenced = |node: &NodeId| matches!(&reports[node], Report::Knows(known) if fence_term.is_some_and(|term| known.term >= term));
    let is_enough = membership.meets_every_majority_twice(|node| knows(node) && is_fenced(node));
    if (is_complete || is_enough) && witnesses.keys().all(knows) {
        return Ok(floor);
    }
    let mut awaited = membership.voters();
    awaited.extend(witnesses.clone());
    awaited.retain(|node, _| !knows(node));
    Err(Unfinished { awaited, floor, may_fence: membership.meets_every_majority_twice(knows) })
}

impl Replica {
    /// Refuses a peer's call during the recovery.
    pub(crate) fn admit(&self, from: &(NodeId, Address)) -> Result<(), Refusal> {
        if self.group.lock().floor.is_some() {
            return Ok(());
        }
        self.context.callers.note(from);
        Err(Refusal::Recovering)
    }

    /// Whether it backs no election until an absent peer answers, or its disk is trusted. That is so
    /// during the recovery, and again if only absent peers have a log that reaches its floor.
    pub fn awaits_peers(&self) -> bool {
        let state = self.state();
        state.recovering || (state.leader.is_none() && self.is_floor_out_of_reach.load(Relaxed))
    }

    /// Recovers at the start, and whenever the replica has given way to a later incarnation.
    pub(crate) async fn keep_recovered(&self, founded_now: bool, is_younger: bool) {
        self.recover(founded_now, is_younger).await;
        loop {
            self.unrecovered.notified().await;
            if self.group.lock().floor.is_none() {
                self.recover(false, false).await;
            }
        }
    }

    /// Recovers, and then keeps the floor within reach.
    async fn recover(&self, founded_now: bool, is_younger: bool) {
        let context = &self.context;
        if founded_now && is_younger {
            self.group.lock().recover(Floor::default(), Instant::now());
            return context.wake.notify_one();
        }
        let alone = self.state().voters.keys().eq([&context.caller.node]);
        if alone && !founded_now {
            // If the group has grown since this disk was copied, its leader will call meanwhile,
            // even if it must first be elected.
            sleep(3 * context.timing.silence).await;
        }
        let (mut complain_at, mut fence) = (Instant::now() + COMPLAIN_AFTER, None);
        let floor = loop {
            self.group.lock().outbid();
            let found = self.survey(&mut fence).await;
            if self.group.lock().is_superseded() {
                sleep(context.timing.stagger).await;
                continue;
            }
            match found {
                Ok(floor) => break floor,
                Err(it) if context.is_trusted() => break it.floor,
                Err(Unfinished { awaited, .. })
                    if Instant::now() > complain_at && !awaited.is_empty() =>
                {
                    tracing::warn!(group = context.group, ?awaited, "restarted; waiting for peers");
                    complain_at += COMPLAIN_EVERY;
                }
                Err(_) => (),
            }
            sleep(context.timing.heartbeat).await;
        };
        self.group.lock().recover(floor, Instant::now());
        context.wake.notify_one();
        self.keep_floor_in_reach(floor, fence).await;
        self.is_floor_out_of_reach.store(false, Relaxed);
    }

    /// The longest log may itself be lost before this replica has it. Asking again is as safe as
    /// restarting.
    async fn keep_floor_in_reach(&self, mut floor: Floor, mut fence: Option<Fence>) {
        let context = &self.context;
        while context.store.knowledge(context.group).last < floor.last {
            sleep(2 * context.timing.silence).await;
            let mut is_out_of_reach = false;
            if self.state().leader.is_none() {
                match self.survey(&mut fence).await {
                    Ok(found) => floor.last = floor.last.min(found.last),
                    Err(it) if context.is_trusted() => floor.last = floor.last.min(it.floor.last),
                    Err(it) => is_out_of_reach = it.floor.last < floor.last,
                }
            }
            self.is_floor_out_of_reach.store(is_out_of_reach, Relaxed);
            let Some(kept) = &mut self.group.lock().floor else { return };
            *kept = floor;
        }
    }

    /// Asks everyone once, and fails as [`conclude`] does. It plans a fence if that would help.
    async fn survey(&self, fence: &mut Option<Fence>) -> Result<Floor, Unfinished> {
        let term = fence.filter(|it| it.due <= Instant::now()).map(|it| it.term);
        self.ask_everyone(term).await.inspect_err(|unfinished| {
            if unfinished.may_fence {
                let due = Instant::now() + 2 * self.context.timing.silence;
                fence.get_or_insert(Fence { term: unfinished.floor.term + 1, due });
            }
        })
    }

    /// Leaves every term before this one.
    pub(crate) fn fence(&self, term: u64) {
        let mut group = self.group.lock();
        // Under the lock, since a replica's log may be deleted as soon as it has stopped.
        if !self.context.stop.is_cancelled() {
            group.enter_term(term, Instant::now());
            self.context.wake.notify_one();
        }
    }

    async fn ask_everyone(&self, fence_term: Option<u64>) -> Result<Floor, Unfinished> {
        let caller = &self.context.caller;
        let incarnations = &self.context.store.incarnations;
        fence_term.inspect(|term| self.fence(*term));
        let ask = |node, address: Address| async move {
            let request = Request::Survey { roll: incarnations.roll(caller.group), fence_term };
            let (report, roll): (Report, Roll) =
                caller.ask((node, &address), request).await.ok()?;
            incarnations.learn(caller.group, roll);
            Some((node, report))
        };
        let own = self.context.store.knowledge(caller.group);
        let mut witnesses = Members::new();
        if own.membership.voters().len() == 1 {
            witnesses = self.context.store.told_holders(caller.group);
        }
        let mut reports = BTreeMap::from([(caller.node, Report::Knows(own))]);
        let mut asked = BTreeSet::from([caller.node]);
        let mut answers = FuturesUnordered::new();
        for (node, address) in self.context.callers.0.lock().clone() {
            asked.insert(node);
            answers.push(ask(node, address));
        }
        loop {
            let unfinished = match conclude(&reports, &witnesses, fence_term) {
                // Being the only voter proves nothing while a caller may know better.
                Ok(_) if reports.len() == 1 && !answers.is_empty() => Unfinished::default(),
                Ok(floor) => return Ok(floor),
                Err(unfinished) => unfinished,
            };
            for (&node, address) in
                unfinished.awaited.iter().filter(|(node, _)| asked.insert(**node))
            {
                answers.push(ask(node, address.clone()));
            }
            let Some(answer) = answers.next().await else {
                return Err(unfinished);
            };
            reports.extend(answer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::Membership;

    /// Release 0.3.0 let a leader do so, and the cluster may have been stopped just then.
    #[test]
    fn a_leader_that_alone_has_logged_its_own_removal_sets_no_floor() {
        let report = |index, configs: &[[NodeId; 3]]| {
            let nodes = configs.iter().flatten().map(|node| (*node, node.to_string())).collect();
            let membership = Membership {
                configs: configs.iter().map(|it| (*it).into()).collect(),
                nodes,
                pair: None,
            };
            Report::Knows(Knowledge {
                term: 1,
                last: LogId { term: 1, index },
                membership,
                ..<_>::default()
            })
        };
        let mut reports = BTreeMap::from([(0, report(8, &[[1, 2, 3]]))]);
        reports.extend((1..4).map(|node| (node, report(7, &[[0, 1, 2], [1, 2, 3]]))));
        assert_eq!(conclude(&reports, &Members::new(), None).unwrap().last.index, 7);
    }
}
