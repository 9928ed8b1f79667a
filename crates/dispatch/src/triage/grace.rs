//! Gives vehicles time to report again after the cluster may have taken no fixes. It does no I/O.
//!
//! Such a time is no vehicle's silence. So one that was last heard before it is not missed until the
//! cluster has since been listening for `gap_ms_max`.

use std::collections::{HashMap, VecDeque};

use convoy_core::{Millis, Settings};
use serde::{Deserialize, Serialize};

/// Looks that are more than this many slices apart had a break between them.
const STEP_SLICES_MAX: Millis = 2;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Graces {
    /// When each deaf time ended, and for how long the cluster has listened since. The oldest is first.
    running: VecDeque<(Millis, Millis)>,
    /// Vehicles that were last heard before this have had theirs.
    pub served_ms: Millis,
}

impl Graces {
    /// Takes a look at `now_ms`, which is `step_ms` after the one before.
    pub fn pass(
        &mut self,
        settings: &Settings,
        now_ms: Millis,
        step_ms: Millis,
        is_refusing: bool,
    ) {
        // A break counts for one slice, so that rounds which are always slow still end a grace.
        let listened_ms = if is_refusing { 0 } else { step_ms.clamp(0, settings.slice_ms) };
        self.running.iter_mut().for_each(|(_, since_ms)| *since_ms += listened_ms);
        while let Some((ended_ms, _)) = self.running.pop_front_if(|it| it.1 >= settings.gap_ms_max)
        {
            self.served_ms = ended_ms;
        }
        if is_refusing || step_ms > STEP_SLICES_MAX * settings.slice_ms {
            self.running.pop_back_if(|(_, since_ms)| *since_ms == 0);
            self.running.push_back((now_ms, 0));
        }
    }

    pub fn cover(&self, heard_ms: Millis) -> bool {
        self.running.back().is_some_and(|it| (self.served_ms..it.0).contains(&heard_ms))
    }
}

/// How many fixes each node has saved, and how many it has told to retry.
pub type Counts = HashMap<String, [u64; 2]>;

/// Tells whether the cluster refuses all fixes.
#[derive(Default)]
pub struct Intake {
    counts: Counts,
    /// When it last refused some, if it has saved none since.
    refused_ms: Option<Millis>,
}

impl Intake {
    pub fn is_refusing(&mut self, settings: &Settings, now_ms: Millis, counts: Counts) -> bool {
        let [has_saved, has_refused] = [0, 1].map(|column| {
            let has_grown = |(node, new): (_, &[u64; 2])| {
                self.counts.get(node).is_some_and(|old| new[column] > old[column])
            };
            counts.iter().any(has_grown)
        });
        self.counts.extend(counts);
        self.refused_ms = has_refused.then_some(now_ms).or(self.refused_ms).filter(|_| !has_saved);
        // A tracker may try again only with its next report.
        self.refused_ms.is_some_and(|refused_ms| now_ms - refused_ms <= settings.gap_ms_max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slices in which a node with these counts is found to refuse.
    fn refusing(counts: impl Fn(u64) -> [u64; 2]) -> Vec<u64> {
        let (settings, mut intake) = (Settings::default(), Intake::default());
        let refuses = |slice: &u64| {
            let counts = [("node".into(), counts(*slice))].into();
            intake.is_refusing(&settings, *slice as Millis * 10_000, counts)
        };
        (0..20).filter(refuses).collect()
    }

    #[test]
    fn a_cluster_refuses_from_a_retry_until_it_saves_or_nobody_asks_any_more() {
        assert_eq!(refusing(|it| [it.min(4) + it / 9, 7 + it.min(8) / 6]), [6, 7, 8]);
        assert_eq!(refusing(|it| [3, it.min(1)]), [1, 2, 3, 4, 5, 6, 7]);
    }

    #[test]
    #[should_panic(expected = "they are raised")]
    fn trucks_whose_shard_refuses_while_others_save_get_time_to_report_again() {
        let counts = |it: u64| [6 * (it + it.min(5)), 6 * it.saturating_sub(5)];
        assert!(refusing(counts).contains(&19), "they are raised");
    }

    #[test]
    fn a_flood_that_is_refused_holds_back_no_silence() {
        assert_eq!(refusing(|it| [it, 1_000 * it]), [0; 0]);
    }
}
