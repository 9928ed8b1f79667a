//! What the replicas that are left do about those that are not.
//!
//! A follower looks for the voter that its leader misses, which decides whether the two pair up.
//! A replica without a leader finds out whose disks are *lost*: another node answers at the voter's
//! address, and calls it its own. Silence never counts as a loss, since a silent majority may be at
//! work.
//!
//! | finding | what follows | risk |
//! |---|---|---|
//! | a member of the pair is lost | any majority decides again | none |
//! | a pair has no leader, and the operator trusts this disk | the same | that of the trust |
//! | a majority is lost, and the operator trusts this disk | the longest log goes on without them | what only they held is lost |

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use convoy_net::Address;
use futures::future::join_all;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::entry::{LogId, Membership};
use crate::group::Finding;
use crate::recovery::{Floor, Report};
use crate::wire::{CallError, Progress, Request};
use crate::{Members, NodeId, REST_PERIOD, Replica};

impl Replica {
    pub(crate) async fn look_after_the_absent(&self) {
        let context = &self.context;
        // An order is for the outage in which it is given.
        let mut orders_spent = 0;
        loop {
            let (missed, rest_ends) =
                (self.missed.notified(), context.store.next_multiple(REST_PERIOD));
            let is_still = self.group.lock().is_still();
            if !is_still || timeout_at(rest_ends, missed).await.is_ok() {
                sleep_until(context.store.next_multiple(context.timing.silence)).await;
            }
            let (orders, state) = (context.trust.load(Relaxed), self.state());
            if state.leader.is_some() {
                orders_spent = orders;
                self.probe_missed_voter().await;
            } else if !state.recovering {
                let is_ordered = orders > orders_spent && context.is_trusted();
                self.lift_broken_pair(is_ordered).await;
                if is_ordered {
                    self.outlive_lost_majority().await;
                }
            }
        }
    }

    async fn probe_missed_voter(&self) {
        let Some((node, address)) = self.group.lock().missed_voter() else { return };
        let answer = self.context.caller.ask::<Progress>((node, &address), Request::Progress).await;
        let finding = match answer {
            Ok(_) => Finding::Answers,
            Err(CallError::Silent(error)) if !error.is_refused => Finding::Silent,
            Err(_) => Finding::Stopped,
        };
        self.group.lock().note_finding(node, finding);
    }

    /// Those of the nodes whose disks are lost, each with its successor.
    async fn lost(&self, nodes: &Members) -> BTreeMap<NodeId, NodeId> {
        let answers = nodes.iter().map(async |(&node, address)| {
            let caller = &self.context.caller;
            let address = caller.locate(node, address);
            let answer = caller.ask((node, &address), Request::Identify).await;
            let (other, others_address): (NodeId, Address) = answer.ok()?;
            // A name that leads to some other node says nothing about this one's disk. Nor does a
            // member that has moved there.
            let is_heir = others_address == address && caller.locate(other, &address) == address;
            (other != node && is_heir).then_some((node, other))
        });
        join_all(answers).await.into_iter().flatten().collect()
    }

    async fn lift_broken_pair(&self, is_ordered: bool) {
        let membership = self.group.lock().membership().clone();
        let Some(pair) = &membership.pair else { return };
        let mut members = membership.voters();
        members.retain(|node, _| pair.nodes.contains(node));
        if is_ordered || !self.lost(&members).await.is_empty() {
            let lifted = Membership { pair: None, ..membership.clone() };
            self.group.lock().overrule(&membership, lifted);
        }
    }

    /// Every voter and holder must answer, or else its successor, and none may have a longer log.
    async fn outlive_lost_majority(&self) {
        let (store, caller) = (&self.context.store, &self.context.caller);
        let (membership, last) =
            (self.group.lock().membership().clone(), store.knowledge(caller.group).last);
        let mut others = store.told_holders(caller.group);
        others.extend(membership.voters());
        others.remove(&caller.node);
        let lost = self.lost(&others).await;
        if membership.is_quorum(|node| !lost.contains_key(&node)) {
            return;
        }
        for (node, address) in &others {
            match caller.report_of((*lost.get(node).unwrap_or(node), address)).await {
                Ok(Report::Knows(known)) if known.last <= last => {}
                _ => return,
            }
        }
        let mut left = membership.voters();
        left.retain(|node, _| !lost.contains_key(node));
        left.insert(caller.node, caller.address.clone());
        tracing::warn!(group = caller.group, ?lost, "going on without a lost majority");
        self.group.lock().secede(&membership, left, Instant::now());
    }

    /// Begins the log anew, with this replica as its only voter, unless it holds an entry. Call it on
    /// one replica, and only if every disk that held the log is lost. Returns whether it has begun.
    /// Its terms are later than `term`.
    pub fn start_empty(&self, term: u64) -> bool {
        let (caller, now) = (&self.context.caller, Instant::now());
        let mut group = self.group.lock();
        if self.context.store.knowledge(caller.group).last > LogId::default() {
            return false;
        }
        group.recover(Floor { term, ..Floor::default() }, now);
        group.secede(&Membership::default(), [(caller.node, caller.address.clone())].into(), now);
        true
    }
}
