//! The keeper's state: each vehicle's sheet and each shard's cursor, as they are in memory and in the records.
//!
//! Decisions gather in memory, and one append commits them: their entries, the sheets that they have
//! changed, the names of their rows, and the head.
//! A deposed coordinator fails at the head, so no row is decided twice.

use std::collections::BTreeMap;

use convoy_core::{Alarms, Fix, Settings, Slice, Vehicle};
use convoy_service::{Append, Ledger, LedgerEntry, RecordChange, Result, Service, ServiceError};
use convoy_triage::Rules;
use convoy_triage::ledger::{AlarmEntry, AlarmNews, AlarmRow, Sheet, Terms};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::decided::{Decided, RowId};
use crate::ledger::{self, hour_of};
use crate::store;
use crate::triage::checkpoint;

const HEAD_KEY: &str = "alarms";
const PAGE_PREFIX: &str = "alarm-sheet/";
/// Where release 0.6.1 kept the alarms that it had told before their close.
const OLD_TOLD_KEY: &str = "triage-urgent";
/// So many sheets of an earlier release are stored at a time.
const ADOPTED_AT_ONCE: usize = 200;
/// Other decisions wait while so much is uncommitted.
pub const UNSAVED_BYTES_MAX: usize = 128 << 10;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Head {
    /// Counts the coordinators that have kept the ledger.
    term: u64,
    /// The ledger has all the entries of the slices up to this one.
    finished: Slice,
    /// For each shard, the last slice of which all rows have been decided. One that is missing is at `finished`.
    cursors: Vec<Slice>,
}

impl Head {
    fn cursor(&self, shard: usize) -> Slice {
        self.cursors.get(shard).map_or(self.finished, |it| self.finished.max(*it))
    }
}

/// A stored row that has alarms which count.
pub struct Found {
    pub vehicle: Vehicle,
    pub row: AlarmRow,
    pub heeded: Alarms,
    pub sender: Option<u32>,
    id: RowId,
}

impl Found {
    /// `copies` is how many rows just like it precede it on its shard.
    pub fn new(
        settings: &Settings,
        (shard, copies): (usize, usize),
        (vehicle, row): (Vehicle, AlarmRow),
        heeded: Alarms,
    ) -> Self {
        let hash = xxh3_64(&store::to_bytes(&(row, copies)));
        let id = RowId { shard, slice: row.slice(settings), hash };
        Self { vehicle, row, heeded, sender: None, id }
    }
}

/// One vehicle's record.
#[derive(Default, Serialize, Deserialize)]
struct Page {
    /// Where cluster version 5 listed the vehicle's [`Decided`] rows. A takeover empties it.
    taken: Vec<RowId>,
    sheet: Sheet,
    /// That of the last row which raised its alert. Later changes of the alert take its turn at webhooks.
    sender: Option<u32>,
    #[serde(skip)]
    bytes: usize,
}

/// What has been decided since the last commit.
#[derive(Default)]
pub struct Batch {
    head: Head,
    pages: BTreeMap<Vehicle, RecordChange>,
    entries: Vec<LedgerEntry>,
    rows: Vec<RecordChange>,
    bytes: usize,
}

pub struct Book {
    settings: Settings,
    head: Head,
    pages: BTreeMap<Vehicle, Page>,
    /// The size of all the pages' records.
    bytes: usize,
    decided: Decided,
    unsaved: Batch,
}

fn key(vehicle: &str) -> String {
    format!("{PAGE_PREFIX}{vehicle}")
}

/// The head of a cluster that has none. It begins where triage is, and with the alarms that triage knows.
async fn begin(service: &dyn Service) -> Result<Head> {
    let Some(machine) = checkpoint::peek(service).await? else {
        let finished = crate::triage::first_cursor(&service.status().await?, None);
        return Ok(Head { finished, ..Head::default() });
    };
    let sheets = machine.alarm_sheets(&service.charter()?.settings).into_iter();
    // A deposed coordinator must not put these over what its successor has decided.
    let adopt = |(vehicle, sheet): (Vehicle, Sheet)| {
        store::put(key(&vehicle), &Page { sheet, ..Page::default() })
    };
    let has_no_head = RecordChange { if_version: Some(0), ..store::remove(HEAD_KEY) };
    for pages in Vec::from_iter(sheets.map(adopt)).chunks(ADOPTED_AT_ONCE) {
        service.change_records([pages, std::slice::from_ref(&has_no_head)].concat()).await?;
    }
    service.change_records(vec![store::remove(OLD_TOLD_KEY)]).await?;
    Ok(Head { finished: machine.slice(), ..Head::default() })
}

/// The slice of each open alert's latest entry, by its vehicle.
pub async fn open_alerts(service: &dyn Service) -> Result<BTreeMap<Vehicle, Slice>> {
    let pages = store::all::<Page>(service, PAGE_PREFIX).await?.into_iter();
    Ok(pages.filter_map(|it| Some((it.name.into(), it.value.sheet.open()?.slice))).collect())
}

impl Book {
    /// Shuts out any earlier coordinator. Also gives the version of the head.
    pub async fn take_over(service: &dyn Service) -> Result<(Self, u64)> {
        let (version, mut head) = match store::get::<Head>(service, HEAD_KEY).await? {
            Some(stored) => (stored.version, stored.value),
            None => (0, begin(service).await?),
        };
        head.term += 1;
        service.change_records(vec![store::swap(HEAD_KEY, version, &head)]).await?;
        let (version, records, decided) = tokio::try_join!(
            version_of(service, &head),
            store::raw(service, PAGE_PREFIX),
            Decided::load(service)
        )?;
        let read = |(key, value): (String, bytes::Bytes)| {
            let unreadable = || format!("this version cannot read the record {key}");
            let page: Page =
                store::from_bytes(&value).ok_or_else(|| ServiceError::Unavailable(unreadable()))?;
            let bytes = key.len() + value.len();
            Result::Ok((Vehicle::from(&key[PAGE_PREFIX.len()..]), Page { bytes, ..page }))
        };
        let pages = records.into_iter().map(read).collect::<Result<BTreeMap<_, _>>>()?;
        let (settings, bytes) =
            (service.charter()?.settings, pages.values().map(|it| it.bytes).sum());
        let mut book = Self { settings, head, pages, bytes, decided, unsaved: Batch::default() };
        let version = book.move_rows_from_pages(service, version).await?;
        Ok((book, version))
    }

    /// Gives the head's version afterwards. What is left uncommitted is in the pages' records still.
    async fn move_rows_from_pages(
        &mut self,
        service: &dyn Service,
        mut version: u64,
    ) -> Result<u64> {
        let is_live = |id: &RowId| id.slice > self.cursor(id.shard);
        let listed = self.pages.iter().filter(|it| it.1.taken.iter().any(is_live));
        for vehicle in Vec::from_iter(listed.map(|it| it.0.clone())) {
            let mut page = self.pages.remove(&vehicle).expect("it was just listed");
            for id in std::mem::take(&mut page.taken) {
                self.decided.insert(&vehicle, &id);
                if self.unsaved_bytes() >= UNSAVED_BYTES_MAX {
                    version = self.take_batch().commit(service, version, || ()).await?;
                }
            }
            self.store(vehicle, page, Vec::new());
        }
        self.pages.values_mut().for_each(|it| it.taken = Vec::new());
        Ok(version)
    }

    pub fn finished(&self) -> Slice {
        self.head.finished
    }

    /// Call it once the alerts that end by then have been ended.
    pub fn finish(&mut self, slice: Slice) {
        self.head.finished = self.head.finished.max(slice);
    }

    pub fn cursor(&self, shard: usize) -> Slice {
        self.head.cursor(shard)
    }

    /// Call it once all the shard's rows up to there have been decided.
    pub fn move_cursor(&mut self, shard: usize, through: Slice) {
        let cursors = &mut self.head.cursors;
        cursors.resize(cursors.len().max(shard + 1), self.head.finished);
        cursors[shard] = cursors[shard].max(through);
    }

    pub fn sheet(&self, vehicle: &str) -> Option<&Sheet> {
        self.pages.get(vehicle).map(|it| &it.sheet)
    }

    pub fn sheets(&self) -> impl Iterator<Item = (&Vehicle, &Sheet)> {
        self.pages.iter().map(|(vehicle, page)| (vehicle, &page.sheet))
    }

    pub fn is_decided(&self, found: &Found) -> bool {
        found.id.slice <= self.cursor(found.id.shard)
            || self.decided.contains(&found.vehicle, &found.id)
    }

    /// Whether [`Self::decide`] needs the positions of the row's vehicle.
    pub fn needs_track(&self, Found { vehicle, row, heeded, .. }: &Found) -> bool {
        self.sheet(vehicle).unwrap_or(&Sheet::default()).needs_track(&self.settings, row, *heeded)
    }

    /// Decides a row, unless that has been done.
    pub fn decide(&mut self, rules: &dyn Rules, found: &Found, track: &[Fix]) {
        if self.is_decided(found) {
            return;
        }
        let mut page = self.pages.remove(&found.vehicle).unwrap_or_default();
        self.decided.insert(&found.vehicle, &found.id);
        let row = (&found.vehicle, &found.row);
        let mut entries = page.sheet.hear(self.terms(rules), row, found.heeded, track);
        entries.iter_mut().for_each(|it| it.sender = found.sender);
        if entries.iter().any(|it| matches!(it.news, AlarmNews::Raised(..))) {
            page.sender = found.sender;
        }
        self.store(found.vehicle.clone(), page, entries);
    }

    /// Has a vehicle's sheet make an entry that is of no row, if it has one to make.
    pub fn amend(
        &mut self,
        rules: &dyn Rules,
        vehicle: &Vehicle,
        make: impl FnOnce(&mut Sheet, Terms) -> Option<AlarmEntry>,
    ) {
        let Some(mut page) = self.pages.remove(vehicle) else { return };
        match make(&mut page.sheet, self.terms(rules)) {
            Some(entry) => {
                let entry = AlarmEntry { sender: page.sender, ..entry };
                self.store(vehicle.clone(), page, vec![entry]);
            }
            None => _ = self.pages.insert(vehicle.clone(), page),
        }
    }

    fn terms<'a>(&'a self, rules: &'a dyn Rules) -> Terms<'a> {
        Terms { settings: &self.settings, rules, open_from: self.head.finished + 1 }
    }

    fn store(&mut self, vehicle: Vehicle, mut page: Page, entries: Vec<AlarmEntry>) {
        let change = store::put(key(&vehicle), &page);
        self.bytes -= page.bytes;
        if self.unsaved.pages.get(&vehicle).is_some_and(|it| it.value.is_some()) {
            self.unsaved.bytes -= page.bytes;
        }
        page.bytes = change.key.len() + change.value.as_ref().map_or(0, |it| it.len());
        self.bytes += page.bytes;
        self.unsaved.bytes += page.bytes;
        for entry in entries {
            let entry = ledger::entry(hour_of(&self.settings, entry.slice), String::new(), &entry);
            self.unsaved.bytes += entry.value.len();
            self.unsaved.entries.push(entry);
        }
        self.unsaved.pages.insert(vehicle.clone(), change);
        self.pages.insert(vehicle, page);
    }

    /// The vehicles that must be forgotten for the rest to fit in so many bytes. Those without an open
    /// alert go first, and of each kind those that have been quiet for longest.
    pub fn excess(&self, bytes_max: usize) -> Vec<Vehicle> {
        let Some(mut excess) = self.bytes.checked_sub(bytes_max) else { return Vec::new() };
        let mut pages = Vec::from_iter(&self.pages);
        pages.sort_by_key(|(_, it)| (it.sheet.open().is_some(), it.sheet.slice()));
        let is_needed = |(_, page): &(_, &Page)| {
            let is_needed = excess > 0;
            excess = excess.saturating_sub(page.bytes);
            is_needed
        };
        pages.into_iter().take_while(is_needed).map(|it| it.0.clone()).collect()
    }

    pub fn forget(&mut self, vehicle: &Vehicle) {
        let Some(page) = self.pages.remove(vehicle) else { return };
        assert!(page.sheet.open().is_none(), "an alert ends before its vehicle is forgotten");
        let change = store::remove(key(vehicle));
        self.bytes -= page.bytes;
        self.unsaved.bytes += change.key.len();
        self.unsaved.pages.insert(vehicle.clone(), change);
    }

    pub fn unsaved_bytes(&self) -> usize {
        self.unsaved.bytes + self.decided.unsaved_bytes()
    }

    /// What is to be committed, if anybody waits for it. A cursor alone can wait: its rows are only read again.
    pub fn take_unsaved(&mut self, committed: Slice) -> Option<Batch> {
        let is_due = !self.unsaved.pages.is_empty() || self.head.finished > committed;
        is_due.then(|| self.take_batch())
    }

    fn take_batch(&mut self) -> Batch {
        let rows = self.decided.take_unsaved(|shard| self.head.cursor(shard));
        Batch { head: self.head.clone(), rows, ..std::mem::take(&mut self.unsaved) }
    }
}

impl Batch {
    pub fn finished(&self) -> Slice {
        self.head.finished
    }

    /// Commits it, calls `committed`, and gives the head's next version. After a failure, take over again.
    pub async fn commit(
        self,
        service: &dyn Service,
        version: u64,
        committed: impl FnOnce(),
    ) -> Result<u64> {
        let Self { head, pages, entries, rows, .. } = self;
        let changes = pages
            .into_values()
            .chain(rows)
            .chain([store::swap(HEAD_KEY, version, &head)])
            .collect();
        service.append(changes, Append { ledger: Ledger::Alarms, if_last: None, entries }).await?;
        committed();
        version_of(service, &head).await
    }
}

/// The store does not say which version it gave, and a successor may have written since.
async fn version_of(service: &dyn Service, head: &Head) -> Result<u64> {
    let stored = store::get::<Head>(service, HEAD_KEY).await?.filter(|it| it.value == *head);
    let deposed = || ServiceError::Unavailable("another node has taken over the alarms".into());
    stored.map(|it| it.version).ok_or_else(deposed)
}

#[cfg(test)]
mod tests {
    use convoy_simulation::cluster::Cluster;
    use convoy_simulation::runner;

    use super::*;

    #[test]
    fn rows_that_an_earlier_release_listed_in_its_pages_stay_decided() {
        runner::run_all(0..1, async |seed| {
            let cluster = Cluster::found(seed, 3).await;
            let node = cluster.node(0).unwrap();
            let slice = Book::take_over(&*node).await.unwrap().0.finished() + 1;
            let id = |number: u64| RowId { shard: 0, slice, hash: xxh3_64(&number.to_le_bytes()) };
            // Together they are more than one commit holds.
            let vehicles = ["a", "b", "c"];
            for vehicle in vehicles {
                let page = Page { taken: (0..200_000).map(id).collect(), ..Page::default() };
                node.change_records(vec![store::put(key(vehicle), &page)]).await.unwrap();
            }
            for _ in 0..2 {
                let (book, _) = Book::take_over(&*node).await.unwrap();
                for vehicle in vehicles {
                    assert!((0..200_000).all(|it| book.decided.contains(vehicle, &id(it))));
                    assert!(!book.decided.contains(vehicle, &id(200_000)));
                }
                assert!(book.bytes < 1_000);
            }
        });
    }
}
