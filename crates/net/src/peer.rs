//! One peer: its links, and whether it is alive.
//!
//! A link that waits for answers counts quiet ticks, and pings. Ticks are counted instead of
//! reading a clock, so that a pause of this process, however long, is one tick. Bytes on any lane
//! show that the peer lives, since a bulk transfer can hold up the others on a slow network.
//!
//! A peer that is silent or refuses a connection is down: every call to it fails at once, and a
//! probe makes fresh connections until one is greeted. Fresh ones, because TCP waits ever longer
//! between its own retries, and would notice a healed network seconds late. Once TCP has connected,
//! the probe waits for that one handshake: more would only bury a peer that is busy or paused.
//!
//! The probe's connection is kept, as the quick lane. A handshake takes a busy peer far longer than an
//! answer to a ping, so a second one might be taken for silence, and so might each after it.
//! The peer may also just be far away. So it gets as much more time as that handshake took, until a
//! call shows it to be nearer. A busy peer is prompt and late by turns, so it gets [`Leeway`] too.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::link::Link;
use crate::network::{Shared, TICKS_PER_SILENCE};
use crate::stream::{self, Stream};
use crate::{Address, Lane};

const TICKS_PER_PING: u32 = 2;
const TICKS_PER_PROBE: u32 = 4;
/// How long one probe may wait for its greeting.
const PROBE_TICKS_MAX: u32 = 4 * TICKS_PER_SILENCE;
/// Probing stops when nobody has tried to call for this long.
const UNWANTED_TICKS_MAX: u32 = 100 * TICKS_PER_SILENCE;
/// A connection that stays quiet this long while others to its peer do not is given up.
const STUCK_TICKS_MAX: u32 = 10 * TICKS_PER_SILENCE;
/// How long a peer is remembered to have been late.
const LEEWAY_MEMORY: Duration = Duration::from_secs(10);
const LEEWAY_SILENCES: u32 = 5;

pub struct Peer {
    address: Address,
    shared: Arc<Shared>,
    state: Mutex<State>,
    /// An upper bound of the round trip, since the peer was last down.
    distance_ticks: AtomicU32,
}

#[derive(Default)]
struct State {
    /// By lane. A closed one is replaced by the next call.
    links: [Option<Arc<Link>>; 3],
    /// Kept from the last lookup, so that a slow name server is not taken for silence again.
    places: Vec<SocketAddr>,
    down: Option<Down>,
    /// Whether the last attempt to connect was refused.
    is_refusing: bool,
    /// The longest count of any link, since bytes last came on some lane.
    quiet: Quiet,
    leeway: Leeway,
}

impl State {
    /// Changes whenever bytes come on any lane.
    fn reads(&self) -> u64 {
        self.links.iter().flatten().map(|link| link.meter.reads.load(Relaxed)).sum()
    }
}

struct Down {
    cause: String,
    wanted_at: Instant,
}

/// A socket before its handshake, and the places that were tried for it.
struct Dialled {
    socket: TcpStream,
    places: Vec<SocketAddr>,
}

/// Why a link ends.
enum End {
    /// The peer is at fault.
    Down(String),
    /// Only this connection is.
    Closed(String),
}

impl Peer {
    pub fn new(address: Address, shared: Arc<Shared>) -> Arc<Self> {
        Arc::new(Self {
            address,
            shared,
            state: Mutex::default(),
            distance_ticks: AtomicU32::new(0),
        })
    }

    /// The link for a lane, which may still be connecting, or why the peer is down.
    pub fn link(self: &Arc<Self>, lane: Lane) -> Result<Arc<Link>, String> {
        let mut state = self.state.lock();
        if let Some(down) = &mut state.down {
            down.wanted_at = Instant::now();
            return Err(down.cause.clone());
        }
        let slot = &mut state.links[lane as usize];
        if let Some(link) = slot.as_ref().filter(|link| !link.closed.is_cancelled()) {
            return Ok(link.clone());
        }
        let link = Arc::new(Link::new(self.shared.stopped.child_token()));
        *slot = Some(link.clone());
        self.shared.runtime.spawn(self.clone().run(link.clone()));
        Ok(link)
    }

    async fn run(self: Arc<Self>, link: Arc<Link>) {
        let mut next = Some((link, None));
        while let Some((link, stream)) = next.take() {
            let end = tokio::select! {
                end = self.connect_and_carry(&link, stream) => end,
                end = self.watch(&link) => end,
                () = link.closed.cancelled() => End::Closed("this node is stopping".into()),
            };
            match end {
                End::Closed(cause) => link.close(&cause),
                // The link was closed a moment ago, and its news is stale.
                End::Down(cause) if link.closed.is_cancelled() => link.close(&cause),
                End::Down(cause) => {
                    if self.mark_down(cause) {
                        let found = self.shared.stopped.run_until_cancelled(self.probe()).await;
                        next = found.flatten().map(|(link, stream)| (link, Some(stream)));
                    }
                }
            }
        }
    }

    async fn connect_and_carry(&self, link: &Link, opened: Option<Stream>) -> End {
        let places = self.state.lock().places.clone();
        let connect = async {
            if let Some(stream) = opened {
                return Ok(stream);
            }
            let dialled = self.dial(places).await?;
            // A sign of life, without which a handshake would need two round trips within the silence.
            link.meter.reads.fetch_add(1, Relaxed);
            self.open(dialled, link.meter.clone()).await
        };
        match connect.await {
            Ok(stream) => {
                let cause = link.carry(stream).await;
                self.shared.hang_ups.send(self.address.clone()).ok();
                End::Closed(format!("connection lost: {cause}"))
            }
            Err(error) => End::Down(error.to_string()),
        }
    }

    /// Connects to one of `places`, or looks the peer up if there are none.
    async fn dial(&self, mut places: Vec<SocketAddr>) -> io::Result<Dialled> {
        if places.is_empty() {
            places = stream::resolve(&self.address, self.shared.keys.as_ref()).await?;
        }
        // The kernel answers for a busy process. A peer further off would be silent again at once.
        let socket = timeout(self.shared.timing.silence, TcpStream::connect(&*places)).await;
        self.state.lock().is_refusing =
            matches!(&socket, Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused);
        Ok(Dialled { socket: socket??, places })
    }

    pub fn note_round_trip(&self, took: Duration) {
        self.distance_ticks.fetch_min(self.shared.timing.ticks_in(took), Relaxed);
    }

    pub fn is_refusing(&self) -> bool {
        self.state.lock().is_refusing
    }

    async fn open(&self, dialled: Dialled, meter: Arc<stream::Meter>) -> io::Result<Stream> {
        let keys = self.shared.keys.as_ref();
        let stream = stream::open(&self.address, dialled.socket, keys, meter).await?;
        self.state.lock().places = dialled.places;
        Ok(stream)
    }

    pub fn silence(&self) -> Duration {
        let state = self.state.lock();
        match state.down {
            Some(_) => Duration::MAX,
            None if state.quiet.reads != state.reads() => Duration::ZERO,
            // A slow handler is quiet too, until it is pinged.
            None if state.quiet.ticks <= TICKS_PER_PING => Duration::ZERO,
            None => self.shared.timing.tick() * state.quiet.ticks,
        }
    }

    /// Counts a tick of one link's wait for bytes on any lane.
    fn tick(&self, any: &mut Quiet) -> u32 {
        let mut state = self.state.lock();
        let (before, ticks) = (any.ticks, any.tick(state.reads()));
        if ticks == 0 && before >= TICKS_PER_SILENCE + self.distance_ticks.load(Relaxed) {
            state.leeway.note_late(Instant::now());
        }
        if state.quiet.reads != any.reads || state.quiet.ticks < ticks {
            state.quiet = *any;
        }
        ticks
    }

    /// Returns when the link should end. A link that waits for nothing costs no timer ticks.
    async fn watch(&self, link: &Link) -> End {
        loop {
            link.take_has_told();
            if timeout(self.shared.timing.idle, link.woken.notified()).await.is_err()
                && !link.take_has_told()
                && self.retire(link)
            {
                return End::Closed("the connection was idle".into());
            }
            if let Some(end) = self.watch_while_waiting(link).await {
                return end;
            }
        }
    }

    /// Takes an idle link out of use, unless a caller has just picked it up.
    fn retire(&self, link: &Link) -> bool {
        let holders_when_unused = 2; // its slot and its task
        let unused = |held: &mut Arc<Link>| {
            std::ptr::eq(&**held, link) && Arc::strong_count(held) == holders_when_unused
        };
        self.state.lock().links.iter_mut().any(|slot| slot.take_if(unused).is_some())
    }

    async fn watch_while_waiting(&self, link: &Link) -> Option<End> {
        let timing = self.shared.timing;
        let mut own = Quiet::new(link.meter.reads.load(Relaxed));
        let mut any = Quiet::new(self.state.lock().reads());
        // The wait up to the first tick is no whole one. Most calls are answered within it, and then
        // the thread need not wake for it.
        let mut first_tick = pin!(self.shared.next_tick());
        while link.expects_bytes() {
            tokio::select! {
                biased;
                () = &mut first_tick => break,
                () = link.settled.notified() => {}
            }
        }
        while link.expects_bytes() {
            self.shared.next_tick().await;
            let own_ticks = own.tick(link.meter.reads.load(Relaxed));
            let leeway = self.state.lock().leeway.ticks(Instant::now());
            let slack = self.shared.slack_ticks.load(Relaxed);
            let distance = self.distance_ticks.load(Relaxed);
            let ticks_max = TICKS_PER_SILENCE + distance.max(leeway).max(slack);
            if self.tick(&mut any) >= ticks_max {
                return Some(End::Down(format!("silent for {} ms", timing.silence.as_millis())));
            }
            if own_ticks >= STUCK_TICKS_MAX + slack {
                return Some(End::Closed("the connection is stuck".into()));
            }
            // Where all answers are late, pings and their acknowledgements are half of the messages.
            if own_ticks > 0 && own_ticks.is_multiple_of(TICKS_PER_PING + slack / 2) {
                // This one may still be in its handshake.
                self.state.lock().links.iter().flatten().for_each(|link| link.outbox.ping());
            }
        }
        None
    }

    /// Fails every call. Returns whether the peer was up until now.
    fn mark_down(&self, cause: String) -> bool {
        let mut state = self.state.lock();
        for link in state.links.iter_mut().filter_map(Option::take) {
            link.close(&cause);
        }
        if state.down.is_some() {
            return false;
        }
        tracing::warn!(peer = self.address, cause, "peer is down");
        state.quiet = Quiet::default();
        state.down = Some(Down { cause, wanted_at: Instant::now() });
        true
    }

    /// Clears the peer's mark once it is back, or once nobody cares. Gives the connection that found it.
    async fn probe(&self) -> Option<(Arc<Link>, Stream)> {
        let (tick, lost) = (self.shared.timing.tick(), Instant::now());
        let mut attempts = FuturesUnordered::new();
        let mut starts = interval(self.shared.timing.probe_gap.max(tick * TICKS_PER_PROBE));
        starts.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let wanted = |down: &Down| down.wanted_at.elapsed() < tick * UNWANTED_TICKS_MAX;
        while self.state.lock().down.as_ref().is_some_and(wanted) {
            tokio::select! {
                _ = starts.tick() => {
                    attempts.push(timeout(tick * PROBE_TICKS_MAX, self.dial(Vec::new())));
                }
                Some(Ok(dialled)) = attempts.next() => {
                    if dialled.is_ok() {
                        attempts.clear();
                    }
                    let link = Arc::new(Link::new(self.shared.stopped.child_token()));
                    let greeted = async { self.open(dialled?, link.meter.clone()).await };
                    let began = Instant::now();
                    match timeout(tick * PROBE_TICKS_MAX, greeted).await {
                        Ok(Ok(stream)) => {
                            tracing::info!(peer = self.address, "peer is up");
                            self.distance_ticks.store(self.shared.timing.ticks_in(began.elapsed()), Relaxed);
                            let state = &mut *self.state.lock();
                            state.links[Lane::Quick as usize] = Some(link.clone());
                            state.down = None;
                            if lost.elapsed() < tick * LEEWAY_SILENCES * TICKS_PER_SILENCE {
                                state.leeway.note_late(Instant::now());
                            }
                            return Some((link, stream));
                        }
                        Ok(Err(error)) => self.revise_cause(error.to_string()),
                        Err(_) => {}
                    }
                }
            }
        }
        self.state.lock().down = None;
        None
    }

    fn revise_cause(&self, cause: String) {
        if let Some(down) = &mut self.state.lock().down {
            down.cause = cause;
        }
    }
}

/// More time for a peer that has twice been taken for dead, and was only late. Failing its calls
/// again would have them repeated, on new connections, which keeps it late.
#[derive(Default)]
struct Leeway {
    late_until: Option<Instant>,
    is_repeated: bool,
}

impl Leeway {
    fn note_late(&mut self, now: Instant) {
        self.is_repeated = self.late_until.replace(now + LEEWAY_MEMORY) > Some(now);
    }

    fn ticks(&self, now: Instant) -> u32 {
        let is_due = self.is_repeated && self.late_until > Some(now);
        u32::from(is_due) * LEEWAY_SILENCES * TICKS_PER_SILENCE
    }
}

/// Counts the ticks since a counter last changed.
#[derive(Clone, Copy, Default)]
struct Quiet {
    reads: u64,
    ticks: u32,
}

impl Quiet {
    fn new(reads: u64) -> Self {
        Self { reads, ticks: 0 }
    }

    fn tick(&mut self, reads: u64) -> u32 {
        self.ticks = if reads == self.reads { self.ticks + 1 } else { 0 };
        self.reads = reads;
        self.ticks
    }
}
