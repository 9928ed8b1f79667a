//! What triage does after each slice: first the new and closed alerts, which webhooks wait for, then the rest.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Millis, Settings, Slice, Vehicle};
use convoy_service::{Append, Ledger, LedgerEntry, Result, Service, ServiceError, Sighting};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::RETRY_GAP;
use super::assessment::Assessment;
use super::bygone::Bygones;
use super::case::{self, Case, TripAlerts};
use super::concerns::{self, Concerns};
use super::facts::Tracks;
use super::meetings::{Meeting, Meetings};
use super::missed::Makeup;
use super::places::Places;
use super::sentry::Sentry;
use super::standing::Patrol;
use crate::board::incident::{IncidentId, IncidentKind};
use crate::board::{self, Board};
use crate::rules::Rules;
use crate::webhooks::endpoints;
use crate::{Dispatch, ledger, locate, store};

/// The most alerts that are assessed after one slice. Those that have waited longest come first.
const CASES_MAX: usize = 4_000;
/// Evidence that takes longer than this is done without.
pub const EVIDENCE_TIME_MAX: Duration = Duration::from_secs(3);
/// How long open alerts wait to be looked up, which tells whether they have left a muted zone.
const PLACES_WAIT: Duration = Duration::from_millis(500);
/// How long a new coordinator waits for the earlier meetings, which may lie in an object store.
const MEETINGS_WAIT: Duration = Duration::from_millis(250);
/// An append stays small, so that no slice waits long behind it.
const ENTRIES_AN_APPEND: usize = 400;

pub struct Triage<'a> {
    dispatch: &'a Dispatch,
    settings: Settings,
    concerns: Arc<tokio::sync::Mutex<Concerns>>,
    sentry: Sentry<'a>,
    bygones: Bygones,
    makeup: Makeup,
    meetings: Arc<Mutex<Meetings>>,
    _recalling: JoinSet<()>,
    looks: Arc<Mutex<Looks>>,
}

/// When each open alert was last looked at, while there are too many for one round. A look that
/// finds no news leaves no assessment to tell by.
type Looks = HashMap<IncidentId, Slice>;

/// The alerts that pass a test, those that were looked at longest ago first.
fn cases(
    board: &Board,
    trips: &TripAlerts,
    looks: &mut Looks,
    test: impl Fn(&board::incident::Incident) -> bool,
) -> Vec<Case> {
    let mut found: Vec<_> = board.iter().filter(|(_, incident)| test(incident)).collect();
    found.sort_by_cached_key(|(id, it)| {
        (looks.get(id).copied().max(it.assessment.as_ref().map(|it| it.slice)), -it.raised.0)
    });
    let left = found.split_off(found.len().min(CASES_MAX));
    let earlier = std::mem::take(looks);
    if !left.is_empty() {
        looks.extend(left.iter().filter_map(|(id, _)| Some(((*id).clone(), *earlier.get(id)?))));
        looks.extend(found.iter().map(|(id, _)| ((*id).clone(), board.published)));
    }
    found.into_iter().map(|(id, it)| Case::new(board, trips, id, it)).collect()
}

/// The span of the fixes that the shards still have in memory, and up to when those are complete.
pub fn latest_window(
    service: &dyn Service,
    settings: &Settings,
    slice: Slice,
) -> (Range<Millis>, Millis) {
    let slice = slice.max(settings.closed_at(service.now_ms()));
    (window_of(settings, slice), settings.end_of(slice))
}

/// That span while a slice is the latest to have closed.
pub fn window_of(settings: &Settings, slice: Slice) -> Range<Millis> {
    settings.end_of(slice + 1) - settings.look_back_ms..settings.close_of(slice + 1)
}

/// How many others now stand where each group stood.
pub async fn standing_around(
    service: &dyn Service,
    settings: &Settings,
    slice: Slice,
    cases: &[Case],
) -> Result<Vec<usize>> {
    if cases.is_empty() {
        return Ok(Vec::new());
    }
    let around = service.neighbours(cases.iter().map(|it| it.assessment.place).collect()).await?;
    let others = cases.iter().zip(&around).flat_map(|(case, it)| concerns::others(case, it));
    let (others, (window, _)) =
        (others.cloned().collect(), latest_window(service, settings, slice));
    let tracks = locate::tracks(service, others, window, EVIDENCE_TIME_MAX).await;
    Ok(cases
        .iter()
        .zip(&around)
        .map(|(case, it)| concerns::bystanders(case, it, &tracks))
        .collect())
}

impl<'a> Triage<'a> {
    pub async fn load(dispatch: &'a Arc<Dispatch>) -> Result<Self> {
        let service = &*dispatch.service;
        let (places, sentry) = tokio::try_join!(Places::load(service), Sentry::load(dispatch))?;
        if let Some(slice) = endpoints::foremost(service).await? {
            dispatch.triage.turns.pass(slice).await;
        }
        let (meetings, mut recalling) = (Arc::<Mutex<Meetings>>::default(), JoinSet::new());
        let count = Meetings::count(service).await?;
        recalling.spawn(Meetings::recall(meetings.clone(), dispatch.clone(), count));
        timeout(MEETINGS_WAIT, recalling.join_next()).await.ok();
        let settings = service.charter()?.settings;
        let concerns = Arc::new(tokio::sync::Mutex::new(Concerns::new(places, settings)));
        Ok(Self {
            dispatch,
            settings,
            bygones: Bygones::load(dispatch, concerns.clone()).await?,
            makeup: Makeup::new(),
            concerns,
            sentry,
            meetings,
            _recalling: recalling,
            looks: Arc::default(),
        })
    }

    pub async fn round(&mut self) -> Result<()> {
        let (dispatch, began) = (self.dispatch, Instant::now());
        let pick = |board: &Board| {
            let is_urgent = |it: &_| case::is_new(it) || case::has_just_closed(board, it);
            (board.published, cases(board, &TripAlerts::on(board), &mut Looks::new(), is_urgent))
        };
        let (slice, mut new) = dispatch.board.read(pick).await?;
        // The board's copy may lack a mute that was made just before the slice closed.
        let rules = dispatch.rules.current(&*dispatch.service).await?;
        let tracks = self.latest(slice, new.iter().flat_map(Case::witnesses).collect()).await;
        new.iter_mut().for_each(|case| case.measure(&self.settings, &tracks));
        let met = self.record(rules.clone(), new, tracks).await?;
        dispatch.triage.done.send_modify(|done| done.new = slice);
        let new_took = began.elapsed();

        board::read_assessments(dispatch).await?;
        dispatch.board.beat(PLACES_WAIT, |beat| beat.located >= slice).await?;
        let (looked, more_met) = self.assess_the_rest(rules.clone()).await?;
        let bygone_met = self.raise_bygones(rules, looked).await?;
        dispatch.triage.done.send_modify(|done| done.all = slice);
        let append = |part: &[_]| {
            let append = Append { ledger: Ledger::Meetings, if_last: None, entries: part.to_vec() };
            dispatch.service.append(Vec::new(), append)
        };
        append_all(&[met, more_met, bygone_met].concat(), append).await?;
        let mut handover = self.sentry.hand_over(looked).await;
        handover.extend(self.bygones.hand_over(&*dispatch.service)?);
        dispatch.service.change_records(handover).await?;
        board::read_assessments(dispatch).await?;
        self.concerns.lock().await.places.save(&*dispatch.service).await?;
        tracing::debug!(slice, ?new_took, took = ?began.elapsed(), "triaged");
        Ok(())
    }

    /// Returns the entries of new meetings.
    async fn raise_bygones(&mut self, rules: Arc<Rules>, slice: Slice) -> Result<Vec<LedgerEntry>> {
        let (service, cases) = (&*self.dispatch.service, self.bygones.look(slice).await);
        let hours = cases.iter().map(|it| ledger::hour_of(&self.settings, it.assessment.slice));
        let hours =
            BTreeSet::from_iter(hours.filter(|it| *it < ledger::hour_of(&self.settings, slice)));
        let met = self.record(rules, cases, Tracks::new()).await?;
        if !hours.is_empty() {
            let reopen = || async {
                Result::Ok(
                    service
                        .change_records(vec![board::backlog::reopen(service, &hours).await?])
                        .await,
                )
            };
            store::retry(reopen).await?;
        }
        Ok(met)
    }

    /// The fixes that the shards still have in memory.
    async fn latest(&self, slice: Slice, vehicles: Vec<Vehicle>) -> Tracks {
        let (service, settings) = (&*self.dispatch.service, &self.settings);
        let (window, _) = latest_window(service, settings, slice);
        locate::tracks(service, vehicles, window, EVIDENCE_TIME_MAX).await
    }

    /// Returns the slice that it has looked at, and the entries of new meetings.
    async fn assess_the_rest(&mut self, rules: Arc<Rules>) -> Result<(Slice, Vec<LedgerEntry>)> {
        let (service, settings) = (&*self.dispatch.service, self.settings);
        let mut concerns = self.concerns.clone().lock_owned().await;
        let now_ms = service.now_ms();
        let (looks, makes_up) = (self.looks.clone(), !self.makeup.is_resting());
        let pick = move |board: &Board| {
            let trips = TripAlerts::on(board);
            let mut cases = cases(board, &trips, &mut looks.lock(), |incident| {
                case::is_current(board, incident)
            });
            let (suspects, patrol): (_, Patrol) = concerns.suspects(board, &trips, now_ms);
            cases.extend(suspects);
            let missed = makes_up.then(|| Makeup::suspects(&concerns.standings, board, &trips));
            (board.published, cases, missed.unwrap_or_default(), patrol, concerns)
        };
        let (slice, mut cases, mut missed, patrol, mut concerns) =
            self.dispatch.board.read(pick).await?;
        let witnesses =
            cases.iter().flat_map(Case::witnesses).chain(patrol.iter().map(|it| it.1.clone()));
        let mut tracks = self.latest(slice, witnesses.collect()).await;
        concerns.note_patrol(patrol, &tracks, now_ms);
        let measure = move || {
            for case in &mut cases {
                case.measure(&settings, &tracks);
                concerns::follow(case, &tracks);
            }
            (cases, tracks)
        };
        (cases, tracks) = self.dispatch.ranking.run(measure).await;

        let around = self.count_neighbours(&mut cases, &tracks).await;
        let suspects = around.iter().filter(|(index, _)| !cases[**index].is_alert);
        let others = suspects.flat_map(|(index, around)| concerns::others(&cases[*index], around));
        tracks.extend(self.latest(slice, others.cloned().collect()).await);
        let suspects = cases.iter_mut().enumerate().filter(|(_, case)| !case.is_alert);
        let alone = suspects.filter_map(|(index, case)| {
            concerns.judge(case, around.get(&index), &tracks, service.now_ms()).then_some(case)
        });
        let alone = alone.collect();
        concerns.raise_gatherings(service, &rules.tags, alone, &tracks).await;
        cases.retain(|case| case.is_alert);
        missed.retain(|it| {
            cases.iter().all(|case| case.assessment.incident != it.assessment.incident)
        });
        cases.extend(self.makeup.judge(self.dispatch, &mut concerns, missed).await);
        let cases = self.sentry.look(slice, rules.tags.clone(), cases).await;
        Ok((slice, self.record(rules, cases, tracks).await?))
    }

    /// Returns the vehicles around the groups that are due, each by its place in `cases`.
    async fn count_neighbours(
        &self,
        cases: &mut [Case],
        tracks: &Tracks,
    ) -> HashMap<usize, Sighting> {
        let is_due = |case: &Case| {
            let is_wanted = case.is_alert || case.kind == IncidentKind::Stationary;
            case.is_group()
                && is_wanted
                && !case.has_closed
                && (case.is_due() || case.assessment.others_near.is_none())
        };
        let due = cases.iter().enumerate().filter(|(_, case)| is_due(case));
        let placed = due.filter_map(|(index, case)| Some((index, case.latest_place(tracks)?)));
        let (indices, places): (Vec<_>, Vec<_>) = placed.unzip();
        if places.is_empty() {
            return HashMap::new();
        }
        let found = timeout(EVIDENCE_TIME_MAX, self.dispatch.service.neighbours(places)).await;
        let found = found.ok().and_then(Result::ok).unwrap_or_default();
        for (&index, around) in indices.iter().zip(&found) {
            let case = &mut cases[index];
            let beyond_members = around.total.saturating_sub(case.members.len() as u64) as usize;
            case.assessment.others_near =
                Some(concerns::others(case, around).count().max(beyond_members) as u32);
        }
        indices.into_iter().zip(found).collect()
    }

    /// Ranks the cases, and enters those that have changed. Returns the entries of new meetings.
    async fn record(
        &self,
        rules: Arc<Rules>,
        cases: Vec<Case>,
        tracks: Tracks,
    ) -> Result<Vec<LedgerEntry>> {
        let (meetings, settings) = (self.meetings.clone(), self.settings);
        let rank = move || {
            let (mut assessed, mut met, mut meetings) = (Vec::new(), Vec::new(), meetings.lock());
            for mut case in cases {
                let hour = ledger::hour_of(&settings, case.assessment.slice);
                let Assessment { incident, raised, .. } = case.assessment.clone();
                if case.is_group() && case.previous.is_none() {
                    let meeting = Meeting::new(incident.clone(), raised, &case.members);
                    case.assessment.earlier = meetings.before(&meeting);
                    met.push(ledger::entry(hour, String::new(), &meeting));
                    meetings.add(meeting);
                }
                case.rank(&settings, &rules, &tracks);
                if case.is_news() {
                    assessed.push(case.assessment);
                }
            }
            (assessed, met)
        };
        let (assessed, met) = self.dispatch.ranking.run(rank).await;
        let (service, turns) = (&*self.dispatch.service, &self.dispatch.triage.turns);
        append_all(&assessed, |part| turns.enter(service, &settings, part)).await.map(|()| met)
    }
}

/// Tries each part until it is done, since what a round has found may not be found again. An entry
/// that is made twice does no harm.
async fn append_all<'a, T, F: Future<Output = Result<()>>>(
    all: &'a [T],
    append: impl Fn(&'a [T]) -> F,
) -> Result<()> {
    for part in all.chunks(ENTRIES_AN_APPEND) {
        loop {
            match append(part).await {
                Err(ServiceError::Overloaded(_) | ServiceError::Unavailable(_)) => {
                    sleep(RETRY_GAP).await
                }
                outcome => break outcome?,
            }
        }
    }
    Ok(())
}
