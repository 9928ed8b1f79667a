//! The definition of a group in its plainest form, to check the production code against.
//!
//! It has no cells, shards or digests. It shares only [`convoy_detect::track`] and
//! [`convoy_core::Segment::is_neighbour`] with that code.
//!
//! | module | defines |
//! |---|---|
//! | `fleet` | statuses and views |
//! | `dbscan` | clusters |
//! | `bands` | the same clusters, from pieces of a large fleet |
//! | `groups` | groups and kinds, by set intersection |
//! | `cuts` | the sets that are held back, since silence has cut their group |
//! | `events` | heirs, IDs and events |
//! | `warnings` | early warnings |
//! | `trips` | route and pace events, by the production rules |
//!
//! Memory follows the fleet, not the length of the run: a fix is dropped once no view can hold it.
//! A small fleet is one band, so several of its slices are clustered at once.

mod bands;
mod cuts;
mod dbscan;
mod events;
mod fleet;
mod groups;
mod starting_point;
mod trips;
mod warnings;

use std::collections::{BTreeSet, VecDeque};

use convoy_core::{
    Event, Fix, Kind, Millis, Roster, RouteInput, Settings, SettingsChange, Slice, SliceEvents,
    TripEvent, Vehicle, Verdict,
};
use convoy_detect::track::{Judgement, Trace, clean};
use convoy_routes::local::Scorer;
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

pub use bands::dbscan_in_bands;
use cuts::{Present, Shares};
pub use dbscan::dbscan;
use fleet::Fleet;
use groups::{Found, Snapshot};

/// The most slices that are clustered at once.
const SLICES_AT_ONCE_MAX: usize = 16;
/// The most vehicles in those slices together, unless there is only one. Each takes about 200 bytes.
const VEHICLES_AT_ONCE_MAX: usize = 4_000_000;

fn slices_at_once(threads: usize, vehicles: usize) -> usize {
    (VEHICLES_AT_ONCE_MAX / vehicles.max(1)).clamp(1, threads.min(SLICES_AT_ONCE_MAX))
}

/// By vehicle.
type Segments = Vec<Option<convoy_core::Segment>>;
type Waiting = (Slice, Segments, Option<Segments>);
type Snapshots = (Snapshot, Option<Snapshot>);

/// The first slice to cluster. It shows all the cuts that count from [`shortest_warm_up_from`] on.
fn warm_up_from(settings: &Settings, first: Slice) -> Slice {
    // The members that a piece has lost may be those of somewhat earlier cuts.
    shortest_warm_up_from(settings, first)
        - settings.cut_slices()
        - settings.duration_slices() as Slice
}

/// The first slice to cluster if no earlier cut still counts. It gives whole histories to all the slices in
/// which a group that lingers into `first` may last have been found, or a set may have been forming.
fn shortest_warm_up_from(settings: &Settings, first: Slice) -> Slice {
    first
        - settings.warning_pause().max(settings.linger_slices_max().into())
        - settings.duration_slices() as Slice
}

/// Takes fixes in the order in which they were received, and gives each slice's events and groups.
pub struct Reference {
    /// The first settings, which statuses and trips always go by.
    settings: Settings,
    changes: Vec<SettingsChange>,
    /// The slices in which all groups start anew.
    restarts: Vec<Slice>,
    fleet: Fleet,
    /// The first slice to report. Those before it only fill `history`.
    first: Slice,
    /// The first slice that trips are followed in.
    trips_from: Slice,
    /// The next slice to take views for.
    next: Slice,
    /// The slices just before `next`, yet to be scored and clustered, each with its segments and with those of
    /// the slice that is judged again at its close.
    waiting: Vec<Waiting>,
    /// For how many slices in a row no vehicle has had a fix.
    empty_slices: u32,
    /// The latest slices, oldest first: one duration's worth.
    history: VecDeque<Snapshot>,
    jumps: groups::Jumps,
    /// Those that still count, and the first slice in which any group is cut.
    shares: Shares,
    cuts_from: Slice,
    roster: Roster,
    traces: events::Traces,
    warner: warnings::Warner,
    /// The groups of the slice before `first`, until they replace those of the warm-up.
    known: Option<Roster>,
    scorer: Scorer,
}

/// One slice's result.
pub struct Report<'a> {
    pub events: SliceEvents,
    pub roster: &'a Roster,
}

impl Reference {
    /// Reports from slice `first`, with `roster` the groups of the slice before. It needs every fix
    /// received from [`Self::warm_up_from_ms`], and from [`Self::cuts_from_ms`] to know of every cut.
    pub fn new(settings: Settings, first: Slice, roster: Roster) -> Self {
        Self {
            settings,
            changes: Vec::new(),
            restarts: Vec::new(),
            fleet: Fleet::default(),
            first,
            trips_from: first,
            next: warm_up_from(&settings, first),
            empty_slices: 0,
            waiting: Vec::new(),
            history: VecDeque::new(),
            jumps: groups::Jumps::default(),
            shares: Shares::default(),
            cuts_from: Slice::MIN,
            roster: Roster::default(),
            traces: events::Traces::default(),
            warner: warnings::Warner::default(),
            known: Some(roster),
            scorer: Scorer::new(settings, 1),
        }
    }

    /// Follows changes of the settings. It then needs the warm-up of [`Settings::longest`].
    pub fn with_changes(mut self, changes: Vec<SettingsChange>) -> Self {
        self.scorer.schedule(&self.settings, &changes, Slice::MIN);
        let next = self.next.min(warm_up_from(&self.settings.longest(&changes), self.first));
        Self { changes, next, ..self }
    }

    /// Restarts the groups in these slices, as a cluster does after a loss of disks. The slice before
    /// each ends them all as silent, and has no other group event and no warning.
    pub fn with_restarts(self, restarts: Vec<Slice>) -> Self {
        Self { restarts, ..self }
    }

    /// Cuts no group before a slice, as a cluster that reached version 6 then.
    pub fn with_cuts_from(self, cuts_from: Slice) -> Self {
        Self { cuts_from, ..self }
    }

    /// Follows trips from another slice than the first to report, so that the model has learned what a
    /// cluster founded then has. It then needs the fixes of that slice's views too.
    pub fn with_trips_from(self, slice: Slice) -> Self {
        Self { trips_from: slice, next: self.next.min(slice), ..self }
    }

    /// Goes on with a scorer of one shard that is about to score the slice given to [`Self::with_trips_from`].
    pub fn with_scorer(self, mut scorer: Scorer) -> Self {
        scorer.schedule(&self.settings, &self.changes, self.trips_from);
        Self { scorer, ..self }
    }

    /// Takes a declared destination or a past trip, before the slice from which it applies closes.
    pub fn add_route_input(&mut self, from: Slice, input: RouteInput) {
        self.scorer.add_input(from, input);
    }

    /// The first slice that depends on no cluster from before a slice.
    pub fn first_after(settings: &Settings, slice: Slice) -> Slice {
        slice - shortest_warm_up_from(settings, 0)
    }

    /// The earliest `received` time of a fix that can affect slice `first`, other than through a cut.
    pub fn warm_up_from_ms(settings: &Settings, first: Slice) -> Millis {
        let earliest = shortest_warm_up_from(settings, first);
        settings.start_of(earliest.min(first - settings.straggler_slices()))
            - settings.look_back_ms
            - settings.ahead_ms_max
    }

    /// The earliest `received` time of a fix that can affect slice `first` at all.
    pub fn cuts_from_ms(settings: &Settings, first: Slice) -> Millis {
        let more = shortest_warm_up_from(settings, first) - warm_up_from(settings, first);
        Self::warm_up_from_ms(settings, first - more)
    }

    /// Judges fixes, each with its vehicle and `received` time, and saves those that should be.
    /// None may have been received before the close of a slice that is already closed.
    pub fn ingest(&mut self, rows: &[(&[u8], Fix, Millis)]) -> Vec<Verdict> {
        self.fleet.ingest(&self.settings, rows)
    }

    /// Closes every slice up to `through`. The latest reports may wait for [`Self::flush`]. A slice
    /// with neither groups nor events may go unreported.
    pub fn close<E>(
        &mut self,
        through: Slice,
        each: &mut impl FnMut(Report<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let warm_up = warm_up_from(&self.settings.longest(&self.changes), self.first);
        if through + 1 < self.next && self.waiting.is_empty() {
            // However long the run before the warm-up is, its fixes are not kept.
            self.fleet.forget_before(&self.settings, self.stragglers_seen_from(through + 1));
        }
        while self.next <= through {
            let (next, rule) = (self.next, self.settings.at(&self.changes, self.next));
            let (settings, lag) = (&rule.settings, rule.settings.rejudge_lag() as Slice);
            self.empty_slices = if self.fleet.is_empty() { self.empty_slices + 1 } else { 0 };
            // Warnings and traces read the views of the slices that are waiting.
            let earliest = self.waiting.first().map_or(next, |(slice, ..)| *slice);
            self.fleet.forget_before(settings, self.stragglers_seen_from(earliest));
            let segments = self.fleet.segments(settings, next, next);
            let judgements = segments.len() * (1 + usize::from(lag > 0));
            let again = rule.rejudged_at(next).filter(|_| next >= warm_up);
            let again = again.map(|slice| self.fleet.segments(settings, slice, next));
            self.waiting.push((next, segments, again));
            let is_silent = self.empty_slices > settings.linger_slices;
            let at_once = slices_at_once(rayon::current_num_threads(), judgements);
            if self.waiting.len() >= at_once || is_silent {
                self.flush(each)?;
            }
            let is_empty = is_silent && self.scorer.idle();
            // By now every group has ended, and empty slices change nothing until an input applies.
            let resume =
                self.scorer.next_input().unwrap_or(Slice::MAX).clamp(next + 1, through + 1);
            self.next = if is_empty && next >= self.first { resume } else { next + 1 };
        }
        Ok(())
    }

    /// Each slice's route and pace events, and its snapshots unless it is before the warm-up.
    fn score_and_cluster(
        &mut self,
        waiting: &[Waiting],
    ) -> (Vec<Vec<TripEvent>>, Vec<Option<Snapshots>>) {
        let warm_up = warm_up_from(&self.settings.longest(&self.changes), self.first);
        let earliest = Vec::from_iter(waiting.iter().map(|it| self.stragglers_seen_from(it.0)));
        let score = |((slice, segments, _), from): (&Waiting, Slice)| {
            if !self.settings.routes || *slice < self.trips_from {
                return Vec::new();
            }
            let settings = &self.settings.at(&self.changes, *slice).settings;
            let present = trips::Present::new(&self.fleet, settings, [from, *slice], segments);
            self.scorer.score(*slice, &[present])
        };
        let cluster = |(slice, first, again): &Waiting| {
            let settings = &self.settings.at(&self.changes, *slice).settings;
            let first = || Snapshot::new(settings, first, Judgement::First);
            let again = || Some(Snapshot::new(settings, again.as_ref()?, Judgement::Second));
            (*slice >= warm_up).then(|| rayon::join(first, again))
        };
        rayon::join(
            || waiting.iter().zip(earliest).map(score).collect(),
            || waiting.par_iter().map(cluster).collect(),
        )
    }

    /// The earliest slice whose view is taken for groups at a slice's close.
    fn earliest_seen_at(&self, slice: Slice) -> Slice {
        let rule = self.settings.at(&self.changes, slice);
        (slice - rule.settings.rejudge_lag() as Slice).max(rule.from_slice)
    }

    /// The slice from whose view on routes look at a vehicle that has no segment. None is taken from earlier.
    fn stragglers_seen_from(&self, slice: Slice) -> Slice {
        self.earliest_seen_at(slice).min(slice - self.settings.straggler_slices())
    }

    /// The sets that are groups in a slice without being asked. A warm-up cannot tell what was confirmed
    /// before it, so it trusts the groups that it must end with, in the slices that they may last be found in.
    fn trusted(&self, settings: &Settings, slice: Slice) -> HashSet<&[Vehicle]> {
        let is_due = self.first - slice <= Slice::from(settings.linger_slices_max()) + 1;
        let known = self.known.iter().filter(|_| is_due).flat_map(|it| it.groups.values());
        known.map(|group| &group.vehicles[..]).collect()
    }

    fn find_groups(&self, settings: &Settings, slice: Slice) -> Vec<Found> {
        let (fleet, from) = (&self.fleet, self.earliest_seen_at(slice));
        let members: HashSet<_> = self.roster.groups.values().flat_map(|it| &it.vehicles).collect();
        let trace = |&number: &usize| {
            Trace::new(
                settings,
                slice,
                &clean(settings, &fleet.view(settings, from, slice, number)),
            )
        };
        let trusted = self.trusted(settings, slice);
        groups::find(settings, fleet, &self.history, &self.jumps, |set| {
            trusted.contains(&set.vehicles[..])
                || set.vehicles.iter().any(|vehicle| members.contains(vehicle))
                || groups::is_confirmed(settings, set.numbers.iter().filter_map(trace).collect())
        })
    }

    /// Divides a slice's sets into its groups and those that cuts hold back. It also gives the slice's new shares.
    fn hold_back(
        &self,
        settings: &Settings,
        slice: Slice,
        segments: &Segments,
        sets: Vec<Found>,
    ) -> ((Vec<Found>, Vec<Found>), Shares) {
        let (crowds, small_groups): (Vec<_>, Vec<_>) =
            self.roster.groups.values().partition(|it| it.kind == Kind::Crowd);
        let heirs = events::heirs(small_groups.into_iter(), &sets);
        let heirs_of_crowds = events::heirs(crowds.into_iter(), &sets);
        let mut judged = HashMap::default();
        for (index, set) in sets.iter().enumerate() {
            let is_still_a_crowd = set.kind == Kind::Crowd && heirs_of_crowds.contains(&index);
            if !heirs.contains(&index) && !is_still_a_crowd {
                judged.extend(set.numbers.iter().map(|&number| (number, index)));
            }
        }
        let (fleet, history) = (&self.fleet, &self.history);
        let present = Present { settings, slice, fleet, segments, history, sets: &sets, judged };
        let earlier_cuts = cuts::by_group(&self.shares).into_par_iter();
        let mut held: BTreeSet<_> = earlier_cuts.flat_map_iter(|it| present.held_by(&it)).collect();
        let mut shares = Shares::default();
        for (id, group) in &self.roster.groups {
            let may_be_cut = slice >= self.cuts_from && !events::lingers(group, &self.traces);
            let Some(cut) = present.cut(id, group).filter(|_| may_be_cut) else { continue };
            let pieces = present.held_by(&cut);
            if !pieces.is_empty() || present.is_thinned(group, &cut) {
                held.extend(pieces);
                shares.extend(cut);
            }
        }
        let trusted = self.trusted(settings, slice);
        let (mut groups, mut held_sets) = (Vec::new(), Vec::new());
        for (index, set) in sets.into_iter().enumerate() {
            if held.contains(&index) && !trusted.contains(&set.vehicles[..]) {
                held_sets.push(set);
            } else {
                groups.push(set);
            }
        }
        ((groups, held_sets), shares)
    }

    /// Ends the warm-up, whose groups have other IDs than the `known` ones.
    fn adopt(&mut self, known: Roster) {
        let ids: HashMap<_, _> =
            known.groups.iter().map(|(id, it)| (&it.vehicles[0], id)).collect();
        for share in self.shares.values_mut() {
            let group = self.roster.groups.get(&share.group);
            if let Some(&id) = group.and_then(|it| ids.get(&it.vehicles[0])) {
                share.group = id.clone();
            }
        }
        self.roster = known;
    }

    /// Reports every closed slice that is still waiting.
    pub fn flush<E>(
        &mut self,
        each: &mut impl FnMut(Report<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let waiting = std::mem::take(&mut self.waiting);
        let (trip_events, snapshots) = self.score_and_cluster(&waiting);
        for (((slice, segments, _), trip_events), snapshots) in
            waiting.into_iter().zip(trip_events).zip(snapshots)
        {
            let Some((snapshot, again)) = snapshots else { continue };
            let settings = &self.settings.at(&self.changes, slice).settings;
            // Slices that a shorter duration has forgotten count as the oldest that it has not.
            while let Some(oldest) = self.history.front()
                && self.history.len() < settings.duration_slices()
            {
                self.history.push_front(oldest.clone());
            }
            self.history
                .drain(..(self.history.len() + 1).saturating_sub(settings.duration_slices()));
            self.jumps.note(settings, slice, &segments);
            self.history.push_back(snapshot);
            if let Some(known) = self.known.take_if(|_| slice >= self.first) {
                self.adopt(known);
            }
            let is_void = self.restarts.contains(&(slice + 1));
            let ends = is_void.then(|| std::mem::take(&mut self.roster).into_ends());
            cuts::update(&mut self.shares, slice, &segments);
            let sets = self.find_groups(settings, slice);
            let (found, shares) = self.hold_back(settings, slice, &segments, sets);
            let place =
                |vehicle: &str| Some((*segments.get(self.fleet.number(vehicle)?)?)?.ends[1]);
            let lingering = events::lingering(&self.roster, &self.traces);
            let mut warnings = self.warner.warn(
                settings,
                (slice, &self.fleet, &segments),
                (&self.history, &self.jumps),
                &lingering,
                &self.shares,
            );
            self.shares.extend(shares);
            let groups = (&mut self.roster, &mut self.traces);
            let are_together = |vehicles: &[Vehicle]| {
                let set = vehicles.iter().filter_map(|it| self.fleet.number(it)).collect();
                !groups::refine(settings, set, self.history.back().into_iter()).is_empty()
            };
            let mut events = events::advance(settings, groups, slice, found, place, are_together);
            if let Some(ends) = ends {
                (events, self.roster, self.traces) = (ends, Roster::default(), Default::default());
                warnings.clear();
                self.shares.clear();
            }
            if slice >= self.first {
                events.extend(trip_events.into_iter().map(Event::Trip));
                events.extend(warnings.into_iter().map(Event::Warning));
                each(Report { events: SliceEvents { slice, events }, roster: &self.roster })?;
            }
            if let Some((first, again)) =
                self.history.iter_mut().nth_back(settings.rejudge_lag()).zip(again)
            {
                *first = again;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_fleet_is_clustered_a_few_slices_at_a_time() {
        let fleets = [0, 200_000, 2_000_000, 100_000_000];
        assert_eq!(fleets.map(|vehicles| slices_at_once(32, vehicles)), [16, 16, 2, 1]);
        assert_eq!(slices_at_once(2, 200_000), 2);
    }
}
