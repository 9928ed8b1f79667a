//! Where an alarm was. One without a position is at its vehicle's last before it, which may have to be looked up.

use convoy_core::evidence::{Ask, Evidence};
use convoy_core::time::rfc3339;
use convoy_core::{Alarms, Fix};

use super::{Inquiry, LOOK_BACK_MS};
use crate::IncidentId;
use crate::case::Case;
use crate::machine::Round;

/// So many are looked up in a slice, the presses first.
const LOOK_UPS_MAX: usize = 128;

/// What a vehicle's alert says of its new alarms.
pub struct Telling {
    pub id: IncidentId,
    /// The latest of them, at its likely time.
    pub fix: Fix,
    pub has_own_time: bool,
    pub has_press: bool,
    pub names: Alarms,
    /// How many the alert has in all, and their names.
    pub total: (u32, Alarms),
    /// The position that is nearest in time, if possible before it.
    pub near: Option<Fix>,
}

impl Telling {
    /// Raises the alert, at the best of these positions and those that it was given before.
    pub fn raise(&mut self, round: &mut Round, known: impl Iterator<Item = Fix>) {
        let Fix { time_ms, point, .. } = self.fix;
        // An earlier one wins, and is sought as far back as a later one may lie ahead.
        let known = known.filter(|it| it.time_ms <= time_ms + LOOK_BACK_MS);
        let distance = |it: &Fix| (it.time_ms > time_ms, it.time_ms.abs_diff(time_ms));
        self.near = known.chain(self.near).min_by_key(distance);
        let (place, whence) = match (self.fix.is_unplaced(), self.near) {
            (false, _) if self.has_own_time => {
                (point, format!("with its position of {}", rfc3339(time_ms)))
            }
            (false, _) => (point, "with a position, but without a usable time".into()),
            (true, Some(it)) => (
                it.point,
                format!("without a position; this place is that of {}", rfc3339(it.time_ms)),
            ),
            (true, None) => (point, "without a position; its place is unknown".into()),
        };
        let list = |it: Alarms| Vec::from_iter(it.names()).join(", ");
        let mut words = format!("its tracker has sent {}, {whence}", list(self.names));
        if let (count @ 2.., names) = self.total {
            words += &format!(" ({count} alarms in all: {})", list(names));
        }
        let mut case = Case::of_silence(round.slice, &self.id, Fix::new(time_ms, place));
        (case.alarms, case.alert.breach) = (self.total.0, Some(words));
        round.cases.insert(self.id.clone(), case);
    }
}

impl Round {
    pub(super) fn inquire_into_places(&mut self) {
        let (mut all, oldest_ms) =
            (std::mem::take(&mut self.patrol.unplaced), self.end_ms() - LOOK_BACK_MS);
        all.retain(|it| it.fix.time_ms >= oldest_ms);
        all.sort_by_key(|it| !it.has_press);
        all.truncate(LOOK_UPS_MAX);
        let window = |Telling { fix, near, .. }: &Telling| match near.map(|it| it.time_ms) {
            Some(near_ms) if near_ms <= fix.time_ms => near_ms.max(oldest_ms)..fix.time_ms + 1,
            near_ms => oldest_ms..near_ms.unwrap_or(fix.time_ms + LOOK_BACK_MS) + 1,
        };
        let whole = all.iter().map(window).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        // The slice's own evidence has had the rest.
        let past = whole.map(|it| it.start..it.end.min(self.end_ms()));
        let Some(times_ms) = past.filter(|it| !it.is_empty()) else { return };
        let vehicles = all.iter().map(|it| it.id.vehicle.clone()).collect();
        let ask = Ask { slice: self.slice, times_ms, vehicles, with_kept: true, ..Ask::default() };
        self.patrol.inquiries.push((Inquiry::Places(all), ask));
    }

    pub(super) fn take_places(
        &mut self,
        all: Vec<Telling>,
        Evidence { tracks, kept, .. }: &Evidence,
    ) {
        for mut it in all {
            let found = [tracks, kept].map(|all| all.get(&it.id.vehicle));
            it.raise(self, found.into_iter().flatten().flatten().copied());
        }
    }
}
