//! Deciding a block without hearing from its quiet vehicles.
//!
//! A *quiet* vehicle has the same label in slice `n` as in `n-1`, and in `n-D` as in `n-D+1`. It has
//! hardly moved, and bears no banner. A block's quiet vehicles therefore lie in one overlap, the
//! *core*. If the core belongs to an old group, the banner's size tells how many they are. If the
//! core also holds the bearer and a majority of its old and of its new group, it carries the ID on,
//! and no event names its other members. The bearer can then stand for them.

use convoy_core::{Kind, Settings};

use super::wire::SAME_LABELS;
use super::{Candidate, kind};

/// The most moving segments that a quiet vehicle can have.
pub fn moving_max(settings: &Settings) -> u8 {
    (settings.duration_slices() / 4) as u8
}

/// A group's kind, unless it depends on how much its `quiet` members moved.
#[inline]
pub fn sure_kind(settings: &Settings, size: usize, moving: usize, quiet: usize) -> Option<Kind> {
    let most = moving + quiet * usize::from(moving_max(settings));
    Some(kind(settings, size, moving)).filter(|&least| least == kind(settings, size, most))
}

/// Whether a set that a cut held back may have had enough quiet vehicles for a group, if it had so many
/// others. Over half of such a set is in the cut, and so is never quiet.
pub fn may_have_been_held_with(settings: &Settings, others: usize) -> bool {
    others > settings.group_size as usize
}

/// Lets the bearer stand for the quiet vehicles of a block. Returns false if they must be heard.
pub fn account_for(settings: &Settings, members: &mut [Candidate]) -> bool {
    let (mut in_old, mut in_new, mut in_core, mut moving, mut bearer) = (0, 0, 0, 0, None);
    for (at, member) in members.iter().enumerate() {
        let (is_old, is_new) = (member.old_label == SAME_LABELS, member.label == SAME_LABELS);
        in_old += usize::from(is_old);
        in_new += usize::from(is_new);
        in_core += usize::from(is_old & is_new);
        moving += usize::from(member.moving) * usize::from(is_new);
        if let Some((_, size)) = member.old_group().filter(|_| is_old) {
            bearer = Some((at, size as usize));
        }
    }
    // Without an old group the quiet ones were held back, or are too few for a new one but may complete it.
    let Some((bearer, old_size)) = bearer else {
        return in_new == 0 && !may_have_been_held_with(settings, in_old);
    };
    // More than the group had is a collision, which shows once all are heard.
    let Some(quiet) = old_size.checked_sub(in_old) else { return false };
    let (core, new_size) = (in_core + quiet, in_new + quiet);
    let carries_on = members[bearer].label == SAME_LABELS
        && 2 * core > old_size.max(new_size)
        && new_size >= settings.group_size as usize
        && sure_kind(settings, new_size, moving, quiet).is_some();
    // Otherwise the bearer may be in another set than they are, which would then seem larger than it is.
    if carries_on {
        members[bearer].followers = quiet as u32;
    }
    quiet == 0 || carries_on
}
