//! How many fixes a sender has under way.
//!
//! Requests share the link to the cluster. If they hold more than it carries within their time
//! limit, all run out of time together, and begin again. So a sender has no more under way than
//! the link has lately carried in a few seconds. On a fast link that doubles with each round trip.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Longer than a node waits for a shard's leader, and well within a request's time limit.
const SPAN: Duration = Duration::from_secs(3);
/// What may be under way whatever has been carried: at first, and after many time-outs.
const FLOOR_MAX: usize = 10_000;
const FLOOR_MIN: usize = 50;

struct Answer {
    at: Instant,
    took: Duration,
    fixes: usize,
}

struct State {
    floor: usize,
    /// Those of the span up to the latest outcome. Silence alone says nothing about the link.
    answers: VecDeque<Answer>,
    /// Their fixes.
    carried: usize,
    under_way: usize,
}

impl State {
    fn allowance(&self) -> usize {
        self.floor.max(self.carried)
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
    pub fixes: usize,
}

impl Default for Link {
    fn default() -> Self {
        let state = State { floor: FLOOR_MAX, answers: VecDeque::new(), carried: 0, under_way: 0 };
        Self { state: state.into(), turn: Default::default(), freed: Notify::new() }
    }
}

impl Link {
    pub fn allowance(&self) -> usize {
        self.state.lock().allowance()
    }

    /// How long the quickest of the latest answers took.
    pub fn round_trip(&self) -> Duration {
        self.state.lock().answers.iter().map(|it| it.took).min().unwrap_or_default()
    }

    /// Room for so many fixes, or for all that the link allows.
    pub async fn room(self: &Arc<Self>, wanted: usize) -> Room {
        let _turn = self.turn.lock().await;
        loop {
            {
                let mut state = self.state.lock();
                let fixes = wanted.min(state.allowance());
                if state.under_way + fixes <= state.allowance() {
                    state.under_way += fixes;
                    return Room { link: self.clone(), fixes };
                }
            }
            self.freed.notified().await;
        }
    }

    pub fn carried(&self, fixes: usize, took: Duration) {
        let mut state = self.state.lock();
        state.forget_old();
        state.answers.push_back(Answer { at: Instant::now(), took, fixes });
        state.carried += fixes;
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
        self.link.state.lock().under_way -= self.fixes;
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
    async fn a_link_of_any_speed_is_filled_and_not_flooded() {
        for (fixes_per_s, batches) in [(100.0, 2), (900.0, 20), (5e3, 50), (4e4, 256), (3e5, 256)] {
            let slowdown = slowdown(fixes_per_s, batches).await;
            assert!(slowdown < 1.5, "{slowdown} at {fixes_per_s}");
        }
    }
}
