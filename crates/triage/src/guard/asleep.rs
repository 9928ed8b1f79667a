//! Gives a guard the last fixes of a vehicle that was already silent. The shards keep those.
//!
//! They come with each slice's evidence for as long as they can matter, so a guard stores only the late position.

use std::collections::BTreeSet;

use convoy_core::{Fix, Millis, Vehicle, rest};

use super::Guard;
use super::presence::Hints;
use super::scene::Scene;
use crate::machine::Round;
use crate::state::{State, walk};

/// One that was heard this lately has gone dark. One that was not has been left somewhere.
const DARK_WITHIN_MS: Millis = 3_600_000;

/// What the shards keep of a silent vehicle.
#[derive(Clone, Copy)]
pub struct Past<'a> {
    pub rest: &'a [Fix],
    /// Its latest late position.
    pub late: Option<&'a Fix>,
}

impl Guard {
    /// Whether it has fallen silent, in no zone that a plan has secured so far.
    fn sleeps_unsecured(&self, silent_at_ms: Millis) -> bool {
        let is_silent = self.contact.last.last().is_some_and(|fix| fix.time_ms < silent_at_ms);
        is_silent && !self.exits.is_secured()
    }

    /// Begins with a recent rest, as if it had seen those fixes.
    pub(super) fn begin_with(&mut self, rest: &[Fix], now_ms: Millis) {
        let is_recent = rest.last().is_some_and(|fix| now_ms - fix.time_ms <= DARK_WITHIN_MS);
        if is_recent && !self.has_past {
            self.clues.append(&mut self.contact.last);
            self.clues.extend(rest);
            self.has_past = rest.len() > 1;
        }
    }

    /// Shows where it was last to the plans of a scene, which may have begun since. A rest of any age counts.
    pub(super) fn secure_where_it_was(&mut self, scene: &Scene, past: Past) {
        let hints = Hints { stood_at: self.trace.stand.map(|it| it.point), late: past.late };
        if past.rest.is_empty() || self.exits.is_secured() {
            return self.exits.secure(scene, hints);
        }
        // A guard that saw the last fixes has kept fewer than the rest has.
        let mut track = [scene.track, past.rest].concat();
        track.sort_by_key(|it| it.time_ms);
        track.dedup_by_key(|it| it.time_ms);
        self.exits.secure(&Scene { track: &track, ..*scene }, hints);
    }
}

impl State {
    /// The guarded vehicles whose rests a slice needs: those that lack a past, and those that a plan
    /// may secure where they sleep, unless a late position shows that they have left.
    pub fn sleepers(&self, round: &Round) -> BTreeSet<Vehicle> {
        let silent_at_ms = rest::silent_at_ms(&round.settings, round.slice);
        let has_secure_zones = |vehicle| {
            round.orders(vehicle).plans.iter().any(|(_, plan)| !plan.secure_zones.is_empty())
        };
        let (mut guards, mut sleepers) = (walk(&self.guards), Vec::new());
        for vehicle in &round.patrol.vehicles {
            let known = guards(vehicle).filter(|guard| guard.has_past);
            if known.is_none_or(|it| it.sleeps_unsecured(silent_at_ms) && has_secure_zones(vehicle))
            {
                sleepers.push(vehicle.clone());
            }
        }
        sleepers.into_iter().collect()
    }
}
