//! The asking side of one connection: the calls in progress on it.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::frame::{CALLS_MAX, CallId, FRAME_BYTES_MAX, Frame, Inbox, Kind, violation};
use crate::outbox::Outbox;
use crate::stream::{Meter, Stream};

/// The most bytes of unanswered calls. It bounds the peer's memory as well as the outbox. A call
/// that is larger than half of it counts as half.
const WINDOW_BYTES: usize = 2 * FRAME_BYTES_MAX;
/// Every call takes at least this much of the window, which bounds their number too.
const CALL_BYTES_MIN: usize = WINDOW_BYTES / CALLS_MAX;

/// No note is queued behind this many bytes of others.
const NOTES_BYTES_MAX: usize = 4 << 20;

/// An answer, or why there is none.
pub type Outcome = Result<Bytes, String>;

pub struct Link {
    pub outbox: Outbox,
    pub meter: Arc<Meter>,
    /// Woken when a call starts on a link that was not waiting for anything.
    pub woken: Notify,
    /// Woken when it waits for nothing any more.
    pub settled: Notify,
    pub closed: CancellationToken,
    window: Semaphore,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    last_id: CallId,
    waiting: HashMap<CallId, oneshot::Sender<Outcome>>,
    /// No frame has come since the last call, even if that call was abandoned.
    unacknowledged: bool,
    /// When the last frame came.
    heard: Option<Instant>,
    /// Whether a note has been sent since [`Link::take_has_told`].
    has_told: bool,
    closed_by: Option<String>,
}

impl Calls {
    fn expects_bytes(&self) -> bool {
        self.unacknowledged || !self.waiting.is_empty()
    }
}

/// Abandons a call when dropped, unless it has been answered.
struct Abandon<'a>(&'a Link, CallId);

impl Drop for Abandon<'_> {
    fn drop(&mut self) {
        let Self(link, id) = *self;
        let unanswered = link.calls.lock().waiting.remove(&id).is_some();
        if unanswered && !link.outbox.withdraw(id) {
            link.outbox.push(Frame::new(Kind::Cancel, id, Bytes::new()));
        }
    }
}

impl Link {
    pub fn new(closed: CancellationToken) -> Self {
        Self {
            outbox: Outbox::default(),
            meter: Arc::default(),
            woken: Notify::new(),
            settled: Notify::new(),
            closed,
            window: Semaphore::new(WINDOW_BYTES),
            calls: Mutex::default(),
        }
    }

    /// Makes a call, waiting first for room in the window.
    pub async fn call(&self, head: Bytes, body: Bytes) -> Outcome {
        let bytes = (head.len() + body.len()).clamp(CALL_BYTES_MIN, WINDOW_BYTES / 2);
        let _room = self.window.acquire_many(bytes as u32).await;
        let (sender, receiver) = oneshot::channel();
        let id = {
            let mut calls = self.calls.lock();
            self.expect_bytes(&mut calls)?;
            calls.last_id += 1;
            let id = calls.last_id;
            calls.waiting.insert(id, sender);
            id
        };
        let _abandon = Abandon(self, id);
        self.outbox.push(Frame { head, ..Frame::new(Kind::Call, id, body) });
        receiver.await.expect("a waiting call is always told its outcome")
    }

    /// Queues a note, unless the link is closed or backed up. It starts the watch for silence only if
    /// nothing has come for `trust`, since the peer would not acknowledge it otherwise.
    pub fn tell(&self, note: Frame, trust: Duration) -> bool {
        let mut calls = self.calls.lock();
        if calls.closed_by.is_some() || self.outbox.note_bytes() >= NOTES_BYTES_MAX {
            return false;
        }
        if calls.heard.is_none_or(|at| at.elapsed() >= trust) {
            self.expect_bytes(&mut calls).expect("the link is open");
        }
        calls.has_told = true;
        drop(calls);
        self.outbox.push(note);
        true
    }

    pub fn take_has_told(&self) -> bool {
        std::mem::take(&mut self.calls.lock().has_told)
    }

    /// Starts the watch for silence, before something is sent. Fails if the link is closed.
    fn expect_bytes(&self, calls: &mut Calls) -> Result<(), String> {
        if let Some(cause) = &calls.closed_by {
            return Err(cause.clone());
        }
        if !calls.expects_bytes() {
            self.woken.notify_one();
        }
        calls.unacknowledged = true;
        Ok(())
    }

    /// Whether silence on this link would mean something.
    pub fn expects_bytes(&self) -> bool {
        self.calls.lock().expects_bytes()
    }

    /// Fails every call, now and from now on.
    pub fn close(&self, cause: &str) {
        let mut calls = self.calls.lock();
        calls.closed_by.get_or_insert_with(|| cause.to_owned());
        for (_, sender) in calls.waiting.drain() {
            let _ = sender.send(Err(cause.to_owned()));
        }
        self.window.close();
        self.closed.cancel();
    }

    /// Carries calls and answers until the stream fails.
    pub async fn carry(&self, stream: Stream) -> io::Error {
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            error = self.read_answers(reader) => error,
            error = self.outbox.write_to(writer) => error,
        }
    }

    async fn read_answers(&self, mut reader: impl AsyncRead + Unpin) -> io::Error {
        let mut inbox = Inbox::default();
        loop {
            let frame = match inbox.read(&mut reader).await {
                Ok(frame) => frame,
                Err(error) => return error,
            };
            let mut calls = self.calls.lock();
            (calls.unacknowledged, calls.heard) = (false, Some(Instant::now()));
            let outcome = match frame.kind {
                Kind::Answer => Some(Ok(frame.body)),
                Kind::Failure => Some(Err(String::from_utf8_lossy(&frame.body).into_owned())),
                Kind::Ping | Kind::Part | Kind::Cancel => None,
                Kind::Call | Kind::Note => return violation("a call from the answering side"),
            };
            if let Some(outcome) = outcome
                && let Some(sender) = calls.waiting.remove(&frame.id)
            {
                let _ = sender.send(outcome);
            }
            if !calls.expects_bytes() {
                self.settled.notify_one();
            }
        }
    }
}
