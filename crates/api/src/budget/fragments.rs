//! Cuts a client's WebSocket frames into small fragments, as any proxy may (RFC 6455, section 5.4).
//!
//! The library reserves a frame's whole length when it reads the header, but lets a message grow with its
//! fragments. So a stream holds only what has come, which is what its [socket](super::socket) pays for.
//! That pays twice over for the longest message so far, so a frame of about that length passes whole, and is
//! not copied.

use std::io::{self, Cursor};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, BufReader, ReadBuf, Take};
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

/// A multiple of four, so that every fragment can have its frame's mask.
pub const FRAGMENT_BYTES: usize = 16 << 10;
const CONTROL_BYTES_MAX: u64 = 125;
/// For a header and a short payload. Longer reads bypass it.
const BUFFER_BYTES: usize = 1 << 10;

pub struct Fragments<R> {
    /// Limited to the rest of the present fragment's payload.
    source: Take<BufReader<R>>,
    frame_bytes_max: u64,
    /// The longest data frame that has come whole, and the one that is coming.
    longest_bytes: u64,
    coming_bytes: u64,
    /// What has come of the next frame's header.
    incoming: Vec<u8>,
    /// What has yet to be given out of the present fragment's header.
    outgoing: Vec<u8>,
    /// The part of the frame that follows the present fragment, and its length.
    rest: Option<(FrameHeader, u64)>,
}

impl<R: AsyncRead + Unpin> Fragments<R> {
    pub fn new(source: R, frame_bytes_max: usize) -> Self {
        let source = BufReader::with_capacity(BUFFER_BYTES, source).take(0);
        let (incoming, outgoing, rest) = Default::default();
        Self {
            source,
            frame_bytes_max: frame_bytes_max as u64,
            longest_bytes: 0,
            coming_bytes: 0,
            incoming,
            outgoing,
            rest,
        }
    }

    /// The next frame's header and length, unless the input ends first.
    fn poll_header(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<Option<(FrameHeader, u64)>>> {
        let mut source = Pin::new(self.source.get_mut());
        while let Some(&byte) = ready!(source.as_mut().poll_fill_buf(context))?.first() {
            source.as_mut().consume(1);
            self.incoming.push(byte);
            let parsed = FrameHeader::parse(&mut Cursor::new(&self.incoming));
            let Some((header, length)) = parsed.map_err(io::Error::other)? else { continue };
            self.incoming.clear();
            let is_data = matches!(header.opcode, OpCode::Data(_));
            if length > if is_data { self.frame_bytes_max } else { CONTROL_BYTES_MAX } {
                return Poll::Ready(Err(io::Error::other(format!("a frame of {length} bytes"))));
            }
            return Poll::Ready(Ok(Some((header, length))));
        }
        Poll::Ready(Ok(None))
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Fragments<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.outgoing.is_empty() && this.source.limit() == 0 {
            if this.rest.is_none() {
                this.longest_bytes = this.longest_bytes.max(this.coming_bytes);
                this.rest = ready!(this.poll_header(context))?;
                this.coming_bytes = this.rest.as_ref().map_or(0, |(_, length)| *length);
            }
            let Some((mut header, left)) = this.rest.take() else { return Poll::Ready(Ok(())) };
            let is_paid_for = left <= this.longest_bytes + this.longest_bytes / 2;
            let length = if is_paid_for { left } else { left.min(FRAGMENT_BYTES as u64) };
            if length < left {
                let opcode = OpCode::Data(Data::Continue);
                this.rest = Some((FrameHeader { opcode, ..header.clone() }, left - length));
                header.is_final = false;
            }
            header.format(length, &mut this.outgoing).map_err(io::Error::other)?;
            this.source.set_limit(length);
        }
        if this.outgoing.is_empty() {
            return Pin::new(&mut this.source).poll_read(context, buffer);
        }
        let count = this.outgoing.len().min(buffer.remaining());
        buffer.put_slice(this.outgoing.drain(..count).as_slice());
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use futures::{SinkExt, StreamExt};
    use tokio_tungstenite::WebSocketStream;
    use tokio_tungstenite::tungstenite::protocol::{Message, Role};

    use super::*;

    #[tokio::test]
    async fn only_a_frame_that_is_not_much_longer_than_an_earlier_one_passes_whole() {
        let mut sent = Vec::new();
        for length in [40_000, 60_000, 90_001, 1_000_000] {
            FrameHeader { opcode: OpCode::Data(Data::Binary), ..Default::default() }
                .format(length, &mut sent)
                .unwrap();
            sent.resize(sent.len() + length.min(90_001) as usize, 0);
        }
        let mut given = Cursor::new(Vec::new());
        Fragments::new(&sent[..], 1 << 20).read_to_end(given.get_mut()).await.unwrap();
        let mut lengths = Vec::new();
        while let Some((_, length)) = FrameHeader::parse(&mut given).unwrap() {
            given.set_position(given.position() + length);
            lengths.push(length);
        }
        assert_eq!(lengths[..6], [16_384, 16_384, 7_232, 60_000, 16_384, 73_617]);
        assert_eq!(lengths[6..], [16_384; 6]);
    }

    #[tokio::test]
    async fn messages_arrive_whole_however_their_bytes_come() {
        let lengths = [0, 1, 126, FRAGMENT_BYTES, FRAGMENT_BYTES + 1, 2 * FRAGMENT_BYTES, 70_001];
        let binary =
            |length| Message::binary(Vec::from_iter((0..length).map(|it| (it % 251) as u8)));
        let others = [Message::text("€".repeat(20_000)), Message::Pong("x".into())];
        for bytes_a_read in [1, 7, 100_000] {
            let (near, far) = tokio::io::duplex(bytes_a_read);
            let far = tokio::io::join(Fragments::new(far, 70_001), tokio::io::sink());
            let mut client = WebSocketStream::from_raw_socket(near, Role::Client, None).await;
            let mut server = WebSocketStream::from_raw_socket(far, Role::Server, None).await;
            for message in lengths.map(binary).into_iter().chain(others.clone()) {
                let (_, got) = tokio::join!(client.send(message.clone()), server.next());
                assert_eq!(got.unwrap().unwrap(), message);
            }
        }
    }
}
