//! The groups, heirs, IDs and events of one block.
//!
//! A block is a sparse table: a row for each label of slice `n`, a column for each label of slice
//! `n-D`. Rows and columns with enough members are the new and the old groups, and every choice is a
//! maximum over the *overlaps* where they meet. So the work is near linear, however a jam breaks up.

use std::cmp::Reverse;

use convoy_core::{Ending, GroupChange, GroupEvent, GroupId, Point, Settings, Vehicle};

use super::cut::{self, Fellow, Pieces, Share};
use super::wire::text;
use super::{Banner, Candidate, Course, Failure, Linger, Notice, Reducer, confirm, kind, spread};
use super::{Labels, NO_LABELS, across_blocks};
use crate::cells::NO_LABEL;

/// The members that have both labels in common.
#[derive(Clone, Copy)]
struct Overlap<'a> {
    members: &'a [Candidate<'a>],
    /// With their followers.
    size: usize,
    smallest: &'a Candidate<'a>,
    /// The indexes of their groups, where they have any.
    new: Option<usize>,
    old: Option<usize>,
}

/// A group of slice `n-1`.
struct Old<'a> {
    label: Labels,
    banner: Banner,
    linger: Option<Linger>,
    overlaps: Vec<Overlap<'a>>,
    /// Whether some of its members are in a set that a cut holds back.
    has_held_set: bool,
}

impl<'a> Old<'a> {
    fn members(&self) -> impl Iterator<Item = &'a Candidate<'a>> {
        self.overlaps.iter().flat_map(|overlap| overlap.members)
    }

    /// Stands for it, among all groups.
    fn tag(&self, out: &Reducer) -> u64 {
        let bearer = self.members().find(|member| member.old_group().is_some());
        spread(&out.map, bearer.expect("it has a bearer").key)
    }

    /// The members that fall silent in this slice: none, unless it was found in the one before.
    fn newly_unheard(&self, out: &Reducer) -> Vec<&'a Candidate<'a>> {
        if self.linger.is_some_and(|linger| linger.since < out.slice) {
            return Vec::new();
        }
        self.members().filter(|member| member.place.is_none()).collect()
    }

    /// Whether enough of its members for a group share a cluster in this slice, while it lingers.
    fn is_together(&self, settings: &Settings) -> bool {
        let mut clusters =
            Vec::from_iter(self.members().map(|it| it.cluster).filter(|&it| it != NO_LABEL));
        clusters.sort_unstable();
        clusters.chunk_by(PartialEq::eq).any(|same| same.len() >= settings.group_size as usize)
    }

    /// How it ends without an heir, unless it lingers. All its members have been heard.
    fn fade(&self, out: &mut Reducer) -> Option<Ending> {
        let tag = self.tag(out);
        let mut linger =
            self.linger.unwrap_or(Linger { tag, since: out.slice, course: Course::default() });
        let missed = (out.slice - linger.since + 1) as u32;
        // Its members learn that it lingers only from its first slice's outcome.
        if missed > 1 && self.is_together(&out.settings) {
            linger.course = Course::together_in(missed);
        }
        let present = self.members().filter(|member| member.place.is_some()).count();
        let is_silent = out.settings.is_silent(self.banner.size as usize, present);
        linger.course.note_silence(is_silent || self.has_held_set);
        if missed - linger.course.last_together() > out.settings.linger_slices
            || missed > out.settings.linger_slices_max()
        {
            return Some(if linger.course.is_silent() {
                Ending::Silent
            } else {
                Ending::Dispersed
            });
        }
        if linger.since == out.slice {
            self.members().for_each(|member| out.notify(member, Notice::Linger(linger)));
        } else if self.linger != Some(linger) {
            out.notify(smallest(&self.overlaps), Notice::Linger(linger));
        }
        None
    }

    /// Its overlap with its heir.
    fn bequest(&self) -> Option<Overlap<'a>> {
        let with_groups = self.overlaps.iter().filter(|overlap| overlap.new.is_some());
        with_groups.max_by_key(|o| (o.size, Reverse(o.smallest.vehicle))).copied()
    }
}

/// A group of slice `n`.
struct New<'a> {
    overlaps: Vec<Overlap<'a>>,
    /// The old group whose ID it keeps, and how many members that one gave it.
    parent: Option<(usize, usize)>,
}

impl<'a> New<'a> {
    fn members(&self) -> impl Iterator<Item = &'a Candidate<'a>> + Clone {
        self.overlaps.iter().flat_map(|overlap| overlap.members)
    }

    fn size(&self) -> usize {
        self.overlaps.iter().map(|overlap| overlap.size).sum()
    }
}

/// Decides several blocks as one table. The members of a group that lingers may lie in any of them.
pub fn decide_together(
    members: &mut [Candidate],
    pieces: &Pieces,
    out: &mut Reducer,
) -> Result<(), Failure> {
    for member in &mut *members {
        member.label = across_blocks(member.label, member.digest);
        if !member.lingers {
            member.old_label = across_blocks(member.old_label, member.digest);
        }
    }
    decide(members, pieces, out)
}

pub fn decide(
    members: &mut [Candidate],
    pieces: &Pieces,
    out: &mut Reducer,
) -> Result<(), Failure> {
    members.sort_unstable_by_key(|member| (member.label, member.old_label));
    let old = |c: &Candidate| {
        Some(Old {
            banner: c.banner()?,
            linger: c.linger(),
            label: c.old_label,
            overlaps: Vec::new(),
            has_held_set: false,
        })
    };
    let mut olds: Vec<Old> = members.iter().filter_map(old).collect();
    olds.sort_unstable_by_key(|old| old.label);
    let mut news = tabulate(out, members, &mut olds);
    let adds_up = |old: &Old| {
        (1..=old.banner.size as usize).contains(&old.overlaps.iter().map(|it| it.size).sum())
    };
    if !olds.iter().all(adds_up) {
        return Err(Failure::Collision);
    }
    let is_held = held_back(&news, &olds, pieces, out);
    if is_held.contains(&true) {
        withdraw(&mut news, &mut olds, &is_held);
    }
    for (index, old) in olds.iter().enumerate() {
        let Some(Overlap { size, new: Some(heir), .. }) = old.bequest() else { continue };
        let claim = |(old, given): (usize, usize)| (given, Reverse(&olds[old].banner.id));
        let (parent, own) = (&mut news[heir].parent, (index, size));
        if parent.is_none_or(|rival| claim(own) > claim(rival)) {
            *parent = Some(own);
        }
    }
    let ids: Vec<GroupId> =
        (0..news.len()).map(|new| carry_on(new, &news[new], &olds, out)).collect();
    for (index, old) in olds.iter().enumerate() {
        let heir = old.bequest().and_then(|overlap| overlap.new);
        let is_parent = |heir: usize| news[heir].parent.is_some_and(|(parent, _)| parent == index);
        let ending = match heir {
            Some(heir) => (!is_parent(heir)).then(|| Ending::Merged(ids[heir].clone())),
            None => old.fade(out),
        };
        if old.linger.is_some_and(|linger| linger.since < out.slice)
            && (heir.is_some() || ending.is_some())
        {
            old.members().for_each(|member| out.notify(member, Notice::Release));
        }
        let Some(change) = ending.map(GroupChange::Ended) else { continue };
        let Banner { id, kind, size, place } = old.banner.clone();
        out.events.push(GroupEvent { id, kind, size, place, change });
        out.assign(smallest(&old.overlaps), None);
    }
    Ok(())
}

/// Finds the new groups, and the overlaps of new and old ones.
fn tabulate<'a>(
    reducer: &Reducer,
    members: &'a [Candidate<'a>],
    olds: &mut [Old<'a>],
) -> Vec<New<'a>> {
    let mut news = Vec::new();
    for row in members.chunk_by(|a, b| a.label == b.label) {
        let has_group =
            |it: &Candidate| olds.binary_search_by_key(&it.old_label, |o| o.label).is_ok();
        let is_group = row[0].label != NO_LABELS
            && count(row) >= reducer.settings.group_size as usize
            && (row.iter().any(has_group) || may_start(reducer, row));
        let new = is_group.then(|| {
            news.push(New { overlaps: Vec::new(), parent: None });
            news.len() - 1
        });
        for members in row.chunk_by(|a, b| a.old_label == b.old_label) {
            let old = olds.binary_search_by_key(&members[0].old_label, |o| o.label).ok();
            let smallest = members.iter().min_by_key(|c| c.vehicle).expect("a chunk is not empty");
            let overlap = Overlap { members, size: count(members), smallest, new, old };
            if let Some(new) = new {
                news[new].overlaps.push(overlap);
            }
            if let Some(old) = old {
                olds[old].overlaps.push(overlap);
            }
        }
    }
    news
}

/// Which of the new groups a cut holds back. It also makes this slice's cuts.
fn held_back(news: &[New], olds: &[Old], pieces: &Pieces, out: &mut Reducer) -> Vec<bool> {
    let settings = &out.settings.clone();
    let mut is_judged = vec![true; news.len()];
    for old in olds {
        if let Some(heir) = old.bequest().and_then(|overlap| overlap.new) {
            is_judged[heir] &= !cut::is_exempt(settings, old.banner.kind, news[heir].size());
        }
    }
    if !out.makes_cuts {
        let is_held = |(new, is_judged)| is_judged && was_held_back(new, out);
        return news.iter().zip(is_judged).map(is_held).collect();
    }
    let mut is_held = vec![false; news.len()];
    for (index, new) in news.iter().enumerate() {
        is_held[index] = is_judged[index] && pieces.hold(settings, new.members());
    }
    for old in olds {
        let unheard = old.newly_unheard(out);
        if unheard.is_empty() {
            continue;
        }
        let (slice, tag) = (out.slice, cut::tag(&old.banner.id));
        let share = |member| Share::new(settings, slice, tag, member);
        let mut judged = Vec::from_iter(old.overlaps.iter().filter_map(|overlap| overlap.new));
        judged.retain(|&index| is_judged[index]);
        if !judged.is_empty() {
            let fellows = old.members().map(|member| Fellow::fresh(member, share(member)));
            let pieces = Pieces::new(settings, slice, fellows.collect());
            judged.retain(|&index| pieces.hold(settings, news[index].members()));
        }
        judged.iter().for_each(|&index| is_held[index] = true);
        let group = (old.banner.kind, old.banner.size);
        if !judged.is_empty() || cut::is_thinned(settings, group, &unheard) {
            old.members().for_each(|member| out.notify(member, Notice::Cut(share(member))));
        }
    }
    if let Some(trusts) = &out.trust {
        for (is_held, new) in is_held.iter_mut().zip(news) {
            *is_held = *is_held && !trusts(&vehicles(new.overlaps.iter()));
        }
    }
    is_held
}

/// Whether a slice that is run [as it was published](Reducer::as_published) had no event for a set.
fn was_held_back(new: &New, out: &mut Reducer) -> bool {
    let place = smallest(&new.overlaps).place.expect("a member has a segment");
    let was_held =
        out.published.as_ref().is_some_and(|it| !it.contains(&(new.size() as u32, place)));
    if was_held {
        // Otherwise its members might be quiet in the next slice, in which it is a group.
        new.members().for_each(|it| out.notify(it, Notice::Cut(Share::void(out.slice))));
    }
    was_held
}

/// Takes the sets that are held back out of the table.
fn withdraw(news: &mut Vec<New>, olds: &mut [Old], is_held: &[bool]) {
    let mut indexes = Vec::with_capacity(news.len());
    let mut kept = 0;
    for &is_held in is_held {
        indexes.push((!is_held).then_some(kept));
        kept += usize::from(!is_held);
    }
    let mut is_kept = indexes.iter().map(Option::is_some);
    news.retain(|_| is_kept.next() == Some(true));
    for overlap in news.iter_mut().flat_map(|new| &mut new.overlaps) {
        overlap.new = overlap.new.and_then(|index| indexes[index]);
    }
    for old in olds {
        for overlap in &mut old.overlaps {
            let Some(index) = overlap.new else { continue };
            old.has_held_set |= is_held[index];
            overlap.new = indexes[index];
        }
    }
}

/// Whether a set of vehicles that are in no group becomes one.
fn may_start(Reducer { settings, trust, .. }: &Reducer, set: &[Candidate]) -> bool {
    !confirm::applies_to(settings, set)
        || confirm::holds(settings, set)
        || trust.as_ref().is_some_and(|trusts| trusts(&sorted(set.iter())))
}

/// Starts a new group or continues its parent, and returns its ID.
fn carry_on(index: usize, new: &New, olds: &[Old], out: &mut Reducer) -> GroupId {
    let (bearer, size) = (smallest(&new.overlaps), new.size());
    let moving = new.members().map(|c| usize::from(c.moving)).sum();
    let kind = kind(&out.settings, size, moving);
    let (id, change) = if let Some((parent, _)) = new.parent {
        let Old { banner, overlaps, .. } = &olds[parent];
        let joined = vehicles(new.overlaps.iter().filter(|o| o.old != Some(parent)));
        let left = vehicles(overlaps.iter().filter(|o| o.new != Some(index)));
        if joined.is_empty() && left.is_empty() && kind == banner.kind {
            return banner.id.clone();
        }
        out.assign(smallest(overlaps), None);
        (banner.id.clone(), GroupChange::Changed { joined, left, was: banner.kind })
    } else {
        let sources = new.overlaps.iter().filter_map(|overlap| overlap.old);
        let mut from: Vec<GroupId> = sources.map(|old| olds[old].banner.id.clone()).collect();
        from.sort_unstable();
        let id = GroupId { born: out.slice, vehicle: text(bearer.vehicle) };
        let jumped = new.members().filter(|c| c.has_jumped).count();
        let places = new.members().filter_map(|c| c.place);
        let coinciding = most_at_one(places);
        let suspect = Settings::is_suspect(size, jumped.max(coinciding));
        (id, GroupChange::Started { vehicles: vehicles(new.overlaps.iter()), from, suspect })
    };
    let place = bearer.place.expect("a member has a segment");
    let banner = Some(Banner { id: id.clone(), kind, size: size as u32, place });
    out.assign(bearer, banner);
    out.events.push(GroupEvent { id: id.clone(), kind, size: size as u32, place, change });
    id
}

/// How many places at most are the very same. Two receivers hardly ever agree so, unless on a placeholder.
fn most_at_one(places: impl Iterator<Item = Point>) -> usize {
    let mut places = Vec::from_iter(places);
    places.sort_unstable();
    places.chunk_by(PartialEq::eq).map(<[Point]>::len).max().unwrap_or(0)
}

fn count(members: &[Candidate]) -> usize {
    members.iter().map(|member| 1 + member.followers as usize).sum()
}

fn smallest<'a>(overlaps: &[Overlap<'a>]) -> &'a Candidate<'a> {
    let each = overlaps.iter().map(|overlap| overlap.smallest);
    each.min_by_key(|candidate| candidate.vehicle).expect("a group has members")
}

fn vehicles<'a>(overlaps: impl Iterator<Item = &'a Overlap<'a>>) -> Vec<Vehicle> {
    sorted(overlaps.flat_map(|o| o.members))
}

fn sorted<'a>(members: impl Iterator<Item = &'a Candidate<'a>>) -> Vec<Vehicle> {
    let mut vehicles = Vec::from_iter(members.map(|c| text(c.vehicle)));
    vehicles.sort_unstable();
    vehicles
}
