//! The real network: one node's listener and its peers.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Handle;
use tokio::sync::broadcast;
use tokio::time::{Instant, Sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::frame::{Frame, Kind, PART_BYTES, check_size};
use crate::link::Outcome;
use crate::peer::Peer;
use crate::{Address, Handler, Lane, NetError, Network, NodeKeys, answer};

pub const TICKS_PER_SILENCE: u32 = 12;
/// Notes ask for no sign of life while the last one is so recent. It is a little longer than the gap
/// between a node's pulses, whose answers therefore stand in for all acknowledgements of notes.
const TRUSTED_TICKS: u32 = 5;
/// Room for every node of a large cluster to connect at once.
const BACKLOG: u32 = 4_096;
/// Past this many peers, those with no connection or probe are forgotten.
const PEERS_KEPT: usize = 4_096;
/// How many wait for a listener that is behind.
const HANG_UPS_MAX: usize = 64;

/// How long to wait. Give all the nodes of a cluster the same.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Calls fail when nothing has come from their peer for this long.
    pub silence: Duration,
    /// A connection with no call for this long is closed.
    pub idle: Duration,
    /// The least time between two probes of a peer that is down.
    pub probe_gap: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self::for_cluster(1)
    }
}

impl Timing {
    /// Every node may turn to the same peer at once, as to a seed or a new coordinator. So in a
    /// large cluster, that peer gets longer to answer, and about 500 probes a second from all.
    pub fn for_cluster(nodes: usize) -> Self {
        let crowd = Duration::from_millis(nodes as u64);
        Self {
            silence: crowd.max(Duration::from_millis(300)),
            idle: Duration::from_secs(120),
            probe_gap: 2 * crowd,
        }
    }

    pub(crate) fn tick(&self) -> Duration {
        (self.silence / TICKS_PER_SILENCE).max(Duration::from_millis(1))
    }

    pub(crate) fn trust(&self) -> Duration {
        self.tick() * TRUSTED_TICKS
    }

    pub(crate) fn ticks_in(&self, span: Duration) -> u32 {
        span.div_duration_f64(self.tick()) as u32
    }
}

/// Opens a port on the current runtime, with a long queue for bursts of connections.
pub fn listen(at: SocketAddr) -> io::Result<TcpListener> {
    let socket = if at.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(at)?;
    socket.listen(BACKLOG)
}

/// What every connection's task needs.
pub struct Shared {
    pub keys: Option<NodeKeys>,
    pub timing: Timing,
    pub slack_ticks: AtomicU32,
    pub runtime: Handle,
    pub stopped: CancellationToken,
    pub started: Instant,
    pub hang_ups: broadcast::Sender<Address>,
}

impl Shared {
    /// Waits for the next tick. All connections share their ticks, and so their wake-ups.
    pub fn next_tick(&self) -> Sleep {
        sleep_until(next_multiple(self.started, self.timing.tick()))
    }
}

/// The first instant from now on that is a whole number of periods after `origin`. Timers that are
/// set so wake a thread together.
pub fn next_multiple(origin: Instant, period: Duration) -> Instant {
    let now = Instant::now();
    now + period - Duration::from_nanos(((now - origin).as_nanos() % period.as_nanos()) as u64)
}

/// Calls over TCP, with mutual TLS if there are keys.
pub struct TcpNetwork {
    address: Address,
    shared: Arc<Shared>,
    listener: Mutex<Option<TcpListener>>,
    handler: RwLock<Option<Arc<dyn Handler>>>,
    peers: Mutex<HashMap<Address, Arc<Peer>>>,
    calls: AtomicU64,
}

impl TcpNetwork {
    /// Takes the port. Its connections run on the current runtime, whoever makes the calls.
    ///
    /// `advertised` is the address by which others know this node, if not `listen`. Without keys,
    /// `listen` and every peer must be on loopback.
    pub fn bind(
        listen: SocketAddr,
        advertised: Option<Address>,
        keys: Option<NodeKeys>,
        timing: Timing,
    ) -> io::Result<Arc<Self>> {
        if keys.is_none() && !listen.ip().is_loopback() {
            let why = "listening beyond loopback needs keys";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        let listener = self::listen(listen)?;
        let bound = listener.local_addr()?;
        let (runtime, stopped) = (Handle::current(), CancellationToken::new());
        Ok(Arc::new(Self {
            address: advertised.unwrap_or_else(|| bound.to_string()),
            shared: Arc::new(Shared {
                keys,
                timing,
                slack_ticks: AtomicU32::new(0),
                runtime,
                stopped,
                started: Instant::now(),
                hang_ups: broadcast::Sender::new(HANG_UPS_MAX),
            }),
            listener: Mutex::new(Some(listener)),
            handler: RwLock::default(),
            peers: Mutex::default(),
            calls: AtomicU64::new(0),
        }))
    }

    /// Starts answering calls. Until then, this node is silent. Call it once.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        let listener = self.listener.lock().take().expect("a network serves once");
        *self.handler.write() = Some(handler.clone());
        let served = answer::serve(listener, self.shared.clone(), handler);
        self.shared.runtime.spawn(self.shared.stopped.clone().run_until_cancelled_owned(served));
    }

    /// Closes the port and every connection, and lets go of the handler.
    pub fn stop(&self) {
        self.shared.stopped.cancel();
        self.listener.lock().take();
        self.handler.write().take();
    }

    /// The address by which others know this node.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// How many calls this node has made to others.
    pub fn calls(&self) -> u64 {
        self.calls.load(Relaxed)
    }

    fn peer(&self, address: &str) -> Arc<Peer> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.get(address) {
            return peer.clone();
        }
        if peers.len() >= PEERS_KEPT {
            peers.retain(|_, peer| Arc::strong_count(peer) > 1);
        }
        let peer = Peer::new(address.to_owned(), self.shared.clone());
        peers.insert(address.to_owned(), peer.clone());
        peer
    }

    async fn route(&self, to: &str, lane: Lane, head: Bytes, body: Bytes) -> Outcome {
        check_size(head.len() + body.len().min(PART_BYTES))?;
        if to == self.address {
            let handler = self.handler.read().clone().ok_or("this node is not serving")?;
            return answer::handle(&*handler, head, body).await;
        }
        self.calls.fetch_add(1, Relaxed);
        let (peer, began) = (self.peer(to), Instant::now());
        peer.link(lane)?.call(head, body).await.inspect(|_| peer.note_round_trip(began.elapsed()))
    }
}

impl Drop for TcpNetwork {
    fn drop(&mut self) {
        self.stop();
    }
}

#[async_trait]
impl Network for TcpNetwork {
    async fn call(
        &self,
        to: &str,
        lane: Lane,
        head: Bytes,
        body: Bytes,
    ) -> Result<Bytes, NetError> {
        let outcome = self.route(to, lane, head, body).await;
        if outcome.is_err() {
            // A call can fail without ever waiting, and a caller that retries must not hog its thread.
            tokio::task::yield_now().await;
        }
        let is_refused = || self.peers.lock().get(to).is_some_and(|peer| peer.is_refusing());
        outcome.map_err(|cause| NetError { peer: to.to_owned(), cause, is_refused: is_refused() })
    }

    fn tell(&self, to: &str, head: Bytes, body: Vec<Bytes>) -> bool {
        let trust = self.shared.timing.trust();
        let note = Frame { head, pieces: body, ..Frame::new(Kind::Note, 0, Bytes::new()) };
        check_size(note.payload_bytes()).is_ok()
            && self.peer(to).link(Lane::Quick).is_ok_and(|link| link.tell(note, trust))
    }

    fn silence(&self, peer: &str) -> Duration {
        self.peers.lock().get(peer).map_or(Duration::ZERO, |peer| peer.silence())
    }

    fn set_slack(&self, slack: Duration) {
        self.shared.slack_ticks.store(self.shared.timing.ticks_in(slack), Relaxed);
    }

    fn hang_ups(&self) -> broadcast::Receiver<Address> {
        self.shared.hang_ups.subscribe()
    }
}
