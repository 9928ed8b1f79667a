//! Holding back the pieces into which silence has cut a group.
//!
//! A vehicle without a segment links nobody, so a crowd falls apart when some of its trackers stop. Each
//! member of such a group then gets a [`Share`] in the group's *cut*, in place of any earlier one. The
//! members of a cut are each other's *fellows*. A *piece* is the fellows that are in one set, and a *part*
//! is those that are still near each other. While fellows are missing, a part gives one group at most.
//!
//! A reducer that meets a piece asks for its cut, and gets the fellows in the second round. It goes through
//! them once for all pieces. See `journal/one-share-a-vehicle.md`.

use std::cmp::Reverse;

use convoy_core::{GroupId, Kind, Point, Segment, Settings, Slice};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Candidate, Labels, NO_LABELS, SAME_LABELS, quiet};
use crate::cells::{Label, NO_LABEL, components};

/// A chain of steps of up to so many radii joins a part.
const NEAR_RADII: f64 = 5.0;
/// So many missing fellows are an outage. Fewer may be trips that have ended.
const OUTAGE_ONE_IN: usize = 4;
/// Fewer losses than this are ordinary: in a jam, trips end at about half that rate in each slice.
const NOTABLE_ONE_IN: usize = 50;
/// A set stands if fewer of its segments move. Noise moves some.
const STANDING_ONE_IN: usize = 9;

/// Stands for the group that a cut is of.
pub fn tag(id: &GroupId) -> u64 {
    xxh3_64_with_seed(id.vehicle.as_bytes(), id.born as u64)
}

/// What a vehicle remembers of the latest cut of a group that it was in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(Rust, packed(4))]
pub struct Share {
    pub tag: u64,
    /// The last slice in which it counts, and in how many it does, from that of the cut on.
    pub last: Slice,
    pub slices: u16,
    /// Whether the vehicle had been driving up to the cut.
    pub drove: bool,
    /// Whether it has been without a segment, from the cut's slice on.
    pub was_unheard: bool,
}

impl Share {
    /// That of a member of a group that is cut in a slice.
    pub fn new(settings: &Settings, slice: Slice, tag: u64, member: &Candidate) -> Self {
        Self {
            tag,
            last: slice + settings.cut_slices() - 1,
            slices: settings.cut_slices() as u16,
            drove: drove(settings, member),
            was_unheard: member.place.is_none(),
        }
    }

    /// One that counts in no slice. Up to `last`, it only keeps its vehicle's slot, and has it speak.
    pub fn void(last: Slice) -> Self {
        Self { tag: 0, last, slices: 0, drove: false, was_unheard: true }
    }

    /// That of its cut.
    pub fn slice(self) -> Slice {
        self.last + 1 - Slice::from(self.slices)
    }

    pub fn counts_in(self, slice: Slice) -> bool {
        (self.slice()..=self.last).contains(&slice)
    }
}

/// One of the many shares that a vehicle could have under cluster version 5.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OldShare {
    slice: Slice,
    pub last: Slice,
    tag: u64,
    place: Point,
    gait: u32,
    unheard_in: Option<Slice>,
}

/// Whether a vehicle has been moving for most of the duration. One that parks has slowed down first.
fn drove(settings: &Settings, member: &Candidate) -> bool {
    usize::from(member.moving + quiet::moving_max(settings)) >= settings.duration_slices()
}

/// A member of a cut, as it is in slice `n`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Fellow<'a> {
    pub share: Share,
    pub vehicle: &'a [u8],
    pub key: u32,
    /// Where it is at the slice's end, if it has a segment.
    pub place: Option<Point>,
    /// Stands for its labels in the slices `n-D+1` to `n`, or is [`NO_LABELS`].
    pub set: Labels,
    pub cluster: Label,
}

impl<'a> Fellow<'a> {
    /// A member of a group that is cut in this slice. Nobody has returned or waited yet, so it
    /// does not matter that few candidates name their cluster.
    pub fn fresh(member: &Candidate<'a>, share: Share) -> Self {
        let &Candidate { vehicle, key, place, label: set, cluster, .. } = member;
        Self { share, vehicle, key, place, set, cluster }
    }

    /// Whether it is unheard, or has been and links nobody yet.
    fn is_missing(&self) -> bool {
        self.share.was_unheard && self.cluster == NO_LABEL
    }
}

/// What a cut knows of one of its pieces.
pub struct Piece {
    size: usize,
    /// The slices since the earliest cut that one of its members has a share in.
    age: Slice,
    is_largest: bool,
    part: Company,
    cluster: Company,
    /// The fellows that count for it, and those of them that are missing.
    fellows: usize,
    missing: usize,
    missing_drivers: usize,
}

/// The fellows in one part, or in one cluster.
#[derive(Clone, Copy, Default)]
struct Company {
    size: usize,
    /// Whether one is heard again, but not yet for long enough to be in a piece.
    has_returner: bool,
    has_larger_piece: bool,
}

impl Company {
    fn add(&mut self, fellow: &Fellow) {
        self.size += 1;
        self.has_returner |= fellow.share.was_unheard && fellow.set == NO_LABELS;
    }

    /// As the largest of its remaining pieces sees it.
    fn for_next_piece(&mut self) -> Self {
        std::mem::replace(self, Self { has_larger_piece: true, ..*self })
    }
}

impl Piece {
    /// Whether it holds back the set that it is in, whose members were moving in so many segments.
    fn holds(&self, settings: &Settings, size: usize, moving: usize) -> bool {
        if 2 * self.size <= size {
            return false;
        }
        let (kind, duration) = (super::kind(settings, size, moving), settings.duration_slices());
        let &Self { fellows, missing, missing_drivers, part, cluster, .. } = self;
        let crowd_above = settings.crowd_above as usize;

        // Trackers that stop at once are reckoned for different times, so what is left may be silent too.
        let is_fading = self.age < settings.onset_slices() && OUTAGE_ONE_IN * missing >= fellows;
        if is_fading && !(kind == Kind::Crowd && self.is_largest) {
            return true;
        }
        let stands = STANDING_ONE_IN * moving < size * duration;
        let silence_explains_it = cluster.has_returner
            || OUTAGE_ONE_IN * missing >= fellows
            || NOTABLE_ONE_IN * missing_drivers >= fellows
            || stands && missing > 0;
        let is_a_splinter = part.has_larger_piece || part.size > crowd_above && kind != Kind::Crowd;
        if !(silence_explains_it && is_a_splinter) {
            return false;
        }
        let is_with_its_group = cluster.has_larger_piece || cluster.size > crowd_above;
        // A true convoy may keep near the others and send the same fixes, so its wait has an end.
        let wait = if part.size > crowd_above { duration + duration / 2 } else { duration };
        kind == Kind::Crowd || stands || is_with_its_group || self.age < wait as Slice
    }
}

/// The pieces of some cuts, each by the key of its smallest member.
#[derive(Default)]
pub struct Pieces(HashMap<u32, Piece>);

impl Pieces {
    /// `fellows` are all those of some cuts.
    pub fn new(settings: &Settings, slice: Slice, mut fellows: Vec<Fellow>) -> Self {
        fellows.sort_unstable_by_key(|it| (it.share.tag, it.place.is_none(), it.set));
        let mut pieces = Self::default();
        for cut in fellows.chunk_by(|a, b| a.share.tag == b.share.tag) {
            pieces.add(settings, slice, cut);
        }
        pieces
    }

    /// The heard `fellows` come first, by their sets.
    fn add(&mut self, settings: &Settings, slice: Slice, fellows: &[Fellow]) {
        let places = Vec::from_iter(fellows.iter().map_while(|it| it.place).map(Segment::standing));
        let heard = &fellows[..places.len()];
        let (part_count, part_of) = components(NEAR_RADII * settings.radius_m, &places);
        let mut parts = vec![Company::default(); part_count];
        let mut clusters = HashMap::<Label, Company>::default();
        for (fellow, &part) in heard.iter().zip(&part_of) {
            parts[part as usize].add(fellow);
            clusters.entry(fellow.cluster).or_default().add(fellow);
        }
        let missing = fellows.iter().filter(|it| it.is_missing());
        let present = fellows.len() - missing.clone().count();
        let missing_drivers = CutSlices::of(missing.clone().filter(|it| it.share.drove));
        let missing = CutSlices::of(missing);

        // Each piece with the index of its smallest member, the largest piece first.
        let (mut ranked, mut start) = (Vec::new(), 0);
        for own in heard.chunk_by(|a, b| a.set == b.set) {
            let smallest = (start..start + own.len()).min_by_key(|&at| heard[at].vehicle);
            ranked.extend(smallest.filter(|_| own[0].set != NO_LABELS).map(|at| (own, at)));
            start += own.len();
        }
        ranked.sort_unstable_by_key(|&(own, at)| (Reverse(own.len()), heard[at].vehicle));

        for (rank, (own, at)) in ranked.into_iter().enumerate() {
            let since = own.iter().map(|it| it.share.slice()).min().expect("a piece has members");
            // Those that a busy crowd lost long before are no reason for this piece.
            let from = since - settings.onset_slices();
            let piece = Piece {
                size: own.len(),
                age: slice - since,
                is_largest: rank == 0,
                part: parts[part_of[at] as usize].for_next_piece(),
                cluster: clusters.entry(heard[at].cluster).or_default().for_next_piece(),
                fellows: present + missing.count_from(from),
                missing: missing.count_from(from),
                missing_drivers: missing_drivers.count_from(from),
            };
            self.0.insert(heard[at].key, piece);
        }
    }

    /// Whether a cut holds back the set that has these members.
    pub fn hold<'a>(
        &self,
        settings: &Settings,
        mut members: impl Iterator<Item = &'a Candidate<'a>> + Clone,
    ) -> bool {
        let size = members.clone().count();
        let moving = members.clone().map(|it| usize::from(it.moving)).sum();
        members.any(|it| self.0.get(&it.key).is_some_and(|it| it.holds(settings, size, moving)))
    }
}

/// The slices in which some fellows were last cut, in order.
struct CutSlices(Vec<Slice>);

impl CutSlices {
    fn of<'a>(fellows: impl Iterator<Item = &'a Fellow<'a>>) -> Self {
        let mut slices = Vec::from_iter(fellows.map(|it| it.share.slice()));
        slices.sort_unstable();
        Self(slices)
    }

    fn count_from(&self, slice: Slice) -> usize {
        self.0.len() - self.0.partition_point(|&it| it < slice)
    }
}

/// Whether a group is cut for the members that have just fallen silent, even if it has no piece yet.
pub fn is_thinned(settings: &Settings, (kind, size): (Kind, u32), unheard: &[&Candidate]) -> bool {
    let can_have_pieces = match kind {
        Kind::Crowd => true,
        Kind::Convoy => size >= 2 * settings.group_size,
        // Parked trackers are switched off all the time, and the gaps that they leave do not grow.
        Kind::Stationary => false,
    };
    can_have_pieces
        && (NOTABLE_ONE_IN * unheard.len() >= size as usize
            || unheard.iter().any(|it| drove(settings, it)))
}

/// Whether the heir of a group is a group, whatever its cut says. Only a crowd that seems to have turned
/// into a small group may be held back.
pub fn is_exempt(settings: &Settings, was: Kind, size: usize) -> bool {
    was != Kind::Crowd || size > settings.crowd_above as usize
}

/// What a block needs in the second round, if its sets are to be judged.
#[derive(Default)]
pub struct Needs {
    /// The tags of the cuts that may hold one back.
    pub tags: Vec<u64>,
    /// Whether a group that may be cut in this slice has quiet members, which would need their shares.
    pub quiet_members: bool,
}

impl Needs {
    /// `members` are sorted by both labels. Unless they are `whole`, some quiet ones have nobody to stand for them.
    pub fn of(settings: &Settings, members: &[Candidate], is_whole: bool) -> Self {
        let mut needs = Self::default();
        let mut has_judged_set = false;
        for set in members.chunk_by(|a, b| a.label == b.label) {
            let size: usize = set.iter().map(|it| 1 + it.followers as usize).sum();
            let may_be_larger = !is_whole && set[0].label == SAME_LABELS;
            if set[0].label == NO_LABELS || size < settings.group_size as usize && !may_be_larger {
                continue;
            }
            if !surely_inherits(set).any(|was| is_exempt(settings, was, size)) {
                has_judged_set = true;
                needs.tags.extend(set.iter().filter_map(|it| it.cut));
            }
        }
        needs.tags.sort_unstable();
        needs.tags.dedup();

        if let Some(bearer) = members.iter().find(|it| it.followers > 0) {
            let own = members.iter().filter(|it| it.old_label == bearer.old_label);
            let unheard = Vec::from_iter(own.filter(|it| it.place.is_none()));
            let group = bearer.old_group().expect("only a bearer has followers");
            needs.quiet_members =
                !unheard.is_empty() && (has_judged_set || is_thinned(settings, group, &unheard));
        }
        needs
    }

    pub fn are_none(&self) -> bool {
        self.tags.is_empty() && !self.quiet_members
    }
}

/// The kinds of the old groups of which a set has the bearer, and most members.
fn surely_inherits(set: &[Candidate]) -> impl Iterator<Item = Kind> {
    set.chunk_by(|a, b| a.old_label == b.old_label).filter_map(|overlap| {
        let size: u32 = overlap.iter().map(|it| 1 + it.followers).sum();
        let (kind, old_size) = overlap.iter().find_map(Candidate::old_group)?;
        (2 * size > old_size).then_some(kind)
    })
}
