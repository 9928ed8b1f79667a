//! Reads the positions that place a press which has none, or that show its tracker's clock to run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_core::evidence::{Ask, Tracks};
use convoy_core::{Fix, Millis, Settings, Vehicle};
use convoy_service::{Result, Service, ServiceError};
use convoy_triage::ledger::PLACE_AHEAD_MS;
use futures::future::join_all;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use super::book::Found;

/// After this, a press is entered without the positions that have yet to come.
const WAIT: Duration = Duration::from_millis(700);
/// So many tracks are read from the files at once for presses that wait.
const READS_MAX: usize = 16;
/// The most that [`Service::tracks`] takes.
const VEHICLES_MAX: usize = 1_000;
/// How far before a press the files are read: at first, and then in one longer step.
const BACK_MS: [Millis; 2] = [3_600_000, 6 * 3_600_000];

pub struct Places<'a> {
    service: &'a dyn Service,
    settings: Settings,
    reads: Semaphore,
}

impl<'a> Places<'a> {
    pub fn new(service: &'a dyn Service, settings: Settings) -> Self {
        Self { service, settings, reads: Semaphore::new(READS_MAX) }
    }

    /// Whether a track has a position so shortly before an instant that no better one is worth seeking.
    pub fn is_placed(&self, track: &[Fix], time_ms: Millis) -> bool {
        let shortly_before = time_ms - self.settings.lateness_ms..=time_ms;
        track.iter().any(|it| shortly_before.contains(&it.time_ms))
    }

    /// What the shards have in memory, as far as they answer in time.
    pub async fn recent(&self, vehicles: Vec<Vehicle>) -> Tracks {
        let (settings, now_ms) = (&self.settings, self.service.now_ms());
        let from_ms = settings.end_of(settings.closed_at(now_ms) + 1) - settings.look_back_ms;
        // Each shard is asked by itself, since one may have no leader.
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for vehicle in vehicles {
            by_shard.entry(self.service.shard_of(vehicle.as_bytes())).or_default().push(vehicle);
        }
        let reads = by_shard.values().flat_map(|it| it.chunks(VEHICLES_MAX)).map(|some| {
            timeout(
                WAIT,
                self.service.tracks(some.to_vec(), from_ms, now_ms + settings.ahead_ms_max),
            )
        });
        join_all(reads).await.into_iter().flatten().flatten().flatten().collect()
    }

    /// The timely and late positions of some span of time.
    async fn stored(
        &self,
        vehicle: &Vehicle,
        [from_ms, until_ms]: [Millis; 2],
    ) -> Result<Vec<Fix>> {
        match self.service.whole_tracks(vec![vehicle.clone()], from_ms, until_ms).await {
            Ok(whole) => Ok(whole.tracks.into_iter().flat_map(|it| it.1).collect()),
            // They have expired or are lost.
            Err(ServiceError::NotFound(_) | ServiceError::Rejected(_)) => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    }

    /// Where the shards remember some vehicles to have fallen silent, and their latest late positions.
    async fn last_heard(&self, vehicles: BTreeSet<Vehicle>) -> Result<Vec<(Vehicle, Vec<Fix>)>> {
        // The shards may have yet to seal the slice that has just closed.
        let slice = self.settings.closed_at(self.service.now_ms()) - 1;
        let found =
            self.service.evidence(Ask { slice, sleepers: vehicles, ..Ask::default() }).await?;
        let late = found.last_late.into_iter().map(|(vehicle, fix)| (vehicle, vec![fix]));
        Ok(found.rests.into_iter().chain(late).collect())
    }

    /// What can be had within [`WAIT`] for the vehicles of some rows.
    pub async fn at_once(&self, rows: &[Found]) -> Tracks {
        let deadline = Instant::now() + WAIT;
        let vehicles = BTreeSet::from_iter(rows.iter().map(|it| it.vehicle.clone()));
        let mut tracks = self.recent(vehicles.into_iter().collect()).await;
        let mut spans_ms = BTreeMap::new();
        for Found { vehicle, row, .. } in rows {
            let (track, time_ms) =
                (tracks.get(vehicle).map_or(&[][..], |it| it), row.time_ms(&self.settings));
            let suffices = match row.fix.is_unplaced() {
                true => self.is_placed(track, time_ms),
                false => track.iter().any(|it| it.time_ms > time_ms),
            };
            if !suffices {
                spans_ms.insert(vehicle, [time_ms - BACK_MS[0], time_ms + PLACE_AHEAD_MS]);
            }
        }
        if spans_ms.is_empty() {
            return tracks;
        }
        let read = |(vehicle, span_ms)| async move {
            let _turn = self.reads.acquire().await;
            (vehicle, self.stored(vehicle, span_ms).await)
        };
        let last_heard = self.last_heard(spans_ms.keys().map(|it| (*it).clone()).collect());
        let reads = spans_ms.into_iter().map(|it| timeout_at(deadline, read(it)));
        let (stored, last_heard) = tokio::join!(join_all(reads), timeout_at(deadline, last_heard));
        let mut last_heard = Vec::from_iter(last_heard.into_iter().flatten().flatten());
        for (vehicle, stored) in stored.into_iter().flatten() {
            match stored {
                Ok(track) => tracks.entry(vehicle.clone()).or_default().extend(track),
                // A shard that refuses may have yet to learn of an erasure.
                Err(_) => last_heard.retain(|it| it.0 != *vehicle),
            }
        }
        for (vehicle, track) in last_heard {
            tracks.entry(vehicle).or_default().extend(track);
        }
        tracks
    }

    /// The positions around a press.
    pub async fn at_leisure(&self, vehicle: &Vehicle, time_ms: Millis) -> Result<Vec<Fix>> {
        let last_heard = self.last_heard([vehicle.clone()].into()).await?;
        let mut track = Vec::from_iter(last_heard.into_iter().flat_map(|it| it.1));
        let mut until_ms = time_ms + PLACE_AHEAD_MS;
        for from_ms in BACK_MS.map(|it| time_ms - it) {
            track.extend(self.stored(vehicle, [from_ms, until_ms]).await?);
            if track.iter().any(|it| (from_ms..=time_ms).contains(&it.time_ms)) {
                break;
            }
            until_ms = from_ms;
        }
        Ok(track)
    }
}
