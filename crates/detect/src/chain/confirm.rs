//! Holding back a new convoy until its members' own fixes bear it out.
//!
//! A set that is held back gets no banner, so it is new again in the next slice, and nothing is stored.
//! Its members have moved too much to be quiet by then, so it cannot be overlooked. Few sets are new in
//! any slice, so shards send [`Trace`]s only in the second round, for the blocks that may need them.

use convoy_core::Settings;

use super::{Candidate, NO_LABELS, quiet};
use crate::cells::sets::Sets;
use crate::track::Trace;

/// Whether a vehicle that moved in so many segments cannot be quiet in the next slice, when one of them
/// has expired and another has been judged again.
pub fn is_under_way(settings: &Settings, moving: u8) -> bool {
    moving > quiet::moving_max(settings) + 2
}

/// Whether a set must be confirmed, if none of its members is in a group.
pub fn applies_to(settings: &Settings, set: &[Candidate]) -> bool {
    settings.warning_sizes().contains(&set.len())
        && set.iter().all(|it| it.followers == 0 && is_under_way(settings, it.moving))
}

/// Whether a block, which is sorted by label, may hold such a set. Its quiet vehicles may be missing.
pub fn needs_traces(settings: &Settings, members: &[Candidate]) -> bool {
    let bearers = members.iter().filter(|it| it.old_group().is_some());
    let mut olds = Vec::from_iter(bearers.map(|it| it.old_label));
    olds.sort_unstable();
    members.chunk_by(|a, b| a.label == b.label).any(|set| {
        set[0].label != NO_LABELS
            && applies_to(settings, set)
            && set.iter().all(|it| olds.binary_search(&it.old_label).is_err())
    })
}

/// Whether a chain of close traces joins enough of a set for a group.
pub fn holds(settings: &Settings, set: &[Candidate]) -> bool {
    let traces: Vec<Trace> = set.iter().filter_map(Candidate::trace).collect();
    let mut chains = Sets::new(traces.len());
    for (a, b) in (0..traces.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
        if traces[a].is_close_to(&traces[b], settings.radius_m) {
            chains.join(a as u32, b as u32);
        }
    }
    let mut sizes = vec![0; traces.len()];
    (0..traces.len() as u32).for_each(|member| sizes[chains.root(member) as usize] += 1);
    sizes.into_iter().any(|size| size >= settings.group_size)
}
