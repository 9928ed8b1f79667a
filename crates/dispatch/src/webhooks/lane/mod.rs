//! The alarm lane: each endpoint's second cursor, over the ledger of alarms.
//!
//! It needs neither slices nor triage, and judges an entry by the facts in it. So an endpoint gets the
//! same alarms whatever its lag. The two lanes share only a [`Gate`]. `journal/alarm-lane.md` has the reasons.
//!
//! The feed has copies of the ledger's alerts, which the other lane leaves out. An endpoint that was
//! behind at the upgrade from 0.6.1 still gets that release's alarms there.

mod outbox;
pub mod own;
mod queues;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Alarms, Slice};
use convoy_service::{Result, Service};
use convoy_triage::Assessment;
use convoy_triage::ledger::AlarmEntry;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, sleep_until};

pub use self::outbox::{Due, Outbox, Post, Progress, Reading};
use super::send::Failure;
use crate::alarms::{self, Numbered, Reach};
use crate::ledger::Found;

const READ_RETRY_GAP: Duration = Duration::from_millis(200);

/// A permit for each message that an endpoint may have in flight. It is held for one attempt, and given
/// out in turn, so an alarm waits for no more than the attempts that are under way.
pub type Gate = Semaphore;

/// Whether the latest of an alert's alarms may be a button, and not a state such as an open door.
fn has_press(alert: &Assessment) -> bool {
    latest_alarms(alert).has_press()
}

fn latest_alarms(alert: &Assessment) -> Alarms {
    alert.presses().and_then(|it| it.listed.last().map(|press| press.alarms)).unwrap_or_default()
}

/// Whether a page that was read from this cursor lacks entries.
pub fn has_gap(page: &Found<Numbered>, after: u64) -> bool {
    page.expired > after || !page.losses.is_empty()
}

/// Repeats a read of the ledger until it succeeds.
pub async fn insist<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> T {
    loop {
        match read().await {
            Ok(found) => return found,
            Err(error) => tracing::debug!(%error, "cannot read the ledger of alarms"),
        }
        sleep(READ_RETRY_GAP).await;
    }
}

/// Gives `owe` each open alert once, with the slice in which it is released. `owe` refuses them if a lane has
/// gone past their read, since it may have judged an end. The recent ones do not wait for an object store.
pub async fn restate(service: &dyn Service, owe: impl Fn(&Found<Numbered>, Slice) -> bool) {
    let mut owed = BTreeSet::new();
    for reach in [Reach::Recent, Reach::All] {
        let read = || async { tokio::try_join!(alarms::open(service, reach), service.published()) };
        loop {
            let (mut open, published) = insist(read).await;
            open.entries.retain(|(number, _)| !owed.contains(number));
            if open.entries.is_empty() || owe(&open, published + 1) {
                owed.extend(open.entries.iter().map(|it| it.0));
                break;
            }
        }
    }
}

pub struct Lane {
    outbox: Mutex<Outbox>,
    changed: watch::Sender<()>,
}

impl Lane {
    pub fn new(progress: Progress, owed_max: usize) -> Self {
        Self { outbox: Outbox::new(progress, owed_max).into(), changed: watch::Sender::new(()) }
    }

    pub fn look<T>(&self, look: impl FnOnce(&Outbox) -> T) -> T {
        look(&self.outbox.lock())
    }

    pub fn edit<T>(&self, edit: impl FnOnce(&mut Outbox) -> T) -> T {
        let outcome = edit(&mut self.outbox.lock());
        self.changed.send_replace(());
        outcome
    }

    /// Takes the endpoint's entries from a page that was read from a cursor. See [`Outbox::take`].
    pub fn take(
        &self,
        (from, page): (u64, &Found<Numbered>),
        is_own: impl Fn(&AlarmEntry) -> bool,
        judge: impl FnMut(Due, &AlarmEntry, Reading) -> bool,
        write: impl Fn(Due, &AlarmEntry) -> Option<Post>,
    ) {
        let entries = Vec::from_iter(page.entries.iter().filter(|it| is_own(&it.1)));
        self.edit(|outbox| {
            let before = outbox.after();
            outbox.take([from, page.through], &entries, judge, write);
            // Each cursor comes to a gap, and the last one counts it.
            if has_gap(page, from) && outbox.after() > before {
                outbox.note_loss();
            }
        });
    }

    /// Moves the cursors over entries that are all another endpoint's. Returns `false` if it is behind them.
    pub fn pass(&self, [from, through]: [u64; 2]) -> bool {
        let mut outbox = self.outbox.lock();
        outbox.take([from, through], &[], |_, _, _| false, |_, _| None);
        outbox.head() >= through
    }

    pub async fn until(&self, holds: impl Fn(&Outbox) -> bool) {
        self.until_some(|it| holds(it).then_some(())).await
    }

    pub async fn until_some<T>(&self, find: impl Fn(&Outbox) -> Option<T>) -> T {
        let mut changed = self.changed.subscribe();
        loop {
            if let Some(found) = self.look(&find) {
                return found;
            }
            changed.changed().await.expect("the lane has the sender");
        }
    }

    /// Reads the entries that a predecessor has left owed. New ones do not wait for that, since old
    /// ones may be in a store that does not answer.
    pub async fn recall(
        &self,
        service: &dyn Service,
        write: impl Fn(Due, &AlarmEntry) -> Option<Post>,
    ) {
        while let Some(first) = self.look(Outbox::first_unread) {
            let page = insist(|| alarms::read(service, first - 1)).await;
            self.edit(|it| it.recall(&page.entries, page.through.max(first), &write));
        }
    }

    /// Sends whatever is owed. `post` makes one attempt, and is told whether it is a retry.
    pub async fn send<F: Future<Output = std::result::Result<(), Failure>>>(
        &self,
        gate: &Gate,
        post: impl Fn(Arc<Post>, bool) -> F,
    ) -> Infallible {
        let (mut changed, mut in_flight) = (self.changed.subscribe(), FuturesUnordered::new());
        loop {
            let next_at = self.look(Outbox::next_at);
            let turn = async {
                sleep_until(next_at?).await;
                gate.acquire().await.ok()
            };
            // The message is chosen once the turn has come. An urgent press also takes over the turn of
            // an attempt that has ended, or it would wait for the other lane's next one too.
            let (permit, only_urgent) = tokio::select! {
                biased;
                Some((permit, number, outcome)) = in_flight.next() => {
                    self.edit(|it| it.settle(number, outcome));
                    changed.mark_unchanged();
                    (permit, true)
                }
                Some(permit) = turn => (permit, false),
                _ = changed.changed() => continue,
            };
            let started = self.outbox.lock().start(only_urgent);
            if let Some((number, message)) = started {
                let attempt = post(message, self.look(|it| it.has_failed(number)));
                in_flight.push(async move { (permit, number, attempt.await) });
            }
        }
    }
}
