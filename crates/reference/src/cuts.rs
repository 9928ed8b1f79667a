//! Cuts: the groups that lost members to silence, and the sets that they hold back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use convoy_core::{Group, GroupId, Kind, Segment, Settings, Slice};
use foldhash::HashMap;

use crate::dbscan;
use crate::fleet::Fleet;
use crate::groups::{Found, Snapshot, moves, refine_to};

/// What a vehicle remembers of the latest cut of a group that it was in.
#[derive(Clone)]
pub struct Share {
    pub group: GroupId,
    slice: Slice,
    /// The last slice in which it counts.
    last: Slice,
    drove: bool,
    /// Whether the vehicle has been without a segment, from the cut's slice on.
    was_unheard: bool,
}

/// By vehicle.
pub type Shares = HashMap<usize, Share>;

/// Brings the shares of earlier slices up to one with these segments.
pub fn update(shares: &mut Shares, slice: Slice, segments: &[Option<Segment>]) {
    shares.retain(|_, share| share.last >= slice);
    for (&number, share) in shares {
        share.was_unheard |= segments[number].is_none();
    }
}

/// The members of each cut.
pub fn by_group(shares: &Shares) -> Vec<Shares> {
    let mut cuts = BTreeMap::<_, Shares>::new();
    for (&number, share) in shares {
        cuts.entry(&share.group).or_default().insert(number, share.clone());
    }
    cuts.into_values().collect()
}

/// What the sets of one slice are judged by.
pub struct Present<'a> {
    pub settings: &'a Settings,
    pub slice: Slice,
    pub fleet: &'a Fleet,
    pub segments: &'a [Option<Segment>],
    /// One duration's slices, up to this one.
    pub history: &'a VecDeque<Snapshot>,
    pub sets: &'a [Found],
    /// The index of each vehicle's set, if that may be held back.
    pub judged: HashMap<usize, usize>,
}

impl Present<'_> {
    fn is_heard(&self, number: usize) -> bool {
        self.segments.get(number).is_some_and(Option::is_some)
    }

    /// The cut that a group would have in this slice, if a member is unheard.
    pub fn cut(&self, id: &GroupId, group: &Group) -> Option<Shares> {
        let numbers = group.vehicles.iter().filter_map(|it| self.fleet.number(it));
        let duration = self.settings.duration_slices();
        let share = |number| Share {
            group: id.clone(),
            slice: self.slice,
            last: self.slice + self.settings.cut_slices() - 1,
            drove: moves(self.history, number) >= duration - duration / 4,
            was_unheard: !self.is_heard(number),
        };
        let has_lost_one = numbers.clone().any(|it| !self.is_heard(it));
        has_lost_one.then(|| numbers.map(|it| (it, share(it))).collect())
    }

    /// Whether a group's cut is made even if it holds no set back.
    pub fn is_thinned(&self, group: &Group, cut: &Shares) -> bool {
        let size = group.vehicles.len();
        let is_long_convoy =
            group.kind == Kind::Convoy && size >= 2 * self.settings.group_size as usize;
        let mut unheard = cut.values().filter(|it| it.was_unheard);
        (group.kind == Kind::Crowd || is_long_convoy)
            && (50 * unheard.clone().count() >= size || unheard.any(|it| it.drove))
    }

    /// The part of each heard member of a cut, named by a member.
    fn parts(&self, heard: &[usize]) -> HashMap<usize, usize> {
        let near =
            Settings { radius_m: 5.0 * self.settings.radius_m, density: 2, ..*self.settings };
        let ends = heard.iter().filter_map(|&it| Some(self.segments[it]?.ends[1]));
        let chains = dbscan(&near, &Vec::from_iter(ends.map(Segment::standing)));
        let name = |(at, chain): (usize, Option<usize>)| (heard[at], heard[chain.unwrap_or(at)]);
        chains.into_iter().enumerate().map(name).collect()
    }

    /// The indexes of the sets that a cut holds back.
    pub fn held_by(&self, cut: &Shares) -> Vec<usize> {
        if !cut.keys().any(|it| self.judged.contains_key(it)) {
            return Vec::new();
        }
        let (settings, latest) = (self.settings, &self.history[self.history.len() - 1]);
        let (duration, crowd_above) = (settings.duration_slices(), settings.crowd_above as usize);
        let heard = Vec::from_iter(cut.keys().copied().filter(|&it| self.is_heard(it)));
        let parts = self.parts(&heard);
        let part_sizes = tally(parts.values().copied());
        let companies = tally(heard.iter().map(|&it| latest.cluster(it)));

        let mut pieces = refine_to(1, heard.clone(), self.history.iter());
        pieces.iter_mut().for_each(|piece| piece.sort_by_key(|&it| self.fleet.vehicle(it)));
        pieces.sort_by_key(|piece| (Reverse(piece.len()), self.fleet.vehicle(piece[0])));
        let in_pieces = BTreeSet::from_iter(pieces.iter().flatten());
        let outsiders = cut.iter().filter(|it| it.1.was_unheard && !in_pieces.contains(it.0));
        let rejoined = BTreeSet::from_iter(outsiders.clone().map(|it| latest.cluster(*it.0)));
        let missing = outsiders.filter(|it| latest.cluster(*it.0).is_none()).map(|it| it.1);
        let present = cut.len() - missing.clone().count();
        // How many of the missing were last cut in each slice.
        let losses = [
            tally(missing.clone().map(|it| it.slice)),
            tally(missing.filter(|it| it.drove).map(|it| it.slice)),
        ];

        let mut held = Vec::new();
        let (mut parts_with_a_piece, mut clusters_with_a_piece) =
            (BTreeSet::new(), BTreeSet::new());
        for (rank, piece) in pieces.iter().enumerate() {
            let (part, cluster) = (parts[&piece[0]], latest.cluster(piece[0]));
            let is_largest_of_its_part = parts_with_a_piece.insert(part);
            let is_largest_of_its_cluster = clusters_with_a_piece.insert(cluster);
            let Some(&index) = self.judged.get(&piece[0]) else { continue };
            let Found { numbers, kind, .. } = &self.sets[index];
            if 2 * piece.len() <= numbers.len() {
                continue;
            }
            let since = piece.iter().map(|it| cut[it].slice).min().expect("it has members");
            let [missing, missing_drivers]: [usize; 2] = losses
                .each_ref()
                .map(|it| it.range(since - settings.onset_slices()..).map(|it| it.1).sum());
            let (fellows, age) = (present + missing, self.slice - since);

            let is_fading = age < settings.onset_slices()
                && 4 * missing >= fellows
                && (*kind != Kind::Crowd || rank > 0);
            let moving: usize = numbers.iter().map(|&it| moves(self.history, it)).sum();
            let stands = 9 * moving < numbers.len() * duration;
            let silence_explains_it = rejoined.contains(&cluster)
                || 4 * missing >= fellows
                || 50 * missing_drivers >= fellows
                || missing > 0 && stands;
            let is_in_a_crowd = part_sizes[&part] > crowd_above;
            let is_a_splinter = !is_largest_of_its_part || is_in_a_crowd && *kind != Kind::Crowd;
            let is_overdue = *kind != Kind::Crowd
                && !stands
                && age as usize >= if is_in_a_crowd { duration * 3 / 2 } else { duration }
                && is_largest_of_its_cluster
                && companies[&cluster] <= crowd_above;
            if is_fading || silence_explains_it && is_a_splinter && !is_overdue {
                held.push(index);
            }
        }
        held
    }
}

/// How often each value comes.
fn tally<T: Ord>(values: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    values.for_each(|it| *counts.entry(it).or_default() += 1);
    counts
}
