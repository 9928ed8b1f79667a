//! How many fixes a gateway takes on at once.
//!
//! One window covers a request from before its body is read until the shards have answered. Its
//! width is what the shards have lately answered in a fixed time. That is far more than a healthy
//! cluster holds, so nothing waits. In an overloaded one, a request goes in only as another comes
//! out. The slowest step thus sets the pace, be it a parser or a shard, with no word between nodes.
//!
//! The excess waits unread, where it costs next to nothing and holds its sender back, and is then
//! refused. [`window`] has the rules, and this module adds the lock, the clock and the waiting.
//! `journal/admission.md` has the reasons and the figures.

mod fair;
mod ration;
#[cfg(test)]
mod tests;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use self::window::{Id, Window};
use crate::{Result, ServiceError};

/// It is longer than an impatient sender's timeout, so the body of one that has given up is not read.
const UNREAD_WAIT_MAX: Duration = Duration::from_millis(1_500);
/// Twice the usual wait in overload, so that little is refused once it has been read.
const READY_WAIT_MAX: Duration = Duration::from_secs(2);

/// Who sends a request. In overload each token has an equal claim, and within it each host.
#[derive(Clone, Copy, Default)]
pub struct Source<'a> {
    /// The token's name; empty on a node that has none.
    pub token: &'a str,
    /// A hash of the sender's address.
    pub host: u64,
}

#[derive(Clone, Copy)]
pub struct Bounds {
    /// The pace that is assumed however little has been answered, as after a quiet time.
    pub fixes_per_s_min: usize,
    /// The most fixes that are held, however much has been.
    pub fixes_max: usize,
}

#[derive(Clone)]
pub struct Admission(Arc<Mutex<State>>);

struct State {
    window: Window,
    waiting: BTreeMap<Id, oneshot::Sender<()>>,
}

/// A request's place in the window, until this is dropped.
pub struct Ticket {
    admission: Admission,
    id: Id,
    token: Option<u64>,
}

/// What stands for a token's name, if there is one.
pub fn token_hash(token: &str) -> Option<u64> {
    (!token.is_empty()).then(|| xxh3_64(token.as_bytes()))
}

impl State {
    /// Wakes those that may go on. Says whether `own` is one of them.
    fn grant(&mut self, own: Option<Id>, now: Instant) -> bool {
        let mut is_granted = false;
        while let Some(id) = self.window.grant(now) {
            is_granted |= own == Some(id);
            self.waiting.remove(&id).map(|waiter| waiter.send(()));
        }
        is_granted
    }
}

impl Admission {
    pub fn new(bounds: Bounds) -> Self {
        let window = Window::new(bounds, Instant::now());
        Self(Arc::new(Mutex::new(State { window, waiting: BTreeMap::new() })))
    }

    /// Whether a request of about so many fixes may go on to [`Self::admit`] while memory is full.
    /// Only [`Ticket::is_light`] says whether its fixes may be saved.
    pub fn spares(&self, source: Source<'_>, fixes: usize) -> bool {
        self.0.lock().window.spares(source.token, fixes, Instant::now())
    }

    /// Waits until a request of about so many fixes may be read.
    pub async fn admit(&self, source: Source<'_>, fixes: usize) -> Result<Ticket> {
        let (id, turn) = self.queue(|window, _| window.arrive(source, fixes));
        let token = token_hash(source.token);
        let ticket = Ticket { admission: self.clone(), id, token };
        self.wait(turn, UNREAD_WAIT_MAX).await.map(|()| ticket)
    }

    pub fn is_idle(&self) -> bool {
        self.0.lock().window.held() == 0
    }

    /// Whether some request waits for room, or detection has asked for a pause.
    pub fn is_crowded(&self) -> bool {
        let state = self.0.lock();
        !state.waiting.is_empty() || state.window.is_paused(Instant::now())
    }

    /// What the shards have lately answered.
    pub fn fixes_per_s(&self) -> usize {
        self.0.lock().window.answered_per_s()
    }

    /// Lets only a trickle go to the shards for so long, or until the next such call. A request whose
    /// close is at hand is not held.
    pub fn pause_for(&self, span: Duration) {
        self.change(|state, now| state.window.pause(now + span, now));
    }

    /// Runs a sender's request. If this is dropped midway, the sender has hung up.
    pub async fn attend<T>(&self, request: impl Future<Output = T>) -> T {
        struct HangUp<'a>(&'a Admission);
        impl Drop for HangUp<'_> {
            fn drop(&mut self) {
                self.0.note_hang_up();
            }
        }
        let hang_up = HangUp(self);
        let answer = request.await;
        std::mem::forget(hang_up);
        answer
    }

    fn note_hang_up(&self) {
        self.change(|state, now| state.window.hang_up(now));
    }

    fn change(&self, change: impl FnOnce(&mut State, Instant)) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        change(&mut state, now);
        state.grant(None, now);
    }

    /// Queues a request, and gives what it must wait for, if anything.
    fn queue(
        &self,
        queue: impl FnOnce(&mut Window, Instant) -> Id,
    ) -> (Id, Option<oneshot::Receiver<()>>) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let id = queue(&mut state.window, now);
        if state.grant(Some(id), now) {
            return (id, None);
        }
        let (waiter, turn) = oneshot::channel();
        state.waiting.insert(id, waiter);
        (id, Some(turn))
    }

    async fn wait(&self, turn: Option<oneshot::Receiver<()>>, wait_max: Duration) -> Result<()> {
        let Some(turn) = turn else { return Ok(()) };
        timeout(wait_max, turn).await.map(drop).map_err(|_| {
            let cause = match self.0.lock().window.is_paused(Instant::now()) {
                true => "detection needs the processors",
                false => "the cluster is saving all that it can",
            };
            ServiceError::Overloaded(cause.into())
        })
    }
}

impl Ticket {
    /// A hash of its token's name, if the node has tokens.
    pub fn token(&self) -> Option<u64> {
        self.token
    }

    /// Corrects the guess at the request's fixes, while it is being read.
    pub fn resize(&self, fixes: usize) {
        self.admission.change(|state, _| state.window.resize(self.id, fixes));
    }

    /// Whether its token sends little enough to be served while memory is full. Ask once it has had
    /// its turn, which counts its fixes.
    pub fn is_light(&self) -> bool {
        self.admission.0.lock().window.is_light(self.id, Instant::now())
    }

    /// Waits until so many fixes may go to the shards. The first of them becomes late after `left`.
    /// Keep the ticket until the shards have answered, even if the sender has gone.
    pub async fn take_turn(&self, fixes: usize, left: Duration) -> Result<()> {
        let (_, turn) = self.admission.queue(|window, now| {
            window.ready(self.id, fixes, left, now);
            self.id
        });
        self.admission.wait(turn, READY_WAIT_MAX).await
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.admission.change(|state, now| {
            state.waiting.remove(&self.id);
            state.window.leave(self.id, now);
        });
    }
}
