//! Passing a range of vehicles from one shard to another, between two slices.
//!
//! A [`Parcel`] speaks of vehicles, and never of slots or pages. A donor packs those that stay too,
//! and takes them in afresh, so that it gives back all the memory of those that have left. That
//! renumbers them, which changes no event: labels are compared only within one slice, and the tag of
//! a group that lingers has the map's version in it.
//!
//! Adopted fixes are in the donor's archive, and not in the receiver's. So the receiver's snapshots
//! carry them until they expire.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{
    Fix, HashRange, MapShare, Millis, Point, RangeSet, Settings, Slice, Vehicle, vehicle_hash,
};
use serde::{Deserialize, Deserializer, Serialize};

use super::Shard;
use super::cuts::converted;
use super::fleet::{Fleet, Slot};
use super::history::{History, Table};
use crate::chain::{Banner, Linger, OldShare, Share};

const PLAIN: &str = "a vector takes any length";
const WHOLE: &str = "a parcel is whole";
/// So many vehicles' fixes are unpacked at a time.
const RUN: usize = 1_024;

/// Which vehicles are a shard's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Holding {
    pub ranges: RangeSet,
    /// The version of the map for slice `next`, and the shard's ranges in that.
    version: u32,
    wanted: RangeSet,
    /// Entries that were packed while no later slice was sealed may name slots of an earlier numbering.
    pub renumbered_at: Option<Slice>,
    pub adopted: Vec<Tracks>,
}

impl Holding {
    /// That of version 0. A shard that was added later has no range in it.
    pub fn new(shard: usize, shards: usize) -> Self {
        let ranges = RangeSet::from_iter((shard < shards).then(|| HashRange::equal(shard, shards)));
        Self { wanted: ranges.clone(), ranges, ..Self::default() }
    }

    pub fn expire(&mut self, floor_ms: Millis) {
        self.adopted.retain(|tracks| tracks.latest_ms >= floor_ms);
    }
}

/// Some vehicles' IDs and recent fixes.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Tracks {
    latest_ms: Millis,
    bytes: Bytes,
}

/// A fix's time, latitude and longitude, and the first slice that could see it; less those of the fix before.
type Step = [i64; 4];

fn steps(track: impl Iterator<Item = (Fix, Slice)>) -> impl Iterator<Item = Step> {
    track.scan([0; 4], |before, (Fix { time_ms, point, .. }, seen_from)| {
        let now = [time_ms, point.lat_e7.into(), point.lon_e7.into(), seen_from];
        let before = std::mem::replace(before, now);
        Some(std::array::from_fn(|at| now[at] - before[at]))
    })
}

/// Each fix, with a `received` time at which the same slices see it.
fn retrace(settings: &Settings, steps: Vec<Step>) -> Vec<(Fix, Millis)> {
    let mut now = [0; 4];
    let fix = |step: Step| {
        now = std::array::from_fn(|at| now[at] + step[at]);
        let point = Point { lat_e7: now[1] as i32, lon_e7: now[2] as i32 };
        (Fix::new(now[0], point), settings.close_of(now[3]) - 1)
    };
    steps.into_iter().map(fix).collect()
}

/// All that a shard knows of a vehicle, but for its fixes.
#[derive(Serialize, Deserialize)]
struct Profile<'a> {
    vehicle: &'a [u8],
    marks: Vec<u32>,
    banner: Option<Banner>,
    linger: Option<Linger>,
    forming: Option<Slice>,
    jumped: Option<Slice>,
}

fn items<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let item;
        (item, bytes) =
            postcard::take_from_bytes(Some(bytes).filter(|it| !it.is_empty())?).expect(WHOLE);
        Some(item)
    })
}

/// The vehicles of a range, on their way to another shard.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parcel {
    pub range: HashRange,
    /// The donor's latest closed slice.
    pub sealed: Slice,
    next: Slice,
    floor_ms: Millis,
    arrivals: BTreeMap<Slice, Millis>,
    profiles: Bytes,
    tracks: Tracks,
    #[serde(deserialize_with = "empty_if_absent")]
    old_cuts: Vec<(Vehicle, Vec<OldShare>)>,
    #[serde(deserialize_with = "empty_if_absent")]
    cuts: Vec<(Vehicle, Share)>,
}

/// A parcel is the last thing in its log entry. Those of releases up to 0.6.1 end with their tracks, and
/// those of cluster version 5 with the old cuts.
fn empty_if_absent<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

#[derive(Clone, Default)]
struct Packer {
    profiles: Vec<u8>,
    tracks: Vec<u8>,
    cuts: Vec<(Vehicle, Share)>,
}

impl Shard {
    /// A shard with no range, at the same slice and under the same settings.
    pub(crate) fn empty_sibling(&self, shard: usize) -> Self {
        let new = Self::new(*self.settings(), shard, 0, self.next);
        Self {
            rule: self.rule,
            edition: self.edition,
            legacy: self.legacy,
            coming: self.coming.clone(),
            floor_ms: self.floor_ms,
            ..new
        }
    }

    /// The ranges whose fixes it takes.
    pub fn ranges(&self) -> &RangeSet {
        &self.holding.ranges
    }

    /// The version of the map under which it can detect slice [`Self::next`]. `None` while it has a
    /// range to release or to adopt first.
    pub fn map_version(&self) -> Option<u32> {
        (self.holding.ranges == self.holding.wanted).then_some(self.holding.version)
    }

    /// The latest version of the map that it has been told of.
    pub fn map_version_told(&self) -> u32 {
        self.holding.version
    }

    /// Whether it has fixes that are in another shard's archive.
    pub fn has_adopted_fixes(&self) -> bool {
        !self.holding.adopted.is_empty()
    }

    /// Takes up the map for slice [`Self::next`]. Every shard must, whether its ranges change or not.
    pub fn follow(&mut self, share: MapShare) {
        if share.version > self.holding.version {
            (self.holding.version, self.holding.wanted) = (share.version, share.ranges);
            // Other keys make every label change once, so their spacing seldom does.
            self.shards = (share.shards as u32).max(self.shard + 1).next_power_of_two();
            self.touched_identity = Arc::new(());
        }
    }

    /// Takes over a range whose parcel it has lost.
    pub fn claim(&mut self, range: HashRange) {
        self.holding.ranges.insert(range);
    }

    /// Gives up some ranges, and returns a parcel for each. Their fixes are [`convoy_core::Verdict::Moved`]
    /// from now on, as are all those that were packed earlier.
    pub fn release(&mut self, ranges: &[HashRange]) -> Vec<Parcel> {
        self.merge();
        let table = self.history.table();
        let mut packers = vec![Packer::default(); ranges.len() + 1];
        let mut track = Vec::new();
        for slot in 0..self.slots() as Slot {
            let vehicle = self.vehicle_of(self.key_of(slot));
            if vehicle.is_empty() {
                continue;
            }
            let hash = vehicle_hash(vehicle);
            let to = &mut packers[ranges.iter().take_while(|range| !range.has(hash)).count()];
            track.clear();
            track.extend(steps(self.fleet.fixes(slot, &self.rule).seen_since(self.floor_ms)));
            postcard::to_io(&self.profile(slot, vehicle, &table), &mut to.profiles).expect(PLAIN);
            postcard::to_io(&(vehicle, &track), &mut to.tracks).expect(PLAIN);
            if let Some(share) = self.cuts.get(slot) {
                to.cuts.push((self.fleet.records[slot as usize].vehicle.clone(), share));
            }
        }
        ranges.iter().for_each(|range| self.holding.ranges.remove(*range));
        self.holding.renumbered_at = Some(self.sealed);
        let former = self.clear();
        let kept = packers.pop().expect("the last is for those that stay");
        self.take_in(&kept.profiles, &kept.tracks, kept.cuts);
        self.receipts.carry_over(&self.rule, [&former, &self.fleet], self.floor_ms);

        let latest_ms = self.arrivals.values().copied().max().unwrap_or(Millis::MIN);
        let parcel = |(&range, packed): (&HashRange, Packer)| Parcel {
            range,
            sealed: self.sealed,
            next: self.next,
            floor_ms: self.floor_ms,
            arrivals: self.arrivals.clone(),
            profiles: packed.profiles.into(),
            tracks: Tracks { latest_ms, bytes: packed.tracks.into() },
            old_cuts: Vec::new(),
            cuts: packed.cuts,
        };
        ranges.iter().zip(packers).map(parcel).collect()
    }

    /// Takes over a range, unless it has it already. What the donor had sealed is then sealed here.
    ///
    /// # Panics
    /// If the donor was at another slice.
    pub fn adopt(&mut self, parcel: Parcel) {
        assert_eq!(parcel.next, self.next, "the parcel is of another slice");
        if self.holding.ranges.covers(parcel.range) {
            return;
        }
        self.merge();
        self.holding.ranges.insert(parcel.range);
        self.seal(parcel.sealed);
        self.set_floor(self.floor_ms.max(parcel.floor_ms));
        for (slice, latest_ms) in parcel.arrivals {
            let own_ms = self.arrivals.entry(slice).or_insert(latest_ms);
            *own_ms = latest_ms.max(*own_ms);
        }
        let mut cuts = parcel.cuts;
        cuts.extend(parcel.old_cuts.into_iter().filter_map(|it| Some((it.0, converted(&it.1)?))));
        self.take_in(&parcel.profiles, &parcel.tracks.bytes, cuts);
        // A copy lets the rest of the parcel go.
        let bytes = Bytes::copy_from_slice(&parcel.tracks.bytes);
        self.holding.adopted.push(Tracks { bytes, ..parcel.tracks });
    }

    fn profile<'a>(&self, slot: Slot, vehicle: &'a [u8], table: &Table) -> Profile<'a> {
        Profile {
            vehicle,
            marks: table.row(slot as usize),
            banner: self.banners.get(&slot).cloned(),
            linger: self.lingering.get(&slot).copied(),
            forming: self.forming.get(&slot).copied(),
            jumped: self.jumped.get(&slot).copied(),
        }
    }

    /// Forgets every vehicle, and returns the fleet that it had.
    fn clear(&mut self) -> Fleet {
        self.history = Arc::new(History::new(self.settings()));
        self.banners.clear();
        self.lingering.clear();
        self.forming.clear();
        self.jumped.clear();
        self.cuts = Default::default();
        self.arrived.clear();
        std::mem::take(&mut self.fleet)
    }

    fn take_in(&mut self, profiles: &[u8], tracks: &[u8], cuts: Vec<(Vehicle, Share)>) {
        let mut table = self.history.table();
        for Profile { vehicle, marks, banner, linger, forming, jumped } in items(profiles) {
            let slot = self.fleet.add(vehicle);
            table.set_row(slot as usize, &marks);
            self.banners.extend(banner.map(|it| (slot, it)));
            self.lingering.extend(linger.map(|it| (slot, it)));
            self.forming.extend(forming.map(|it| (slot, it)));
            self.jumped.extend(jumped.map(|it| (slot, it)));
        }
        let slot_of = |it: Vehicle| self.fleet.find(it.as_bytes()).expect("it has a profile");
        self.cuts.renew(cuts.into_iter().map(|(it, share)| (slot_of(it), share)).collect());
        let history = table.into_history(self.settings(), self.slots());
        self.history = Arc::new(history);
        self.fit_slots();
        self.store_tracks(tracks);
        self.touched = Vec::new();
        self.touched_identity = Arc::new(());
    }

    fn store_tracks(&mut self, tracks: &[u8]) {
        let settings = *self.settings();
        let unpack = |(vehicle, steps)| (vehicle, retrace(&settings, steps));
        let mut tracks = items::<(&[u8], _)>(tracks).map(unpack).peekable();
        while tracks.peek().is_some() {
            let run = Vec::from_iter(tracks.by_ref().take(RUN));
            self.reload(run.iter().map(|(vehicle, track)| (*vehicle, &track[..])));
            // These vehicles are in slot order, so a merge writes few pages.
            self.tidy();
        }
        self.tidy();
    }

    /// Gives a loaded shard back the fixes that its own archive lacks.
    pub(super) fn reload_adopted(&mut self) {
        self.holding.adopted.clone().iter().for_each(|tracks| self.store_tracks(&tracks.bytes));
    }
}
