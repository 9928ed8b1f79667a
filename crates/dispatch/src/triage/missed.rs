//! Makes up for the looks that triage has missed, as in a failover or while slices are late, at groups that live on.
//!
//! A look sees only the latest fixes, so a halt that was over by the next would be lost. These looks are
//! taken from the archive, beside the usual ones, which do not wait for them. Who stood around is not
//! stored. So a halt counts as alone if no other group stood there, and no queue stands there now.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Millis, Point, Settings, Slice};
use convoy_service::Result;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::approach::Archive;
use super::assessment::Concern;
use super::case::{Case, TripAlerts};
use super::concerns::{self, Concerns, QUEUE_VEHICLES_MIN};
use super::facts::Tracks;
use super::round::{standing_around, window_of};
use super::standing::{self, AGAIN_MS, Standings};
use crate::board::Board;
use crate::{Dispatch, losses};

/// So much of a break is made up for. It is longer than any wait.
const SPAN_MS_MAX: Millis = 1_200_000;
/// So many groups are read at a time.
const GROUPS_MAX: usize = 200;
/// The most that a round waits for the fixes and the groups of the past.
const TIME_MAX: Duration = Duration::from_secs(10);

/// The looks at one group that were missed, and what was known before the first.
#[derive(Clone, Serialize, Deserialize)]
pub struct Missed {
    pub slices: RangeInclusive<Slice>,
    pub place: Point,
    /// From when it may be raised, if it was on its way to that.
    pub clear_from: Option<Slice>,
}

impl Missed {
    fn last(&self, settings: &Settings) -> Slice {
        (self.slices.start() + standing::slices(settings, SPAN_MS_MAX)).min(*self.slices.end())
    }

    /// Takes the looks, up to one at which the group stands when its wait is over. The case then has
    /// that place and motion, and its slice is returned.
    fn find_halt(&mut self, settings: &Settings, case: &mut Case, all: &Tracks) -> Option<Slice> {
        let (last, present) = (self.last(settings), case.assessment.slice);
        let found = (*self.slices.start()..=last).find(|&slice| {
            let window = window_of(settings, slice).start..settings.close_of(slice);
            let tracks = Tracks::from_iter(case.members.iter().map(|member| {
                let fixes = all[member].iter().filter(|fix| window.contains(&fix.time_ms));
                (member.clone(), fixes.copied().collect())
            }));
            (case.assessment.slice, case.assessment.motion) = (slice, None);
            case.measure(settings, &tracks);
            let Some(place) = case.latest_place(&tracks) else { return false };
            if case.has_left(self.place, &tracks) {
                let over = slice + standing::slices(settings, AGAIN_MS);
                self.place = place;
                self.clear_from = Some(self.clear_from.map_or(over, |it| it.min(over)));
            }
            let has_halted = self.clear_from.is_some_and(|it| it <= slice)
                && concerns::stays(settings, case, place, &tracks, window.end);
            if has_halted {
                case.assessment.place = place;
            }
            has_halted
        });
        case.assessment.slice = present;
        self.slices = found.unwrap_or(last) + 1..=last;
        found
    }
}

pub struct Makeup {
    archive: Archive,
}

impl Makeup {
    pub fn new() -> Self {
        Self { archive: Archive::new() }
    }

    pub fn is_resting(&self) -> bool {
        self.archive.is_resting()
    }

    /// The groups that are read next, those that were waiting first. All are of about one time.
    pub fn suspects(standings: &Standings, board: &Board, trips: &TripAlerts) -> Vec<Case> {
        let mut all = Vec::from_iter(
            standings.missed().filter(|(_, it)| it.last(&board.settings) <= board.published),
        );
        all.sort_by_key(|(_, it)| (it.clear_from.is_none(), -it.slices.start()));
        let Some(first) = all.first().map(|(_, it)| *it.slices.start()) else { return Vec::new() };
        let span = standing::slices(&board.settings, SPAN_MS_MAX);
        let all = all.into_iter().filter(|(_, it)| (it.slices.start() - first).abs() <= span);
        let all = all.take(GROUPS_MAX);
        all.filter_map(|(id, _)| Some(Case::suspect(board, trips, id, board.get(id)?))).collect()
    }

    /// Returns those that were gatherings meanwhile, raised where they stood.
    pub async fn judge(
        &mut self,
        dispatch: &Dispatch,
        concerns: &mut Concerns,
        cases: Vec<Case>,
    ) -> Vec<Case> {
        let Ok(judged) = timeout(TIME_MAX, self.try_to_judge(dispatch, concerns, cases)).await
        else {
            self.archive.rest_after(TIME_MAX);
            return Vec::new();
        };
        judged
            .inspect_err(|error| tracing::debug!(%error, "missed looks must wait"))
            .unwrap_or_default()
    }

    /// After a failure the looks are still missed.
    async fn try_to_judge(
        &mut self,
        dispatch: &Dispatch,
        concerns: &mut Concerns,
        cases: Vec<Case>,
    ) -> Result<Vec<Case>> {
        let Some(slice) = cases.first().map(|it| it.assessment.slice) else { return Ok(cases) };
        let service = &*dispatch.service;
        let settings = service.charter()?.at(slice).settings;
        let mut owed = Vec::from_iter(cases.into_iter().filter_map(|case| {
            Some((concerns.standings.get(&case.assessment.incident)?.missed.clone()?, case))
        }));
        let spans = owed.iter().map(|(it, _)| (*it.slices.start(), it.last(&settings)));
        let Some((first, last)) = spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))) else {
            return Ok(Vec::new());
        };
        let members = owed.iter().flat_map(|(_, case)| &case.members).cloned().collect();
        let window = window_of(&settings, first).start..settings.close_of(last);
        let tracks = self.archive.tracks(service, members, window).await;
        owed.retain(|(_, case)| case.members.iter().all(|it| tracks.contains_key(it)));
        let look = move || {
            Vec::from_iter(owed.into_iter().map(|(mut missed, mut case)| {
                (missed.find_halt(&settings, &mut case, &tracks), missed, case)
            }))
        };

        let mut found = dispatch.ranking.run(look).await;
        // In order, so that each roster is carried forward from the one before.
        found.sort_by_key(|(halt, ..)| *halt);
        let (mut left, mut alone, mut roster) = (Vec::new(), Vec::new(), (None, Arc::default()));
        for (halt, missed, case) in found {
            let (id, place) = (case.assessment.incident.clone(), case.assessment.place);
            if let (Some(slice), Some(group)) = (halt, id.group())
                && !concerns.places.is_usual(place, service.now_ms())
            {
                if roster.0 != halt {
                    roster = (halt, losses::groups(dispatch, slice).await?);
                }
                if !standing::is_beside_another(&roster.1, &group, place) {
                    alone.push(case);
                }
            }
            left.push((id, halt.is_some(), missed));
        }
        let bystanders = standing_around(service, &settings, slice, &alone).await?;
        for (id, has_halted, missed) in left {
            let Some(group) = concerns.standings.get(&id) else { continue };
            if has_halted {
                // If it was in company there, it may have halted again.
                let rest = Missed { clear_from: None, ..missed };
                group.missed = Some(rest).filter(|it| !it.slices.is_empty());
            } else {
                group.make_up(missed.clear_from);
            }
        }
        let raised = alone.into_iter().zip(bystanders).filter(|it| it.1 < QUEUE_VEHICLES_MIN);
        let raise = |(mut case, _)| {
            concerns::raise(&mut case, Concern::Gathering);
            case
        };
        Ok(raised.map(raise).collect())
    }
}
