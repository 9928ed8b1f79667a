//! Judges the standing groups that ended before their verdict: while they waited for it, or between
//! two of triage's looks, as during a failover.
//!
//! It follows the feed in the background, and takes its evidence from the stored groups and fixes.
//! A successor goes on from the [`Handover`], so no limit and no failover loses such a group.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{
    Ending, Event, Group, GroupChange, GroupEvent, GroupId, Kind, Millis, Settings, Slice,
};
use convoy_service::{RecordChange, Result, SECOND_VERSION, Service, ServiceError};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::approach::{Archive, Meeting};
use super::assessment::Bygone;
use super::case::Case;
use super::concerns::Concerns;
use super::round::standing_around;
use super::standing::{self, Debt, Departed, JUDGED_MAX, Stock, Waits};
use crate::board::incident::{Incident, IncidentId};
use crate::board::{Board, Dossier};
use crate::incidents::history;
use crate::{Dispatch, losses, store};

pub const HANDOVER_KEY: &str = "standing-unjudged";
/// How long a round waits for the verdicts. Those that come later count in the next.
const VERDICTS_WAIT: Duration = Duration::from_millis(500);
/// A group whose members' approach cannot be read for this long is raised without it.
const APPROACH_WAIT_MS: Millis = 3_600_000;
/// So many pending groups are handed over one by one, so many undecided ones, and so many waits.
const HANDED_OVER_MAX: usize = 2_000;

#[derive(Serialize, Deserialize)]
struct Handover {
    /// It lies before any such group that is not listed. A successor judges all that follow it,
    /// with less evidence than those had that were judged while they stood.
    unread: Frontier,
    pending: Vec<Pending>,
    undecided: BTreeSet<IncidentId>,
    waits: Waits,
}

/// Every standing group that was born or has ended earlier is pending or undecided, or has had its verdict.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Frontier {
    born: Slice,
    ended: Slice,
}

#[derive(Clone, Serialize, Deserialize)]
struct Pending {
    id: GroupId,
    ended: Slice,
    /// Its end's place in that slice, and the event.
    end: (u32, GroupEvent),
    /// When it was found to have ended.
    since: Slice,
    /// Its verdict is due from this slice on.
    due: Slice,
    /// Whether its members are known to have come from elsewhere.
    has_come: bool,
    /// If it has been seen alone, how many others stood around it.
    bystanders: Option<usize>,
    /// Whether it counts towards a usual place.
    is_visit: bool,
}

struct Inquest {
    dispatch: Arc<Dispatch>,
    concerns: Arc<Mutex<Concerns>>,
    archive: Archive,
    unread: Frontier,
    /// What was known of the groups whose ends have yet to be read.
    departed: BTreeMap<IncidentId, Departed>,
    pending: VecDeque<Pending>,
    /// The groups born before `unread` that still stood then, and had never been excused.
    undecided: BTreeSet<IncidentId>,
    /// Those whose company had left, or that had left it.
    waits: Waits,
}

pub struct Bygones {
    idle: Option<Inquest>,
    busy: JoinSet<(Inquest, Vec<Case>)>,
    handover: Handover,
}

impl Bygones {
    pub async fn load(dispatch: &Arc<Dispatch>, concerns: Arc<Mutex<Concerns>>) -> Result<Self> {
        let service = &*dispatch.service;
        let handover = match store::get::<Handover>(service, HANDOVER_KEY).await? {
            Some(left) => {
                let Handover { unread, undecided, waits, .. } = &left.value;
                concerns.lock().await.standings.inherit(
                    unread.born,
                    undecided.clone(),
                    waits.clone(),
                );
                left.value
            }
            None => {
                let born = service.published().await?;
                Handover {
                    unread: Frontier { born, ended: born + 1 },
                    pending: Vec::new(),
                    undecided: BTreeSet::new(),
                    waits: Waits::default(),
                }
            }
        };
        let (dispatch, archive, unread) = (dispatch.clone(), Archive::new(), handover.unread);
        let (departed, pending) = (BTreeMap::new(), handover.pending.clone().into());
        let (undecided, waits) = (handover.undecided.clone(), handover.waits.clone());
        let inquest =
            Inquest { dispatch, concerns, archive, unread, departed, pending, undecided, waits };
        Ok(Self { idle: Some(inquest), busy: JoinSet::new(), handover })
    }

    /// The groups that have been found to be gatherings, as of a slice.
    pub async fn look(&mut self, slice: Slice) -> Vec<Case> {
        if let Some(mut inquest) = self.idle.take() {
            let Stock { departed, undecided, waits } =
                inquest.concerns.lock().await.standings.take_stock();
            inquest.departed.extend(departed);
            self.busy.spawn(async move {
                let judged = async {
                    inquest.read_ends(slice, undecided, waits).await?;
                    inquest.judge(slice).await
                };
                let failed = |error: &_| tracing::debug!(%error, "ended groups must wait");
                let cases = judged.await.inspect_err(failed).unwrap_or_default();
                (inquest, cases)
            });
        }
        let Ok(Some(done)) = timeout(VERDICTS_WAIT, self.busy.join_next()).await else {
            return Vec::new();
        };
        let (inquest, mut cases) = done.expect("it is never cancelled");
        let mut unread =
            inquest.pending.iter().skip(HANDED_OVER_MAX).fold(inquest.unread, |all, it| Frontier {
                born: all.born.min(it.id.born),
                ended: all.ended.min(it.ended),
            });
        let pending = inquest.pending.iter().take(HANDED_OVER_MAX).cloned().collect();
        let undecided = inquest.undecided.iter().take(HANDED_OVER_MAX).cloned().collect();
        if let Some(unlisted) = inquest.undecided.iter().nth(HANDED_OVER_MAX) {
            unread.born = unread.born.min(unlisted.born);
        }
        let waits = inquest.waits.first(HANDED_OVER_MAX);
        self.handover = Handover { unread, pending, undecided, waits };
        self.idle = Some(inquest);
        cases.iter_mut().flat_map(|it| &mut it.assessment.bygone).for_each(|it| it.found = slice);
        cases
    }

    /// Make this change once the cases are on record.
    pub fn hand_over(&self, service: &dyn Service) -> Result<Option<RecordChange>> {
        let is_kept = service.charter()?.version() >= SECOND_VERSION;
        Ok(is_kept.then(|| store::put(HANDOVER_KEY, &self.handover)))
    }
}

/// The last slice in which the members of a group that has ended were together.
fn last_together(settings: &Settings, ended: Slice) -> Slice {
    ended - 1 - Slice::from(settings.linger_slices)
}

impl Inquest {
    /// Takes in the groups that have ended up to a slice. `undecided` has some that still stood then.
    async fn read_ends(
        &mut self,
        slice: Slice,
        undecided: Vec<(IncidentId, Debt)>,
        mut waits: Waits,
    ) -> Result<()> {
        let (service, charter) = (&*self.dispatch.service, self.dispatch.service.charter()?);
        let handed_over = BTreeSet::from_iter(self.pending.iter().map(|it| it.id.clone()));
        while self.unread.ended <= slice {
            let page =
                match losses::feed(&self.dispatch, self.unread.ended - 1, Duration::from_secs(1))
                    .await
                {
                    Err(expired @ ServiceError::NotFound(_)) => {
                        self.unread.ended =
                            self.unread.ended.max(service.status().await?.retained_from);
                        return Err(expired);
                    }
                    page => page?,
                };
            // A node of an earlier release would not show such an alert.
            let is_due = |it: Slice| it <= slice && charter.version_at(it) >= SECOND_VERSION;
            for events in page.slices.iter().filter(|it| is_due(it.slice)) {
                for (index, event) in (0..).zip(&events.events) {
                    let Event::Group(event) = event else { continue };
                    // The members of a group that has merged are judged in its heir.
                    let GroupChange::Ended(Ending::Dispersed | Ending::Silent) = &event.change
                    else {
                        continue;
                    };
                    let id = IncidentId::from(&event.id);
                    let known = self.departed.remove(&id);
                    let Departed { debt, is_visit } =
                        known.unwrap_or(Departed { debt: Debt::Unjudged, is_visit: true });
                    let settings = charter.at(events.slice).settings;
                    let parted_ms = settings.end_of(last_together(&settings, events.slice));
                    // The look that ends a wait sees the fixes up to its slice's close.
                    let has_served = self
                        .waits
                        .clear_from
                        .get(&id)
                        .is_some_and(|it| settings.close_of(*it) <= parted_ms);
                    let (due, has_come, bystanders) = match debt {
                        Debt::Unjudged if has_served || self.is_unjudged(&id) => {
                            (slice, self.waits.moved_to.contains_key(&id), None)
                        }
                        Debt::Alone { held_until, bystanders } => {
                            (held_until.unwrap_or(slice), held_until.is_some(), Some(bystanders))
                        }
                        Debt::Unjudged | Debt::Settled => continue,
                    };
                    if event.kind == Kind::Stationary && !handed_over.contains(&event.id) {
                        let (id, ended, end) =
                            (event.id.clone(), events.slice, (index, event.clone()));
                        let since = slice;
                        self.pending.push_back(Pending {
                            id,
                            ended,
                            end,
                            since,
                            due,
                            has_come,
                            bystanders,
                            is_visit,
                        });
                    }
                }
            }
            self.unread.ended = page.through.min(slice) + 1;
        }
        self.departed.clear();
        let is_owed = |(id, debt): &(IncidentId, Debt)| {
            matches!(debt, Debt::Alone { .. }) || self.is_unjudged(id)
        };
        // A successor reads the approach of such a group again, and that decides its wait.
        for (id, _) in undecided.iter().filter(|(_, debt)| matches!(debt, Debt::Alone { .. })) {
            waits.remove(id);
        }
        self.undecided = undecided.into_iter().filter(is_owed).map(|(id, _)| id).collect();
        self.waits = waits;
        self.unread.born = self.unread.born.max(slice + 1);
        Ok(())
    }

    /// Whether no coordinator has excused a group. A successor's own notes cannot tell.
    fn is_unjudged(&self, id: &IncidentId) -> bool {
        id.born >= self.unread.born || self.undecided.contains(id)
    }

    /// Judges those that are due. After a failure all are still pending, and others are first.
    async fn judge(&mut self, slice: Slice) -> Result<Vec<Case>> {
        self.pending.rotate_left(self.pending.len().min(1));
        let due = self.pending.iter().filter(|it| it.due.max(it.ended) <= slice).take(JUDGED_MAX);
        let ends = BTreeMap::from_iter(due.map(|it| (IncidentId::from(&it.id), it.ended)));
        if ends.is_empty() {
            return Ok(Vec::new());
        }
        let (dispatch, charter) = (self.dispatch.clone(), self.dispatch.service.charter()?);
        let (service, settings) = (&*dispatch.service, charter.at(slice).settings);
        let mut found = history::whole(&dispatch, ends.clone()).await?;
        // In order, so that each roster is carried forward from the one before.
        found.sort_by(|a, b| a.id.cmp(&b.id));
        let mut alone = Vec::new();
        for Dossier { id, incident, .. } in found.into_iter().filter(|it| !it.incident.is_alert()) {
            let group = self.when_alone(&charter.at(id.born).settings, &id, &incident).await?;
            alone.extend(group.map(|group| (id, incident, group)));
        }
        let last_members = alone.iter().map(|(id, it, _)| (id.clone(), it.vehicles.clone()));
        let mut last_members = BTreeMap::from_iter(last_members);
        let describe = move |board: &Board| {
            let case = |(id, incident, group)| Case::bygone(board, &id, &incident, group);
            Vec::from_iter(alone.into_iter().map(case))
        };
        let mut cases = dispatch.board.read(describe).await?;
        let (now_ms, tags) =
            (service.now_ms(), dispatch.rules.current(service).await?.tags.clone());
        let is_young = {
            let places = &self.concerns.lock().await.places;
            cases.retain(|case| !places.is_usual(case.assessment.place, now_ms));
            places.is_young(now_ms)
        };
        let came =
            if is_young { self.approaches(&settings, &cases).await } else { BTreeMap::new() };
        let others = match is_young {
            true => standing_around(service, &settings, slice, &cases).await?,
            false => Vec::new(),
        };

        let mut concerns = self.concerns.lock().await;
        concerns.discover(came.len(), now_ms);
        let (mut raised, mut waiting) = (Vec::new(), BTreeSet::new());
        for (number, mut case) in cases.into_iter().enumerate() {
            let (id, place) = (case.assessment.incident.clone(), case.assessment.place);
            let Some(group) = self.pending.iter_mut().find(|it| IncidentId::from(&it.id) == id)
            else {
                continue;
            };
            let has_waited = (slice - group.since) * settings.slice_ms > APPROACH_WAIT_MS;
            if is_young && !group.has_come && !has_waited {
                let Some(&came) = came.get(&id) else {
                    waiting.insert(id);
                    continue;
                };
                let Some(hold_ms) =
                    concerns.weigh_approach(&tags, &case, came, case.members.len(), now_ms)
                else {
                    continue;
                };
                if hold_ms > 0 {
                    let over = id.born + standing::slices(&settings, hold_ms);
                    (group.due, group.has_come) = (over, true);
                    waiting.insert(id);
                    continue;
                }
            } else if is_young && group.has_come && others[number] > group.bystanders.unwrap_or(0) {
                // Some have left and others have come.
                concerns.places.learn(place, None, now_ms);
                continue;
            }
            if group.is_visit {
                concerns.places.learn(place, Some(&id.vehicle), now_ms);
            }
            let ((index, end), members) = (group.end.clone(), case.members.clone());
            let last_members = last_members.remove(&id).unwrap_or_default();
            case.assessment.bygone =
                Some(Bygone { found: slice, members, end, index, last_members });
            raised.push(case);
        }
        self.pending.retain(|it| {
            let id = IncidentId::from(&it.id);
            !ends.contains_key(&id) || waiting.contains(&id)
        });
        Ok(raised)
    }

    /// The group as it was when it stood alone, if it did: at its birth, if it formed by itself, or
    /// else for the last `duration_ms` of its life. Only other groups can be seen beside it.
    async fn when_alone(
        &self,
        settings: &Settings,
        id: &IncidentId,
        incident: &Incident,
    ) -> Result<Option<Group>> {
        let (Some(id), Some(ended)) = (id.group(), incident.ended) else { return Ok(None) };
        let alone_in = async |slice| {
            let roster = match losses::groups(&self.dispatch, slice).await {
                Err(ServiceError::NotFound(_)) => return Ok(None),
                roster => roster?,
            };
            let is_alone = |group: &&Group| {
                standing::is_small(settings, group.kind.into(), &group.vehicles)
                    && !standing::is_beside_another(&roster, &id, group.place)
            };
            Result::Ok(roster.groups.get(&id).filter(is_alone).cloned())
        };
        if standing::has_formed_alone(incident)
            && let Some(group) = alone_in(id.born).await?
        {
            return Ok(Some(group));
        }
        let last = last_together(settings, ended);
        let first = last - standing::slices(settings, settings.duration_ms);
        if first < id.born || alone_in(first).await?.is_none() {
            return Ok(None);
        }
        alone_in(last).await
    }

    /// How many members came from elsewhere, for some of the groups of which that is not known.
    async fn approaches(
        &mut self,
        settings: &Settings,
        cases: &[Case],
    ) -> BTreeMap<IncidentId, usize> {
        let unknown = self.pending.iter().filter(|it| !it.has_come && !self.archive.is_resting());
        let case_of = |it: &Pending| {
            cases.binary_search_by(|case| case.assessment.incident.cmp(&(&it.id).into())).ok()
        };
        let cases = Vec::from_iter(unknown.filter_map(case_of).map(|number| &cases[number]));
        let meetings =
            Vec::from_iter(cases.iter().map(|it| Meeting::of(settings, it, &it.members)));
        let answers = self.archive.approaches(&*self.dispatch.service, &meetings).await;
        let ids = cases.iter().map(|case| case.assessment.incident.clone());
        ids.zip(answers).filter_map(|(id, came)| Some((id, came?))).collect()
    }
}
