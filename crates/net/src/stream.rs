//! Opens the byte stream under a connection: TCP, then TLS if there are keys, then the greeting.
//!
//! The greeting is a fixed word and the protocol's version. A web page cannot choose the first
//! bytes that its browser sends, so it cannot get past the greeting of a loopback node.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};

use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::NodeKeys;
use crate::frame::violation;

const WORD: [u8; 8] = *b"\0convoy\0";
/// Covers the frames. Nodes with different values refuse each other, so raising it costs a full stop.
/// What nodes say in the frames changes behind a cluster version instead; see `docs/formats.md`.
const VERSION: u32 = 7;
/// The buffer lies under TLS, which by itself asks the socket for 4 KiB at a time.
const READ_BUFFER_BYTES: usize = 32 << 10;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}
pub type Stream = Box<dyn Duplex>;

/// Counts the reads and writes that moved bytes on a socket. It lies under TLS and framing, so that
/// a part of a record or frame is a sign of life too.
#[derive(Default)]
pub struct Meter {
    pub reads: AtomicU64,
    pub writes: AtomicU64,
    pub was_read: Notify,
}

struct Metered {
    socket: TcpStream,
    meter: Arc<Meter>,
}

impl Metered {
    fn buffered(socket: TcpStream, meter: Arc<Meter>) -> io::Result<BufReader<Self>> {
        socket.set_nodelay(true)?;
        Ok(BufReader::with_capacity(READ_BUFFER_BYTES, Self { socket, meter }))
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let poll = Pin::new(&mut self.socket).poll_read(context, buffer);
        if buffer.filled().len() > before {
            self.meter.reads.fetch_add(1, Relaxed);
            self.meter.was_read.notify_one();
        }
        poll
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
    let socket = Metered::buffered(socket, meter)?;
    let mut stream: Stream = match keys {
        None => Box::new(socket),
        Some(keys) => {
            let name = ServerName::try_from(host_of(address).to_owned());
            let connector = TlsConnector::from(keys.peer_client.clone());
            Box::new(connector.connect(name.map_err(io::Error::other)?, socket).await?)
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
    let socket = Metered::buffered(socket, meter)?;
    let mut stream: Stream = match keys {
        None => Box::new(socket),
        Some(keys) => Box::new(TlsAcceptor::from(keys.peer_server.clone()).accept(socket).await?),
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
