//! The answering side: accepts connections and runs each call as a task of its own.
//!
//! Whenever bytes arrive and nothing goes back within a tick, it sends a ping. So a caller whose own
//! pings are stuck behind a large call on a slow link still hears that the call is getting through.
//! Whole calls and notes get none while anything has lately gone back. A caller that waits long pings.

use std::collections::HashMap;
use std::io;
use std::mem::replace;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::Handler;
use crate::frame::{CALLS_MAX, CallId, Frame, Inbox, Kind, violation};
use crate::greetings::Greetings;
use crate::link::Outcome;
use crate::network::Shared;
use crate::outbox::Outbox;
use crate::stream::{self, Meter, Stream};

/// Three lanes from each of 1,000 nodes, with room to spare.
const CONNECTIONS_MAX: usize = 8_192;
const GREETING_WAIT: Duration = Duration::from_secs(5);
/// Anyone who can reach the port can be refused, so refusals must not flood the log.
const REFUSAL_LOG_GAP: Duration = Duration::from_secs(10);

/// Serves until dropped, which drops every connection and handler too.
pub async fn serve(listener: TcpListener, shared: Arc<Shared>, handler: Arc<dyn Handler>) {
    let (mut greetings, mut connections) = (Greetings::new(), JoinSet::new());
    let mut log_from = Instant::now();
    loop {
        let has_room = greetings.has_room() && connections.len() < CONNECTIONS_MAX;
        let (from, error) = tokio::select! {
            accepted = listener.accept(), if has_room => {
                match accepted {
                    Ok((socket, from)) => {
                        greetings.begin(greet(socket, shared.clone()).map(move |it| (from, it)));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a peer");
                        sleep(shared.timing.silence).await;
                    }
                }
                continue;
            }
            greeted = greetings.next() => match greeted {
                None => continue,
                Some((from, Ok((stream, meter)))) => {
                    let served = serve_connection(stream, meter, shared.clone(), handler.clone());
                    connections.spawn(served.map(move |result| (from, result)));
                    continue;
                }
                Some((from, Err(error))) => (from, error),
            },
            Some(ended) = connections.join_next() => match ended {
                Ok((from, Err(error))) => (from, error),
                _ => continue,
            },
        };
        if error.kind() == io::ErrorKind::InvalidData && Instant::now() >= log_from {
            tracing::warn!(%from, %error, "refused a connection to the peer port");
            log_from = Instant::now() + REFUSAL_LOG_GAP;
        }
    }
}

async fn greet(socket: TcpStream, shared: Arc<Shared>) -> io::Result<(Stream, Arc<Meter>)> {
    let meter = Arc::<Meter>::default();
    let accepted = stream::accept(socket, shared.keys.as_ref(), meter.clone());
    Ok((timeout(GREETING_WAIT, accepted).await??, meter))
}

async fn serve_connection(
    stream: Stream,
    meter: Arc<Meter>,
    shared: Arc<Shared>,
    handler: Arc<dyn Handler>,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let (outbox, running, reads_at_message, reads_at_other) = Default::default();
    let session =
        Arc::new(Session { handler, outbox, running, meter, reads_at_message, reads_at_other });
    let _abort = AbortCalls(&session);
    tokio::select! {
        biased;
        result = session.read_calls(reader) => result,
        error = session.outbox.write_to(writer) => Err(error),
        () = session.acknowledge(&shared) => Ok(()),
    }
}

struct Session {
    handler: Arc<dyn Handler>,
    outbox: Outbox,
    running: Mutex<HashMap<CallId, AbortHandle>>,
    meter: Arc<Meter>,
    /// The meter's count of reads when the last call or note was whole.
    reads_at_message: AtomicU64,
    /// Likewise for the last frame of any other kind.
    reads_at_other: AtomicU64,
}

struct AbortCalls<'a>(&'a Session);

impl Drop for AbortCalls<'_> {
    fn drop(&mut self) {
        let running = std::mem::take(&mut *self.0.running.lock());
        running.values().for_each(AbortHandle::abort);
    }
}

impl Session {
    async fn read_calls(self: &Arc<Self>, mut reader: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut inbox = Inbox::default();
        loop {
            let frame = inbox.read(&mut reader).await?;
            let is_message = matches!(frame.kind, Kind::Call | Kind::Note);
            let mark = if is_message { &self.reads_at_message } else { &self.reads_at_other };
            mark.store(self.meter.reads.load(Relaxed), Relaxed);
            match frame.kind {
                Kind::Call => self.start(frame)?,
                Kind::Note => self.handler.hear(frame.head, frame.body),
                Kind::Cancel => self.cancel(frame.id),
                Kind::Ping | Kind::Part => {}
                Kind::Answer | Kind::Failure => return Err(violation("an answer from a caller")),
            }
        }
    }

    /// Acknowledges bytes. Returns when the caller should long since have closed an idle connection.
    async fn acknowledge(&self, shared: &Shared) {
        let (meter, timing) = (&*self.meter, shared.timing);
        let mut idle = pin!(sleep(2 * timing.idle));
        // Set only while a ping is owed. An answer usually goes first, and then no timer wakes the thread.
        let mut ping_due = pin!(None::<Sleep>);
        let (mut reads, mut writes, mut trusted_until) = (0, 0, Instant::now());
        let mut is_trusted = false;
        loop {
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(ping_due.as_mut().as_pin_mut()) => {
                    ping_due.set(None);
                    self.outbox.ping();
                    continue;
                }
                () = meter.moved.notified() => {}
                () = &mut idle => return,
            }
            let now = Instant::now();
            // The greeting does not count, since the caller does not take it for a frame.
            if replace(&mut writes, meter.writes.load(Relaxed)) != writes && reads > 0 {
                trusted_until = now + timing.trust();
            }
            if replace(&mut reads, meter.reads.load(Relaxed)) != reads {
                idle.as_mut().reset(now + 2 * timing.idle);
                is_trusted = now < trusted_until;
            }
            let acknowledged = meter.reads_at_write.load(Relaxed);
            let are_whole_messages = self.reads_at_message.load(Relaxed) == reads
                && self.reads_at_other.load(Relaxed) <= acknowledged;
            if reads == acknowledged || (are_whole_messages && is_trusted) {
                ping_due.set(None);
            } else if ping_due.is_none() {
                ping_due.set(Some(shared.next_tick()));
            }
        }
    }

    fn start(self: &Arc<Self>, Frame { id, head, body, .. }: Frame) -> io::Result<()> {
        let mut running = self.running.lock();
        if running.len() >= CALLS_MAX || running.contains_key(&id) {
            return Err(violation("too many calls, or a repeated one"));
        }
        let session = self.clone();
        let task = tokio::spawn(async move {
            let frame = match handle(&*session.handler, head, body).await {
                Ok(answer) => Frame::new(Kind::Answer, id, answer),
                Err(cause) => Frame::new(Kind::Failure, id, cause.into()),
            };
            let mut running = session.running.lock();
            if running.remove(&id).is_some() {
                session.outbox.push(frame);
            }
        });
        running.insert(id, task.abort_handle());
        Ok(())
    }

    fn cancel(&self, id: CallId) {
        let task = self.running.lock().remove(&id);
        match task {
            Some(task) => task.abort(),
            None => drop(self.outbox.withdraw(id)),
        }
    }
}

/// Runs one call, from a peer or from this node.
pub async fn handle(handler: &dyn Handler, head: Bytes, body: Bytes) -> Outcome {
    let handled = AssertUnwindSafe(handler.handle(head, body)).catch_unwind().await;
    handled.map_err(|_| "its handler panicked".into())
}
