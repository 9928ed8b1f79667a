//! How surprising is it that a vehicle has done this? The one measure behind detours and halts.
//!
//! A vehicle's *company* is the trips that were where it last kept to a usual road, and that came
//! there as it did. They fall into three ranks: those that started at its origin, those that passed
//! its origin, and those that only shared its last kilometre or two. With a declared destination, only
//! those that reach it count. The share of each rank that did the same thing is smoothed towards the
//! next rank's (interpolated back-off, as in a language model), so a few trips of its own say little,
//! many say much, and the fleet speaks where the origin cannot. Surprise is that chance, in bits.

use convoy_core::Point;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::model::{CELL_M, Flow, HABIT_TRIPS, Model, kind};
use crate::plane;

/// Ranks, from the sharpest.
const STARTED: usize = 0;
const PASSED_ORIGIN: usize = 1;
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
pub(super) struct Way {
    pub origin: Point,
    /// Where it was a kilometre or two before.
    pub passed: Point,
    /// Where it last kept to a usual road, and its headings there. It has none at its origin.
    pub fork: (Point, u8),
    pub destination: Option<Point>,
}

#[derive(Clone, Copy, Default)]
struct Member {
    at_fork: u8,
    /// Its trips at the origin's start, by the origin, and on the way, by rank.
    before: [u8; 3],
    arrives: u8,
    /// Its trips that ended just after the fork, in halves.
    ended: u8,
    /// Its trips that did what is being judged.
    alike: u8,
}

impl Member {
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
    members: FxHashMap<Flow, Member>,
    fork: Point,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Verdict {
    pub at: Point,
    pub bits: f32,
    /// How many trips it rests on.
    pub trips: u32,
    /// Whether any of the fleet has the habit of doing it, in company or not.
    pub is_known: bool,
    /// The flow that did it and is the best to follow, with its trips.
    pub guide: Option<(Flow, u8)>,
}

impl Verdict {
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
    pub fn of(model: &'a Model, way: &Way) -> Self {
        let (fork, headings) = way.fork;
        let mut company =
            Self { model, members: FxHashMap::with_capacity_and_hasher(28, FxBuildHasher), fork };
        model.postings(fork, if headings == 0 { 1 << kind::START } else { headings }, |posting| {
            let member = company.members.entry(posting.flow()).or_default();
            member.at_fork = member.at_fork.max(posting.trips());
        });
        if company.members.is_empty() {
            return company;
        }
        company.mark(way.origin, 1 << kind::START, |it| &mut it.before[STARTED]);
        company.mark(way.origin, kind::DRIVING, |it| &mut it.before[PASSED_ORIGIN]);
        company.mark(way.passed, kind::DRIVING, |it| &mut it.before[CAME_ALONG]);
        if let Some(to) = way.destination {
            company
                .mark(to, kind::DRIVING | 1 << kind::STAY | 1 << kind::FADE, |it| &mut it.arrives);
            company.members.retain(|_, member| member.arrives > 0);
        }
        company
    }

    /// Notes how many of each member's trips did one of some things by a point. Returns how many
    /// of all the fleet's did.
    fn mark(&mut self, point: Point, kinds: u8, count: impl Fn(&mut Member) -> &mut u8) -> u32 {
        let mut all = 0;
        self.model.postings(point, kinds, |posting| {
            all += u32::from(posting.trips());
            if let Some(count) = self.members.get_mut(&posting.flow()).map(&count) {
                *count = posting.trips().max(*count);
            }
        });
        all
    }

    /// Takes less notice of the trips that ended between the fork and a point. Where a tracker only fell
    /// silent, nothing is known of where its vehicle went next.
    pub fn excuse_ends(&mut self, to: Point) {
        let share = (1.5 * CELL_M / self.fork.distance_m(to) as f32).min(1.0);
        for point in
            [0.0, share, (2.0 * share).min(1.0)].map(|it| plane::towards(self.fork, to, it))
        {
            for (kind, halves) in [(kind::STAY, 1), (kind::FADE, 2)] {
                self.model.postings(point, 1 << kind, |posting| {
                    self.members.entry(posting.flow()).and_modify(|member| {
                        member.ended = member.ended.max(halves * posting.trips());
                    });
                });
            }
        }
    }

    /// Judges doing one of some things by a point.
    pub fn judge(&mut self, point: Point, kinds: u8) -> Verdict {
        self.members.values_mut().for_each(|member| member.alike = 0);
        let is_known = self.mark(point, kinds, |it| &mut it.alike) >= HABIT_TRIPS.into();
        Verdict { at: point, ..self.weigh(is_known) }
    }

    /// Judges being at a real fix, which unlike a reckoned position must lie on their very street.
    pub fn judge_fix(&mut self, point: Point, headings: u8) -> Verdict {
        self.judge(point, if self.model.is_street(point, headings) { headings } else { 0 })
    }

    fn weigh(&self, is_known: bool) -> Verdict {
        // In sixteenths of a trip, so that the sums do not depend on the table's order.
        let (mut counts, mut best) = ([[0u32; 2]; 3], None);
        for (&flow, member) in &self.members {
            let ((rank, trips), at_fork) = (member.voice(), 2 * u32::from(member.at_fork));
            let going_on = at_fork.saturating_sub(member.ended.into());
            let alike = 16 * u32::from(member.alike.min(trips));
            counts[rank][0] += alike;
            counts[rank][1] += alike.max(16 * u32::from(trips) * going_on / at_fork);
            if member.alike > 0 {
                let is_habit = member.alike >= HABIT_TRIPS;
                best = best.max(Some((trips > 0, is_habit, CAME_ALONG - rank, member.alike, flow)));
            }
        }
        let trips = (counts.iter().map(|[_, all]| all).sum::<u32>() + 8) / 16;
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
            at: self.fork,
            bits: -log2(chance),
            trips,
            is_known,
            guide: best.map(|(.., trips, flow)| (flow, trips)),
        }
    }
}
