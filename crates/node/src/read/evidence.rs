//! Triage's evidence: from a shard's memory while that has the fixes, and afterwards from its archive.
//!
//! Both give the same answer, so triage may be any number of slices behind.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::evidence::{Ask, Collector, Evidence, Recording};
use convoy_core::{Fix, Millis, RangeSet, Settings, Vehicle, vehicle_hash};

use convoy_formats::archive::decode_block;
use convoy_history::{Catalog, Filter, Kind, Segment};
use convoy_service::ServiceError;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::ReadNode;
use super::export::{Query, Source, fetch_blocks};
use super::young::{Wanted, blocks_in};
use crate::base::replicas::require_current;
use crate::ingest::refused;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::shard::owners::{Guess, Premise};
use crate::shard::{ShardCopy, State};

const PATIENCE: Duration = Duration::from_secs(60);
/// Under a millisecond of work, after which fixes are applied again.
const STEP_VEHICLES: usize = 2_048;
const STEP_FIXES: usize = 64 << 10;
/// So many fixes are copied for one job of the background threads: 12 MiB.
const JOB_FIXES: usize = 512 << 10;
/// About what a young file of a large fleet takes.
const YOUNG_FILE_BYTES: u64 = 32 << 20;
/// A vehicle with no more rows in a block is not worth the pass over its track.
const SHORTLISTED_ROWS: usize = 256;
/// Counting gives way to a close after each so many steps, so a small shard never waits.
const STEPS_A_TURN: usize = 32;
/// Once in so many slices, a vehicle is held against the erasures that a restore has repeated.
const REPLAYED_EVERY: u64 = 32;

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadEvidence {
    shard: usize,
    ask: Ask,
    premise: Premise,
    /// The vehicles whose erasures it may know of. It need not hold them now.
    heard: BTreeSet<Vehicle>,
}

/// Gives a collector the tracks of some vehicles. The shard's state is held only to copy them, in
/// short steps, and the collector works on a background thread.
async fn hand_over(
    (node, copy): (&ReadNode, &ShardCopy),
    mut collector: Collector,
    vehicles: Vec<Vehicle>,
    take: fn(&mut Collector, &Vehicle, &[Fix]),
) -> Collector {
    let (mut vehicles, mut job, mut job_fixes) = (vehicles.into_iter(), Vec::new(), 0);
    while vehicles.len() > 0 {
        let step = |state: &State| {
            let step_end = job_fixes + STEP_FIXES;
            for vehicle in vehicles.by_ref().take(STEP_VEHICLES) {
                let track = state.shard.track_for(&vehicle, collector.ask());
                job_fixes += track.len();
                job.push((vehicle, track));
                if job_fixes >= step_end {
                    break;
                }
            }
        };
        copy.machine.glance(step).await;
        if job_fixes < JOB_FIXES && vehicles.len() > 0 {
            tokio::task::yield_now().await;
            continue;
        }
        let tracks = std::mem::take(&mut job);
        let work = move || {
            tracks.iter().for_each(|(vehicle, track)| take(&mut collector, vehicle, track));
            collector
        };
        (collector, job_fixes) = (node.env.background.run(work).await, 0);
    }
    collector
}

/// `None` if the shard has forgotten some of the fixes, or does so meanwhile.
async fn recall(node: &ReadNode, copy: &ShardCopy, ask: &Ask) -> Option<Evidence> {
    let begin = |State { shard, .. }: &State| {
        shard.remembers(ask).then(|| (shard.slots(), shard.has_saved_for(ask.slice)))
    };
    let (slots, has_saved) = copy.machine.peek_sealed(begin).await?;
    let collector = Collector::new(&copy.machine.charter.settings, ask.clone());
    let asked = Vec::from_iter(ask.vehicles.iter().cloned());
    let mut collector = hand_over((node, copy), collector, asked, Collector::keep).await;
    let mut near = Vec::new();
    for (step, first) in (1..).zip((0..slots).step_by(STEP_VEHICLES)).filter(|_| ask.needs_all()) {
        if step % STEPS_A_TURN == 0 {
            node.give_way_to_alerts().await;
        }
        let slots = first..first + STEP_VEHICLES;
        let step = |state: &State| state.shard.count_those_aside(slots, &mut collector);
        near.extend(copy.machine.glance(step).await);
        tokio::task::yield_now().await;
    }
    let collector = hand_over((node, copy), collector, near, Collector::count).await;
    let is_whole = copy.machine.glance(|state| state.shard.remembers(ask)).await;
    is_whole.then(|| collector.finish(has_saved))
}

/// Adds the rests of the vehicles that the shard holds, and the late positions of those that it founded.
async fn add_sleepers(node: &ReadNode, copy: &ShardCopy, ask: &Ask, evidence: &mut Evidence) {
    if ask.sleepers.is_empty() {
        return;
    }
    node.env.background.run(copy.machine.glance(|state| state.sleepers.settler()).await).await;
    for vehicles in Vec::from_iter(&ask.sleepers).chunks(STEP_VEHICLES) {
        let look = |State { shard, sleepers, .. }: &State| {
            for &vehicle in vehicles {
                let (rest, late) = sleepers.look_up(shard, vehicle, ask.slice);
                evidence.rests.extend((!rest.is_empty()).then(|| (vehicle.clone(), rest)));
                evidence.last_late.extend(late.map(|fix| (vehicle.clone(), fix)));
            }
        };
        copy.machine.glance(look).await;
        tokio::task::yield_now().await;
    }
}

/// What a question needs of the archive's blocks, which it takes a file at a time.
struct Extract {
    settings: Settings,
    ask: Ask,
    filter: Filter,
    ranges: RangeSet,
    recording: Recording,
    /// Whether they have a fix that was received since the close before its slice's.
    has_saved: bool,
    /// When the first came that is not too early for the question.
    next_ms: Option<Millis>,
}

impl Extract {
    async fn with(mut self, node: &ReadNode, blocks: Vec<Bytes>) -> Result<Self> {
        node.env.background.run(move || self.record(&blocks).map(|()| self)).await
    }

    fn record(&mut self, blocks: &[Bytes]) -> Result<()> {
        let Self { settings, ask, filter, ranges, recording, has_saved, next_ms } = self;
        let epoch = settings.close_of(ask.slice - 1)..settings.close_of(ask.slice);
        let asked = BTreeSet::from_iter(ask.vehicles.iter().map(|it| it.as_bytes()));
        let from_ms = ask.received_ms(settings).start;
        for block in blocks {
            for (vehicle, rows) in decode_block(block).map_err(unavailable)?.iter() {
                *has_saved = *has_saved || rows.iter().any(|it| epoch.contains(&it.1));
                *next_ms =
                    rows.iter().map(|it| it.1).filter(|it| *it >= from_ms).chain(*next_ms).min();
                if (ask.needs_all() || asked.contains(vehicle)) && ranges.has(vehicle) {
                    let received_ms = filter.floor_ms(vehicle)..epoch.end;
                    let counts = |(fix, at_ms): &&(Fix, Millis)| {
                        ask.times_ms.contains(&fix.time_ms) && received_ms.contains(at_ms)
                    };
                    recording.add(vehicle, rows.iter().filter(counts).copied());
                    // A question may span an hour, and a tracker may send 1,000 fixes a second.
                    if rows.len() > SHORTLISTED_ROWS && !ask.needs_all() {
                        recording.shortlist(vehicle);
                    }
                }
            }
        }
        Ok(())
    }

    async fn with_source(self, node: &ReadNode, query: &Query, source: Source) -> Result<Self> {
        // A merged file is read in part, and may keep its reader waiting for the object store.
        let is_merged = matches!(source, Source::History(Segment { index: Some(_), .. }));
        let read = async {
            match query.blocks(node, source).await {
                // No copy has the file, and waiting for it would stop triage for good.
                Err(Fault::Service(ServiceError::Rejected(_))) => Ok(self),
                found => self.with(node, found?).await,
            }
        };
        if is_merged { read.await } else { node.evidence_turns.take(YOUNG_FILE_BYTES, read).await }
    }
}

/// When those that are asked for were erased.
async fn erased_ms(catalog: &Catalog, ask: &Ask) -> BTreeMap<Vehicle, Millis> {
    let mut found = BTreeMap::new();
    if catalog.erased_before_ms.is_none() {
        return found;
    }
    for vehicle in &ask.vehicles {
        let id = vehicle.as_bytes();
        let has_turn =
            vehicle_hash(id).wrapping_add_signed(ask.slice).is_multiple_of(REPLAYED_EVERY);
        found.extend(catalog.tombstones.bound_ms(id, has_turn).map(|ms| (vehicle.clone(), ms)));
        tokio::task::coop::consume_budget().await;
    }
    found
}

impl ReadEvidence {
    async fn read_archive(self, node: &ReadNode, copy: &ShardCopy) -> Result<Evidence> {
        let (Self { shard, ask, premise, .. }, settings) = (self, copy.machine.charter.settings);
        // Only a question about the past can do without the other vehicles' blocks.
        let is_past = ask.times_ms.end <= settings.end_of(ask.slice) && !ask.needs_all();
        let vehicles = is_past.then(|| ask.vehicles.iter().cloned().collect());
        let query =
            Query { shard, kind: Kind::Fixes, window: ask.received_ms(&settings), vehicles };
        let history = node.histories.of(node.log_of(shard)?)?;
        // A file may span a long stop, and only its later rows tell when that ended.
        let onward = Query { window: query.window.start..Millis::MAX, ..query.clone() };
        let read = if is_past { &query } else { &onward };
        let is_unfiled =
            copy.machine.peek_sealed(|it| it.archive.has_unfiled_in(&query.window)).await;
        let unfiled_ms = if is_unfiled { &read.window } else { &query.window };
        let look = |state: &crate::shard::State| {
            let (archive, later) = (&state.archive, &onward.window);
            let catalog = history.catalog();
            let filed = catalog.segments.iter().filter(|it| it.kind == Kind::Fixes);
            let spans = filed.map(|it| it.span_ms).chain(archive.spans());
            let next_ms = spans.map(|it| it.0).filter(|it| later.contains(it)).min();
            let empty = next_ms.map_or(i64::MAX, |it| settings.closed_at(it));
            (query.sources(state, &history), empty.min(state.shard.sealed()))
        };
        let (((sources, mut erasures), empty_through), unfiled) = node
            .shards
            .peek_with_unfiled(&copy.machine, unfiled_ms, query.vehicles.as_deref(), look)
            .await;
        let mut blocks = unfiled.map_or(Ok(Vec::new()), |file| blocks_in(&file, Wanted::All))?;
        // The donors come first, since their erasures hold for this shard's fixes too.
        for shard in premise.donors {
            let (more, erased) =
                fetch_blocks(&node.shared(), Query { shard, ..query.clone() }).await?;
            blocks.extend(more);
            erasures.extend(erased);
        }
        let filter = Filter { keep_from_ms: Millis::MIN, erasures };
        let (ranges, (recording, has_saved, next_ms)) = (premise.ranges, Default::default());
        let extract = Extract { settings, ask, filter, ranges, recording, has_saved, next_ms };
        let mut extract = extract.with(node, blocks).await?;
        for source in sources {
            extract = extract.with_source(node, read, source).await?;
        }
        let work = move || {
            let Extract { ask, recording, has_saved, next_ms, .. } = extract;
            let empty_through =
                next_ms.map_or(empty_through, |it| empty_through.min(settings.closed_at(it)));
            let of_tracks = Ask { sleepers: BTreeSet::new(), ..ask };
            let mut evidence = recording.answer(&settings, &of_tracks);
            evidence.unreached.retain(|_| !has_saved);
            Ok(Evidence {
                has_saved,
                empty_through: (!is_past).then_some(empty_through),
                ..evidence
            })
        };
        node.env.background.run(work).await
    }
}

impl Call for ReadEvidence {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    /// `None` if the premise is wrong.
    type Reply = Option<Evidence>;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Option<Evidence>> {
        let copy = node.shards.copy(self.shard)?;
        require_current(&copy.replica)?;
        let is_sealed = || copy.machine.progress.borrow().sealed >= self.ask.slice;
        if !is_sealed() {
            copy.replica.read_barrier().await?;
        }
        if !is_sealed() {
            return Err(unavailable("a shard has yet to close that slice"));
        }
        let holds = || copy.machine.glance(|state| self.premise.holds(&state.shard));
        if !holds().await {
            return Ok(None);
        }
        let mut evidence = match recall(node, &copy, &self.ask).await {
            Some(evidence) => evidence,
            None if self.ask.times_ms.is_empty() => self.ask.nothing(),
            None => self.clone().read_archive(node, &copy).await?,
        };
        add_sleepers(node, &copy, &self.ask, &mut evidence).await;
        let ask = Ask { vehicles: self.heard.clone(), ..self.ask.clone() };
        if ask.with_alarms && !ask.vehicles.is_empty() {
            let catalog = node.histories.of(node.log_of(self.shard)?)?.catalog();
            evidence.erased_ms = erased_ms(&catalog, &ask).await;
        }
        Ok(holds().await.then_some(evidence))
    }
}

/// The question for each shard that has a part of the answer.
fn divide(settings: &Settings, guess: &Guess, ask: &Ask) -> Vec<ReadEvidence> {
    let closed = settings.closed_at(ask.received_ms(settings).start).min(ask.slice - 1);
    let bare = Ask { vehicles: BTreeSet::new(), sleepers: BTreeSet::new(), ..ask.clone() };
    let call = |shard| ReadEvidence {
        shard,
        ask: bare.clone(),
        premise: guess.premise(shard, closed),
        heard: BTreeSet::new(),
    };
    let mut calls = Vec::from_iter((0..guess.maps.extent()).map(call));
    for vehicle in &ask.vehicles {
        let (id, holder) = (vehicle.as_bytes(), guess.map().shard_of(vehicle.as_bytes()));
        calls[holder].ask.vehicles.insert(vehicle.clone());
        if ask.with_alarms {
            let moves =
                guess.moves_after(ask.slice - 1).filter(|it| it.range.has(vehicle_hash(id)));
            for shard in moves.map(|it| it.from).chain([holder, guess.maps.founder_of(id)]) {
                calls[shard].heard.insert(vehicle.clone());
            }
        }
    }
    for vehicle in &ask.sleepers {
        let id = vehicle.as_bytes();
        for shard in [guess.map().shard_of(id), guess.maps.founder_of(id)] {
            calls[shard].ask.sleepers.insert(vehicle.clone());
        }
    }
    // Of the present, every shard that had a range must say whether it has saved anything.
    let is_present = ask.times_ms.end > settings.end_of(ask.slice);
    let donors = BTreeSet::from_iter(guess.moves_after(closed).map(|it| it.from));
    calls.retain(|it| {
        let had_range = it.shard < guess.map().shards() || donors.contains(&it.shard);
        !it.heard.is_empty()
            || !it.ask.sleepers.is_empty()
            || (had_range && (is_present || !it.ask.is_empty()))
    });
    calls
}

pub async fn gather(node: &ReadNode, ask: Ask) -> Result<Evidence> {
    if !ask.with_refused {
        return ask_shards(node, &ask).await;
    }
    let settings = node.known_charter()?.settings;
    let since_ms = settings.close_of(ask.slice) - settings.gap_ms_max;
    let refused = refused::gather(&node.ingest, ask.vehicles.clone(), since_ms);
    let (mut evidence, mut refused) = tokio::try_join!(ask_shards(node, &ask), refused)?;
    evidence.unreached.append(&mut refused);
    Ok(evidence)
}

async fn ask_shards(node: &ReadNode, ask: &Ask) -> Result<Evidence> {
    let (settings, mut guess) = (node.known_charter()?.settings, Guess::first(node, PATIENCE)?);
    loop {
        let calls = divide(&settings, &guess, ask).into_iter().map(async |call| {
            node.call_group(node.log_of(call.shard)?, &call, Bytes::new(), PATIENCE).await
        });
        if let Some(answers) = Option::<Vec<_>>::from_iter(try_join_all(calls).await?) {
            return Ok(answers
                .into_iter()
                .reduce(Evidence::merge)
                .unwrap_or_else(|| ask.nothing()));
        }
        guess.revise(node).await?;
    }
}
