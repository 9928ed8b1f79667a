//! The alerts that closed in one hour, rebuilt from the stored feed and assessments.
//!
//! An alert *closes* when it ends or lapses. Searches go through the past hour by hour, and so does
//! a new board that looks for old alerts which nobody has handled.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Settings, Slice};
use convoy_service::{HOUR_MS, Hour, Result};
use tokio::time::Instant;

use crate::Dispatch;
use crate::actions::{self, Action};
use crate::board::Board;
use crate::board::alarm::lapse_slices;
use crate::board::incident::{Incident, IncidentId};
use crate::ledger::hour_of;
use crate::triage::assessment;

const PERIODS_KEPT: usize = 4;
/// Assessments may still be added, so a period is rebuilt after this long.
const AGE_MAX: Duration = Duration::from_secs(600);

pub struct Period {
    hour: Hour,
    /// The last slice that has been read.
    through: Slice,
    built: Instant,
    pub alerts: BTreeMap<IncidentId, Incident>,
}

/// The periods last rebuilt. One is rebuilt at a time.
#[derive(Default)]
pub struct Periods {
    kept: parking_lot::Mutex<VecDeque<Arc<Period>>>,
    turn: tokio::sync::Mutex<()>,
}

/// The last slice before an hour.
pub fn before(settings: &Settings, hour: Hour) -> Slice {
    settings.slice_of(hour * HOUR_MS - 1) - 1
}

impl Periods {
    /// An incident of a period that somebody has just looked at.
    pub fn recall(&self, id: &IncidentId) -> Option<Incident> {
        let kept = self.kept.lock();
        kept.iter().find_map(|it| it.alerts.get(id).filter(|it| it.ended.is_some()).cloned())
    }

    /// `retained` is the slice before the oldest that is retained, and `published` the latest.
    pub async fn get(
        &self,
        dispatch: &Dispatch,
        hour: Hour,
        [retained, published]: [Slice; 2],
    ) -> Result<Arc<Period>> {
        let settings = dispatch.service.charter()?.settings;
        let through = before(&settings, hour + 1).min(published);
        let is_it = |it: &&Arc<Period>| {
            (it.hour, it.through) == (hour, through) && it.built.elapsed() < AGE_MAX
        };
        let _turn = self.turn.lock().await;
        if let Some(period) = self.kept.lock().iter().find(is_it) {
            return Ok(period.clone());
        }
        // What stopped in the hour before is still an alert.
        let start =
            (before(&settings, hour) - lapse_slices(&settings) - 1).max(retained).min(through);
        let alerts = rebuild(dispatch, settings, hour, start, through).await?;
        let period = Arc::new(Period { hour, through, built: Instant::now(), alerts });
        let mut kept = self.kept.lock();
        kept.retain(|it| it.hour != hour);
        kept.push_front(period.clone());
        kept.truncate(PERIODS_KEPT);
        Ok(period)
    }
}

async fn rebuild(
    dispatch: &Dispatch,
    settings: Settings,
    hour: Hour,
    start: Slice,
    through: Slice,
) -> Result<BTreeMap<IncidentId, Incident>> {
    let service = &*dispatch.service;
    let ((_, roster), rules) =
        (service.groups(Some(start)).await?, dispatch.rules.current(service).await?);
    let assessments =
        assessment::read(service, 0, hour_of(&settings, start)..=hour, Vec::new()).await?;
    let begin = move || {
        let mut board = Board::new(settings, start, &roster, rules);
        board.learn_assessments(assessments);
        (board, BTreeMap::new())
    };
    let (mut board, mut alerts) = dispatch.bulk.run(begin).await;
    while board.published < through {
        let page = service.feed(Some(board.published), Duration::from_secs(1)).await?;
        let fold = move || {
            let wanted = page.slices.partition_point(|it| it.slice <= through);
            board.replay(&page.slices[..wanted], page.through.min(through));
            let closed = board.take_closed().into_iter();
            alerts.extend(closed.filter(|it| hour_of(&settings, it.0) == hour).map(|it| it.1));
            (board, alerts)
        };
        (board, alerts) = dispatch.bulk.run(fold).await;
    }
    dispatch.bulk.run(move || drop(board)).await;
    Ok(alerts)
}

/// Those of a period's alerts that pass a test, with their actions.
pub async fn with_actions(
    dispatch: &Dispatch,
    period: Arc<Period>,
    test: impl Fn(&IncidentId, &Incident) -> bool + Send + 'static,
) -> Result<Vec<(IncidentId, Incident, Vec<Action>)>> {
    let (settings, hour) = (dispatch.service.charter()?.settings, period.hour);
    let pick = move || {
        let passing = period.alerts.iter().filter(|(id, incident)| test(id, incident));
        Vec::from_iter(passing.map(|(id, incident)| (id.clone(), incident.clone())))
    };
    let alerts = dispatch.bulk.run(pick).await;
    let Some(raised) = alerts.iter().map(|(_, it)| it.raised.0).min() else {
        return Ok(Vec::new());
    };
    actions::join(&*dispatch.service, alerts, hour_of(&settings, raised)..=hour).await
}
