//! The frames that wait to be written to one connection.
//!
//! Whatever has gathered goes out in one vectored write, with no copy of a payload. The queue is
//! bounded by its users: it holds one frame for each call, a few MiB of notes and one ping. A long
//! frame gives up one part at a time, and goes to the back of the queue.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use crate::frame::{CallId, Frame, Kind};

const BATCH_FRAMES_MAX: usize = 256;
/// A batch takes no further frame once it is this large, so that those can still be withdrawn.
const BATCH_BYTES: usize = 1 << 20;

/// Every note counts as this large at least, which bounds their number too.
const NOTE_BYTES_MIN: usize = 4 << 10;

#[derive(Default)]
pub struct Outbox {
    /// Each with whether a part of it has gone.
    frames: Mutex<VecDeque<(Frame, bool)>>,
    filled: Notify,
}

impl Outbox {
    pub fn push(&self, frame: Frame) {
        self.frames.lock().push_back((frame, false));
        self.filled.notify_one();
    }

    /// The size of the notes that wait. The queue is short, unless its peer is in trouble.
    pub fn note_bytes(&self) -> usize {
        let frames = self.frames.lock();
        let notes = frames.iter().filter(|(frame, _)| frame.kind == Kind::Note);
        notes.map(|(frame, _)| frame.payload_bytes().max(NOTE_BYTES_MIN)).sum()
    }

    /// Makes sure that something is on its way.
    pub fn ping(&self) {
        if self.frames.lock().is_empty() {
            self.push(Frame::new(Kind::Ping, 0, Bytes::new()));
        }
    }

    /// Takes back a call's frame, unless all of it has gone to be written.
    pub fn withdraw(&self, id: CallId) -> bool {
        let mut frames = self.frames.lock();
        let found = frames.iter().position(|(frame, _)| frame.id == id && frame.kind != Kind::Ping);
        let Some((_, has_begun)) = found.and_then(|index| frames.remove(index)) else {
            return false;
        };
        if has_begun {
            frames.push_back((Frame::new(Kind::Cancel, id, Bytes::new()), false));
            self.filled.notify_one();
        }
        true
    }

    /// Writes frames as they come, until the connection fails.
    pub async fn write_to(&self, mut writer: impl AsyncWrite + Unpin) -> io::Error {
        let mut batch = Vec::new();
        loop {
            self.take(&mut batch);
            if batch.is_empty() {
                self.filled.notified().await;
            } else if let Err(error) = write_batch(&mut writer, &batch).await {
                return error;
            }
            batch.clear();
        }
    }

    fn take(&self, batch: &mut Vec<Frame>) {
        let mut frames = self.frames.lock();
        let mut bytes = 0;
        while batch.len() < BATCH_FRAMES_MAX && bytes < BATCH_BYTES {
            let Some((mut frame, _)) = frames.pop_front() else { break };
            if let Some(part) = frame.split_part() {
                frames.push_back((std::mem::replace(&mut frame, part), true));
            }
            bytes += frame.payload_bytes();
            batch.push(frame);
        }
    }
}

async fn write_batch(writer: &mut (impl AsyncWrite + Unpin), batch: &[Frame]) -> io::Result<()> {
    let headers: Vec<_> = batch.iter().map(Frame::header).collect();
    let mut slices: Vec<_> = std::iter::zip(&headers, batch)
        .flat_map(|(header, frame)| std::iter::once(&header[..]).chain(frame.payload()))
        .filter(|part| !part.is_empty())
        .map(IoSlice::new)
        .collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match writer.write_vectored(rest).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    writer.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::PART_BYTES;

    #[test]
    fn a_long_frame_takes_turns_and_is_cancelled_if_withdrawn_halfway() {
        let outbox = Outbox::default();
        let next = || {
            let mut batch = Vec::new();
            outbox.take(&mut batch);
            Vec::from_iter(batch.iter().map(|frame| (frame.kind, frame.id)))
        };
        outbox.push(Frame::new(Kind::Call, 1, vec![0; 3 * PART_BYTES].into()));
        outbox.push(Frame::new(Kind::Call, 2, "short".into()));
        assert_eq!(next(), [(Kind::Part, 1)]);
        assert_eq!(next(), [(Kind::Call, 2), (Kind::Part, 1)]);
        assert!(outbox.withdraw(1));
        assert_eq!(next(), [(Kind::Cancel, 1)]);
    }
}
