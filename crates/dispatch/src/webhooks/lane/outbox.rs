//! The alarm messages that one endpoint has yet to take, and which of them is tried next. It does no I/O.
//!
//! A message that fails holds up no other, except the end of its own alert. So the cursor passes an
//! entry once that is judged, and the entries that are still owed are saved by their numbers.
//!
//! The *head* takes each press as it comes, and never waits for room. A [`Queue`] that is full drops
//! behind it with a cursor of its own. The last cursor follows all those, and takes the other entries.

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
use super::queues::{Queue, Turns};
use crate::alarms::Numbered;

/// However many messages an endpoint refuses, it gets ten retries a second at most.
const RETRIES_GAP: Duration = RETRY_GAP_FIRST;
/// Messages that have failed so often take turns. Until then, fewer failures go first.
const FAILURES_RANKED: u32 = 4;
/// The queues share the room for presses, but each has this much.
const SHARE_MIN: usize = 8;

/// An entry whose message is to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Due {
    pub number: u64,
    pub slice: Slice,
    /// The slice in which it is sent as released, to an endpoint that is new or has seen a restore.
    pub restated_in: Option<Slice>,
    /// Whose room it takes.
    queue: Option<Queue>,
}

impl Due {
    pub fn new(number: u64, entry: &AlarmEntry, restated_in: Option<Slice>) -> Self {
        Self { number, slice: entry.slice, restated_in, queue: None }
    }
}

/// How an entry comes before an endpoint's judge.
#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    /// An entry of a queue, of which the verdict counts. Its alert's earlier entries in others may be yet to come.
    Early,
    /// Each entry comes so once, and that of a queue only to be remembered.
    InOrder,
}

/// What a successor needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// All entries up to this one have been judged.
    pub after: u64,
    /// Where the head is, if it has gone further.
    ahead: Option<u64>,
    /// The cursors of the queues that it has left behind.
    behind: BTreeMap<Queue, u64>,
    /// In order.
    pub owed: Vec<Due>,
    pub problem: Option<String>,
    pub delivered: u64,
    /// How often entries had expired, or were in a lost file.
    pub losses: i64,
}

impl Progress {
    pub fn at(after: u64) -> Self {
        Self { after, ..Self::default() }
    }

    /// Moves all the cursors.
    pub fn move_to(&mut self, after: u64) {
        (self.after, self.ahead, self.behind) = (after, None, BTreeMap::new());
    }

    /// How far both lanes have delivered everything, if the other has come so far.
    pub fn hold_back(&self, other: Cursor) -> Cursor {
        let first = self.owed.iter().map(|it| it.slice).min().filter(|it| *it <= other.slice);
        first.map_or(other, |slice| Cursor::after_slice(slice - 1))
    }
}

#[derive(Clone)]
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
    /// The attempt in flight is of the message that it had before it was restated.
    is_replaced: bool,
}

struct Letter {
    post: Arc<Post>,
    incident: IncidentId,
    /// Whose turn it takes.
    queue: Option<Queue>,
    is_end: bool,
}

impl Letter {
    fn new(entry: &AlarmEntry, post: Post) -> Option<Self> {
        let alert = entry.alert()?;
        let is_end = matches!(entry.news, AlarmNews::Ended(_));
        let queue = Queue::of(entry);
        Some(Self { post: post.into(), incident: alert.incident.clone(), queue, is_end })
    }
}

pub struct Outbox {
    /// Without its `owed`.
    progress: Progress,
    owed: BTreeMap<u64, Owed>,
    owed_max: usize,
    retries_from: Instant,
    turns: Turns,
}

/// How many messages take each queue's room, and that of the other entries.
struct Rooms {
    /// All of them, and those that have not failed.
    taken: BTreeMap<Option<Queue>, (usize, usize)>,
    owed_max: usize,
}

impl Rooms {
    fn share(&self, queue: Option<Queue>) -> usize {
        let queues = self.taken.keys().len() - usize::from(self.taken.contains_key(&None));
        let of_queue = (self.owed_max / queues.max(1)).max(SHARE_MIN.min(self.owed_max));
        if queue.is_some() { of_queue } else { self.owed_max }
    }

    fn has_room(&self, queue: Option<Queue>) -> bool {
        self.taken.get(&queue).is_none_or(|it| it.0 < self.share(queue))
    }

    /// Whether to read for it. A page for each message that has left would cost more than the message.
    fn runs_low(&self, queue: Option<Queue>) -> bool {
        let fresh = self.taken.get(&queue).map_or(0, |it| it.1);
        self.has_room(queue) && fresh <= self.share(queue) / 2
    }

    fn add(&mut self, queue: Option<Queue>, is_fresh: bool) {
        let (all, fresh) = self.taken.entry(queue).or_default();
        *all += 1;
        *fresh += usize::from(is_fresh);
    }
}

impl Outbox {
    pub fn new(mut progress: Progress, owed_max: usize) -> Self {
        let saved = std::mem::take(&mut progress.owed);
        let (owed, turns, retries_from) = (BTreeMap::new(), Turns::default(), Instant::now());
        let mut outbox = Self { progress, owed, owed_max, retries_from, turns };
        saved.into_iter().for_each(|due| outbox.insert(due, None));
        outbox
    }

    pub fn progress(&self) -> Progress {
        Progress { owed: self.owed.values().map(|it| it.due).collect(), ..self.progress.clone() }
    }

    pub fn after(&self) -> u64 {
        self.progress.after
    }

    pub fn head(&self) -> u64 {
        self.progress.ahead.unwrap_or(self.progress.after)
    }

    /// The last cursor passes no press that has yet to be taken, so an end is owed only after its starts.
    fn presses_taken_through(&self) -> u64 {
        self.progress.behind.values().copied().min().unwrap_or(self.head())
    }

    /// A cursor behind the head that has room for more. Without room, entries wait in the ledger.
    pub fn wanted(&self) -> Option<u64> {
        let Progress { after, ahead, behind, .. } = &self.progress;
        let rooms = ahead.map(|_| self.rooms())?;
        let queues = behind.iter().map(|(queue, cursor)| (Some(*queue), *cursor));
        let last = (*after < self.presses_taken_through()).then_some((None, *after));
        queues.chain(last).filter(|it| rooms.runs_low(it.0)).map(|it| it.1).max()
    }

    fn rooms(&self) -> Rooms {
        let mut rooms = Rooms { taken: BTreeMap::new(), owed_max: self.owed_max };
        self.owed.values().for_each(|it| rooms.add(it.due.queue, it.failures == 0));
        rooms
    }

    /// An entry has one message. A restated one takes the place of the plain one, whichever comes first.
    fn insert(&mut self, due: Due, letter: Option<Letter>) {
        let old = self.owed.get(&due.number);
        if due.restated_in.is_none() && old.is_some() {
            return;
        }
        let is_in_flight = old.is_some_and(|it| it.is_in_flight);
        let (gap, retry_at) = (RETRY_GAP_FIRST, Instant::now());
        let owed = Owed {
            due,
            letter,
            failures: 0,
            gap,
            retry_at,
            is_in_flight,
            is_replaced: is_in_flight,
        };
        self.owed.insert(due.number, owed);
    }

    /// Gives the endpoint's entries among those after `from` and up to `through` to each cursor that
    /// stands there, as far as it has room. `judge` says whether an entry's message is to be sent.
    pub fn take(
        &mut self,
        [from, through]: [u64; 2],
        entries: &[&Numbered],
        mut judge: impl FnMut(Due, &AlarmEntry, Reading) -> bool,
        write: impl Fn(Due, &AlarmEntry) -> Option<Post>,
    ) {
        let (span, head, mut rooms) = (from..through, self.head(), self.rooms());
        let behind = self.progress.behind.extract_if(.., |_, it| span.contains(it));
        let mut reading = BTreeMap::from_iter(behind);
        for (number, entry) in entries {
            let Some(queue) = Queue::of(entry) else { continue };
            let cursor = reading.get(&queue).unwrap_or(&head);
            if self.progress.behind.contains_key(&queue) || !(from..*number).contains(cursor) {
                continue;
            }
            let due = Due { queue: Some(queue), ..Due::new(*number, entry, None) };
            if !rooms.has_room(due.queue) {
                reading.remove(&queue);
                self.progress.behind.insert(queue, number - 1);
            } else if judge(due, entry, Reading::Early)
                && let Some(post) = write(due, entry)
            {
                rooms.add(due.queue, true);
                self.owe(due, entry, post);
            }
        }
        if through < head {
            self.progress.behind.extend(reading.into_keys().map(|queue| (queue, through)));
        }
        let head = if span.contains(&head) { through } else { head };
        self.progress.ahead = Some(head);

        let after = self.progress.after;
        if span.contains(&after) {
            let mut last = through.min(self.presses_taken_through());
            for (number, entry) in entries.iter().filter(|it| it.0 > after) {
                let is_press = Queue::of(entry).is_some();
                if *number > last || !(is_press || rooms.has_room(None)) {
                    last = last.min(number - 1);
                    break;
                }
                let due = Due::new(*number, entry, None);
                if judge(due, entry, Reading::InOrder)
                    && !is_press
                    && let Some(post) = write(due, entry)
                {
                    rooms.add(None, true);
                    self.owe(due, entry, post);
                }
            }
            self.progress.after = last;
        }
        self.progress.ahead = Some(head).filter(|it| *it > self.progress.after);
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
    pub fn start(&mut self, only_urgent: bool) -> Option<(u64, Arc<Post>)> {
        let (now, turns) = (Instant::now(), &self.turns);
        let may_start = |(owed, letter, at): &(&Owed, &Letter, Instant)| {
            *at <= now && (!only_urgent || (owed.failures == 0 && turns.is_urgent(letter.queue)))
        };
        let (owed, letter, _) = self.free().filter(may_start).min_by_key(|(owed, letter, _)| {
            let urgent = letter.queue.filter(|_| turns.is_urgent(letter.queue));
            let (is_sos, failures) = (urgent.is_some_and(|it| it.is_sos), owed.failures);
            let last_turn = turns.last_turn(letter.queue);
            (urgent.is_none(), failures.min(FAILURES_RANKED), last_turn, !is_sos, owed.retry_at)
        })?;
        let (number, post, queue) = (owed.due.number, letter.post.clone(), letter.queue);
        self.turns.give(queue);
        self.owed.entry(number).and_modify(|it| it.is_in_flight = true);
        Some((number, post))
    }

    pub fn has_failed(&self, number: u64) -> bool {
        self.owed.get(&number).is_some_and(|it| it.failures > 0)
    }

    /// Whether a queue has nothing left for a first attempt.
    fn is_dry(&self, queue: Queue) -> bool {
        let untried = self.owed.values().filter(|it| it.failures == 0 && !it.is_in_flight);
        !self.progress.behind.contains_key(&queue)
            && untried.flat_map(|it| &it.letter).all(|it| it.queue != Some(queue))
    }

    /// Takes the outcome of an attempt.
    pub fn settle(&mut self, number: u64, outcome: Result<(), Failure>) {
        let queue = self.owed.get(&number).and_then(|it| it.letter.as_ref()?.queue);
        if let Some(queue) = queue.filter(|it| self.is_dry(*it)) {
            self.turns.note_dry(queue);
        }
        let Some(owed) = self.owed.get_mut(&number) else { return };
        if owed.is_replaced {
            (owed.is_in_flight, owed.is_replaced) = (false, false);
            return;
        }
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
