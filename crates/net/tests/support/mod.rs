//! A handler and a faulty link, for the tests and the benchmark.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_net::{Authority, Handler, NodeKeys, PemPair, TcpNetwork, Timing};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

/// Answers with the body, after doing what the head says.
#[derive(Default)]
pub struct Echo {
    pub started: AtomicUsize,
    pub ended: AtomicUsize,
    pub notes: parking_lot::Mutex<Vec<Bytes>>,
}

struct Counted<'a>(&'a AtomicUsize);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(1, SeqCst);
    }
}

#[async_trait]
impl Handler for Echo {
    async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        self.started.fetch_add(1, SeqCst);
        let _ended = Counted(&self.ended);
        match &head[..] {
            b"hang" => std::future::pending().await,
            b"slow" => sleep(5 * Timing::default().silence).await,
            b"panic" => panic!("as asked"),
            b"swallow" => return Bytes::new(),
            _ => {}
        }
        body
    }

    fn hear(&self, _: Bytes, body: Bytes) {
        self.notes.lock().push(body);
    }
}

pub fn node(keys: Option<NodeKeys>, timing: Timing) -> (Arc<TcpNetwork>, Arc<Echo>) {
    node_at("127.0.0.1:0".parse().unwrap(), keys, timing)
}

pub fn node_at(
    listen: SocketAddr,
    keys: Option<NodeKeys>,
    timing: Timing,
) -> (Arc<TcpNetwork>, Arc<Echo>) {
    let network = TcpNetwork::bind(listen, None, keys, timing).unwrap();
    let echo = Arc::new(Echo::default());
    network.serve(echo.clone());
    (network, echo)
}

/// Keys for `host` that `signer` signed, of a node that trusts `trusted`.
pub fn keys_from(trusted: &PemPair, signer: &PemPair, host: &str) -> NodeKeys {
    let own = Authority::from_key(&signer.key).unwrap().issue(&[host], 1).unwrap();
    NodeKeys::from_pem(&trusted.certificate, &own).unwrap()
}

pub fn keys() -> NodeKeys {
    let authority = Authority::generate().unwrap();
    keys_from(&authority, &authority, "127.0.0.1")
}

/// One direction of a proxy.
#[derive(Default)]
pub struct Flow {
    /// 0 is unlimited.
    pub bytes_per_s: AtomicUsize,
    /// How long the next bytes are held, once.
    pub stall_ms: AtomicUsize,
    /// How often it has had bytes to carry.
    pub reads: AtomicUsize,
    /// While set, bytes vanish. A connection that lost any never carries more, as if TCP were
    /// backing off for ever.
    is_cut: AtomicBool,
}

impl Flow {
    pub fn cut(&self) {
        self.is_cut.store(true, SeqCst);
    }

    pub fn heal(&self) {
        self.is_cut.store(false, SeqCst);
    }

    async fn carry(self: Arc<Self>, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let mut buffer = [0; 1024];
        let mut lost = false;
        while let Ok(count @ 1..) = from.read(&mut buffer).await {
            self.reads.fetch_add(1, SeqCst);
            if let ms @ 1.. = self.stall_ms.swap(0, SeqCst) {
                sleep(Duration::from_millis(ms as u64)).await;
            }
            lost |= self.is_cut.load(SeqCst);
            if !lost && to.write_all(&buffer[..count]).await.is_err() {
                return;
            }
            if let rate @ 1.. = self.bytes_per_s.load(SeqCst) {
                sleep(Duration::from_secs_f64(count as f64 / rate as f64)).await;
            }
        }
    }
}

#[derive(Default)]
pub struct Proxy {
    pub address: String,
    pub forth: Arc<Flow>,
    pub back: Arc<Flow>,
    pub connections: AtomicUsize,
    /// How long a new connection waits before it carries anything.
    pub setup_ms: AtomicUsize,
}

impl Proxy {
    pub async fn to(target: &str) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let proxy = Arc::new(Self { address, ..Self::default() });
        let (this, target) = (proxy.clone(), target.to_owned());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let Ok(far) = TcpStream::connect(&target).await else { continue };
                this.connections.fetch_add(1, SeqCst);
                let [near, far] = [near, far].map(|socket| {
                    socket.set_nodelay(true).unwrap();
                    socket.into_split()
                });
                let setup = sleep(Duration::from_millis(this.setup_ms.load(SeqCst) as u64));
                let forth = this.forth.clone().carry(near.0, far.1);
                tokio::spawn(futures::FutureExt::then(setup, |()| forth));
                tokio::spawn(this.back.clone().carry(far.0, near.1));
            }
        });
        proxy
    }
}

/// Waits for a condition. The limit only stops a broken test from hanging.
pub async fn eventually(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait).await.expect("it never happened");
}

/// An address that leads to `target` with a delay in each direction.
#[allow(dead_code, reason = "the example shares this module")]
pub async fn far_away(target: &str, delay: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, target) = (listener.local_addr().unwrap().to_string(), target.to_owned());
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (near, far) =
                (near.into_split(), TcpStream::connect(&target).await.unwrap().into_split());
            tokio::spawn(carry_late(near.0, far.1, delay));
            tokio::spawn(carry_late(far.0, near.1, delay));
        }
    });
    address
}

async fn carry_late(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) {
    let (sender, mut under_way) = tokio::sync::mpsc::unbounded_channel::<(_, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((due, bytes)) = under_way.recv().await {
            tokio::time::sleep_until(due).await;
            to.write_all(&bytes).await.ok();
        }
    });
    let mut buffer = [0; 1024];
    while let Ok(count @ 1..) = from.read(&mut buffer).await {
        sender.send((tokio::time::Instant::now() + delay, buffer[..count].to_vec())).ok();
    }
}
