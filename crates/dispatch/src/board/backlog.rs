//! Puts the old alerts that nobody has handled on a new board, which starts with only the last hour.
//!
//! It goes back through the retained [`crate::incidents::period`]s, slowly. So that it need not read
//! a whole year each time, boards record the hours in which every alert has been handled.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use convoy_service::{Hour, RecordChange, Result, Service};
use tokio::time::{Instant, sleep};

use super::{Board, catch_up};
use crate::incidents::period;
use crate::ledger::hour_of;
use crate::{Dispatch, store};

const HANDLED_KEY: &str = "handled-hours";
const IDLE_GAP: Duration = Duration::from_secs(1);
const RECORD_GAP: Duration = Duration::from_secs(60);
/// After reading an hour, it rests for this many times as long.
const REST_FACTOR: u32 = 3;

/// Which hours' unhandled alerts a board has.
#[derive(Default)]
pub struct Backlog {
    /// It has followed the feed through this hour and all later ones.
    followed_from: Hour,
    read: BTreeSet<Hour>,
    /// Hours in which somebody has reopened an alert that the board lacks.
    pub reopened: BTreeSet<Hour>,
    /// Hours of which some have had to leave the board.
    pub crowded_out: BTreeSet<Hour>,
    /// Whether it knows that no hour is left to read.
    is_read: bool,
    /// The hour that it was when it last looked for one.
    read_until: Hour,
}

impl Backlog {
    /// For a board that starts in this hour. It lacks the convoys that had stopped by then.
    pub fn after(hour: Hour) -> Self {
        Self { followed_from: hour + 2, ..Self::default() }
    }

    pub fn is_complete(&self) -> bool {
        self.is_read && self.crowded_out.is_empty()
    }

    /// The latest of some hours that has yet to be read.
    fn next(
        &mut self,
        Range { start: oldest, end }: Range<Hour>,
        handled: &BTreeSet<Hour>,
    ) -> Option<Hour> {
        self.crowded_out.retain(|hour| *hour >= oldest);
        let mut past = (oldest..self.followed_from.min(end)).rev();
        let unread = past.find(|hour| !self.read.contains(hour) && !handled.contains(hour));
        let next = self.reopened.last().copied().or(unread).or(self.crowded_out.last().copied());
        (self.is_read, self.read_until) = (next.is_none(), end);
        next
    }
}

/// The change that goes with reopening alerts that closed in these hours.
pub async fn reopen(service: &dyn Service, hours: &BTreeSet<Hour>) -> Result<RecordChange> {
    let (version, handled) = store::get_or_default::<BTreeSet<Hour>>(service, HANDLED_KEY).await?;
    Ok(store::swap(HANDLED_KEY, version, &(&handled - hours)))
}

pub async fn follow(dispatch: &Dispatch) {
    let (mut recorded, mut is_idle) = (Instant::now(), false);
    loop {
        let began = Instant::now();
        let has_work = |board: &mut Board| {
            let (backlog, hour) = (&board.backlog, hour_of(&board.settings, board.published));
            !backlog.reopened.is_empty()
                || !backlog.is_complete()
                || backlog.read_until < hour.min(backlog.followed_from)
        };
        if !is_idle
            || dispatch.board.work(move |board| has_work(board) && board.has_room()).await
                == Ok(true)
        {
            is_idle = read_next(dispatch).await != Ok(true);
        }
        if recorded.elapsed() > RECORD_GAP && record(dispatch).await.is_ok() {
            recorded = Instant::now();
        }
        sleep(if is_idle { IDLE_GAP } else { began.elapsed() * REST_FACTOR }).await;
    }
}

/// Returns whether there was an hour to read.
async fn read_next(dispatch: &Dispatch) -> Result<bool> {
    let (service, shared) = (&*dispatch.service, &dispatch.board);
    let (_, handled) = store::get_or_default(service, HANDLED_KEY).await?;
    let status = service.status().await?;
    let oldest = hour_of(&status.charter.settings, status.retained_from);
    let choose = move |board: &mut Board| {
        let next = board
            .backlog
            .next(oldest..hour_of(&board.settings, board.published), &handled)
            .filter(|_| board.has_room());
        next.inspect(|hour| _ = board.backlog.reopened.remove(hour))
            .map(|hour| (hour, board.published))
    };
    let Some((hour, published)) = shared.work(choose).await? else {
        return Ok(false);
    };
    let read = async {
        let period =
            dispatch.periods.get(dispatch, hour, [status.retained_from - 1, published]).await?;
        period::with_actions(dispatch, period, |_, _| true).await
    };
    let alerts = match read.await {
        Ok(alerts) => alerts,
        Err(error) => {
            shared.work(move |board| board.backlog.reopened.insert(hour)).await?;
            return Err(error);
        }
    };
    let now_ms = service.now_ms();
    let add = move |board: &mut Board, _: &mut _| {
        board.backlog.read.insert(hour);
        board.backlog.crowded_out.remove(&hour);
        board.add_unhandled(alerts, now_ms)
    };
    shared.change(add).await.map(|()| true)
}

/// Adds the hours that this board knows to be handled. Reopening an alert changes the record, so if
/// that happens meanwhile this fails.
async fn record(dispatch: &Dispatch) -> Result<()> {
    let service = &*dispatch.service;
    let (version, known) = store::get_or_default::<BTreeSet<Hour>>(service, HANDLED_KEY).await?;
    catch_up(dispatch).await?;
    let look = |board: &mut Board| {
        let Backlog { followed_from, read, reopened, crowded_out, .. } = &board.backlog;
        let past = ..hour_of(&board.settings, board.published) - 1;
        let unhandled =
            board.iter().filter(|(_, it)| it.is_unhandled()).filter_map(|(_, it)| board.closed(it));
        let unhandled =
            BTreeSet::from_iter(unhandled.map(|closed| hour_of(&board.settings, closed)));
        let seen = read.range(past).copied().chain(*followed_from..past.end);
        BTreeSet::from_iter(
            seen.filter(|hour| {
                ![&unhandled, reopened, crowded_out].iter().any(|it| it.contains(hour))
            }),
        )
    };
    let handled = dispatch.board.work(look).await?;
    if !handled.is_subset(&known) {
        service
            .change_records(vec![store::swap(HANDLED_KEY, version, &(&known | &handled))])
            .await?;
    }
    Ok(())
}
