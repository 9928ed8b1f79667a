//! Ways round a link between two nodes that is cut or congested, while both are well.
//!
//! A call that fails or lasts casts *doubt* on its link. The peer is then pulsed both directly and
//! through other machines. If only the latter is prompt, every call takes that *detour* until the
//! link is prompt again. A peer that is dead, paused or slow is no better by any way. It gets none,
//! and counts as *lagging*.
//!
//! The logs' own messages take no detour, since a log needs only a majority.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::Address;
use convoy_replica::{NodeId, Replica};
use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::BaseNode;
use super::lag::stands_out;
use super::peers::Pulse;
use crate::topology::Standing;

/// How many other nodes are asked at a time to pass a pulse on.
const GO_BETWEENS: usize = 2;

#[derive(Clone, PartialEq)]
pub struct Detour {
    pub via: Address,
    pub to: NodeId,
}

/// What a look at a link has found.
#[derive(Clone, Default, PartialEq)]
enum Way {
    #[default]
    Direct,
    Round(Detour),
    Lagging,
}

#[derive(Default)]
struct Watch {
    way: Way,
    /// Whether there is new doubt since the last look.
    is_doubted: bool,
    is_overdue: bool,
}

/// The peers whose links are being watched.
#[derive(Default)]
pub struct Detours(Mutex<BTreeMap<Address, Watch>>);

impl BaseNode {
    pub(crate) fn detour(&self, peer: &str) -> Option<Detour> {
        match &self.detours.0.lock().get(peer)?.way {
            Way::Round(detour) => Some(detour.clone()),
            Way::Direct | Way::Lagging => None,
        }
    }

    /// Whether a peer has failed to answer promptly by any way, while others do.
    pub(super) fn is_lagging(&self, peer: &str) -> bool {
        self.detours.0.lock().get(peer).is_some_and(|watch| watch.way == Way::Lagging)
    }

    /// Whether a doubted peer's latest pulse is taking far longer than the nearest peer's. That is known
    /// well before a look ends, and is reason enough to ask another holder too.
    pub(super) fn is_overdue(&self, peer: &str) -> bool {
        self.detours.0.lock().get(peer).is_some_and(|it| it.is_overdue && it.way == Way::Direct)
    }

    /// [`convoy_net::Network::silence`], of the way that calls to the peer take.
    pub(super) fn silence(&self, peer: &str) -> Duration {
        self.env.network.silence(self.detour(peer).as_ref().map_or(peer, |detour| &detour.via))
    }

    /// Whether a copy hears from its leader over a bad link, and so may be any way behind.
    pub(crate) fn follows_from_afar(&self, replica: &Replica) -> bool {
        let state = replica.state();
        state
            .leader
            .and_then(|id| state.voters.get(&id))
            .is_some_and(|at| self.detour(at).is_some())
    }

    pub(crate) fn doubt(&self, peer: &str) {
        if peer == self.config.address {
            return;
        }
        if !self.is_up(peer) {
            self.stir();
        }
        let mut watches = self.detours.0.lock();
        match watches.get_mut(peer) {
            Some(watch) => watch.is_doubted = true,
            None => {
                watches.insert(peer.into(), Watch::default());
                if self.env.network.silence(peer) == Duration::MAX {
                    self.rouse_followers_of(peer);
                }
                self.spawn(watch(self.shared(), peer.into()));
            }
        }
    }

    /// Runs beside a direct call, and returns if that had better be made again by a detour.
    pub(crate) async fn until_bypassed(&self, peer: &str) {
        loop {
            sleep(self.silence_max() / 3).await;
            if !self.is_up(peer) {
                self.rouse_followers_of(peer);
            }
            sleep(self.silence_max() * 2 / 3).await;
            if self.detour(peer).is_some() {
                return;
            }
            self.doubt(peer);
        }
    }
}

async fn watch(node: Arc<BaseNode>, peer: Address) {
    for round in 0.. {
        let found = look(&node, &peer, round).await;
        match (&found, node.detour(&peer)) {
            (Way::Round(new), old) if Some(new) != old.as_ref() => {
                tracing::warn!(peer, via = new.via, "going round a bad link");
            }
            (Way::Direct | Way::Lagging, Some(_)) => tracing::info!(peer, "no longer going round"),
            _ => {}
        }
        let is_needed = matches!(found, Way::Round(_));
        node.detours.0.lock().entry(peer.clone()).or_default().way = found;
        sleep(node.silence_max()).await;
        let mut watches = node.detours.0.lock();
        let is_doubted =
            watches.get_mut(&peer).is_some_and(|it| std::mem::take(&mut it.is_doubted));
        if !is_needed && !is_doubted {
            watches.remove(&peer);
            return;
        }
    }
}

/// A detour, if it is prompt and the link takes over twice as long and a silence more.
async fn look(node: &BaseNode, peer: &str, round: usize) -> Way {
    let (asked, silence) = (Instant::now(), node.silence_max());
    let mut direct = pin!(node.call_by(None, peer, &Pulse, Bytes::new()));
    let early = timeout(silence / 2, &mut direct).await;
    let nearest = node.peers.nearest_and_lags().0;
    node.detours.0.lock().entry(peer.into()).or_default().is_overdue =
        early.is_err() && stands_out(asked.elapsed(), vec![nearest]);
    if let Ok(Ok(_)) = early {
        return Way::Direct;
    }
    let (detour, round_trip) = find(node, peer, round).await.unzip();
    let round_trip = round_trip.unwrap_or_default();
    let is_prompt = early.is_err()
        && timeout_at(asked + 2 * round_trip + silence, direct).await.is_ok_and(|it| it.is_ok());
    match detour {
        // A node that is slow itself finds only ways that were prompt by chance.
        Some(detour) if !is_prompt && !node.peers.is_slow() => Way::Round(detour),
        None if !is_prompt && node.peers.stands_out(peer, asked.elapsed()) => Way::Lagging,
        _ => Way::Direct,
    }
}

/// The first of a few detours to answer in time, and how long it took. Each round tries others,
/// after the one in use.
async fn find(node: &BaseNode, peer: &str, round: usize) -> Option<(Detour, Duration)> {
    let view = node.view().ok()?;
    let members = || view.topology.nodes.iter().filter(|(_, it)| it.standing != Standing::Replaced);
    let (&to, far) = members().find(|(_, it)| it.address == peer)?;
    let others = members().map(|(_, it)| it).filter(|it| {
        ![&far.machine, &node.config.machine].contains(&&it.machine)
            && node.env.network.silence(&it.address) < Duration::MAX
    });
    let mut ways = Vec::from_iter(others.map(|it| Detour { via: it.address.clone(), to }));
    let first = (node.id as usize).wrapping_add(round * GO_BETWEENS).checked_rem(ways.len())?;
    ways.rotate_left(first);
    ways.truncate(GO_BETWEENS);
    // A detour makes two round trips, which between distant sites take longer than a silence.
    let patience = node.silence_max() + 2 * node.peers.nearest_and_lags().0;
    for ways in [Vec::from_iter(node.detour(peer)), ways] {
        let asked = Instant::now();
        let try_way = |way: Detour| {
            Box::pin(async move {
                node.call_by(Some(&way), peer, &Pulse, Bytes::new()).await.map(|_| way)
            })
        };
        if !ways.is_empty()
            && let Ok(Ok((way, _))) =
                timeout(patience, select_ok(ways.into_iter().map(try_way))).await
        {
            return Some((way, asked.elapsed()));
        }
    }
    None
}
