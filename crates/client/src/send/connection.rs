//! One connection: whether its node lives, and how much may be on the way to it.
//!
//! The node confirms each frame when it has read and admitted it. The window holds what gets that far
//! in a round trip and a quarter of a second. So the link is full, but a backlog waits in the sender,
//! where it can still be put in order. An overloaded node confirms late, which narrows the window too.
//!
//! Connections that POST have equal shares of one window. Each by itself would find that it may fill
//! the link for seconds, and together they would keep requests on it past their time limit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use convoy_service::stream::{BEAT, Leads, NodeState, Schedule};
use tokio::time::Instant;

use super::overtaking::{Overtaker, Slowest};
use super::pool::{Calendar, Cause};
use super::queue::Rows;

const WINDOW_BYTES_MIN: usize = 1 << 10;
/// As JSON, it is still within the node's limit.
const FRAME_BYTES_MAX: usize = 512 << 10;
/// A frame's headers, of all layers.
const HEADER_BYTES: usize = 100;
/// How many times the bytes that were on their way may the window become, by one confirmation.
const GROWTH_MAX: usize = 4;
const QUEUE_TIME: Duration = Duration::from_millis(250);
/// A request is confirmed only by its answer, for which the node may wait 2 s for a leader.
const POST_QUEUE_TIME: Duration = Duration::from_secs(4);
/// A node that is not ready for so long is sought again, since a balancer may then choose another.
const UNREADY_TIME_MAX: Duration = Duration::from_secs(5);

pub struct Frame {
    pub rows: Arc<Rows>,
    pub cause: Option<Cause>,
    sent_at: Instant,
    /// Until it is confirmed: the bytes that were on their way once it had been sent.
    bytes_ahead: Option<usize>,
    /// [`Connection::carried_bytes`] when it was sent.
    carried_before: usize,
}

/// A request whose rows have gone elsewhere. It runs on, to show whether its node was only slow.
struct Straggler {
    number: u64,
    sent_at: Instant,
}

impl Frame {
    pub fn bytes(&self) -> usize {
        self.rows.bytes() + HEADER_BYTES
    }
}

/// Only the connections with the best standing are used.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Ready,
    Unready,
    LongUnready,
    Opening,
}

pub struct Connection {
    pub node: usize,
    pub frames: BTreeMap<u64, Frame>,
    /// When it was last heard, or else begun: by the clock, and by the outbox's time of hearing.
    pub heard: (Instant, Duration),
    /// When a frame was last confirmed or answered, or there was none to be.
    pub progress_at: Instant,
    pub rests_until: Instant,
    /// `None` until it is open.
    queue_time: Option<Duration>,
    unready_since: Option<Instant>,
    schedule: Option<(Schedule, Instant)>,
    /// Only a stream has any, since a balancer may give each request to another node.
    pub leads: Leads,
    sent: u64,
    confirmed: u64,
    /// What has been confirmed on a stream. With POSTs, an equal share of what has been answered.
    pub carried_bytes: usize,
    pub unconfirmed_bytes: usize,
    window_bytes: usize,
    /// How long the latest confirmation took.
    transit: Duration,
    pub slowest: Slowest,
    /// When the newest frame that has been confirmed was sent.
    passed_at: Instant,
    straggler: Option<Straggler>,
}

impl Connection {
    pub fn new(node: usize, heard: (Instant, Duration)) -> Self {
        Self {
            node,
            frames: BTreeMap::new(),
            heard,
            progress_at: heard.0,
            rests_until: heard.0,
            queue_time: None,
            unready_since: None,
            schedule: None,
            leads: Leads::default(),
            sent: 0,
            confirmed: 0,
            carried_bytes: 0,
            unconfirmed_bytes: 0,
            window_bytes: WINDOW_BYTES_MIN,
            transit: Duration::ZERO,
            slowest: Slowest::default(),
            passed_at: heard.0,
            straggler: None,
        }
    }

    pub fn opened(&mut self, is_stream: bool, state: NodeState, now: Instant) {
        self.queue_time = Some(if is_stream { QUEUE_TIME } else { POST_QUEUE_TIME });
        // A handshake takes two round trips at least.
        self.transit = (now - self.heard.0) / 2;
        self.told(state, now);
    }

    pub fn told(&mut self, state: NodeState, now: Instant) {
        self.unready_since = self.unready_since.or(Some(now)).filter(|_| !state.ready);
        self.schedule = state.schedule.filter(|it| it.slice_ms > 0).map(|it| (it, now));
        if self.streams() {
            self.leads = state.leads;
        }
    }

    pub fn standing(&self, now: Instant) -> Standing {
        match (self.queue_time, self.unready_since) {
            (None, _) => Standing::Opening,
            (_, None) => Standing::Ready,
            (_, Some(since)) if now - since < UNREADY_TIME_MAX => Standing::Unready,
            _ => Standing::LongUnready,
        }
    }

    /// The longest that a living node is not heard. TCP repeats a lost beat after a round trip or two.
    pub fn silence_max(&self) -> Duration {
        BEAT * 5 / 2 + 2 * self.transit
    }

    pub fn calendar(&self, now: Instant) -> Calendar {
        let Some((schedule, told_at)) = self.schedule else { return Calendar::UNKNOWN };
        let until_arrival = now - told_at + self.transit.min(QUEUE_TIME);
        let arrival_ms = schedule.now_ms + (until_arrival * schedule.speed).as_millis() as i64;
        let open = (arrival_ms - schedule.lateness_ms).div_euclid(schedule.slice_ms);
        Calendar { slice_ms: schedule.slice_ms, open }
    }

    /// Its node has not joined a cluster, so it would take nothing, and cannot put rows in order.
    pub fn is_stray(&self) -> bool {
        self.unready_since.is_some() && self.schedule.is_none()
    }

    /// How large a frame it takes now.
    pub fn room_bytes(&self, now: Instant) -> Option<usize> {
        (self.unconfirmed_bytes < self.window_bytes && now >= self.rests_until && !self.is_stray())
            .then_some(FRAME_BYTES_MAX.min(self.window_bytes / 2))
    }

    pub fn streams(&self) -> bool {
        self.queue_time == Some(QUEUE_TIME)
    }

    pub fn posts(&self) -> bool {
        self.queue_time == Some(POST_QUEUE_TIME)
    }

    pub fn send(&mut self, rows: Arc<Rows>, cause: Option<Cause>, now: Instant) {
        if self.frames.is_empty() {
            self.progress_at = now;
        }
        let mut frame = Frame {
            rows,
            cause,
            sent_at: now,
            bytes_ahead: None,
            carried_before: self.carried_bytes,
        };
        self.unconfirmed_bytes += frame.bytes();
        frame.bytes_ahead = Some(self.unconfirmed_bytes);
        self.frames.insert(self.sent, frame);
        self.sent += 1;
    }

    /// The node has taken so many frames. `round_trip` is the least that any frame to its URL took.
    pub fn confirm_all(
        &mut self,
        count: u64,
        round_trip: &mut Duration,
        now: Instant,
    ) -> Option<Overtaker> {
        let numbers = self.confirmed..count.clamp(self.confirmed, self.sent);
        self.confirmed = numbers.end;
        numbers.filter_map(|it| self.confirm(it, round_trip, now)).max_by_key(|it| it.bytes)
    }

    pub fn confirm(
        &mut self,
        number: u64,
        round_trip: &mut Duration,
        now: Instant,
    ) -> Option<Overtaker> {
        let is_stream = !self.posts();
        let frame = self.frames.get_mut(&number)?;
        self.progress_at = now;
        let bytes_ahead = frame.bytes_ahead.take()?;
        let (sent_at, bytes) = (frame.sent_at, frame.bytes());
        self.unconfirmed_bytes -= bytes;
        self.passed_at = self.passed_at.max(sent_at);
        self.slowest.note(now - sent_at, now);
        if !frame.rows.is_empty() {
            self.carried_bytes += bytes * usize::from(is_stream);
            self.transit = now - sent_at;
            *round_trip = self.transit.min(*round_trip);
            // Requests can pass each other, so these may be fewer than the bytes that were ahead of it.
            let carried = self.carried_bytes - frame.carried_before;
            self.size_window(carried, bytes_ahead, *round_trip);
        }
        Some(Overtaker { sent_at, bytes, took: now - sent_at })
    }

    /// A quick frame shows what the link carries at least, and a slow one what it carries at most.
    fn size_window(&mut self, carried: usize, bytes_ahead: usize, round_trip: Duration) {
        let aim = round_trip + self.queue_time.unwrap_or_default();
        let shown = ((carried as f64 * aim.div_duration_f64(self.transit)) as usize)
            .min(GROWTH_MAX * bytes_ahead);
        let least = if self.transit <= aim { self.window_bytes } else { WINDOW_BYTES_MIN };
        self.window_bytes = shown.max(least);
    }

    /// The frames without a confirmation that set out over `lead` before another, oldest first.
    pub fn overtaken(
        &self,
        by: Overtaker,
        lead: Duration,
        drain: Duration,
    ) -> impl Iterator<Item = u64> {
        let older = self.frames.iter().take_while(move |(_, it)| it.sent_at + lead < by.sent_at);
        older.filter_map(move |(&number, it)| {
            let handicap = by.handicap(it.bytes(), drain);
            (it.bytes_ahead.is_some() && it.sent_at + lead + handicap < by.sent_at)
                .then_some(number)
        })
    }

    /// Whether a later frame of this connection has been confirmed, as happens only to requests.
    pub fn has_passed(&self, number: u64) -> bool {
        self.frames.get(&number).is_some_and(|it| it.sent_at < self.passed_at)
    }

    /// Whether some rows have waited for `lead`, and no empty request has just been sent.
    pub fn needs_pacer(&self, lead: Duration, now: Instant) -> bool {
        let pacers = Vec::from_iter(self.frames.values().filter(|it| it.rows.is_empty()));
        let pause = (BEAT / 2).saturating_mul(2_u32.saturating_pow(pacers.len() as u32));
        self.posts()
            && now >= self.rests_until
            && pacers.last().is_none_or(|it| now - it.sent_at >= pause)
            && self.frames.values().any(|it| !it.rows.is_empty() && it.sent_at + lead < now)
    }

    fn remove(&mut self, number: u64) -> Option<Frame> {
        let frame = self.frames.remove(&number)?;
        self.unconfirmed_bytes -= frame.bytes_ahead.map_or(0, |_| frame.bytes());
        Some(frame)
    }

    /// Gives up a request. Also returns whether it is to run on.
    pub fn give_up(&mut self, number: u64, now: Instant) -> Option<(Frame, bool)> {
        let frame = self.remove(number)?;
        let runs_on = !frame.rows.is_empty()
            && self.straggler.as_ref().is_none_or(|it| now - it.sent_at > POST_QUEUE_TIME);
        if runs_on {
            self.straggler = Some(Straggler { number, sent_at: frame.sent_at });
        }
        Some((frame, runs_on))
    }

    /// Takes the end of a request, if that is one which was given up.
    pub fn ends_given_up(&mut self, number: u64, now: Instant) -> bool {
        if let Some(straggler) = self.straggler.take_if(|it| it.number == number) {
            self.note_end(straggler.sent_at, now);
        }
        self.posts() && number < self.sent && !self.frames.contains_key(&number)
    }

    /// What takes longer than a node may has run out of time, which shows no node at work.
    fn note_end(&mut self, sent_at: Instant, now: Instant) {
        if now - sent_at <= POST_QUEUE_TIME {
            self.slowest.note(now - sent_at, now);
        }
    }

    /// The node has not taken a frame, and gets nothing for a while.
    pub fn turned_away(&mut self, number: u64, rest: Duration, now: Instant) -> Option<Frame> {
        let frame = self.remove(number)?;
        self.note_end(frame.sent_at, now);
        (self.window_bytes, self.rests_until) = (WINDOW_BYTES_MIN, now + rest);
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::{Fix, Point};

    use super::*;

    #[test]
    fn a_request_that_passes_others_does_not_show_that_they_have_crossed() {
        let (began, mut round_trip) = (Instant::now(), Duration::from_millis(50));
        let mut connection = Connection::new(0, (began, Duration::ZERO));
        connection.opened(
            false,
            NodeState { ready: true, schedule: None, leads: Default::default() },
            began,
        );
        for count in [5_000, 50] {
            let (mut rows, point) = (Rows::default(), Point::from_degrees(50.0, 10.0));
            (0..count).for_each(|_| rows.push(b"1234", &Fix::new(1_780_300_800_000, point), 0));
            connection.send(rows.into(), None, began);
        }
        connection.confirm(1, &mut round_trip, began + Duration::from_secs(1));
        assert!(connection.window_bytes < 5_000, "{}", connection.window_bytes);
    }
}
