//! Saving a shard without its fixes, which the archive already holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::time::TIME_END_MS;
use convoy_core::{Millis, Settings, Slice};
use serde::{Deserialize, Serialize};

use super::change::{Legacy, rule};
use super::cuts::{Cuts, OldCuts};
use super::fleet::{Fleet, Slot};
use super::handover::Holding;
use super::history::{History, Judgements, SavedFirsts, SavedHistory};
use super::{SHARDS_MAX, Shard};
use crate::Edition;
use crate::chain::{Banner, Linger};

const SNAPSHOT_VERSION: u8 = 8;
/// Cluster version 5 wrote [`OldCuts`].
const SNAPSHOT_VERSION_OLD_CUTS: u8 = 7;
/// Release 0.6.1 wrote no [`Extension`].
const SNAPSHOT_VERSION_NO_EXTENSION: u8 = 6;
/// The same parts, of a shard at [`Edition::Third`], as are all before.
const SNAPSHOT_VERSION_THIRD_EDITION: u8 = 5;
/// Releases up to 0.5.0 wrote no jumps and no [`Holding`].
const SNAPSHOT_VERSION_NO_JUMPS: u8 = 4;
/// Releases up to 0.3.0 wrote no [`Addendum`].
const SNAPSHOT_VERSION_BARE: u8 = 3;

/// Bytes that are not a saved shard.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("the shard was saved in format {0}; this build reads format {SNAPSHOT_VERSION}")]
    Version(u8),
    #[error("the saved shard is damaged")]
    Damaged,
}

#[derive(Serialize, Deserialize)]
struct Head {
    version: u8,
    settings: Settings,
    shard: u32,
    shards: u32,
    sealed: Slice,
    next: Slice,
    floor_ms: Millis,
    /// The ID in each slot, after a byte for its length.
    vehicles: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Tail {
    banners: Vec<(Slot, Banner)>,
    arrivals: BTreeMap<Slice, Millis>,
}

#[derive(Default, Serialize, Deserialize)]
struct Addendum {
    lingering: BTreeMap<Slot, Linger>,
    forming: BTreeMap<Slot, Slice>,
    legacy: Option<Legacy>,
}

/// Follows a [`Snapshot`].
#[derive(Serialize, Deserialize)]
struct Extension {
    edition: Edition,
    cuts: Cuts,
}

impl Extension {
    /// What a snapshot of an earlier version implies.
    fn implied_by(version: u8) -> Self {
        let edition = match version {
            SNAPSHOT_VERSION_NO_EXTENSION => Edition::Fourth,
            _ => Edition::Third,
        };
        Self { edition, cuts: Cuts::default() }
    }
}

/// The parts of a snapshot, in their order.
type Snapshot = ((Head, SavedHistory, Tail), (SavedFirsts, Addendum), Jumped, Option<Holding>);
type Jumped = BTreeMap<Slot, Slice>;

/// A shard as it was, with the slow part of saving it still to do.
pub struct Capture(Head, Arc<History>, Tail, Addendum, Jumped, Holding, Extension);

impl Capture {
    /// Everything but the fixes. Replicas at the same log entry give the same bytes.
    pub fn save(&self) -> Vec<u8> {
        let out = Vec::with_capacity(self.0.vehicles.len() * 3);
        let Self(head, history, tail, addendum, jumped, holding, extension) = self;
        let (finals, firsts) = history.save();
        let parts = (head, finals, tail, firsts, addendum, jumped, Some(holding), extension);
        postcard::to_extend(&parts, out).expect("a snapshot is plain data")
    }
}

impl Shard {
    /// # Panics
    /// Unless it has [merged](Self::merge) all its fixes.
    pub fn capture(&self) -> Capture {
        assert_eq!(self.waiting(), 0, "a snapshot must count every saved fix");
        let mut vehicles = Vec::with_capacity(self.fleet.records.len() * 16);
        for record in &self.fleet.records {
            vehicles.push(record.vehicle.len() as u8);
            vehicles.extend_from_slice(record.vehicle.as_bytes());
        }
        let given_back = self.fleet.slots_ever() - self.fleet.records.len();
        vehicles.resize(vehicles.len() + given_back, 0);
        let head = Head {
            version: SNAPSHOT_VERSION,
            settings: *self.settings(),
            shard: self.shard,
            shards: self.shards,
            sealed: self.sealed,
            next: self.next,
            floor_ms: self.floor_ms,
            vehicles: vehicles.into(),
        };
        let tail = Tail {
            banners: self.banners.iter().map(|(&slot, banner)| (slot, banner.clone())).collect(),
            arrivals: self.arrivals.clone(),
        };
        Capture(
            head,
            self.history.clone(),
            tail,
            Addendum {
                lingering: self.lingering.clone(),
                forming: self.forming.clone(),
                legacy: self.legacy,
            },
            self.jumped.clone(),
            self.holding.clone(),
            Extension { edition: self.edition(), cuts: self.cuts.clone() },
        )
    }

    /// Reads what [`Capture::save`] gave. The shard is whole once its fixes are back: see
    /// [`Self::reload_from_ms`] and [`Self::reload`].
    pub fn load(bytes: &[u8]) -> Result<Self, LoadError> {
        let &version = bytes.first().ok_or(LoadError::Damaged)?;
        let extended = |snapshot| (snapshot, Extension::implied_by(version));
        let saved = match version {
            SNAPSHOT_VERSION => postcard::from_bytes(bytes),
            SNAPSHOT_VERSION_OLD_CUTS => postcard::from_bytes::<(_, Edition, OldCuts)>(bytes).map(
                |(snapshot, edition, old)| (snapshot, Extension { edition, cuts: old.into() }),
            ),
            SNAPSHOT_VERSION_NO_EXTENSION | SNAPSHOT_VERSION_THIRD_EDITION => {
                postcard::from_bytes(bytes).map(extended)
            }
            SNAPSHOT_VERSION_NO_JUMPS => postcard::from_bytes(bytes)
                .map(|(bare, more)| extended((bare, more, Jumped::new(), None))),
            SNAPSHOT_VERSION_BARE => postcard::from_bytes(bytes)
                .map(|bare| extended((bare, Default::default(), Jumped::new(), None))),
            other => return Err(LoadError::Version(other)),
        };
        let mut shard = saved.ok().and_then(Self::restore).ok_or(LoadError::Damaged)?;
        shard.fit_slots();
        shard.shrink(&Judgements::default());
        shard.reload_adopted();
        Ok(shard)
    }

    fn restore((snapshot, extension): (Snapshot, Extension)) -> Option<Self> {
        let ((saved, finals, tail), (firsts, addendum), jumped, holding) = snapshot;
        let Extension { edition, cuts } = extension;
        let Head { settings, shard, shards, sealed, next, .. } = saved;
        settings.check().ok()?;
        let slices = -TIME_END_MS..TIME_END_MS / settings.slice_ms;
        let in_range = shard < shards
            && shards as usize <= SHARDS_MAX
            && slices.contains(&sealed)
            && (slices.start..=sealed + 1).contains(&next);
        let vehicles = read_vehicles(&saved.vehicles).filter(|_| in_range)?;
        let slots = vehicles.len();
        let history = History::load((finals, firsts), &settings, slots)?;
        let Addendum { lingering, forming, legacy } = addendum;
        let is_member = |slot: &Slot| history.is_labelled(*slot) || lingering.contains_key(slot);
        let fits = cuts.slots().is_sorted_by(|a, b| a < b)
            && tail.banners.iter().all(|(slot, _)| is_member(slot))
            && lingering
                .keys()
                .chain(forming.keys())
                .chain(jumped.keys())
                .chain(cuts.slots())
                .all(|&slot| (slot as usize) < slots);
        fits.then(|| Self {
            sealed,
            floor_ms: saved.floor_ms,
            fleet: Fleet::from_slots(&vehicles),
            history: Arc::new(history),
            banners: tail.banners.into_iter().collect(),
            arrivals: tail.arrivals,
            lingering,
            forming,
            jumped,
            cuts,
            legacy,
            edition,
            rule: rule(settings, legacy),
            holding: holding.unwrap_or_else(|| Holding::new(shard as usize, shards as usize)),
            ..Self::new(settings, shard as usize, shards as usize, next)
        })
    }
}

fn read_vehicles(mut bytes: &[u8]) -> Option<Vec<&str>> {
    let mut vehicles = Vec::new();
    while let Some((&length, rest)) = bytes.split_first() {
        let (vehicle, rest) = rest.split_at_checked(usize::from(length))?;
        vehicles.push(str::from_utf8(vehicle).ok()?);
        bytes = rest;
    }
    Some(vehicles)
}

#[cfg(test)]
mod tests {
    use convoy_core::{Fix, Point, ReceivedBatch};

    use super::*;
    use crate::local::Local;

    #[test]
    fn a_cut_of_cluster_version_5_holds_nothing_back_and_keeps_its_slot_as_long_as_it_did() {
        let (settings, first) = (Settings::default(), 178_030_080);
        let (time_ms, mut batch) = (settings.start_of(first), ReceivedBatch::default());
        batch.push(b"a", &Fix::new(time_ms, Point::from_degrees(48.0, 11.0)), time_ms).unwrap();
        let mut local = Local::new(settings, 1, first - 5);
        local.ingest(&[batch]);
        let shard = local.shards_mut().next().unwrap();
        shard.merge();

        let mut bytes = shard.capture().save();
        assert_eq!(bytes.pop(), Some(0), "it ends with the count of its shares");
        bytes[0] = SNAPSHOT_VERSION_OLD_CUTS;
        // A cut's slice, last slice and tag, and then the member's place, gait and first silence.
        let share =
            |slice: Slice| ((slice, slice + 107, 7_u64), (Point::default(), 2_u32, Some(slice)));
        let cuts = BTreeMap::from([(0 as Slot, vec![share(first - 50), share(first - 20)])]);
        let mut shard = Shard::load(&postcard::to_extend(&cuts, bytes).unwrap()).unwrap();

        assert!(!shard.is_in_a_cut(0));
        for (next, is_kept) in [(first + 88, true), (first + 89, false)] {
            shard.seal(next);
            shard.pass_to(next);
            assert_eq!(shard.vehicles() == 1, is_kept, "at slice {next}");
        }
    }
}
