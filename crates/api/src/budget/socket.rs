//! A socket that tells of its client's progress, and pays for the buffers above it.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::{Client, Places, Share};

/// What a connection with TLS takes, while its buffers have their first size.
pub const CONNECTION_BYTES: usize = 32 << 10;
const BUFFER_BYTES_FIRST: usize = 8 << 10;
/// Any upload may fill so much, with a TLS record and the start of the next. Only long headers
/// fill more, and they cost their connection if there is no room.
const BUFFER_BYTES_USUAL: usize = 24 << 10;
/// Without a bound, Linux keeps megabytes for a client that does not read, and tells of a slow
/// one's progress only once a third of them are gone.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 128 << 10;
/// What the kernel is asked to keep of a dropped sender's answer. It is Linux's usual most.
pub(super) const LAST_BYTES_MAX: u32 = 4 << 20;
/// How long it keeps that for a sender who takes none of it. Left alone, it would for minutes.
pub(super) const LAST_BYTES_TIME: Duration = Duration::from_secs(60);

/// The socket itself, which a search for stuck clients looks at too.
pub(super) struct Wire {
    socket: TcpStream,
    /// The last read had to wait, so the node has dealt with all that came before it.
    is_awaited: bool,
    /// A write waits for the client to make room. Otherwise the kernel takes it now, or it fails.
    may_wait: bool,
}

impl Wire {
    fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.socket).poll_read(context, buffer);
        self.is_awaited = read.is_pending();
        read
    }

    fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.may_wait {
            return Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        }
        // Past the runtime, which still takes the socket for full.
        let socket = SockRef::from(&self.socket);
        Poll::Ready(socket.send_vectored(slices).or_else(|_| {
            // Only now, since a size that is asked for may be capped below the kernel's own choice.
            socket.set_send_buffer_size(LAST_BYTES_MAX as usize)?;
            socket.send_vectored(slices).map_err(io::Error::other)
        }))
    }

    /// Leaves the rest of the answer to the kernel, which goes on sending after the close.
    pub(super) fn stop_waiting(&mut self) {
        self.may_wait = false;
        #[cfg(target_os = "linux")]
        {
            let socket = SockRef::from(&self.socket);
            socket.set_tcp_notsent_lowat(LAST_BYTES_MAX).ok();
            socket.set_tcp_user_timeout(Some(LAST_BYTES_TIME)).ok();
        }
    }

    /// It asks the kernel, since a busy runtime learns late that a socket can be read.
    pub(super) fn has_input(&self) -> bool {
        let peek = || SockRef::from(&self.socket).peek(&mut [MaybeUninit::uninit()]);
        !self.is_awaited || matches!(peek(), Ok(1..))
    }
}

pub struct MeteredSocket {
    wire: Arc<Mutex<Wire>>,
    client: Arc<Client>,
    share: Share,
    /// Buffers keep their largest size while the connection lasts.
    buffer_bytes: usize,
}

impl MeteredSocket {
    pub fn new(socket: TcpStream, client: Arc<Client>, connections: &Places) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        let wire = Arc::new(Mutex::new(Wire { socket, is_awaited: false, may_wait: true }));
        client.note_connected(Arc::downgrade(&wire));
        let mut share = connections.open(Some(client.clone()));
        share.overdraw(CONNECTION_BYTES);
        Ok(Self { wire, client, share, buffer_bytes: BUFFER_BYTES_FIRST })
    }
}

impl AsyncRead for MeteredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let is_discarding = self.client.is_discarding();
        ready!(self.wire.lock().poll_read(context, buffer))?;
        let buffered = self.client.note_read(buffer.filled().len() - before);
        if buffered > self.buffer_bytes {
            // A buffer grows by doubling.
            let growth = 2 * (buffered - self.buffer_bytes);
            match buffered <= BUFFER_BYTES_USUAL || is_discarding {
                true => self.share.overdraw(growth),
                false => self.share.grow(growth).map_err(io::Error::other)?,
            }
            self.buffer_bytes = buffered;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = self.wire.lock().poll_write(context, slices);
        let bytes = if let Poll::Ready(Ok(bytes)) = written { Some(bytes) } else { None };
        self.client.note_written(bytes);
        written
    }

    fn is_write_vectored(&self) -> bool {
        self.wire.lock().socket.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.wire.lock().socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.wire.lock().socket).poll_shutdown(context)
    }
}
