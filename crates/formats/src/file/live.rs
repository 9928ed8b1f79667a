//! A pipe whose rows are wanted as they come.

use std::io::{self, Cursor, ErrorKind, Read};
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use super::source::Stream;

/// How long bytes wait for more to join them.
const HOLD: Duration = Duration::from_millis(200);
const PIECE_BYTES: usize = 64 << 10;
const PIECES_AHEAD: usize = 64;

/// Fails with `WouldBlock` when it has nothing to give, and what it gave has waited long enough.
/// The next read then waits for more.
pub(super) struct Live {
    pieces: Receiver<io::Result<Vec<u8>>>,
    piece: Cursor<Vec<u8>>,
    due: Option<Instant>,
}

impl Live {
    pub fn new(mut stream: Stream) -> Self {
        let (sender, pieces) = sync_channel(PIECES_AHEAD);
        std::thread::spawn(move || {
            let mut buffer = vec![0; PIECE_BYTES];
            loop {
                let piece = match stream.read(&mut buffer) {
                    Ok(0) => return,
                    Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                    // Not a pause of ours.
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        Err(io::Error::other(error))
                    }
                    read => read.map(|count| buffer[..count].to_vec()),
                };
                let has_failed = piece.is_err();
                if sender.send(piece).is_err() || has_failed {
                    return;
                }
            }
        });
        Self { pieces, piece: Cursor::default(), due: None }
    }
}

impl Read for Live {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.position() == self.piece.get_ref().len() as u64 {
            let next = match self.due {
                Some(due) => {
                    self.pieces.recv_timeout(due.saturating_duration_since(Instant::now()))
                }
                None => self.pieces.recv().map_err(Into::into),
            };
            match next {
                Ok(piece) => self.piece = Cursor::new(piece?),
                Err(RecvTimeoutError::Disconnected) => return Ok(0),
                Err(RecvTimeoutError::Timeout) => {
                    self.due = None;
                    return Err(ErrorKind::WouldBlock.into());
                }
            }
            self.due.get_or_insert_with(|| Instant::now() + HOLD);
        }
        self.piece.read(buffer)
    }
}
