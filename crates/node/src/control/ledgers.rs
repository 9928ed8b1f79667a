//! The control log's [ledgers](convoy_service::Ledger).
//!
//! New entries are held in memory. Whenever the alerts are filed, they move to a file too, which
//! expires with that file of alerts. The checkpoint keeps only which hours each file has entries
//! for: about 30 bytes a file, however many entries there are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_service::{Append, Hour, Ledger, LedgerEntry, LedgerPage, LedgerQuery, ServiceError};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::Command;
use super::ControlNode;
use super::records::{ChangeRecords, OWN_BYTES_MAX, Records, STORE_BYTES_MAX};
use crate::codec::{decode_stored, encode};
use crate::history::read::read_file;
use crate::rpc::{Call, Result, unavailable};
use crate::topology::CONTROL;

/// The first byte of a file.
const FILE_VERSION: u8 = 1;
/// The most that a person's change holds, of records and of entries. The cluster's own writes have any
/// size, since it would repeat a refused one for ever. The log takes a long one in chunks.
const CHANGE_BYTES_MAX: usize = 4 << 20;
/// The room for the service's actions between two filings.
const OPEN_BYTES_MAX: usize = 64 << 20;
/// The second half of that is kept for people's decisions, which are no larger than this.
const DECISION_BYTES_MAX: usize = 16 << 10;
/// Tenants' actions have this much besides. Each tenant may fill one part of what is free, so that
/// some is always left for the next.
const TENANTS_BYTES_MAX: usize = 32 << 20;
const TENANTS_PARTS: usize = 8;
/// The room of each of triage's ledgers. Alerts wait for their entries, so those of inputs have room
/// for all the rules after `INPUTS_BYTES_MAX` has stopped further ones.
const TRIAGE_BYTES_MAX: usize = 512 << 20;
const INPUTS_BYTES_MAX: usize = 128 << 20;
/// A page ends after so many files, or with the one that takes it past so many bytes.
const PAGE_FILES: usize = 64;
const PAGE_BYTES: usize = 4 << 20;
/// It also ends in time for its caller, since the files may be in a slow store.
const PAGE_TIME: Duration = Duration::from_secs(1);
/// Where releases before 0.4.0 kept their actions, each under its number.
const OLD_ACTIONS: &str = "action/";

type Run = Arc<Vec<LedgerEntry>>;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Book {
    expired: u64,
    /// Each file's last number, and the latest slice published when it was written.
    files: VecDeque<(u64, Slice)>,
    /// A file's last number with each hour that it has.
    hours: VecDeque<(u64, Option<Hour>)>,
    /// The entries after the last file, as they were appended.
    open: Vec<Run>,
    open_bytes: usize,
    last: u64,
    /// Each tenant's part of `open_bytes`. A checkpoint has no open entries of theirs.
    #[serde(skip)]
    tenants_bytes: BTreeMap<String, usize>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledgers(BTreeMap<Ledger, Book>);

/// It ends in the slice at which it was filed, by which history finds it and lets it expire.
fn file_name(ledger: Ledger, (last, filed): (u64, Slice)) -> String {
    let name = match ledger {
        Ledger::Actions => "actions",
        Ledger::Assessments => "assessments",
        Ledger::Meetings => "meetings",
        Ledger::Inputs => "inputs",
        Ledger::Alarms => "alarms",
    };
    format!("ledger-{name}-{last}-{filed}")
}

fn bytes_of(entries: &[LedgerEntry]) -> usize {
    entries.iter().map(|entry| entry.key.len() + entry.value.len()).sum()
}

fn waits_for_filing() -> ServiceError {
    ServiceError::Overloaded("the log waits for a slice to be filed".into())
}

/// The key that names a tenant as the author of an append.
fn tenant_of(entries: &[LedgerEntry]) -> Option<&String> {
    entries.first().map(|it| &it.key).filter(|it| it.starts_with(LedgerEntry::BY_TENANT))
}

impl Book {
    fn push(&mut self, entries: Vec<LedgerEntry>) {
        self.last += entries.len() as u64;
        self.open_bytes += bytes_of(&entries);
        if let Some(tenant) = tenant_of(&entries) {
            *self.tenants_bytes.entry(tenant.clone()).or_default() += bytes_of(&entries);
        }
        self.open.extend((!entries.is_empty()).then(|| Arc::new(entries)));
    }

    /// The numbers that belong in the file which ends at `last`.
    fn numbers_through(&self, last: u64) -> RangeInclusive<u64> {
        let before = self.files.partition_point(|file| file.0 < last).checked_sub(1);
        before.map_or(self.expired, |place| self.files[place].0) + 1..=last
    }

    /// The files that may hold what is asked for, each by its last number.
    fn files_for(&self, query: &LedgerQuery) -> impl Iterator<Item = (u64, Slice)> {
        let later = self.hours.range(self.hours.partition_point(|it| it.0 <= query.after)..);
        let mut previous = 0;
        (later.filter(|(_, hour)| query.wants_hour(*hour)).map(|(last, _)| *last))
            .filter(move |&last| std::mem::replace(&mut previous, last) != last)
            .map(|last| self.files[self.files.partition_point(|file| file.0 < last)])
            .filter(|(_, filed)| *filed >= query.filed_from)
    }
}

impl Ledgers {
    /// Puts off an append that would take the room of others. The leader asks before it logs one.
    fn admit(&self, AppendEntries(changes, append): &AppendEntries) -> convoy_service::Result<()> {
        self.admit_beside(changes.bytes(), append)
    }

    /// The same, for an append that comes with so many bytes of records.
    pub(super) fn admit_beside(&self, bytes: usize, append: &Append) -> convoy_service::Result<()> {
        let Some(book) = self.0.get(&append.ledger) else { return Ok(()) };
        let tenants_bytes: usize = book.tenants_bytes.values().sum();
        let inputs_bytes = self.0.get(&Ledger::Inputs).map_or(0, |it| it.open_bytes);
        let has_room = if append.ledger != Ledger::Actions {
            book.open_bytes <= TRIAGE_BYTES_MAX
        } else if append.entries.iter().all(|it| it.key == LedgerEntry::REVOCATION) {
            true
        } else if bytes > DECISION_BYTES_MAX && inputs_bytes > INPUTS_BYTES_MAX {
            false
        } else if let Some(tenant) = tenant_of(&append.entries) {
            let share = TENANTS_BYTES_MAX.saturating_sub(tenants_bytes) / TENANTS_PARTS;
            if book.tenants_bytes.get(tenant).unwrap_or(&0) >= &share {
                let why = "this tenant has made too many changes in the last minutes";
                return Err(ServiceError::Overloaded(why.into()));
            }
            true
        } else {
            let is_bulk = bytes_of(&append.entries) > DECISION_BYTES_MAX;
            book.open_bytes - tenants_bytes <= OPEN_BYTES_MAX / if is_bulk { 2 } else { 1 }
        };
        has_room.then_some(()).ok_or_else(waits_for_filing)
    }

    /// Appends entries whose change has been made.
    pub(super) fn push(&mut self, append: Append) {
        self.0.entry(append.ledger).or_default().push(append.entries);
    }

    /// Makes the changes and appends the entries, or neither.
    pub fn change(
        &mut self,
        records: &mut Records,
        changes: ChangeRecords,
        append: Option<Append>,
    ) -> convoy_service::Result<()> {
        let Some(append) = append else { return records.change_within(changes, OWN_BYTES_MAX) };
        let bytes_max = match append.ledger {
            Ledger::Actions => STORE_BYTES_MAX,
            // No other record may keep an SOS out, and the ledger's keeper bounds its own.
            Ledger::Alarms => 2 * OWN_BYTES_MAX,
            _ => OWN_BYTES_MAX,
        };
        self.append_within(records, AppendEntries(changes, append), [usize::MAX, bytes_max])
    }

    /// The same, within the limits of the entries that releases up to 0.6.0 have logged.
    pub fn append(
        &mut self,
        records: &mut Records,
        entries: AppendEntries,
    ) -> convoy_service::Result<()> {
        self.append_within(records, entries, [OPEN_BYTES_MAX, STORE_BYTES_MAX])
    }

    fn append_within(
        &mut self,
        records: &mut Records,
        AppendEntries(changes, append): AppendEntries,
        [open_bytes_max, records_bytes_max]: [usize; 2],
    ) -> convoy_service::Result<()> {
        let book = self.0.entry(append.ledger).or_default();
        if records.has_made(&changes) {
            return Ok(());
        }
        if append.if_last.is_some_and(|last| last != book.last) {
            return Err(ServiceError::Rejected("the log has grown meanwhile".into()));
        }
        if book.open_bytes > open_bytes_max {
            return Err(waits_for_filing());
        }
        records.change_within(changes, records_bytes_max)?;
        book.push(append.entries);
        Ok(())
    }

    /// Copies in the actions that an older release has put in the records, under their numbers.
    pub fn adopt_old_actions(&mut self, records: &Records) {
        let book = self.0.entry(Ledger::Actions).or_default();
        let (known, after) = (book.last, format!("{OLD_ACTIONS}{:020}", book.last));
        for record in records.under(OLD_ACTIONS, Some(after)) {
            let Ok(number) = record.key[OLD_ACTIONS.len()..].parse::<u64>() else { continue };
            if book.last == 0 {
                (book.expired, book.last) = (number - 1, number - 1);
            }
            book.push(vec![LedgerEntry { hour: None, key: String::new(), value: record.value }]);
        }
        if book.last > known {
            self.drop_deleted_actions(records);
        }
    }

    /// Forgets the actions that an older release has deleted as it added one, as a copy does that
    /// starts from a later checkpoint of that release.
    fn drop_deleted_actions(&mut self, records: &Records) {
        let first = records.under(OLD_ACTIONS, None).next();
        let first = first.and_then(|record| record.key[OLD_ACTIONS.len()..].parse::<u64>().ok());
        let (Some(first), Some(book)) = (first, self.0.get_mut(&Ledger::Actions)) else { return };
        let is_old = |run: &&Run| run.len() == 1 && run[0].hour.is_none();
        let deleted = first.saturating_sub(book.expired + 1) as usize;
        let count = book.open.iter().take(deleted).take_while(is_old).count();
        if book.files.is_empty() {
            book.open_bytes -= book.open.drain(..count).map(|run| bytes_of(&run)).sum::<usize>();
            book.expired += count as u64;
        }
    }

    /// Moves the new entries to files. Returns those, and the names of the files that have expired.
    pub fn file_away(
        &mut self,
        published: Slice,
        retained_from: Slice,
    ) -> (Vec<(String, Vec<u8>)>, Vec<String>) {
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        for (&ledger, book) in &mut self.0 {
            while let Some((last, filed)) = book.files.pop_front_if(|(_, at)| *at < retained_from) {
                book.expired = last;
                removed.push(file_name(ledger, (last, filed)));
            }
            book.hours.drain(..book.hours.partition_point(|it| it.0 <= book.expired));
            let open = std::mem::take(&mut book.open);
            let entries: Vec<&LedgerEntry> = open.iter().flat_map(|run| run.iter()).collect();
            if !entries.is_empty() {
                let hours = BTreeSet::from_iter(entries.iter().map(|entry| entry.hour));
                book.hours.extend(hours.into_iter().map(|hour| (book.last, hour)));
                book.files.push_back((book.last, published));
                book.open_bytes = 0;
                book.tenants_bytes.clear();
                added.push((
                    file_name(ledger, (book.last, published)),
                    encode(&(FILE_VERSION, entries)),
                ));
            }
        }
        (added, removed)
    }
}

#[derive(Serialize, Deserialize)]
pub struct AppendEntries(ChangeRecords, Append);

impl AppendEntries {
    pub fn new(changes: ChangeRecords, append: Append) -> convoy_service::Result<Self> {
        let bytes = changes.bytes().max(bytes_of(&append.entries));
        if append.ledger == Ledger::Actions && bytes > CHANGE_BYTES_MAX {
            let limit = CHANGE_BYTES_MAX >> 20;
            return Err(ServiceError::Rejected(format!("one change holds at most {limit} MiB")));
        }
        Ok(Self(changes, append))
    }

    pub fn payload_bytes(&self) -> usize {
        self.0.payload_bytes() + bytes_of(&self.1.entries)
    }
}

impl Call for AppendEntries {
    type Reply = ();

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<()> {
        let control = node.leading()?;
        let is_new = control.machine.state.lock().records.is_new(&self.0)?;
        if is_new {
            control.machine.state.lock().ledgers.admit(&self)?;
        }
        let recording = super::revocations::write_down(node, &control, &self.0.changes)?;
        let command = Command::Change(self.0, Some(self.1));
        let change = async { if is_new { control.propose(&command, &[]).await } else { Ok(()) } };
        super::revocations::after_journal(node, recording, change).await
    }
}

/// Adds to a page what it wants of a run of entries that ends at `last`. Returns whether it is full.
fn fill(page: &mut LedgerPage, query: &LedgerQuery, last: u64, run: &[&LedgerEntry]) -> bool {
    let mut bytes: usize = page.entries.iter().map(|(_, entry)| entry.value.len()).sum();
    for (number, &entry) in (last + 1 - run.len() as u64..).zip(run) {
        if number > query.after.max(page.through) && query.wants(entry) {
            bytes += entry.value.len();
            page.entries.push((number, entry.clone()));
            if page.entries.len() >= query.limit || bytes > PAGE_BYTES {
                page.through = number;
                return true;
            }
        }
    }
    page.through = last;
    false
}

#[derive(Serialize, Deserialize)]
pub struct ReadLedger(pub LedgerQuery);

impl Call for ReadLedger {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = LedgerPage;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<LedgerPage> {
        let (control, query) = (node.leading()?, Arc::new(self.0));
        control.replica.read_barrier().await?;
        let (mut page, files, open) = {
            let state = control.machine.state.lock();
            let Some(book) = state.ledgers.0.get(&query.ledger) else {
                return Ok(LedgerPage::default());
            };
            let gone = book.files.iter().take_while(|it| Some(it.1) < state.alerts.gone_before);
            let expired = gone.last().map_or(book.expired, |(last, _)| *last);
            let page = LedgerPage { expired, last: book.last, ..Default::default() };
            let files = book.files_for(&query).filter(|(last, _)| *last > expired).take(PAGE_FILES);
            let files =
                files.map(|file| (file_name(query.ledger, file), book.numbers_through(file.0)));
            (page, Vec::from_iter(files), book.open.clone())
        };
        let deadline = Instant::now() + PAGE_TIME;
        for (place, (name, numbers)) in files.iter().enumerate() {
            let read = read_file(&node.histories, CONTROL, name);
            // If a later file fails, the page that begins with it will say so.
            let file = match place {
                0 => read.await?,
                _ => match timeout_at(deadline, read).await {
                    Ok(Ok(file)) => file,
                    _ => return Ok(page),
                },
            };
            // Release 0.4.0 could leave a file that begins before its place.
            page.through = numbers.start() - 1;
            let last = *numbers.end();
            let query = query.clone();
            let read = move || {
                let entries: Vec<LedgerEntry> = decode_stored(FILE_VERSION, &file)?;
                let is_full = fill(&mut page, &query, last, &Vec::from_iter(&entries));
                std::io::Result::Ok((page, is_full))
            };
            let is_full;
            (page, is_full) = node.env.background.run(read).await.map_err(unavailable)?;
            if is_full {
                return Ok(page);
            }
        }
        if files.len() < PAGE_FILES {
            let last = page.last;
            fill(&mut page, &query, last, &Vec::from_iter(open.iter().flat_map(|it| it.iter())));
        }
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use convoy_service::RecordChange;

    use super::*;
    use crate::control::State;
    use crate::control::retention::Tally;

    fn entries(hour: Hour, count: usize) -> Vec<LedgerEntry> {
        vec![LedgerEntry { hour: Some(hour), key: "1-a".into(), value: vec![1; 80].into() }; count]
    }

    fn request(token: u64, if_last: Option<u64>) -> AppendEntries {
        let append = Append { ledger: Ledger::Actions, if_last, entries: entries(1, 2) };
        AppendEntries(ChangeRecords::numbered(token, Vec::new()), append)
    }

    #[test]
    fn an_append_is_made_once_and_only_where_its_author_expects() {
        let (mut ledgers, mut records) = (Ledgers::default(), Records::default());
        assert_eq!(ledgers.append(&mut records, request(1, Some(0))), Ok(()));
        assert_eq!(ledgers.append(&mut records, request(1, Some(0))), Ok(()));
        assert!(ledgers.append(&mut records, request(2, Some(0))).is_err());
        assert_eq!(ledgers.append(&mut records, request(3, None)), Ok(()));
        assert_eq!(ledgers.0[&Ledger::Actions].last, 4);
    }

    #[test]
    fn a_flood_of_notes_leaves_room_for_an_acknowledgement() {
        let (mut ledgers, mut records) = (Ledgers::default(), Records::default());
        for token in 2..100 {
            let mut flood = request(token, None);
            flood.1.entries = entries(1, 10_000);
            if ledgers.admit(&flood).is_ok() {
                _ = ledgers.append(&mut records, flood);
            }
        }
        assert_eq!(ledgers.admit(&request(1, None)), Ok(()));
        assert_eq!(ledgers.append(&mut records, request(1, None)), Ok(()));
    }

    /// A leader and its log.
    #[derive(Default)]
    struct Log(Ledgers, Records, u64);

    impl Log {
        /// Whether it takes an entry and a record, each of a key and so many bytes.
        fn takes(&mut self, ledger: Ledger, entry: (&str, usize), record: (&str, usize)) -> bool {
            static ZEROS: [u8; 1 << 20] = [0; 1 << 20];
            let [value, stored] = [entry.1, record.1].map(|it| Bytes::from_static(&ZEROS[..it]));
            let entries = vec![LedgerEntry { hour: Some(1), key: entry.0.into(), value }];
            let change =
                RecordChange { key: record.0.into(), if_version: None, value: Some(stored) };
            self.2 += 1;
            let changes = ChangeRecords::numbered(self.2, vec![change]);
            let call = AppendEntries(changes, Append { ledger, if_last: None, entries });
            self.0.admit(&call).is_ok() && self.0.change(&mut self.1, call.0, Some(call.1)).is_ok()
        }

        /// How many actions of 10 KB it takes.
        fn flood(&mut self, key: &str) -> usize {
            (0..10_000).take_while(|_| self.takes(Ledger::Actions, (key, 10_000), ("", 0))).count()
        }
    }

    #[test]
    fn busy_tenants_leave_room_for_others_and_nothing_keeps_out_a_revocation() {
        let mut log = Log::default();
        for tenant in 0..20 {
            assert!((30..500).contains(&log.flood(&format!("tenant/{tenant}"))));
        }
        assert_eq!(log.flood(""), Log::default().flood(""));
        assert!(log.takes(Ledger::Actions, (LedgerEntry::REVOCATION, 100), ("", 0)));
        log.0.file_away(1, 0);
        assert!(log.flood("tenant/0") > 300);
    }

    #[test]
    fn settings_are_refused_before_they_take_the_room_of_triage() {
        let mut log = Log::default();
        let mut fill = |it: &u32| log.takes(Ledger::Actions, ("", 1), (&it.to_string(), 1 << 20));
        assert_eq!((0..200).take_while(&mut fill).count(), 127);
        for part in 0..200 {
            assert!(log.takes(Ledger::Inputs, ("", 1 << 20), (&format!("part/{part}"), 100_000)));
        }
        assert!(!log.takes(Ledger::Actions, ("", 1), ("0", 1 << 20)));
        assert!(log.takes(Ledger::Actions, ("", 1), ("0", 0)));
    }

    #[test]
    fn a_year_of_files_keeps_the_checkpoint_small_and_expires_with_the_alerts() {
        const FILES: i64 = 365 * 24 * 20;
        let (mut ledgers, first_hour) = (Ledgers::default(), 500_000);
        for file in 0..FILES {
            let book = ledgers.0.entry(Ledger::Actions).or_default();
            book.last += 448;
            book.push([0, 1].map(|ago| entries(first_hour + file / 20 - ago, 1)).concat());
            assert_eq!(ledgers.file_away(180_000_000 + 18 * file, 0).0.len(), 1);
        }
        assert!(encode(&ledgers).len() < 30 * FILES as usize);
        let all = LedgerQuery::after(Ledger::Actions, 0);
        let hour = LedgerQuery { hours: first_hour + 7..=first_hour + 7, ..all.clone() };
        assert_eq!(ledgers.0[&Ledger::Actions].files_for(&hour).count(), 40);
        let recent = LedgerQuery { filed_from: 180_000_000 + 18 * 178, ..hour };
        assert_eq!(ledgers.0[&Ledger::Actions].files_for(&recent).count(), 2);

        let (_, removed) = ledgers.file_away(0, 180_000_000 + 18 + 1);
        assert_eq!(removed, ["ledger-actions-450-180000000", "ledger-actions-900-180000018"]);
        assert_eq!(ledgers.0[&Ledger::Actions].files_for(&all).next().unwrap().0, 1350);
    }

    /// Release 0.3.0 logs actions, deletes the older ones, and takes a checkpoint in between.
    #[test]
    fn copies_file_the_same_actions_whichever_old_checkpoint_they_start_from() {
        let act = |number: u64| {
            let change = |number: u64, value| RecordChange {
                key: format!("action/{number:020}"),
                if_version: None,
                value,
            };
            let changes =
                vec![change(number, Some("x".into())), change(number.saturating_sub(5), None)];
            ChangeRecords::numbered(number, changes)
        };
        let file_after_start_at = |start| {
            let mut records = Records::default();
            (1..=start).for_each(|number| records.change(act(number)).unwrap());
            let mut state =
                State::without_ledgers(<_>::default(), <_>::default(), records, <_>::default());
            (start + 1..=8).for_each(|number| state.change_records(act(number)).unwrap());
            let mut files = if start <= 8 { state.file_ledgers().0 } else { Vec::new() };
            state.change_records(act(9)).unwrap();
            state.uptime.add(Tally { ran_ms: 0, now_ms: 0, is_confirmed: false }, 0);
            state.append(request(10, None)).unwrap();
            files.extend(state.file_ledgers().0);
            (files, encode(&state.ledgers))
        };
        assert_eq!(file_after_start_at(2), file_after_start_at(9));
    }

    #[test]
    fn the_actions_of_an_older_release_keep_their_numbers() {
        let (mut ledgers, mut records) = (Ledgers::default(), Records::default());
        for number in 70_001..70_004 {
            let key = format!("action/{number:020}");
            let change = RecordChange { key, if_version: None, value: Some("x".into()) };
            records.change(ChangeRecords::numbered(number, vec![change])).unwrap();
            ledgers.adopt_old_actions(&records);
        }
        let book = &ledgers.0[&Ledger::Actions];
        assert_eq!((book.expired, book.last, book.open.len()), (70_000, 70_003, 3));
    }
}
