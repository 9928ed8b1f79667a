//! The coordinator's task that fills the ledger. It needs the control log and a row's own shard, and no slice.
//!
//! Each shard is read by itself, so one that has no leader delays no other. The bell has its latest rows
//! read at once, and each seal has all the slice's read, in case a ring was lost. Rows with an SOS
//! have reads of their own, and more room in a commit, so that other alarms do not hold them up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Alarms, Fix, Millis, Settings, Slice, Vehicle};
use convoy_service::{AlarmQuery, AlarmRows, Result, Service, ServiceError, WantedAlarms};
use convoy_triage::Assessment;
use convoy_triage::ledger::{AlarmRow, Sheet, heeded};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::book::{Book, Found, UNSAVED_BYTES_MAX};
use super::places::Places;
use crate::Dispatch;
use crate::rules::Rules;

const RETRY_GAP: Duration = Duration::from_millis(100);
/// Between two reads of one shard on the bell, each of which makes it store its backlog.
const READS_GAP: Duration = Duration::from_millis(200);
/// The rows of so many reads of one shard may be waiting for their places.
const READS_IN_HAND: usize = 8;
/// How soon a shard that has been added is read.
const SHARDS_GAP: Duration = Duration::from_secs(1);
/// So many rows or sheets are taken between two looks at other tasks.
const STEP: usize = 64;
/// An SOS has more room in a commit than other decisions.
const SOS_BYTES_MAX: usize = 4 * UNSAVED_BYTES_MAX;
/// The sheets' records take no more, which is enough for about 100,000 open alerts.
const SHEETS_BYTES_MAX: usize = 32 << 20;
/// So many places are sought at once, after their presses have been entered.
const SEARCHES_MAX: usize = 4;
/// After a search has failed.
const SEARCH_GAP: Duration = Duration::from_secs(1);

/// The vehicles whose rows are to be read on one shard. `None` is all of them.
type Rung = Option<BTreeSet<Vehicle>>;

struct Keeper<'a> {
    dispatch: &'a Dispatch,
    service: &'a dyn Service,
    settings: Settings,
    book: Mutex<Book>,
    places: Places<'a>,
    /// By shard, and by whether it is for an SOS.
    rung: watch::Sender<BTreeMap<(usize, bool), Rung>>,
    /// The vehicles whose latest presses may have better places than they were entered with.
    unplaced: watch::Sender<VecDeque<Vehicle>>,
    changed: Notify,
    committing: Notify,
    swept: Notify,
}

/// Run by the coordinator.
pub async fn run(dispatch: &Dispatch) {
    loop {
        let Err(error) = keep(dispatch).await;
        tracing::debug!(%error, "the ledger of alarms goes back to what it has committed");
        sleep(RETRY_GAP).await;
    }
}

async fn keep(dispatch: &Dispatch) -> Result<Infallible> {
    let service = &*dispatch.service;
    dispatch.alarms.finished.send_replace(Slice::MIN);
    let (era, settings) = (service.era(), service.charter()?.settings);
    // The first alarm should not wait for the rules to be read.
    let ((book, version), _) =
        tokio::try_join!(Book::take_over(service), dispatch.rules.current(service))?;
    dispatch.alarms.finished.send_replace(book.finished());
    let unplaced = book.sheets().filter(|it| it.1.unplaced_ms().is_some()).map(|it| it.0.clone());
    let keeper = Keeper {
        dispatch,
        service,
        settings,
        unplaced: watch::Sender::new(unplaced.collect()),
        book: Mutex::new(book),
        places: Places::new(service, settings),
        rung: watch::Sender::default(),
        changed: Notify::new(),
        committing: Notify::new(),
        swept: Notify::new(),
    };
    tokio::select! {
        biased;
        failed = keeper.commit(era, version) => failed,
        never = keeper.hear_bell() => match never {},
        never = keeper.read_shards() => match never {},
        never = keeper.tend() => match never {},
        never = keeper.seek_places() => match never {},
    }
}

impl Keeper<'_> {
    async fn commit(&self, era: u64, mut version: u64) -> Result<Infallible> {
        let shared = &self.dispatch.alarms;
        loop {
            let unsaved = self.book.lock().take_unsaved(*shared.finished.borrow());
            let Some(batch) = unsaved else {
                self.changed.notified().await;
                continue;
            };
            self.committing.notify_waiters();
            if self.service.era() != era {
                return Err(ServiceError::Unavailable("the records have gone back".into()));
            }
            let finished = batch.finished();
            let tell = || {
                shared.grown.send_replace(());
                shared.finished.send_replace(finished);
            };
            version = batch.commit(self.service, version, tell).await?;
        }
    }

    /// Changes the book for each item, whenever the next commit has room. So none is over the
    /// records' limit, which would stop the ledger for good.
    async fn write<T>(&self, is_sos: bool, items: Vec<T>, mut change: impl FnMut(&mut Book, T)) {
        let bytes_max = if is_sos { SOS_BYTES_MAX } else { UNSAVED_BYTES_MAX };
        let mut items = items.into_iter();
        while items.len() > 0 {
            let committing = self.committing.notified();
            if self.book.lock().unsaved_bytes() >= bytes_max {
                committing.await;
                continue;
            }
            for item in items.by_ref().take(STEP) {
                let mut book = self.book.lock();
                change(&mut book, item);
                if book.unsaved_bytes() >= bytes_max {
                    break;
                }
            }
            self.changed.notify_one();
            tokio::task::coop::consume_budget().await;
        }
    }

    async fn rules(&self) -> Arc<Rules> {
        loop {
            match self.dispatch.rules.current(self.service).await {
                Ok(rules) => return rules,
                Err(_) => sleep(RETRY_GAP).await,
            }
        }
    }

    fn ring(&self, vehicle: &Vehicle, is_sos: bool) {
        let shards = self.service.alarm_shards_of(vehicle.as_bytes());
        self.rung.send_modify(|rung| {
            for shard in shards {
                let vehicles = rung.entry((shard, is_sos)).or_insert(Some(BTreeSet::new()));
                vehicles
                    .iter_mut()
                    .filter(|_| !is_sos)
                    .for_each(|it| _ = it.insert(vehicle.clone()));
            }
        });
    }

    /// Has the shards read for the alarms that are likely to be news.
    async fn hear_bell(&self) -> Infallible {
        loop {
            let rung = self.service.next_alarmed().await.into_iter();
            let (sos, others): (Vec<_>, Vec<_>) = rung.partition(|it| it.1.contains(Alarms::SOS));
            sos.iter().for_each(|it| self.ring(&it.0, true));
            if others.is_empty() {
                continue;
            }
            let rules = self.rules().await;
            let now_ms = rules.present_ms(self.service.now_ms());
            for (vehicle, alarms) in others {
                let row = AlarmRow::new(Fix::unplaced(Some(now_ms), alarms), now_ms);
                let heeded = heeded(&self.settings, &*rules, &vehicle, &row);
                let knows = |it: &Sheet| it.knows(&self.settings, &row, heeded);
                if !heeded.is_empty() && !self.book.lock().sheet(&vehicle).is_some_and(knows) {
                    self.ring(&vehicle, false);
                }
            }
        }
    }

    async fn read_shards(&self) -> Infallible {
        let (mut readers, mut count) = (FuturesUnordered::new(), 0);
        loop {
            let shards = count..self.service.alarm_shards().max(count);
            count = shards.end;
            for shard in shards {
                // An earlier coordinator may have taken rings with it.
                self.rung
                    .send_modify(|it| it.extend([true, false].map(|sos| ((shard, sos), None))));
                readers.push(self.answer_bell(shard, true).boxed());
                readers.push(self.answer_bell(shard, false).boxed());
                readers.push(self.sweep(shard).boxed());
            }
            tokio::select! {
                Some(()) = readers.next() => unreachable!("a reader never returns"),
                () = sleep(SHARDS_GAP) => {}
            }
        }
    }

    /// Asks until the shard answers.
    async fn read(&self, shard: usize, wanted: WantedAlarms) -> AlarmRows {
        loop {
            let after = self.book.lock().cursor(shard);
            match self.service.alarm_rows(AlarmQuery { shard, after, wanted: wanted.clone() }).await
            {
                Ok(rows) => return rows,
                Err(error) => tracing::debug!(shard, %error, "a shard's alarms cannot be read"),
            }
            sleep(RETRY_GAP).await;
        }
    }

    async fn answer_bell(&self, shard: usize, is_sos: bool) {
        let next_read = |gap| async move {
            sleep(gap).await;
            self.rung.subscribe().wait_for(|it| it.contains_key(&(shard, is_sos))).await.ok();
            let mut vehicles = None;
            self.rung.send_if_modified(|it| {
                vehicles = it.remove(&(shard, is_sos)).flatten();
                false
            });
            let wanted =
                if is_sos { WantedAlarms::RecentSos } else { WantedAlarms::RecentOthers(vehicles) };
            Some((self.read(shard, wanted).await.rows, READS_GAP))
        };
        let reads = stream::unfold(Duration::ZERO, next_read);
        reads.for_each_concurrent(READS_IN_HAND, |rows| self.enter(shard, rows)).await;
    }

    /// Moves a shard's cursor from seal to seal.
    async fn sweep(&self, shard: usize) {
        loop {
            let AlarmRows { rows, through } = self.read(shard, WantedAlarms::Sealed).await;
            let (sos, others): (Vec<_>, Vec<_>) =
                rows.into_iter().partition(|it| it.1.alarms.contains(Alarms::SOS));
            self.enter(shard, sos).await;
            // The cursor follows each slice, so that the records name the rows of only one.
            let mut slices = BTreeMap::<Slice, Vec<_>>::new();
            for row in others {
                slices
                    .entry(AlarmRow::new(row.1, row.2).slice(&self.settings))
                    .or_default()
                    .push(row);
            }
            for (slice, rows) in slices {
                self.enter(shard, rows).await;
                self.book.lock().move_cursor(shard, slice.min(through));
            }
            self.book.lock().move_cursor(shard, through);
            self.swept.notify_one();
        }
    }

    /// Decides those of a shard's rows that count and are new. All have an SOS, or none has.
    async fn enter(&self, shard: usize, rows: Vec<(Vehicle, Fix, Millis)>) {
        let Some(is_sos) = rows.first().map(|it| it.1.alarms.contains(Alarms::SOS)) else { return };
        let (rules, settings) = (self.rules().await, self.settings);
        let shared = rules.clone();
        let sift = move || sift(&settings, &shared, shard, rows);
        // Only an SOS comes at a rate that is sure to be low.
        let mut found = if is_sos { sift() } else { self.dispatch.alarms.lane.run(sift).await };
        let mut waiting = Vec::new();
        found
            .iter_mut()
            .for_each(|it| it.sender = self.service.alarm_sender(it.vehicle.as_bytes()));
        let decide = |book: &mut Book, found: Found| {
            if !book.is_decided(&found) && book.needs_track(&found) {
                waiting.push(found);
            } else {
                book.decide(&*rules, &found, &[]);
            }
        };
        self.write(is_sos, found, decide).await;
        if waiting.is_empty() {
            return;
        }
        let tracks = self.places.at_once(&waiting).await;
        let decide = |book: &mut Book, at: usize| {
            let found = &waiting[at];
            book.decide(&*rules, found, tracks.get(&found.vehicle).map_or(&[], |it| it));
        };
        self.write(is_sos, Vec::from_iter(0..waiting.len()), decide).await;
        let is_unsure = |it: &Found| {
            let track = tracks.get(&it.vehicle).map_or(&[][..], |it| it);
            it.row.fix.is_unplaced() && !self.places.is_placed(track, it.row.time_ms(&settings))
        };
        let unsure = waiting.into_iter().filter(is_unsure).map(|it| it.vehicle);
        self.unplaced.send_modify(|queue| {
            let mut unsure = BTreeSet::from_iter(unsure);
            queue.iter().for_each(|it| _ = unsure.remove(it));
            queue.extend(unsure);
        });
    }

    /// Looks for the places that could not be found at once.
    async fn seek_places(&self) -> Infallible {
        let next = |()| async {
            self.unplaced.subscribe().wait_for(|it| !it.is_empty()).await.ok();
            let mut vehicle = None;
            self.unplaced.send_modify(|it| vehicle = it.pop_front());
            Some((vehicle?, ()))
        };
        let seek = |vehicle: Vehicle| async move {
            let unplaced_ms = || self.book.lock().sheet(&vehicle)?.unplaced_ms();
            let Some(time_ms) = unplaced_ms() else { return };
            let Ok(track) = self.places.at_leisure(&vehicle, time_ms).await else {
                sleep(SEARCH_GAP).await;
                return self.unplaced.send_modify(|it| it.push_back(vehicle.clone()));
            };
            let (rules, now_ms) = (self.rules().await, self.service.now_ms());
            let place = |book: &mut Book, vehicle: Vehicle| {
                // A press that has come meanwhile has a search of its own.
                book.amend(&*rules, &vehicle, |sheet, terms| {
                    (sheet.unplaced_ms() == Some(time_ms))
                        .then(|| sheet.place(terms, &track, now_ms))?
                })
            };
            self.write(false, vec![vehicle.clone()], place).await;
        };
        stream::unfold((), next).for_each_concurrent(SEARCHES_MAX, seek).await;
        unreachable!("it waits for more for ever")
    }

    /// After each sweep, makes the entries that are of no row, and finishes the slices that all shards have passed.
    async fn tend(&self) -> Infallible {
        let mut reviewed = (None, Slice::MIN);
        loop {
            timeout(SHARDS_GAP, self.swept.notified()).await.ok();
            let cursors = 0..self.service.alarm_shards();
            let cursors = Vec::from_iter(cursors.map(|it| self.book.lock().cursor(it)));
            let (Some(&through), Some(&latest)) = (cursors.iter().min(), cursors.iter().max())
            else {
                continue;
            };
            if through > self.book.lock().finished() {
                self.end_quiet(through).await;
                self.book.lock().finish(through);
                self.changed.notify_one();
            }
            if latest > reviewed.1 {
                let rules = self.rules().await;
                self.review(&rules, reviewed.0 != Some(rules.revision())).await;
                self.make_room(&rules, through).await;
                reviewed = (Some(rules.revision()), latest);
            }
        }
    }

    fn vehicles(&self, is_wanted: impl Fn(&Sheet) -> bool) -> Vec<Vehicle> {
        self.book.lock().sheets().filter(|it| is_wanted(it.1)).map(|it| it.0.clone()).collect()
    }

    async fn end_quiet(&self, through: Slice) {
        let due = |it: &Sheet| it.ends_in(&self.settings).filter(|slice| *slice <= through);
        let quiet = self.vehicles(|it| due(it).is_some());
        if quiet.is_empty() {
            return;
        }
        let (rules, tracks) = tokio::join!(self.rules(), self.places.recent(quiet.clone()));
        let end = |book: &mut Book, vehicle: Vehicle| {
            let last = tracks.get(&vehicle).and_then(|it| it.last()).map(|it| it.point);
            book.amend(&*rules, &vehicle, |it, terms| it.end(terms, due(it)?, last));
        };
        self.write(false, quiet, end).await;
    }

    /// A mute runs out with no change of the rules, so muted alerts are always looked at.
    async fn review(&self, rules: &Rules, has_changed: bool) {
        let is_muted = |it: &Assessment| it.ruling.as_ref().is_some_and(|it| it.muted);
        let has_sos =
            |it: &Assessment| it.presses().is_some_and(|it| it.names.contains(Alarms::SOS));
        for is_sos in [true, false] {
            let is_wanted =
                |it: &Assessment| (has_changed || is_muted(it)) && has_sos(it) == is_sos;
            let review = |book: &mut Book, vehicle: Vehicle| {
                let now_ms = rules.present_ms(self.service.now_ms());
                book.amend(rules, &vehicle, |it, terms| it.review(terms, now_ms));
            };
            self.write(is_sos, self.vehicles(|it| it.open().is_some_and(is_wanted)), review).await;
        }
    }

    async fn make_room(&self, rules: &Rules, through: Slice) {
        let mut leaving = self.vehicles(|it| it.is_spent(&self.settings, through));
        leaving.extend(self.book.lock().excess(SHEETS_BYTES_MAX));
        let forget = |book: &mut Book, vehicle: Vehicle| {
            // An alert that begins after this must not get the ID of the one that ends here.
            if book.sheet(&vehicle).is_some_and(|it| it.slice() <= book.finished()) {
                book.amend(rules, &vehicle, |it, terms| it.end(terms, terms.open_from, None));
                book.forget(&vehicle);
            }
        };
        self.write(false, leaving, forget).await;
    }
}

/// The rows whose alarms count, in the order in which they are decided.
fn sift(
    settings: &Settings,
    rules: &Rules,
    shard: usize,
    rows: Vec<(Vehicle, Fix, Millis)>,
) -> Vec<Found> {
    let counting = rows.into_iter().filter_map(|(vehicle, fix, received_ms)| {
        let row = AlarmRow::new(fix, received_ms);
        let heeded = heeded(settings, rules, &vehicle, &row);
        (!heeded.is_empty()).then_some(((vehicle, row), heeded))
    });
    let mut counting = Vec::from_iter(counting);
    counting.sort_by(|(a, _), (b, _)| (a.1.order(), &a.0).cmp(&(b.1.order(), &b.0)));
    let copies = counting
        .chunk_by(|(a, _), (b, _)| (a.1.order(), &a.0) == (b.1.order(), &b.0))
        .flat_map(|alike| alike.iter().enumerate());
    let found = |(copies, (row, heeded)): (usize, &((Vehicle, AlarmRow), Alarms))| {
        Found::new(settings, (shard, copies), row.clone(), *heeded)
    };
    copies.map(found).collect()
}
