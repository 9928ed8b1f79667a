//! Pulses between nodes that share a group: each other's clock, [lag](super::lag) and fitness to
//! lead.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_net::Address;
use convoy_replica::NodeId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::BaseNode;
use super::lag::{Lag, Sample, stands_out};
use super::liveness::{PeerState, Signs};
use super::slack::{Lateness, NODES_MIN, Slack, of_most};
use crate::clock::{Bounds, Reading};
use crate::health::Pressure;
use crate::rpc::{Call, Result};
use crate::topology::CONTROL;

const INTERVAL: Duration = Duration::from_millis(100);
/// How long a peer's word counts, and a reading of its clock is carried forward.
const AGE_MAX: Duration = Duration::from_secs(5);
/// A copy with more entries to apply is behind, and will be late to see a seal.
const BACKLOG_MAX: u64 = 8;
/// How long a preferred leader must have been well before the lead returns to it.
const STEADY: Duration = Duration::from_secs(10);

impl BaseNode {
    pub(crate) fn state_of(&self, peer: &str) -> PeerState {
        let (silence, lags_by_every_way) = (self.silence(peer), self.is_lagging(peer));
        Signs { silence, slack: self.peers.slack(), lags_by_every_way, ..self.peers.signs(peer) }
            .state()
    }

    pub(crate) fn is_up(&self, peer: &str) -> bool {
        self.state_of(peer) == PeerState::Up
    }

    pub(crate) fn is_down(&self, peer: &str) -> bool {
        self.state_of(peer) == PeerState::Down
    }

    /// What a node's wall clock shows at some instant during this call.
    pub(crate) async fn read_clock_ms(&self, peer: &str) -> Option<Millis> {
        Some(self.call(peer, &Pulse, Bytes::new()).await.ok()?.wall_ms)
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.replicas().iter().any(|(_, replica)| replica.backlog() > BACKLOG_MAX)
    }

    /// How long a peer may now be silent before it is done without.
    pub(crate) fn silence_max(&self) -> Duration {
        self.config.silence + self.peers.slack()
    }

    fn note_lag(&self) {
        if self.view().is_ok_and(|view| view.size() >= NODES_MIN) {
            self.peers.review_slack();
        }
        let slack = self.peers.slack();
        self.env.network.set_slack(slack);
        self.host.set_slack(slack);
        // A slow node hands over by itself, but its word may take longer than a dead one's silence.
        let stragglers = self.peers.stragglers(self.silence_max());
        stragglers.iter().for_each(|peer| self.doubt(peer));
        self.host.set_shunned(stragglers);
        let (round_trip, lags) = self.peers.nearest_and_lags();
        // A copy that is still loading is out of the way already.
        let has_backlog = self.has_backlog() && self.has_caught_up();
        let (disk_delay, processor_delay) = (self.disk_delay(), self.env.compute.starved());
        let cpu = self.env.compute.cpu_a_thread();
        let coordinates = self.replica(CONTROL).is_some_and(|it| it.state().leading);
        let crowd = self.view().ok().filter(|_| coordinates).map_or(0, |view| view.size() as u32);
        let sample =
            Sample { round_trip, disk_delay, processor_delay, has_backlog, cpu, crowd, slack };
        let mut lag = self.peers.own_lag.lock();
        let was_slow = lag.is_slow();
        lag.note(sample, lags, Instant::now());
        if lag.is_in_doubt() {
            self.stir();
        }
        if lag.is_slow() != was_slow {
            let is_slow = lag.is_slow();
            tracing::warn!(is_slow, ?sample, "this node's pace against its peers has changed");
            self.host.set_reluctant(is_slow);
            self.peers.pace_changed.notify_one();
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Pulse;

#[derive(Serialize, Deserialize)]
pub struct Vitals {
    id: NodeId,
    wall_ms: Millis,
    pressure: Option<Pressure>,
    has_room_for_late_rows: bool,
    lag: Duration,
    /// To its nearest peer.
    round_trip: Duration,
    /// Of most of its peers.
    lateness: Duration,
    is_slow: bool,
    fit_to_lead: bool,
    /// It is not reloading any copy, and has not lately been slow.
    is_rested: bool,
}

impl Call for Pulse {
    type Reply = Vitals;

    async fn serve(self, node: &Arc<BaseNode>, _: Bytes) -> Result<Vitals> {
        let (lag, is_slow, is_rested) = {
            let own = node.peers.own_lag.lock();
            (own.latest(), own.is_slow(), own.is_rested(Instant::now()))
        };
        Ok(Vitals {
            id: node.id,
            wall_ms: node.wall_ms(),
            pressure: node.pressure(),
            has_room_for_late_rows: node.has_room_for_late_rows(),
            lag,
            round_trip: node.peers.nearest_and_lags().0,
            lateness: node.peers.lateness(),
            is_slow,
            fit_to_lead: node.is_fit_to_lead(),
            is_rested: is_rested && node.has_caught_up(),
        })
    }
}

/// What a peer last said.
struct Word {
    vitals: Vitals,
    heard: Instant,
    /// Its latest prompt reading, with this machine's boot clock at the time.
    clock: Option<(Reading, Millis)>,
    /// Likewise its latest reading, however long that took.
    last_clock: (Reading, Millis),
    /// Since when it has answered every pulse, and been fit and rested.
    steady_since: Instant,
}

#[derive(Default)]
struct Peer {
    word: Option<Word>,
    /// When the pulse that is under way set out.
    asked: Option<Instant>,
    /// That of the last pulse, if it was answered.
    round_trip: Option<Duration>,
    lateness: Lateness,
}

impl Peer {
    /// An answer that is overdue counts before it has come.
    fn round_trip(&self) -> Option<Duration> {
        Some(self.round_trip?.max(self.asked.map_or(Duration::ZERO, |at| at.elapsed())))
    }

    /// How long its logs' messages take. They queue with its own pulses, on the connection that it
    /// opened, while its answers may pass freely on another. So only its word shows that queue.
    fn log_delay(&self) -> Option<Duration> {
        let if_slow = self.word.as_ref().filter(|word| word.vitals.is_slow);
        Some(self.round_trip()?.max(if_slow.map_or(Duration::ZERO, |word| word.vitals.round_trip)))
    }
}

#[derive(Default)]
pub struct Peers {
    known: Mutex<BTreeMap<Address, Peer>>,
    own_lag: Mutex<Lag>,
    slack: Mutex<Slack>,
    /// Tells when this node has become slow, or has ceased to be.
    pub pace_changed: Notify,
}

impl Peers {
    fn read<T>(&self, id: NodeId, read: impl FnOnce(&Word, bool) -> Option<T>) -> Option<T> {
        let known = self.known.lock();
        let mut words = known.values().filter_map(|peer| Some((peer.word.as_ref()?, peer)));
        let (word, peer) = words.find(|(word, _)| word.vitals.id == id)?;
        (word.heard.elapsed() < AGE_MAX).then(|| read(word, peer.round_trip.is_some()))?
    }

    pub fn clock_ms(&self, id: NodeId, boot_ms: Millis, must_be_prompt: bool) -> Option<Bounds> {
        let pick = |word: &Word, _| if must_be_prompt { word.clock } else { Some(word.last_clock) };
        let (reading, read_at_boot_ms) = self.read(id, pick)?;
        // Only the boot clock shows that this machine has slept since.
        let age_ms = boot_ms - read_at_boot_ms;
        (age_ms < AGE_MAX.as_millis() as Millis).then(|| reading.now_ms())
    }

    /// The peer's pressure, if it has lately been heard.
    pub fn pressure(&self, id: NodeId) -> Option<Option<Pressure>> {
        self.read(id, |word, _| Some(word.vitals.pressure))
    }

    /// Whether late rows must wait for the peer. One that is slow, catching up or out of disk may never
    /// file what it has, and must not stop the rest. No alert waits for it, and it applies only as much
    /// of its logs as it can save.
    pub fn holds_late_rows_back(&self, id: NodeId) -> bool {
        let holds_back = |Word { vitals, .. }: &Word, _| {
            let has_disk = !matches!(vitals.pressure, Some(Pressure::Disk | Pressure::Inodes));
            Some(!vitals.has_room_for_late_rows && vitals.is_rested && has_disk)
        };
        self.read(id, holds_back) == Some(true)
    }

    /// Whether the peer could lead now, and if so, whether it has long been able to.
    pub fn able_to_lead(&self, id: NodeId) -> Option<bool> {
        self.read(id, |word, answers| {
            (answers && word.vitals.fit_to_lead).then(|| word.steady_since.elapsed() >= STEADY)
        })
    }

    pub fn slack(&self) -> Duration {
        self.slack.lock().at(Instant::now())
    }

    fn lateness(&self) -> Duration {
        of_most(self.known.lock().values().filter_map(|peer| peer.lateness.at(Instant::now())))
    }

    fn lateness_told(&self) -> Duration {
        let known = self.known.lock();
        let present = known.values().filter(|peer| peer.lateness.at(Instant::now()).is_some());
        of_most(present.filter_map(|peer| Some(peer.word.as_ref()?.vitals.lateness)))
    }

    fn review_slack(&self) {
        let seen = self.lateness();
        let told = self.lateness_told();
        self.slack.lock().note(seen, told, Instant::now());
    }

    /// Whether this node is slow.
    pub fn is_slow(&self) -> bool {
        self.own_lag.lock().is_slow()
    }

    /// What the operator should know, once this node has been slow for more than a moment.
    pub fn slowness_problem(&self) -> Option<String> {
        let lag = self.own_lag.lock();
        lag.slow_since().filter(|since| since.elapsed() > STEADY)?;
        Some(format!(
            "it is slow, so its peers lead and detect in its place: its network, disk and \
             processors add {} ms to its work",
            lag.latest().as_millis()
        ))
    }

    /// What the pulses show of a peer.
    fn signs(&self, address: &str) -> Signs {
        let known = self.known.lock();
        let Some(peer @ Peer { round_trip: Some(last), .. }) = known.get(address) else {
            return Signs::default();
        };
        let others = known.iter().filter(|(other, _)| *other != address);
        Signs {
            last_round_trip: *last,
            awaited: peer.asked.map_or(Duration::ZERO, |at| at.elapsed()),
            others_round_trips: others.filter_map(|(_, other)| other.round_trip()).collect(),
            says_it_is_slow: peer.word.as_ref().is_some_and(|word| word.vitals.is_slow),
            ..Signs::default()
        }
    }

    fn round_trips(&self) -> Vec<(Address, Duration)> {
        let known = self.known.lock();
        known.iter().filter_map(|(at, peer)| Some((at.clone(), peer.round_trip()?))).collect()
    }

    /// Whether such a round trip to a peer stands out among those to the others.
    pub fn stands_out(&self, peer: &str, round_trip: Duration) -> bool {
        let others = self.round_trips().into_iter().filter(|(other, _)| other != peer);
        stands_out(round_trip, others.map(|(_, trip)| trip).collect())
    }

    /// The peers whose logs' messages take at least so long, and stand out among the others'.
    fn stragglers(&self, least: Duration) -> BTreeSet<Address> {
        let delay = |(at, peer): (&Address, &Peer)| Some((at.clone(), peer.log_delay()?));
        let delays = Vec::from_iter(self.known.lock().iter().filter_map(delay));
        delays
            .into_iter()
            .filter(|(at, trip)| *trip >= least && self.stands_out(at, *trip))
            .map(|it| it.0)
            .collect()
    }

    /// The round trip to the nearest peer, and the lags of all that answer.
    pub(super) fn nearest_and_lags(&self) -> (Duration, Vec<Duration>) {
        let known = self.known.lock();
        let answering = known.values().filter(|peer| peer.round_trip.is_some());
        let lags = answering.filter_map(|peer| Some(peer.word.as_ref()?.vitals.lag));
        (known.values().filter_map(Peer::round_trip).min().unwrap_or_default(), lags.collect())
    }

    /// Forgets all but these peers, and returns those that have no pulse under way.
    fn begin_pulses(&self, mut fellows: BTreeSet<Address>) -> BTreeSet<Address> {
        let mut known = self.known.lock();
        known.retain(|address, peer| fellows.contains(address) || peer.asked.is_some());
        fellows.retain(|address| {
            let Peer { asked, lateness, .. } = known.entry(address.clone()).or_default();
            lateness.note_question(Instant::now());
            asked.is_none() && asked.replace(Instant::now()).is_none()
        });
        fellows
    }

    /// One pulse that is stuck must not stand for a link that has recovered. Its wait counts until the
    /// next is answered.
    fn give_up_pulse(&self, address: &str) {
        if let Some(peer) = self.known.lock().get_mut(address) {
            (peer.round_trip, peer.asked) = (peer.round_trip(), None);
        }
    }

    fn end_pulse(&self, address: &str, answer: Option<Vitals>, boot_ms: Millis) {
        let mut known = self.known.lock();
        let Some(peer) = known.get_mut(address) else { return };
        let (Some(asked), now) = (peer.asked.take(), Instant::now()) else { return };
        let had_answered = peer.round_trip.take().is_some();
        let Some(vitals) = answer else { return };
        peer.lateness.note_answer(now);
        let before = peer.word.take().filter(|word| word.vitals.id == vitals.id);
        let is_steady = had_answered && vitals.fit_to_lead && vitals.is_rested;
        let steady_since = before.as_ref().filter(|_| is_steady).map_or(now, |it| it.steady_since);
        let reading = Reading::new(vitals.wall_ms, asked);
        let prompt = reading.if_prompt().map(|it| (it, boot_ms));
        let (clock, last_clock) =
            (prompt.or(before.and_then(|word| word.clock)), (reading, boot_ms));
        peer.word = Some(Word { vitals, heard: now, clock, last_clock, steady_since });
        peer.round_trip = Some(now - asked);
    }
}

/// Pulses every fellow holder, with one call to each in flight at most.
pub async fn run(node: Arc<BaseNode>) {
    node.spawn(super::rest::wake_at_hang_ups(node.clone()));
    let (mut calls, mut tick) = (FuturesUnordered::new(), pin!(node.next_tick(INTERVAL)));
    loop {
        tokio::select! {
            biased;
            Some(()) = calls.next() => {}
            () = &mut tick => {
                tick.set(node.next_tick(INTERVAL));
                node.note_lag();
                let due = node.peers.begin_pulses(fellows(&node));
                calls.extend(due.into_iter().map(|address| pulse(&node, address)));
            }
        }
    }
}

/// The nodes that share a group with this one.
pub fn fellows(node: &BaseNode) -> BTreeSet<Address> {
    let Ok(view) = node.view() else { return BTreeSet::new() };
    let topology = &view.topology;
    let holders = topology.held_by(node.id).flat_map(|(group, _)| topology.holders(group));
    holders.filter(|(id, _)| *id != node.id).map(|(_, address)| address).collect()
}

/// It takes no detour, since it stands for the logs' messages, which take none.
async fn pulse(node: &Arc<BaseNode>, address: Address) {
    let Ok(answer) = timeout(AGE_MAX, node.call_by(None, &address, &Pulse, Bytes::new())).await
    else {
        return node.peers.give_up_pulse(&address);
    };
    if answer.is_err() {
        node.doubt(&address);
    }
    node.peers.end_pulse(&address, answer.ok(), node.env.clock.boot_ms());
}
