//! Objects that a node has missed in the store, or found damaged.
//!
//! Its own settings may be what is wrong. So an object is lost only if none of its log's holders
//! finds it, like a file on their disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_history::Segment;
use convoy_net::Lane;
use convoy_replica::{GroupId, Replica};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::HistoryNode;
use super::inherit::is_unexplained;
use super::read::holders;
use super::remote::{INTERVAL, SWEEP_EVERY, has, is_sound};
use super::{History, Job, State};
use crate::rpc::{Call, Fault, Result, unavailable};

/// How soon an object is sought again, if it is absent, and if it must be read in full.
const SEEK_AGAIN_AFTER: [Duration; 2] = [Duration::from_secs(30), SWEEP_EVERY];

/// How soon a question that a holder has not answered is put again.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// Asks whether a node finds a remote segment with its own settings.
#[derive(Serialize, Deserialize)]
pub struct FindObject {
    group: GroupId,
    segment: Segment,
    /// Whether to check its bytes as well as its length.
    in_full: bool,
}

impl Call for FindObject {
    const LANE: Lane = Lane::Bulk;
    type Reply = bool;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<bool> {
        let Self { group, segment, in_full } = &self;
        Ok(has(node, *group, segment).await?
            && (!in_full || is_sound(node, *group, segment).await?))
    }
}

/// Why an object that this node cannot read does not count as lost.
pub(super) enum Doubt {
    Found(Fault),
    Unanswered(Fault),
}

impl Doubt {
    pub(super) fn into_fault(self) -> Fault {
        let (Self::Found(fault) | Self::Unanswered(fault)) = self;
        fault
    }
}

/// `None` if every other holder says that it misses the object too.
pub(super) async fn ask_others(
    node: &HistoryNode,
    group: GroupId,
    segment: &Segment,
    in_full: bool,
) -> Option<Doubt> {
    let (own, name) = (&node.config.address, segment.file_name());
    let say = |rest| unavailable(format!("{own} cannot read {name} in the object store, {rest}"));
    let unanswered = |fault| Doubt::Unanswered(say(format!("and cannot ask the others: {fault}")));
    let call = &FindObject { group, segment: segment.clone(), in_full };
    let ask = |holder: String| async move {
        Result::Ok(node.call(&holder, call, Bytes::new()).await?.then_some(holder))
    };
    let others = match holders(node, group) {
        Ok(all) => all.into_iter().filter(|holder| holder != own),
        Err(fault) => return Some(unanswered(fault)),
    };
    let (mut answers, mut doubt) = (FuturesUnordered::from_iter(others.map(ask)), None);
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(None) => {}
            Ok(Some(it)) => {
                return Some(Doubt::Found(say(format!(
                    "but {it} can; compare their history_store"
                ))));
            }
            Err(fault) => doubt = Some(unanswered(fault)),
        }
    }
    doubt
}

impl State {
    /// The objects that have been missed, and have not been found since.
    pub(super) fn missed_objects(&self) -> impl Iterator<Item = &Segment> {
        let all = if self.damaged.is_empty() { &[][..] } else { &self.catalog.segments };
        all.iter().filter(|it| it.remote.is_some() && self.damaged.contains(&it.file_name()))
    }
}

/// Looks for one object after a start, since the node's settings may have changed. Says if that is done.
async fn probe(node: &HistoryNode, history: &History, replica: &Replica) -> Result<bool> {
    let is_current = replica.state().current;
    let newest = {
        let state = history.state.lock();
        if state.has_probed || !is_current {
            return Ok(state.has_probed);
        }
        let is_fit =
            |it: &&Segment| it.remote.is_some() && !state.damaged.contains(&it.file_name());
        state.catalog.segments.iter().rfind(is_fit).filter(|_| node.env.remote.is_some()).cloned()
    };
    if let Some(segment) = newest
        && !has(node, history.group, &segment).await?
    {
        history.suspect(segment.file_name());
    }
    Ok(true)
}

/// Finds out whether the objects that a read or a sweep has missed are lost, or have been put back.
pub(super) async fn run(node: &HistoryNode, history: &History, replica: &Replica) {
    // By name, those that are in doubt, and when to seek them again: in any case, and if all can be asked.
    let mut doubts = BTreeMap::<String, (Fault, [Instant; 2])>::new();
    loop {
        let probed = probe(node, history, replica).await;
        let is_heard = |at: &String| !node.is_down(at);
        let can_ask_all = !doubts.is_empty()
            && holders(node, history.group).is_ok_and(|all| all.iter().all(is_heard));
        let suspects: Vec<_> = {
            let state = history.state.lock();
            doubts.retain(|name, _| state.damaged.contains(name));
            let is_due = |it: &&Segment| {
                let name = it.file_name();
                state.is_due(&name)
                    && doubts
                        .get(&name)
                        .is_none_or(|it| it.1[usize::from(can_ask_all)] <= Instant::now())
            };
            state.missed_objects().filter(is_due).cloned().collect()
        };
        let (mut losses, mut has_asked_leader) = (Vec::new(), false);
        let check = async {
            for segment in &suspects {
                let (name, is_there) =
                    (segment.file_name(), has(node, history.group, segment).await?);
                doubts.remove(&name);
                if is_there && is_sound(node, history.group, segment).await? {
                    history.state.lock().note_found(&name);
                    continue;
                }
                let rest = SEEK_AGAIN_AFTER[usize::from(is_there)];
                let Some(doubt) = ask_others(node, history.group, segment, is_there).await else {
                    // The leader strikes off all that the statements explain, and those are not noted.
                    if !has_asked_leader && !history.state.lock().is_lost(segment) {
                        is_unexplained(node, history.group, segment).await?;
                        has_asked_leader = true;
                    }
                    losses.push(history.note_lost(replica, segment, rest));
                    continue;
                };
                let mut rests = [rest, ASK_AGAIN_AFTER];
                if let Doubt::Found(_) = doubt {
                    history.state.lock().lost.remove(&name);
                    rests[1] = rest;
                }
                doubts.insert(name, (doubt.into_fault(), rests.map(|rest| Instant::now() + rest)));
            }
            Result::Ok(())
        };
        let failure = check.await.err().or(probed.clone().err());
        let doubt = doubts.values().next().map(|(fault, _)| fault);
        history.note_trouble(Job::RemoteCheck, failure.as_ref().or(doubt).map(Fault::to_string));
        let is_starting = matches!(probed, Ok(false));
        history.state.lock().has_probed = matches!(probed, Ok(true));
        join_all(losses).await;
        node.next_tick(if is_starting { INTERVAL / 20 } else { INTERVAL }).await;
    }
}
