//! Holds a gateway's fixes back while alerts need the processors.
//!
//! Ingest runs on the more urgent threads, and a burst always has more of it. But just after a close,
//! every fix has a whole slice left, and the alerts have no time at all. So a gateway that has much
//! to send waits from the close until they are out. If they become [overdue](close::Overdue), the
//! coordinator asks every gateway to wait.

use std::sync::Arc;
use std::time::Duration;

use convoy_service::Admission;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::IngestNode;
use super::gateway::Gateway;
use crate::base::close;

/// A lighter load takes under a sixth of a core. To hold it would cost its acknowledgements more than
/// the alerts would gain.
const HEAVY_FIXES_PER_S_A_CORE: usize = 125_000;
const REVIEW_EVERY: Duration = Duration::from_millis(10);
/// The agreed time can jump, so it is read again this often.
const IDLE_REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A pause is renewed at each review. It outlasts one that is late, as on a full core.
const PAUSE: Duration = Duration::from_millis(500);
/// A gateway's usual load is a mean over about this long.
const USUAL_SPAN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Hold {
    usual_fixes_per_s: Mutex<f64>,
    /// The coordinator's account, on its node.
    overdue: Mutex<close::Overdue>,
    /// Until when the coordinator has asked this node's gateway to wait.
    asked_until: Mutex<Option<Instant>>,
    asked: Notify,
}

impl IngestNode {
    fn heavy_fixes_per_s(&self) -> usize {
        HEAVY_FIXES_PER_S_A_CORE * self.config.cores
    }

    /// Whether this node's gateway has a heavy load, and half as much again as it usually has.
    pub fn is_in_a_burst(&self) -> bool {
        let fixes_per_s = self.admission().map_or(0, Admission::fixes_per_s);
        fixes_per_s >= self.heavy_fixes_per_s()
            && fixes_per_s as f64 > 1.5 * *self.hold.usual_fixes_per_s.lock()
    }

    /// Takes one node's word, and says whether ingest should pause for a slice that closed so long ago.
    pub fn should_pause(&self, is_busy: bool, since_close: Duration) -> bool {
        self.hold.overdue.lock().should_pause(is_busy, since_close, self.time_in_round())
    }

    /// Takes the coordinator's answer to that. It holds for so long, or until the next.
    pub fn pause_for(&self, span: Duration) {
        *self.hold.asked_until.lock() = Some(Instant::now() + span);
        if !span.is_zero() {
            self.hold.asked.notify_one();
        }
    }
}

pub async fn run(node: Arc<IngestNode>, gateway: Arc<Gateway>) {
    let admission = &gateway.admission;
    let mut reviewed = Instant::now();
    loop {
        let fixes_per_s = admission.fixes_per_s();
        let weight = reviewed.elapsed().div_duration_f64(USUAL_SPAN).min(1.0);
        reviewed = Instant::now();
        {
            let mut usual = node.hold.usual_fixes_per_s.lock();
            *usual += weight * (fixes_per_s as f64 - *usual);
        }

        let is_asked = *node.hold.asked_until.lock() > Some(Instant::now());
        let are_alerts_due = node.are_fresh_alerts_due();
        // A gateway that is paused counts as crowded, so a hold lasts until the alerts are out.
        let has_much = admission.is_crowded() || fixes_per_s >= node.heavy_fixes_per_s();
        if is_asked || (are_alerts_due && has_much) {
            admission.pause_for(PAUSE);
        } else {
            admission.pause_for(Duration::ZERO);
        }
        if is_asked || are_alerts_due {
            node.next_tick(REVIEW_EVERY).await;
        } else {
            tokio::select! {
                biased;
                () = node.hold.asked.notified() => {}
                _ = timeout(node.until_next_close(), node.next_tick(IDLE_REVIEW_EVERY)) => {}
            }
        }
    }
}
