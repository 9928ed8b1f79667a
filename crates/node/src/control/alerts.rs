//! The alert log: each slice's events, whole, once, in slice order.
//!
//! The control log has one, and so has each [annex](super::annex). Recent slices are held in memory.
//! Every few minutes they move to a file, beside another that holds the groups as they were before
//! them, so any slice's groups are a short fold away.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_core::{Event, Group, Millis, Roster, Settings, Slice, SliceEvents, TripEvent};
use convoy_detect::Deferred;
use convoy_history::{Kind, Span};
use convoy_replica::{GroupId, Machine};
use convoy_service::ServiceError;
use convoy_service::wire::Losses;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::codec::{decode, decode_stored, encode, encode_large};
use crate::history::HistoryNode;
use crate::history::logs::{Archivist, date_of, first_slice_from};
use crate::rpc::{Result, unavailable};

/// The first byte of both kinds of file.
pub const FILE_VERSION: u8 = 1;
pub(super) const SLICES_A_FILE: i64 = 18;

/// A slice's events as the reducers made them: the coordinator commits them without reading them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Packed {
    pub slice: Slice,
    /// A list of chunks, each a list of events.
    pub chunks: Bytes,
}

/// A slice's chunks as one payload, which is empty if there are none.
pub fn pack(chunks: &[Bytes]) -> Vec<u8> {
    if chunks.is_empty() { Vec::new() } else { encode(&chunks) }
}

fn chunks_of(payload: &[u8]) -> Vec<&[u8]> {
    postcard::from_bytes(payload).expect("our own bytes decode")
}

impl Packed {
    pub fn unpack(&self) -> SliceEvents {
        let chunks = chunks_of(&self.chunks);
        SliceEvents::merge(self.slice, chunks.iter().map(|chunk| decode(chunk)).collect())
    }

    /// They have a chunk to themselves, so no other is read past its first event.
    pub fn trip_events(&self) -> impl Iterator<Item = TripEvent> + use<> {
        let has_trips = |chunk: &&[u8]| {
            matches!(postcard::take_from_bytes::<(usize, _)>(chunk), Ok(((_, Event::Trip(_)), _)))
        };
        let chunks = chunks_of(&self.chunks).into_iter().filter(has_trips);
        let events = Vec::from_iter(chunks.flat_map(decode::<Vec<Event>>));
        events.into_iter().filter_map(|event| match event {
            Event::Trip(event) => Some(event),
            _ => None,
        })
    }
}

/// A run of slices, and the groups before it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Volume {
    /// The slice before the first.
    pub after: Slice,
    /// The roster of slice `after`, encoded. A large fleet's takes a second to work out, which the log
    /// must not wait for, so that is left to the first reader: usually the checkpoint.
    #[serde(with = "settled")]
    pub roster: Deferred<Bytes>,
    /// Those of its slices that have events.
    pub slices: Vec<Packed>,
}

impl Default for Volume {
    fn default() -> Self {
        Self { after: 0, roster: Deferred::new(Bytes::new()), slices: Vec::new() }
    }
}

/// Stores a deferred value as the value.
mod settled {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Bytes, Deferred};

    pub fn serialize<S: Serializer>(value: &Deferred<Bytes>, to: S) -> Result<S::Ok, S::Error> {
        Bytes::serialize(value, to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Deferred<Bytes>, D::Error> {
        Bytes::deserialize(from).map(Deferred::new)
    }
}

/// The groups after some more slices.
pub fn carry(mut roster: Roster, slices: &[Packed]) -> Roster {
    for packed in slices {
        // A panic would stop the log for good, and release 0.5.0 could store these after a loss.
        let count = packed.unpack().events.iter().filter(|event| !roster.follow(event)).count();
        if count > 0 {
            tracing::error!(packed.slice, count, "events do not follow from those before");
        }
    }
    roster
}

/// The items of an encoded list, each with its bytes.
fn items_of<T: DeserializeOwned>(list: &[u8]) -> impl Iterator<Item = (T, &[u8])> {
    let (count, mut rest): (usize, _) = postcard::take_from_bytes(list).expect("it is a list");
    (0..count).map(move |_| {
        let (item, after) = postcard::take_from_bytes(rest).expect("our own bytes decode");
        (item, rest.split_off(..rest.len() - after.len()).expect("it has been read"))
    })
}

/// [`carry`] for an encoded roster. It decodes one group at a time, since all take six times the memory.
fn carry_encoded(roster: &[u8], slices: &[Packed]) -> Bytes {
    const COUNT_BYTES_MAX: usize = 10;
    let mut events = Vec::new();
    for chunk in slices.iter().flat_map(|packed| chunks_of(&packed.chunks)) {
        events.extend(items_of(chunk).filter_map(|(event, bytes)| match event {
            Event::Group(event) => Some((event.id, bytes)),
            _ => None,
        }));
    }
    // The sort is stable, so each group's events stay in order.
    events.sort_by(|a, b| a.0.cmp(&b.0));
    let mut stored = items_of::<(convoy_core::GroupId, Group)>(roster).peekable();
    let (mut out, mut count, mut strays) = (vec![0; COUNT_BYTES_MAX], 0_usize, 0);
    out.reserve(roster.len() + roster.len() / 8);
    for own in events.chunk_by(|a, b| a.0 == b.0) {
        let id = &own[0].0;
        while let Some((_, unchanged)) = stored.next_if(|((other, _), _)| other < id) {
            out.extend_from_slice(unchanged);
            count += 1;
        }
        let known = stored.next_if(|((other, _), _)| other == id).map(|it| it.0);
        let mut one = Roster::default();
        one.groups.extend(known);
        strays += own.iter().filter(|(_, event)| !one.follow(&decode(event))).count();
        for group in one.groups {
            out = postcard::to_extend(&group, out).expect("a group is plain data");
            count += 1;
        }
    }
    for (_, unchanged) in stored {
        out.extend_from_slice(unchanged);
        count += 1;
    }
    if strays > 0 {
        tracing::error!(count = strays, "events do not follow from those before");
    }
    let count = encode(&count);
    out[COUNT_BYTES_MAX - count.len()..COUNT_BYTES_MAX].copy_from_slice(&count);
    out.shrink_to_fit();
    Bytes::from(out).slice(COUNT_BYTES_MAX - count.len()..)
}

/// Where a slice's events are.
pub enum Shelf {
    Memory(Volume),
    /// In the files named after `after`, which run through `through`.
    Filed {
        after: Slice,
        through: Slice,
    },
}

/// A state machine that has an alert log.
pub trait Keeper: Send + Sync {
    /// The latest slice that it holds.
    fn published(&self) -> watch::Receiver<Slice>;

    fn retained_from(&self) -> Slice;

    fn losses(&self) -> Losses;

    /// As [`AlertLog::shelf`].
    fn shelf(&self, after: Slice) -> Result<Shelf>;
}

pub fn events_file(after: Slice) -> String {
    format!("alerts-{}", after + 1)
}

pub fn roster_file(after: Slice) -> String {
    format!("groups-{after}")
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AlertLog {
    pub published: Slice,
    /// The latest slice that will never be run again: `published`, or the one before.
    pub settled: Slice,
    /// The `after` of each filed volume.
    filed: VecDeque<Slice>,
    open: Volume,
    /// A checkpoint has them at its end. Only the control log lists the restarts and the resets.
    #[serde(skip)]
    pub losses: Losses,
    /// In the control log: some log lacks files of earlier slices, which this one may still list.
    #[serde(skip)]
    pub gone_before: Option<Slice>,
}

/// [`Losses`] as a checkpoint has them, which is without the resets.
pub type StoredLosses = (Vec<RangeInclusive<Slice>>, Vec<Slice>);

impl AlertLog {
    pub fn stored_losses(&self) -> StoredLosses {
        (self.losses.slices.clone(), self.losses.restarts.clone())
    }

    pub fn load_losses(&mut self, stored: StoredLosses) {
        (self.losses.slices, self.losses.restarts) = stored;
    }

    pub fn starting_at(first: Slice) -> Self {
        let open = Volume {
            after: first - 1,
            roster: Deferred::new(encode(&Roster::default()).into()),
            slices: Vec::new(),
        };
        Self { published: first - 1, settled: first - 1, open, ..Self::default() }
    }

    /// `chunks` is empty for a slice without events.
    pub fn publish(&mut self, slice: Slice, chunks: Bytes) {
        if slice == self.published + 1 && self.settled == self.published {
            self.published = slice;
            self.open.slices.extend((!chunks.is_empty()).then_some(Packed { slice, chunks }));
        }
    }

    /// Publishes a slice that also ends every group that is open.
    pub fn publish_with_ends(&mut self, slice: Slice, chunks: &[u8]) {
        let mut chunks: Vec<Bytes> = if chunks.is_empty() { Vec::new() } else { decode(chunks) };
        let ends = carry(decode(&self.open.roster), &self.open.slices).into_ends();
        chunks.extend((!ends.is_empty()).then(|| encode(&ends).into()));
        self.publish(slice, pack(&chunks).into());
    }

    pub fn settle(&mut self, slice: Slice) {
        if slice == self.published {
            self.settled = slice;
        }
    }

    pub fn skip(&mut self, from: Slice, through: Slice) {
        if from == self.settled + 1 && self.settled == self.published && through >= from {
            (self.published, self.settled) = (through, through);
        }
    }

    /// Passes over the slices up to one that it has had, and has lost.
    pub fn give_up(&mut self, through: Slice) {
        if through > self.published {
            self.losses.slices.push(self.published + 1..=through);
            (self.published, self.settled) = (through, through);
        }
    }

    /// Wakes those who wait for a slice, if there is a new one. Returns the latest.
    pub fn announce(&self, to: &watch::Sender<Slice>) -> Slice {
        to.send_if_modified(|known| std::mem::replace(known, self.published) != self.published);
        self.published
    }

    pub fn retained_from(&self) -> Slice {
        self.filed.front().unwrap_or(&self.open.after) + 1
    }

    /// The oldest slice that can be read. It is for readers, and never for what deletes.
    pub fn whole_from(&self) -> Slice {
        self.retained_from().max(self.gone_before.unwrap_or(Slice::MIN))
    }

    /// Finds the volume that holds the slice following `after`, unless it has expired.
    pub fn shelf(&self, after: Slice) -> Result<Shelf> {
        if after >= self.open.after {
            return Ok(Shelf::Memory(self.open.clone()));
        }
        let later = self.filed.partition_point(|&start| start <= after);
        let through = *self.filed.get(later).unwrap_or(&self.open.after);
        let expired = || format!("the oldest slice that is retained is {}", self.whole_from());
        let found = later.checked_sub(1).filter(|_| after + 1 >= self.whole_from());
        let found = found.ok_or_else(|| ServiceError::NotFound(expired()))?;
        Ok(Shelf::Filed { after: self.filed[found], through })
    }

    pub fn open_volume(&self) -> &Volume {
        &self.open
    }

    pub fn is_due_for_filing(&self) -> bool {
        self.published - self.open.after >= SLICES_A_FILE
    }

    /// Closes the open volume. Returns the files to add, and those to remove because they have
    /// nothing after the `horizon`.
    pub fn file_away(&mut self, horizon: Slice) -> (Vec<(String, Vec<u8>)>, Vec<String>) {
        let Volume { mut roster, slices, .. } = self.open.clone();
        roster.defer(move |roster| *roster = carry_encoded(roster, &slices));
        let next = Volume { after: self.published, roster, slices: Vec::new() };
        let Volume { after, roster, slices } = std::mem::replace(&mut self.open, next);
        self.filed.push_back(after);
        let mut expired = Vec::new();
        while self.filed.get(1).is_some_and(|&through| through <= horizon) {
            expired.extend(
                self.filed
                    .pop_front()
                    .into_iter()
                    .flat_map(|old| [events_file(old), roster_file(old)]),
            );
        }
        let added = vec![
            (events_file(after), encode_large(&(FILE_VERSION, slices))),
            (roster_file(after), encode_large(&(FILE_VERSION, &*roster))),
        ];
        (added, expired)
    }
}

#[async_trait]
impl<M: Machine + Keeper> Archivist for M {
    fn kind(&self, _: &str) -> Kind {
        Kind::Pack
    }

    async fn finished(&self, on_disk: &[&str], settings: &Settings) -> Vec<(String, Span)> {
        let dated = |name: &&str| date_of(name, settings).map(|at| (name.to_string(), (at, at)));
        let mut files: Vec<_> = on_disk.iter().filter_map(dated).collect();
        files.sort_by_key(|(_, span_ms)| *span_ms);
        files
    }

    async fn keep_from_ms(&self, settings: &Settings) -> Millis {
        settings.start_of(self.retained_from() - 1)
    }

    /// A volume needs the file of groups that is dated just before its first slice.
    async fn whole_from(&self, gone_before_ms: Millis, settings: &Settings) -> Slice {
        match self.shelf(first_slice_from(gone_before_ms, settings) - 1) {
            Ok(Shelf::Filed { through, .. }) => through + 1,
            Ok(Shelf::Memory(volume)) => volume.after + 1,
            Err(_) => self.retained_from(),
        }
    }
}

/// Reads and decodes a file of the control log or of an annex.
pub async fn read_file<T: DeserializeOwned + Send + 'static>(
    node: &HistoryNode,
    group: GroupId,
    name: &str,
) -> Result<T> {
    let file = crate::history::read::read_file(node, group, name).await?;
    node.copy(file.len(), move || decode_stored(FILE_VERSION, &file)).await.map_err(unavailable)
}

#[cfg(test)]
mod tests {
    use convoy_core::Event;

    use super::*;

    fn chunks() -> Bytes {
        encode(&vec![Bytes::from(encode(&Vec::<Event>::new()))]).into()
    }

    #[test]
    fn a_slice_is_published_once_and_in_order() {
        let mut log = AlertLog::starting_at(100);
        for slice in [101, 100, 100, 101] {
            log.publish(slice, chunks());
        }
        assert_eq!((log.published, log.open.slices.len()), (100, 1));
        log.skip(100, 200);
        assert_eq!(log.published, 100);
        log.settle(100);
        log.publish(101, chunks());
        assert_eq!((log.published, log.settled, log.open.slices.len()), (101, 100, 2));
    }

    #[test]
    fn an_encoded_roster_is_carried_as_a_decoded_one_is_whatever_the_events() {
        use convoy_core::{Ending, GroupChange, GroupEvent, Kind, Point, Vehicle};
        use rand::prelude::*;

        let mut random = StdRng::seed_from_u64(1);
        let mut event = |number: i64| {
            let name = |number: i64| Vehicle::from(format!("v{number}"));
            let id = convoy_core::GroupId { born: number % 7, vehicle: name(number) };
            let [joined, left] = [(); 2].map(|()| vec![name(random.random_range(0..4))]);
            let change = match random.random_range(0..6) {
                0..2 => GroupChange::Started { vehicles: joined, from: Vec::new(), suspect: false },
                2 => GroupChange::Ended(Ending::Silent),
                3 => GroupChange::Changed { joined, left, was: Kind::Crowd },
                _ => return None,
            };
            let place = Point { lat_e7: random.random_range(0..999), lon_e7: 1 };
            Some(Event::Group(GroupEvent { id, kind: Kind::Convoy, size: 3, place, change }))
        };
        let mut roster = Roster::default();
        for count in [0, 1, 5, 0, 1, 3] {
            let mut slice = |slice| {
                let chunk =
                    |from| encode(&Vec::from_iter((from..from + 150).filter_map(&mut event)));
                Packed { slice, chunks: pack(&[150, 0].map(chunk).map(Bytes::from)).into() }
            };
            let slices = Vec::from_iter((0..count).map(&mut slice));
            let encoded = carry_encoded(&encode(&roster), &slices);
            roster = carry(roster, &slices);
            assert_eq!(encoded, encode(&roster));
        }
        assert!(roster.groups.len() > 127, "the count takes two bytes");
    }

    #[test]
    fn filing_leaves_the_groups_to_be_worked_out_later() {
        let mut log = AlertLog::starting_at(1);
        log.publish(
            1,
            Bytes::from_static(b"\xff is no list of chunks, and would panic if it were read"),
        );
        let (added, _) = log.file_away(0);
        assert_eq!((added.len(), log.open.after), (2, 1));
    }

    #[test]
    fn only_volumes_wholly_past_the_retention_expire() {
        let mut log = AlertLog::starting_at(1);
        let mut expired = Vec::new();
        for through in [20, 40, 60] {
            log.skip(through - 19, through);
            expired.extend(log.file_away(through - 30).1);
        }
        assert_eq!(expired, ["alerts-1", "groups-0"]);
        assert_eq!(log.retained_from(), 21);
        assert!(log.shelf(19).is_err());
        assert!(matches!(log.shelf(20), Ok(Shelf::Filed { after: 20, through: 40 })));
        assert!(matches!(log.shelf(59), Ok(Shelf::Filed { after: 40, through: 60 })));
        assert!(matches!(log.shelf(60), Ok(Shelf::Memory(_))));
    }
}
