//! Triage's state and cursor, in the replicated records.
//!
//! The state is a whole save and the changes since, each cut into parts. Parts are written first and
//! count only once the head lists them, so one swap of the head commits some slices of any size: their
//! state, and their entries. Entries that do not fit that commit are parts too, and follow it at once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_service::{
    Append, Ledger, LedgerEntry, Record, RecordChange, Result, Service, ServiceError,
};
use convoy_triage::{Changes, Machine};
use serde::{Deserialize, Serialize};

use super::inputs::Ending;
use crate::store;

pub const HEAD_KEY: &str = "triage";
/// Releases before the sixth cluster version wrote under the second, where parts fill the store.
const PART_PREFIXES: [&str; 2] = [Record::TRIAGE_PREFIX, "triage-part/"];
/// A write stays small, so that no slice waits long behind it.
const PART_BYTES: usize = 256 << 10;
/// The most saves that a successor has to read.
const SAVES_MAX: usize = 360;

/// The count of a coordinator, and of its parts. No other writes a part of that name.
type Part = (u64, u64);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Head {
    /// The slice before the first, and the last, that it has taken.
    began: Slice,
    slice: Slice,
    /// The last slice of the commit before.
    earlier: Slice,
    last_part: Part,
    /// The whole state first.
    saves: Vec<Vec<Part>>,
    /// The size of the first, and of the others together.
    bytes: [usize; 2],
    /// Entries that are still to be appended.
    outbox: VecDeque<Part>,
    /// That of the ledger of inputs.
    ending: Ending,
}

pub struct Checkpoint {
    head: Head,
    version: u64,
}

/// A compressed state, and whether it is whole.
pub struct Save(Vec<u8>, bool);

fn name((term, number): Part) -> String {
    format!("{term}-{number}")
}

fn removals(name: &str) -> [RecordChange; 2] {
    PART_PREFIXES.map(|prefix| store::remove(format!("{prefix}{name}")))
}

fn unreadable() -> ServiceError {
    ServiceError::Unavailable("this version cannot read triage's checkpoint".into())
}

pub fn unpack(packed: &[u8]) -> Result<Changes> {
    zstd::decode_all(packed).ok().and_then(|it| store::from_bytes(&it)).ok_or_else(unreadable)
}

impl Save {
    pub fn of(machine: &mut Machine, is_whole: bool) -> Self {
        let bytes = store::to_bytes(&machine.save(is_whole));
        Self(zstd::encode_all(&bytes[..], 1).expect("a vector has room"), is_whole)
    }
}

/// The slices whose entries are all in the ledger, if triage has begun.
pub async fn span(service: &dyn Service) -> Result<Option<RangeInclusive<Slice>>> {
    let head = store::get::<Head>(service, HEAD_KEY).await?.map(|it| it.value);
    let span = |it: Head| it.began + 1..=if it.outbox.is_empty() { it.slice } else { it.earlier };
    Ok(head.filter(|it| !it.saves.is_empty()).map(span))
}

/// The machine as it was last saved, without its groups. It shuts nobody out.
pub async fn peek(service: &dyn Service) -> Result<Option<Machine>> {
    let (_, head) = store::get_or_default::<Head>(service, HEAD_KEY).await?;
    let saves = join_saves(&head, &mut parts(service).await?)?;
    let saves = saves.iter().map(|it| unpack(it)).collect::<Result<Vec<_>>>()?;
    Ok((!saves.is_empty()).then(|| Machine::load(saves, Default::default())))
}

async fn parts(service: &dyn Service) -> Result<BTreeMap<String, Bytes>> {
    let mut parts = BTreeMap::new();
    for prefix in PART_PREFIXES {
        let stored = store::all::<Bytes>(service, prefix).await?;
        parts.extend(stored.into_iter().map(|it| (it.name, it.value)));
    }
    Ok(parts)
}

/// Takes the parts of a head's saves.
fn join_saves(head: &Head, parts: &mut BTreeMap<String, Bytes>) -> Result<Vec<Vec<u8>>> {
    let mut read = |part: &Part| parts.remove(&name(*part)).ok_or_else(unreadable);
    let join =
        |save: &Vec<Part>| Ok(save.iter().map(&mut read).collect::<Result<Vec<_>>>()?.concat());
    head.saves.iter().map(join).collect()
}

impl Checkpoint {
    /// Shuts out any earlier coordinator, finishes its last commit, and gives its saves.
    pub async fn take_over(service: &dyn Service) -> Result<(Self, Vec<Vec<u8>>)> {
        let (version, head) = store::get_or_default::<Head>(service, HEAD_KEY).await?;
        let mut parts = parts(service).await?;
        let saves = join_saves(&head, &mut parts)?;
        let mut read = |part: &Part| parts.remove(&name(*part)).ok_or_else(unreadable);
        let entries = |part| store::from_bytes(&read(part)?).ok_or_else(unreadable);
        let outbox = head.outbox.iter().map(entries).collect::<Result<_>>()?;

        let unlisted = parts.keys().flat_map(|name| removals(name));
        let mut checkpoint = Self { head, version };
        checkpoint.head.last_part = (checkpoint.head.last_part.0 + 1, 0);
        checkpoint.swap(service, unlisted.collect(), Vec::new()).await?;
        checkpoint.flush(service, outbox).await?;
        Ok((checkpoint, saves))
    }

    pub fn slice(&self) -> Slice {
        self.head.slice
    }

    pub fn ending(&self) -> Ending {
        self.head.ending.clone()
    }

    /// Enters the inputs of the slices that are to be committed next. A deposed coordinator cannot.
    pub async fn enter(
        &mut self,
        service: &dyn Service,
        inputs: Vec<LedgerEntry>,
        ending: Ending,
    ) -> Result<()> {
        let mut runs = runs(inputs).into_iter();
        while let Some(run) = runs.next() {
            let is_last = runs.as_slice().is_empty();
            self.head.ending =
                if is_last { ending.clone() } else { self.head.ending.towards(&ending) };
            self.swap_with(service, Vec::new(), Ledger::Inputs, run).await?;
        }
        self.head.ending = ending;
        Ok(())
    }

    /// Whether the next save should be of the whole state.
    pub fn wants_whole(&self) -> bool {
        let [whole, since] = self.head.bytes;
        since >= whole || self.head.saves.len() >= SAVES_MAX
    }

    fn part(&mut self, bytes: &[u8]) -> (Part, RecordChange) {
        self.head.last_part.1 += 1;
        let key = format!("{}{}", Record::TRIAGE_PREFIX, name(self.head.last_part));
        (self.head.last_part, store::put(key, &Bytes::copy_from_slice(bytes)))
    }

    /// Commits the state after a slice, the entries up to there, and some other changes. After a
    /// failure, take over again.
    pub async fn commit(
        &mut self,
        service: &dyn Service,
        (slice, Save(bytes, is_whole)): (Slice, Save),
        entries: Vec<LedgerEntry>,
        mut changes: Vec<RecordChange>,
    ) -> Result<()> {
        let mut runs = runs(entries).into_iter();
        let (first, outbox) = (runs.next().unwrap_or_default(), Vec::from_iter(runs));
        let (listed, mut writes): (_, Vec<_>) =
            outbox.iter().map(|run| self.part(&store::to_bytes(run))).unzip();
        let (save, more): (_, Vec<_>) = bytes.chunks(PART_BYTES).map(|it| self.part(it)).unzip();
        writes.extend(more);
        changes.extend(writes.pop());
        for write in writes {
            service.change_records(vec![write]).await?;
        }
        let head = &mut self.head;
        if head.saves.is_empty() {
            head.began = slice;
        }
        if is_whole {
            changes.extend(head.saves.drain(..).flatten().flat_map(|it| removals(&name(it))));
            head.bytes = [0; 2];
        }
        head.bytes[usize::from(!is_whole)] += bytes.len();
        head.saves.push(save);
        (head.earlier, head.slice, head.outbox) = (head.slice, slice, listed);
        self.swap(service, changes, first).await?;
        self.flush(service, outbox).await
    }

    async fn flush(&mut self, service: &dyn Service, outbox: Vec<Vec<LedgerEntry>>) -> Result<()> {
        for entries in outbox {
            let sent = self.head.outbox.pop_front().into_iter();
            self.swap(service, sent.flat_map(|it| removals(&name(it))).collect(), entries).await?;
        }
        Ok(())
    }

    async fn swap(
        &mut self,
        service: &dyn Service,
        changes: Vec<RecordChange>,
        entries: Vec<LedgerEntry>,
    ) -> Result<()> {
        self.swap_with(service, changes, Ledger::Assessments, entries).await
    }

    async fn swap_with(
        &mut self,
        service: &dyn Service,
        mut changes: Vec<RecordChange>,
        ledger: Ledger,
        entries: Vec<LedgerEntry>,
    ) -> Result<()> {
        changes.push(store::swap(HEAD_KEY, self.version, &self.head));
        service.append(changes, Append { ledger, if_last: None, entries }).await?;
        // The store does not say which version it gave, and a successor may have written since.
        let stored =
            store::get::<Head>(service, HEAD_KEY).await?.filter(|it| it.value == self.head);
        let deposed = || ServiceError::Unavailable("another node has taken over triage".into());
        self.version = stored.ok_or_else(deposed)?.version;
        Ok(())
    }
}

/// Cuts entries into runs of about a part's size. A large entry stays whole.
pub fn runs(entries: Vec<LedgerEntry>) -> Vec<Vec<LedgerEntry>> {
    let (mut runs, mut bytes) = (Vec::<Vec<_>>::new(), PART_BYTES);
    for entry in entries {
        if bytes >= PART_BYTES {
            runs.push(Vec::new());
            bytes = 0;
        }
        bytes += entry.key.len() + entry.value.len();
        runs.last_mut().expect("one has been begun").push(entry);
    }
    runs
}
