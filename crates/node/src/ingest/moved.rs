//! Dealing fixes out again, after their shards have said that ranges have moved.

use convoy_core::{FixBatch, Verdict};

use super::IngestNode;
use super::gateway::{Gathered, gather, split};

use super::interval::URGENT;
use crate::shard::owners::Guess;

/// Leaves no verdict [`Verdict::Moved`]. The fixes wait outside the admission window, since that is
/// not for want of room.
pub(super) async fn deal_again(
    node: &IngestNode,
    is_light: bool,
    mut guess: Guess,
    fixes: &FixBatch,
    (mut verdicts, mut cause): Gathered,
) -> Gathered {
    while Verdict::Moved.is_among(&verdicts) {
        let moved = fixes.select(&Vec::from_iter(verdicts.iter().map(|it| *it == Verdict::Moved)));
        let (answers, fault) = match guess.revise(node).await {
            Ok(()) => {
                let (parts, homes) = split(&moved, guess.map(), None);
                let is_urgent = node.time_left(&moved) < URGENT;
                gather(&homes, node.forwarder.push(node, parts, is_light, is_urgent).await)
            }
            Err(fault) => (vec![Verdict::Retry; moved.len()], Some(fault.into())),
        };
        for (verdict, answer) in
            verdicts.iter_mut().filter(|it| **it == Verdict::Moved).zip(answers)
        {
            // A repeat of the earlier call may yet be served, when the fix is no longer ahead.
            *verdict = if answer == Verdict::Ahead { Verdict::Retry } else { answer };
        }
        cause = cause.or(fault);
    }
    (verdicts, cause)
}
