//! Who came near a vehicle or a place. Each shard scans its own files, the kept late fixes too.
//!
//! A vehicle's fixes may lie on several shards, since ranges move and late fixes do not. No shard can
//! follow such a vehicle alone, so they are then asked for its fixes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::evidence::Tracks;
use convoy_core::nearby::{Centre, Contacts, Nearby, Search};
use convoy_core::{Fix, Millis, RangeSet, Vehicle};
use convoy_formats::archive::{decode_block, split};
use convoy_history::{Filter, Kind, LATE_AGE_MS_MAX};
use convoy_service::{Partial, ServiceError};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::task::AbortOnDropHandle;

use super::ReadNode;
use super::absence::unless_absent;
use super::export::{Query, Source};
use crate::history::read::Reader;
use crate::history::read::hold;
use crate::history::read::runs;
use crate::rpc::{Call, Result, unavailable};
use crate::shard::State;

const PATIENCE: Duration = Duration::from_secs(900);
/// A shard that has had no leader for so long is left out. That outlasts a failover.
pub(super) const ABSENCE: Duration = Duration::from_millis(1_500);
/// The most fixes that one search keeps in all shards, unless they are very many.
const KEPT_MAX: usize = 16_000_000;
const KEPT_A_SHARD: [usize; 2] = [100_000, 2_000_000];
/// Each call has a copy of the centre's track. Those that are under way have at most so many fixes in all.
const SENT_FIXES_MAX: usize = 400_000;
/// A background thread is taken for so many blocks or vehicles at a time, so that triage gets its turn.
const STEP_BLOCKS: usize = 16;
const STEP_VEHICLES: usize = 16;

/// For the fixes that all searches keep on this node. A shard's scan takes shared room as it keeps
/// them, so one that waits for a slow store holds only what it has. When that runs out, it waits for a
/// turn in which its most would fit. A scan that has its turn waits for no other.
pub struct Room {
    shared: Semaphore,
    turns: Semaphore,
    turn_max: usize,
}

impl Room {
    /// An eighth of the memory. A list that grows by doubling takes up to twice its length.
    pub fn within(memory_bytes: u64) -> Self {
        let fixes = (memory_bytes / 8 / (2 * size_of::<Fix>() as u64)).clamp(1, u32::MAX.into());
        let (shared, turn_max) = (fixes as usize / 4, (fixes - fixes / 4) as usize);
        Self { shared: Semaphore::new(shared), turns: Semaphore::new(turn_max), turn_max }
    }

    fn seat(&self, kept_max: usize) -> Seat<'_> {
        let held = self.shared.try_acquire_many(0).expect("it is never closed");
        Seat { room: self, held, turn_to_take: Some(self.turn_max.min(kept_max) as u32) }
    }
}

/// One scan's part of the room.
struct Seat<'a> {
    room: &'a Room,
    held: SemaphorePermit<'a>,
    turn_to_take: Option<u32>,
}

impl Seat<'_> {
    async fn grow(&mut self, fixes: usize) {
        let Some(turn) = self.turn_to_take else { return };
        if let Ok(more) = self.room.shared.try_acquire_many(fixes as u32) {
            return self.held.merge(more);
        }
        self.held = self.room.turns.acquire_many(turn).await.expect("it is never closed");
        self.turn_to_take = None;
    }
}

#[derive(Serialize, Deserialize)]
pub struct SearchNearby {
    shard: usize,
    question: Nearby,
    kept_max: usize,
    /// The vehicles whose fixes are wanted, in place of any contacts.
    only: Option<BTreeSet<Vehicle>>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Found {
    contacts: Contacts,
    /// The vehicles that have been roughly near, with a contact or not, and by how many fixes.
    near: Vec<(Vehicle, usize)>,
    /// The timely and the late fixes that were asked for.
    fixes: [Tracks; 2],
}

/// Puts each vehicle's fixes together, in the order given.
fn joined(parts: impl IntoIterator<Item = Tracks>) -> Tracks {
    let mut tracks = Tracks::new();
    for (id, fixes) in parts.into_iter().flatten() {
        tracks.entry(id).or_default().extend(fixes);
    }
    tracks
}

async fn contacts(node: &ReadNode, search: &Arc<Search>, kept: Tracks) -> Contacts {
    let (mut contacts, mut kept) = (Contacts::new(), kept.into_iter());
    while kept.len() > 0 {
        let (search, some) = (search.clone(), kept.by_ref().take(STEP_VEHICLES).collect());
        contacts.extend(node.env.background.run(move || search.contacts(some)).await);
    }
    contacts
}

fn sift(
    search: &Search,
    (filter, kind): (&Filter, Kind),
    ahead_ms_max: Millis,
    blocks: &[Bytes],
) -> Result<Tracks> {
    let mut kept = Tracks::new();
    for block in blocks {
        for (id, rows) in decode_block(block).map_err(unavailable)?.iter() {
            if search.is_centre(id) {
                continue;
            }
            let is_stored = filter.keeps(id, kind);
            let near = rows.iter().filter(|it| search.keeps(&it.0) && is_stored(&it.0, it.1));
            let near = near.filter(|it| !it.0.is_misdated(it.1, ahead_ms_max));
            let mut near = near.map(|it| it.0).peekable();
            if near.peek().is_some() {
                kept.entry(Vehicle::from_utf8_lossy(id)).or_default().extend(near);
            }
        }
    }
    Ok(kept)
}

/// The fixes that a search has kept so far.
struct Sieve<'a> {
    search: Arc<Search>,
    only: Option<BTreeSet<Vehicle>>,
    kept: Tracks,
    room: usize,
    seat: Seat<'a>,
}

impl Sieve<'_> {
    async fn read(
        &mut self,
        node: &ReadNode,
        filter: &Arc<Filter>,
        query: &Query,
        source: Source,
    ) -> Result<()> {
        let Source::History(segment) = source else {
            return self.take(node, filter, query.kind, query.blocks(node, source).await?).await;
        };
        // A merged file is large, so it is read a run at a time.
        let reader =
            Reader::open(&node.histories, node.log_of(query.shard)?, segment, PATIENCE).await?;
        for run in runs(&reader.index.blocks(&query.window, query.vehicles.as_deref())) {
            self.take(node, filter, query.kind, reader.read(run).await?).await?;
        }
        Ok(())
    }

    async fn take(
        &mut self,
        node: &ReadNode,
        filter: &Arc<Filter>,
        kind: Kind,
        blocks: Vec<Bytes>,
    ) -> Result<()> {
        let ahead_ms_max = node.known_charter()?.settings.ahead_ms_max;
        for blocks in blocks.chunks(STEP_BLOCKS) {
            node.give_way_to_alerts().await;
            let (search, filter, blocks) = (self.search.clone(), filter.clone(), blocks.to_vec());
            for (id, fixes) in node
                .env
                .background
                .run(move || sift(&search, (&filter, kind), ahead_ms_max, &blocks))
                .await?
            {
                if self.only.as_ref().is_some_and(|it| !it.contains(&id)) {
                    continue;
                }
                let why = "too many positions are near; search a shorter time or a smaller radius";
                self.room = self
                    .room
                    .checked_sub(fixes.len())
                    .ok_or_else(|| ServiceError::Rejected(why.into()))?;
                self.seat.grow(fixes.len()).await;
                self.kept.entry(id).or_default().extend(fixes);
            }
        }
        Ok(())
    }
}

impl Call for SearchNearby {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = Found;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Found> {
        let (settings, search) =
            (node.known_charter()?.settings, Arc::new(Search::new(self.question)));
        let (only, kept, room) = (self.only, Tracks::new(), self.kept_max);
        let seat = node.search_room.seat(self.kept_max);
        let (mut sieve, mut fixes) =
            (Sieve { search: search.clone(), only, kept, room, seat }, <[Tracks; 2]>::default());
        let (copy, history) =
            (node.shards.copy(self.shard)?, node.histories.of(node.log_of(self.shard)?)?);
        let from_ms = search.times_ms.start - settings.ahead_ms_max;
        history.require_erasures(&node.histories, from_ms)?;
        copy.replica.read_barrier().await?;
        let timely_ms = settings.lateness_ms + settings.slice_ms;
        for (kind, delay_ms) in [(Kind::Fixes, timely_ms), (Kind::Late, LATE_AGE_MS_MAX)] {
            let window = from_ms..search.times_ms.end + delay_ms;
            let vehicles = sieve.only.as_ref().map(|it| it.iter().cloned().collect());
            let query = Query { shard: self.shard, kind, window, vehicles };
            let look = |it: &State| (query.sources(it, &history), it.archive.late().clone());
            let (window, vehicles) = (query.window.clone(), query.vehicles.as_deref());
            let (((sources, erasures), late), timely) = match kind {
                Kind::Late => (copy.machine.glance(look).await, None),
                _ => node.shards.peek_with_unfiled(&copy.machine, &window, vehicles, look).await,
            };
            let encode = move || {
                timely.unwrap_or_else(|| late.encode(&window, |_| kind == Kind::Late).into())
            };
            let _held = AbortOnDropHandle::new(tokio::spawn(hold(
                node.histories.clone(),
                node.log_of(self.shard)?,
                Source::holding(&sources),
            )));
            let filter = Arc::new(Filter { keep_from_ms: Millis::MIN, erasures });
            for source in sources {
                sieve.read(node, &filter, &query, source).await?;
            }
            let unfiled = node.env.background.run(encode).await;
            let blocks = split(&unfiled)
                .map_err(unavailable)?
                .into_iter()
                .map(|it| unfiled.slice(it.1))
                .collect();
            sieve.take(node, &filter, kind, blocks).await?;
            fixes[usize::from(kind == Kind::Late)] = std::mem::take(&mut sieve.kept);
        }
        if sieve.only.is_some() {
            return Ok(Found { fixes, ..Found::default() });
        }
        let kept = node.env.background.run(|| joined(fixes)).await;
        let near = kept.iter().map(|(id, fixes)| (id.clone(), fixes.len())).collect();
        Ok(Found { contacts: contacts(node, &search, kept).await, near, ..Found::default() })
    }
}

/// For each shard, the vehicles whose fixes it is asked for.
type Round = BTreeMap<usize, BTreeSet<Vehicle>>;

/// Deals out vehicles, each with its shards and its count of fixes, into rounds of about `fixes_max`.
fn rounds(vehicles: BTreeMap<Vehicle, (Vec<usize>, usize)>, fixes_max: usize) -> Vec<Round> {
    let (mut rounds, mut earlier) = (BTreeMap::<_, Round>::new(), 0);
    for (vehicle, (shards, fixes)) in vehicles {
        let round = rounds.entry(earlier / fixes_max).or_default();
        for shard in shards {
            round.entry(shard).or_default().insert(vehicle.clone());
        }
        earlier += fixes;
    }
    rounds.into_values().collect()
}

pub async fn gather(node: &ReadNode, question: Nearby) -> Result<Partial<Contacts>> {
    node.known_charter()?;
    let maps = node.view()?.topology.shard_maps.clone();
    let shards = maps.extent();
    let kept_max = (KEPT_MAX / shards).clamp(KEPT_A_SHARD[0], KEPT_A_SHARD[1]);
    let at_once = match &question.centre {
        Centre::Place(_) => shards,
        Centre::Vehicle(_, track) => (SENT_FIXES_MAX / track.len().max(1)).max(1),
    };
    let ask = async |shard, only| {
        let call = SearchNearby { shard, question: question.clone(), kept_max, only };
        let search = node.call_group(node.log_of(shard)?, &call, Bytes::new(), PATIENCE);
        Result::Ok((shard, unless_absent(node, shard, ABSENCE, search).await?))
    };
    let mut absent = BTreeSet::new();
    let (mut all, mut homes) = (Contacts::new(), BTreeMap::<_, (Vec<_>, usize)>::new());
    let mut answers = stream::iter(0..shards).map(|it| ask(it, None)).buffered(at_once);
    while let Some((shard, answer)) = answers.try_next().await? {
        let Some(found) = answer else {
            absent.insert(shard);
            continue;
        };
        all.extend(found.contacts);
        for (vehicle, count) in found.near {
            let (shards, fixes) = homes.entry(vehicle).or_default();
            shards.push(shard);
            *fixes += count;
        }
    }
    homes.retain(|_, (shards, _)| shards.len() > 1);
    all.retain(|vehicle, _| !homes.contains_key(vehicle));
    let search = Arc::new(Search::new(question.clone()));
    // On their way here, fixes are copied several times.
    for round in rounds(homes, kept_max / 4) {
        let parts = stream::iter(round).map(|(shard, only)| ask(shard, Some(only)));
        let parts: Vec<_> = parts.buffered(at_once).try_collect().await?;
        absent.extend(parts.iter().filter(|(_, answer)| answer.is_none()).map(|(shard, _)| shard));
        let (timely, late): (Vec<_>, Vec<_>) =
            parts.into_iter().filter_map(|(_, answer)| Some(answer?.fixes.into())).unzip();
        let kept = node.env.background.run(|| joined(timely.into_iter().chain(late))).await;
        all.extend(contacts(node, &search, kept).await);
    }
    if absent.len() == shards {
        return Err(unavailable("no shard has a leader"));
    }
    let missing = RangeSet::from_iter(absent.into_iter().flat_map(|shard| maps.ranges_ever(shard)));
    Ok(Partial { found: all, missing_share: missing.share() })
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn stalled_scans_hold_up_no_small_one_and_large_ones_take_turns() {
        let (room, most) = (Room::within(512 << 20), KEPT_A_SHARD[1]);
        let mut seats = [(); 24].map(|()| room.seat(most));
        assert!(seats.iter_mut().all(|it| it.grow(1_000).now_or_never().is_some()));
        let [mut first, mut second, mut small, ..] = seats;
        assert!(first.grow(most / 4).now_or_never().is_some());
        assert!(second.grow(most / 4).now_or_never().is_none());
        assert!(first.grow(most / 4).now_or_never().is_some());
        assert!(small.grow(1_000).now_or_never().is_some());
        drop(first);
        assert!(second.grow(most / 4).now_or_never().is_some());
    }

    #[test]
    fn a_vehicles_shards_are_asked_in_one_round_of_bounded_size() {
        let vehicles = [("a", [0, 1], 60), ("b", [1, 2], 60), ("c", [0, 2], 500), ("d", [0, 1], 2)];
        let vehicles = vehicles.map(|(id, shards, fixes)| (id.into(), (shards.into(), fixes)));
        let shown = format!("{:?}", rounds(vehicles.into(), 100)).replace(['"', ' '], "");
        assert_eq!(shown, "[{0:{a},1:{a,b},2:{b}},{0:{c},2:{c}},{0:{d},1:{d}}]");
    }
}
