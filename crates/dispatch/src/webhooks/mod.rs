//! Webhooks in the Standard Webhooks format.
//!
//! There is no queue: each endpoint is a cursor into the alert feed, and one into the ledger of alarms
//! (its [`lane`]), so one that is down costs next to no space and loses nothing. The coordinator runs a task for each, and saves its progress in the
//! records; the next coordinator carries on from there, and may repeat a few messages.
//!
//! A drill posts nothing, since it has its original's endpoints and none of its traffic.

mod assessed;
pub mod change;
mod delivery;
pub mod endpoints;
mod lane;
mod memory;
mod message;
mod policy;
#[cfg(test)]
mod policy_tests;
mod restated;
mod rosters;
mod runner;
mod send;
mod silences;
mod state;
pub mod tenants;
mod timeline;
mod trial;
mod voided;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use convoy_service::{Report, WebhookStatus};
use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use self::timeline::Timeline;
use crate::Dispatch;

const RETRY_GAP: Duration = Duration::from_millis(50);
/// How soon the coordinator notices a changed endpoint.
const ENDPOINTS_GAP: Duration = Duration::from_secs(1);

pub async fn run_endpoints(dispatch: &Arc<Dispatch>) {
    loop {
        let (era, of_tenants) = (dispatch.service.era(), Mutex::default());
        let timeline = Arc::new(Timeline::read(dispatch.service.clone()).await);
        // The ledger of alarms would use numbers again that the lanes have passed.
        let have_gone_back = async {
            while dispatch.service.era() == era {
                sleep(ENDPOINTS_GAP).await;
            }
        };
        let has_parted = async {
            while !timeline.has_changed().await {
                sleep(ENDPOINTS_GAP).await;
            }
        };
        let is_live = !timeline.descent.is_drill;
        tokio::select! {
            () = have_gone_back => {}
            () = has_parted => {}
            () = run_own(dispatch, &timeline, &of_tenants) => {}
            () = tenants::runner::run(dispatch, &timeline, &of_tenants), if is_live => {}
        }
    }
}

/// Keeps one task running for the current version of each endpoint, and reports how they are doing.
async fn run_own(
    dispatch: &Arc<Dispatch>,
    timeline: &Arc<Timeline>,
    of_tenants: &Mutex<Vec<WebhookStatus>>,
) {
    let (mut tasks, shared) = (JoinSet::new(), Arc::<runner::Shared>::default());
    let mut running = HashMap::<(String, u64), AbortHandle>::new();
    loop {
        let Ok(wanted) = endpoints::all(&*dispatch.service).await else {
            sleep(RETRY_GAP).await;
            continue;
        };
        while tasks.try_join_next().is_some() {}
        running.retain(|(name, version), task| {
            if !wanted.iter().any(|it| it.name == *name && it.version == *version) {
                task.abort();
                return false;
            }
            !task.is_finished()
        });
        for endpoint in wanted.into_iter().filter(|_| !timeline.descent.is_drill) {
            let key = (endpoint.name.clone(), endpoint.version);
            running.entry(key).or_insert_with(|| {
                tasks.spawn(runner::run(
                    dispatch.clone(),
                    timeline.clone(),
                    shared.clone(),
                    endpoint,
                ))
            });
        }
        if let Ok(mut statuses) = endpoints::statuses(&*dispatch.service).await {
            statuses.extend_from_slice(&of_tenants.lock());
            dispatch.service.report(Report::Webhooks(statuses));
        }
        sleep(ENDPOINTS_GAP).await;
    }
}
