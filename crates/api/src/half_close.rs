//! Lets a sender of positions shut its sending side and still get its answer, as `nc -N` does.
//!
//! To a server, that looks just like a sender who has hung up. `hyper` takes either for a hang-up
//! and drops the request, or, with its own `half_close`, notices no hang-up at all, which admission
//! needs in overload. What tells them apart is time: one closes as soon as it has sent, and the other
//! once it is tired of waiting. So an end of input that follows hard on positions is held back until
//! they are answered. Meanwhile the request waits for no admission, in case it is abandoned after all.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use crate::budget::Client;

/// From a request's last byte to the end of input. It allows for a packet that is sent again.
const GAP_MAX: Duration = Duration::from_millis(250);

pub struct HalfClose<S> {
    stream: S,
    client: Arc<Client>,
    read_at: Instant,
    /// The last read had to wait, so the next bytes are read as they come.
    is_awaited: bool,
    /// Input has lain unread, as in a queue, so there is no telling how soon its end followed.
    is_stale: bool,
    is_holding: bool,
}

impl<S> HalfClose<S> {
    pub fn new(stream: S, client: Arc<Client>) -> Self {
        Self {
            stream,
            client,
            read_at: Instant::now(),
            is_awaited: false,
            is_stale: false,
            is_holding: false,
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for HalfClose<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = match Pin::new(&mut self.stream).poll_read(context, buffer) {
            Poll::Pending => {
                (self.is_awaited, self.is_stale) = (true, false);
                return Poll::Pending;
            }
            Poll::Ready(Err(why)) if why.kind() != io::ErrorKind::UnexpectedEof => {
                return Poll::Ready(Err(why));
            }
            // TLS reports an end without its `close_notify` as that error, at every read.
            Poll::Ready(read) => read,
        };
        let now = Instant::now();
        let is_soon = now - self.read_at <= GAP_MAX;
        if buffer.filled().len() > before {
            self.is_stale |= !is_soon && !self.is_awaited;
            (self.read_at, self.is_awaited) = (now, false);
            return Poll::Ready(Ok(()));
        }
        let is_prompt = self.is_holding || (is_soon && !self.is_stale);
        self.is_holding = is_prompt && self.client.is_owed_statuses();
        if !self.is_holding {
            return Poll::Ready(read);
        }
        self.client.note_input_ended();
        // The flush of the answer wakes the reader.
        Poll::Pending
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for HalfClose<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if self.is_holding && !self.client.is_owed_statuses() {
            self.is_holding = false;
            context.waker().wake_by_ref();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    /// Whether the end of input shows at once, if the node pauses so long before each of two reads
    /// of a request's bytes and the read of its end.
    async fn is_hang_up(pauses: [Duration; 3]) -> bool {
        let ((mut sender, stream), client) = (duplex(8), Arc::<Client>::default());
        let mut stream = HalfClose::new(stream, client.clone());
        assert!(stream.read_u8().now_or_never().is_none());
        client.note_request(true);
        sender.write_all(b"ab").await.unwrap();
        sender.shutdown().await.unwrap();
        let mut read = None;
        for pause in pauses {
            tokio::time::advance(pause).await;
            read = stream.read_u8().now_or_never();
        }
        read.is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_end_that_follows_at_once_is_held_back() {
        let (none, long) = (Duration::ZERO, 2 * GAP_MAX);
        assert!(!is_hang_up([long, none, none]).await);
        assert!(is_hang_up([none, none, long]).await);
        assert!(is_hang_up([none, long, none]).await);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "N481")]
    async fn open_n481_an_end_that_came_at_once_is_held_back_although_the_node_paused() {
        let (none, long) = (Duration::ZERO, 2 * GAP_MAX);
        assert!(!is_hang_up([none, none, long]).await, "N481: it is taken for a hang-up");
    }

    /// A stream that ends as TLS does without a `close_notify`.
    struct Cut;

    impl AsyncRead for Cut {
        fn poll_read(
            self: Pin<&mut Self>,
            _: &mut Context<'_>,
            _: &mut ReadBuf<'_>,
        ) -> Poll<io::Result<()>> {
            Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_end_that_tls_did_not_announce_is_held_back_too() {
        for (pause, is_held) in [(Duration::ZERO, true), (2 * GAP_MAX, false)] {
            let client = Arc::<Client>::default();
            let mut stream = HalfClose::new(b"a".chain(Cut), client.clone());
            stream.read_u8().await.unwrap();
            client.note_request(true);
            tokio::time::advance(pause).await;
            let read = stream.read(&mut [0]).now_or_never();
            assert_eq!(read.map(|read| read.is_err()), (!is_held).then_some(true));
        }
    }
}
