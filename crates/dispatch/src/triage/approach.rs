//! Tells from the archive whether the members of a standing group came from elsewhere.

use std::ops::Range;
use std::time::Duration;

use convoy_core::{Millis, Point, Settings, Vehicle};
use convoy_service::Service;
use tokio::time::Instant;

use super::case::Case;
use super::facts::Tracks;
use super::standing::AWAY_M;
use crate::locate;

/// How long before they met the members must have been elsewhere.
const APPROACH_MS: Millis = 360_000;
/// How long after they met a fix is looked for that tells where each member stood. They may have
/// met on the road, and driven on together for a while.
const ARRIVAL_MS: Millis = 180_000;
const TIME_MAX: Duration = Duration::from_secs(8);
/// Reading takes at most one part in this many of the time.
const REST_FACTOR: u32 = 20;

pub struct Meeting<'a> {
    /// Those that have been members from the start.
    members: &'a [Vehicle],
    place: Point,
    met_ms: Millis,
    /// Where it stands now, and its members' latest fixes. A group that splits off is born on its way.
    stands: Option<(Point, &'a Tracks)>,
}

impl<'a> Meeting<'a> {
    pub fn of(settings: &Settings, case: &Case, members: &'a [Vehicle]) -> Self {
        let met_ms = settings.end_of(case.assessment.incident.born) - case.lead_ms;
        Self { members, place: case.assessment.place, met_ms, stands: None }
    }

    pub fn standing_at(self, place: Option<Point>, latest: &'a Tracks) -> Self {
        Self { stands: place.map(|place| (place, latest)), ..self }
    }
}

/// Reads past fixes, and rests in between.
pub struct Archive {
    rest_until: Instant,
}

impl Archive {
    pub fn new() -> Self {
        Self { rest_until: Instant::now() }
    }

    pub fn is_resting(&self) -> bool {
        Instant::now() < self.rest_until
    }

    /// Those whose fixes cannot be had now are left out.
    pub async fn tracks(
        &mut self,
        service: &dyn Service,
        vehicles: Vec<Vehicle>,
        window: Range<Millis>,
    ) -> Tracks {
        let began = Instant::now();
        let tracks = locate::tracks(service, vehicles, window, TIME_MAX).await;
        self.rest_after(began.elapsed());
        tracks
    }

    pub fn rest_after(&mut self, took: Duration) {
        self.rest_until = Instant::now() + took * (REST_FACTOR - 1);
    }

    /// How many members of each have come. It reads the first, and those of about the same time.
    /// The rest get no answer, and nor do those whose fixes cannot be had now.
    pub async fn approaches(
        &mut self,
        service: &dyn Service,
        all: &[Meeting<'_>],
    ) -> Vec<Option<usize>> {
        let Some(first_ms) = all.first().map(|it| it.met_ms) else { return Vec::new() };
        let is_read = |it: &&Meeting| (it.met_ms - first_ms).abs() <= APPROACH_MS;
        let (from_ms, until_ms) = (all.iter().filter(is_read))
            .fold((first_ms, first_ms), |(from, until), it| {
                (from.min(it.met_ms), until.max(it.met_ms))
            });
        let window = from_ms - APPROACH_MS..until_ms + ARRIVAL_MS;
        let members = all.iter().filter(is_read).flat_map(|it| it.members).cloned().collect();
        let tracks = self.tracks(service, members, window).await;
        let count = |meeting: &Meeting| {
            let mut came = 0;
            for member in meeting.members {
                // In a long row, it may have stood far from the group's place all along.
                let track = tracks.get(member)?;
                let arrival = track.last().filter(|fix| fix.time_ms >= meeting.met_ms);
                let then = [meeting.place, arrival.map_or(meeting.place, |it| it.point)];
                let now = meeting
                    .stands
                    .and_then(|(place, latest)| Some([place, latest.get(member)?.last()?.point]));
                came += usize::from(track.iter().any(|fix| {
                    let is_away =
                        |from: [Point; 2]| from.iter().all(|it| fix.point.distance_m(*it) > AWAY_M);
                    (meeting.met_ms - APPROACH_MS..meeting.met_ms).contains(&fix.time_ms)
                        && (is_away(then) || now.is_some_and(is_away))
                }));
            }
            Some(came)
        };
        all.iter().map(|it| Some(it).filter(is_read).and_then(count)).collect()
    }
}
