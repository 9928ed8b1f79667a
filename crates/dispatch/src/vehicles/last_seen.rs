//! Finds a vehicle's last fixes, however long ago they were.
//!
//! It goes back through the history in growing steps. A request stops after a while, and the node
//! remembers how far it has come, so a page that asks after every slice reads each step only once.
//! It starts again if late fixes have been kept in the time that it has been through.

use std::collections::VecDeque;
use std::time::Duration;

use convoy_api::ApiError;
use convoy_core::time::{LATE_AGE_MS_MAX, TIME_END_MS};
use convoy_core::{Fix, Millis, Vehicle};
use convoy_service::{Service, ServiceError};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Dispatch;
use convoy_core::evidence::Tracks;

/// The steps through the last hour. Memory has the first.
const RECENT_MS: [Millis; 3] = [90_000, 600_000, 3_600_000];
/// The longest window that the service reads.
const STEP_MS_MAX: Millis = 6 * 3_600_000;
/// Enough to tell its motion from.
const LEAD_MS: Millis = 90_000;
/// No further step is begun after this long.
const TIME_MAX: Duration = Duration::from_secs(3);
const VEHICLES_KEPT: usize = 256;

/// Which fixes count.
#[derive(Clone, Copy, PartialEq)]
pub enum Fixes {
    Timely,
    LateToo,
}

/// A time in which a vehicle has no such fix.
#[derive(Clone)]
struct Gap {
    vehicle: Vehicle,
    fixes: Fixes,
    from_ms: Millis,
    until_ms: Millis,
    /// Whether a fix lies just before it.
    follows_fix: bool,
}

impl Gap {
    /// Whether a late fix may have come for it. It ends well before it was last checked, so what
    /// has been received since its end is all that can be new.
    async fn may_be_filled(&self, service: &dyn Service) -> convoy_service::Result<bool> {
        let fills =
            |(_, fix, _): (&[u8], Fix, Millis)| !fix.is_unplaced() && fix.time_ms >= self.from_ms;
        let look = async {
            let late = service.export_late(Some(self.vehicle.clone()), self.until_ms, TIME_END_MS);
            late.await?.try_any(|batch| std::future::ready(batch.iter().any(fills))).await
        };
        match look.await {
            // A lost file fails an export, but not the reading of a track.
            Err(ServiceError::Rejected(_)) => Ok(true),
            found => found,
        }
    }
}

#[derive(Default)]
pub struct Gaps(Mutex<VecDeque<Gap>>);

pub enum LastSeen {
    /// Its last fixes.
    At(Tracks),
    /// Not since this instant, and the time before has yet to be searched.
    NotSince(Millis),
    Never,
}

pub async fn find(
    dispatch: &Dispatch,
    vehicle: &Vehicle,
    fixes: Fixes,
) -> Result<LastSeen, ApiError> {
    let service = &*dispatch.service;
    // A slow clock would hide the latest fixes. But a cluster that has no time can still be read.
    service.learn_time().await.ok();
    let (now_ms, charter, began) = (service.now_ms(), service.charter()?, Instant::now());
    let read = async |from_ms, until_ms| {
        let (history, asked) = (&dispatch.history, vec![vehicle.clone()]);
        let mut tracks = Tracks::from_iter(match fixes {
            Fixes::Timely => history.in_turn(service.tracks(asked, from_ms, until_ms)).await?,
            Fixes::LateToo => {
                history.in_turn(service.whole_tracks(asked, from_ms, until_ms)).await?.tracks
            }
        });
        tracks.retain(|_, fixes| !fixes.is_empty());
        Ok::<_, ApiError>(tracks)
    };
    for look_back_ms in RECENT_MS {
        let tracks = read(now_ms - look_back_ms, now_ms + charter.settings.ahead_ms_max).await?;
        if !tracks.is_empty() {
            return Ok(LastSeen::At(tracks));
        }
    }
    let oldest = service.status().await?.fixes_retained_from.max(charter.first_slice);
    // Retention goes by when a fix was received.
    let oldest_ms = charter.settings.start_of(oldest) - LATE_AGE_MS_MAX;
    let (from_ms, until_ms) = (now_ms - RECENT_MS[2], now_ms - RECENT_MS[1]);
    let mut gap = Gap { vehicle: vehicle.clone(), fixes, from_ms, until_ms, follows_fix: false };
    let is_same = |it: &Gap| it.vehicle == *vehicle && it.fixes == fixes;
    let known = dispatch.gaps.0.lock().iter().find(|it| is_same(it)).cloned();
    if let Some(known) = known.filter(|known| known.until_ms >= from_ms)
        && (fixes == Fixes::Timely
            || !dispatch.history.in_turn(known.may_be_filled(service)).await?)
    {
        gap = Gap { until_ms, ..known };
    }
    let mut seen = LastSeen::Never;
    while gap.from_ms > oldest_ms {
        let step_ms = if gap.follows_fix { LEAD_MS } else { STEP_MS_MAX.min(now_ms - gap.from_ms) };
        let tracks = read(gap.from_ms - step_ms, gap.from_ms).await?;
        let last = tracks.values().flatten().last();
        gap.follows_fix = last.is_some();
        gap.from_ms = last.map_or(gap.from_ms - step_ms, |fix| fix.time_ms + 1);
        if gap.follows_fix {
            seen = LastSeen::At(tracks);
            break;
        } else if began.elapsed() > TIME_MAX {
            seen = LastSeen::NotSince(gap.from_ms);
            break;
        }
    }
    let mut gaps = dispatch.gaps.0.lock();
    gaps.retain(|it| !is_same(it));
    gaps.push_front(gap);
    gaps.truncate(VEHICLES_KEPT);
    Ok(seen)
}
