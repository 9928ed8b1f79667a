//! The admission window as a state machine: it takes events and the time, and names who may go on.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::fair::{FLOWS, FairQueue, Flow};
use super::ration::Ration;
use super::{Bounds, Source};

/// So much work is in flight. It is over twice the longest batch interval, which thus cannot narrow
/// the window.
pub const FLIGHT: Duration = Duration::from_millis(500);
/// So much is read, what is in flight included. The rest of it is what can be put in order of urgency.
const BACKLOG: Duration = Duration::from_millis(1_500);
/// The same while senders hang up, so that an answer comes within a timeout of a second.
const BACKLOG_SHORT: Duration = Duration::from_millis(500);
/// The rate of answers is a mean over about this long.
const RATE_SPAN: Duration = Duration::from_secs(2);
/// How long the backlog stays short after a sender has hung up, and after each refusal since.
const HANG_UP_SPAN: Duration = Duration::from_secs(3);
/// A pause that has lasted [`FLIGHT`] lets the least pace through, divided by this. So little takes
/// next to nothing from detection, and a light load is never stalled for no gain.
const TRICKLE_DIVISOR: f64 = 16.0;
/// A close that is further away makes no request more urgent than another.
const HORIZON: Duration = Duration::from_secs(5);

/// Requests are numbered in order of arrival.
pub type Id = u64;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It waits to be read.
    Unread,
    /// It is being read or parsed.
    Reading,
    /// It waits to be sent, and has this deadline.
    Ready(Instant),
    InFlight,
}

struct Request {
    flow: Flow,
    /// The fixes that it was thought to have when it came.
    guess: usize,
    fixes: usize,
    stage: Stage,
}

pub struct Window {
    bounds: Bounds,
    tokens: BTreeMap<String, usize>,
    ration: Ration,
    requests: BTreeMap<Id, Request>,
    next_id: Id,
    /// Charged for each request from when it may be read. The newest goes first, since the senders of
    /// the oldest may have given up, and a socket that is not read does not show that.
    backlog: FairQueue<Reverse<Id>>,
    /// Charged for each request in flight. The earliest deadline goes first.
    flight: FairQueue<(Instant, Id)>,
    answered_per_s: f64,
    reckoned: Instant,
    short_until: Instant,
    paused_until: Instant,
    /// When the next request may be sent in spite of a pause.
    trickle_at: Instant,
}

impl Window {
    pub fn new(bounds: Bounds, now: Instant) -> Self {
        Self {
            bounds,
            tokens: BTreeMap::new(),
            ration: Ration::default(),
            requests: BTreeMap::new(),
            next_id: 0,
            backlog: FairQueue::default(),
            flight: FairQueue::default(),
            answered_per_s: 0.0,
            reckoned: now,
            short_until: now,
            paused_until: now,
            trickle_at: now,
        }
    }

    /// The fixes that are read and not yet answered.
    pub fn held(&self) -> usize {
        self.backlog.used()
    }

    pub fn answered_per_s(&self) -> usize {
        self.answered_per_s as usize
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        now < self.paused_until
    }

    /// Sends only a trickle until then, or until the next such call.
    pub fn pause(&mut self, until: Instant, now: Instant) {
        self.fade(now);
        if !self.is_paused(now) {
            self.trickle_at = now + FLIGHT;
        }
        self.paused_until = until;
    }

    /// Queues a request that is thought to have so many fixes. Requests of unlike sizes are unlike
    /// flows, so bulk senders cannot shut out the trackers behind the same proxy.
    pub fn arrive(&mut self, source: Source, fixes: usize) -> Id {
        let size_class = fixes.max(1).ilog2() as usize / 2;
        let flow =
            (self.number_of(source.token), (source.host as usize % FLOWS + size_class) % FLOWS);
        let id = self.next_id;
        self.next_id += 1;
        self.requests.insert(id, Request { flow, guess: fixes, fixes, stage: Stage::Unread });
        self.backlog.push(flow, Reverse(id));
        id
    }

    fn number_of(&mut self, token: &str) -> usize {
        if !self.tokens.contains_key(token) {
            self.tokens.insert(token.into(), self.tokens.len());
        }
        self.tokens[token]
    }

    /// Whether a request of about so many fixes is to be read although memory is full.
    pub fn spares(&mut self, token: &str, guess: usize, now: Instant) -> bool {
        let number = self.number_of(token);
        let is_spared =
            self.covers(number, now) || (!token.is_empty() && self.ration.take_sample(number, now));
        if !is_spared {
            self.ration.note_unread(number, guess, now);
        }
        is_spared
    }

    /// Whether a request's token is a light one.
    pub fn is_light(&self, id: Id, now: Instant) -> bool {
        self.covers(self.requests[&id].flow.0, now)
    }

    /// Where there are no tokens, there is no other sender to spare.
    fn covers(&self, token: usize, now: Instant) -> bool {
        self.tokens.get("") != Some(&token) && self.ration.covers(token, now)
    }

    /// Corrects the size of a request that is being read.
    pub fn resize(&mut self, id: Id, fixes: usize) {
        let request = self.requests.get_mut(&id).expect("it has not left");
        self.backlog.charge(request.flow, std::mem::replace(&mut request.fixes, fixes), fixes);
    }

    /// Queues a parsed request for the shards. The first of its fixes becomes late after `left`.
    pub fn ready(&mut self, id: Id, fixes: usize, left: Duration, now: Instant) {
        self.resize(id, fixes);
        let request = self.requests.get_mut(&id).expect("it has not left");
        self.ration.note_read(request.flow.0, request.guess, fixes, now);
        let deadline = now + left.min(HORIZON);
        request.stage = Stage::Ready(deadline);
        self.flight.push(request.flow, (deadline, id));
    }

    /// Forgets a request. One that was in flight has had its answer from the shards.
    pub fn leave(&mut self, id: Id, now: Instant) {
        let Request { flow, guess, fixes, stage } =
            self.requests.remove(&id).expect("it leaves once");
        match stage {
            Stage::Unread => {
                self.ration.note_unread(flow.0, guess, now);
                // Whether senders have grown more patient is not worth trying while some are refused.
                if now < self.short_until {
                    self.hang_up(now);
                }
                return self.backlog.remove(flow, &Reverse(id));
            }
            Stage::Reading => {}
            Stage::Ready(deadline) => self.flight.remove(flow, &(deadline, id)),
            Stage::InFlight => {
                self.fade(now);
                self.answered_per_s += fixes as f64 / RATE_SPAN.as_secs_f64();
                self.flight.charge(flow, fixes, 0);
            }
        }
        self.backlog.charge(flow, fixes, 0);
    }

    /// A sender has gone without its answer.
    pub fn hang_up(&mut self, now: Instant) {
        self.short_until = now + HANG_UP_SPAN;
    }

    /// Lets one more request be sent, or be read, if there is room.
    pub fn grant(&mut self, now: Instant) -> Option<Id> {
        self.fade(now);
        let is_held = self.is_paused(now) && now < self.trickle_at;
        let may_pass = |(deadline, _): &(Instant, Id)| !is_held || *deadline < now + FLIGHT;
        let has_room = self.flight.used() < self.worth(FLIGHT);
        if has_room && let Some((_, id)) = self.flight.pop_if(may_pass) {
            let request = self.requests.get_mut(&id).expect("it was queued");
            let share_s =
                TRICKLE_DIVISOR * request.fixes as f64 / self.bounds.fixes_per_s_min as f64;
            self.trickle_at =
                (self.trickle_at + FLIGHT).max(now) - FLIGHT + Duration::from_secs_f64(share_s);
            request.stage = Stage::InFlight;
            self.flight.charge(request.flow, 0, request.fixes);
            return Some(id);
        }
        let span = if now < self.short_until { BACKLOG_SHORT } else { BACKLOG };
        if self.backlog.used() >= self.worth(span) {
            return None;
        }
        let Reverse(id) = self.backlog.pop_if(|_| true)?;
        let request = self.requests.get_mut(&id).expect("it was queued");
        request.stage = Stage::Reading;
        self.backlog.charge(request.flow, 0, request.fixes);
        Some(id)
    }

    /// The fixes that the shards answer in so long.
    pub(super) fn worth(&self, span: Duration) -> usize {
        let per_s = self.answered_per_s.max(self.bounds.fixes_per_s_min as f64);
        self.bounds.fixes_max.min((per_s * span.as_secs_f64()) as usize)
    }

    fn fade(&mut self, now: Instant) {
        let since = std::mem::replace(&mut self.reckoned, now);
        // That nothing is answered during a pause says nothing of the shards' pace.
        let running_for = now - since.max(self.paused_until);
        self.answered_per_s *= (-running_for.div_duration_f64(RATE_SPAN)).exp();
    }
}
