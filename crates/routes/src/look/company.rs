//! How surprising is it that a vehicle has done this? The one measure behind detours and halts.
//!
//! A vehicle's *company* is the trips that were where it last kept to a usual road, and that came
//! there as it did. They fall into three ranks: those that started at its origin, those that passed
//! its origin, and those that only shared its last kilometre or two. With a declared destination, only
//! those that reach it count, if they are enough for a habit. The share of each rank that did the same thing is smoothed towards the
//! next rank's (interpolated back-off, as in a language model), so a few trips of its own say little,
//! many say much, and the fleet speaks where the origin cannot. Surprise is that chance, in bits.

use convoy_core::Point;

use super::members::Members;
use crate::model::{Around, CELL_M, FLOWS_MAX, Flow, HABIT_TRIPS, Model, kind};
use crate::plane;

/// The ranks, the sharpest first.
const STARTED: usize = 0;
const PASSED: usize = 1;
const CAME_ALONG: usize = 2;

/// Trips from elsewhere part ways sooner or later, so a rank of them counts as at most so many.
const OTHERS_TRIPS_MAX: f32 = 7.0;
/// The chance, before any company speaks, of doing what nobody in the fleet has the habit of.
const UNKNOWN_CHANCE: f32 = 0.5;
/// One trip from the origin that did the same counts for so little: it may have been odd itself.
const LONE_TRIP: f32 = 0.25;
/// A smaller surprise is none.
const ODD_BITS: f32 = 2.0;

/// What is known of a vehicle's way.
#[derive(Clone, Copy)]
pub(super) struct Way {
    pub origin: Point,
    /// Whether it may have only passed there, and so be one of any trips that do.
    pub was_under_way: bool,
    /// Where it was a kilometre or two before.
    pub passed: Point,
    /// Where it last kept to a usual road, and its headings there. It has none at its origin.
    pub fork: (Point, u8),
    pub destination: Option<Point>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Member {
    pub flow: Flow,
    at_fork: u8,
    /// Its trips at the origin's start, by the origin, and on the way, by rank.
    before: [u8; 3],
    arrives: u8,
    /// Its trips that ended just after the fork, in halves.
    ended: u8,
    /// Its trips that fell silent on the vehicle's path.
    faded: u8,
    /// Its trips that did what is being judged.
    alike: u8,
    /// Its trips there that were reported for their route.
    reported: u8,
}

impl Member {
    pub fn new(flow: Flow) -> Self {
        Self { flow, ..Self::default() }
    }

    /// Its rank, and for how many trips it speaks.
    fn voice(&self) -> (usize, u8) {
        let rank = self.before.iter().position(|&trips| trips > 0).unwrap_or(CAME_ALONG);
        match rank {
            STARTED => (rank, self.before[rank].max(self.at_fork)),
            // Trips between the same two other places are hardly independent witnesses.
            _ => (rank, self.before[rank].min(self.at_fork).min(HABIT_TRIPS)),
        }
    }
}

pub(super) struct Company<'a> {
    model: &'a Model,
    way: Way,
    members: Members,
    is_sample: bool,
    is_bound: bool,
    /// What [`Self::excuse_ends`] and [`Self::excuse_fades`] were given.
    ends_before: Option<Point>,
    path: Vec<Point>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Verdict {
    pub at: Point,
    pub bits: f32,
    /// How many trips it rests on.
    pub trips: u32,
    /// Whether there are more than those.
    pub is_sample: bool,
    /// Whether they are only those that reach its declared destination.
    pub is_bound: bool,
    /// The most of them that share a habit of its own origin.
    pub habit_trips: u32,
    /// Whether any of the fleet has the habit of doing it, in company or not.
    pub is_known: bool,
    /// The flow that did it and is the best to follow, with its trips.
    pub guide: Option<(Flow, u8)>,
}

impl Verdict {
    pub fn is_usual(&self) -> bool {
        self.is_known && !self.is_odd()
    }

    /// Whether few or none of a company did it.
    pub fn is_odd(&self) -> bool {
        self.bits >= ODD_BITS || self.trips > 0 && self.guide.is_none()
    }
}

/// The logarithm to base 2, within 0.01, from basic operations alone.
pub(crate) fn log2(value: f32) -> f32 {
    let fraction = f32::from_bits(value.to_bits() & 0x7f_ffff | 1f32.to_bits()) - 1.0;
    (value.to_bits() >> 23) as f32 - 127.0 + fraction * (1.0 + 0.346 * (1.0 - fraction))
}

impl<'a> Company<'a> {
    pub fn of(model: &'a Model, way: Way) -> Self {
        let mut company = Self {
            model,
            way,
            members: Members::default(),
            is_sample: false,
            is_bound: false,
            ends_before: None,
            path: Vec::new(),
        };
        company.gather(None);
        company
    }

    /// Whether no trip came by the fork.
    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && !self.is_sample
    }

    /// Finds its members. Where too many flows came by the fork, it takes a sample of those, and of the
    /// flows at each other place that matters, so that the few from one origin or to one exit all count.
    fn gather(&mut self, judged: Option<(Point, u8)>) {
        let Way { origin, was_under_way, passed, fork: (fork, headings), destination } = self.way;
        let most = FLOWS_MAX;
        let at_origin = 1 << kind::START | if was_under_way { kind::DRIVING } else { 0 };
        let model = self.model;
        let at_fork = (model.around(fork), if headings == 0 { at_origin } else { headings });
        let mut postings = 0;
        at_fork.0.lists(at_fork.1, |list| {
            self.is_sample |= list.len() > most;
            postings += list.len();
        });
        if postings == 0 {
            self.members = Members::default();
            return;
        }
        let [origin, passed] = [origin, passed].map(|point| model.around(point));
        let before = [(origin, 1 << kind::START), (origin, kind::DRIVING), (passed, kind::DRIVING)];
        let arrivals = kind::DRIVING | 1 << kind::STAY | 1 << kind::FADE;
        let bound_for = destination.map(|to| (model.around(to), arrivals));
        if self.is_sample {
            let judged = judged.map(|(point, kinds)| (model.around(point), kinds));
            let mut flows = Vec::new();
            for (around, kinds) in
                before.into_iter().chain([at_fork]).chain(bound_for).chain(judged)
            {
                around
                    .lists(kinds, |list| flows.extend(list.iter().take(most).map(|it| it.flow())));
            }
            self.members = Members::with_room(flows.len());
            for flow in flows {
                self.members.get_or_add(flow);
            }
            self.mark(at_fork, |it| &mut it.at_fork);
            self.members.retain(|member| member.at_fork > 0);
        } else {
            self.members = Members::with_room(postings);
            at_fork.0.lists(at_fork.1, |list| {
                for posting in list {
                    let member = self.members.get_or_add(posting.flow());
                    member.at_fork = member.at_fork.max(posting.trips());
                }
            });
        }
        for (rank, place) in before.into_iter().enumerate() {
            self.mark(place, |it| &mut it.before[rank]);
        }
        if let Some(place) = bound_for {
            self.mark(place, |it| &mut it.arrives);
            let arriving = self.members.iter().map(|it| u32::from(it.arrives.min(it.at_fork)));
            self.is_bound = arriving.sum::<u32>() >= HABIT_TRIPS.into();
            self.members.retain(|member| member.arrives > 0 || !self.is_bound);
        }
        if let Some(to) = self.ends_before {
            self.excuse_ends(to);
        }
        let path = std::mem::take(&mut self.path);
        self.excuse_fades(path);
    }

    /// Notes how many of each member's trips did one of some things by a point. Returns how many
    /// of all the fleet's did, or enough for a habit.
    fn mark(
        &mut self,
        (around, kinds): (Around, u8),
        count: impl Fn(&mut Member) -> &mut u8,
    ) -> u32 {
        let mut all = 0;
        around.lists(kinds, |list| {
            all +=
                list.iter().take(HABIT_TRIPS.into()).map(|it| u32::from(it.trips())).sum::<u32>();
            self.members.meet(list, |member, trips| {
                let count = count(member);
                *count = trips.max(*count);
            });
        });
        all
    }

    /// Takes less notice of the trips that ended between the fork and a point. Where a tracker only fell
    /// silent, nothing is known of where its vehicle went next.
    pub fn excuse_ends(&mut self, to: Point) {
        self.ends_before = Some(to);
        if self.members.is_empty() {
            return;
        }
        let (model, members, fork) = (self.model, &mut self.members, self.way.fork.0);
        let share = (1.5 * CELL_M / fork.distance_m(to) as f32).min(1.0);
        for point in [0.0, share, (2.0 * share).min(1.0)].map(|it| plane::towards(fork, to, it)) {
            let around = model.around(point);
            for (kind, halves) in [(kind::STAY, 1), (kind::FADE, 2)] {
                around.lists(1 << kind, |list| {
                    members.meet(list, |it, trips| it.ended = it.ended.max(halves * trips));
                });
            }
        }
    }

    /// Takes no notice of the trips that faded on the vehicle's own path from the fork, as the pieces of
    /// trips that are still under way do. Those of one flow may end in many cells.
    pub fn excuse_fades(&mut self, path: Vec<Point>) {
        if !self.members.is_empty() {
            self.model.lists_along(&path, 1 << kind::FADE, |list| {
                self.members.meet(list, |it, trips| it.faded = it.faded.saturating_add(trips));
            });
        }
        self.path = path;
    }

    /// Judges doing one of some things by a point.
    pub fn judge(&mut self, point: Point, kinds: u8) -> Verdict {
        if self.model.has_given_up(point) {
            return Verdict { at: point, ..Verdict::default() };
        }
        if self.is_sample {
            self.gather(Some((point, kinds)));
        }
        self.members.iter_mut().for_each(|member| (member.alike, member.reported) = (0, 0));
        let around = self.model.around(point);
        let mut all = self.mark((around, kinds), |it| &mut it.alike);
        if kinds & kind::DRIVING != 0 && self.members.iter().any(|it| it.alike == HABIT_TRIPS - 1) {
            all =
                all.saturating_sub(self.mark((around, 1 << kind::REPORTED), |it| &mut it.reported));
        }
        Verdict { at: point, ..self.weigh(all >= HABIT_TRIPS.into()) }
    }

    /// Judges being at a real fix, which unlike a reckoned position must lie on their very street.
    pub fn judge_fix(&mut self, point: Point, headings: u8) -> Verdict {
        self.judge(point, if self.model.is_street(point, headings) { headings } else { 0 })
    }

    fn weigh(&self, is_known: bool) -> Verdict {
        // In sixteenths of a trip.
        let (mut counts, mut habit_trips, mut best) = ([[0u32; 2]; 3], 0, None);
        let mut passers = 0;
        for member in self.members.iter() {
            let ((rank, trips), at_fork) = (member.voice(), 2 * u32::from(member.at_fork));
            let going_on =
                at_fork.saturating_sub(u32::from(member.ended).max(2 * u32::from(member.faded)));
            // Two trips that were both reported are no better a precedent than one.
            let is_doubtful = member.alike == HABIT_TRIPS - 1 && member.reported >= member.alike;
            let alike = 16 * u32::from((member.alike - u8::from(is_doubtful)).min(trips));
            if rank == STARTED && member.at_fork >= HABIT_TRIPS {
                habit_trips = habit_trips.max(member.at_fork.into());
            }
            let passing = member.alike.min(member.before[PASSED]).min(member.at_fork);
            if self.way.was_under_way && rank == PASSED && passing >= HABIT_TRIPS {
                passers += 16 * u32::from(passing);
            }
            counts[rank][0] += alike;
            counts[rank][1] += alike.max(16 * u32::from(trips) * going_on / at_fork);
            if member.alike > 0 {
                let is_habit = member.alike >= HABIT_TRIPS;
                best = best.max(Some((
                    trips > 0,
                    is_habit,
                    CAME_ALONG - rank,
                    member.alike,
                    member.flow,
                )));
            }
        }
        let trips = (counts.iter().map(|[_, all]| all).sum::<u32>() + 8) / 16;
        // A habit of the trips that it may belong to is as good as one of its origin.
        counts[STARTED] = counts[STARTED].map(|it| it + passers);
        let mut chance = if is_known { 1.0 } else { UNKNOWN_CHANCE };
        for (rank, counts) in counts.into_iter().enumerate().rev() {
            let [alike, all] = counts.map(|it| it as f32 / 16.0);
            let all = if rank == STARTED { all } else { all.min(OTHERS_TRIPS_MAX) };
            // What several trips did is a habit, however many did otherwise.
            let alike = if rank == STARTED && alike == 1.0 && all > 1.0 {
                LONE_TRIP
            } else {
                alike * alike
            };
            chance = (alike.min(all) + chance) / (all + 1.0);
        }
        Verdict {
            at: self.way.fork.0,
            bits: -log2(chance),
            trips,
            is_sample: self.is_sample,
            is_bound: self.is_bound,
            habit_trips,
            is_known,
            guide: best.map(|(.., trips, flow)| (flow, trips)),
        }
    }
}
