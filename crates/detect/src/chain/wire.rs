//! The messages between shards and reducers. They last for one slice and are never stored.
//!
//! A nomination is its [`Preamble`] (1 byte) and its candidates. Then come its runners in the first round, or
//! its prospects in postcard in the second; its fellows in postcard; and the lengths of those two (4 bytes each).
//! A candidate is a [`Head`], its vehicle's ID, and its cluster (4 bytes) if it lingers.
//! A banner follows its bearer, as a [`BannerHead`] and the vehicle in the group's ID, unless that is
//! the bearer. Then come a [`Trace`], as its length (1 byte) and postcard, and the tag of its cut
//! (8 bytes). Numbers are little-endian.

use bytes::{Buf, Bytes};
use convoy_core::{GroupId, Kind, Point, Slice, Vehicle};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Fellow, OldShare, Prospect, Runner, Scope, Share, reducer_of};
use crate::cells::{Label, NO_LABEL};
use crate::track::Trace;

/// The two labels that tell a block's vehicles apart: for the groups of slice `n`, those of `n` and
/// the second of `n-R`; for the groups of `n-1`, those of `n-D` and the first of `n-R`.
pub type Labels = u64;
/// One of the two is missing.
pub const NO_LABELS: Labels = Labels::MAX;
/// Both repeat labels that the whole block has: that of `n-1`, or of `n-D+1` for that of `n-D`.
pub const SAME_LABELS: Labels = NO_LABELS - 1;
/// No candidate is shorter.
pub const CANDIDATE_BYTES_MIN: usize = size_of::<Head>() + 1;
/// A head's flags.
const BEARS_BANNER: u8 = 1;
const HAS_PLACE: u8 = 2;
const LINGERS: u8 = 4;
const HAS_JUMPED: u8 = 8;
const HAS_TRACE: u8 = 16;
const HAS_CUT: u8 = 32;
const KINDS: [Kind; 3] = [Kind::Convoy, Kind::Stationary, Kind::Crowd];

/// Labels that also tell their block from others.
pub fn across_blocks(labels: Labels, digest: u64) -> Labels {
    match labels {
        NO_LABELS => NO_LABELS,
        _ => xxh3_64([labels, digest].map(u64::to_le_bytes).as_flattened()),
    }
}

/// What is known of a group besides its members. Only its smallest member carries this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Banner {
    pub id: GroupId,
    pub kind: Kind,
    pub size: u32,
    /// Where that member was at the slice's end.
    pub place: Point,
}

/// What a member of a group that lingers is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Linger {
    /// Stands for the group, whose members no longer share their labels.
    pub tag: Labels,
    /// The first slice in which the group was not found.
    pub since: Slice,
    /// Only the bearer's is kept up to date.
    pub course: Course,
}

/// How a group has fared while it lingered. Releases up to 0.6.0 stored only the lowest bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Course(u16);

impl Course {
    /// That of a group whose members are together in this slice of its lingering, counted from 1.
    pub fn together_in(missed: u32) -> Self {
        Self((missed as u16) << 1)
    }

    /// The latest such slice, or 0.
    pub fn last_together(self) -> u32 {
        (self.0 >> 1).into()
    }

    pub fn note_silence(&mut self, is_silent: bool) {
        self.0 |= u16::from(is_silent);
    }

    /// Whether it has been silent in any slice since.
    pub fn is_silent(self) -> bool {
        self.0 & 1 != 0
    }
}

/// A vehicle that had a label in each of its block's slices, or whose group lingers.
#[derive(Clone, Copy, Default)]
pub struct Candidate<'a> {
    /// Stands for those labels.
    pub digest: u64,
    /// What parts the block into the groups of slice `n`.
    pub label: Labels,
    /// What parts it into those of `n-1`; or the tag of its group, if that `lingers`.
    pub old_label: Labels,
    pub lingers: bool,
    /// Its label in slice `n` alone. It is sent only if its group `lingers`.
    pub cluster: Label,
    /// Whether any of its segments in the slices `n-D+1` to `n` had a jump.
    pub has_jumped: bool,
    /// In how many of the slices `n-D+1` to `n` it was moving.
    pub moving: u8,
    /// How many quiet vehicles it stands for. Only a reducer sets this.
    pub followers: u32,
    /// Where it was at the end of slice `n`, if it has a segment.
    pub place: Option<Point>,
    pub vehicle: &'a [u8],
    /// No other vehicle has it in this slice, or while its group lingers.
    pub key: u32,
    /// Its banner from slice `n-1` as it was sent, or nothing.
    pub sent_banner: &'a [u8],
    /// Likewise its trace.
    pub sent_trace: &'a [u8],
    /// The tag of the cut that it is in. It is sent only in the first round.
    pub cut: Option<u64>,
}

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
struct Head {
    digest: u64,
    label: u64,
    old_label: u64,
    key: u32,
    lat_e7: i32,
    lon_e7: i32,
    moving: u8,
    flags: u8,
    vehicle_bytes: u8,
}

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
struct BannerHead {
    born: i64,
    lat_e7: i32,
    lon_e7: i32,
    size: u32,
    kind: u8,
    /// Of the bearer's [`Linger`], if it has one.
    since: i64,
    course: u16,
    vehicle_bytes: u8,
}

impl Candidate<'_> {
    #[inline]
    fn banner_head(&self) -> Option<&BannerHead> {
        self.sent_banner.get(..size_of::<BannerHead>()).map(bytemuck::from_bytes)
    }

    /// The kind and size of the group whose banner it bears.
    #[inline]
    pub fn old_group(&self) -> Option<(Kind, u32)> {
        self.banner_head().map(|head| (KINDS[usize::from(head.kind)], u32::from_le(head.size)))
    }

    /// That of a bearer whose group lingers.
    pub fn linger(&self) -> Option<Linger> {
        let head = self.banner_head().filter(|_| self.lingers)?;
        Some(Linger {
            tag: self.old_label,
            since: i64::from_le(head.since),
            course: Course(u16::from_le(head.course)),
        })
    }

    pub fn trace(&self) -> Option<Trace> {
        read_all(self.sent_trace).next()
    }

    pub fn banner(&self) -> Option<Banner> {
        let (head, (kind, size)) = self.banner_head().zip(self.old_group())?;
        let founder = &self.sent_banner[size_of::<BannerHead>()..];
        let vehicle = text(if founder.is_empty() { self.vehicle } else { founder });
        let place = Point { lat_e7: i32::from_le(head.lat_e7), lon_e7: i32::from_le(head.lon_e7) };
        Some(Banner { id: GroupId { born: i64::from_le(head.born), vehicle }, kind, size, place })
    }
}

#[inline]
pub fn text(vehicle: &[u8]) -> Vehicle {
    Vehicle::from_utf8(vehicle).expect("a checked ID is text")
}

/// What a nomination says of itself.
#[derive(Clone, Copy, Default)]
pub struct Preamble {
    /// Whether it leaves out the quiet candidates.
    pub is_restless: bool,
    /// Whether its shard has members of a group that lingers, to send in the second round.
    pub has_more: bool,
}

impl Preamble {
    fn byte(self) -> u8 {
        u8::from(self.is_restless) | u8::from(self.has_more) << 1
    }

    pub fn scope(self) -> Scope {
        if self.is_restless { Scope::Restless } else { Scope::All }
    }
}

/// One shard's messages to the reducers, while they are written.
pub struct Nominations {
    /// By reducer.
    candidates: Vec<Vec<u8>>,
    prospects: Vec<Vec<u8>>,
    fellows: Vec<Vec<u8>>,
}

impl Nominations {
    pub fn new(preamble: Preamble, reducers: usize, candidates: usize) -> Self {
        let start = |_| {
            let mut bytes = Vec::with_capacity(1 + candidates * 72 / reducers);
            bytes.push(preamble.byte());
            bytes
        };
        Self {
            candidates: (0..reducers).map(start).collect(),
            prospects: vec![Vec::new(); reducers],
            fellows: vec![Vec::new(); reducers],
        }
    }

    pub fn reducers(&self) -> usize {
        self.candidates.len()
    }

    #[inline]
    fn write(&mut self, reducer: usize, candidate: &Candidate, bears_banner: bool) -> &mut Vec<u8> {
        let place = candidate.place.unwrap_or_default();
        let head = Head {
            digest: candidate.digest.to_le(),
            label: candidate.label.to_le(),
            old_label: candidate.old_label.to_le(),
            key: candidate.key.to_le(),
            lat_e7: place.lat_e7.to_le(),
            lon_e7: place.lon_e7.to_le(),
            moving: candidate.moving,
            flags: (BEARS_BANNER * u8::from(bears_banner))
                | (HAS_PLACE * u8::from(candidate.place.is_some()))
                | (LINGERS * u8::from(candidate.lingers))
                | (HAS_JUMPED * u8::from(candidate.has_jumped))
                | (HAS_TRACE * u8::from(!candidate.sent_trace.is_empty()))
                | (HAS_CUT * u8::from(candidate.cut.is_some())),
            vehicle_bytes: candidate.vehicle.len() as u8,
        };
        let out = &mut self.candidates[reducer];
        out.extend_from_slice(bytemuck::bytes_of(&head));
        out.extend_from_slice(candidate.vehicle);
        if candidate.lingers {
            out.extend_from_slice(&candidate.cluster.to_le_bytes());
        }
        out
    }

    #[inline]
    pub fn add(
        &mut self,
        reducer: usize,
        candidate: &Candidate,
        banner: Option<(&Banner, Option<&Linger>)>,
    ) {
        let out = self.write(reducer, candidate, banner.is_some());
        if let Some((banner, linger)) = banner {
            Self::write_banner(out, candidate.vehicle, banner, linger);
        }
        if !candidate.sent_trace.is_empty() {
            out.push(candidate.sent_trace.len().try_into().expect("a trace is short"));
            out.extend_from_slice(candidate.sent_trace);
        }
        if let Some(tag) = candidate.cut {
            out.extend_from_slice(&tag.to_le_bytes());
        }
    }

    #[inline]
    fn write_banner(out: &mut Vec<u8>, bearer: &[u8], banner: &Banner, linger: Option<&Linger>) {
        let Banner { id, kind, size, place } = banner;
        let founder = Some(id.vehicle.as_bytes()).filter(|&other| other != bearer);
        let founder = founder.unwrap_or_default();
        let head = BannerHead {
            born: id.born.to_le(),
            lat_e7: place.lat_e7.to_le(),
            lon_e7: place.lon_e7.to_le(),
            size: size.to_le(),
            kind: KINDS.iter().position(|known| known == kind).expect("all are listed") as u8,
            since: linger.map_or(0, |linger| linger.since.to_le()),
            course: linger.map_or(0, |linger| linger.course.0.to_le()),
            vehicle_bytes: founder.len() as u8,
        };
        out.extend_from_slice(bytemuck::bytes_of(&head));
        out.extend_from_slice(founder);
    }

    pub fn add_runner(&mut self, runner: &Runner) {
        let reducer = reducer_of(runner.digest, self.prospects.len());
        self.prospects[reducer].extend_from_slice(bytemuck::bytes_of(runner));
    }

    pub fn add_prospect(&mut self, prospect: &Prospect) {
        let reducer = reducer_of(prospect.digest, self.prospects.len());
        postcard::to_io(prospect, &mut self.prospects[reducer]).expect("a message is plain data");
    }

    pub fn add_fellow(&mut self, reducer: usize, fellow: &Fellow) {
        postcard::to_io(fellow, &mut self.fellows[reducer]).expect("a message is plain data");
    }

    pub fn finish(self) -> Vec<Bytes> {
        let join = |((mut bytes, prospects), fellows): ((Vec<u8>, Vec<u8>), Vec<u8>)| {
            bytes.extend_from_slice(&prospects);
            bytes.extend_from_slice(&fellows);
            bytes.extend((prospects.len() as u32).to_le_bytes());
            bytes.extend((fellows.len() as u32).to_le_bytes());
            bytes.into()
        };
        self.candidates.into_iter().zip(self.prospects).zip(self.fellows).map(join).collect()
    }
}

/// A nomination up to its prospects, those, and its fellows.
fn split(nomination: &[u8]) -> (&[u8], &[u8], &[u8]) {
    let (rest, mut lengths) = nomination.split_at(nomination.len() - 8);
    let prospects_bytes = lengths.get_u32_le() as usize;
    let fellows_bytes = lengths.get_u32_le() as usize;
    let (rest, fellows) = rest.split_at(rest.len() - fellows_bytes);
    let (rest, prospects) = rest.split_at(rest.len() - prospects_bytes);
    (rest, prospects, fellows)
}

pub fn fellows(nomination: &[u8]) -> impl Iterator<Item = Fellow<'_>> {
    read_all(split(nomination).2)
}

pub fn runners(nomination: &[u8]) -> &[Runner] {
    bytemuck::cast_slice(split(nomination).1)
}

pub fn prospects(nomination: &[u8]) -> impl Iterator<Item = Prospect<'_>> {
    read_all(split(nomination).1)
}

/// Values in postcard, end to end.
pub fn read_all<'a, T: Deserialize<'a>>(mut rest: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, rest) = (!rest.is_empty())
            .then(|| postcard::take_from_bytes(rest).expect("a message is whole"))?;
        Some(value)
    })
}

/// What any of some nominations says of itself, and each one's candidates for [`take_candidate`].
pub fn open<'a>(nominations: impl Iterator<Item = &'a Bytes>) -> (Preamble, Vec<&'a [u8]>) {
    let mut bits = 0;
    let candidates = nominations.map(|nomination| {
        let (first, candidates) = split(nomination).0.split_first().expect("a nomination is whole");
        bits |= first;
        candidates
    });
    let candidates = candidates.collect();
    let [is_restless, has_more] = [1, 2].map(|bit| bits & bit != 0);
    (Preamble { is_restless, has_more }, candidates)
}

#[inline(always)]
pub fn take_candidate<'a>(rest: &mut &'a [u8]) -> Option<Candidate<'a>> {
    let head: &Head = bytemuck::from_bytes(rest.split_off(..size_of::<Head>())?);
    let vehicle = rest.split_off(..usize::from(head.vehicle_bytes)).expect("a nomination is whole");
    let cluster = if head.flags & LINGERS > 0 { rest.get_u32_le() } else { NO_LABEL };
    let banner_bytes = match head.flags & BEARS_BANNER {
        0 => 0,
        _ => size_of::<BannerHead>() + usize::from(rest[size_of::<BannerHead>() - 1]),
    };
    let sent_banner = rest.split_off(..banner_bytes).expect("a nomination is whole");
    let trace_bytes = if head.flags & HAS_TRACE > 0 { rest.get_u8().into() } else { 0 };
    let sent_trace = rest.split_off(..trace_bytes).expect("a nomination is whole");
    let cut = (head.flags & HAS_CUT > 0).then(|| rest.get_u64_le());
    Some(Candidate {
        digest: u64::from_le(head.digest),
        label: u64::from_le(head.label),
        old_label: u64::from_le(head.old_label),
        lingers: head.flags & LINGERS > 0,
        cluster,
        has_jumped: head.flags & HAS_JUMPED > 0,
        moving: head.moving,
        followers: 0,
        place: (head.flags & HAS_PLACE > 0).then_some(Point {
            lat_e7: i32::from_le(head.lat_e7),
            lon_e7: i32::from_le(head.lon_e7),
        }),
        vehicle,
        key: u32::from_le(head.key),
        sent_banner,
        sent_trace,
        cut,
    })
}

/// What a vehicle must remember besides a banner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Notice {
    Linger(Linger),
    /// Its group no longer lingers.
    Release,
    /// It is in a forming set.
    Forming,
    /// Its segment had a jump.
    Jump,
    /// What cluster version 5 logged for [`Self::Cut`].
    OldCut(OldShare),
    /// It has no segment, for the first time since its cut.
    Unheard,
    /// Its group is cut.
    Cut(Share),
}

/// One item of a reducer's answer to a shard. It follows the key of the vehicle that it is for.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// To take up a banner, or to put its own down.
    Assign(Option<Banner>),
    Notify(Notice),
}
