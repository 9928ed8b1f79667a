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
//! Blocks are told apart by a 64-bit digest, under a key that senders do not know (see [`Method`]).
//!
//! Most candidates are parked in a group that carries on. Shards may leave out such *quiet* ones. A
//! reducer then defers the few blocks that it cannot decide without them, and asks for a second round.

mod block;
mod forming;
mod quiet;
mod sieve;
mod wanted;
mod wire;

use bytes::Bytes;
use convoy_core::{Event, GroupEvent, Kind, Settings, Slice, Warning};

use crate::cells::Label;
use crate::{Rules, shard_of};
pub(crate) use forming::Prospect;
pub(crate) use quiet::moving_max as quiet_moving_max;
use sieve::Sieve;
pub use wanted::Wanted;
pub(crate) use wire::{
    Assignment, Banner, Candidate, Labels, Linger, NO_LABELS, Nominations, Notice, Order, Preamble,
    SAME_LABELS, read_all,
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

/// How shards and reducers work together on a slice. The events are the same either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// That of release 0.4.0. Digests have no key, and a [`Router`] deals out the blocks.
    First,
    /// Digests are taken under this key, and blocks go to reducers by them. Groups that linger are
    /// decided in the second round, whatever the scope.
    Keyed(u64),
}

impl Method {
    pub fn of(rules: Rules, key: u64) -> Self {
        if rules.are_first() { Self::First } else { Self::Keyed(key) }
    }
}

/// The reducer for a digest or a tag.
#[inline]
pub(crate) fn reducer_of(name: u64, reducers: usize) -> usize {
    ((name >> 32) as usize * reducers) >> 32
}

/// Spreads numbers evenly over 64 bits. No two meet.
#[inline]
fn spread(number: u32) -> u64 {
    u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Deals the blocks out to the reducers, for [`Method::First`].
pub(crate) struct Router {
    reducers: usize,
    by_digest: bool,
}

impl Router {
    /// The tagged members of a group and those of its heirs still share their cluster of slice
    /// `n-D+1`, unless the duration is too short for the `reach`: the slices of lingering and lag. Then
    /// one reducer takes all. Without tags there is no reach.
    pub fn new(settings: &Settings, reach: Option<usize>, reducers: usize) -> Self {
        let can_share = reach.is_none_or(|reach| Self::can_share(settings, reach));
        Self { reducers: if can_share { reducers } else { 1 }, by_digest: reach.is_none() }
    }

    pub fn can_share(settings: &Settings, reach: usize) -> bool {
        reach + 3 <= settings.duration_slices()
    }

    /// `anchor` is the block's label in slice `n-D+1`.
    #[inline]
    pub fn reducer(&self, digest: u64, anchor: Label) -> usize {
        reducer_of(if self.by_digest { digest } else { spread(anchor) }, self.reducers)
    }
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

/// One reducer's work on one slice.
pub struct Reducer {
    settings: Settings,
    slice: Slice,
    /// Those of the round in hand.
    events: Vec<GroupEvent>,
    warnings: Vec<Warning>,
    /// One message for each shard.
    assignments: Vec<Vec<u8>>,
    /// For [`Method::First`], a nomination of the blocks that wait for their quiet vehicles.
    deferred: Vec<Bytes>,
    /// Whether it has asked for a second round, which is still to come.
    is_waiting: bool,
}

impl Reducer {
    pub fn new(settings: Settings, slice: Slice, shards: usize) -> Self {
        let assignments = vec![Vec::new(); shards];
        Self {
            settings,
            slice,
            events: Vec::new(),
            warnings: Vec::new(),
            assignments,
            deferred: Vec::new(),
            is_waiting: false,
        }
    }

    /// Takes one nomination from each shard. Returns the events of the blocks that it could decide,
    /// in ID order, then any warnings, and a request for [`Wanted`]. Unless that is empty, it must be called once more,
    /// with what the shards recall.
    pub fn reduce(&mut self, nominations: &[Bytes]) -> (Vec<Event>, Vec<u8>) {
        let earlier = std::mem::take(&mut self.deferred);
        let (preamble, inputs) = wire::open(nominations.iter().chain(&earlier));
        let scope = preamble.scope();
        let has_all_ties = if preamble.is_keyed { self.is_waiting } else { scope == Scope::All };
        let (mut candidates, blocks) = Sieve::new(&inputs).gather_eventful(&self.settings, scope);
        let (mut deferred, mut request) = (Nominations::new(Preamble::default(), 1, 0), Vec::new());
        let mut entangled = Vec::new();
        for block in blocks {
            let members = &mut candidates[block];
            let lingers = members.iter().any(|member| member.lingers);
            if lingers && has_all_ties {
                entangled.extend_from_slice(members);
            } else if !lingers
                && (scope == Scope::All || quiet::account_for(&self.settings, members))
            {
                block::decide(members, self);
            } else if preamble.is_keyed {
                wanted::request(members, &mut request);
            } else {
                request.extend(members[0].digest.to_le_bytes());
                members.iter().for_each(|member| deferred.pass_on(member));
            }
        }
        block::decide_together(&mut entangled, self);
        if request.is_empty() && preamble.has_more {
            request.extend(wanted::NO_BLOCK);
        }
        (self.deferred, self.is_waiting) = (deferred.finish(), !request.is_empty());
        self.events.sort_unstable_by(|a, b| a.id.cmp(&b.id));
        forming::warn(nominations.iter().flat_map(|it| wire::prospects(it)).collect(), self);
        let warnings = self.warnings.drain(..).map(Event::Warning);
        (self.events.drain(..).map(Event::Group).chain(warnings).collect(), request)
    }

    fn assign(&mut self, to: &Candidate, banner: Option<Banner>) {
        self.order(&Order::Assign(Assignment { vehicle: wire::text(to.vehicle), banner }));
    }

    fn notify(&mut self, to: &Candidate, notice: Notice) {
        self.order(&Order::Notify(wire::text(to.vehicle), notice));
    }

    fn order(&mut self, order: &Order) {
        let shard = shard_of(order.vehicle().as_bytes(), self.assignments.len());
        order.append_to(&mut self.assignments[shard]);
    }

    /// The answer for each shard.
    pub fn finish(self) -> Vec<Bytes> {
        assert!(!self.is_waiting, "some blocks are still undecided");
        self.assignments.into_iter().map(Bytes::from).collect()
    }
}
