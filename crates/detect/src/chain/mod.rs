//! Chaining clusters into groups, and groups into IDs and events, by a reduce over blocks.
//!
//! Let `D` slices make a group. A *block* is the vehicles that had the same labels in slices `n-D+1`
//! to `n-1`. Split by the label of slice `n`, a block gives the groups of `n`; split by the label of
//! slice `n-D`, it gives those of `n-1`. So a group, its heir and every rival for its ID lie in one
//! block, and a reducer that is sent whole blocks needs nothing from any other.
//!
//! A slice that is judged again has one label for the old groups and another for the new. So it is no
//! part of a block, and splits it too. The members of a group that lingers may lie in several blocks.
//! Those go to one reducer (see [`Wanted`]), which decides them together.
//!
//! Blocks are told apart by a 64-bit digest, under a key that senders do not know. Each attempt at a
//! slice has its own, so one that meets a [collision](Failure::Collision) is just made again.
//!
//! Most candidates are parked in a group that carries on. Shards may leave out such *quiet* ones. A
//! reducer then defers the few blocks that it cannot decide without them, and asks for a second round.

mod block;
mod confirm;
mod cut;
mod forming;
mod quiet;
mod sieve;
mod wanted;
mod wire;

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{Event, GroupEvent, Kind, Point, Settings, ShardMap, Slice, Vehicle, Warning};
use foldhash::HashSet;

pub(crate) use confirm::is_under_way;
pub(crate) use cut::{Fellow, OldShare, Share, tag as cut_tag};
use cut::{Needs, Pieces};
pub(crate) use forming::{Prospect, Runner};
pub(crate) use quiet::moving_max as quiet_moving_max;
use sieve::Sieve;
pub use wanted::Wanted;
pub(crate) use wire::{
    Banner, Candidate, Course, Labels, Linger, NO_LABELS, Nominations, Notice, Order, Preamble,
    SAME_LABELS, across_blocks, read_all,
};

/// Beyond so many messages a round, a second round costs more than it saves.
const MESSAGES_MAX: usize = 4_096;

/// Which candidates the shards send unasked. The answer is the same either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    All,
    /// All but the quiet ones.
    Restless,
}

impl Scope {
    pub fn best(shards: usize, reducers: usize) -> Self {
        if shards * reducers <= MESSAGES_MAX { Self::Restless } else { Self::All }
    }
}

/// Why a reducer has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Two blocks have one digest, so that their groups do not add up.
    #[error("two sets of vehicles have the same digest")]
    Collision,
    #[error("the attempt was given up")]
    GivenUp,
}

/// The reducer for a digest or a tag.
#[inline]
pub(crate) fn reducer_of(name: u64, reducers: usize) -> usize {
    ((name >> 32) as usize * reducers) >> 32
}

/// Spreads the keys of every version of the shard map evenly over 64 bits. No two meet.
#[inline]
fn spread(map: &ShardMap, key: u32) -> u64 {
    (u64::from(map.version()) << 32 | u64::from(key)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// The kind of a group whose members were moving in `moving` of their segments.
fn kind(settings: &Settings, size: usize, moving: usize) -> Kind {
    if size > settings.crowd_above as usize {
        Kind::Crowd
    } else if 2 * moving >= size * settings.duration_slices() {
        Kind::Convoy
    } else {
        Kind::Stationary
    }
}

/// Says whether a new set, given in order, starts without being confirmed or held back.
pub type Trust = Arc<dyn Fn(&[Vehicle]) -> bool + Send + Sync>;

/// The size and place of a group that has started or changed.
pub type Published = (u32, Point);

/// One reducer's work on one slice.
pub struct Reducer {
    settings: Settings,
    slice: Slice,
    map: ShardMap,
    /// Those of the round in hand.
    events: Vec<GroupEvent>,
    warnings: Vec<Warning>,
    /// One message for each shard.
    assignments: Vec<Vec<u8>>,
    /// Whether it has asked for a second round, which is still to come.
    is_waiting: bool,
    trust: Option<Trust>,
    /// Whether a group that loses members to silence is cut.
    makes_cuts: bool,
    /// What [`Self::as_published`] was given.
    published: Option<HashSet<Published>>,
}

impl Reducer {
    /// Under version 0 of a map of so many shards.
    pub fn new(settings: Settings, slice: Slice, shards: usize) -> Self {
        Self::under(settings, slice, ShardMap::equal(shards))
    }

    pub fn under(settings: Settings, slice: Slice, map: ShardMap) -> Self {
        let assignments = vec![Vec::new(); map.shards()];
        Self {
            settings,
            slice,
            map,
            events: Vec::new(),
            warnings: Vec::new(),
            assignments,
            is_waiting: false,
            trust: None,
            makes_cuts: true,
            published: None,
        }
    }

    pub(crate) fn trusting(self, trust: Option<Trust>) -> Self {
        Self { trust, ..self }
    }

    /// For a slice from before cluster version 6, which may have been published already.
    pub fn without_cuts(self) -> Self {
        Self { makes_cuts: false, ..self }
    }

    /// For a slice that was published under cluster version 5, whose rule for cuts is gone. The sets that
    /// it held back are those that the events leave out. Any other answer would restart all groups.
    pub fn as_published(self, groups: Vec<Published>) -> Self {
        Self { published: Some(groups.into_iter().collect()), ..self.without_cuts() }
    }

    /// Takes one nomination from each shard. Returns the events of the blocks that it could decide,
    /// in ID order, then any warnings, and a request for [`Wanted`]. Unless that is empty, it must be called once more,
    /// with what the shards recall.
    pub fn reduce(&mut self, nominations: &[Bytes]) -> Result<(Vec<Event>, Vec<u8>), Failure> {
        self.reduce_until(nominations, || false)
    }

    /// The same, but it stops at the next block once nobody waits for the answer.
    pub fn reduce_until(
        &mut self,
        nominations: &[Bytes],
        is_given_up: impl Fn() -> bool,
    ) -> Result<(Vec<Event>, Vec<u8>), Failure> {
        let (preamble, inputs) = wire::open(nominations.iter());
        let scope = preamble.scope();
        let fellows = nominations.iter().flat_map(|it| wire::fellows(it)).collect();
        let pieces = Pieces::new(&self.settings, self.slice, fellows);
        let (mut candidates, blocks) = Sieve::new(&inputs).gather_eventful(&self.settings, scope);
        let (mut entangled, mut request) = (0, Vec::new());
        for block in blocks {
            if is_given_up() {
                return Err(Failure::GivenUp);
            }
            let members = &mut candidates[block.clone()];
            let lingers = members.iter().any(|member| member.lingers);
            if self.is_waiting && lingers {
                // In an outage these can be most of the fleet, so they take the place of decided blocks.
                candidates.copy_within(block.clone(), entangled);
                entangled += block.len();
                continue;
            }
            if !self.is_waiting {
                members.sort_unstable_by_key(|member| (member.label, member.old_label));
                let lacks_traces = confirm::needs_traces(&self.settings, members);
                let is_whole =
                    scope == Scope::All || !lingers && quiet::account_for(&self.settings, members);
                let needs = Needs::of(&self.settings, members, is_whole);
                if lingers || lacks_traces || !is_whole || !needs.are_none() {
                    wanted::request(members, lacks_traces, &needs.tags, &mut request);
                    continue;
                }
            }
            block::decide(members, &pieces, self)?;
        }
        block::decide_together(&mut candidates[..entangled], &pieces, self)?;
        if self.is_waiting {
            forming::warn(nominations.iter().flat_map(|it| wire::prospects(it)).collect(), self);
        } else {
            let runners = Vec::from_iter(nominations.iter().map(|it| wire::runners(it))).concat();
            forming::request(&self.settings, runners, &mut request);
        }
        if request.is_empty() && preamble.has_more {
            request.extend(wanted::NO_BLOCK);
        }
        self.is_waiting = !request.is_empty();
        self.events.sort_unstable_by(|a, b| a.id.cmp(&b.id));
        let warnings = self.warnings.drain(..).map(Event::Warning);
        Ok((self.events.drain(..).map(Event::Group).chain(warnings).collect(), request))
    }

    fn assign(&mut self, to: &Candidate, banner: Option<Banner>) {
        self.order(to.vehicle, to.key, &Order::Assign(banner));
    }

    fn notify(&mut self, to: &Candidate, notice: Notice) {
        self.order(to.vehicle, to.key, &Order::Notify(notice));
    }

    fn order(&mut self, vehicle: &[u8], key: u32, order: &Order) {
        let answer = &mut self.assignments[self.map.shard_of(vehicle)];
        postcard::to_io(&(key, order), answer).expect("a message is plain data");
    }

    /// The answer for each shard.
    pub fn finish(self) -> Vec<Bytes> {
        assert!(!self.is_waiting, "some blocks are still undecided");
        self.assignments.into_iter().map(Bytes::from).collect()
    }
}
