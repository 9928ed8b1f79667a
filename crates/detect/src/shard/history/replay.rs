//! What chaining needs of a history, worked out afresh from its changes.
//!
//! The changes are replayed for a few hundred slots at a time, so that all sums stay in the first cache.
//! Digests are under a key. Without one, a sender who steers its vehicles' labels could make two equal.
//! They are stored nowhere, so each attempt at a slice can have a key of its own.

use std::ops::Range;

use fearless_simd::{Level, dispatch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::changes::Cursor;
use super::{Changes, History, Mark, set_bits};
use crate::chain::Runner;

const TILE_SLOTS: usize = 512;

type Tile<T> = [T; TILE_SLOTS];

/// One slot's past, when slice `n` is next. Its *block's slices* are `n-D+1` to `n-1`, without `n-R`.
#[derive(Clone, Copy)]
pub struct Past {
    /// Equal for two vehicles that had the same labels in those slices.
    pub digest: u64,
    pub slot: u32,
    /// The mark of slice `n-D`.
    pub oldest: Mark,
    /// The first and the second mark of slice `n-R`. Where there is no such slice, both are that of `n-1`.
    pub first: Mark,
    pub second: Mark,
    /// In how many of the slices `n-D+1` to `n` it was moving.
    pub moving: u8,
    flags: u8,
}

const IS_WHOLE: u8 = 1;
const HOLDS_ON: u8 = 2;
const HELD_ON: u8 = 4;
const IS_CANDIDATE: u8 = 8;
const IS_QUIET: u8 = 16;
const RUNS: u8 = 32;
const HAS_CHANGED: u8 = 64;

impl Past {
    /// Whether it had a label in each of its block's slices.
    pub fn is_whole(&self) -> bool {
        self.flags & IS_WHOLE != 0
    }

    /// Whether the groups of slice `n` go by nothing but those labels.
    pub fn holds_on(&self) -> bool {
        self.flags & HOLDS_ON != 0
    }

    /// The same for those of `n-1`.
    pub fn held_on(&self) -> bool {
        self.flags & HELD_ON != 0
    }

    /// Whether it may be in a group of `n` or of `n-1`.
    pub fn is_candidate(&self) -> bool {
        self.flags & IS_CANDIDATE != 0
    }

    /// Whether its labels hold at both ends, and it has hardly moved.
    pub fn is_quiet(&self) -> bool {
        self.flags & IS_QUIET != 0
    }
}

/// What a replay is for.
pub struct Question<'a> {
    /// Each slot's mark in slice `n`.
    pub marks: &'a [Mark],
    /// A bit for each slot, set for those whose past is wanted even if they are no candidates.
    pub wanted: &'a [u64],
    pub key: u64,
    /// How many slices ahead warnings look.
    pub lead: usize,
    /// The most moving segments of a quiet vehicle.
    pub moving_max: u8,
}

/// All in the order of slots.
pub struct Replay {
    /// Those of the candidates, and of the slots that are wanted.
    pub pasts: Vec<Past>,
    pub runners: Vec<(u32, Runner)>,
    /// From the marks of slice `n-1` to those of `n`.
    pub changes: Changes,
    /// The second marks of slice `n-R`, if there is such a slice.
    pub seconds: Vec<Mark>,
}

/// A tile's marks in some consecutive slices.
struct Span {
    /// Those of the first slice, or none if there is no slice.
    start: Tile<Mark>,
    /// The sum of a hash of each later change of label.
    changes: Tile<u64>,
    /// In how many slices each has a label and, in the upper byte, moves.
    counts: Tile<u16>,
}

#[inline(always)]
fn count_of(mark: Mark) -> u16 {
    u16::from(mark.is_some()) | u16::from(mark.moving()) << 8
}

impl Span {
    const EMPTY: Self =
        Self { start: [Mark::NONE; TILE_SLOTS], changes: [0; TILE_SLOTS], counts: [0; TILE_SLOTS] };

    /// Takes `marks` through some of the slices. Each slice comes with its secret.
    #[inline(always)]
    fn follow(&mut self, marks: &mut Tile<Mark>, slices: &mut [(Cursor, u64)]) {
        let Some(((first, _), later)) = slices.split_first_mut() else { return };
        first.take(TILE_SLOTS, |at, mark| marks[at % TILE_SLOTS] = mark);
        self.start = *marks;
        self.changes.fill(0);
        // A mark counts for all the slices that are left, until a change takes that back.
        let mut left = later.len() as u16 + 1;
        for (count, &mark) in self.counts.iter_mut().zip(&*marks) {
            *count = left * count_of(mark);
        }
        for (cursor, secret) in later {
            left -= 1;
            cursor.take(TILE_SLOTS, |at, mark| {
                let at = at % TILE_SLOTS;
                let before = std::mem::replace(&mut marks[at], mark);
                self.counts[at] = self.counts[at] - left * count_of(before) + left * count_of(mark);
                let hash = xxh3_64_with_seed(&mark.label().to_le_bytes(), *secret);
                let hash = hash * u64::from(mark.label() != before.label());
                self.changes[at] = self.changes[at].wrapping_add(hash);
            });
        }
    }
}

/// The work on one tile.
struct Sums {
    oldest: Tile<Mark>,
    first: Tile<Mark>,
    second: Tile<Mark>,
    newest: Tile<Mark>,
    /// The marks of slice `n`.
    now: Tile<Mark>,
    /// The block's slices: the final ones that a warning does not look back at, the other final ones, and
    /// those that have been judged only once.
    early: Span,
    late: Span,
    fresh: Span,
    moving: Tile<u8>,
    lately_moving: Tile<u8>,
    flags: Tile<u8>,
}

/// Copies a tile of a column, which may end before the tile does.
#[inline(always)]
fn load(tile: &mut Tile<Mark>, column: &[Mark], slots: &Range<usize>) {
    let marks = &column[slots.start.min(column.len())..slots.end.min(column.len())];
    tile[..marks.len()].copy_from_slice(marks);
    tile[marks.len()..].fill(Mark::NONE);
}

impl History {
    pub fn replay(&self, level: Level, question: &Question) -> Replay {
        dispatch!(level, _ => self.replay_tiles(question))
    }

    #[inline(always)]
    fn replay_tiles(&self, question: &Question) -> Replay {
        let &Question { marks, key, lead, .. } = question;
        let secrets = (0_u64..).map(|step| xxh3_64_with_seed(&step.to_le_bytes(), key));
        let cursors = self.settled.iter().chain(&self.fresh).map(Changes::cursor);
        let mut slices = Vec::from_iter(cursors.zip(secrets));
        let (settled, fresh) = slices.split_at_mut(self.settled.len());
        let (settled, rejudged) =
            settled.split_at_mut(settled.len() - usize::from(self.rejudges()));
        let (early, late) = settled.split_at_mut(lead);

        let none = [Mark::NONE; TILE_SLOTS];
        let mut sums = Box::new(Sums {
            oldest: none,
            first: none,
            second: none,
            newest: none,
            now: none,
            early: Span::EMPTY,
            late: Span::EMPTY,
            fresh: Span::EMPTY,
            moving: [0; TILE_SLOTS],
            lately_moving: [0; TILE_SLOTS],
            flags: [0; TILE_SLOTS],
        });
        let mut pasts = Vec::with_capacity(self.labelled[0].count() + marks.len() / 32);
        let mut seconds = Vec::with_capacity(marks.len() * usize::from(self.rejudges()));
        let (mut runners, mut changed) = (Vec::new(), Vec::with_capacity(marks.len().div_ceil(64)));
        for first_slot in (0..marks.len()).step_by(TILE_SLOTS) {
            let slots = first_slot..marks.len().min(first_slot + TILE_SLOTS);
            load(&mut sums.now, marks, &slots);
            load(&mut sums.oldest, &self.oldest, &slots);
            sums.second = sums.oldest;
            sums.early.follow(&mut sums.second, early);
            sums.late.follow(&mut sums.second, late);
            if let [(cursor, _)] = rejudged {
                cursor.take(TILE_SLOTS, |at, mark| sums.second[at % TILE_SLOTS] = mark);
                seconds.extend_from_slice(&sums.second[..slots.len()]);
                load(&mut sums.first, &self.first, &slots);
            } else {
                sums.first = sums.second;
            }
            sums.newest = sums.first;
            sums.fresh.follow(&mut sums.newest, fresh);
            self.classify(&mut sums, question);

            for (word, flags) in
                sums.flags.as_chunks().0.iter().enumerate().take(slots.len().div_ceil(64))
            {
                let wanted = question.wanted[first_slot / 64 + word];
                for at in
                    set_bits(with_flag(flags, IS_CANDIDATE) | wanted).map(|bit| 64 * word + bit)
                {
                    pasts.push(sums.past(question, first_slot, at % TILE_SLOTS));
                }
                for at in set_bits(with_flag(flags, RUNS)).map(|bit| 64 * word + bit) {
                    runners.push(((first_slot + at) as u32, sums.runner(key, at)));
                }
                changed.push(with_flag(flags, HAS_CHANGED));
            }
        }
        Replay { pasts, runners, changes: Changes::of(changed, marks), seconds }
    }

    /// Sets the flags. It has no branch, so that it runs on vectors.
    #[inline(always)]
    fn classify(&self, sums: &mut Sums, question: &Question) {
        let whole = self.whole() as u16;
        let second_counts = u16::from(self.rejudges());
        // The slices that a warning looks back at. Without warnings, nobody has labels in so many.
        let span = whole + second_counts + 1 - question.lead as u16;
        let runners_span = if question.lead == 0 { u16::MAX } else { span };
        let anchors = if question.lead == 0 { &sums.late.start } else { &sums.early.start };
        for (at, &anchor) in anchors.iter().enumerate() {
            let (oldest, first, second) = (sums.oldest[at], sums.first[at], sums.second[at]);
            let (newest, now) = (sums.newest[at], sums.now[at]);
            let late = sums.late.counts[at] + sums.fresh.counts[at];
            let lately = late + count_of(now) + second_counts * count_of(second);
            let moving = ((lately + sums.early.counts[at]) >> 8) as u8;

            let is_whole = (late + sums.early.counts[at]) & 0xff == whole;
            let holds_on = now.has_label_of(newest) & second.has_label_of(newest);
            let held_on = oldest.has_label_of(anchor) & first.has_label_of(newest);
            let may_be_in_a_group =
                now.is_some() & second.is_some() | oldest.is_some() & first.is_some();
            let is_quiet = holds_on & held_on & (moving <= question.moving_max);
            let runs = (lately & 0xff == runners_span) & (lately >> 8 >= span.div_ceil(4));
            sums.moving[at] = moving;
            sums.lately_moving[at] = (lately >> 8) as u8;
            sums.flags[at] = (IS_WHOLE * u8::from(is_whole))
                | (HOLDS_ON * u8::from(holds_on))
                | (HELD_ON * u8::from(held_on))
                | (IS_CANDIDATE * u8::from(is_whole & may_be_in_a_group))
                | (IS_QUIET * u8::from(is_quiet))
                | (RUNS * u8::from(runs))
                | (HAS_CHANGED * u8::from(now != newest));
        }
    }
}

impl Sums {
    /// What stands for the labels of the block's slices that a warning looks back at.
    #[inline(always)]
    fn late_words(&self, at: usize) -> [u64; 2] {
        let changes = self.late.changes[at].wrapping_add(self.fresh.changes[at]);
        [both(self.late.start[at], self.fresh.start[at]), changes]
    }

    /// The same for its other slices.
    #[inline(always)]
    fn early_words(&self, at: usize) -> [u64; 2] {
        [self.early.start[at].label().into(), self.early.changes[at]]
    }

    #[inline(always)]
    fn past(&self, question: &Question, first_slot: usize, at: usize) -> Past {
        Past {
            digest: link(link(question.key, self.late_words(at)), self.early_words(at)),
            slot: (first_slot + at) as u32,
            oldest: self.oldest[at],
            first: self.first[at],
            second: self.second[at],
            moving: self.moving[at],
            flags: self.flags[at],
        }
    }

    fn runner(&self, key: u64, at: usize) -> Runner {
        // Runners and blocks are asked for alike, so their digests are under different keys.
        let digest =
            link(link(!key, self.late_words(at)), [both(self.second[at], self.now[at]), 0]);
        let is_whole = self.flags[at] & IS_WHOLE != 0;
        Runner {
            digest,
            whole_digest: link(digest, self.early_words(at)),
            is_whole: u8::from(is_whole),
            moving: self.lately_moving[at],
        }
    }
}

#[inline(always)]
fn link(digest: u64, words: [u64; 2]) -> u64 {
    xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), digest)
}

#[inline(always)]
pub fn both(a: Mark, b: Mark) -> u64 {
    u64::from(a.label()) << 32 | u64::from(b.label())
}

/// A bit for each of 64 slots, set for those that have a flag.
#[inline(always)]
fn with_flag(flags: &[u8; 64], flag: u8) -> u64 {
    let mut bits = 0;
    for (bit, flags) in flags.iter().enumerate() {
        bits |= u64::from(flags & flag != 0) << bit;
    }
    bits
}
