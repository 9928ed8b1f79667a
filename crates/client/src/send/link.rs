//! How many fixes a sender has under way.
//!
//! Requests share the link to the cluster. If they hold more than it carries within their time
//! limit, all run out of time together, and begin again. So a sender has no more under way than
//! the link has lately carried in a few seconds. On a fast link that doubles with each round trip.
//!
//! A request that takes far longer than one that was answered beside it is waiting for a node, not
//! for the link, and no longer counts. If none is answered at all, a small scout goes beyond the
//! allowance to tell the two apart: behind a balancer, all may have reached one node that hangs.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Longer than a node waits for a shard's leader, and well within a request's time limit.
const SPAN: Duration = Duration::from_secs(3);
/// What may be under way whatever has been carried: at first, and after many time-outs.
const FLOOR_MAX: usize = 10_000;
const FLOOR_MIN: usize = 50;
/// A request is stuck after so many times what its neighbour took, for its size.
const STUCK_FACTOR: f64 = 4.0;
const STUCK_AFTER_MIN: Duration = Duration::from_secs(1);
/// A scout has at most this part of the allowance. On a slow link, scouts delay the rest by as much.
const SCOUT_SHARE: usize = 16;
const SCOUTS_MAX: usize = 2;

struct Request {
    began: Instant,
    fixes: usize,
    /// Set by the first answer to another.
    stuck_at: Option<Instant>,
}

struct Answer {
    at: Instant,
    took: Duration,
    fixes: usize,
}

#[derive(Default)]
struct State {
    floor: usize,
    /// Those of the span up to the latest outcome. Silence alone says nothing about the link.
    answers: VecDeque<Answer>,
    /// Their fixes.
    carried: usize,
    /// Those that count, by the order in which they began.
    requests: BTreeMap<u64, Request>,
    begun: u64,
    /// Their fixes.
    under_way: usize,
}

impl State {
    fn allowance(&self) -> usize {
        self.floor.max(self.carried)
    }

    /// Stops counting the stuck requests, and says when the next one will be.
    fn forget_stuck(&mut self) -> Option<Instant> {
        let now = Instant::now();
        self.requests.retain(|_, request| request.stuck_at.is_none_or(|at| at > now));
        self.under_way = self.requests.values().map(|request| request.fixes).sum();
        self.requests.values().filter_map(|request| request.stuck_at).min()
    }

    /// When a scout may begin, if nothing has been answered since the latest request began.
    fn scout_at(&self) -> Option<Instant> {
        let latest = self.requests.values().next_back().filter(|it| it.stuck_at.is_none())?;
        Some(latest.began + STUCK_AFTER_MIN.max(2 * self.round_trip()))
    }

    fn round_trip(&self) -> Duration {
        self.answers.iter().map(|it| it.took).min().unwrap_or_default()
    }

    fn begin_scout(&mut self, wanted: &RangeInclusive<usize>) -> Option<(u64, usize)> {
        let share = self.allowance() / SCOUT_SHARE;
        let is_due = *wanted.start() <= share && self.scout_at()? <= Instant::now();
        is_due.then(|| self.begin_within(share.min(*wanted.end()), SCOUTS_MAX * share))?
    }

    fn begin(&mut self, wanted: usize) -> Option<(u64, usize)> {
        self.begin_within(wanted.min(self.allowance()), 0)
    }

    fn begin_within(&mut self, fixes: usize, extra: usize) -> Option<(u64, usize)> {
        (self.under_way + fixes <= self.allowance() + extra).then(|| {
            self.under_way += fixes;
            self.begun += 1;
            let request = Request { began: Instant::now(), fixes, stuck_at: None };
            self.requests.insert(self.begun, request);
            (self.begun, fixes)
        })
    }

    fn forget_old(&mut self) {
        while let Some(old) = self.answers.pop_front_if(|it| it.at.elapsed() > SPAN) {
            self.carried -= old.fixes;
        }
    }
}

pub struct Link {
    state: Mutex<State>,
    /// Held by the first of those that wait for room.
    turn: tokio::sync::Mutex<()>,
    freed: Notify,
}

/// Leave to have so many fixes under way.
pub struct Room {
    link: Arc<Link>,
    id: u64,
    pub fixes: usize,
}

impl Default for Link {
    fn default() -> Self {
        let state = State { floor: FLOOR_MAX, ..State::default() };
        Self { state: state.into(), turn: Default::default(), freed: Notify::new() }
    }
}

impl Link {
    pub fn allowance(&self) -> usize {
        self.state.lock().allowance()
    }

    /// How long the quickest of the latest answers took.
    pub fn round_trip(&self) -> Duration {
        self.state.lock().round_trip()
    }

    /// Room for so many fixes, or for as many of them as the link allows.
    pub async fn room(self: &Arc<Self>, wanted: usize) -> Room {
        self.room_for(1..=wanted).await
    }

    /// The same, for fixes that will not be split.
    pub async fn whole_room(self: &Arc<Self>, wanted: usize) -> Room {
        self.room_for(wanted..=wanted).await
    }

    async fn room_for(self: &Arc<Self>, wanted: RangeInclusive<usize>) -> Room {
        let _turn = self.turn.lock().await;
        loop {
            let (begun, next_chance) = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                let begun = state.begin(*wanted.end());
                let next_stuck = if begun.is_none() { state.forget_stuck() } else { None };
                let begun = begun.or_else(|| state.begin(*wanted.end()));
                let begun = begun.or_else(|| state.begin_scout(&wanted));
                let scout_at = begun.is_none().then(|| state.scout_at()).flatten();
                (begun, next_stuck.into_iter().chain(scout_at.filter(|&at| at > now)).min())
            };
            match (begun, next_chance) {
                (Some((id, fixes)), _) => return Room { link: self.clone(), id, fixes },
                (None, Some(at)) => timeout_at(at, self.freed.notified()).await.unwrap_or(()),
                (None, None) => self.freed.notified().await,
            }
        }
    }

    pub fn carried(&self, fixes: usize, took: Duration) {
        let mut state = self.state.lock();
        state.forget_old();
        state.answers.push_back(Answer { at: Instant::now(), took, fixes });
        state.carried += fixes;
        for request in state.requests.values_mut().rev().take_while(|it| it.stuck_at.is_none()) {
            let size = (request.fixes as f64 / fixes.max(1) as f64).max(1.0);
            let patience = took.mul_f64(STUCK_FACTOR * size).max(STUCK_AFTER_MIN);
            request.stuck_at = Some(request.began + patience);
        }
        if took < SPAN {
            state.floor = FLOOR_MAX.min(state.floor + fixes);
        }
    }

    pub fn timed_out(&self) {
        let mut state = self.state.lock();
        state.forget_old();
        state.floor = FLOOR_MIN.max(state.floor / 2);
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let mut state = self.link.state.lock();
        if state.requests.remove(&self.id).is_some() {
            state.under_way -= self.fixes;
        }
        self.link.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::send::ATTEMPT_TIMEOUT;

    /// Sends batches all at once, over a link that its requests share evenly, and gives the time
    /// that this took as a multiple of what the link needs.
    async fn slowdown(fixes_per_s: f64, batches: u32) -> f64 {
        const TICK: Duration = Duration::from_millis(20);
        let (link, sharing, began) = (Arc::<Link>::default(), AtomicU32::new(0), Instant::now());
        let carry = async |mut fixes: f64| {
            while fixes > 0.0 {
                sleep(TICK).await;
                fixes -= fixes_per_s * TICK.as_secs_f64() / f64::from(sharing.load(Relaxed));
            }
        };
        let send = async |_| {
            let mut left = 10_000;
            while left > 0 {
                let room = link.room(left).await;
                let asked = Instant::now();
                sharing.fetch_add(1, Relaxed);
                match timeout(ATTEMPT_TIMEOUT, carry(room.fixes as f64)).await {
                    Ok(()) => {
                        link.carried(room.fixes, asked.elapsed());
                        left -= room.fixes;
                    }
                    Err(_) => link.timed_out(),
                }
                sharing.fetch_sub(1, Relaxed);
            }
        };
        let needed_s = f64::from(batches) * 10_000.0 / fixes_per_s;
        let all = join_all((0..batches).map(send));
        timeout(Duration::from_secs_f64(10.0 * needed_s), all).await.expect("it makes headway");
        began.elapsed().as_secs_f64() / needed_s
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_hang_on_one_node_leave_room_for_the_others() {
        const TOOK: Duration = Duration::from_millis(10);
        let link = Arc::<Link>::default();
        for turn in 0..2_000 {
            let room = timeout(2 * STUCK_AFTER_MIN, link.room(400)).await.expect("there is room");
            let link = link.clone();
            tokio::spawn(async move {
                if turn % 3 == 0 {
                    sleep(ATTEMPT_TIMEOUT).await;
                    link.timed_out();
                } else {
                    sleep(TOOK).await;
                    link.carried(room.fixes, TOOK);
                }
                drop(room);
            });
            sleep(2 * TOOK).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn first_requests_that_all_hang_leave_room_for_the_others() {
        const TOOK: Duration = Duration::from_millis(10);
        let link = Arc::<Link>::default();
        let mut hung = vec![link.room(FLOOR_MAX).await];
        let others = async {
            hung.push(link.room(FLOOR_MAX).await);
            let scout = link.room(FLOOR_MAX).await;
            sleep(TOOK).await;
            link.carried(scout.fixes, TOOK);
            drop(scout);
            link.room(FLOOR_MAX).await.fixes
        };
        assert_eq!(timeout(3 * STUCK_AFTER_MIN, others).await, Ok(FLOOR_MAX));
    }

    /// A known issue: the scouts take an eighth of the link from it.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it is sent again")]
    async fn scouts_do_not_time_out_a_first_batch_that_the_link_can_only_just_carry() {
        let fixes_per_s = FLOOR_MAX as f64 / (0.95 * ATTEMPT_TIMEOUT.as_secs_f64());
        let slowdown = slowdown(fixes_per_s, 4).await;
        assert!(slowdown < 1.1, "it is sent again: {slowdown}");
    }

    #[tokio::test(start_paused = true)]
    async fn scouts_do_not_time_out_a_first_batch_that_the_link_can_carry() {
        let fixes_per_s = FLOOR_MAX as f64 / (0.85 * ATTEMPT_TIMEOUT.as_secs_f64());
        let slowdown = slowdown(fixes_per_s, 4).await;
        assert!(slowdown < 1.1, "{slowdown}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_of_any_speed_is_filled_and_not_flooded() {
        for (fixes_per_s, batches) in [(100.0, 2), (900.0, 20), (5e3, 50), (4e4, 256), (3e5, 256)] {
            let slowdown = slowdown(fixes_per_s, batches).await;
            assert!(slowdown < 1.5, "{slowdown} at {fixes_per_s}");
        }
    }
}
