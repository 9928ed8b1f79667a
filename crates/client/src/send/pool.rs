//! Which rows go next: those with the nearest close that can still be met, and hopeless ones last.
//!
//! Rows that were answered `retry` have the nearest closes of all, and would take the link from rows
//! that can be saved. So they wait behind a circuit breaker, one for each cause and shard. A few of
//! them at a time ask whether the cause has passed, and each that is settled lets many more go.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use convoy_core::{Fix, Slice};
use convoy_service::Code;
use tokio::time::Instant;

use super::dealer::{Claim, Dealer, Lane};
use super::queue::{Claims, Queue, Room, Rows};

const PROBE_ROWS: usize = 8;
/// How many refused rows may follow each of a frame that has been settled whole.
const GROWTH: usize = 16;
/// Between probes. It doubles with each that fails.
const PAUSE: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_millis(500);
/// Rows that are dated further ahead share a place in the order, as do all hopeless ones.
const SLICES_AHEAD: Slice = 64;

/// The slices as a frame will find them when it arrives.
#[derive(Clone, Copy, PartialEq)]
pub struct Calendar {
    pub slice_ms: i64,
    /// The first that has not closed.
    pub open: Slice,
}

impl Calendar {
    /// For nodes that tell no time: every row is in one open slice.
    pub const UNKNOWN: Self = Self { slice_ms: i64::MAX, open: 0 };

    fn slice_of(self, fix: &Fix) -> Slice {
        (fix.time_ms / self.slice_ms).clamp(self.open - 1, self.open + SLICES_AHEAD)
    }
}

/// What refused rows have in common that will be taken, or refused again, together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cause {
    code: Code,
    shard: u32,
    /// A cluster with no room for a vehicle still keeps its late rows, which says nothing of the rest.
    is_hopeless: bool,
}

struct Breaker {
    queue: Queue,
    /// How many rows may go.
    credit: usize,
    frames_under_way: usize,
    probe_at: Instant,
    pause: Duration,
    /// The connection that refused last. Another gets the next probe, since the fault may be its node's.
    refuser: u64,
}

impl Breaker {
    fn allowance(&self, taker: Taker, now: Instant) -> usize {
        let is_other = self.refuser != taker.connection || taker.is_alone;
        let may_probe = is_other && self.frames_under_way == 0 && now >= self.probe_at;
        self.credit.max(if may_probe { PROBE_ROWS } else { 0 })
    }
}

/// A connection that has room for a frame.
#[derive(Clone, Copy)]
pub struct Taker<'a> {
    pub connection: u64,
    /// No other connection is in use.
    pub is_alone: bool,
    /// Whether it may have rows that were never refused.
    pub takes_new: bool,
    pub room: Room,
    pub calendar: Calendar,
    pub claims: Claims<'a>,
}

#[derive(Default)]
pub struct Pool {
    /// They are dealt only once a connection is in use, when something is known of the leaders.
    undealt: Vec<Rows>,
    /// While the link keeps up they leave as they are. No lane here is empty.
    unsorted: BTreeMap<Lane, Vec<Rows>>,
    sorted: Queue,
    breakers: BTreeMap<Cause, Breaker>,
}

impl Pool {
    pub fn add(&mut self, rows: Rows) {
        self.undealt.push(rows);
    }

    pub fn has_undealt(&self) -> bool {
        !self.undealt.is_empty()
    }

    pub fn deal(&mut self, dealer: &Dealer) {
        for (lane, rows) in dealer.deal(std::mem::take(&mut self.undealt)) {
            self.unsorted.entry(lane).or_default().push(rows);
        }
    }

    /// The lanes of the rows that are dealt, and not behind a breaker.
    pub fn lanes(&self) -> BTreeSet<Lane> {
        self.unsorted.keys().copied().chain(self.sorted.lanes()).collect()
    }

    /// The rows for a frame, with the cause for which they were refused before.
    pub fn take(&mut self, taker: Taker, now: Instant) -> Option<(Rows, Option<Cause>)> {
        let (room, open, claims) = (taker.room, taker.calendar.open, taker.claims);
        let rank = |queue: &Queue| queue.next(open, claims).map(|(slice, _)| (slice < open, slice));
        let mut repeat = None;
        for (cause, breaker) in &mut self.breakers {
            if !cause.is_hopeless {
                breaker.queue.hand_over(open, &mut self.sorted);
            }
            if breaker.allowance(taker, now) > 0 {
                let own = rank(&breaker.queue).map(|rank| (rank, *cause));
                repeat = repeat.into_iter().chain(own).min();
            }
        }
        self.breakers.retain(|_, it| !it.queue.is_empty() || it.frames_under_way > 0);
        if taker.takes_new {
            if self.sorted.is_empty() && repeat.is_none() {
                let mut free = self.unsorted.iter().filter(|it| claims(*it.0) != Claim::Attended);
                let (&lane, batches) = free.next()?;
                let is_only_batch = batches.len() == 1 && free.next().is_none();
                if is_only_batch && batches[0].fit_beside(&Rows::default(), room) {
                    return Some((self.unsorted.remove(&lane)?.pop()?, None));
                }
            }
            for (lane, batches) in std::mem::take(&mut self.unsorted) {
                for row in batches.iter().flat_map(Rows::iter) {
                    self.sorted.push((taker.calendar.slice_of(&row.1), lane), row);
                }
            }
            if rank(&self.sorted).is_some_and(|new| repeat.is_none_or(|(old, _)| new < old)) {
                return Some((self.sorted.take(open, claims, room), None));
            }
        }
        let (_, cause) = repeat?;
        let breaker = self.breakers.get_mut(&cause)?;
        let room = Room { rows: room.rows.min(breaker.allowance(taker, now)), ..room };
        let rows = breaker.queue.take(open, claims, room);
        breaker.credit = breaker.credit.saturating_sub(rows.len());
        breaker.frames_under_way += 1;
        Some((rows, Some(cause)))
    }

    /// Removes some of the rows that are least likely to raise an alert: the hopeless, or else the refused.
    pub fn shed(&mut self, open: Slice) -> Option<Rows> {
        let mut of_refused =
            |slice| self.breakers.values_mut().find_map(|it| it.queue.take_before(slice));
        of_refused(open)
            .or_else(|| self.sorted.take_before(open))
            .or_else(|| of_refused(Slice::MAX))
    }

    /// Keeps a row that a connection has answered `retry`.
    pub fn hold(
        &mut self,
        row: (&[u8], Fix, u64),
        (code, shard): (Code, u32),
        (refuser, calendar): (u64, Calendar),
        now: Instant,
    ) {
        let slice = calendar.slice_of(&row.1);
        let cause = Cause { code, shard, is_hopeless: slice < calendar.open };
        let breaker = self.breakers.entry(cause).or_insert_with(|| Breaker {
            queue: Queue::default(),
            credit: 0,
            frames_under_way: 0,
            probe_at: now + *PAUSE.start(),
            pause: *PAUSE.start(),
            refuser,
        });
        breaker.refuser = refuser;
        breaker.queue.push((slice, None), row);
    }

    /// A frame of so many refused rows has ended, with so many of them settled.
    pub fn repeated(&mut self, cause: Cause, sent: usize, settled: usize, now: Instant) {
        let breaker = self.breakers.get_mut(&cause).expect("it has a frame under way");
        breaker.frames_under_way -= 1;
        (breaker.credit, breaker.pause) = match settled {
            0 => (0, (2 * breaker.pause).min(*PAUSE.end())),
            _ if settled < sent => (settled, *PAUSE.start()),
            _ => (breaker.credit + GROWTH * settled, *PAUSE.start()),
        };
        breaker.probe_at = now + breaker.pause;
    }
}
