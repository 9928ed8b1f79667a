//! Merges callers' fixes into one batch for each shard, and shares out the verdicts.
//!
//! One task takes all the batches at once, as a *wave*. A caller is woken once, when the last of
//! its shards has answered. The gateways' admission windows bound what waits here.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use convoy_core::FixBatch;
use convoy_service::Ticket;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::codec::Verdicts;
use crate::rpc::Result;

/// What became of the fixes for one shard.
pub type Outcome = Result<Verdicts>;

/// As [`Ticket::token`] gives it.
pub type TokenHash = Option<u64>;

/// So many consecutive rows of one token.
pub type Run = (TokenHash, usize);

/// Some of a caller's fixes.
#[derive(Default)]
pub struct Part {
    pub shard: usize,
    pub fixes: FixBatch,
    /// Kept until the shard has answered.
    pub ticket: Option<Arc<Ticket>>,
    /// Whose the fixes are, if another node has sent them.
    pub runs: Vec<Run>,
}

/// Answers when the last batch drops it.
struct Caller {
    outcomes: Mutex<Vec<(usize, Outcome)>>,
    answer: Option<oneshot::Sender<Vec<(usize, Outcome)>>>,
}

impl Drop for Caller {
    fn drop(&mut self) {
        let outcomes = std::mem::take(self.outcomes.get_mut());
        self.answer.take().map(|answer| answer.send(outcomes));
    }
}

/// The parts for one shard. It has at least one.
#[derive(Default)]
pub struct Batch(Vec<(Part, Arc<Caller>)>);

impl Batch {
    pub fn shard(&self) -> usize {
        self.0[0].0.shard
    }

    pub fn parts(&self) -> impl Iterator<Item = &FixBatch> {
        self.0.iter().map(|(part, _)| &part.fixes)
    }

    pub fn runs(&self) -> Vec<Run> {
        let mut runs = Vec::<Run>::new();
        for (Part { fixes, ticket, runs: told, .. }, _) in &self.0 {
            let own = [(ticket.as_ref().and_then(|it| it.token()), fixes.len())];
            for &(token, rows) in if told.is_empty() { &own[..] } else { told } {
                match runs.last_mut() {
                    Some(last) if last.0 == token => last.1 += rows,
                    _ => runs.push((token, rows)),
                }
            }
        }
        runs
    }

    pub fn bytes(&self) -> usize {
        self.parts().map(|fixes| fixes.as_bytes().len()).sum()
    }

    pub fn write_to(&self, bytes: &mut Vec<u8>) {
        self.parts().for_each(|fixes| bytes.extend_from_slice(fixes.as_bytes()));
    }

    /// Its rows in one piece. A lone part's are not copied.
    pub fn joined(&self) -> Cow<'_, FixBatch> {
        if let [(part, _)] = &self.0[..] {
            return Cow::Borrowed(&part.fixes);
        }
        let mut joined = FixBatch::default();
        joined.reserve(self.bytes());
        self.parts().for_each(|fixes| joined.append(fixes));
        Cow::Owned(joined)
    }

    /// What its leader gets, if that is this node.
    pub fn to_part(&self) -> Part {
        let fixes = self.joined().into_owned();
        Part { shard: self.shard(), fixes, ticket: None, runs: self.runs() }
    }

    /// Whether some part is another node's. Only a node's own clients hold its tickets.
    pub fn has_come_by_call(&self) -> bool {
        self.0.iter().any(|(part, _)| part.ticket.is_none())
    }

    pub fn answer(self, outcome: &Outcome) {
        let mut start = 0;
        for (part, caller) in self.0 {
            let rows = start..start + part.fixes.len();
            start = rows.end;
            let share = outcome.as_ref().map(|verdicts| Verdicts(verdicts.0[rows].to_vec()));
            caller.outcomes.lock().push((part.shard, share.map_err(Clone::clone)));
        }
    }
}

#[derive(Default)]
pub struct Wave {
    pub batches: BTreeMap<usize, Batch>,
    pub callers: usize,
    pub is_urgent: bool,
    /// Whether its first caller was to wait for others.
    pub has_waited: bool,
    due: Option<Instant>,
}

impl Wave {
    pub fn fixes(&self) -> usize {
        self.batches.values().flat_map(Batch::parts).map(FixBatch::len).sum()
    }
}

#[derive(Default)]
pub struct Queue {
    next: Mutex<Wave>,
    due_sooner: Notify,
}

impl Queue {
    /// Queues the parts for a wave that leaves by `due`, or at once if that is `None`. Their outcomes
    /// come in any order, and some are missing if the node stops.
    pub fn push(
        &self,
        parts: Vec<Part>,
        due: Option<Instant>,
    ) -> impl Future<Output = Vec<(usize, Outcome)>> + use<> {
        let (answer, outcomes) = oneshot::channel();
        let caller = Arc::new(Caller { outcomes: Mutex::default(), answer: Some(answer) });
        let mut wave = self.next.lock();
        for part in parts {
            wave.batches.entry(part.shard).or_default().0.push((part, caller.clone()));
        }
        wave.callers += 1;
        wave.is_urgent |= due.is_none();
        wave.has_waited |= wave.callers == 1 && due > Some(Instant::now());
        let due = due.unwrap_or_else(Instant::now);
        if wave.due.is_none_or(|known| due < known) {
            wave.due = Some(due);
            self.due_sooner.notify_one();
        }
        async { outcomes.await.unwrap_or_default() }
    }

    /// Takes each wave when it is due, without the parts of callers that have gone. Runs the work
    /// that `start` makes of it, all within this one task.
    pub async fn run<F: Future<Output = ()>>(&self, mut start: impl FnMut(Wave) -> Vec<F>) {
        let mut under_way = FuturesUnordered::new();
        loop {
            let due = self.next.lock().due;
            // A timer would round up to the next millisecond.
            if due.is_some_and(|due| due <= Instant::now()) {
                let mut wave = std::mem::take(&mut *self.next.lock());
                wave.batches.retain(|_, Batch(parts)| {
                    parts.retain(|(_, it)| it.answer.as_ref().is_some_and(|it| !it.is_closed()));
                    !parts.is_empty()
                });
                under_way.extend(start(wave));
                continue;
            }
            tokio::select! {
                biased;
                Some(()) = under_way.next() => {}
                () = self.due_sooner.notified() => {}
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
        }
    }
}
