//! A network in memory that keeps only the promises in [`Network`]'s contract.
//!
//! Calls overtake each other freely, and notes only where the network loses some. A message waits at a cut, as TCP would resend it, and its call
//! fails once either direction has been silent for 300 ms. A request can still arrive after that.
//! A node that waits so long for its [`Processor`] is silent too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_net::{Address, Handler, Lane, NetError, Network};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{Notify, broadcast, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::Processor;

const SILENCE: Duration = Duration::from_millis(300);
/// How long TCP waits before it sends a lost packet again.
const RESEND: Duration = Duration::from_millis(200);
/// How long a request whose call has failed may yet be delivered.
const LINGER: Duration = Duration::from_secs(5);
const HANG_UPS_MAX: usize = 16;

#[derive(Default)]
struct Process {
    handler: Option<Arc<dyn Handler>>,
    dead: CancellationToken,
    hang_ups: Option<broadcast::Sender<Address>>,
    slack: Duration,
}

struct State {
    random: StdRng,
    processes: BTreeMap<Address, Process>,
    /// Each with when it began.
    cuts: BTreeMap<(Address, Address), Instant>,
    isolated: BTreeMap<Address, Instant>,
    delay: RangeInclusive<Duration>,
    loss: f64,
    bytes_per_s: f64,
    /// When each lane from one node to another will have sent what it holds.
    busy_until: BTreeMap<(Address, Address, Lane), Instant>,
    bytes_sent: BTreeMap<(Address, Lane), u64>,
    /// When one node last called another.
    called: BTreeMap<(Address, Address), Instant>,
    slowness: BTreeMap<Address, Slowness>,
    /// What takes the place of that, from one node to another.
    link_slowness: BTreeMap<(Address, Address), Slowness>,
    processors: BTreeMap<Address, Processor>,
    /// The notes under way from one node to another.
    notes: BTreeMap<(Address, Address), mpsc::UnboundedSender<Note>>,
}

/// What one node's sending suffers, on top of the whole network's delay.
#[derive(Clone, Debug)]
pub struct Slowness {
    pub delay: RangeInclusive<Duration>,
    /// The chance that a message waits for TCP to send it again.
    pub resends: f64,
    pub bytes_per_s: f64,
    /// How long its calls and notes queue. Its answers take other connections, and do not.
    pub backlog: Duration,
}

impl Default for Slowness {
    fn default() -> Self {
        Self {
            delay: Duration::ZERO..=Duration::ZERO,
            resends: 0.0,
            bytes_per_s: f64::INFINITY,
            backlog: Duration::ZERO,
        }
    }
}

struct Note {
    arrival: Instant,
    head: Bytes,
    body: Bytes,
    to: (Weak<dyn Handler>, CancellationToken),
}

impl State {
    fn blocked_since(&self, from: &str, to: &str) -> Option<Instant> {
        let cut = self.cuts.iter().find(|(cut, _)| cut.0 == from && cut.1 == to).map(|cut| cut.1);
        let blocks = [cut, self.isolated.get(from), self.isolated.get(to)];
        blocks.into_iter().flatten().min().copied().filter(|_| from != to)
    }

    /// When a message that sets out now arrives, and whether it is lost instead.
    fn launch(&mut self, from: &str, to: &str, lane: Lane, bytes: usize) -> (Instant, bool) {
        *self.bytes_sent.entry((from.to_owned(), lane)).or_default() += bytes as u64;
        let of_link = self.link_slowness.get(&(from.to_owned(), to.to_owned()));
        let (now, slowness) = (Instant::now(), of_link.or(self.slowness.get(from)).cloned());
        let bytes_per_s = slowness.as_ref().map_or(f64::INFINITY, |it| it.bytes_per_s);
        let busy = self.busy_until.entry((from.to_owned(), to.to_owned(), lane)).or_insert(now);
        *busy = now.max(*busy)
            + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s.min(bytes_per_s));
        let mut arrival = *busy + self.random.random_range(self.delay.clone());
        if let Some(Slowness { delay, resends, .. }) = slowness {
            arrival += self.random.random_range(delay);
            arrival += RESEND * u32::from(self.random.random_bool(resends));
        }
        arrival += self.processors.get(to).map_or(Duration::ZERO, |it| it.receive(bytes));
        (arrival, self.random.random_bool(self.loss))
    }

    fn silence_max(&self, caller: &str) -> Duration {
        SILENCE + self.processes.get(caller).map_or(Duration::ZERO, |process| process.slack)
    }

    fn backlog(&self, from: &str) -> Duration {
        self.slowness.get(from).map_or(Duration::ZERO, |it| it.backlog)
    }

    /// A connection leads to one process, never to a later one at the same address.
    fn process(&self, address: &str) -> Option<(Arc<dyn Handler>, CancellationToken)> {
        let process = self.processes.get(address)?;
        Some((process.handler.clone()?, process.dead.clone()))
    }

    fn passes(&self, from: &str, to: &str) -> bool {
        self.blocked_since(from, to).is_none()
    }
}

#[derive(Clone)]
pub struct SimNet {
    state: Arc<Mutex<State>>,
    changed: Arc<Notify>,
}

impl SimNet {
    pub fn new(seed: u64) -> Self {
        let state = State {
            random: StdRng::seed_from_u64(seed),
            processes: BTreeMap::new(),
            cuts: BTreeMap::new(),
            isolated: BTreeMap::new(),
            delay: Duration::from_millis(1)..=Duration::from_millis(2),
            loss: 0.0,
            bytes_per_s: 125e6,
            busy_until: BTreeMap::new(),
            bytes_sent: BTreeMap::new(),
            called: BTreeMap::new(),
            slowness: BTreeMap::new(),
            link_slowness: BTreeMap::new(),
            processors: BTreeMap::new(),
            notes: BTreeMap::new(),
        };
        Self { state: Arc::new(Mutex::new(state)), changed: Arc::default() }
    }

    /// The network as a new process at `address` sees it. Any earlier process there is crashed.
    pub fn attach(&self, address: &str) -> Arc<dyn Network> {
        self.crash(address);
        let dead = self.state.lock().processes.entry(address.to_owned()).or_default().dead.clone();
        Arc::new(Endpoint { net: self.clone(), address: address.to_owned(), dead })
    }

    /// Until this is called, the process at `address` refuses calls.
    pub fn serve(&self, address: &str, handler: Arc<dyn Handler>) {
        self.state.lock().processes.entry(address.to_owned()).or_default().handler = Some(handler);
    }

    /// Kills the process, so that calls to and from it fail at once. For a machine that vanishes
    /// without a word, [`SimNet::isolate`] it as well.
    pub fn crash(&self, address: &str) {
        let process = self.state.lock().processes.remove(address);
        if let Some(process) = process {
            process.dead.cancel();
            let state = self.state.lock();
            let reached = state.processes.iter().filter(|(to, _)| state.passes(address, to));
            for listener in reached.filter_map(|(_, other)| other.hang_ups.as_ref()) {
                listener.send(address.to_owned()).ok();
            }
        }
    }

    /// Holds back all that a node sends and receives. To its peers it looks paused, though its own
    /// timers run on.
    pub fn isolate(&self, address: &str) {
        self.change(|state| state.isolated.insert(address.to_owned(), Instant::now()));
    }

    /// Ends [`SimNet::isolate`].
    pub fn rejoin(&self, address: &str) {
        self.change(|state| state.isolated.remove(address));
    }

    /// Holds back what `from` sends to `to`, in that direction only.
    pub fn cut(&self, from: &str, to: &str) {
        self.change(|state| state.cuts.insert((from.to_owned(), to.to_owned()), Instant::now()));
    }

    /// Ends every cut and isolation.
    pub fn heal(&self) {
        self.change(|state| (state.cuts, state.isolated) = Default::default());
    }

    /// How long a message takes, one way.
    pub fn set_delay(&self, delay: RangeInclusive<Duration>) {
        self.state.lock().delay = delay;
    }

    /// The chance that a request or an answer is lost, and its call fails.
    pub fn set_loss(&self, chance: f64) {
        self.state.lock().loss = chance;
    }

    /// The speed of each lane between each two nodes.
    pub fn set_bytes_per_s(&self, bytes_per_s: f64) {
        self.state.lock().bytes_per_s = bytes_per_s;
    }

    /// Slows all that one node sends. The default ends that.
    pub fn set_slowness(&self, address: &str, slowness: Slowness) {
        self.state.lock().slowness.insert(address.to_owned(), slowness);
    }

    /// Has all that a node receives wait for a processor.
    pub fn set_processor(&self, address: &str, processor: Processor) {
        self.state.lock().processors.insert(address.to_owned(), processor);
    }

    /// Slows only what `from` sends to `to`. On a link that has become wider, new messages do not
    /// wait for those that set out at the old speed.
    pub fn set_link_slowness(&self, from: &str, to: &str, slowness: Slowness) {
        let (mut state, link) = (self.state.lock(), (from.to_owned(), to.to_owned()));
        if state.link_slowness.get(&link).is_some_and(|old| old.bytes_per_s < slowness.bytes_per_s)
        {
            state.busy_until.retain(|lane, _| (&lane.0, &lane.1) != (&link.0, &link.1));
            state.notes.remove(&link);
        }
        state.link_slowness.insert(link, slowness);
    }

    pub fn bytes_sent(&self, lane: Lane) -> u64 {
        self.state.lock().bytes_sent.iter().filter(|it| it.0.1 == lane).map(|it| it.1).sum()
    }

    pub fn bytes_sent_by(&self, node: &str) -> u64 {
        self.state.lock().bytes_sent.iter().filter(|it| it.0.0 == node).map(|it| it.1).sum()
    }

    /// Whom a node has called since then. On a real network, each of them takes a connection.
    pub fn called_by(&self, node: &str, since: Instant) -> Vec<Address> {
        let state = self.state.lock();
        let calls = state.called.iter().filter(|((from, _), at)| from == node && **at >= since);
        calls.map(|((_, to), _)| to.clone()).collect()
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) {
        change(&mut self.state.lock());
        self.changed.notify_waiters();
    }

    async fn until(&self, condition: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if condition(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }

    /// Carries one message, or returns `None` if it is lost.
    async fn carry(&self, from: &str, to: &str, lane: Lane, bytes: usize) -> Option<()> {
        if from == to {
            tokio::task::yield_now().await;
            return Some(());
        }
        let (arrival, lost) = self.state.lock().launch(from, to, lane, bytes);
        sleep_until(arrival).await;
        timeout(LINGER, self.until(|state| state.passes(from, to))).await.ok()?;
        (!lost).then_some(())
    }

    async fn deliver(&self, from: &str, to: &str, note: Note) {
        sleep_until(note.arrival).await;
        let passes = self.until(|state| state.passes(from, to));
        if timeout_at(note.arrival + LINGER, passes).await.is_ok()
            && let Some(handler) = note.to.0.upgrade().filter(|_| !note.to.1.is_cancelled())
        {
            handler.hear(note.head, note.body);
        }
    }

    /// A note that is taken for lost may instead come after later ones, as over an old connection.
    fn post(&self, from: &str, to: &str, head: Bytes, body: Bytes) {
        let state = &mut *self.state.lock();
        let Some((handler, dead)) = state.process(to) else { return };
        let (arrival, is_lost) = state.launch(from, to, Lane::Quick, head.len() + body.len());
        let arrival = arrival + state.backlog(from);
        let mut note = Note { arrival, head, body, to: (Arc::downgrade(&handler), dead) };
        let (net, from, to) = (self.clone(), from.to_owned(), to.to_owned());
        if !is_lost {
            let open = |(from, to): &(Address, Address)| {
                let (from, to, (queue, mut notes)) =
                    (from.clone(), to.clone(), mpsc::unbounded_channel());
                tokio::spawn(async move {
                    while let Some(note) = notes.recv().await {
                        net.deliver(&from, &to, note).await;
                    }
                });
                queue
            };
            state.notes.entry((from, to)).or_insert_with_key(open).send(note).ok();
        } else if state.random.random() {
            note.arrival += state.random.random_range(Duration::ZERO..LINGER / 5);
            tokio::spawn(async move { net.deliver(&from, &to, note).await });
        }
    }

    async fn silence(&self, one: &str, other: &str) {
        let open = |state: &State| state.passes(one, other) && state.passes(other, one);
        loop {
            self.until(|state| !open(state)).await;
            let silence_max = self.state.lock().silence_max(one);
            if timeout(silence_max, self.until(open)).await.is_err() {
                return;
            }
        }
    }

    /// Returns if a call that sets out now waits too long for the callee's processor.
    async fn starvation(&self, caller: &str, callee: &str) {
        let processor = self.state.lock().processors.get(callee).cloned();
        let Some(processor) = processor.filter(|_| caller != callee) else {
            return std::future::pending().await;
        };
        let began = Instant::now();
        while processor.silence().min(began.elapsed()) < self.state.lock().silence_max(caller) {
            tokio::time::sleep(SILENCE / 12).await;
        }
    }

    /// A call's journey there and back. The handler is dropped when the caller has given up and
    /// word of that can reach it.
    async fn exchange(self, call: Call, mut answer: oneshot::Sender<Bytes>) -> Option<()> {
        let Call { from, to, lane, head, body } = call;
        self.state.lock().called.insert((from.clone(), to.clone()), Instant::now());
        let callee = self.state.lock().process(&to);
        let backlog = self.state.lock().backlog(&from);
        if !backlog.is_zero() && from != to {
            tokio::time::sleep(backlog).await;
        }
        self.carry(&from, &to, lane, head.len() + body.len()).await?;
        let (handler, dead) = callee?;
        let reply = tokio::select! {
            biased;
            () = dead.cancelled() => None,
            reply = handler.handle(head, body) => Some(reply),
            () = async { answer.closed().await; self.carry(&from, &to, lane, 0).await; } => None,
        };
        drop(handler);
        self.carry(&to, &from, lane, reply.as_ref().map_or(0, Bytes::len)).await?;
        answer.send(reply?).ok()
    }
}

struct Call {
    from: Address,
    to: Address,
    lane: Lane,
    head: Bytes,
    body: Bytes,
}

struct Endpoint {
    net: SimNet,
    address: Address,
    dead: CancellationToken,
}

#[async_trait]
impl Network for Endpoint {
    async fn call(
        &self,
        to: &str,
        lane: Lane,
        head: Bytes,
        body: Bytes,
    ) -> Result<Bytes, NetError> {
        let error = |cause: &str| NetError {
            peer: to.to_owned(),
            cause: cause.to_owned(),
            is_refused: false,
        };
        if self.dead.is_cancelled() {
            // A loop of retries in a dead process must still let the clock move.
            tokio::time::sleep(SILENCE).await;
            return Err(error("this process has crashed"));
        }
        let (sender, answer) = oneshot::channel();
        let call = Call { from: self.address.clone(), to: to.to_owned(), lane, head, body };
        tokio::spawn(self.net.clone().exchange(call, sender));
        tokio::select! {
            biased;
            () = self.dead.cancelled() => Err(error("this process has crashed")),
            answer = answer => answer.map_err(|_| NetError { is_refused: true, ..error("the connection was refused or reset") }),
            () = self.net.silence(&self.address, to) => Err(error("the peer is silent")),
            () = self.net.starvation(&self.address, to) => Err(error("the peer is silent")),
        }
    }

    fn tell(&self, to: &str, head: Bytes, body: Vec<Bytes>) -> bool {
        let is_open = !self.dead.is_cancelled() && self.silence(to) < Duration::MAX;
        if is_open {
            self.net.post(&self.address, to, head, body.concat().into());
        }
        is_open
    }

    fn set_slack(&self, slack: Duration) {
        let mut state = self.net.state.lock();
        let own = state.processes.get_mut(&self.address).filter(|_| !self.dead.is_cancelled());
        own.into_iter().for_each(|process| process.slack = slack);
    }

    fn hang_ups(&self) -> broadcast::Receiver<Address> {
        let (mut state, new) = (self.net.state.lock(), broadcast::Sender::new(HANG_UPS_MAX));
        match state.processes.get_mut(&self.address) {
            Some(process) => process.hang_ups.get_or_insert(new).subscribe(),
            None => new.subscribe(),
        }
    }

    fn silence(&self, peer: &str) -> Duration {
        let (state, own) = (self.net.state.lock(), &self.address);
        let blocks = [state.blocked_since(own, peer), state.blocked_since(peer, own)];
        let silence = blocks.into_iter().flatten().min().map_or(Duration::ZERO, |at| at.elapsed());
        if silence < state.silence_max(own) && state.processes.contains_key(peer) {
            silence
        } else {
            Duration::MAX
        }
    }
}
