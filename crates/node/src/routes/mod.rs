//! Route and pace alerts in the cluster.
//!
//! A shard's trips are part of its replicated state. Its source assesses them before the close
//! and revises that after the close. The coordinator publishes the sources' events. Everything else
//! waits until the alerts are out: the change goes into the shard's log with the slice's outcome, and
//! the slice's lesson into the control log with the entry that settles it. So a slice that runs again
//! sees what it saw the first time, and no learning comes between a close and its alerts.
//!
//! - [`crate::control::school`]: the control log's part, with the inputs that clients send.
//! - [`pupil`]: how a node with no copy of that log keeps up.
//! - [`checkpoint`]: where `verify` starts once earlier fixes are gone.

pub mod checkpoint;
pub mod pupil;

use std::sync::{Arc, Weak};

use bytes::Bytes;
use convoy_core::{Event, RouteInput, ShardMap, Slice, TripEvent};
use convoy_detect::Segments;
use convoy_routes::{Assessment, Knowledge, Lesson, ShardFleet};
use convoy_service::Charter;
use parking_lot::{MappedMutexGuard, MutexGuard};

use crate::base::BaseNode;
use crate::base::run::superseded;
use crate::codec::{decode, encode};
use crate::control::ControlNode;
use crate::control::alerts::Shelf;
use crate::control::school::School;
use crate::rpc::Result;
use crate::shard::ShardNode;
use crate::shard::State;

crate::rpc::calls! {
    RoutesNode, 170..190;
    172 => pupil::Teach,
    176 => pupil::TeachPart,
    178 => checkpoint::ReadTrips,
    179 => checkpoint::ReadCheckpoint,
}

/// A node's part in route alerts.
pub struct RoutesNode {
    this: Weak<Self>,
    base: Arc<BaseNode>,
    shards: Arc<ShardNode>,
    control: Arc<ControlNode>,
    pupil: pupil::Pupil,
}

crate::base::part!(RoutesNode);

impl RoutesNode {
    pub fn new(
        base: &Arc<BaseNode>,
        shards: &Arc<ShardNode>,
        control: &Arc<ControlNode>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            base: base.clone(),
            shards: shards.clone(),
            control: control.clone(),
            pupil: Default::default(),
        })
    }
}

/// Brings a copy's looks at its trips up to date with the slice's segments.
pub fn assess<'a>(
    state: &'a State,
    segments: &Segments,
    knowledge: &Knowledge,
) -> MappedMutexGuard<'a, Assessment> {
    let fleet = ShardFleet::new(&state.shard, segments);
    let kept = state.assessment.lock();
    MutexGuard::map(kept, |kept| match kept {
        Some(earlier) => {
            state.trips.revise(earlier, &fleet, knowledge);
            earlier
        }
        None => kept.insert(state.trips.assess(segments.slice(), &fleet, knowledge)),
    })
}

/// A source's route and pace events, given the sealed slice's segments.
pub fn report(state: &State, segments: &Segments, knowledge: &Knowledge) -> Bytes {
    encode(&assess(state, segments, knowledge).events()).into()
}

/// Merges the sources' reports. Returns how many events there are, and their chunk.
pub fn conclude(reports: &[Bytes]) -> (usize, Bytes) {
    let events = convoy_routes::merge_events(reports.iter().map(|report| decode(report)));
    let events: Vec<_> = events.into_iter().map(Event::Trip).collect();
    (events.len(), encode(&events).into())
}

/// What goes with a [`report`]: the change to the shard's trips, and its part of the lesson. If
/// another attempt has published the slice, the change agrees with the shard's events there.
pub async fn outcome(
    node: &RoutesNode,
    shard: usize,
    slice: Slice,
    published: Option<Vec<TripEvent>>,
) -> Result<(Bytes, Bytes)> {
    let knowledge = node.knowledge(slice).await?;
    let outcome = move |state: &State| {
        let is_final = state.shard.next() == slice && state.shard.sealed() >= slice;
        let segments = state.segments.lock().clone().filter(|_| is_final)?;
        let (mut kept, fleet) = (state.assessment.lock(), ShardFleet::new(&state.shard, &segments));
        let assessment = kept.as_mut()?;
        if let Some(published) = &published {
            state.trips.abide_by(published, assessment, &knowledge);
        }
        let change = state.trips.outcome(assessment, &fleet, &knowledge);
        Some((change.into(), assessment.lesson().to_bytes().into()))
    };
    node.shards.copy(shard)?.machine.study(outcome).await.ok_or_else(superseded)
}

/// For each shard, the route and pace events of the slice that is published and not yet settled.
pub async fn published(node: &RoutesNode, slice: Slice, map: ShardMap) -> Result<Vec<Bytes>> {
    let shelf = node.control.copy()?.machine.state.lock().alerts.shelf(slice - 1)?;
    let Shelf::Memory(volume) = shelf else { return Err(superseded()) };
    let deal = move || {
        let mut dealt = vec![Vec::new(); map.shards()];
        let packed = volume.slices.iter().filter(|packed| packed.slice == slice);
        for event in packed.flat_map(|packed| packed.trip_events()) {
            dealt[map.shard_of(event.vehicle.as_bytes())].push(event);
        }
        dealt.iter().map(|events| encode(events).into()).collect()
    };
    Ok(node.env.compute.run(deal).await)
}

/// Whether a cluster's model was converted from that of release 0.3.0 or 0.2.0, and so its copies may
/// differ. Later releases name a version from the first slice on.
fn was_converted(charter: &Charter) -> bool {
    charter.settings.routes
        && charter.versions.first().is_none_or(|first| first.from_slice > charter.first_slice)
}

/// What status says while a node's loss could change the route events.
pub fn relay_problem(charter: &Charter, school: &School) -> Option<String> {
    (was_converted(charter) && !school.is_relayed())
        .then(|| "the copies of the converted route model are being made equal".into())
}

/// The knowledge for a slice, if its lesson is to carry some of that to the other copies.
pub async fn to_relay(node: &RoutesNode, slice: Slice) -> Result<Option<Knowledge>> {
    if !was_converted(&*node.known_charter()?) {
        return Ok(None);
    }
    Ok(Some(node.knowledge(slice).await?).filter(|knowledge| !knowledge.is_relayed()))
}

/// Merges the sources' parts, and the past trips that the slice takes with it, into its lesson.
pub fn lesson(parts: &[Bytes], inputs: &[RouteInput], to_relay: Option<Knowledge>) -> Bytes {
    let mut lesson = Lesson::merge(parts.iter().map(|part| Lesson::from_bytes(part)));
    inputs.iter().for_each(|input| lesson.add_past_trip(input));
    to_relay.inspect(|knowledge| knowledge.relay(&mut lesson));
    lesson.to_bytes().into()
}

/// For each shard, the inputs that go into its log with a slice's outcome: its destinations, the places
/// of the firm ones in that list, and its guarded vehicles.
pub fn deal(inputs: &[RouteInput], map: &ShardMap) -> Vec<Bytes> {
    let mut dealt = vec![(Vec::new(), Vec::new(), Vec::new()); map.shards()];
    for input in inputs {
        if let Some((vehicle, to)) = input.destination() {
            let (all, firm, _) = &mut dealt[map.shard_of(vehicle.as_bytes())];
            firm.extend(input.is_firm().then_some(all.len()));
            all.push((vehicle, to));
        } else if let RouteInput::Guarded(vehicle) = input {
            dealt[map.shard_of(vehicle.as_bytes())].2.push(vehicle);
        }
    }
    dealt.iter().map(|lists| encode(lists).into()).collect()
}
