//! The network between nodes: a proxy on each node's advertised address.
//!
//! A blocked direction holds its bytes and delivers them when it heals, as TCP would, so nodes also
//! meet stale messages. The other direction keeps flowing, which is harsher than real one-way loss.
//! A slow direction delays its bytes and keeps their order. Clients reach the nodes directly.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::prelude::*;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// Linux waits at least this long before it sends a lost packet again.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);
/// Under a cap, connections take turns with this much: a few packets.
const TURN_BYTES: usize = 4 << 10;
const READ_BYTES: usize = 64 << 10;
/// How much may be on its way in one direction of a connection, like TCP's window.
const WINDOW_BYTES: usize = 4 << 20;

/// From, and to.
pub type Direction = (IpAddr, IpAddr);

pub struct Network {
    pub blocked: Vec<Direction>,
    /// The delay of a healthy direction, where it has any.
    pub distances: HashMap<Direction, Duration>,
    /// The senders that are slow.
    pub uplinks: HashMap<IpAddr, Arc<Uplink>>,
    /// Jitter and loss are drawn from it.
    dice: Mutex<StdRng>,
}

impl Network {
    pub fn new(distances: HashMap<Direction, Duration>, seed: u64) -> Self {
        let dice = Mutex::new(StdRng::seed_from_u64(seed));
        Self { blocked: Vec::new(), distances, uplinks: HashMap::new(), dice }
    }
}

/// What happens to all that one node sends.
#[derive(Default)]
pub struct Uplink {
    pub delay: Duration,
    /// A random further delay of up to this much.
    pub jitter: Duration,
    pub loss_percent: u32,
    /// All of the node's connections share it.
    pub kbit_s: Option<u64>,
    pub busy_until: Mutex<Option<Instant>>,
}

impl Uplink {
    /// Queues bytes behind all others, and returns when they will have left.
    fn enqueue(&self, bytes: usize, now: Instant) -> Option<Instant> {
        let takes = Duration::from_micros(bytes as u64 * 8_000 / self.kbit_s?);
        let mut busy_until = self.busy_until.lock();
        *busy_until = Some(busy_until.map_or(now, |until| until.max(now)) + takes);
        *busy_until
    }

    /// How long bytes that have left take to arrive. Each loss of them costs a retransmission
    /// timeout, which then doubles. That is what TCP does when no later packet reveals the loss.
    fn travel_time(&self, dice: &mut impl Rng) -> Duration {
        let losses = (0..).take_while(|_| dice.random_ratio(self.loss_percent, 100)).count();
        let stall = RETRANSMIT_AFTER * (2_u32.saturating_pow(losses as u32) - 1);
        self.delay + self.jitter.mul_f64(dice.random()) + stall
    }
}

pub async fn serve(listener: TcpListener, node: SocketAddr, network: watch::Receiver<Network>) {
    let mut connections = JoinSet::new();
    while let Ok((caller, from)) = listener.accept().await {
        connections.spawn(connect(caller, from.ip(), node, network.clone()));
        while connections.try_join_next().is_some() {}
    }
}

async fn connect(
    mut caller: TcpStream,
    from: IpAddr,
    node: SocketAddr,
    network: watch::Receiver<Network>,
) -> io::Result<()> {
    let mut callee = TcpStream::connect(node).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((calls, to_caller), (answers, to_callee)) = (caller.split(), callee.split());
    tokio::select! {
        ended = carry(calls, to_callee, (from, node.ip()), network.clone()) => ended,
        ended = carry(answers, to_caller, (node.ip(), from), network) => ended,
    }
}

/// Bytes on their way.
struct Segment {
    bytes: Vec<u8>,
    /// When they arrive, unless at once.
    due: Option<Instant>,
    _window: OwnedSemaphorePermit,
}

async fn carry(
    from: ReadHalf<'_>,
    to: WriteHalf<'_>,
    direction: Direction,
    network: watch::Receiver<Network>,
) -> io::Result<()> {
    let (sent, arriving) = mpsc::unbounded_channel();
    tokio::try_join!(send(from, sent, direction, network), deliver(arriving, to)).map(drop)
}

async fn send(
    mut from: ReadHalf<'_>,
    sent: mpsc::UnboundedSender<Segment>,
    direction: Direction,
    mut network: watch::Receiver<Network>,
) -> io::Result<()> {
    let (mut buffer, window) = (vec![0; READ_BYTES], Arc::new(Semaphore::new(WINDOW_BYTES)));
    loop {
        let count = from.read(&mut buffer).await.unwrap_or(0);
        let (distance, uplink) = {
            // Even the end of a connection cannot cross a partition.
            let open = network.wait_for(|network| !network.blocked.contains(&direction));
            let network = open.await.map_err(io::Error::other)?;
            (network.distances.get(&direction).copied(), network.uplinks.get(&direction.0).cloned())
        };
        if count == 0 {
            return Ok(());
        }
        let is_capped = uplink.as_ref().is_some_and(|uplink| uplink.kbit_s.is_some());
        for bytes in buffer[..count].chunks(if is_capped { TURN_BYTES } else { count }) {
            let room = window.clone().acquire_many_owned(bytes.len() as u32).await;
            if let Some(left) =
                uplink.as_ref().and_then(|it| it.enqueue(bytes.len(), Instant::now()))
            {
                sleep_until(left).await;
            }
            let slowness = uplink
                .as_ref()
                .map(|uplink| uplink.travel_time(&mut *network.borrow().dice.lock()));
            let takes = distance.unwrap_or_default() + slowness.unwrap_or_default();
            let segment = Segment {
                bytes: bytes.into(),
                due: (!takes.is_zero()).then(|| Instant::now() + takes),
                _window: room.map_err(io::Error::other)?,
            };
            sent.send(segment).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
    }
}

async fn deliver(
    mut arriving: mpsc::UnboundedReceiver<Segment>,
    mut to: WriteHalf<'_>,
) -> io::Result<()> {
    while let Some(segment) = arriving.recv().await {
        if let Some(due) = segment.due {
            sleep_until(due).await;
        }
        to.write_all(&segment.bytes).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cap_is_shared_and_saves_nothing_up() {
        let (uplink, now) = (Uplink { kbit_s: Some(80), ..Uplink::default() }, Instant::now());
        let at = |ms| now + Duration::from_millis(ms);
        assert_eq!(uplink.enqueue(1_000, now), Some(at(100)));
        assert_eq!(uplink.enqueue(500, at(10)), Some(at(150)));
        assert_eq!(uplink.enqueue(1_000, at(900)), Some(at(1_000)));
    }

    #[test]
    fn each_loss_doubles_the_timeout() {
        let uplink = Uplink { loss_percent: 20, ..Uplink::default() };
        let mut dice = StdRng::seed_from_u64(1);
        let times_ms: Vec<_> =
            (0..10_000).map(|_| uplink.travel_time(&mut dice).as_millis()).collect();
        for (time_ms, expected) in [(0, 7_800..8_200), (200, 1_450..1_750), (600, 250..400)] {
            assert!(expected.contains(&times_ms.iter().filter(|it| **it == time_ms).count()));
        }
    }

    #[tokio::test]
    async fn delayed_bytes_all_arrive_in_order_and_not_early() -> io::Result<()> {
        let (node, front) =
            (TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?);
        let (address, delay) = (front.local_addr()?, Duration::from_millis(100));
        let uplink = Uplink { delay, jitter: delay, ..Uplink::default() };
        let uplinks = [(address.ip(), Arc::new(uplink))].into();
        let network = watch::Sender::new(Network { uplinks, ..Network::new(HashMap::new(), 0) });
        tokio::spawn(serve(front, node.local_addr()?, network.subscribe()));
        let (said, started) =
            ((0..1_000_000).map(|at| (at % 251) as u8).collect::<Vec<_>>(), Instant::now());
        let mut heard = Vec::new();
        tokio::try_join!(
            async { TcpStream::connect(address).await?.write_all(&said).await },
            async { node.accept().await?.0.read_to_end(&mut heard).await },
        )?;
        assert!(heard == said && started.elapsed() >= delay);
        Ok(())
    }
}
