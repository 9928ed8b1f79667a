//! Tells boards and webhooks of an alarm before its slice has closed.
//!
//! The machine foresees the alert, which its slice then raises under the same ID. So nothing here
//! must succeed, or be done only once.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use convoy_service::{Result, Service};
use convoy_triage::{Assessment, Machine};
use tokio::time::sleep;

use crate::{Dispatch, store};

/// It holds the foreseen alerts until triage's next commit.
pub const KEY: &str = "triage-urgent";
/// More in one slice wait for its close.
const ALERTS_MAX: usize = 200;
const READS_GAP: Duration = Duration::from_millis(200);

pub async fn read(service: &dyn Service) -> Result<Vec<Assessment>> {
    Ok(store::get_or_default(service, KEY).await?.1)
}

/// Run while the machine waits for its next slice.
pub async fn tell(dispatch: &Dispatch, machine: &Machine) -> Infallible {
    let (service, slice, mut told) = (&*dispatch.service, machine.slice() + 1, BTreeMap::new());
    loop {
        let alarmed = service.next_alarmed().await.into_iter();
        let news =
            alarmed.filter(|(id, alarms)| !told.contains_key(id) && machine.heeds(id, *alarms));
        let news = Vec::from_iter(news.map(|it| it.0).take(ALERTS_MAX - told.len()));
        if news.is_empty() {
            continue;
        }
        let foresee = async {
            let (alarms, rules) =
                tokio::try_join!(service.alarms(slice, news), dispatch.rules.current(service))?;
            let found = machine.foresee(service.charter()?.at(slice).settings, rules, &alarms);
            if found.is_empty() {
                return Ok(());
            }
            told.extend(found.into_iter().map(|it| (it.incident.vehicle.clone(), it)));
            let all = Vec::from_iter(told.values().cloned());
            let change = store::put(KEY, &all);
            dispatch.triage.urgent.send_replace(all);
            service.change_records(vec![change]).await
        };
        if let Err(error) = foresee.await {
            tracing::debug!(%error, "an alarm waits for the close");
        }
        sleep(READS_GAP).await;
    }
}
