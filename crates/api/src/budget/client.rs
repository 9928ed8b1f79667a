//! Whether a connection is waiting for its client, and for how long it has seen no progress.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::socket::Wire;

/// Less than this is no progress, so a client cannot keep its share by a trickle.
const PROGRESS_BYTES: usize = 64 << 10;
/// How long a dropped idle connection stays open for a request that is on its way. It is about a
/// round trip, and no more, since a new connection waits for the place.
const LINGER_TIME: Duration = Duration::from_millis(100);

tokio::task_local! {
    static CURRENT: Arc<Client>;
}

/// The other end of one connection.
#[derive(Default)]
pub struct Client {
    state: Mutex<State>,
    dropped: CancellationToken,
    input_ended: CancellationToken,
}

#[derive(Default)]
struct State {
    wire: Weak<Mutex<Wire>>,
    /// The connection has had a request.
    is_used: bool,
    /// A request has begun, and its answer is not whole yet.
    has_request: bool,
    /// The latest request brings positions.
    is_upload: bool,
    /// A stream of positions has taken the connection over.
    is_stream: bool,
    /// The node is working on a request, and needs nothing more from the client.
    is_served: bool,
    /// The socket takes no more of an answer.
    is_blocked: bool,
    /// The client has been dropped, and its connection only lasts until it has been answered.
    is_hurried: bool,
    waiting_since: Option<Instant>,
    /// Earlier waits, and the bytes moved, since the last progress.
    waited: Duration,
    moved_bytes: usize,
    /// Bytes read that no request has taken yet, such as those of unfinished headers.
    buffered_bytes: usize,
    /// Refused bodies whose rest is being read.
    discards: usize,
}

impl State {
    fn update_wait(&mut self) {
        match (self.is_blocked || !self.is_served, self.waiting_since) {
            (true, None) => self.waiting_since = Some(Instant::now()),
            (false, Some(since)) => {
                (self.waited, self.waiting_since) = (self.waited + since.elapsed(), None);
            }
            _ => {}
        }
    }

    fn note_progress(&mut self) {
        (self.waited, self.moved_bytes, self.waiting_since) = (Duration::ZERO, 0, None);
    }

    fn note_moved(&mut self, bytes: usize) {
        self.moved_bytes += bytes;
        if self.moved_bytes >= PROGRESS_BYTES {
            self.note_progress();
        }
    }
}

impl Client {
    /// The client whose connection this task serves.
    pub fn current() -> Option<Arc<Self>> {
        CURRENT.try_with(Arc::clone).ok()
    }

    /// Runs a connection until it ends, or until its client is dropped.
    pub async fn attend(self: Arc<Self>, connection: impl Future<Output = ()>) {
        self.change(|_| {});
        let cut_off = async {
            self.dropped().await;
            // The connection must see it first, even if it came amid the connection's turn.
            yield_now().await;
            while self.change(|state| state.is_hurried) && self.is_owed_statuses() {
                sleep(LINGER_TIME).await;
            }
            if self.is_idle() {
                sleep(LINGER_TIME).await;
            }
        };
        tokio::select! {
            biased;
            () = CURRENT.scope(self.clone(), connection) => {}
            () = cut_off => {}
        }
    }

    pub async fn dropped(&self) {
        self.dropped.cancelled().await;
    }

    /// Whether all the client's answers have been written.
    pub fn is_idle(&self) -> bool {
        self.change(|state| !state.has_request && !state.is_blocked)
    }

    /// Keeps a dropped client's connection while it is owed statuses. From now on no write waits.
    pub fn hurry(&self) {
        let wire = self.change(|state| {
            state.is_hurried = true;
            state.wire.upgrade()
        });
        wire.iter().for_each(|wire| wire.lock().stop_waiting());
    }

    /// Waits for `work`, but not once this task's client has been dropped.
    pub async fn unless_dropped<T>(work: impl Future<Output = T>) -> Option<T> {
        Self::unless(|client| &client.dropped, work).await
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        state.update_wait();
        result
    }

    pub fn note_request(&self, is_upload: bool) {
        self.change(|state| {
            (state.is_used, state.is_upload) = (true, is_upload);
            state.note_progress();
            (state.has_request, state.is_served, state.buffered_bytes) = (true, true, 0);
        });
    }

    pub fn note_stream(&self) {
        self.state.lock().is_stream = true;
    }

    /// The node has got a piece of the request's body, or must wait for one.
    pub fn note_body(&self, has_come: bool) {
        self.change(|state| (state.is_served, state.buffered_bytes) = (has_come, 0));
    }

    /// A stream's ping or pong of this length has been taken. Amid a message, that is no progress.
    pub fn note_keepalive(&self, bytes: usize) {
        self.change(|state| {
            state.buffered_bytes = state.buffered_bytes.saturating_sub(bytes);
            if state.buffered_bytes == 0 {
                state.note_progress();
            }
        });
    }

    /// Whether the client has sent positions, and their answer has not all been written.
    pub fn is_owed_statuses(&self) -> bool {
        let state = self.state.lock();
        state.is_upload && (state.has_request || state.is_blocked)
    }

    pub fn note_input_ended(&self) {
        self.input_ended.cancel();
    }

    /// Waits for `work`, but not once this task's client has shut its sending side.
    pub async fn unless_input_ends<T>(work: impl Future<Output = T>) -> Option<T> {
        Self::unless(|client| &client.input_ended, work).await
    }

    async fn unless<T>(
        event: impl FnOnce(&Self) -> &CancellationToken,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let Some(client) = Self::current() else { return Some(work.await) };
        tokio::select! {
            biased;
            done = work => Some(done),
            () = event(&client).cancelled() => None,
        }
    }

    /// The whole answer is on its way.
    pub fn note_answered(&self) {
        self.change(|state| (state.has_request, state.is_served) = (false, false));
    }

    /// Runs `discard`, which reads the rest of a refused body.
    pub fn discarding(self: Arc<Self>, discard: impl Future) -> impl Future<Output = ()> {
        self.change(|state| state.discards += 1);
        async move {
            discard.await;
            self.change(|state| state.discards -= 1);
        }
    }

    /// While so, the bytes that count as buffered may include a body's that are already gone.
    pub(super) fn is_discarding(&self) -> bool {
        self.state.lock().discards > 0
    }

    /// A piece of a body has come that the node has no use for.
    pub fn note_discarded(&self) {
        self.change(|state| state.buffered_bytes = 0);
    }

    /// Gives the bytes that wait in the connection's buffers.
    pub(super) fn note_read(&self, bytes: usize) -> usize {
        self.change(|state| {
            state.note_moved(bytes);
            state.buffered_bytes += bytes;
            state.buffered_bytes
        })
    }

    /// `None` is a write that has to wait.
    pub(super) fn note_written(&self, bytes: Option<usize>) {
        self.change(|state| {
            state.is_blocked = bytes.is_none();
            state.note_moved(bytes.unwrap_or(0));
        });
    }

    /// How long the node has waited for progress. `None` while the client waits for the node.
    pub(super) fn stall(&self, now: Instant) -> Option<Duration> {
        let state = self.state.lock();
        state.waiting_since.map(|since| state.waited + (now - since))
    }

    /// Whether its first request has yet to come.
    pub(super) fn is_new(&self) -> bool {
        !self.state.lock().is_used
    }

    pub(super) fn is_sender(&self) -> bool {
        self.state.lock().is_upload
    }

    pub(super) fn is_stream(&self) -> bool {
        self.state.lock().is_stream
    }

    pub(super) fn note_connected(&self, wire: Weak<Mutex<Wire>>) {
        self.state.lock().wire = wire;
    }

    /// Ends the stall, and says so, if the client has sent bytes that the node has yet to get to.
    /// An overloaded node is slow to read, which by the clock alone looks like a silent client.
    pub(super) fn excuse(&self) -> bool {
        let wire = self.change(|state| state.wire.upgrade().filter(|_| !state.is_blocked));
        let is_excused = !self.is_dropped() && wire.is_some_and(|wire| wire.lock().has_input());
        if is_excused {
            self.change(State::note_progress);
        }
        is_excused
    }

    pub(super) fn disconnect(&self) {
        self.dropped.cancel();
    }

    pub fn is_dropped(&self) -> bool {
        self.dropped.is_cancelled()
    }
}
