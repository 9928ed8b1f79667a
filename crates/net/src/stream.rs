//! Opens the byte stream under a connection: TCP, then TLS if there are keys, then the greeting.
//!
//! The greeting is a fixed word and the protocol's version. A web page cannot choose the first
//! bytes that its browser sends, so it cannot get past the greeting of a loopback node.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::NodeKeys;
use crate::frame::violation;

const WORD: [u8; 8] = *b"\0convoy\0";
/// Covers the frames. Nodes with different values refuse each other, so raising it costs a full stop.
/// What nodes say in the frames changes behind a cluster version instead; see `docs/formats.md`.
const VERSION: u32 = 8;
/// The buffer lies under TLS, which by itself asks the socket for 4 KiB at a time. It doubles whenever a
/// read fills it, since most of a large cluster's connections carry little.
const READ_BYTES: RangeInclusive<usize> = 8 << 10..=256 << 10;
/// How much TLS encrypts for one write. A wave's entries fit, so the peer wakes once for them.
const WRITE_BYTES_MAX: usize = 256 << 10;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}
pub type Stream = Box<dyn Duplex>;

/// Counts the reads and writes that moved bytes on a socket. It lies under TLS and framing, so that
/// a part of a record or frame is a sign of life too.
#[derive(Default)]
pub struct Meter {
    pub reads: AtomicU64,
    pub writes: AtomicU64,
    /// What `reads` was at the last write.
    pub reads_at_write: AtomicU64,
    /// Tells of each read and write.
    pub moved: Notify,
}

struct Metered {
    socket: TcpStream,
    meter: Arc<Meter>,
    /// The last read, and how much of it has been handed on.
    buffer: Vec<u8>,
    taken: usize,
}

impl Metered {
    fn new(socket: TcpStream, meter: Arc<Meter>) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self { socket, meter, buffer: Vec::with_capacity(*READ_BYTES.start()), taken: 0 })
    }

    fn poll_refill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let bytes = self.buffer.len();
        if bytes == self.buffer.capacity() && bytes < *READ_BYTES.end() {
            self.buffer = Vec::with_capacity(2 * bytes);
        }
        self.buffer.clear();
        self.taken = 0;
        if ready!(pin!(self.socket.read_buf(&mut self.buffer)).poll(context))? > 0 {
            self.meter.reads.fetch_add(1, Relaxed);
            self.meter.moved.notify_one();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.taken == self.buffer.len() {
            ready!(self.poll_refill(context))?;
        }
        let rest = &self.buffer[self.taken..];
        let count = rest.len().min(into.remaining());
        into.put_slice(&rest[..count]);
        self.taken += count;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        if poll.is_ready() {
            self.meter.writes.fetch_add(1, Relaxed);
            self.meter.reads_at_write.store(self.meter.reads.load(Relaxed), Relaxed);
            self.meter.moved.notify_one();
        }
        poll
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// The host in `host:port`, without the brackets of an IPv6 address.
pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// Looks up a peer. Without keys, only loopback will do.
pub async fn resolve(address: &str, keys: Option<&NodeKeys>) -> io::Result<Vec<SocketAddr>> {
    let found = tokio::net::lookup_host(address).await?;
    let usable: Vec<_> = found.filter(|at| keys.is_some() || at.ip().is_loopback()).collect();
    if usable.is_empty() {
        return Err(io::Error::other("a peer beyond loopback needs keys"));
    }
    Ok(usable)
}

/// Takes a socket that was connected to the peer named `address`.
pub async fn open(
    address: &str,
    socket: TcpStream,
    keys: Option<&NodeKeys>,
    meter: Arc<Meter>,
) -> io::Result<Stream> {
    let socket = Metered::new(socket, meter)?;
    let mut stream: Stream = match keys {
        None => Box::new(socket),
        Some(keys) => {
            let name = ServerName::try_from(host_of(address).to_owned());
            let connector = TlsConnector::from(keys.peer_client.clone());
            let mut tls = connector.connect(name.map_err(io::Error::other)?, socket).await?;
            tls.get_mut().1.set_buffer_limit(Some(WRITE_BYTES_MAX));
            Box::new(tls)
        }
    };
    greet(&mut stream).await?;
    let version = read_greeting(&mut stream).await.map_err(|error| {
        io::Error::other(format!("{error} (is this a peer port, and are the keys the same?)"))
    })?;
    check_version(version)?;
    Ok(stream)
}

/// Takes a connection that a peer made.
pub async fn accept(
    socket: TcpStream,
    keys: Option<&NodeKeys>,
    meter: Arc<Meter>,
) -> io::Result<Stream> {
    let socket = Metered::new(socket, meter)?;
    let mut stream: Stream = match keys {
        None => Box::new(socket),
        Some(keys) => {
            let mut tls = TlsAcceptor::from(keys.peer_server.clone()).accept(socket).await?;
            tls.get_mut().1.set_buffer_limit(Some(WRITE_BYTES_MAX));
            Box::new(tls)
        }
    };
    let version = read_greeting(&mut stream).await?;
    greet(&mut stream).await?;
    check_version(version)?;
    Ok(stream)
}

async fn greet(stream: &mut Stream) -> io::Result<()> {
    stream.write_all(&[&WORD[..], &VERSION.to_le_bytes()].concat()).await?;
    stream.flush().await
}

async fn read_greeting(stream: &mut Stream) -> io::Result<u32> {
    let mut word = [0; WORD.len()];
    stream.read_exact(&mut word).await?;
    if word != WORD {
        return Err(violation("not a node's greeting"));
    }
    stream.read_u32_le().await
}

fn check_version(theirs: u32) -> io::Result<()> {
    if theirs != VERSION {
        return Err(violation(format!(
            "it speaks protocol {theirs}, and this node {VERSION}: these releases cannot work \
             together, so stop every node and start each on the newer one"
        )));
    }
    Ok(())
}
