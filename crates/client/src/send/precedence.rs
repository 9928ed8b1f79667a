//! Lets the batches that were set aside go first, the oldest ahead, once the cluster takes them.
//!
//! They have the least time left, and newer ones would share a slow link with them. While they are
//! refused they take turns instead, so that none that the cluster would take waits for the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_core::Millis;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

#[derive(Default)]
struct State {
    batches: usize,
    /// Whether the latest repeat of one of them was saved.
    are_taken: bool,
}

/// The batches that were set aside and are ready to be repeated, each with a ticket.
#[derive(Default)]
struct Line {
    tickets: u64,
    by_ticket: BTreeMap<u64, Arc<Notify>>,
    by_age: BTreeSet<(Millis, u64)>,
    called: Option<u64>,
    /// Whether the latest repeat settled any fix.
    is_moving: bool,
}

impl Line {
    fn call_next(&mut self) {
        self.called = match self.is_moving {
            true => self.by_age.first().map(|&(_, ticket)| ticket),
            false => self.by_ticket.keys().next().copied(),
        };
        if let Some(ticket) = self.called {
            self.by_ticket[&ticket].notify_one();
        }
    }
}

#[derive(Default)]
pub struct Precedence {
    state: watch::Sender<State>,
    line: Mutex<Line>,
}

/// Counts a batch as set aside, until it is dropped.
pub struct Aside<'a>(&'a Precedence);

/// A place in the line, until it is dropped.
pub struct Ticket<'a> {
    line: &'a Mutex<Line>,
    oldest_ms: Millis,
    number: u64,
}

impl Precedence {
    pub fn set_aside(&self) -> Aside<'_> {
        self.state.send_modify(|it| (it.batches, it.are_taken) = (it.batches + 1, false));
        Aside(self)
    }

    /// Waits until a new batch may start.
    pub async fn give_way(&self) {
        self.state.subscribe().wait_for(|it| it.batches == 0 || !it.are_taken).await.ok();
    }

    /// Waits until a batch that was set aside, with a fix so old, is the next to be repeated.
    pub async fn turn(&self, oldest_ms: Millis) -> Ticket<'_> {
        let call = Arc::<Notify>::default();
        let ticket = {
            let mut line = self.line.lock();
            line.tickets += 1;
            let number = line.tickets;
            line.by_ticket.insert(number, call.clone());
            line.by_age.insert((oldest_ms, number));
            if line.called.is_none() {
                line.call_next();
            }
            Ticket { line: &self.line, oldest_ms, number }
        };
        call.notified().await;
        ticket
    }
}

impl Aside<'_> {
    /// Takes note of how many of the fixes that were sent are now saved, or settled in any way.
    pub fn repeated(&self, sent: usize, saved: usize, settled: usize) {
        self.0.line.lock().is_moving = settled > 0;
        self.0.state.send_modify(|it| it.are_taken = saved == sent);
    }
}

impl Drop for Aside<'_> {
    fn drop(&mut self) {
        self.0.state.send_modify(|it| it.batches -= 1);
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut line = self.line.lock();
        line.by_ticket.remove(&self.number);
        line.by_age.remove(&(self.oldest_ms, self.number));
        if line.called == Some(self.number) {
            line.call_next();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    /// The order in which batches of these ages are repeated, after a repeat that settled so many.
    async fn order(ages: [Millis; 3], settled: usize) -> Vec<Millis> {
        let (precedence, order) = (Precedence::default(), Mutex::new(Vec::new()));
        let first = precedence.turn(9).await;
        assert!(precedence.turn(0).now_or_never().is_none(), "one that leaves blocks nobody");
        let repeat = async |age| {
            let _ticket = precedence.turn(age).await;
            order.lock().push(age);
        };
        let answer = async {
            precedence.set_aside().repeated(1, 0, settled);
            drop(first);
        };
        futures::join!(join_all(ages.map(repeat)), answer);
        order.into_inner()
    }

    #[tokio::test]
    async fn the_refused_take_turns_and_the_oldest_go_first_once_any_is_settled() {
        assert_eq!(order([3, 1, 2], 0).await, [3, 1, 2]);
        assert_eq!(order([3, 1, 2], 1).await, [1, 2, 3]);
    }
}
