//! How much a gateway lets into the cluster at once.
//!
//! It keeps in flight what the cluster has lately answered in [`FLIGHT`]. That is far more than a
//! healthy cluster holds, so the gate is idle. In an overloaded one, a request goes in only as
//! another comes out. So the slowest shard sets the pace of every gateway, with no word between
//! them, and its queue stays that short however much is offered.
//!
//! The other requests wait here, where they cost nothing, and are refused whole. Every sender may
//! fill an equal part of that line, so one that ignores refusals cannot shut the others out.

use std::time::Duration;

use convoy_service::{Line, ServiceError};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// Over twice the longest beat, and over a failover, so that neither narrows the gate.
const FLIGHT: Duration = Duration::from_millis(750);
/// The rate of answers is a mean over about this long.
const MEMORY: Duration = Duration::from_secs(2);
/// A request that waits so long shows overload, and no mere bunch of requests.
const WAIT_LONG: Duration = Duration::from_millis(500);
/// In overload, the line holds this much of the cluster's time, and the rest is refused unread. It
/// is over their `Retry-After`, so the line does not run dry before they are back.
const LINE: Duration = Duration::from_millis(1_250);
const WAIT_MAX: Duration = Duration::from_secs(2);
/// How often a gate that is held shut looks whether it still is.
const RECHECK: Duration = Duration::from_millis(50);

pub struct Gate {
    flow: Mutex<Flow>,
    /// The fixes that wait.
    line: Line,
    /// Those that wait take this in turn.
    turn: tokio::sync::Mutex<()>,
    left: Notify,
}

struct Flow {
    in_flight: usize,
    answered_per_s: f64,
    reckoned: Instant,
    /// The fixes that it lets in however few have been answered, as after a quiet time.
    width_min: usize,
    overloaded_until: Instant,
    shut_until: Instant,
}

impl Flow {
    fn fade(&mut self) {
        let since = std::mem::replace(&mut self.reckoned, Instant::now());
        // That nothing is answered while the gate is shut says nothing of the cluster's pace.
        let open_for = self.reckoned - since.max(self.shut_until);
        self.answered_per_s *= (-open_for.div_duration_f64(MEMORY)).exp();
    }

    /// The fixes that the cluster answers in so long.
    fn worth(&mut self, span: Duration) -> usize {
        self.fade();
        self.width_min.max((self.answered_per_s * span.as_secs_f64()) as usize)
    }

    fn try_enter(&mut self, fixes: usize, came: Instant) -> bool {
        let now = Instant::now();
        if now - came > WAIT_LONG {
            self.overloaded_until = now + MEMORY;
        }
        let is_open = self.in_flight < self.worth(FLIGHT) && self.shut_until <= now;
        self.in_flight += if is_open { fixes } else { 0 };
        is_open
    }

    fn refusal(&self) -> ServiceError {
        let cause = match self.shut_until > Instant::now() {
            true => "detection needs the processors",
            false => "the shards are saving all that they can",
        };
        ServiceError::Overloaded(cause.into())
    }
}

/// Fixes that are in flight until this is dropped.
pub struct Pass<'a>(&'a Gate, usize);

impl Pass<'_> {
    /// Only answers widen the gate: a client that hangs up shows nothing of the cluster's pace.
    pub fn answered(self) {
        self.0.flow.lock().answered_per_s += self.1 as f64 / MEMORY.as_secs_f64();
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        self.0.flow.lock().in_flight -= self.1;
        self.0.left.notify_one();
    }
}

impl Gate {
    pub fn new(width_min: usize) -> Self {
        let now = Instant::now();
        let flow = Flow {
            in_flight: 0,
            answered_per_s: 0.0,
            reckoned: now,
            width_min,
            overloaded_until: now,
            shut_until: now,
        };
        Self {
            flow: Mutex::new(flow),
            line: Line::default(),
            turn: Default::default(),
            left: Notify::new(),
        }
    }

    /// Lets nothing in for so long, or until the next such call.
    pub fn shut_for(&self, span: Duration) {
        let mut flow = self.flow.lock();
        flow.fade();
        flow.shut_until = Instant::now() + span;
    }

    /// Refuses a request that would wait too long.
    pub fn check(&self, sender: &str) -> Result<(), ServiceError> {
        let mut flow = self.flow.lock();
        let is_full = flow.overloaded_until > Instant::now()
            && self.line.is_full_for(sender, flow.worth(LINE));
        if is_full { Err(flow.refusal()) } else { Ok(()) }
    }

    pub async fn enter(&self, sender: &str, fixes: usize) -> Result<Pass<'_>, ServiceError> {
        let (_waiting, came) = (self.line.join(sender, fixes), Instant::now());
        let wait = async {
            let _turn = self.turn.lock().await;
            while !self.flow.lock().try_enter(fixes, came) {
                timeout(RECHECK, self.left.notified()).await.ok();
            }
            Pass(self, fixes)
        };
        timeout(WAIT_MAX, wait).await.map_err(|_| self.flow.lock().refusal())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use tokio::time::{sleep, sleep_until};

    use super::*;

    const GATEWAYS: usize = 10;
    const REQUEST_FIXES: usize = 1_000;
    const ROUND_TRIP: Duration = Duration::from_millis(30);

    /// Gateways before one shard, which saves its requests in turn.
    struct Model {
        gates: Vec<Gate>,
        shard: Mutex<Shard>,
        seen: Mutex<Seen>,
    }

    struct Shard {
        fixes_per_s: usize,
        free_at: Instant,
    }

    #[derive(Debug, Default)]
    struct Seen {
        saved: usize,
        saved_of: BTreeMap<&'static str, usize>,
        refused_unread: usize,
        refused_read: usize,
        flight_max: Duration,
    }

    impl Model {
        fn new(fixes_per_s: usize) -> Arc<Self> {
            Arc::new(Self {
                gates: (0..GATEWAYS).map(|_| Gate::new(2 * REQUEST_FIXES)).collect(),
                shard: Mutex::new(Shard { fixes_per_s, free_at: Instant::now() }),
                seen: Mutex::default(),
            })
        }

        async fn request(self: Arc<Self>, sender: &'static str, gateway: usize) {
            let gate = &self.gates[gateway];
            if gate.check(sender).is_err() {
                return self.seen.lock().refused_unread += REQUEST_FIXES;
            }
            let Ok(pass) = gate.enter(sender, REQUEST_FIXES).await else {
                return self.seen.lock().refused_read += REQUEST_FIXES;
            };
            let (sent, done) = (Instant::now(), {
                let mut shard = self.shard.lock();
                let work = Duration::from_secs(REQUEST_FIXES as u64) / shard.fixes_per_s as u32;
                shard.free_at = shard.free_at.max(Instant::now()) + work;
                shard.free_at
            });
            sleep_until(done + ROUND_TRIP).await;
            pass.answered();
            let mut seen = self.seen.lock();
            seen.saved += REQUEST_FIXES;
            *seen.saved_of.entry(sender).or_default() += REQUEST_FIXES;
            seen.flight_max = seen.flight_max.max(sent.elapsed());
        }

        /// Offers a load, whatever the answers, and tells what happened meanwhile.
        async fn offer(self: &Arc<Self>, fixes_per_s: usize, seconds: usize) -> Seen {
            self.offer_of(&[("", fixes_per_s)], seconds).await
        }

        async fn offer_of(
            self: &Arc<Self>,
            rates: &[(&'static str, usize)],
            seconds: usize,
        ) -> Seen {
            for _ in 0..10 * seconds {
                for &(sender, fixes_per_s) in rates {
                    for request in 0..fixes_per_s / REQUEST_FIXES / 10 {
                        tokio::spawn(self.clone().request(sender, request % GATEWAYS));
                    }
                }
                sleep(Duration::from_millis(100)).await;
            }
            std::mem::take(&mut self.seen.lock())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn overload_is_saved_at_the_clusters_pace_and_the_rest_refused_unread() {
        for times in [2, 10] {
            let model = Model::new(200_000);
            model.offer(100_000, 5).await;
            assert!(model.offer(times * 200_000, 5).await.flight_max < 2 * FLIGHT);
            for _ in 0..20 {
                let second = model.offer(times * 200_000, 1).await;
                assert!(second.saved >= 195_000 && second.flight_max < 2 * FLIGHT, "{second:?}");
                assert!(second.refused_read == 0 && second.refused_unread > 0, "{second:?}");
            }
            model.offer(100_000, 5).await;
            let after = model.offer(100_000, 1).await;
            assert!(after.refused_unread == 0 && after.flight_max < 3 * ROUND_TRIP, "{after:?}");
        }
    }

    /// With no regard to senders, each would get 9% of what it offers.
    #[tokio::test(start_paused = true)]
    async fn a_flood_does_not_shut_out_other_senders() {
        let model = Model::new(600_000);
        let rates = [("flood", 6_000_000), ("eager", 600_000), ("modest", 100_000)];
        model.offer_of(&rates, 10).await;
        let seen = model.offer_of(&rates, 10).await;
        assert!(seen.saved >= 5_900_000 && seen.refused_read < seen.saved / 50, "{seen:?}");
        assert!(seen.saved_of["modest"] >= 900_000, "{seen:?}");
        assert!(seen.saved_of["eager"] >= seen.saved / 5, "{seen:?}");
        sleep(2 * WAIT_MAX).await;
        assert!(model.gates.iter().all(|gate| gate.line.length() == 0));
    }

    #[tokio::test(start_paused = true)]
    async fn the_gate_narrows_and_widens_with_the_clusters_speed() {
        let model = Model::new(400_000);
        for fixes_per_s in [400_000, 100_000, 800_000] {
            model.shard.lock().fixes_per_s = fixes_per_s;
            model.offer(1_000_000, 10).await;
            let second = model.offer(1_000_000, 1).await;
            assert!(second.saved >= fixes_per_s * 19 / 20, "{second:?}");
            assert!(second.flight_max < 2 * FLIGHT, "{second:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_cold_start_a_failover_and_a_short_stop_cost_no_refusal() {
        let model = Model::new(2_000_000);
        let cold = model.offer(1_000_000, 5).await;
        model.shard.lock().free_at = Instant::now() + Duration::from_secs(1);
        let failover = model.offer(1_000_000, 5).await;
        model.gates.iter().for_each(|gate| gate.shut_for(Duration::from_millis(600)));
        let stop = model.offer(1_000_000, 5).await;
        for seen in [cold, failover, stop] {
            assert_eq!(seen.refused_unread + seen.refused_read, 0, "{seen:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_gate_is_as_wide_after_it_was_shut() {
        let gate = Gate::new(1);
        gate.enter("", 800_000).await.unwrap().answered();
        let width = gate.flow.lock().worth(FLIGHT);
        gate.shut_for(Duration::from_secs(5));
        sleep(Duration::from_secs(4)).await;
        gate.shut_for(Duration::ZERO);
        assert_eq!(gate.flow.lock().worth(FLIGHT), width);
    }

    #[tokio::test(start_paused = true)]
    async fn a_shut_gate_refuses_and_opens_by_itself() {
        let model = Model::new(200_000);
        model.gates.iter().for_each(|gate| gate.shut_for(Duration::from_secs(4)));
        let shut = model.offer(100_000, 3).await;
        assert!(shut.saved == 0 && shut.refused_unread > 0, "{shut:?}");
        model.offer(100_000, 3).await;
        assert!(model.offer(100_000, 1).await.saved >= 100_000);
    }
}
