//! The knowledge that a source scores with.
//!
//! A node with a copy of the control log has it there. Any other node that holds shards learns each
//! settled lesson as it comes, so that it is ready when it becomes a source. One that is too far
//! behind fetches the whole knowledge part by part, from a version that its teacher sets aside.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_net::Address;
use convoy_routes::Knowledge;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::RoutesNode;
use crate::base::run::superseded;
use crate::control::ControlCopy;
use crate::control::school::{Learning, learned, load_part};
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::topology::CONTROL;

/// How long a copy of the control log gets to apply what its leader has.
const LAG: Duration = Duration::from_millis(150);
const INTERVAL: Duration = Duration::from_millis(500);
/// How long the lessons, or a part of the model, may take to arrive.
const FETCH_PATIENCE: Duration = Duration::from_secs(30);
/// A version is set aside until nobody has asked for it for so long.
const LOAN: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Pupil {
    /// The latest knowledge fetched, and the slice that it is for.
    held: Arc<Mutex<Option<(Slice, Knowledge)>>>,
    /// The one version that other nodes may fetch from here, and when one last did.
    lent: parking_lot::Mutex<Option<(Slice, Knowledge, Instant)>>,
}

/// What brings a node's knowledge up to date.
#[derive(Serialize, Deserialize)]
pub enum Update {
    /// Each with its slice, and the `route_memory_mib` of the next.
    Lessons(Vec<(Slice, Bytes, u32)>),
    /// All but the parts, and the node that has those.
    Head(Bytes, Address),
}

/// Asks for what leads from the knowledge for slice `has` to that for `wants`, or for a later one.
/// The whole knowledge may be for an earlier one.
#[derive(Serialize, Deserialize)]
pub struct Teach {
    has: Option<Slice>,
    wants: Slice,
}

/// Waits briefly for a copy to settle the slices before one.
async fn reach(control: &ControlCopy, slice: Slice) -> Result<()> {
    let mut settled = control.machine.settled.subscribe();
    let reached = timeout(LAG, settled.wait_for(|&settled| settled + 1 >= slice)).await;
    reached.map(drop).map_err(|_| Fault::Elsewhere(control.replica.state().leader))
}

impl Call for Teach {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    /// The slice that the update leads to.
    type Reply = (Slice, Update);

    async fn serve(self, node: &Arc<RoutesNode>, _: Bytes) -> Result<Self::Reply> {
        let control = node.control.copy()?;
        reach(&control, self.wants).await?;
        let (slice, learning) = {
            let state = control.machine.state.lock();
            let slice = state.alerts.settled + 1;
            if let Some(lessons) = self.has.and_then(|has| state.lessons_with_bounds(has)) {
                return Ok((slice, Update::Lessons(lessons)));
            }
            // The version that is set aside is of use for as long as its lessons are kept.
            let is_outdated =
                |lent: &mut (Slice, _, _)| state.school.lessons_from(lent.0).is_none();
            node.pupil.lent.lock().take_if(is_outdated);
            (slice, state.school.knowledge.clone())
        };
        let latest = (slice, learning.get().await, Instant::now());
        let (slice, knowledge, _) = node.pupil.lent.lock().get_or_insert(latest).clone();
        let head = node.env.compute.run(move || knowledge.save_head()).await;
        Ok((slice, Update::Head(head.into(), node.config.address.clone())))
    }
}

/// Asks for a part of the knowledge for a slice, from the node that sent its head.
#[derive(Serialize, Deserialize)]
pub struct TeachPart(Slice, usize);

impl Call for TeachPart {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = Bytes;

    async fn serve(self, node: &Arc<RoutesNode>, _: Bytes) -> Result<Bytes> {
        let knowledge = match &mut *node.pupil.lent.lock() {
            Some((slice, knowledge, asked)) if *slice == self.0 => {
                *asked = Instant::now();
                knowledge.clone()
            }
            _ => return Err(unavailable("that version of the route model is gone")),
        };
        Ok(node.env.compute.run(move || knowledge.save_part(self.1)).await.into())
    }
}

/// A copy's knowledge, and the slice that it is for.
pub(super) fn latest(control: &ControlCopy) -> (Slice, Learning) {
    let state = control.machine.state.lock();
    (state.alerts.settled + 1, state.school.knowledge.clone())
}

impl RoutesNode {
    /// The knowledge from every slice before one.
    pub(crate) async fn knowledge(&self, slice: Slice) -> Result<Knowledge> {
        let control = self.control.copy().ok();
        if let Some(control) = &control
            && reach(control, slice).await.is_ok()
        {
            let (is_for, learning) = latest(control);
            return if is_for == slice { Ok(learning.get().await) } else { Err(superseded()) };
        }
        // The fetch outlives an attempt that gives up on it, so that the next one gains by it.
        let (node, (sender, receiver)) = (self.shared(), tokio::sync::oneshot::channel());
        let mut held = self.pupil.held.clone().lock_owned().await;
        // A copy that only lags needs a lesson or two, and not a second model.
        if let Some((has, learning)) = control.as_deref().map(latest)
            && has > held.as_ref().map_or(1, |(slice, _)| *slice)
        {
            *held = Some((has, learning.get().await));
        }
        self.spawn(async move { drop(sender.send(catch_up(&node, &mut held, slice).await)) });
        receiver.await.map_err(|_| superseded())?
    }
}

async fn catch_up(
    node: &RoutesNode,
    held: &mut Option<(Slice, Knowledge)>,
    wants: Slice,
) -> Result<Knowledge> {
    loop {
        let has = match held {
            Some((has, knowledge)) if *has == wants => return Ok(knowledge.clone()),
            Some((has, _)) if *has > wants => return Err(superseded()),
            _ => held.as_ref().map(|(has, _)| *has),
        };
        let call = Teach { has, wants };
        let (slice, update) = node.call_group(CONTROL, &call, Bytes::new(), FETCH_PATIENCE).await?;
        let before = held.take().map(|(_, knowledge)| knowledge);
        let knowledge = match update {
            Update::Lessons(lessons) => {
                let mut knowledge = before.ok_or_else(|| unavailable("lessons came too soon"))?;
                for (at, lesson, next_mib) in lessons {
                    let learn = move || learned(knowledge, at, &lesson, next_mib);
                    knowledge = node.env.compute.run(learn).await;
                }
                knowledge
            }
            Update::Head(head, teacher) => {
                drop(before);
                fetch(node, slice, head, &teacher).await?
            }
        };
        *held = Some((slice, knowledge));
    }
}

async fn fetch(node: &RoutesNode, slice: Slice, head: Bytes, teacher: &str) -> Result<Knowledge> {
    let loaded = node.env.compute.run(move || Knowledge::load_head(&head)).await;
    let (mut knowledge, parts) = loaded.map_err(unavailable)?;
    for number in 0..parts {
        let call = TeachPart(slice, number);
        let part = timeout(FETCH_PATIENCE, node.call(teacher, &call, Bytes::new())).await;
        let part = part.map_err(unavailable)??;
        knowledge = load_part(knowledge, part, &node.env.compute).await.map_err(unavailable)?;
    }
    Ok(knowledge)
}

/// Keeps the knowledge level with this node's shards.
pub async fn run(node: Arc<RoutesNode>) {
    loop {
        node.next_tick(INTERVAL).await;
        node.pupil.lent.lock().take_if(|(.., asked)| asked.elapsed() > LOAN);
        let shards = node.view().map_or(0, |view| view.topology.shard_count());
        let copies = (0..shards).filter_map(|shard| node.shards.copy(shard).ok());
        let next = copies.map(|copy| copy.machine.progress.borrow().next).max();
        match next.filter(|_| node.control.copy().is_err()) {
            Some(next) => drop(node.knowledge(next).await),
            None => *node.pupil.held.lock().await = None,
        }
    }
}
