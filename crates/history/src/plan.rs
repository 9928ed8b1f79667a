//! Which segments to delete or rewrite next.
//!
//! The first merge takes about half an hour of files. At a large fleet's rate that already makes a
//! full segment, so each fix is written once more and never again. A small fleet's go on up the tiers.

use std::ops::Range;

use convoy_core::Millis;

use crate::{Kind, Segment};

/// A merged segment of this size is merged no further.
const FULL_BYTES: u64 = 64 << 20;
/// A merge takes no further input once it has this much.
const INPUT_BYTES_ENOUGH: u64 = 256 << 20;
const SPAN_MS_MAX: Millis = 32 * 86_400_000;
/// Retention deletes whole segments, so one spans at most this fraction of the period.
const SEGMENTS_A_PERIOD: Millis = 16;

/// How many files make a step worth taking. Tests lower them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Of the log's small files, before they are taken over.
    pub adopt_files: usize,
    /// Of those, before they are merged.
    pub first_fan_in: usize,
    /// Of merged ones, before they are merged again.
    pub fan_in: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { adopt_files: 16, first_fan_in: 32, fan_in: 8 }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Policy {
    pub limits: Limits,
    /// How long segments stay on the disks, if they then go to an object store, and merge no more.
    pub local_ms: Option<Millis>,
    /// What is earlier may be deleted.
    pub keep_from_ms: Millis,
    /// `None` if everything is kept.
    pub retention_ms: Option<Millis>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Task {
    Delete(Range<usize>),
    /// Makes one segment of these, without what has expired.
    Rewrite(Range<usize>),
}

/// Only segments that are `at_hand` are rewritten. Each kind is a series of its own.
pub fn plan(
    segments: &[Segment],
    policy: Policy,
    at_hand: impl Fn(&Segment) -> bool,
) -> Option<Task> {
    let (mut start, mut rewrite) = (0, None);
    for series in segments.chunk_by(|a, b| a.kind == b.kind) {
        let shift = |places: Range<usize>| start + places.start..start + places.end;
        match plan_series(series, policy, &at_hand) {
            Some(Task::Delete(places)) => return Some(Task::Delete(shift(places))),
            Some(Task::Rewrite(places)) => _ = rewrite.get_or_insert(Task::Rewrite(shift(places))),
            None => {}
        }
        start += series.len();
    }
    rewrite
}

fn plan_series(
    segments: &[Segment],
    policy: Policy,
    at_hand: impl Fn(&Segment) -> bool,
) -> Option<Task> {
    let expired = segments.iter().take_while(|it| it.span_ms.1 < policy.keep_from_ms).count();
    if expired > 0 {
        return Some(Task::Delete(0..expired));
    }
    let period_ms = policy.retention_ms.unwrap_or(Millis::MAX);
    let span_ms_max = (period_ms / SEGMENTS_A_PERIOD).min(SPAN_MS_MAX);
    // It was merged under a longer retention.
    let oldest = segments.first()?;
    let overdue_ms = policy.keep_from_ms.saturating_sub(oldest.span_ms.0);
    let may_be_long = oldest.index.is_some() || oldest.kind == Kind::Repeats;
    if may_be_long && overdue_ms > span_ms_max && at_hand(oldest) {
        return Some(Task::Rewrite(0..1));
    }
    let span_ms_max = span_ms_max.min(policy.local_ms.unwrap_or(Millis::MAX) / 2);
    let is_open = |it: &Segment| {
        let stays = it.remote.is_none() && !it.is_owed_to_store();
        stays && (it.level == 0 || it.length < FULL_BYTES) && at_hand(it)
    };
    let mut start = 0;
    for run in segments.chunk_by(|a, b| a.level == b.level && is_open(a) && is_open(b)) {
        for skipped in 0..run.len() {
            match merge_from(&run[skipped..], policy.limits, span_ms_max) {
                Some(1) => {}
                Some(count) => {
                    return Some(Task::Rewrite(start + skipped..start + skipped + count));
                }
                None => break,
            }
        }
        start += run.len();
    }
    None
}

/// How many of a run to merge with its first, if it is worth waiting for no more.
fn merge_from(run: &[Segment], limits: Limits, span_ms_max: Millis) -> Option<usize> {
    let fan_in = if run[0].level == 0 { limits.first_fan_in } else { limits.fan_in };
    let mut bytes = 0;
    for (place, segment) in run.iter().enumerate() {
        if segment.span_ms.1 - run[0].span_ms.0 > span_ms_max {
            return Some(place.max(1));
        }
        bytes += segment.length;
        if place + 1 == fan_in || bytes >= INPUT_BYTES_ENOUGH {
            return Some(place + 1);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Catalog, Edit};

    const MINUTE_MS: Millis = 60_000;
    const DAY_MS: Millis = 1_440 * MINUTE_MS;

    fn segment(span_ms: (Millis, Millis), length: u64, level: u8) -> Segment {
        Segment {
            kind: Kind::Fixes,
            name: String::new(),
            length,
            checksum: 0,
            born: 0,
            span_ms,
            level,
            index: (level > 0).then_some((0, 0)),
            remote: None,
        }
    }

    /// Does every task, and returns the bytes that it has written.
    fn tidy(catalog: &mut Catalog, policy: Policy) -> u64 {
        let mut written = 0;
        while let Some(task) = plan(&catalog.segments, policy, |_| true) {
            let edit = match task {
                Task::Delete(places) => Edit::Replace(places, None),
                Task::Rewrite(places) => {
                    let inputs = &catalog.segments[places.clone()];
                    let first_ms = inputs[0].span_ms.0.max(policy.keep_from_ms);
                    let span_ms = (first_ms, inputs[inputs.len() - 1].span_ms.1);
                    let length = inputs.iter().map(|it| it.length).sum();
                    written += length;
                    Edit::Replace(places, Some(segment(span_ms, length, inputs[0].level + 1)))
                }
            };
            catalog.apply(edit);
        }
        written
    }

    /// The catalog in the end, the most files that it ever had, and how often each byte was rewritten.
    fn age(days: Millis, minute_bytes: u64, retention_ms: Option<Millis>) -> (Catalog, usize, f64) {
        let (mut catalog, mut files_max, mut written) = (Catalog::default(), 0, 0);
        for now_ms in (0..days * DAY_MS).step_by(MINUTE_MS as usize) {
            let minute = segment((now_ms, now_ms + MINUTE_MS - 1), minute_bytes, 0);
            catalog.apply(Edit::Adopt(vec![minute]));
            let keep_from_ms = retention_ms.map_or(Millis::MIN, |period_ms| now_ms - period_ms);
            written +=
                tidy(&mut catalog, Policy { keep_from_ms, retention_ms, ..Policy::default() });
            files_max = files_max.max(catalog.segments.len());
        }
        (catalog, files_max, written as f64 / (minute_bytes * days as u64 * 1_440) as f64)
    }

    #[test]
    fn a_year_of_a_small_fleet_is_a_few_dozen_files() {
        let (catalog, files_max, rewrites) = age(365, 1_000, None);
        assert_eq!(catalog.bytes(false), 365 * 1_440 * 1_000);
        assert!(files_max < 80 && rewrites < 5.0, "{files_max} files, {rewrites} rewrites");
    }

    #[test]
    fn a_large_fleets_fixes_are_rewritten_once() {
        let (_, files_max, rewrites) = age(1, 9 << 20, None);
        assert!(files_max < 80 && rewrites <= 1.0, "{files_max} files, {rewrites} rewrites");
    }

    #[test]
    fn retention_keeps_at_most_a_sixteenth_more_also_when_it_is_shortened() {
        let (mut catalog, files_max, _) = age(100, 1_000, Some(32 * DAY_MS));
        assert!((66 * DAY_MS..=68 * DAY_MS).contains(&catalog.segments[0].span_ms.0));
        assert!(files_max < 80, "{files_max}");
        for days in 1..8 {
            let keep_from_ms = (92 + days) * DAY_MS;
            tidy(
                &mut catalog,
                Policy { keep_from_ms, retention_ms: Some(DAY_MS), ..Policy::default() },
            );
            let surplus_ms = keep_from_ms - catalog.segments[0].span_ms.0;
            assert!((0..=DAY_MS / 16).contains(&surplus_ms), "{surplus_ms}");
        }
    }

    #[test]
    fn late_fixes_are_merged_and_deleted_apart_from_timely_ones() {
        let mut catalog = Catalog::default();
        for minute in 0..40 {
            let late = Segment { kind: Kind::Late, ..segment((minute, minute), 1, 0) };
            let timely = (minute % 2 == 1).then(|| segment((minute, minute), 1, 0));
            catalog.apply(Edit::Adopt([late].into_iter().chain(timely).collect()));
        }
        let task = |keep_from_ms| {
            plan(&catalog.segments, Policy { keep_from_ms, ..Policy::default() }, |_| true)
        };
        assert_eq!([0, 1].map(task), [Some(Task::Rewrite(20..52)), Some(Task::Delete(20..21))]);
    }

    #[test]
    fn a_missing_segment_holds_up_no_other() {
        let minutes = Vec::from_iter((0..40).map(|minute| segment((minute, minute), 1, 0)));
        let policy = Policy::default();
        assert_eq!(plan(&minutes, policy, |it| it.span_ms.0 != 3), Some(Task::Rewrite(4..36)));
    }
}
