//! Finds the secure zone of a vehicle that had long been dark when its guard began.
//!
//! Its past is read backwards, an hour in each slice.

use std::cmp::Reverse;

use convoy_core::Millis;
use convoy_core::evidence::{Ask, Evidence, resting_part};

use super::scene::Scene;
use super::{Guard, Inquiry, LOOK_BACK_MS};
use crate::machine::Round;
use crate::places::DAY_MS;
use crate::state::State;

/// A long weekend.
pub const SLEEP_MS_MAX: Millis = 4 * DAY_MS;
/// So many are looked for in a slice. Those whose search has come least far go first.
const SOUGHT_MAX: usize = 64;

/// Where a search goes on that has reached an instant. Those of many slices then share their hours.
pub fn next_hour_ms(reached_ms: Millis) -> Millis {
    reached_ms + (-reached_ms).rem_euclid(LOOK_BACK_MS)
}

impl Guard {
    /// Ends the search once the guard has two fixes of its own. One alone shows no zone, so it joins the rest.
    pub(super) fn note_waking(&mut self, scene: &Scene) {
        if self.has_past || scene.track.len() > 1 {
            return (self.unsought_ms, self.rest) = Default::default();
        }
        self.unsought_ms.take_if(|it| scene.now_ms - *it >= SLEEP_MS_MAX);
        if let [lone] = scene.track
            && (self.unsought_ms.is_some() || !self.rest.is_empty())
            && self.rest.last().is_none_or(|it| it.time_ms < lone.time_ms)
        {
            self.rest.push(*lone);
            self.rest = resting_part(&self.rest, |it| it.time_ms).to_vec();
        }
    }

    /// Shows what the search has found to the plans of a scene, which may be new.
    pub(super) fn secure_where_it_rests(&mut self, scene: &Scene) {
        if !self.rest.is_empty() {
            self.secured.exit(&Scene { track: &self.rest, ..*scene });
        }
    }
}

impl Round {
    pub(super) fn inquire_into_sleepers(&mut self) {
        let mut all = std::mem::take(&mut self.patrol.sleepers);
        all.sort_by_key(|it| Reverse(it.0));
        let Some(&(until_ms, _)) = all.first() else { return };
        let first = all.into_iter().take(SOUGHT_MAX).take_while(|it| it.0 == until_ms);
        let from_ms = (self.end_ms() - SLEEP_MS_MAX).clamp(until_ms - LOOK_BACK_MS, until_ms);
        let (times_ms, vehicles) = (from_ms..until_ms, first.map(|it| it.1).collect());
        let ask = Ask { slice: self.slice, times_ms, vehicles, ..Ask::default() };
        self.patrol.inquiries.push((Inquiry::Sleepers, ask));
    }
}

impl State {
    pub(super) fn take_sleepers(&mut self, round: &Round, ask: &Ask, evidence: &Evidence) {
        if evidence.is_given_up {
            // Each further question would hold alerts as long.
            let sought = self.guards.iter().filter(|it| it.1.unsought_ms.is_some());
            for vehicle in Vec::from_iter(sought.map(|it| it.0.clone())) {
                self.guards.edit(&vehicle).into_iter().for_each(|it| it.unsought_ms = None);
            }
            return;
        }
        let (plans, now_ms) = (round.rules.plans(), round.end_ms());
        for vehicle in &ask.vehicles {
            let Some(guard) = self.guards.edit(vehicle) else { continue };
            let found = evidence.tracks.get(vehicle).map_or(&[][..], |it| it);
            let mut all = [found, &guard.rest].concat();
            // The first hour overlaps the one in which a lone fix was found.
            all.dedup_by_key(|it| it.time_ms);
            let track = resting_part(&all, |it| it.time_ms);
            // The hour's start may have cut its last fixes.
            let may_be_cut = !found.is_empty() && track.len() == all.len();
            guard.unsought_ms = Some(ask.times_ms.start)
                .filter(|it| (track.len() < 2 || may_be_cut) && now_ms - it < SLEEP_MS_MAX);
            guard.rest = track.to_vec();
            let all_plans = plans.get(vehicle).map_or(&[][..], |it| it);
            guard.secure_where_it_rests(&Scene::new(round, vehicle, all_plans, track));
            guard.unsought_ms.take_if(|_| guard.secured != Default::default());
        }
    }
}
