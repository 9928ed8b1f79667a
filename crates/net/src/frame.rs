//! The wire format after the greeting.
//!
//! A frame is a 17-byte header (kind, call ID, head length and body length; little-endian), then
//! the head, then the body. The greeting in `stream` carries the format's version.
//!
//! A message may have any size. A long body goes ahead of its frame in [`Kind::Part`]s, which take
//! turns with the connection's other frames.

use std::collections::HashMap;
use std::io;

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

/// The most bytes in one frame, head and body together.
pub const FRAME_BYTES_MAX: usize = 256 << 20;
/// The most bytes of a body that go in one frame.
pub const PART_BYTES: usize = 4 << 20;
/// The most calls in progress on one connection.
pub const CALLS_MAX: usize = 16_384;
pub const HEADER_BYTES: usize = 17;

pub type CallId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Call = 1,
    Answer = 2,
    /// The call will get no answer. The body says why.
    Failure = 3,
    /// The caller no longer wants an answer, or the parts sent so far will have no end.
    Cancel = 4,
    /// Carries nothing: it only breaks the silence.
    Ping = 5,
    /// The next bytes of a call's or an answer's body. The head says how many more will follow.
    Part = 6,
    /// A message that gets no answer. It is never split, so that notes keep their order.
    Note = 7,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub kind: Kind,
    pub id: CallId,
    pub head: Bytes,
    pub body: Bytes,
    /// More of the body, in a note that is being sent.
    pub pieces: Vec<Bytes>,
}

impl Frame {
    pub fn new(kind: Kind, id: CallId, body: Bytes) -> Self {
        Self { kind, id, head: Bytes::new(), body, pieces: Vec::new() }
    }

    pub fn payload(&self) -> impl Iterator<Item = &[u8]> {
        [&self.head, &self.body].into_iter().chain(&self.pieces).map(|bytes| &bytes[..])
    }

    pub fn payload_bytes(&self) -> usize {
        self.payload().map(<[u8]>::len).sum()
    }

    /// Takes the next part off a body that is too long for one frame.
    pub fn split_part(&mut self) -> Option<Self> {
        let rest = self.body.len().checked_sub(PART_BYTES);
        let rest = rest.filter(|&rest| rest > 0 && self.kind != Kind::Note)?;
        let head = Bytes::copy_from_slice(&(rest as u64).to_le_bytes());
        Some(Self { head, ..Self::new(Kind::Part, self.id, self.body.split_to(PART_BYTES)) })
    }

    pub fn header(&self) -> [u8; HEADER_BYTES] {
        assert!(self.payload_bytes() <= FRAME_BYTES_MAX);
        let mut header = [0; HEADER_BYTES];
        let mut rest = &mut header[..];
        rest.put_u8(self.kind as u8);
        rest.put_u64_le(self.id);
        rest.put_u32_le(self.head.len() as u32);
        rest.put_u32_le((self.payload_bytes() - self.head.len()) as u32);
        header
    }

    async fn read(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut header = [0; HEADER_BYTES];
        reader.read_exact(&mut header).await?;
        let mut rest = &header[..];
        let code = rest.get_u8();
        let kinds = {
            use Kind::*;
            [Call, Answer, Failure, Cancel, Ping, Part, Note]
        };
        let kind = (kinds.into_iter())
            .find(|&kind| kind as u8 == code)
            .ok_or_else(|| violation(format!("unknown kind of frame {code}")))?;
        let id = rest.get_u64_le();
        let (head_bytes, body_bytes) = (rest.get_u32_le() as usize, rest.get_u32_le() as usize);
        check_size(head_bytes.saturating_add(body_bytes)).map_err(violation)?;
        let head = read_bytes(reader, head_bytes).await?;
        let body = read_bytes(reader, body_bytes).await?;
        Ok(Self { head, ..Self::new(kind, id, body) })
    }
}

/// Reads a connection's frames, and puts long bodies together again.
#[derive(Default)]
pub struct Inbox {
    begun: HashMap<CallId, Vec<u8>>,
}

impl Inbox {
    /// The next frame, with its whole body. A part comes back empty.
    pub async fn read(&mut self, reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame> {
        let mut frame = Frame::read(reader).await?;
        match frame.kind {
            Kind::Ping | Kind::Note => {}
            Kind::Cancel => drop(self.begun.remove(&frame.id)),
            Kind::Part => self.add(frame.id, &frame.head, &std::mem::take(&mut frame.body))?,
            Kind::Call | Kind::Answer | Kind::Failure => {
                if let Some(mut body) = self.begun.remove(&frame.id) {
                    body.extend_from_slice(&frame.body);
                    frame.body = body.into();
                }
            }
        }
        Ok(frame)
    }

    fn add(&mut self, id: CallId, mut head: &[u8], part: &[u8]) -> io::Result<()> {
        let rest = head.try_get_u64_le().map_err(|_| violation("a part without a length"))?;
        if self.begun.len() > CALLS_MAX {
            return Err(violation("too many unfinished messages"));
        }
        let body = self.begun.entry(id).or_default();
        // Growing by steps would copy it, on the thread that also answers pings.
        body.try_reserve_exact(part.len().saturating_add(rest as usize))
            .map_err(|_| violation("a message that no memory can hold"))?;
        body.extend_from_slice(part);
        Ok(())
    }
}

/// Reads into an allocation of exactly this size, so that keeping it pins nothing else.
async fn read_bytes(reader: &mut (impl AsyncRead + Unpin), count: usize) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(count);
    while bytes.len() < count {
        let missing = count - bytes.len();
        if reader.read_buf(&mut (&mut bytes).limit(missing)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(bytes.into())
}

pub fn check_size(bytes: usize) -> Result<(), String> {
    if bytes > FRAME_BYTES_MAX {
        return Err(format!("a frame of {bytes} bytes is over the limit of {FRAME_BYTES_MAX}"));
    }
    Ok(())
}

/// The other side broke the protocol.
pub fn violation(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encoded() -> (Frame, Vec<u8>) {
        let frame = Frame { head: "ab".into(), ..Frame::new(Kind::Call, 7, "cde".into()) };
        let bytes = [&frame.header()[..], &frame.head, &frame.body].concat();
        (frame, bytes)
    }

    #[tokio::test]
    async fn the_layout_is_fixed() {
        let (frame, bytes) = encoded();
        assert_eq!(bytes, b"\x01\x07\0\0\0\0\0\0\0\x02\0\0\0\x03\0\0\0abcde");
        assert_eq!(Frame::read(&mut &bytes[..]).await.unwrap(), frame);
    }

    #[tokio::test]
    async fn short_unknown_and_oversized_frames_are_errors() {
        let (_, bytes) = encoded();
        for length in 0..bytes.len() {
            assert!(Frame::read(&mut &bytes[..length]).await.is_err());
        }
        for index in [0, 12, 16] {
            let mut damaged = bytes.clone();
            damaged[index] = 0xff;
            let error = Frame::read(&mut &damaged[..]).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
