//! Runs the state machine of [`convoy_triage`] on the coordinator.
//!
//! It gives the machine each published slice, fetches the evidence that it asks for, and commits its
//! entries together with its state. Boards, searches and webhooks read those entries. Nothing here
//! decides an alert, and publishing never waits for it. It runs whether or not anybody looks,
//! since what it finds cannot be made up for later.

mod alarms;
pub mod checkpoint;
mod departures;
mod driver;
pub mod entries;
pub mod feed;
pub mod inputs;
mod intake;
pub mod legacy;
pub mod lost_groups;
mod meetings;
pub mod ranking;
mod routes;
#[cfg(test)]
pub mod simulated;
#[cfg(test)]
mod tests;
pub mod weights;

use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Millis, Settings, Slice};
use convoy_service::{ClusterStatus, Report, Result, Service};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use self::driver::Driver;
pub use self::driver::first_cursor;
use crate::Dispatch;

/// An alarm that is at most this late is sure to find the rules of its time.
const ALARM_DELAY_MS: Millis = 60_000;
const IDLE_GAP: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_millis(200);
/// Triage has stopped if it has left this many slices, and finished none for [`STOPPED_AFTER`].
const STOPPED_SLICES: Slice = 3;
const STOPPED_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Shared {
    /// The ledger has all the entries of the slices up to this one.
    done: watch::Sender<Slice>,
    marks: feed::Marks,
}

impl Shared {
    /// On the coordinator, waits until triage has finished a slice. Returns the last that it has.
    pub async fn reach(&self, slice: Slice) -> Slice {
        *self.done.subscribe().wait_for(|done| *done >= slice).await.expect("the sender is here")
    }
}

/// The rules of earlier times have no bearing on a slice.
pub fn rules_needed_ms(settings: &Settings, slice: Slice) -> Millis {
    settings.start_of(slice) - convoy_triage::IN_DOUBT_MS - ALARM_DELAY_MS
}

/// The same for all the slices that triage has yet to take.
pub async fn rules_needed_from_ms(service: &dyn Service, status: &ClusterStatus) -> Result<Millis> {
    let done = checkpoint::span(service).await?.map(|it| *it.end());
    let done = done.unwrap_or_else(|| driver::first_cursor(status, None));
    Ok(rules_needed_ms(&status.charter.settings, done + 1))
}

/// When triage began or last came further, and why it has failed since.
type Pulse = Mutex<(Instant, Option<String>)>;

/// Run by the coordinator.
pub async fn run(dispatch: &Arc<Dispatch>) {
    dispatch.service.report(Report::TriageStopped(None));
    let pulse = Pulse::new((Instant::now(), None));
    let work = async {
        loop {
            let Err(error) = follow(dispatch, &pulse).await;
            tracing::debug!(%error, "triage goes back to its checkpoint");
            pulse.lock().1 = Some(error.to_string());
            sleep(RETRY_GAP).await;
        }
    };
    tokio::join!(work, report(dispatch, &pulse), routes::run(dispatch));
}

async fn follow(dispatch: &Arc<Dispatch>, pulse: &Pulse) -> Result<std::convert::Infallible> {
    // A large fleet's state takes a second to load, and has no use before the next slice is out.
    dispatch.service.until_fresh_alerts_are_out().await;
    let (mut driver, mut machine) = Driver::load(dispatch).await?;
    loop {
        let before = dispatch.triage.done.send_replace(machine.slice());
        if before < machine.slice() {
            *pulse.lock() = (Instant::now(), None);
        }
        machine = driver.advance(machine).await?;
    }
}

/// Has the status say so while triage has stopped.
async fn report(dispatch: &Dispatch, pulse: &Pulse) {
    loop {
        let (since, cause) = pulse.lock().clone();
        let done = *dispatch.triage.done.borrow();
        let is_behind = since.elapsed() > STOPPED_AFTER
            && dispatch.service.published().await.is_ok_and(|it| it - done >= STOPPED_SLICES);
        let cause = is_behind.then(|| cause.unwrap_or_else(|| "it waits for an answer".into()));
        dispatch.service.report(Report::TriageStopped(cause));
        sleep(IDLE_GAP).await;
    }
}
