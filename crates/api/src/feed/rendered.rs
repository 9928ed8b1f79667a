//! A slice's events as the bytes that go on the wire, shared by every reader.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use convoy_core::{
    Event, EventType, EventWriter, GroupChange, GroupEvent, Kind, Settings, Slice, SliceEvents,
};
use convoy_service::wire::{Cursor, Reset};
use convoy_triage::{Entry, Line};

use super::body::{Run, SharedFrame};
use super::reset::ANY_TENANT;
use super::shares::Lines;
use super::source::Form;
use crate::Tenant;

/// A block is the unit of compression. Each is an allocation of its own, so a connection that is
/// stuck in one keeps no more of the slice.
const BLOCK_BYTES: usize = 128 << 10;
/// The most that is copied for one reader at a time.
const COPY_BYTES: usize = 32 << 10;

/// How each event is wrapped.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Framing {
    /// A comma and the event, to be part of a JSON array.
    Array,
    /// A server-sent event whose ID is the cursor.
    Stream,
}

/// Stands for a vehicle's ID. The hash has a secret key, so nobody can make two IDs look alike.
#[derive(Clone, Copy, PartialEq)]
pub struct Name(u64);

impl Name {
    pub fn of(vehicle: &str) -> Self {
        static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self(KEY.hash_one(vehicle))
    }
}

/// See [`super::reset`].
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Role {
    #[default]
    News,
    Reset,
    Restated,
}

/// All that a filter looks at.
#[derive(Clone, Default)]
pub struct Class {
    pub role: Role,
    pub vehicles: Box<[Name]>,
    /// Those of triage have none.
    pub event_type: Option<EventType>,
    pub kind: Option<Kind>,
    /// The kind that its group had before it.
    pub was: Option<Kind>,
    /// In a tenant's share, whether it leaves none of that tenant's vehicles in its group.
    pub is_last: bool,
    /// In a tenant's share, whether it is of an alarm, of which its webhook hears from the ledger instead.
    pub is_in_alarm_lane: bool,
}

impl Class {
    pub fn of(event: &Event) -> Self {
        let vehicles = event.vehicles().map(|vehicle| Name::of(vehicle)).collect();
        let kind = kind_of(event);
        let was = match event {
            Event::Group(GroupEvent { change: GroupChange::Started { .. }, .. }) => None,
            Event::Group(GroupEvent { change: GroupChange::Changed { was, .. }, .. }) => Some(*was),
            _ => kind,
        };
        Self { vehicles, event_type: Some(event.event_type()), kind, was, ..Self::default() }
    }

    pub fn of_line(line: &Line) -> Self {
        Self {
            vehicles: line.vehicles().map(|vehicle| Name::of(vehicle)).collect(),
            ..Self::default()
        }
    }
}

fn kind_of(event: &Event) -> Option<Kind> {
    match event {
        Event::Group(group) => Some(group.kind),
        Event::Trip(_) | Event::Warning(_) => None,
    }
}

pub struct Rendered {
    pub slice: Slice,
    /// See [`convoy_service::wire::Losses::first_index`].
    pub first_index: u32,
    /// Each event's index in its slice, of which this may be a selection.
    pub indexes: Vec<u32>,
    /// One for each event.
    pub classes: Vec<Class>,
    /// Where each event starts, and where the last one ends.
    pub offsets: Vec<usize>,
    /// The place of the first event that follows those which every reader gets.
    pub warnings_from: usize,
    pub size_bytes: usize,
    /// In the tenants' feed, the slice as each of them sees it. It then has no events itself.
    shares: HashMap<String, Arc<Rendered>>,
    blocks: Vec<(Bytes, SharedFrame)>,
}

impl Rendered {
    pub fn new(
        settings: &Settings,
        events: &SliceEvents,
        (entries, reset): (&[Entry], Lines),
        first_index: u32,
        Form { framing, selection, .. }: Form,
    ) -> Self {
        let first = first_index as usize;
        let lines = convoy_triage::lines(settings, entries, first + events.events.len());
        let (slice, count) = (events.slice, events.events.len() + lines.len());
        let writer = EventWriter::new(settings, slice);
        let write = |index: usize, bytes: &mut Vec<u8>| {
            if let Some(event) = events.events.get(index) {
                writer.write(first + index, event, bytes);
                return Class::of(event);
            }
            let line = &lines[index - events.events.len()];
            line.write(bytes);
            Class::of_line(line)
        };
        let is_selected = |&index: &usize| {
            let event = events.events.get(index);
            selection.has(first + index, event.map(Event::event_type), event.and_then(kind_of))
        };
        let indexes = (0..count).filter(is_selected).map(|index| index as u32).collect();
        let mut reset = Vec::from_iter((Reset::INDEX..).zip(reset));
        reset.retain(|(index, (class, _))| {
            selection.has(first + *index as usize, class.event_type, class.kind)
        });
        Self::frame(
            (slice, first_index),
            framing,
            (events.without_warnings().len(), indexes),
            write,
            reset,
        )
    }

    pub fn of_shares(
        start: (Slice, u32),
        framing: Framing,
        mut shares: HashMap<String, Lines>,
        resets: HashMap<String, Lines>,
    ) -> Self {
        let render = |lines: Lines, reset: Option<&Lines>| {
            let is_plain =
                |it: &Class| it.event_type.is_some_and(|it| it != EventType::GroupForming);
            let counts =
                (lines.partition_point(|it| is_plain(&it.0)), (0..lines.len() as u32).collect());
            let mut lines = lines.into_iter();
            let write = |_, bytes: &mut Vec<u8>| {
                let (class, line) = lines.next().expect("they were counted");
                bytes.extend(line);
                class
            };
            let reset = (Reset::INDEX..).zip(reset.into_iter().flatten().cloned()).collect();
            Self::frame(start, framing, counts, write, reset)
        };
        resets.keys().for_each(|tenant| _ = shares.entry(tenant.clone()).or_default());
        let shares = HashMap::from_iter(shares.into_iter().map(|(tenant, lines)| {
            let rendered = render(lines, resets.get(&tenant).or(resets.get(ANY_TENANT)));
            (tenant, Arc::new(rendered))
        }));
        let size_bytes = shares.values().map(|it| it.size_bytes).sum();
        Self { shares, size_bytes, ..render(Vec::new(), None) }
    }

    pub fn share(&self, tenant: &Tenant) -> Option<&Arc<Self>> {
        self.shares.get(tenant.as_str()).or(self.shares.get(ANY_TENANT))
    }

    /// Whether it ends with any part of a reset.
    pub fn has_reset(&self) -> bool {
        self.classes.last().is_some_and(|class| class.role != Role::News)
    }

    /// Its other arguments count the events from 0.
    fn frame(
        (slice, first_index): (Slice, u32),
        framing: Framing,
        (first_warning, mut indexes): (usize, Vec<u32>),
        mut write_news: impl FnMut(usize, &mut Vec<u8>) -> Class,
        reset: Vec<(u32, (Class, Vec<u8>))>,
    ) -> Self {
        indexes.extend(reset.iter().map(|(index, _)| index));
        let mut reset = reset.into_iter().peekable();
        let mut write = |index: u32, bytes: &mut Vec<u8>| {
            let Some((_, (class, line))) = reset.next_if(|it| it.0 == index) else {
                return write_news(index as usize, bytes);
            };
            bytes.extend(line);
            class
        };
        let count = indexes.len();
        let warnings_from = indexes.partition_point(|&index| (index as usize) < first_warning);
        let (mut blocks, mut bytes) = (Vec::new(), Vec::new());
        let (mut offsets, mut classes) = (Vec::with_capacity(count + 1), Vec::with_capacity(count));
        offsets.push(0);
        for &index in &indexes {
            match framing {
                Framing::Array => bytes.push(b','),
                Framing::Stream => {
                    let id = Cursor { slice, index: Some(first_index + index) };
                    write!(bytes, "id: {id}\ndata: ").expect("a Vec takes every write");
                }
            }
            classes.push(write(index, &mut bytes));
            if framing == Framing::Stream {
                bytes.extend_from_slice(b"\n\n");
            }
            offsets.push(blocks.len() * BLOCK_BYTES + bytes.len());
            let is_last = classes.len() == count;
            let ready = if is_last { bytes.len() } else { bytes.len() / BLOCK_BYTES * BLOCK_BYTES };
            blocks.extend(
                bytes[..ready]
                    .chunks(BLOCK_BYTES)
                    .map(|block| (Bytes::copy_from_slice(block), SharedFrame::default())),
            );
            bytes.drain(..ready);
        }
        let class_bytes = |class: &Class| size_of::<Class>() + size_of_val(&*class.vehicles);
        let size_bytes = classes.iter().map(class_bytes).sum::<usize>()
            + size_of::<Self>()
            + offsets[count]
            + size_of_val(&indexes[..])
            + size_of_val(&offsets[..]);
        Self {
            slice,
            first_index,
            indexes: indexes.into_iter().map(|it| first_index + it).collect(),
            classes,
            offsets,
            warnings_from,
            size_bytes,
            shares: HashMap::new(),
            blocks,
        }
    }

    /// A copy of one event, with its framing.
    pub fn event(&self, index: usize) -> Bytes {
        let (mut bytes, mut copy) = (self.offsets[index]..self.offsets[index + 1], Vec::new());
        while !bytes.is_empty() {
            copy.extend_from_slice(&self.take(&mut bytes).bytes);
        }
        copy.into()
    }

    /// Takes the start of some bytes, up to the end of its block, without copying it.
    pub fn take(&self, bytes: &mut Range<usize>) -> Run {
        let (number, start) = (bytes.start / BLOCK_BYTES, bytes.start % BLOCK_BYTES);
        let (block, frame) = &self.blocks[number];
        let end = block.len().min(start + bytes.len());
        bytes.start += end - start;
        // Most pages begin with a slice, and drop the comma before its first event, and end before its warnings.
        let usual_end = self.offsets[self.warnings_from].saturating_sub(number * BLOCK_BYTES);
        let is_usual = (start, end) == (usize::from(number == 0), block.len().min(usual_end));
        Run { bytes: block.slice(start..end), frame: is_usual.then(|| frame.clone()) }
    }

    /// Like [`Self::take`], but copies together the events that pass, since a write for each would
    /// cost more.
    pub fn take_passing(&self, bytes: &mut Range<usize>, passes: impl Fn(usize) -> bool) -> Run {
        let mut index = self.offsets.partition_point(|&offset| offset <= bytes.start) - 1;
        let mut copy = Vec::new();
        while bytes.start < bytes.end && copy.len() < COPY_BYTES {
            let event_end = self.offsets[index + 1];
            if passes(index) {
                let end = event_end.min(bytes.start + COPY_BYTES - copy.len());
                let run = self.take(&mut (bytes.start..end));
                copy.extend_from_slice(&run.bytes);
                bytes.start += run.bytes.len();
            } else {
                bytes.start = event_end;
            }
            index += usize::from(bytes.start == event_end);
        }
        Run::of(copy)
    }
}
