//! The alarm messages that one endpoint has yet to take, and which of them is tried next. It does no I/O.
//!
//! A message that fails holds up no other, except the end of its own alert. So the cursor passes an
//! entry once that is judged, and the entries that are still owed are saved by their numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use convoy_core::Slice;
use convoy_service::wire::Cursor;
use convoy_triage::IncidentId;
use convoy_triage::ledger::{AlarmEntry, AlarmNews};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::super::delivery::{RETRY_GAP_FIRST, next_wait};
use super::super::send::Failure;
use crate::alarms::Numbered;

/// However many messages an endpoint refuses, it gets ten retries a second at most.
const RETRIES_GAP: Duration = RETRY_GAP_FIRST;
/// Messages that have failed so often take turns. Until then, fewer failures go first.
const FAILURES_RANKED: u32 = 4;

/// An entry whose message is to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Due {
    pub number: u64,
    pub slice: Slice,
    /// The slice in which it is sent as released, to an endpoint that is new or has seen a restore.
    pub restated_in: Option<Slice>,
}

/// What a successor needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The last entry that has been judged.
    pub after: u64,
    /// In order.
    pub owed: Vec<Due>,
    pub problem: Option<String>,
    pub delivered: u64,
    /// How often entries had expired, or were in a lost file.
    pub losses: i64,
}

impl Progress {
    /// How far both lanes have delivered everything, if the other has come so far.
    pub fn hold_back(&self, other: Cursor) -> Cursor {
        let first = self.owed.iter().map(|it| it.slice).min().filter(|it| *it <= other.slice);
        first.map_or(other, |slice| Cursor::after_slice(slice - 1))
    }
}

pub struct Post {
    pub id: String,
    pub body: Vec<u8>,
}

struct Owed {
    due: Due,
    /// A successor must first read its entry again.
    letter: Option<Letter>,
    failures: u32,
    gap: Duration,
    retry_at: Instant,
    is_in_flight: bool,
}

struct Letter {
    post: Arc<Post>,
    incident: IncidentId,
    is_press: bool,
    is_end: bool,
}

impl Letter {
    fn new(entry: &AlarmEntry, post: Post) -> Option<Self> {
        let alert = entry.alert()?;
        let is_end = matches!(entry.news, AlarmNews::Ended(_));
        let is_press = !is_end && super::has_press(alert);
        Some(Self { post: post.into(), incident: alert.incident.clone(), is_press, is_end })
    }
}

pub struct Outbox {
    /// Without its `owed`.
    progress: Progress,
    owed: BTreeMap<u64, Owed>,
    owed_max: usize,
    retries_from: Instant,
}

impl Outbox {
    pub fn new(mut progress: Progress, owed_max: usize) -> Self {
        let saved = std::mem::take(&mut progress.owed);
        let mut outbox =
            Self { progress, owed: BTreeMap::new(), owed_max, retries_from: Instant::now() };
        saved.into_iter().for_each(|due| outbox.insert(due, None));
        outbox
    }

    pub fn progress(&self) -> Progress {
        Progress { owed: self.owed.values().map(|it| it.due).collect(), ..self.progress.clone() }
    }

    pub fn after(&self) -> u64 {
        self.progress.after
    }

    /// Without room, the entries wait in the ledger.
    pub fn has_room(&self) -> bool {
        self.owed.len() < self.owed_max
    }

    fn insert(&mut self, due: Due, letter: Option<Letter>) {
        let (gap, retry_at) = (RETRY_GAP_FIRST, Instant::now());
        let owed = Owed { due, letter, failures: 0, gap, retry_at, is_in_flight: false };
        self.owed.insert(due.number, owed);
    }

    /// Takes, as far as it has room, the endpoint's entries among those after `from` and up to `through`.
    /// `judge` sees each once, and gives its message if it is to be sent.
    pub fn take<'a>(
        &mut self,
        [from, through]: [u64; 2],
        entries: impl IntoIterator<Item = &'a Numbered>,
        mut judge: impl FnMut(Due, &AlarmEntry) -> Option<Post>,
    ) {
        let after = self.progress.after;
        if !(from..through).contains(&after) {
            return;
        }
        for (number, entry) in entries.into_iter().filter(|it| it.0 > after) {
            if !self.has_room() {
                self.progress.after = number - 1;
                return;
            }
            let due = Due { number: *number, slice: entry.slice, restated_in: None };
            if let Some(post) = judge(due, entry) {
                self.owe(due, entry, post);
            }
        }
        self.progress.after = through;
    }

    pub fn owe(&mut self, due: Due, entry: &AlarmEntry, post: Post) {
        self.insert(due, Letter::new(entry, post));
    }

    pub fn note_loss(&mut self) {
        self.progress.losses += 1;
    }

    /// The first of a predecessor's entries that has yet to be read again.
    pub fn first_unread(&self) -> Option<u64> {
        self.owed.values().find(|it| it.letter.is_none()).map(|it| it.due.number)
    }

    /// Takes the entries up to `through`, from [`Self::first_unread`] on. Those that are missing are lost.
    pub fn recall(
        &mut self,
        entries: &[Numbered],
        through: u64,
        write: impl Fn(Due, &AlarmEntry) -> Option<Post>,
    ) {
        for (number, entry) in entries {
            if let Some(owed) = self.owed.get_mut(number).filter(|it| it.letter.is_none()) {
                owed.letter = write(owed.due, entry).and_then(|post| Letter::new(entry, post));
            }
        }
        if self.owed.extract_if(..=through, |_, it| it.letter.is_none()).count() > 0 {
            self.note_loss();
        }
    }

    /// The messages that no other holds back, each with when it may be tried.
    fn free(&self) -> impl Iterator<Item = (&Owed, &Letter, Instant)> {
        let flying = self.owed.values().filter(|it| it.is_in_flight).flat_map(|it| &it.letter);
        let flying = BTreeSet::from_iter(flying.map(|it| &it.incident));
        let (mut unsent, mut has_unread) = (BTreeSet::new(), false);
        self.owed.values().filter_map(move |owed| {
            has_unread |= owed.letter.is_none();
            let letter = owed.letter.as_ref()?;
            let is_first = unsent.insert(&letter.incident) && !has_unread;
            let at = match owed.failures {
                0 => owed.retry_at,
                _ => owed.retry_at.max(self.retries_from),
            };
            let is_free = !flying.contains(&letter.incident) && (is_first || !letter.is_end);
            is_free.then_some((owed, letter, at))
        })
    }

    pub fn next_at(&self) -> Option<Instant> {
        self.free().map(|(.., at)| at).min()
    }

    /// Marks the most pressing message as in flight.
    pub fn start(&mut self, only_new_presses: bool) -> Option<(u64, Arc<Post>)> {
        let now = Instant::now();
        let may_start = |(owed, letter, at): &(&Owed, &Letter, Instant)| {
            *at <= now && (!only_new_presses || (letter.is_press && owed.failures == 0))
        };
        let (owed, letter, _) = self.free().filter(may_start).min_by_key(|(owed, letter, _)| {
            (!letter.is_press, owed.failures.min(FAILURES_RANKED), owed.retry_at)
        })?;
        let (number, post) = (owed.due.number, letter.post.clone());
        self.owed.entry(number).and_modify(|it| it.is_in_flight = true);
        Some((number, post))
    }

    pub fn has_failed(&self, number: u64) -> bool {
        self.owed.get(&number).is_some_and(|it| it.failures > 0)
    }

    /// Takes the outcome of an attempt.
    pub fn settle(&mut self, number: u64, outcome: Result<(), Failure>) {
        let Some(owed) = self.owed.get_mut(&number) else { return };
        let Err(Failure { cause, retry_after }) = outcome else {
            self.owed.remove(&number);
            self.progress.delivered += 1;
            if self.owed.values().all(|it| it.failures == 0) {
                self.progress.problem = None;
            }
            return;
        };
        let now = Instant::now();
        if owed.failures > 0 {
            self.retries_from = now + RETRIES_GAP;
        }
        owed.failures += 1;
        owed.is_in_flight = false;
        owed.retry_at = now + next_wait(&mut owed.gap, retry_after);
        self.progress.problem = Some(format!("an alarm of slice {}: {cause}", owed.due.slice));
    }
}
