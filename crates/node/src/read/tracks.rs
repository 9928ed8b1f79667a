//! The saved fixes of a few vehicles, for replaying an incident, with the late ones if those are asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Alarms, Fix, Millis, Point, Settings, Vehicle, vehicle_hash};

use convoy_history::{Erasure, Filter, Kind, LATE_AGE_MS_MAX};
use convoy_service::{ServiceError, WholeTracks};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::ReadNode;
use super::absence::unless_absent;
use super::export::{Query, Source};
use super::nearby::ABSENCE;
use crate::base::replicas::require_current;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::shard::owners::{Guess, Premise};

const VEHICLES_MAX: usize = 1_000;
const WINDOW_MS_MAX: Millis = 6 * 3_600_000;
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub struct ReadTracks {
    shard: usize,
    premise: Premise,
    vehicles: Vec<Vehicle>,
    window: Range<Millis>,
    /// Whether to read the late fixes too, and every alarm.
    is_whole: bool,
}

/// The fixes that are surely not among those received before an erasure. Memory has only their times.
fn spared(settings: &Settings, mut track: Vec<Fix>, erased_before_ms: Option<Millis>) -> Vec<Fix> {
    let first_ms = erased_before_ms.map(|it| it.saturating_add(settings.ahead_ms_max));
    track.retain(|fix| Some(fix.time_ms) >= first_ms);
    track
}

/// Where a fix was found, the best copy first. Memory's has no speed or heading.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Origin {
    #[default]
    File,
    Memory,
    Late,
}

/// The fixes that have been found so far, of the vehicles and the times that are asked for.
#[derive(Default)]
struct Found {
    tracks: BTreeMap<Vehicle, Vec<(Origin, Fix)>>,
    /// Of those that are added next.
    origin: Origin,
    window: Range<Millis>,
    erasures: Vec<Erasure>,
    ahead_ms_max: Millis,
    may_lack_late: bool,
    /// When each misdated row was last received.
    misdated: BTreeMap<(Vehicle, Millis, Point, Alarms), Millis>,
}

impl Found {
    fn add<'a>(&mut self, rows: impl Iterator<Item = (&'a [u8], Fix, Millis)>) {
        let filter = Filter { keep_from_ms: Millis::MIN, erasures: self.erasures.clone() };
        let kind = if self.origin == Origin::Late { Kind::Late } else { Kind::Fixes };
        for (vehicle, sent, received_ms) in rows {
            let Some(track) = self.tracks.get_mut(&*String::from_utf8_lossy(vehicle)) else {
                continue;
            };
            let fix = if self.origin == Origin::Late {
                sent.on_track(received_ms, self.ahead_ms_max)
            } else {
                sent
            };
            if fix != sent {
                let key =
                    (Vehicle::from_utf8_lossy(vehicle), sent.time_ms, sent.point, sent.alarms);
                let last_ms = self.misdated.insert(key, received_ms);
                if last_ms.is_some_and(|it| sent.is_copy(received_ms, &(sent, it))) {
                    continue;
                }
            }
            if self.window.contains(&fix.time_ms) && filter.keeps(vehicle, kind)(&sent, received_ms)
            {
                track.push((self.origin, fix));
            }
        }
    }

    /// Adds to it on a background thread.
    async fn with<T: Send + 'static>(
        &mut self,
        node: &ReadNode,
        work: impl FnOnce(&mut Self) -> T + Send + 'static,
    ) -> T {
        let (mut taken, outcome);
        taken = std::mem::take(self);
        (outcome, *self) = node.env.background.run(move || (work(&mut taken), taken)).await;
        outcome
    }

    async fn read(&mut self, node: &ReadNode, query: Query, sources: Vec<Source>) -> Result<()> {
        let (is_late, query) = (query.kind == Kind::Late, Arc::new(query));
        for source in sources {
            let blocks = match query.blocks(node, source).await {
                // One lost file would otherwise block the tracks of the whole week before it.
                Err(Fault::Service(ServiceError::Rejected(_))) if is_late => {
                    self.may_lack_late = true;
                    continue;
                }
                blocks => blocks?,
            };
            for block in blocks {
                let query = query.clone();
                let decode =
                    move |it: &mut Self| query.decode(&block, &[]).map(|rows| it.add(rows.iter()));
                self.with(node, decode).await?;
            }
        }
        Ok(())
    }
}

/// Puts a track in order. Of fixes with one time the best stays, with the alarms of all. An alarm
/// without a position goes with the fix before it, if there is one.
fn one_at_a_time(mut found: Vec<(Origin, Fix)>) -> Vec<Fix> {
    found.sort_by_key(|(origin, fix)| (fix.time_ms, *origin));
    let (unplaced, mut track): (Vec<_>, Vec<_>) =
        found.into_iter().map(|(_, fix)| fix).partition(Fix::is_unplaced);
    track.dedup_by(|later, first| {
        if later.time_ms == first.time_ms {
            first.alarms = first.alarms.union(later.alarms);
        }
        later.time_ms == first.time_ms
    });
    for alarm in unplaced {
        let before = track.partition_point(|it| it.time_ms <= alarm.time_ms);
        if let Some(fix) = track[..before].last_mut() {
            fix.alarms = fix.alarms.union(alarm.alarms);
        }
    }
    track
}

impl Call for ReadTracks {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    /// With [`WholeTracks::may_lack_late`]. `None` if the premise is wrong.
    type Reply = Option<(BTreeMap<Vehicle, Vec<(Origin, Fix)>>, bool)>;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Self::Reply> {
        let copy = node.shards.copy(self.shard)?;
        require_current(&copy.replica)?;
        let (settings, window) = (copy.machine.charter.settings, &self.window);
        // A copy that is back from a pause takes itself for current, and would show vehicles as silent.
        // A window that has ended is no safer, since late fixes and erasures change it.
        // A whole track also has what was saved since the last close.
        let sealed = copy.machine.progress.borrow().sealed;
        if self.is_whole || sealed < settings.closed_at(node.readers_ms()) {
            copy.replica.read_barrier().await?;
        }
        let received = window.start.saturating_sub(settings.ahead_ms_max)
            ..window.end.saturating_add(settings.lateness_ms + settings.slice_ms);
        let vehicles = Some(self.vehicles.clone());
        let query = Query { shard: self.shard, kind: Kind::Fixes, window: received, vehicles };
        // With an hour to spare, for a leader whose stamps were behind.
        let late_until_ms = window.end.saturating_add(LATE_AGE_MS_MAX + 3_600_000);
        let late =
            Query { kind: Kind::Late, window: query.window.start..late_until_ms, ..query.clone() };
        let history = node.histories.of(node.log_of(self.shard)?)?;
        history.require_erasures(&node.histories, query.window.start)?;
        let look = copy.machine.glance(|state| {
            let (mut sources, mut erasures) = query.sources(state, &history);
            // One stays listed for as long as a file that it covers is lost.
            erasures.retain(|erasure| erasure.before_ms > query.window.start);
            let recent = self.vehicles.iter().zip(state.shard.tracks(&self.vehicles));
            let recent = recent.map(|(vehicle, track)| {
                let erased = erasures.iter().filter(|erasure| erasure.is_of(vehicle.as_bytes()));
                let before_ms = erased.map(|erasure| erasure.before_ms).max();
                (vehicle.clone(), spared(&settings, track, before_ms))
            });
            // The last minute is asked for after every slice, and memory has all of it but the alarms.
            if !self.is_whole
                && window.start >= settings.start_of(state.shard.next()) - settings.look_back_ms
            {
                sources.clear();
            }
            let rest = self.is_whole.then(|| {
                let unfiled = state.shard.unfiled_alarms();
                (unfiled, late.sources(state, &history).0, state.archive.late().clone())
            });
            self.premise.holds(&state.shard).then_some((
                Vec::from_iter(recent),
                sources,
                rest,
                erasures,
            ))
        });
        let Some((recent, sources, rest, erasures)) = look.await else { return Ok(None) };
        let tracks = self.vehicles.iter().map(|vehicle| (vehicle.clone(), Vec::new())).collect();
        let (window, ahead_ms_max) = (window.clone(), settings.ahead_ms_max);
        let mut found = Found { tracks, window, erasures, ahead_ms_max, ..Found::default() };
        found.read(node, query, sources).await?;
        found.origin = Origin::Memory;
        for (vehicle, track) in recent {
            found.add(track.into_iter().map(|fix| (vehicle.as_bytes(), fix, Millis::MAX)));
        }
        if let Some((unfiled, late_sources, late_unfiled)) = rest {
            let received = late.window.clone();
            let add_unfiled = move |found: &mut Found| {
                found.add(unfiled.iter().map(|(id, fix, at_ms)| (id.as_bytes(), *fix, *at_ms)))
            };
            found.with(node, add_unfiled).await;
            found.origin = Origin::Late;
            found.read(node, late, late_sources).await?;
            found.with(node, move |it| it.add(late_unfiled.rows_in(&received))).await;
        }
        Ok(Some((found.tracks, found.may_lack_late)))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Only the fixes that detection has seen.
    Timely,
    /// Whole tracks. It outlasts a slow failover.
    Replay,
    /// The whole track that a search goes by. It gives up on a shard as soon as the search would.
    Search,
}

async fn ask(
    node: &ReadNode,
    call: ReadTracks,
    purpose: Purpose,
) -> Result<<ReadTracks as Call>::Reply> {
    let log = node.log_of(call.shard)?;
    let read = node.call_group(log, &call, Bytes::new(), PATIENCE);
    if purpose != Purpose::Search {
        return read.await;
    }
    let name = node.view()?.topology.name(log);
    let reply = unless_absent(node, call.shard, ABSENCE, read).await?;
    reply.ok_or_else(|| unavailable(format!("{name} has this vehicle's positions, and no leader")))
}

pub async fn gather(
    node: &ReadNode,
    vehicles: Vec<Vehicle>,
    window: Range<Millis>,
    purpose: Purpose,
) -> Result<WholeTracks> {
    if vehicles.len() > VEHICLES_MAX || window.end.saturating_sub(window.start) > WINDOW_MS_MAX {
        let limits = format!(
            "ask for at most {VEHICLES_MAX} vehicles and {} hours",
            WINDOW_MS_MAX / 3_600_000
        );
        return Err(ServiceError::Rejected(limits).into());
    }
    let settings = node.known_charter()?.settings;
    let closed = settings.closed_at(window.start.max(0) - settings.ahead_ms_max);
    let is_whole = purpose != Purpose::Timely;
    let mut guess = Guess::first(node, PATIENCE)?;
    loop {
        let mut by_shard = BTreeMap::<_, BTreeSet<_>>::new();
        for vehicle in &vehicles {
            let id = vehicle.as_bytes();
            let donors = guess.moves_after(closed).filter(|it| it.range.has(vehicle_hash(id)));
            let founder = is_whole.then(|| guess.maps.founder_of(id));
            for shard in donors.map(|it| it.from).chain(founder).chain([guess.map().shard_of(id)]) {
                by_shard.entry(shard).or_default().insert(vehicle.clone());
            }
        }
        let calls = by_shard.into_iter().map(|(shard, vehicles)| {
            let (premise, vehicles) = (guess.premise(shard, closed), Vec::from_iter(vehicles));
            let call = ReadTracks { shard, premise, vehicles, window: window.clone(), is_whole };
            ask(node, call, purpose)
        });
        if let Some(parts) = Option::<Vec<_>>::from_iter(try_join_all(calls).await?) {
            let mut tracks = BTreeMap::<_, Vec<_>>::new();
            let may_lack_late = parts.iter().any(|it| it.1);
            for (vehicle, found) in parts.into_iter().flat_map(|it| it.0) {
                tracks.entry(vehicle).or_default().extend(found);
            }
            let tracks = tracks.into_iter().map(|(id, found)| (id, one_at_a_time(found))).collect();
            return Ok(WholeTracks { tracks, may_lack_late });
        }
        guess.revise(node).await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_without_a_position_is_not_marked_on_a_later_fix() {
        let fix = |ms| Fix::new(ms, Point::from_degrees(50.0, 8.0));
        let marks = |sos_ms| {
            let found = [fix(10), fix(20), Fix::unplaced(Some(sos_ms), Alarms::SOS)];
            let track = one_at_a_time(found.map(|it| (Origin::File, it)).into());
            Vec::from_iter(track.iter().filter(|it| !it.alarms.is_empty()).map(|it| it.time_ms))
        };
        assert_eq!([9, 10, 19, 21].map(marks), [vec![], vec![10], vec![10], vec![20]]);
    }

    #[test]
    fn an_erasure_hides_only_the_fixes_that_may_have_come_before_it() {
        let (settings, place) = (Settings::default(), Point::from_degrees(0.0, 0.0));
        let track = [0, 99, 100].map(|ms| Fix::new(ms + settings.ahead_ms_max, place)).to_vec();
        assert_eq!(spared(&settings, track.clone(), Some(100)), track[2..]);
        assert_eq!(spared(&settings, track.clone(), None), track);
    }
}
