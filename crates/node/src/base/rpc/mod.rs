//! Typed calls between nodes.
//!
//! A call's head is its tag, the newest cluster version that the caller speaks, the cluster's ID and
//! the call in postcard. Its reply is a postcard `Result`. Tags and field order are the wire format,
//! so a call that has been released never changes: a new one takes its place, behind a [`version`].
//! Each module lists its own calls with [`calls!`].

mod registry;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use convoy_net::{Address, Lane};
use convoy_replica::{GroupId, NodeId, ProposeError};
use convoy_service::{ClusterVersion, ServiceError};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

pub(crate) use self::registry::calls;
pub use self::registry::{Registry, Served, Tagged};
use crate::base::BaseNode;
use crate::base::detours::Detour;
use crate::base::liveness::PeerState;
use crate::base::slack::stretch;
use crate::base::version;
use crate::codec::encode;
use crate::topology::CONTROL;

/// Tags a head that holds an address, a lane, and the head of a call to pass on.
const RELAY_TAG: u8 = 0;
/// Stands for the cluster's ID in the calls of a node that has not found its cluster.
const NO_CLUSTER: u64 = 0;
const LANES: [Lane; 3] = [Lane::Quick, Lane::Slice, Lane::Bulk];
/// The pause before every holder of a group is tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(15);
/// How often a call that lasts looks whether its holder lags, and then tries the others.
const LAG_POLL: Duration = Duration::from_millis(100);
/// How long a reader's or operator's request waits for a failover.
pub const PATIENCE: Duration = Duration::from_secs(3);

/// Why a call gave no reply.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Fault {
    /// That node gave no answer: to this one, or to the one that was called.
    #[error("no answer from {0}")]
    Unreachable(Address),
    /// Another holder may do better. The leader is named if it is known.
    #[error("it has no leader, or this copy is not ready")]
    Elsewhere(Option<NodeId>),
    #[error(transparent)]
    Service(#[from] ServiceError),
    /// A holder of this group took the call, and was still at it when patience ran out.
    #[error("{0}: no answer in time")]
    Slow(String),
    /// The caller does not speak the cluster version in force, and must stop.
    #[error("{}", version::too_old(*.0))]
    TooOld(ClusterVersion),
}

pub type Result<T> = std::result::Result<T, Fault>;

pub fn unavailable(cause: impl ToString) -> Fault {
    ServiceError::Unavailable(cause.to_string()).into()
}

impl From<ProposeError> for Fault {
    fn from(error: ProposeError) -> Self {
        match error {
            ProposeError::NotLeader(leader) => Self::Elsewhere(leader),
            ProposeError::Unknown => Self::Elsewhere(None),
            ProposeError::TooLarge => ServiceError::Rejected(error.to_string()).into(),
            ProposeError::Busy => ServiceError::Overloaded(error.to_string()).into(),
        }
    }
}

impl From<Fault> for ServiceError {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Service(error) => error,
            other => Self::Unavailable(other.to_string()),
        }
    }
}

/// A request. Any call may be made twice.
pub trait Call: Served + Serialize + DeserializeOwned + Send + Sync + 'static {
    const LANE: Lane = Lane::Quick;
    /// Whether it is answered for a node of another cluster, or of none.
    const IS_FOR_STRANGERS: bool = false;
    /// Every node may be calling the control log. So the pause before its holders are tried again is at
    /// least this much for each.
    const CONTROL_PAUSE_A_NODE: Duration = Duration::from_micros(250);
    /// Likewise for any other log, if every node makes the call while that has no leader.
    const SHARD_PAUSE_A_NODE: Duration = Duration::ZERO;
    type Reply: Serialize + DeserializeOwned + Send;

    /// What a reply is worth when an earlier sending got no answer, and so may yet be served.
    fn hedge(reply: Self::Reply) -> Self::Reply {
        reply
    }

    fn serve(
        self,
        node: &Arc<Self::Server>,
        body: Bytes,
    ) -> impl Future<Output = Result<Self::Reply>> + Send;
}

fn refuse(cause: &str) -> Bytes {
    encode(&Result::<()>::Err(unavailable(cause))).into()
}

fn read_reply<T: DeserializeOwned>(from: &str, reply: &[u8]) -> Result<T> {
    postcard::from_bytes(reply)
        .map_err(|_| unavailable(format!("{from} sent an unreadable reply")))?
}

impl BaseNode {
    /// Answers a call from another node.
    pub async fn answer(&self, registry: &Registry, head: Bytes, body: Bytes) -> Bytes {
        if head.first() == Some(&convoy_replica::CALL_TAG) {
            return self.host.handle(head, body).await;
        }
        let Ok(((tag, newest, cluster), call)) =
            postcard::take_from_bytes::<(u8, ClusterVersion, u64)>(&head)
        else {
            return refuse("the peer cannot read this call");
        };
        if let Ok(view) = self.view()
            && [NO_CLUSTER, view.cluster].contains(&cluster)
            && let Some(needed) = view.topology.version_in_force().filter(|&it| it > newest)
        {
            return encode(&Result::<()>::Err(Fault::TooOld(needed))).into();
        }
        let call_kind = registry.get(tag);
        if Some(cluster) != self.cluster_id() && !call_kind.is_some_and(|it| it.is_for_strangers) {
            return encode(&Result::<()>::Err(Fault::Elsewhere(None))).into();
        }
        if tag == RELAY_TAG {
            return self
                .relay(call, body)
                .await
                .unwrap_or_else(|fault| encode(&Result::<()>::Err(fault)).into());
        }
        match call_kind {
            Some(kind) => (kind.serve)(call, body).await,
            None => refuse("the peer does not know this call"),
        }
    }
}

impl BaseNode {
    pub(crate) async fn call<C: Tagged>(
        &self,
        to: &str,
        call: &C,
        body: Bytes,
    ) -> Result<C::Reply> {
        let reply = self.send(to, C::LANE, self.head(C::TAG, call), body).await?;
        read_reply(to, &reply).inspect_err(|fault| {
            if matches!(fault, Fault::TooOld(needed) if *needed > self.env.newest_version) {
                self.fail(fault);
            }
        })
    }

    /// Calls a peer by a given detour, or else directly, and casts no doubt on any link.
    pub(crate) async fn call_by<C: Tagged>(
        &self,
        detour: Option<&Detour>,
        to: &str,
        call: &C,
        body: Bytes,
    ) -> Result<C::Reply> {
        read_reply(to, &self.send_by(detour, to, C::LANE, self.head(C::TAG, call), body).await?)
    }

    async fn relay(&self, call: &[u8], body: Bytes) -> Result<Bytes> {
        let (to, lane, head): (NodeId, usize, Bytes) =
            postcard::from_bytes(call).map_err(unavailable)?;
        let view = self.view()?;
        let (to, lane) =
            view.topology.nodes.get(&to).zip(LANES.get(lane)).ok_or(Fault::Elsewhere(None))?;
        self.send_by(None, &to.address, *lane, head, body).await
    }

    fn head(&self, tag: u8, call: &impl Serialize) -> Bytes {
        encode(&(tag, self.env.newest_version, self.cluster_id().unwrap_or(NO_CLUSTER), call))
            .into()
    }

    async fn send(&self, to: &str, lane: Lane, head: Bytes, body: Bytes) -> Result<Bytes> {
        if let Some(detour) = self.detour(to) {
            return self.send_by(Some(&detour), to, lane, head, body).await;
        }
        tokio::select! {
            biased;
            reply = self.send_by(None, to, lane, head, body) => reply.inspect_err(|_| self.doubt(to)),
            () = self.until_bypassed(to) => Err(Fault::Unreachable(to.into())),
        }
    }

    async fn send_by(
        &self,
        detour: Option<&Detour>,
        to: &str,
        lane: Lane,
        head: Bytes,
        body: Bytes,
    ) -> Result<Bytes> {
        self.meters.calls.fetch_add(1, Ordering::Relaxed);
        let tag = head.first().copied();
        let (first, head) = match detour {
            Some(Detour { via, to }) => {
                let lane = LANES.iter().position(|it| *it == lane).expect("every lane is listed");
                (via.as_str(), self.head(RELAY_TAG, &(to, lane, head)))
            }
            None => (to, head),
        };
        self.env.network.call(first, lane, head, body).await.map_err(|error| {
            tracing::debug!(%error, tag, "call failed");
            Fault::Unreachable(to.into())
        })
    }

    /// Calls one holder. If that names a leader which has been `silent` to this node, only the
    /// link between the two may be down, so the holder is asked to pass the call on. That spares
    /// the wait for a lasting detour.
    pub(crate) async fn call_holder<C: Tagged>(
        &self,
        address: &str,
        silent: &BTreeSet<NodeId>,
        call: &C,
        body: &Bytes,
    ) -> Result<C::Reply> {
        // The network promises only that a call to a node that is down fails soon. An election may
        // end sooner, so one that is begun during a silence is given up with the node.
        let down = async {
            while !self.is_up(address) {
                if self.is_down(address) {
                    return Some(());
                }
                sleep(RETRY_PAUSE).await;
            }
            None
        };
        let reply = tokio::select! {
            biased;
            Some(()) = down => Err(Fault::Unreachable(address.into())),
            reply = self.call(address, call, body.clone()) => reply,
        };
        match reply {
            Err(Fault::Elsewhere(Some(leader))) if silent.contains(&leader) => {
                let detour = Detour { via: address.into(), to: leader };
                let relayed = self.call_by(Some(&detour), address, call, body.clone()).await;
                // The holder has answered, whatever the leader did.
                relayed.map_err(|fault| match fault {
                    Fault::Unreachable(_) => Fault::Elsewhere(None),
                    other => other,
                })
            }
            reply => reply,
        }
    }

    /// Has one of a group's holders take a call, within `patience`. If the one that is being waited
    /// for turns out to lag, the others are asked meanwhile: it has probably been replaced as the
    /// leader. Its answer still counts, for it may be the only one that can give any.
    pub(crate) async fn call_group<C: Tagged>(
        &self,
        group: GroupId,
        call: &C,
        body: Bytes,
        patience: Duration,
    ) -> Result<C::Reply> {
        let (awaited, is_doubled) = (Mutex::new(Address::new()), AtomicBool::new(false));
        let ask_any = |holder: &str| {
            holder.clone_into(&mut awaited.lock());
            true
        };
        let ask_the_others = async {
            sleep(self.silence_max()).await;
            let is_prompt = |holder: &str| self.is_up(holder) && !self.is_overdue(holder);
            let is_stuck = || !is_prompt(&awaited.lock());
            while !is_stuck() {
                sleep(LAG_POLL).await;
            }
            is_doubled.store(true, Ordering::Relaxed);
            // The next call must not wait for it again. If it still leads, the others will say so.
            self.note_leader(group, None);
            Box::pin(self.offer(group, call, &body, patience, LAG_POLL, is_prompt)).await
        };
        let reply = tokio::select! {
            biased;
            reply = self.offer(group, call, &body, patience, RETRY_PAUSE, ask_any) => reply?,
            Ok(reply) = ask_the_others => reply,
        };
        Ok(if is_doubled.into_inner() { C::hedge(reply) } else { reply })
    }

    /// Offers a call to the holders that it `may_ask` in turn, the last known leader first and those
    /// that are slow or down last, until one takes it or `patience` runs out.
    async fn offer<C: Tagged>(
        &self,
        group: GroupId,
        call: &C,
        body: &Bytes,
        patience: Duration,
        pause: Duration,
        may_ask: impl Fn(&str) -> bool,
    ) -> Result<C::Reply> {
        let deadline = Instant::now() + patience;
        let (mut last, mut silent) = (unavailable("no answer in time"), BTreeSet::new());
        'rounds: while Instant::now() < deadline {
            let mut holders = self.view()?.topology.holders(group);
            while !holders.is_empty() {
                let hint = self.leaders.lock().get(&group).copied();
                let rank = |&place: &usize| {
                    let (id, address) = &holders[place];
                    let is_guess = Some(*id) != hint;
                    let state = self.state_of(address);
                    (state == PeerState::Down, is_guess, state)
                };
                let next = (0..holders.len()).min_by_key(rank).unwrap_or(0);
                let (id, address) = holders.remove(next);
                if !may_ask(&address) {
                    continue;
                }
                let asked = Instant::now();
                let Ok(reply) =
                    timeout_at(deadline, self.call_holder(&address, &silent, call, body)).await
                else {
                    self.leaders.lock().extend(holders.first().map(|(other, _)| (group, *other)));
                    if asked.elapsed() > patience / 2 {
                        return Err(Fault::Slow(self.view()?.topology.name(group)));
                    }
                    break 'rounds;
                };
                match reply {
                    Ok(reply) => {
                        self.leaders.lock().entry(group).or_insert(id);
                        return Ok(if silent.is_empty() { reply } else { C::hedge(reply) });
                    }
                    Err(fault @ (Fault::Service(_) | Fault::Slow(_))) => return Err(fault),
                    Err(fault) => {
                        if let Fault::Unreachable(_) = fault {
                            silent.insert(id);
                        }
                        let leader =
                            if let Fault::Elsewhere(leader) = fault { leader } else { None };
                        self.note_leader(group, leader);
                        last = fault;
                    }
                }
            }
            sleep(stretch(pause, self.peers.slack()).max(self.crowd_pause::<C>(group)?)).await;
        }
        Err(unavailable(format!("{}: {last}", self.view()?.topology.name(group))))
    }

    /// Sets or forgets whom to call first for a group.
    pub(crate) fn note_leader(&self, group: GroupId, leader: Option<NodeId>) {
        match leader {
            Some(leader) => self.leaders.lock().insert(group, leader),
            None => self.leaders.lock().remove(&group),
        };
    }

    fn crowd_pause<C: Call>(&self, group: GroupId) -> Result<Duration> {
        let nodes = self.view()?.size() as u32;
        Ok(match group {
            CONTROL => C::CONTROL_PAUSE_A_NODE * nodes,
            _ => (C::SHARD_PAUSE_A_NODE * nodes).min(LAG_POLL),
        })
    }

    /// [`Self::call_group`] with no payload and the usual patience.
    pub(crate) async fn ask<C: Tagged>(&self, group: GroupId, call: &C) -> Result<C::Reply> {
        self.call_group(group, call, Bytes::new(), PATIENCE).await
    }

    /// The same, with time enough for the log to take so many bytes.
    pub(crate) async fn ask_to_store<C: Tagged>(
        &self,
        group: GroupId,
        call: &C,
        bytes: usize,
    ) -> Result<C::Reply> {
        let patience = super::chunks::scale_patience(PATIENCE, bytes);
        self.call_group(group, call, Bytes::new(), patience).await
    }
}
