//! Builds the board when somebody looks, keeps it current, and drops it when they have gone.
//!
//! All work on the board takes turns on one thread, so consoles can never use more than one core.
//! The feed, the alarms, the records and the positions are followed apart: a slow one delays no alert.

use std::sync::Arc;
use std::time::Duration;

use convoy_api::Lane;
use convoy_core::{Millis, Slice};
use convoy_service::{ClusterStatus, Hour, Ledger, LedgerQuery, Result, Service, ServiceError};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::query::Waiting;
use super::{Board, RECENT_MS, backlog, last_places};
use crate::actions::{Action, pins};
use crate::ledger::{self, Found};
use crate::triage::entries;
use crate::{Dispatch, alarms, locate, losses};

/// How long the board is kept after the last request.
const LINGER: Duration = Duration::from_secs(300);
/// How long a request waits for the board to be built.
const BUILD_WAIT: Duration = Duration::from_secs(5);
/// How long a request waits for the board to read a slice that another node has shown.
const SLICE_WAIT: Duration = Duration::from_secs(2);
/// How long a new board waits for the object store, before it begins with what the disks have.
const STORE_WAIT: Duration = Duration::from_secs(2);
const FEED_WAIT: Duration = Duration::from_secs(10);
const RECORDS_GAP: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_millis(200);

/// What a console needs to know of the board to decide what to fetch.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct Beat {
    /// Differs after every change.
    pub revision: u32,
    pub published: Slice,
    /// The slice after which moving incidents were last looked up.
    pub located: Slice,
    pub rules: u64,
    #[serde(flatten)]
    pub waiting: Waiting,
    /// Whether it is still looking for old alerts.
    #[serde(skip)]
    pub is_filling: bool,
}

impl Beat {
    fn renew(&mut self, board: &mut Board) {
        board.pages.get_mut().clear();
        board.shares.take();
        self.waiting = board.attention();
        (self.revision, self.published) = (rand::random(), board.published);
        self.rules = board.rules.version;
        self.is_filling = !board.backlog.is_read() && board.has_room();
    }
}

pub struct Shared {
    board: Arc<Mutex<Option<Board>>>,
    lane: Lane,
    /// `None` until the board has caught up.
    beat: watch::Sender<Option<Beat>>,
    wanted_until: Mutex<Instant>,
    wanted: Notify,
}

impl Default for Shared {
    fn default() -> Self {
        Self {
            board: Arc::default(),
            lane: Lane::new(1),
            beat: watch::Sender::default(),
            wanted_until: Mutex::new(Instant::now()),
            wanted: Notify::new(),
        }
    }
}

fn not_built() -> ServiceError {
    ServiceError::Unavailable("this node is still reading the latest alerts".into())
}

impl Shared {
    /// The first beat that passes a test, or else the one that holds after `wait`.
    pub async fn beat(&self, wait: Duration, test: impl Fn(&Beat) -> bool) -> Result<Beat> {
        *self.wanted_until.lock() = Instant::now() + LINGER;
        self.wanted.notify_one();
        let mut beats = self.beat.subscribe();
        timeout(BUILD_WAIT, beats.wait_for(Option::is_some)).await.map_err(|_| not_built())?.ok();
        timeout(wait, beats.wait_for(|beat| beat.as_ref().is_none_or(&test))).await.ok();
        beats.borrow().clone().ok_or_else(not_built)
    }

    pub async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Board) -> T + Send + 'static,
    ) -> Result<T> {
        self.beat(Duration::ZERO, |_| true).await?;
        self.work(|board| look(board)).await
    }

    /// Unlike [`Self::read`], it does not count as somebody looking.
    pub async fn work<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Board) -> T + Send + 'static,
    ) -> Result<T> {
        let board = self.board.clone();
        self.lane.run(move || board.lock().as_mut().map(job)).await.ok_or_else(not_built)
    }

    async fn replace(&self, make: impl FnOnce() -> Option<Board> + Send + 'static) {
        let board = self.board.clone();
        self.lane.run(move || *board.lock() = make()).await;
    }

    /// Makes a change, and tells the consoles if it returns true.
    pub(super) async fn change(
        &self,
        job: impl FnOnce(&mut Board, &mut Beat) -> bool + Send + 'static,
    ) -> Result<()> {
        let beats = self.beat.clone();
        self.work(move |board| tell(&beats, board, job)).await
    }

    /// The same, for a job that also has a result.
    pub async fn change_with<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Board) -> (bool, T) + Send + 'static,
    ) -> Result<T> {
        let beats = self.beat.clone();
        self.work(move |board| {
            let (is_news, result) = job(board);
            tell(&beats, board, |_, _| is_news);
            result
        })
        .await
    }

    /// Waits until it has read a slice that has been published.
    pub async fn reach(&self, slice: Slice) -> Result<()> {
        let beat = self.beat(SLICE_WAIT, |beat| beat.published >= slice).await?;
        let behind =
            || ServiceError::Unavailable("this node has yet to see the latest slice".into());
        (beat.published >= slice).then_some(()).ok_or_else(behind)
    }

    async fn unwanted(&self) {
        loop {
            let until = *self.wanted_until.lock();
            if until <= Instant::now() {
                return;
            }
            sleep_until(until).await;
        }
    }
}

fn tell(
    beats: &watch::Sender<Option<Beat>>,
    board: &mut Board,
    job: impl FnOnce(&mut Board, &mut Beat) -> bool,
) {
    let mut beat = beats.borrow().clone().unwrap_or_default();
    if job(board, &mut beat) {
        beat.renew(board);
        beats.send_if_modified(|slot| slot.as_mut().map(|slot| *slot = beat).is_some());
    }
}

pub async fn follow(dispatch: Arc<Dispatch>) {
    let shared = &dispatch.board;
    loop {
        if *shared.wanted_until.lock() <= Instant::now() {
            shared.wanted.notified().await;
            continue;
        }
        tokio::select! {
            () = shared.unwanted() => {}
            ended = keep_current(&dispatch) => tracing::debug!(?ended, "rebuilding the board"),
        }
        shared.beat.send_replace(None);
        shared.replace(|| None).await;
        sleep(RETRY_GAP).await;
    }
}

async fn keep_current(dispatch: &Arc<Dispatch>) -> Result<()> {
    let era = dispatch.service.era();
    if !has_events(&dispatch.service.status().await?) {
        return do_without_events(dispatch, era).await;
    }
    // The ledgers are read from the start of the hour in which the board begins.
    let board = match dispatch.service.history_local_ms().filter(|it| *it < 2 * RECENT_MS) {
        None => first_state(dispatch, None, Groups::Read).await?,
        Some(local_ms) => tokio::select! {
            board = first_state_from_store(dispatch) => board,
            ended = do_without_store(dispatch, era, local_ms) => return ended,
        },
    };
    build(dispatch, board).await?;
    tokio::select! {
        result = keep_up(dispatch, era) => result,
        () = backlog::follow(dispatch) => Ok(()),
    }
}

async fn first_state_from_store(dispatch: &Dispatch) -> Beginning {
    loop {
        match first_state(dispatch, None, Groups::Read).await {
            Ok(board) => return board,
            Err(_) => sleep(RECORDS_GAP).await,
        }
    }
}

/// Keeps a board of what the disks have. It reads no backlog, and so never counts as complete.
async fn do_without_store(dispatch: &Arc<Dispatch>, era: u64, local_ms: Millis) -> Result<()> {
    sleep(STORE_WAIT).await;
    build(dispatch, first_state(dispatch, Some(local_ms), Groups::Read).await?).await?;
    keep_up(dispatch, era).await
}

/// Whether the feed and the groups can be read: each event partition has a leader.
fn has_events(status: &ClusterStatus) -> bool {
    status.replicas.iter().all(|it| it.leader.is_some() || !it.name.starts_with("annex-"))
}

/// Keeps a board of the ledgers alone, until the events can be read. An SOS needs no more.
/// It reads no backlog, and so never counts as complete.
async fn do_without_events(dispatch: &Arc<Dispatch>, era: u64) -> Result<()> {
    let (service, shared) = (&*dispatch.service, &dispatch.board);
    let begin = first_state(dispatch, service.history_local_ms(), Groups::None).await?;
    shared.replace(move || Some(begin())).await;
    learn_records(dispatch).await?;
    open(dispatch, shared.work(|board| board.published).await?).await?;
    let events_return = async {
        while !service.status().await.is_ok_and(|it| has_events(&it)) {
            sleep(RECORDS_GAP).await;
        }
    };
    tokio::select! {
        () = events_return => {}
        () = follow_ledgers(dispatch, era) => {}
    }
    Ok(())
}

/// Returns when the records have gone back.
async fn follow_ledgers(dispatch: &Dispatch, era: u64) {
    let records = async {
        while dispatch.service.era() == era {
            sleep(RECORDS_GAP).await;
            _ = tokio::join!(read_records(dispatch), read_assessments(dispatch));
        }
    };
    let alarms = async {
        loop {
            if read_alarms(dispatch, true).await.is_err() {
                sleep(RETRY_GAP).await;
            }
        }
    };
    tokio::select! {
        () = alarms => {}
        () = records => {}
    }
}

async fn keep_up(dispatch: &Arc<Dispatch>, era: u64) -> Result<()> {
    let feed = async {
        loop {
            match read_feed(dispatch, FEED_WAIT).await {
                Ok(_) => {}
                Err(expired @ ServiceError::NotFound(_)) => return Err(expired),
                Err(_) => sleep(RETRY_GAP).await,
            }
        }
    };
    let places = async {
        let mut beats = dispatch.board.beat.subscribe();
        loop {
            beats
                .wait_for(|beat| beat.as_ref().is_some_and(|it| it.located < it.published))
                .await
                .ok();
            read_places(dispatch).await?;
        }
    };
    let of_the_silent = async {
        let (mut beats, mut seen) = (dispatch.board.beat.subscribe(), None);
        let located = |beat: &Option<Beat>| beat.as_ref().map(|it| it.located);
        while let Ok(slice) = beats.wait_for(|it| located(it) > seen).await.map(|it| located(&it)) {
            seen = slice;
            last_places::read(dispatch).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = of_the_silent => result,
        result = feed => result,
        () = follow_ledgers(dispatch, era) => Ok(()),
        result = places => result,
    }
}

/// Makes a board that has yet to read the feed.
type Beginning = Box<dyn FnOnce() -> Board + Send>;

#[derive(Clone, Copy, PartialEq)]
enum Groups {
    Read,
    /// The board stands at the published slice, as if there had been no events.
    None,
}

/// Reads the groups of one slice and the records since, from no file that is older than `age_ms_max`.
async fn first_state(
    dispatch: &Dispatch,
    age_ms_max: Option<Millis>,
    groups: Groups,
) -> Result<Beginning> {
    let service = &*dispatch.service;
    let status = service.status().await?;
    let (settings, published) = (status.charter.settings, status.published);
    let oldest = (status.retained_from - 1).min(published);
    let start = oldest.max(published - RECENT_MS / settings.slice_ms);
    let filed_from = age_ms_max.map_or(Slice::MIN, |it| settings.slice_of(status.now_ms - it) + 1);
    let start = start.max(filed_from.min(published));
    let roster = async {
        match groups {
            Groups::Read => losses::groups(dispatch, start).await,
            Groups::None => Ok(Arc::default()),
        }
    };
    let hours = ledger::hour_of(&settings, start)..=Hour::MAX;
    let query = |of| LedgerQuery { hours: hours.clone(), filed_from, ..LedgerQuery::after(of, 0) };
    let (roster, rules, alarms, assessments, (actions, pins)) = tokio::try_join!(
        roster,
        dispatch.rules.current(service),
        alarms::find(service, query(Ledger::Alarms)),
        ledger::read(service, query(Ledger::Assessments)),
        actions_in(service, query(Ledger::Actions)),
    )?;
    Ok(Box::new(move || {
        let mut board = Board::new(settings, start, &roster, rules.clone());
        board.learn_alarms(alarms);
        board.learn_assessments(assessments);
        board.learn(rules, actions, settings.close_of(start));
        for pin in pins {
            let id = pin.incident.parse().ok().filter(|id| board.get(id).is_some());
            let needed = if pin.of_alert { pin.slice } else { Slice::MAX };
            id.into_iter().for_each(|id| board.backlog.want(id, needed));
        }
        if groups == Groups::None {
            board.advance(&[], published);
        }
        board
    }))
}

/// Replaces the board, and reads the feed since the new one's first slice.
async fn build(dispatch: &Arc<Dispatch>, begin: Beginning) -> Result<()> {
    let (shared, began) = (&dispatch.board, Instant::now());
    shared.beat.send_replace(None);
    shared.replace(move || Some(begin())).await;
    while !read_feed(dispatch, Duration::ZERO).await? {}
    learn_records(dispatch).await?;
    // A convoy may have driven far since its last event.
    open(dispatch, read_places(dispatch).await?).await?;
    tracing::debug!(took = ?began.elapsed(), "built the board");
    Ok(())
}

/// Shows the board to the consoles.
async fn open(dispatch: &Dispatch, located: Slice) -> Result<()> {
    let beats = dispatch.board.beat.clone();
    let open = move |board: &mut Board| {
        let mut beat = Beat { located, ..Beat::default() };
        beat.renew(board);
        beats.send_replace(Some(beat));
    };
    dispatch.board.work(open).await
}

/// The actions that a query finds, together with the pinned ones, and the pins alone.
async fn actions_in(
    service: &dyn Service,
    query: LedgerQuery,
) -> Result<(Found<Action>, Vec<Action>)> {
    let mut found = ledger::read::<Action>(service, query).await?;
    let (retained, pins) = (found.expired + 1..=found.through, pins::all(service).await?);
    found.entries.extend(pins.iter().filter(|it| retained.contains(&it.number)).cloned());
    found.entries.sort_by_key(|action| action.number);
    found.entries.dedup_by_key(|action| action.number);
    Ok((found, pins))
}

/// Takes one page of the feed. Returns whether the board has caught up.
async fn read_feed(dispatch: &Dispatch, wait: Duration) -> Result<bool> {
    let after = dispatch.board.work(|board| board.published).await?;
    let page = losses::feed(dispatch, after, wait).await?;
    if dispatch.board.beat.borrow().is_some() && page.losses.restart_by(page.through) > Some(after)
    {
        return Err(ServiceError::NotFound("a log has lost events that the board has".into()));
    }
    let (caught_up, now_ms) = (page.through >= page.published, dispatch.service.now_ms());
    let charter = dispatch.service.charter()?;
    let advance = move |board: &mut Board, _: &mut Beat| {
        board.obey(&charter);
        board.advance(&page.slices, page.through);
        if caught_up {
            board.settle(now_ms);
        }
        caught_up && page.through > after
    };
    dispatch.board.change(advance).await.map(|()| caught_up)
}

pub(super) async fn read_records(dispatch: &Dispatch) -> Result<()> {
    if dispatch.board.beat.borrow().is_none() {
        return Err(not_built());
    }
    learn_records(dispatch).await
}

async fn learn_records(dispatch: &Dispatch) -> Result<()> {
    let service = &*dispatch.service;
    let last = dispatch.board.work(|board| board.last_action).await?;
    let rules = dispatch.rules.current(service).await?;
    let found = ledger::read(service, LedgerQuery::after(Ledger::Actions, last)).await?;
    let now_ms = service.now_ms();
    // The board may have been rebuilt meanwhile, and must not skip the actions up to `last`.
    let learn = move |board: &mut Board, _: &mut Beat| {
        board.last_action >= last && board.learn(rules, found, now_ms)
    };
    dispatch.board.change(learn).await
}

pub(super) async fn read_assessments(dispatch: &Dispatch) -> Result<()> {
    let last = dispatch.board.work(|board| board.last_assessment).await?;
    let service = &*dispatch.service;
    let found = entries::read(service, last, Hour::MIN..=Hour::MAX, Vec::new()).await?;
    let learn = move |board: &mut Board, _: &mut Beat| {
        board.last_assessment >= last && board.learn_assessments(found)
    };
    dispatch.board.change(learn).await
}

/// Takes a page of the ledger of alarms, at once or when there is one. Returns whether more may follow.
async fn read_alarms(dispatch: &Dispatch, waits: bool) -> Result<bool> {
    let last = dispatch.board.work(|board| board.last_alarm).await?;
    let found = match waits {
        true => alarms::wait(dispatch, last).await?,
        false => alarms::read(&*dispatch.service, last).await?,
    };
    let is_full = found.entries.len() == alarms::PAGE_ENTRIES;
    let learn = move |board: &mut Board, _: &mut Beat| {
        board.last_alarm >= last && board.learn_alarms(found)
    };
    dispatch.board.change(learn).await.map(|()| is_full)
}

/// Returns the slice after which they were looked up.
async fn read_places(dispatch: &Dispatch) -> Result<Slice> {
    let look = |board: &mut Board| (board.settings, board.published, board.moving());
    let (settings, slice, (ids, sets)) = dispatch.board.work(look).await?;
    let places = locate::places(&*dispatch.service, &settings, slice, &sets).await;
    let now_ms = dispatch.service.now_ms();
    let relocate = move |board: &mut Board, beat: &mut Beat| {
        board.relocate(&ids, &places);
        board.settle(now_ms);
        beat.located = slice;
        true
    };
    dispatch.board.change(relocate).await.map(|()| slice)
}

/// Puts on the board all that any node had shown before the call: slices, alarms, assessments, rules and
/// actions. Returns the number of the last entry in the ledger of actions.
pub async fn catch_up(dispatch: &Dispatch) -> Result<u64> {
    let feed = async { dispatch.board.reach(dispatch.service.published().await?).await };
    let alarms = async {
        while read_alarms(dispatch, false).await? {}
        Ok(())
    };
    tokio::try_join!(feed, alarms, read_assessments(dispatch), read_records(dispatch))?;
    dispatch.board.work(|board| board.last_action).await
}

/// Puts a change that this node has just made on its board, so that its author sees it at once.
pub async fn show_own_change(dispatch: &Dispatch) {
    timeout(RECORDS_GAP, read_records(dispatch)).await.ok();
}
