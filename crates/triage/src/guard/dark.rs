//! When a guarded vehicle was last heard, and whether that is too long ago.

use convoy_core::{Fix, Millis, Settings, Slice};
use serde::{Deserialize, Serialize};

use super::Guard;
use super::plan::Plan;
use super::rule::Finding::{self, Broken, IfLonely, Kept};
use super::rule::in_words;
use super::scene::Scene;
use super::track::is_at;
use crate::last_leg::{self, LEG_MS};
use crate::machine::{Round, WATCHED_BEFORE_MS};
use crate::state::State;

pub const DARK_MS_DEFAULT: Millis = 300_000;

/// It is empty while the next fix has always come, and the cluster listens.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    /// Enough of its last fixes to tell where it is.
    pub last: Vec<Fix>,
    pub was_driving: bool,
    /// For how long since then the cluster could not have heard it, and until when.
    pub deaf: Option<(Millis, Millis)>,
    /// Whether this gap is left to the watch for silences.
    pub is_silence: bool,
}

impl State {
    /// Has the outage in which the last slice ended go on through a later one.
    pub fn miss_through(&mut self, settings: &Settings, last: Slice) {
        let [from_ms, until_ms] = [self.head.slice, last].map(|it| settings.close_of(it));
        let missed =
            self.guards.iter().filter(|it| it.1.contact.deaf.is_some_and(|it| it.1 > from_ms));
        for vehicle in Vec::from_iter(missed.map(|it| it.0.clone())) {
            let Some(contact) = self.guards.edit_shared(&vehicle).map(|it| &mut it.contact) else {
                continue;
            };
            contact.deaf =
                Some((contact.deaf_ms() + until_ms - from_ms, until_ms + settings.slice_ms));
        }
        self.head.deaf_slice = Some(last);
    }
}

fn limit_ms(scene: &Scene, planned_ms: Option<Millis>) -> Millis {
    planned_ms.unwrap_or(DARK_MS_DEFAULT.max(scene.round.settings.gap_ms_max))
}

impl Contact {
    pub fn deaf_ms(&self) -> Millis {
        self.deaf.map_or(0, |it| it.0)
    }

    /// Takes a slice before whose close the cluster could not have heard it.
    pub fn miss(&mut self, Round { settings, slice, .. }: &Round) {
        let close_ms = settings.close_of(*slice);
        // An outage begins and ends within slices that have some fixes.
        let goes_on = self.deaf.is_some_and(|it| it.1 >= close_ms);
        let more_ms = settings.slice_ms * if goes_on { 1 } else { 3 };
        self.deaf = Some((self.deaf_ms() + more_ms, close_ms + settings.slice_ms));
    }

    /// Takes a fix, once the gap before it has been judged.
    pub fn hear(&mut self, fix: &Fix) {
        let rest =
            |(span_ms, until_ms): (Millis, _)| (span_ms.min(until_ms - fix.time_ms), until_ms);
        self.deaf = self.deaf.map(rest).filter(|it| it.0 > 0);
        self.is_silence = false;
    }

    /// Keeps the end of a track, unless the next fix has come, and soon enough to be seen with it.
    pub fn remember(&mut self, track: &[Fix], next: Option<&Fix>) {
        let Some(last) = track.last().filter(|it| self.last.last() != Some(it)) else { return };
        if next.is_some_and(|it| it.time_ms - last.time_ms <= WATCHED_BEFORE_MS) {
            return (self.last, self.was_driving) = Default::default();
        }
        let before = |span_ms| track.partition_point(|it| it.time_ms <= last.time_ms - span_ms);
        let kept = [before(LEG_MS), track.len() - 1, track.len()];
        self.last = kept.map(|it| track[it.saturating_sub(1)]).into();
        self.last.dedup();
        let recent = before(2 * WATCHED_BEFORE_MS).min(track.len().saturating_sub(2));
        self.was_driving = last_leg::was_driving(&track[recent..]);
    }

    /// Judges the time from the last fix of a scene to its instant.
    pub fn dark(&self, scene: &Scene) -> Option<Finding> {
        scene.by_limits(|it| it.dark_ms_max, |scene, planned_ms| self.dark_by(scene, planned_ms))
    }

    /// Whether this gap breaks the service's limit, while only a tenant's has kept an earlier gap's alert open.
    pub fn outgrows(&self, scene: &Scene, alerts_fix_ms: Millis) -> bool {
        let is_tenants =
            |it: &Plan| it.is_tenants || (it.is_declared && scene.undeclared().is_some());
        let [planned_ms, of_tenant_ms] = [false, true].map(|of_tenant| {
            let plans = scene.plans().filter(|it| is_tenants(it) == of_tenant);
            plans.filter_map(|it| it.dark_ms_max).min()
        });
        let Some([before, last]) = scene.last_two() else { return false };
        of_tenant_ms.is_some()
            && alerts_fix_ms < last.time_ms
            && last.time_ms - before.time_ms <= limit_ms(scene, planned_ms)
            && scene.is_services()
            && matches!(self.dark_by(scene, planned_ms), Some(Broken(..) | IfLonely(..)))
    }

    fn dark_by(&self, scene: &Scene, planned_ms: Option<Millis>) -> Option<Finding> {
        let last = *scene.track.last()?;
        let limit_ms = limit_ms(scene, planned_ms);
        if scene.now_ms - last.time_ms <= limit_ms {
            // A lone fix that gets past a jammer ends nothing.
            let is_lone = scene.last_two().is_some_and(|[a, b]| b.time_ms - a.time_ms > limit_ms);
            return (!is_lone).then_some(Kept);
        } else if scene.now_ms - last.time_ms - self.deaf_ms() <= limit_ms
            || (self.is_silence && planned_ms.is_none())
        {
            return None;
        }
        let finding = if planned_ms.is_some() || self.was_driving { Broken } else { IfLonely };
        Some(finding(last, format!("it has sent nothing for over {}", in_words(limit_ms))))
    }
}

impl Guard {
    /// Holds a silence against its plans' limits for a stop. Many trackers go off with the engine, so one that was
    /// not driving stands where it was last heard. Without such a limit, `dark` tells of it sooner.
    pub(super) fn unheard_stop(&self, scene: &Scene) -> Option<Finding> {
        let Some(last) = scene.track.last() else { return Some(Kept) };
        let unheard_ms = scene.now_ms - last.time_ms;
        // Until then, whether it was driving is known only if its next fix is late.
        let is_silent = unheard_ms > WATCHED_BEFORE_MS && scene.is_silence(unheard_ms);
        if !is_silent || self.contact.was_driving || self.trace.is_frozen() {
            return Some(Kept);
        }
        let halt = Fix::new(last.time_ms.max(self.began_ms.unwrap_or(Millis::MIN)), last.point);
        let seen = self.trace.stand.filter(|it| is_at(it.point, last));
        let stand = seen.unwrap_or(halt);
        // If it was not seen to stand there, its last fix may be wild.
        let few = scene.last_few().filter(|_| seen.is_none()).unwrap_or_default();
        let judge = |scene: &Scene, planned_ms: Option<Millis>| {
            let stood_ms = scene.now_ms - stand.time_ms;
            let may_stand = || few.iter().chain([&stand]).any(|it| scene.may_stand_at(it.point));
            let Some(limit_ms) = planned_ms.filter(|it| stood_ms > *it && !may_stand()) else {
                return Some(Kept);
            };
            let words =
                format!("it stopped over {} ago, and has fallen silent", in_words(limit_ms));
            let deaf_ms = self.contact.deaf_ms();
            (stood_ms - deaf_ms > limit_ms && scene.is_silence(unheard_ms - deaf_ms))
                .then_some(Broken(stand, words))
        };
        scene.by_limits(|it| it.stop_ms_max, judge)
    }
}
