//! Holding back the pieces into which silence has cut a group.
//!
//! A vehicle without a segment links nobody, so a crowd falls apart when some of its trackers stop. A
//! *cut* records who was in such a group, and where. Its members are each other's *fellows*. A set of
//! fellows is no group of its own until the others show that it has left them.
//!
//! Each member's shard keeps its [`Share`] in a cut. A reducer that meets such a set asks for the cut, and
//! gets all its fellows in the second round. See `journal/unheard-is-not-gone.md`.

use std::collections::BTreeMap;

use convoy_core::{Kind, Point, Settings, Slice};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::places::Places;
use super::{Candidate, NO_LABELS, SAME_LABELS, is_under_way, quiet};
use crate::cells::Label;

/// A group is thinned if one in so many of its members falls silent in one slice.
const THINNED_BY_ONE_IN: usize = 20;
/// A crowd is cut once a period for so few, even if they stand. In a jam, trips end at about half that rate.
const FADING_BY_ONE_IN: usize = 50;
/// A set is in doubt if one in so many of its former neighbours is missing.
const DOUBTED_BY_ONE_IN: usize = 4;
/// How many of the fellows that were nearest to a set, and are heard, are asked where it is.
const WITNESSES: usize = 16;
/// A witness is away once its distance has doubled, or grown by the first of these, and then by the second.
/// Less than that happens within a jam, as it stretches.
const STRETCH_RADII_MAX: f64 = 10.0;
const AWAY_RADII: f64 = 3.0;
/// So far around a set, fellows count as its surroundings.
const AROUND_RADII: f64 = 5.0;
/// With few witnesses, what is heard stands for the group if it is one in so many of its members.
const SAMPLE_OF_ONE_IN: usize = 4;

/// Names a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId {
    pub slice: Slice,
    /// The last slice in which it can hold a set back.
    pub last: Slice,
    /// Stands for its group.
    pub tag: u64,
}

impl CutId {
    /// What it is asked for by. Two cuts of one name only meet on one reducer.
    pub fn name(self) -> u64 {
        xxh3_64_with_seed(&self.slice.to_le_bytes(), self.tag)
    }
}

/// How much a member had moved in the duration up to its cut. A count would lose its meaning when the
/// duration changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Gait {
    Stood,
    Crept,
    Drove,
}

impl Gait {
    /// That of a vehicle that was moving in so many segments.
    pub fn of(settings: &Settings, moving: u8) -> Self {
        if moving <= quiet::moving_max(settings) {
            Self::Stood
        } else if 2 * usize::from(moving) < settings.duration_slices() {
            Self::Crept
        } else {
            Self::Drove
        }
    }
}

/// What a cut records of one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share {
    /// Where it was before any member had fallen silent.
    pub place: Point,
    pub gait: Gait,
    /// The first slice, from that one on, in which it had no segment.
    pub unheard_in: Option<Slice>,
}

/// A member of a cut, then and now.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Fellow<'a> {
    /// `None` for a cut that may be made in this slice.
    pub cut: Option<CutId>,
    pub vehicle: &'a [u8],
    pub key: u32,
    pub then: Share,
    /// Where it is at the end of slice `n`, if it has a segment.
    pub place: Option<Point>,
    /// In how many of the slices `n-D+1` to `n` it was moving.
    pub moving: u8,
    /// Its labels in slices `n-D+1` and `n`.
    pub first_cluster: Label,
    pub cluster: Label,
    /// Whether it is the smallest member of a crowd of slice `n-1`.
    pub heads_a_crowd: bool,
}

/// The fellows that a reducer has been sent.
#[derive(Default)]
pub struct Cuts<'a> {
    members: BTreeMap<CutId, Vec<Fellow<'a>>>,
    /// The cuts that each vehicle is in, in order.
    of_vehicles: Vec<(&'a [u8], CutId)>,
    /// Those for the cuts that may be made in this slice, by vehicle.
    fresh: BTreeMap<&'a [u8], Fellow<'a>>,
}

impl<'a> Cuts<'a> {
    pub fn new(fellows: impl Iterator<Item = Fellow<'a>>) -> Self {
        let mut cuts = Self::default();
        for fellow in fellows {
            if let Some(id) = fellow.cut {
                cuts.members.entry(id).or_default().push(fellow);
                cuts.of_vehicles.push((fellow.vehicle, id));
            } else {
                cuts.fresh.insert(fellow.vehicle, fellow);
            }
        }
        cuts.of_vehicles.sort_unstable();
        cuts
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.fresh.is_empty()
    }

    /// A vehicle as a member of a cut that is made in this slice, unless its view has no place for it.
    pub fn fresh(&self, vehicle: &[u8]) -> Option<Fellow<'a>> {
        self.fresh.get(vehicle).copied()
    }

    /// Whether a cut of an earlier slice holds a set back.
    pub fn hold(&self, settings: &Settings, set: &HashSet<&[u8]>) -> bool {
        let mut ids = Vec::new();
        for &vehicle in set {
            let from = self.of_vehicles.partition_point(|it| it.0 < vehicle);
            let own = self.of_vehicles[from..].iter().take_while(|it| it.0 == vehicle);
            ids.extend(own.map(|it| it.1));
        }
        ids.sort_unstable();
        ids.dedup();
        ids.iter().any(|id| holds(settings, id.slice, &self.members[id], set))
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
    // A dead spot takes a few in each slice. One cut in a period will do for them all.
    let news = unheard.iter().filter(|it| !it.was_cut_in_this_period);
    let has_lost_a_driver = news.clone().any(|it| is_under_way(settings, it.moving));
    let is_fading = kind == Kind::Crowd && FADING_BY_ONE_IN * news.count() >= size as usize;
    can_have_pieces
        && (THINNED_BY_ONE_IN * unheard.len() >= size as usize || has_lost_a_driver || is_fading)
}

/// What a block needs in the second round, if its sets are to be judged.
#[derive(Default)]
pub struct Needs {
    /// The names of the cuts that may hold one back.
    pub names: Vec<u64>,
    /// Whether one of its groups may be cut in this slice.
    pub may_be_cut: bool,
}

impl Needs {
    /// `members` are sorted by both labels. Unless they are `whole`, some quiet ones have nobody to stand for them.
    pub fn of(settings: &Settings, members: &[Candidate], is_whole: bool) -> Self {
        let mut needs = Self::default();
        let mut sets = 0;
        let mut has_judged_set = false;
        for set in members.chunk_by(|a, b| a.label == b.label) {
            let size: usize = set.iter().map(|it| 1 + it.followers as usize).sum();
            let may_be_larger = !is_whole && set[0].label == SAME_LABELS;
            if set[0].label == NO_LABELS || size < settings.group_size as usize && !may_be_larger {
                continue;
            }
            sets += 1;
            if size <= *settings.warning_sizes().end() || !is_surely_an_heir(set) {
                has_judged_set = true;
                needs.names.extend(set.iter().flat_map(Candidate::cut_names));
            }
        }
        needs.names.sort_unstable();
        needs.names.dedup();

        let mut unheard = Vec::from_iter(members.iter().filter(|it| it.place.is_none()));
        unheard.sort_unstable_by_key(|it| it.old_label);
        needs.may_be_cut = members.iter().any(|bearer| {
            let Some((kind, size)) = bearer.old_group() else { return false };
            let own = &unheard[unheard.partition_point(|it| it.old_label < bearer.old_label)..];
            let own = &own[..own.partition_point(|it| it.old_label == bearer.old_label)];
            // The only set that is left of a small group carries it on.
            let has_piece = has_judged_set && (sets > 1 || kind == Kind::Crowd);
            !own.is_empty() && (has_piece || !is_whole || is_thinned(settings, (kind, size), own))
        });
        needs
    }

    pub fn are_none(&self) -> bool {
        self.names.is_empty() && !self.may_be_cut
    }
}

/// Whether a set has the bearer of an old group, and most of that group.
fn is_surely_an_heir(set: &[Candidate]) -> bool {
    set.chunk_by(|a, b| a.old_label == b.old_label).any(|overlap| {
        let size: u32 = overlap.iter().map(|it| 1 + it.followers).sum();
        overlap.iter().filter_map(Candidate::old_group).any(|(_, old_size)| 2 * size > old_size)
    })
}

/// Whether the cut that was made of these `fellows` in a slice holds a set back.
pub fn holds(settings: &Settings, slice: Slice, fellows: &[Fellow], set: &HashSet<&[u8]>) -> bool {
    let own = Vec::from_iter(fellows.iter().filter(|it| set.contains(it.vehicle)));
    if 2 * own.len() <= set.len() {
        return false;
    }
    // Fellows that are heard again belong to no set for a whole duration, but they do share its cluster.
    let (company, others): (Vec<&Fellow>, Vec<&Fellow>) =
        fellows.iter().partition(|it| it.cluster == own[0].cluster);
    let is_still_in_the_group = if settings.warning_sizes().contains(&set.len()) {
        let others_heard = others.iter().filter(|it| it.place.is_some()).count();
        company.len() > settings.crowd_above as usize
            || company.len() >= set.len() + settings.group_size as usize
                && company.len() > others_heard
    } else if rival(settings, fellows.iter(), set) {
        rival(settings, company.iter().copied(), set)
    } else {
        // A large set is held back only so that one crowd is not reported as two.
        return false;
    };
    if is_still_in_the_group && company.iter().any(|it| it.then.unheard_in.is_some()) {
        return true;
    }
    let nearest = nearest_then(settings, &company, &others);
    if !is_in_doubt(settings, slice, &own, &company, &nearest) {
        return false;
    }
    let heard = nearest.iter().filter(|(_, fellow)| fellow.place.is_some());
    let witnesses = Vec::from_iter(heard.take(WITNESSES).copied());
    // In a cut's own slice, some that have fallen silent are still reckoned, which takes them off a bend.
    let is_fresh = own[0].cut.is_none();
    if !is_fresh && has_left(settings, &company, &witnesses, &others) {
        return false;
    }
    if witnesses.len() == WITNESSES {
        // Packs that leave a yard together are each other's witnesses, and never part.
        return !drives_on(settings, &own) || travels_in_a_crowd(settings, &company, &others);
    }
    let is_sample = SAMPLE_OF_ONE_IN * (company.len() + witnesses.len()) >= fellows.len();
    let was_accompanied = others.iter().any(|it| it.first_cluster == own[0].first_cluster);
    !has_set_off(settings, &own) && (is_sample || was_accompanied)
}

/// Whether those of some fellows that are outside a set may be reported as a crowd.
fn rival<'a>(
    settings: &Settings,
    fellows: impl Iterator<Item = &'a Fellow<'a>>,
    set: &HashSet<&[u8]>,
) -> bool {
    let mut heard = 0;
    fellows.filter(|it| !set.contains(it.vehicle)).any(|fellow| {
        heard += u32::from(fellow.place.is_some());
        fellow.heads_a_crowd || heard > settings.crowd_above
    })
}

/// Each of the `others` that may be a former neighbour or a witness of a `company`, with its former
/// distance from that, the nearest first.
fn nearest_then<'a>(
    settings: &Settings,
    company: &[&Fellow],
    others: &[&'a Fellow<'a>],
) -> Vec<(f64, &'a Fellow<'a>)> {
    // A large crowd can have many pieces. One distance rules out most of it for each.
    let from_pivot_m = |fellow: &Fellow| company[0].then.place.distance_m(fellow.then.place);
    let heard = others.iter().filter(|it| it.place.is_some());
    let mut heard_m = Vec::from_iter(heard.map(|it| from_pivot_m(it)));
    let mut reach_m = f64::INFINITY;
    if heard_m.len() >= WITNESSES {
        let (_, last_witness_m, _) = heard_m.select_nth_unstable_by(WITNESSES - 1, f64::total_cmp);
        let extent_m = company.iter().map(|it| from_pivot_m(it)).fold(0.0, f64::max);
        // Distances are those of a flat map, so the triangle inequality needs some room.
        reach_m = 1.5 * (*last_witness_m + extent_m + settings.radius_m);
    }
    let places = Places::new(company.iter().map(|it| it.then.place));
    let mut nearest = Vec::new();
    for &other in others.iter().filter(|it| from_pivot_m(it) <= reach_m) {
        nearest.push((places.distance_m(other.then.place), other));
    }
    nearest.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.vehicle.cmp(b.1.vehicle)));
    nearest
}

/// Whether the silence of its former neighbours can explain why a set is alone, in the cut of a slice.
fn is_in_doubt(
    settings: &Settings,
    slice: Slice,
    own: &[&Fellow],
    company: &[&Fellow],
    nearest: &[(f64, &Fellow)],
) -> bool {
    let Some(&(least_m, _)) = nearest.first() else { return false };
    let neighbours = &nearest[..nearest.partition_point(|it| it.0 <= least_m + settings.radius_m)];
    // One that is back, and right beside them, counts too. Its mean is at first reckoned backwards, and on
    // a bend that links it to none of them.
    let places = Places::new(company.iter().filter_map(|it| it.place));
    let is_unheard = |fellow: &&Fellow| match fellow.place {
        Some(place) => {
            fellow.then.unheard_in.is_some() && places.distance_m(place) <= settings.radius_m
        }
        None => true,
    };
    let unheard = neighbours.iter().map(|it| it.1).filter(is_unheard);
    if unheard.clone().count() == neighbours.len() {
        return true;
    }
    // In any jam, trips end one by one, until a good part of an old cut is unheard. So only those that were
    // driving, or fell silent with the cut, are missing, unless the set has itself just come through the
    // same dead spot.
    let is_back = 2 * own.iter().filter(|it| it.then.unheard_in.is_some()).count() > own.len();
    let onset_end = Some(slice + settings.onset_slices());
    let drove = |fellow: &Fellow| fellow.then.gait == Gait::Drove;
    let is_missing = |it: &&Fellow| is_back || drove(it) || it.then.unheard_in <= onset_end;
    let missing = unheard.filter(is_missing).count();
    DOUBTED_BY_ONE_IN * missing >= neighbours.len()
}

/// How far from a company a fellow may be and still stay, if it was so far then.
fn staying_limit_m(settings: &Settings, then_m: f64) -> f64 {
    then_m + then_m.min(STRETCH_RADII_MAX * settings.radius_m) + AWAY_RADII * settings.radius_m
}

/// Whether a company's witnesses are seen elsewhere.
fn has_left(
    settings: &Settings,
    company: &[&Fellow],
    witnesses: &[(f64, &Fellow)],
    others: &[&Fellow],
) -> bool {
    let radius_m = settings.radius_m;
    let places = Places::new(company.iter().filter_map(|it| it.place));
    let is_within = |fellow: &Fellow, limit_m: f64| {
        fellow.place.is_some_and(|place| places.distance_m(place) <= limit_m)
    };
    let mut staying = Vec::new();
    for &(then_m, witness) in witnesses {
        if is_within(witness, staying_limit_m(settings, then_m)) {
            staying.push(witness.vehicle);
        }
    }
    let away = witnesses.len() - staying.len();
    if away <= staying.len() {
        return false;
    }
    if staying.is_empty() {
        return true;
    }
    // Where lanes move at different speeds, other fellows take the place of those that are away.
    let is_around =
        |it: &&&Fellow| staying.contains(&it.vehicle) || is_within(it, AROUND_RADII * radius_m);
    others.iter().filter(is_around).take(away).count() < away
}

/// Whether most of a set stood when its group was cut, and are now under way.
fn has_set_off(settings: &Settings, own: &[&Fellow]) -> bool {
    let stood = |fellow: &Fellow| fellow.then.gait == Gait::Stood;
    let count = own.iter().filter(|it| stood(it) && is_under_way(settings, it.moving)).count();
    2 * count > own.len()
}

/// Whether most of a set stood when its group was cut, and have now driven for most of a duration. By then
/// a jam that has only moved up stands again.
fn drives_on(settings: &Settings, own: &[&Fellow]) -> bool {
    let least = settings.duration_slices() - usize::from(quiet::moving_max(settings));
    let stood = |fellow: &Fellow| fellow.then.gait == Gait::Stood;
    let count = own.iter().filter(|it| stood(it) && usize::from(it.moving) >= least).count();
    2 * count > own.len()
}

/// Whether a company and all the `others` that stay with it are enough for a crowd.
fn travels_in_a_crowd(settings: &Settings, company: &[&Fellow], others: &[&Fellow]) -> bool {
    let Some(room) = (settings.crowd_above as usize).checked_sub(company.len()) else {
        return true;
    };
    let then = Places::new(company.iter().map(|it| it.then.place));
    let now = Places::new(company.iter().filter_map(|it| it.place));
    let stays = |fellow: &&&Fellow| {
        fellow.place.is_some_and(|place| {
            now.distance_m(place) <= staying_limit_m(settings, then.distance_m(fellow.then.place))
        })
    };
    others.iter().filter(stays).nth(room).is_some()
}
