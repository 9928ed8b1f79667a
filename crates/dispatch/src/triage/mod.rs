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
use convoy_service::{ClusterStatus, Report, Result, Service, TriageLag};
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
/// A longer lag is a problem. After a failover several slices are published at once, which takes a moment.
const LAG_SLICES_MAX: Slice = 1;
const CATCHING_UP: Duration = Duration::from_millis(2_500);
const SLOW: &str = "it is at work, or waits for the shards' answers";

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

/// How far this coordinator's triage has come.
#[derive(Default)]
struct Pulse {
    /// The last slice that it has taken, once it has loaded its checkpoint.
    done: Option<Slice>,
    /// Why it has failed since it came that far.
    failure: Option<String>,
}

/// Run by the coordinator.
pub async fn run(dispatch: &Arc<Dispatch>) {
    dispatch.service.report(Report::Triage(TriageLag::default()));
    let pulse = Mutex::<Pulse>::default();
    let work = async {
        loop {
            let Err(error) = follow(dispatch, &pulse).await;
            tracing::debug!(%error, "triage goes back to its checkpoint");
            pulse.lock().failure = Some(error.to_string());
            sleep(RETRY_GAP).await;
        }
    };
    tokio::join!(work, report(&*dispatch.service, &pulse), routes::run(dispatch));
}

async fn follow(
    dispatch: &Arc<Dispatch>,
    pulse: &Mutex<Pulse>,
) -> Result<std::convert::Infallible> {
    // A large fleet's state takes a second to load, and has no use before the next slice is out.
    dispatch.service.until_fresh_alerts_are_out().await;
    let (mut driver, mut machine) = Driver::load(dispatch).await?;
    loop {
        let done = Some(machine.slice());
        dispatch.triage.done.send_replace(machine.slice());
        if pulse.lock().done < done {
            *pulse.lock() = Pulse { done, failure: None };
        }
        machine = driver.advance(machine).await?;
    }
}

async fn lag_slices(service: &dyn Service, pulse: &Mutex<Pulse>) -> Result<Slice> {
    let published = service.published().await?;
    let done = pulse.lock().done;
    let done = match done {
        Some(done) => done,
        None => match checkpoint::span(service).await? {
            Some(span) => *span.end(),
            None => first_cursor(&service.status().await?, None),
        },
    };
    Ok((published - done).max(0))
}

/// Keeps the status up to date.
async fn report(service: &dyn Service, pulse: &Mutex<Pulse>) {
    let mut kept_up = Instant::now();
    loop {
        if let Ok(slices) = lag_slices(service, pulse).await {
            if slices <= LAG_SLICES_MAX {
                kept_up = Instant::now();
            }
            let cause = || pulse.lock().failure.clone().unwrap_or_else(|| SLOW.into());
            let problem = (kept_up.elapsed() > CATCHING_UP).then(cause);
            service.report(Report::Triage(TriageLag { slices, problem }));
        }
        sleep(IDLE_GAP).await;
    }
}
