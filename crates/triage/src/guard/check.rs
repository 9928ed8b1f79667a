//! One guarded vehicle in one slice: each of its fixes once and in order, and then the slice's end.
//!
//! Only fixes from before the slice's end are judged. Those have all arrived by its close, so no delay
//! that ingest allows changes a finding.

use std::collections::BTreeMap;

use convoy_core::evidence::Evidence;
use convoy_core::{Fix, Millis, Vehicle};

use super::accuracy::{Bounds, Leaving};
use super::asleep::Past;
use super::dark::DARK_MS_DEFAULT;
use super::memo::Memo;
use super::rule::Finding::{self, Broken, IfLonely, Kept};
use super::rule::{Rule, graver};
use super::scene::Scene;
use super::sides::Returns;
use super::{Guard, corridor, crossing, fence, track};
use crate::machine::{Round, WATCHED_BEFORE_MS};
use crate::state::State;
use crate::{Intake, SilenceEnd, Subject};

/// What the instants of a slice add up to.
#[derive(Default)]
struct Findings {
    /// The rules whose alerts are open, until they are kept.
    open: Vec<Rule>,
    /// Those that have been, each with the vehicle's last fix then.
    kept: Vec<(Rule, Option<Fix>)>,
    /// The first breach of each rule since. If that is already over, the next slice ends its alert.
    breaches: Vec<(Rule, Finding)>,
    back_on_route: Returns,
    back_in_zone: Returns,
    /// The time of the fix after which the open `dark` alert began.
    dark_since_ms: Option<Millis>,
    /// Of `exit` and `corridor`, the time of the first fix that broke it, and what it knew then.
    bounds: BTreeMap<Rule, (Millis, Bounds)>,
}

impl Findings {
    fn is_broken(&self, rule: Rule) -> bool {
        self.open.contains(&rule)
            || self.breaches.iter().any(|it| it.0 == rule && matches!(it.1, Broken(..)))
    }

    fn note(&mut self, scene: &Scene, rule: Rule, finding: Option<Finding>) {
        match finding {
            Some(Kept) if self.open.contains(&rule) => {
                self.open.retain(|it| *it != rule);
                self.breaches.retain(|it| it.0 != rule);
                self.kept.push((rule, scene.track.last().copied()));
            }
            Some(Kept) | None => {}
            // The other rules are asked about the time of their first fix.
            Some(_)
                if matches!(rule, Rule::Stop | Rule::Dark | Rule::Frozen)
                    && !scene.is_guarded() => {}
            Some(_) if self.breaches.iter().any(|it| it.0 == rule) => {}
            Some(breach) => self.breaches.push((rule, breach)),
        }
    }
}

impl Guard {
    /// The fixes of its evidence, after those that it has kept from before.
    fn track(&self, round: &Round, past: &[Fix]) -> Vec<Fix> {
        let seen_from_ms = round.settings.start_of(round.slice) - WATCHED_BEFORE_MS;
        let last = &self.contact.last;
        // Until the last is out of sight, they are there only if the next was late.
        let last =
            if last.last().is_some_and(|it| it.time_ms < seen_from_ms) { &last[..] } else { &[] };
        let mut track = [last, &self.clues, past].concat();
        track.sort_by_key(|it| it.time_ms);
        track.dedup_by_key(|it| it.time_ms);
        track
    }

    /// Whether it knows the cause of an open `leap` alert.
    fn has_leapt(&self) -> bool {
        !self.trace.leaps.is_empty() || self.twin.is_raised()
    }

    /// Takes the time from the last fix of a scene to its instant.
    fn take_gap(&self, scene: &Scene, found: &mut Findings) {
        if found.dark_since_ms.take_if(|it| self.contact.outgrows(scene, *it)).is_some() {
            found.note(scene, Rule::Dark, Some(Kept));
        }
        found.note(scene, Rule::Dark, self.contact.dark(scene));
    }

    /// Takes the last fix of a scene.
    fn take_fix(&mut self, scene: &Scene, found: &mut Findings) {
        let [earlier @ .., fix] = scene.track else { return };
        let gap = Scene { track: earlier, ..*scene };
        self.take_gap(&gap, found);
        self.contact.hear(fix);
        let detour = corridor::follow(&mut self.detours, scene, true, &mut found.back_on_route);
        if detour.is_some() {
            let bounds = Bounds::Corridors(self.detours.clone());
            found.bounds.entry(Rule::Corridor).or_insert((fix.time_ms, bounds));
        }
        found.note(scene, Rule::Corridor, detour);
        self.exits.check_alibis(scene);
        self.exits.settle(scene, self.trace.stand);
        let exit = self.exits.follow(scene, true, &mut found.back_in_zone);
        if exit.is_some() {
            found
                .bounds
                .entry(Rule::Exit)
                .or_insert((fix.time_ms, Bounds::Zones(self.exits.clone())));
        }
        found.note(scene, Rule::Exit, exit);
        found.note(scene, Rule::Leap, self.twin.follow(scene));
        let is_first = !self.has_past && earlier.len() < 2;
        let landed = self.trace.step.map(|[_, to]| scene.at(to.time_ms));
        match self.trace.leap(scene, is_first) {
            // Nobody is told of it, so the way back is a leap of its own.
            Some(Broken(..)) if !landed.is_some_and(|it| it.is_guarded()) => {
                _ = self.trace.leaps.pop()
            }
            Some(Kept) if self.twin.is_raised() => {}
            leap => found.note(scene, Rule::Leap, leap),
        }
        self.has_past |= !earlier.is_empty();
        self.trace.follow_repeats(scene);
        found.note(scene, Rule::Frozen, self.trace.frozen(fix));
        let has_left = self.trace.follow_stand(scene, found.is_broken(Rule::Stop));
        found.note(scene, Rule::Stop, has_left.then_some(Kept));
        found.note(scene, Rule::Stop, self.trace.stop(scene));
    }

    /// Takes a slice, whose end this scene is.
    fn take_slice(&mut self, end: &Scene, past: Past, found: &mut Findings) {
        let (Scene { round, track, .. }, near) = (*end, fence::zones_near(end));
        let start_ms = round.settings.start_of(round.slice);
        let (judged, mut entry) = (track.partition_point(|it| it.time_ms < start_ms), None);
        for (count, fix) in (1..).zip(track).skip(judged) {
            let scene = Scene { now_ms: fix.time_ms, track: &track[..count], ..*end };
            self.secure_where_it_was(&Scene { track: &track[..count - 1], ..scene }, past);
            self.take_fix(&scene, found);
            self.visits.leave(&scene);
            entry = entry.or(self.visits.enter(&scene, &near));
        }
        let entry = entry.zip(self.visits.words(end));
        found.note(end, Rule::Entry, entry.map(|(fix, words)| Broken(fix, words)));

        // Plans and zones change between fixes too, but a fix from before a plan does not break it.
        self.visits.leave(end);
        corridor::follow(&mut self.detours, end, false, &mut found.back_on_route);
        self.secure_where_it_was(end, past);
        self.exits.follow(end, false, &mut found.back_in_zone);
        found.note(end, Rule::Leap, (!self.has_leapt()).then_some(Kept));
        found.note(end, Rule::Frozen, track.last().and_then(|it| self.trace.frozen(it)));
        found.note(end, Rule::Stop, graver(self.unheard_stop(end), self.trace.stop(end)));
        self.take_gap(end, found);

        let last = &track[track.len().saturating_sub(crossing::FIXES - 1)..];
        let fading =
            &last[..last.partition_point(|it| it.time_ms < end.now_ms - WATCHED_BEFORE_MS)];
        let is_odd = |[from, to]: [Fix; 2]| {
            track::is_jerk(&from, &to) || to.time_ms - from.time_ms > WATCHED_BEFORE_MS
        };
        let are_clues = !fading.is_empty()
            && (end.last_two().is_some_and(is_odd) || self.visits.has_prospect(end, &near));
        self.clues = if are_clues { fading.to_vec() } else { Vec::new() };
    }
}

impl State {
    pub(super) fn check(
        &self,
        round: &mut Round,
        (seen, evidence): (&[Fix], &Evidence),
        vehicle: &Vehicle,
        guard: &mut Guard,
    ) {
        let now_ms = round.end_ms();
        let rest = evidence.rests.get(vehicle).map_or(&[][..], |it| it);
        guard.begin_with(rest, now_ms);
        let (past, later) = seen.split_at(seen.partition_point(|it| it.time_ms < now_ms));
        let (track, orders) = (guard.track(round, past), round.orders(vehicle));
        guard.began_ms = guard.began_ms.or_else(|| orders.first_guarded_ms(&round.ruled_ms()));
        let is_leaving = round.patrol.leaving.contains(vehicle);
        // A flood that is refused must not hide the vehicles of a quiet shard for good.
        let is_turned_away = round.intake == Intake::Refusing
            && guard.contact.deaf_ms() < DARK_MS_DEFAULT
            && evidence.unreached.contains(vehicle);
        if (self.head.deaf_slice == Some(round.slice) || is_turned_away)
            && !(track.is_empty() && later.is_empty())
        {
            guard.contact.miss(round);
        }
        // That watch sees the later fixes, so it is done with a gap before the guard is.
        // One that may be parked ranks too low to stand in for `dark`.
        let is_silent =
            round.patrol.open(vehicle, Subject::Silent).any(|id| !self.alerts[id].may_be_parked());
        guard.contact.is_silence = !guard.contact.last.is_empty()
            && (is_silent
                || (guard.contact.is_silence
                    && seen.last() != guard.contact.last.last()
                    && !seen.is_empty())
                // The silence has ended with the watch, and nothing is to take its place.
                || (guard.contact.is_silence && !orders.is_guarded_at(round.settings.close_of(round.slice)))
                || self.awaits_silence(vehicle));

        let memo = Memo::new(&track);
        let end = Scene { memo: Some(&memo), ..Scene::new(round, &orders, &track) };
        if is_leaving {
            // Their alerts have ended with the guard.
            guard.visits.end_all(round.settings.start_of(round.slice));
            guard.trace.leaps.clear();
            guard.twin = Default::default();
        }
        let entries =
            Vec::from_iter(round.patrol.open(vehicle, Subject::Guard(Rule::Entry)).cloned());
        for id in &entries {
            if !guard.visits.sustain(id.born) {
                let places = [self.alerts[id].life.raised.1]
                    .into_iter()
                    .chain(track.last().map(|it| it.point));
                places.for_each(|it| guard.visits.adopt(&end, id.born, it));
            }
        }
        if !guard.has_leapt() && round.patrol.broken(vehicle).contains(&Rule::Leap) {
            // Release 0.6.0 did not store whether a step had been raised.
            guard.trace.leaps.extend(guard.trace.step.take().map(|it| it[0]));
        }
        let mut found = Findings { open: round.patrol.broken(vehicle), ..Findings::default() };
        let dark = round.patrol.open(vehicle, Subject::Guard(Rule::Dark)).next();
        found.dark_since_ms =
            dark.and_then(|id| Some(self.alerts[id].last.as_ref()?.silence?.last_fix_ms));
        let [detours, exits] = [Rule::Corridor, Rule::Exit]
            .map(|it| Vec::from_iter(round.patrol.open(vehicle, Subject::Guard(it)).cloned()));
        guard.detours.adopt(detours.iter().map(|it| it.born));
        guard.exits.alerts.adopt(exits.iter().map(|it| it.born));
        let late = evidence.last_late.get(vehicle).copied().or(guard.late);
        guard.take_slice(&end, Past { rest, late: late.as_ref() }, &mut found);
        guard.late = late.filter(|late| track.last().is_none_or(|it| it.time_ms < late.time_ms));

        for id in entries.iter().filter(|it| !guard.visits.sustain(it.born)) {
            self.end_breach(round, id, SilenceEnd::LeftZone, track.last());
        }
        for (rule, open, sides, returns) in [
            (Rule::Corridor, detours, &guard.detours, &found.back_on_route),
            (Rule::Exit, exits, &guard.exits.alerts, &found.back_in_zone),
        ] {
            for id in open.iter().filter(|it| !sides.sustain(it.born)) {
                self.end_breach(round, id, SilenceEnd::Kept(rule), returns.get(&id.born));
            }
        }
        found.kept.iter().for_each(|(rule, at)| self.clear(round, vehicle, *rule, at.as_ref()));
        guard.limited.retain(|it| round.patrol.is_told(vehicle, *it));
        guard.contact.remember(&track, later.first());
        self.survey(round, vehicle, guard);
        for (rule, finding) in found.breaches {
            let is_wait = matches!(rule, Rule::Stop | Rule::Dark);
            match finding {
                IfLonely(fix, words) => {
                    self.doubt(round, (vehicle.clone(), rule, fix, words), guard)
                }
                Broken(fix, words) if let Some((seen_ms, bounds)) = found.bounds.remove(&rule) => {
                    let (breach, track) = ((vehicle.clone(), rule, fix, words), track.clone());
                    round.patrol.exits.push(Leaving { breach, seen_ms, bounds, track });
                }
                Broken(fix, words) => {
                    guard.limited.extend(is_wait.then_some(rule));
                    round.raise_once((vehicle.clone(), rule, fix, words));
                }
                Kept => {}
            }
        }

        if is_leaving {
            return;
        }
        if let Some((first, None)) = track.last().and_then(|it| guard.trace.lasting_repeats(it))
            && orders.is_guarded_at(now_ms)
        {
            round.patrol.repeaters.push((first.time_ms, vehicle.clone()));
        }
        self.look_behind(round, (seen, evidence), vehicle, guard);
    }
}
