//! Cuts: the groups that lost members to silence, and the sets that they hold back.

use std::collections::VecDeque;

use convoy_core::{Group, Kind, Point, Segment, Settings, Slice};
use foldhash::HashSet;

use crate::groups::{Snapshot, is_under_way, moves};

/// What a cut records of a member.
#[derive(Clone, Copy)]
pub struct Member {
    pub number: usize,
    /// Where it was before any member had fallen silent.
    pub place: Point,
    /// Whether it had moved in at most a quarter of the duration up to that slice.
    pub stood: bool,
    /// Whether it had moved in at least half of that.
    pub drove: bool,
    /// The first slice, from the cut's on, in which it had no segment.
    pub unheard_in: Option<Slice>,
}

pub struct Cut {
    pub slice: Slice,
    /// The last slice in which it counts.
    pub last: Slice,
    /// In the order of their IDs.
    pub members: Vec<Member>,
}

/// Brings the cuts of earlier slices up to one with these segments.
pub fn update(cuts: &mut Vec<Cut>, slice: Slice, segments: &[Option<Segment>]) {
    cuts.retain(|cut| cut.last >= slice);
    for member in cuts.iter_mut().flat_map(|cut| &mut cut.members) {
        if segments[member.number].is_none() {
            member.unheard_in.get_or_insert(slice);
        }
    }
}

/// What the sets of one slice are judged by.
pub struct Present<'a> {
    pub settings: &'a Settings,
    pub slice: Slice,
    pub segments: &'a [Option<Segment>],
    /// One duration's slices, up to this one.
    pub history: &'a VecDeque<Snapshot>,
    /// The smallest member of each crowd of the slice before.
    pub heads_of_crowds: HashSet<usize>,
}

fn distance_m(from: &[Point], to: Point) -> f64 {
    from.iter().map(|it| it.distance_m(to)).fold(f64::INFINITY, f64::min)
}

impl Present<'_> {
    pub fn place(&self, number: usize) -> Option<Point> {
        Some((*self.segments.get(number)?)?.ends[1])
    }

    /// Whether a group whose `unheard` members have just fallen silent is cut, even if that holds no set
    /// back. `cut_lately` are the members of this period's cuts.
    pub fn is_thinned(
        &self,
        group: &Group,
        unheard: &[usize],
        cut_lately: &HashSet<usize>,
    ) -> bool {
        let size = group.vehicles.len();
        let is_long_convoy =
            group.kind == Kind::Convoy && size >= 2 * self.settings.group_size as usize;
        let news = Vec::from_iter(unheard.iter().filter(|it| !cut_lately.contains(it)));
        let has_lost_a_driver = news.iter().any(|&&it| is_under_way(self.history, it));
        let is_crowd = group.kind == Kind::Crowd;
        (is_crowd || is_long_convoy) && (20 * unheard.len() >= size || has_lost_a_driver)
            || is_crowd && 50 * news.len() >= size
    }

    /// Whether a cut holds back a set, whose numbers are sorted.
    pub fn holds(&self, cut: &Cut, set: &[usize]) -> bool {
        let radius_m = self.settings.radius_m;
        let (first, latest) = (&self.history[0], &self.history[self.history.len() - 1]);
        let is_in_set = |it: &&Member| set.binary_search(&it.number).is_ok();
        let own = Vec::from_iter(cut.members.iter().filter(is_in_set));
        if 2 * own.len() <= set.len() {
            return false;
        }
        let (company, others): (Vec<Member>, Vec<Member>) =
            cut.members.iter().partition(|it| latest.are_together(it.number, set[0]));
        let all_heard = cut.members.iter().filter(|it| self.place(it.number).is_some()).count();
        let group_size = self.settings.group_size as usize;
        let crowd_above = self.settings.crowd_above as usize;
        let is_small = self.settings.warning_sizes().contains(&set.len());
        let rival_it = |members: &[Member]| {
            let outside = members.iter().filter(|it| !is_in_set(it));
            outside.clone().filter(|it| self.place(it.number).is_some()).count() > crowd_above
                || outside.clone().any(|it| self.heads_of_crowds.contains(&it.number))
        };
        if !is_small && !rival_it(&cut.members) {
            return false;
        }
        let is_the_bulk = if is_small {
            company.len() > crowd_above
                || company.len() >= set.len() + group_size && 2 * company.len() > all_heard
        } else {
            rival_it(&company)
        };
        if is_the_bulk && company.iter().any(|it| it.unheard_in.is_some()) {
            return true;
        }

        let then = Vec::from_iter(company.iter().map(|it| it.place));
        let now = Vec::from_iter(company.iter().filter_map(|it| self.place(it.number)));
        let mut others = Vec::from_iter(others.iter().map(|it| (distance_m(&then, it.place), it)));
        others.sort_by(|a, b| a.0.total_cmp(&b.0));
        let neighbours = Vec::from_iter(others.iter().filter(|it| it.0 <= others[0].0 + radius_m));
        let mut unheard = Vec::from_iter(neighbours.iter().map(|it| it.1));
        unheard.retain(|it| match self.place(it.number) {
            Some(place) => it.unheard_in.is_some() && distance_m(&now, place) <= radius_m,
            None => true,
        });
        let is_back = 2 * own.iter().filter(|it| it.unheard_in.is_some()).count() > own.len();
        if !is_back && unheard.len() < neighbours.len() {
            let onset_end = Some(cut.slice + self.settings.onset_slices());
            unheard.retain(|it| it.drove || it.unheard_in <= onset_end);
        }
        if neighbours.is_empty() || 4 * unheard.len() < neighbours.len() {
            return false;
        }

        // For each that is heard: whether it stays, and whether it is around. The first are the witnesses.
        let mut heard = Vec::new();
        for &(then_m, member) in &others {
            let Some(place) = self.place(member.number) else { continue };
            let now_m = distance_m(&now, place);
            let limit_m = then_m + then_m.min(10.0 * radius_m) + 3.0 * radius_m;
            heard.push((now_m <= limit_m, now_m <= 5.0 * radius_m));
        }
        let witnesses = heard.len().min(16);
        let (asked, further) = heard.split_at(witnesses);
        let staying = asked.iter().filter(|(stays, _)| *stays).count();
        let around = asked.iter().filter(|(stays, is_around)| *stays || *is_around).count()
            + further.iter().filter(|(_, is_around)| *is_around).count();
        let are_away = witnesses > 0 && (staying == 0 || witnesses - staying > around);
        if are_away && self.slice > cut.slice {
            return false;
        }
        if witnesses == 16 {
            let least = self.history.len() - self.history.len() / 4;
            let drives_on = |it: &&&Member| it.stood && moves(self.history, it.number) >= least;
            let travelling = company.len() + heard.iter().filter(|(stays, _)| *stays).count();
            return 2 * own.iter().filter(drives_on).count() <= own.len()
                || travelling > crowd_above;
        }

        let has_set_off = |it: &&&Member| it.stood && is_under_way(self.history, it.number);
        if 2 * own.iter().filter(has_set_off).count() > own.len() {
            return false;
        }
        4 * (company.len() + witnesses) >= cut.members.len()
            || others.iter().any(|it| first.are_together(it.1.number, set[0]))
    }
}
