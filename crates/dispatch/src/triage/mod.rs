//! Ranks the alerts, and raises those that the feed cannot: gatherings, creeping groups, moving
//! crowds, and watched vehicles that go silent.
//!
//! These rest on evidence that is gone a minute later, such as the traffic around a group. So only
//! the coordinator looks, after each slice is published, and enters what it finds in a ledger of
//! [`Assessment`]s. Boards, searches and webhooks all read that, and so they agree. Triage keeps
//! nothing that a successor cannot read back or do without. It runs only on a cluster that has
//! dispatchers, webhooks or tags, so one that only serves the feed pays nothing for it.

mod approach;
pub mod assessment;
mod bygone;
mod case;
mod concerns;
pub mod facts;
mod grace;
mod last_leg;
mod meetings;
mod missed;
mod places;
pub mod priority;
pub mod ranking;
mod round;
pub mod ruling;
mod sentry;
mod silence;
mod standing;
#[cfg(test)]
mod tests;
pub mod turns;
pub mod weights;

use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Millis, Slice};
use convoy_service::{Report, Result, Service, ServiceError};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

#[cfg(doc)]
use self::assessment::Assessment;
pub use self::case::RENEW_SLICES;
use self::round::Triage;
pub use self::standing::AWAY_M;
use crate::tags::Tags;
use crate::{Dispatch, store, webhooks};

/// When somebody last used the console or its requests.
const USED_KEY: &str = "dispatch-used";
const USED_FOR_MS: Millis = 30 * 86_400_000;
const USED_GAP: Duration = Duration::from_secs(3_600);
const IDLE_GAP: Duration = Duration::from_secs(1);
const SLICE_WAIT: Duration = Duration::from_secs(10);
const RETRY_GAP: Duration = Duration::from_millis(200);
/// Triage has stopped if it has left this many slices, and finished no round for [`STOPPED_AFTER`].
const STOPPED_SLICES: Slice = 3;
const STOPPED_AFTER: Duration = Duration::from_secs(20);

/// The latest slices after which triage has ranked the new alerts, and has done all the rest.
#[derive(Clone, Copy, Default)]
pub struct Done {
    pub new: Slice,
    pub all: Slice,
}

#[derive(Default)]
pub struct Shared {
    done: watch::Sender<Done>,
    used: Notify,
    pub turns: turns::Turns,
}

impl Shared {
    /// Notes that somebody depends on triage.
    pub fn want(&self) {
        self.used.notify_one();
    }

    /// On the coordinator, waits up to `patience` for triage to come some way.
    pub async fn wait(&self, patience: Duration, test: impl Fn(&Done) -> bool) {
        timeout(patience, self.done.subscribe().wait_for(test)).await.ok();
    }
}

/// Run by every node.
pub async fn report_use(dispatch: &Dispatch) {
    let service = &*dispatch.service;
    loop {
        dispatch.triage.used.notified().await;
        let note = async || {
            service.learn_time().await?;
            service.change_records(vec![store::put(USED_KEY, &service.now_ms())]).await
        };
        while note().await.is_err() {
            sleep(IDLE_GAP).await;
        }
        sleep(USED_GAP).await;
    }
}

async fn is_used(service: &dyn Service) -> Result<bool> {
    let used = store::get::<Millis>(service, USED_KEY).await?;
    Ok(used.is_some_and(|used| service.now_ms() - used.value < USED_FOR_MS))
}

async fn is_wanted(service: &dyn Service) -> Result<bool> {
    Ok(is_used(service).await?
        || Tags::head(service).await?.0 > 0
        || !webhooks::endpoints::all(service).await?.is_empty())
}

/// How triage is doing, while it is wanted.
struct Pulse {
    /// When it began, or last finished a round.
    at: Instant,
    /// Why it has failed since.
    cause: Option<String>,
}

impl Pulse {
    fn now() -> Option<Self> {
        Some(Self { at: Instant::now(), cause: None })
    }
}

/// Run by the coordinator.
pub async fn run(dispatch: &Arc<Dispatch>) {
    let pulse = Mutex::new(None);
    let work = async {
        loop {
            if let Err(error) = while_wanted(dispatch, &pulse).await {
                note_failure(&pulse, error).await;
            }
        }
    };
    tokio::join!(work, report(dispatch, &pulse));
}

async fn note_failure(pulse: &Mutex<Option<Pulse>>, error: ServiceError) {
    tracing::debug!(%error, "triage failed");
    if let Some(pulse) = &mut *pulse.lock() {
        pulse.cause = Some(error.to_string());
    }
    sleep(RETRY_GAP).await;
}

/// Has the status say so while triage has stopped.
async fn report(dispatch: &Dispatch, pulse: &Mutex<Option<Pulse>>) {
    loop {
        let cause = (pulse.lock().as_ref().filter(|it| it.at.elapsed() > STOPPED_AFTER))
            .map(|it| it.cause.clone().unwrap_or_else(|| "it waits for an answer".into()));
        let done = dispatch.triage.done.borrow().all;
        let is_behind = cause.is_some()
            && dispatch.service.published().await.is_ok_and(|it| it - done >= STOPPED_SLICES);
        dispatch.service.report(Report::TriageStopped(cause.filter(|_| is_behind)));
        sleep(IDLE_GAP).await;
    }
}

async fn while_wanted(dispatch: &Arc<Dispatch>, pulse: &Mutex<Option<Pulse>>) -> Result<()> {
    let service = &*dispatch.service;
    if !is_wanted(service).await? {
        *pulse.lock() = None;
        // What ends while nobody wants alerts is not raised later.
        if store::get::<()>(service, bygone::HANDOVER_KEY).await?.is_some() {
            service.change_records(vec![store::remove(bygone::HANDOVER_KEY)]).await?;
        }
        // Saving tags or a webhook counts as a use.
        while !is_used(service).await? {
            sleep(IDLE_GAP).await;
        }
    }
    if pulse.lock().is_none() {
        *pulse.lock() = Pulse::now();
    }
    let (mut triage, mut checked) = (Triage::load(dispatch).await?, Instant::now());
    loop {
        let done = dispatch.triage.done.borrow().all;
        let round = async {
            let beat = dispatch.board.beat(SLICE_WAIT, |beat| beat.published > done).await?;
            if beat.published > done {
                triage.round().await?;
                *pulse.lock() = Pulse::now();
            }
            Result::Ok(())
        };
        if let Err(error) = round.await {
            note_failure(pulse, error).await;
        }
        if checked.elapsed() > USED_GAP {
            checked = Instant::now();
            if !is_wanted(service).await.unwrap_or(true) {
                return Ok(());
            }
        }
    }
}
