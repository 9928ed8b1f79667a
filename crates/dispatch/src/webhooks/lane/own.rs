//! The alarm lane of one of the service's own endpoints: its filter, its memory and its records.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Millis, Settings, Slice};
use convoy_service::wire::Cursor;
use convoy_service::{Charter, Descent, RecordChange, Result, Service, ServiceError};
use convoy_triage::ledger::{AlarmEntry, AlarmNews, Whence};
use convoy_triage::{Assessment, IncidentId, IncidentKind};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::super::endpoints::{self, Endpoint};
use super::super::message::Writer;
use super::super::policy::{Filter, lists};
use super::super::state::{difference, order, read_by_id};
use super::super::timeline::Timeline;
use super::super::voided::Voiding;
use super::{Due, Gate, Lane, Outbox, Post, Progress, Reading, has_press, insist};
use crate::alarms::Numbered;
use crate::ledger::Found;
use crate::rules::Rules;
use crate::store::{self, Stored};
use crate::{Dispatch, alarms};

pub const PREFIX: &str = "webhook-alarms/";
/// Of presses, and again of other messages.
const OWED_MAX: usize = 4_000;
/// Bounds the memory of an endpoint that takes presses while its last cursor is stuck.
const TOLD_EARLY_MAX: usize = 200_000;
/// Likewise, for one alert. Beyond either, a message may be sent twice.
const EARLY_COUNTS_MAX: usize = 16;
/// A successor repeats the messages since the last save, so saves are frequent, unless they are large.
const SAVE_GAP: Duration = Duration::from_millis(200);
const SAVE_GAP_A_RECORD: Duration = Duration::from_micros(50);
const RESTART_GAP: Duration = Duration::from_millis(200);
/// So many records of the memory stay within the size of one change.
const RECORDS_A_CHANGE: usize = 5_000;

/// The open alerts that the endpoint has been told of.
pub(super) type Told = BTreeMap<IncidentId, Tellings>;

/// A message tells of an alert with so many alarms. No count is told twice.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tellings {
    /// The highest, as far as the last cursor has come.
    in_order: u32,
    /// Those that queues have told beyond that. They leave out the counts that other queues still owe.
    early: BTreeSet<u32>,
}

impl Tellings {
    fn note_in_order(&mut self, count: u32) {
        self.in_order = count;
        self.early.retain(|it| *it > count);
    }

    fn has(&self, count: u32) -> bool {
        count <= self.in_order || self.early.contains(&count)
    }
}

/// An incident's ID follows. No name holds a tab.
fn told_prefix(name: &str) -> String {
    format!("told-alarm/{name}\t")
}

/// An endpoint from release 0.6.1 has none, and begins with the ledger.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub progress: Progress,
    /// How many restores it had seen when it was last sent the open alerts, unless it is new.
    restores: Option<usize>,
    /// An admin has moved it past the entries up to this number that are of no later slice than this.
    skipped: (u64, Slice),
}

/// The changes for an endpoint that is new, or whose `after` an admin sets. `was` is its other cursor.
/// Returns whether that only skips an alarm, so that the other cursor is to stay.
pub async fn moving(
    service: &dyn Service,
    name: &str,
    was: Option<Cursor>,
    after: Option<Cursor>,
) -> Result<(RecordChange, bool)> {
    let key = format!("{PREFIX}{name}");
    let (version, mut saved) = store::get_or_default::<Saved>(service, &key).await?;
    let last = alarms::last(service).await?;
    let Some(after) = after else {
        saved.progress.move_to(last);
        return Ok((store::swap(key, version, &saved), false));
    };
    let (through, progress) = (after.through(), &mut saved.progress);
    let goes_back = was.is_none_or(|it| order(after) < order(it));
    let is_skip = progress.problem.is_some()
        && progress.owed.iter().any(|it| Cursor::after_slice(it.slice) == after);
    if goes_back && !is_skip {
        progress.move_to(alarms::cursor_after(service, through).await?);
        progress.owed.clear();
    }
    progress.owed.retain(|it| it.slice > through);
    progress.problem = None;
    saved.skipped = (last, through);
    Ok((store::swap(key, version, &saved), goes_back && is_skip))
}

pub async fn forgetting(service: &dyn Service, name: &str) -> Result<Vec<RecordChange>> {
    let told = store::raw(service, &told_prefix(name)).await?.into_iter().map(|it| it.0);
    Ok(told.chain([format!("{PREFIX}{name}")]).map(store::remove).collect())
}

/// Whether a filter lets an alert through, by what held when its entry was made, and by the zones of `time_ms`.
fn passes((filter, rules): (&Filter, &Rules), alert: &Assessment, time_ms: Millis) -> bool {
    let holds = |zone: &String| rules.zone_held(zone, alert.place, time_ms);
    let Filter { types, kinds, zones, tags, min_priority, .. } = filter;
    let Some(ruling) = &alert.ruling else { return false };
    let latest = alert.presses().and_then(|it| it.listed.last().copied());
    // It may be in any zone.
    let has_no_place = latest.is_some_and(|it| it.whence == Whence::Unknown);
    types.is_empty()
        && !ruling.muted
        && (kinds.is_empty() || IncidentKind::Guard.is_among(kinds, true))
        && (zones.is_empty() || has_no_place || zones.iter().any(holds))
        && (tags.is_empty() || tags.iter().any(|it| lists(ruling, it)))
        && (alert.priority() >= *min_priority || has_press(alert))
}

/// Takes an entry into the memory, and returns whether its message is to be sent.
pub(super) fn judge(
    terms: (&Filter, &Rules),
    settings: &Settings,
    told: &mut Told,
    (entry, reading): (&AlarmEntry, Reading),
) -> bool {
    let (alert, is_news) = match &entry.news {
        AlarmNews::Repeated(_) => return false,
        AlarmNews::Ended(alert) => return told.remove(&alert.incident).is_some(),
        AlarmNews::Raised(_, alert) => (alert, true),
        AlarmNews::Changed(alert) => {
            (alert, !told.get(&alert.incident).is_some_and(|it| it.has(alert.alarms())))
        }
    };
    // Its own slice may still be open, so that a zone could yet change before the close.
    let time_ms = entry.row().map_or(settings.close_of(entry.slice - 1), |it| it.received_ms);
    let is_due = is_news && passes(terms, alert, time_ms);
    if is_due && reading == Reading::InOrder {
        told.entry(alert.incident.clone()).or_default().note_in_order(alert.alarms());
    } else if is_due && told.len() < TOLD_EARLY_MAX {
        let early = &mut told.entry(alert.incident.clone()).or_default().early;
        early.insert(alert.alarms());
        if early.len() > EARLY_COUNTS_MAX {
            early.pop_first();
        }
    }
    is_due
}

/// Returns once the endpoint has been changed.
pub async fn run(
    dispatch: Arc<Dispatch>,
    endpoint: Stored<Arc<Endpoint>>,
    (timeline, gate, voiding): (Arc<Timeline>, Arc<Gate>, Arc<Voiding>),
) {
    loop {
        let outcome = async {
            Follower::load(&dispatch, &endpoint, &timeline.descent)
                .await?
                .run(&gate, &voiding)
                .await
        };
        match outcome.await {
            Ok(()) => return,
            Err(error) => {
                tracing::debug!(webhook = endpoint.name, %error, "resuming the alarms as saved")
            }
        }
        sleep(RESTART_GAP).await;
    }
}

struct Follower<'a> {
    dispatch: &'a Dispatch,
    endpoint: &'a Stored<Arc<Endpoint>>,
    charter: Arc<Charter>,
    descent: &'a Descent,
    lane: Lane,
    /// They change only together with the outbox, under its lock.
    told: Mutex<Told>,
    restores: Mutex<Option<usize>>,
    loaded: (u64, Saved),
}

impl<'a> Follower<'a> {
    async fn load(
        dispatch: &'a Dispatch,
        endpoint: &'a Stored<Arc<Endpoint>>,
        descent: &'a Descent,
    ) -> Result<Self> {
        let (service, name) = (&*dispatch.service, &endpoint.name);
        let loaded = store::get_or_default::<Saved>(service, &format!("{PREFIX}{name}")).await?;
        let told = read_by_id(service, &told_prefix(name)).await?.into();
        let lane = Lane::new(loaded.1.progress.clone(), OWED_MAX);
        let restores = loaded.1.restores.into();
        Ok(Self {
            dispatch,
            endpoint,
            charter: service.charter()?,
            descent,
            lane,
            told,
            restores,
            loaded,
        })
    }

    async fn run(&self, gate: &Gate, voiding: &Voiding) -> Result<()> {
        let service = &*self.dispatch.service;
        let sender = &self.endpoint.value.sender().map_err(ServiceError::Rejected)?;
        let send = |it: Post| async move { sender.post(&it.id, &it.body).await };
        let post = |it: Arc<Post>, _| async move { voiding.tell_before(&it, send).await };
        let rules = &*self.dispatch.rules.current(service).await?;
        if self.is_replaced().await? {
            return Ok(());
        }
        let catch_up = async {
            let recalled = self.lane.recall(service, |due, entry| self.write(rules, due, entry));
            tokio::join!(recalled, self.restate(rules));
            std::future::pending().await
        };
        tokio::select! {
            // First, so that it takes the memory as it was loaded for what is saved.
            biased;
            Err(error) = self.keep_saving() => Err(error),
            () = self.follow(|it| Some(it.head())) => Ok(()),
            () = self.follow(Outbox::wanted) => Ok(()),
            never = self.lane.send(gate, post) => match never {},
            never = catch_up => never,
        }
    }

    async fn is_replaced(&self) -> Result<bool> {
        let Stored { name, version, .. } = self.endpoint;
        let key = format!("{}{name}", endpoints::PREFIX);
        let stored = store::get::<()>(&*self.dispatch.service, &key).await?;
        Ok(stored.is_none_or(|it| it.version != *version))
    }

    fn write(&self, rules: &Rules, due: Due, entry: &AlarmEntry) -> Option<Post> {
        let writer = Writer { charter: &self.charter, rules, assessed: &Default::default() };
        let (alert, now) = (entry.alert()?, due.restated_in.unwrap_or(entry.slice));
        let message = writer.of_silence(alert, alert.silence?, now);
        Some(Post { id: message.webhook_id(self.descent), body: message.body })
    }

    /// Reads on from a cursor, for as long as the endpoint has this version.
    async fn follow(&self, cursor: fn(&Outbox) -> Option<u64>) {
        let (service, (last_skipped, skipped_through)) =
            (&*self.dispatch.service, self.loaded.1.skipped);
        loop {
            let after = self.lane.until_some(cursor).await;
            let page = insist(|| alarms::wait(self.dispatch, after)).await;
            let read = || async {
                tokio::try_join!(self.dispatch.rules.current(service), self.is_replaced())
            };
            let (rules, false) = insist(read).await else { return };
            let terms = (&self.endpoint.value.filter, &*rules);
            let is_due = |due: Due, entry: &AlarmEntry, reading| {
                let is_skipped = due.number <= last_skipped && due.slice <= skipped_through;
                let told = &mut *self.told.lock();
                judge(terms, &self.charter.settings, told, (entry, reading)) && !is_skipped
            };
            let write = |due, entry: &AlarmEntry| self.write(&rules, due, entry);
            self.lane.take((after, &page), |_| true, is_due, write);
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Sends the open alerts as released: to a new endpoint, and after a restore, whose original may
    /// have ended them.
    async fn restate(&self, rules: &Rules) {
        let restores = Some(self.descent.restores.len());
        if *self.restores.lock() != restores {
            let owe = |open: &_, now| self.lane.edit(|it| self.owe_open(it, rules, open, now));
            super::restate(&*self.dispatch.service, owe).await;
            self.lane.edit(|_| *self.restores.lock() = restores);
        }
    }

    fn owe_open(
        &self,
        outbox: &mut Outbox,
        rules: &Rules,
        open: &Found<Numbered>,
        now: Slice,
    ) -> bool {
        if outbox.after() > open.through {
            return false;
        }
        let (filter, from) = (&self.endpoint.value.filter, self.loaded.1.progress.after);
        let (told, now_ms) = (&mut *self.told.lock(), self.dispatch.service.now_ms());
        for (number, entry) in &open.entries {
            let Some(alert) = entry.alert() else { continue };
            // A start of an earlier timeline may have been delivered there, and then ended.
            let is_fresh = self.loaded.1.restores.is_none() || self.descent.is_present(entry.slice);
            let is_followed =
                is_fresh && *number > from && matches!(entry.news, AlarmNews::Raised(..));
            let was_told = told.contains_key(&alert.incident);
            if is_followed || !(was_told || passes((filter, rules), alert, now_ms)) {
                continue;
            }
            told.entry(alert.incident.clone()).or_default().note_in_order(alert.alarms());
            let due = Due::new(*number, entry, Some(entry.slice.max(now)));
            if let Some(post) = self.write(rules, due, entry) {
                outbox.owe(due, entry, post);
            }
        }
        true
    }

    /// Every save is a compare-and-set, so a deposed coordinator stops at its next one.
    async fn keep_saving(&self) -> Result<Infallible> {
        let (service, name) = (&*self.dispatch.service, &self.endpoint.name);
        let (key, prefix) = (format!("{PREFIX}{name}"), told_prefix(name));
        let ((mut version, mut saved), mut saved_told) =
            (self.loaded.clone(), self.told.lock().clone());
        loop {
            let now = |outbox: &Outbox| Saved {
                progress: outbox.progress(),
                restores: *self.restores.lock(),
                skipped: saved.skipped,
            };
            self.lane.until(|it| now(it) != saved).await;
            let (new, told) = self.lane.look(|it| (now(it), self.told.lock().clone()));
            let changes = difference(&prefix, &saved_told, &told).concat();
            let mut parts = Vec::from_iter(changes.chunks(RECORDS_A_CHANGE));
            // Only the last change moves the cursor.
            let last = parts.pop().unwrap_or_default();
            for (part, value) in parts.into_iter().map(|it| (it, &saved)).chain([(last, &new)]) {
                let swap = store::swap(&key, version, value);
                service.change_records([part, &[swap]].concat()).await?;
                // The store does not say which version it gave, and somebody may have written since.
                let stored = store::get::<Saved>(service, &key).await?;
                let stored = stored.filter(|it| it.value == *value);
                version =
                    stored.ok_or_else(|| ServiceError::Rejected("it was moved".into()))?.version;
            }
            (saved, saved_told) = (new, told);
            let records = saved_told.len() + saved.progress.owed.len();
            sleep(SAVE_GAP + SAVE_GAP_A_RECORD * records as u32).await;
        }
    }
}
