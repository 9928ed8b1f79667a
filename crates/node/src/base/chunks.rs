//! Commands of any size, in logs whose entries are limited.
//!
//! A slice's events, its outcome and its lesson grow with the fleet. A [`Proposer`] commits a long
//! command as a run of chunks, and [`Reassembled`] shows the machine only the whole, with the last
//! chunk. So a command still takes effect at one place in the log or not at all, and a short one is
//! one plain entry.
//!
//! No checkpoint holds an unfinished command. Every copy forgets it there, and its proposer is told
//! to try again. `journal/large-slices.md` has the alternatives.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use convoy_replica::{Applied, Files, Machine, ProposeError, Replica};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Env;
use crate::codec::{decode, encode, split_entry};

/// Far more than a usual slice of 2M vehicles puts in any entry.
pub const CHUNK_BYTES: usize = 8 << 20;
/// The first byte of a chunk's entry. A command starts with the number of its variant instead.
const CHUNK_TAG: u8 = 127;
const BUSY_PAUSE: Duration = Duration::from_millis(20);

/// The proposer's start, and how many long commands it has begun since.
type CommandId = (u64, u64);

/// Precedes a chunk's bytes. The reply is `None` if the chunks before it have been forgotten.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Header {
    command: CommandId,
    offset: usize,
    command_bytes: usize,
}

/// Stretches the time allowed for a usual payload, so that one of any size can arrive.
pub fn scale_patience(patience: Duration, payload_bytes: usize) -> Duration {
    patience * payload_bytes.div_ceil(CHUNK_BYTES).max(1) as u32
}

/// Puts commands in a log whose machine is [`Reassembled`].
pub struct Proposer {
    replica: Arc<Replica>,
    chunk_bytes: usize,
    /// Locked while a long command is under way, since a log holds only one that is unfinished.
    last_command: tokio::sync::Mutex<CommandId>,
}

impl Proposer {
    pub fn new(replica: Arc<Replica>, env: &Env) -> Self {
        Self { replica, chunk_bytes: env.chunk_bytes, last_command: (env.fresh_id, 0).into() }
    }

    /// As [`Replica::propose`], for a payload of any size.
    pub async fn propose(
        &self,
        command: &impl Serialize,
        payload: &[u8],
    ) -> Result<Bytes, ProposeError> {
        let command = encode(command);
        if payload.len() <= self.chunk_bytes && command.len() <= CHUNK_BYTES {
            return self.replica.propose([&command, payload].concat().into()).await;
        }
        let mut rest = Buf::chain(&command[..], payload);
        let mut id = self.last_command.lock().await;
        id.1 += 1;
        let mut header = Header { command: *id, offset: 0, command_bytes: rest.remaining() };
        loop {
            let mut chunk = encode(&(CHUNK_TAG, header));
            bytes::BufMut::put(&mut chunk, (&mut rest).take(self.chunk_bytes));
            let reply: Option<Bytes> = decode(&self.propose_when_free(chunk.into()).await?);
            let reply = reply.ok_or(ProposeError::Unknown)?;
            if !rest.has_remaining() {
                return Ok(reply);
            }
            header.offset += self.chunk_bytes;
        }
    }

    /// Giving up at a full queue would waste the chunks that filled it.
    async fn propose_when_free(&self, chunk: Bytes) -> Result<Bytes, ProposeError> {
        loop {
            match self.replica.propose(chunk.clone()).await {
                Err(ProposeError::Busy) => sleep(BUSY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }
}

/// A machine that gets its long commands whole.
pub struct Reassembled {
    machine: Arc<dyn Machine>,
    unfinished: Mutex<Option<(CommandId, Vec<u8>)>>,
}

impl Reassembled {
    pub fn new(machine: Arc<dyn Machine>) -> Arc<Self> {
        Arc::new(Self { machine, unfinished: Mutex::default() })
    }

    async fn apply_chunk(&self, header: Header, chunk: &[u8]) -> Applied {
        let whole = {
            let mut unfinished = self.unfinished.lock();
            if header.offset == 0 {
                *unfinished = Some((header.command, Vec::with_capacity(header.command_bytes)));
            }
            match &mut *unfinished {
                Some((id, bytes)) if (*id, bytes.len()) == (header.command, header.offset) => {
                    bytes.extend_from_slice(chunk);
                }
                _ => return Applied { reply: encode(&None::<Bytes>).into(), checkpoint: None },
            }
            unfinished.take_if(|(_, bytes)| bytes.len() == header.command_bytes)
        };
        let applied = match whole {
            Some((_, command)) => self.machine.apply(command.into()).await,
            None => Applied::default(),
        };
        Applied { reply: encode(&Some(applied.reply)).into(), ..applied }
    }
}

#[async_trait]
impl Machine for Reassembled {
    async fn apply(&self, entry: Bytes) -> Applied {
        let applied = if entry.first() == Some(&CHUNK_TAG) {
            let ((_, header), chunk): ((u8, Header), _) = split_entry(&entry);
            self.apply_chunk(header, &chunk).await
        } else {
            self.machine.apply(entry).await
        };
        if applied.checkpoint.is_some() {
            self.unfinished.lock().take();
        }
        applied
    }

    async fn restore(&self, state: Bytes, files: Files) -> io::Result<()> {
        self.unfinished.lock().take();
        self.machine.restore(state, files).await
    }
}

#[cfg(test)]
mod tests {
    use convoy_replica::Checkpoint;
    use futures::FutureExt;

    use super::*;
    use crate::codec::entry;

    /// Replies with the command, and makes a checkpoint when told to.
    struct Echo;

    #[async_trait]
    impl Machine for Echo {
        async fn apply(&self, command: Bytes) -> Applied {
            let checkpoint = (command == "save").then(|| async { Checkpoint::default() }.boxed());
            Applied { reply: command, checkpoint }
        }

        async fn restore(&self, _: Bytes, _: Files) -> io::Result<()> {
            Ok(())
        }
    }

    async fn chunk(log: &Reassembled, number: u64, offset: usize, text: &str) -> Option<Bytes> {
        let header = Header { command: (7, number), offset, command_bytes: 4 };
        decode(&log.apply(entry(&(CHUNK_TAG, header), text.as_bytes())).await.reply)
    }

    #[tokio::test]
    async fn a_command_is_applied_whole_and_never_mixed_with_another() {
        let log = Reassembled::new(Arc::new(Echo));
        assert_eq!(chunk(&log, 1, 0, "ab").await.unwrap(), "");
        assert_eq!(chunk(&log, 2, 0, "wx").await.unwrap(), "");
        assert_eq!(chunk(&log, 1, 2, "cd").await, None);
        assert_eq!(log.apply("short".into()).await.reply, "short");
        assert_eq!(chunk(&log, 2, 2, "yz").await.unwrap(), "wxyz");
        assert_eq!(chunk(&log, 2, 2, "yz").await, None);
    }

    #[tokio::test]
    async fn a_copy_that_starts_from_a_checkpoint_decides_as_the_others_do() {
        let (running, restarted) =
            (Reassembled::new(Arc::new(Echo)), Reassembled::new(Arc::new(Echo)));
        chunk(&running, 1, 0, "ab").await;
        running.apply("save".into()).await;
        assert_eq!(chunk(&running, 1, 2, "cd").await, None);
        assert_eq!(chunk(&restarted, 1, 2, "cd").await, None);
    }
}
