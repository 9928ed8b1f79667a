//! Opens and closes a vehicle's episodes, and puts each event into words.

use convoy_core::{TripEvent, TripEventType, Vehicle};

use super::Look;
use super::company::Verdict;
use crate::trips::state::{Run, flag, note};

/// The reason of an alert about a gap that nothing explains.
pub(crate) const UNOBSERVED: &str = "unobserved";

/// Why an episode ended.
#[derive(Clone, Copy)]
pub(super) enum Ending {
    Rejoined,
    Usual,
    Moving,
    Replaced,
    Arrived,
    Parked,
    Silent,
}

impl Ending {
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Rejoined => ("rejoined", "back on a usual route"),
            Self::Usual => ("recovered", "back to the usual pace"),
            Self::Moving => ("moving", "moving again"),
            Self::Replaced => ("replaced", "another pace alert takes over"),
            Self::Arrived => ("arrived", "stopped at a known place"),
            Self::Parked => ("parked", "the trip ended away from any known place"),
            Self::Silent => ("silent", "no position for 5 min"),
        }
    }
}

fn length(metres: f32) -> String {
    match (metres / 10.0 + 0.5) as u32 {
        tens @ ..100 => format!("{tens}0 m"),
        tens => format!("{}.{} km", (tens + 5) / 100, (tens + 5) / 10 % 10),
    }
}

/// To a tenth, which is finer than the margin of any alert.
fn minutes(seconds: f32) -> String {
    (f64::from((seconds / 6.0 + 0.5) as u32) / 10.0).to_string()
}

impl Look<'_> {
    fn trips_like_it(verdict: Verdict) -> String {
        let bound = if verdict.is_bound { " to its declared destination" } else { "" };
        let over = if verdict.is_sample { "over " } else { "" };
        format!("{over}{} trips that came its way{bound}", verdict.trips)
    }

    pub(super) fn raise_route(&mut self, verdict: Verdict, is_switch: bool) {
        let off = length(self.fork().0.distance_m(verdict.at) as f32);
        let road =
            if verdict.is_known { "that other trips use" } else { "that the fleet does not use" };
        let trips = Self::trips_like_it(verdict);
        let explanation =
            format!("{off} from where it left the route of {trips}, on a road {road}");
        self.state.set(flag::ROUTE_ALERT, true);
        self.state.note(note::REPORTED, true);
        self.emit(
            TripEventType::RouteStarted,
            if is_switch { "switch" } else { "detour" },
            explanation,
        );
    }

    pub(super) fn raise_unobserved(&mut self, gap_s: f64, moved_m: f64, verdict: Verdict) {
        let (gap, moved) = (minutes(gap_s as f32), length(moved_m as f32));
        let trips = Self::trips_like_it(verdict);
        let explanation =
            format!("no position for {gap} min and {moved}, from no usual stop of {trips}");
        self.state.note(note::UNOBSERVED, true);
        self.emit(TripEventType::RouteStarted, UNOBSERVED, explanation);
    }

    pub(super) fn end_unobserved(&mut self) {
        if self.state.is(note::UNOBSERVED) {
            self.state.note(note::UNOBSERVED, false);
            self.emit(TripEventType::RouteEnded, "seen", "its positions have resumed".into());
        }
    }

    pub(super) fn raise_pace(&mut self, is_slow: bool, trips: u8) {
        // The range is said as drivers commonly keep to it, which leaves a margin before the alert.
        let (took, [least, most]) =
            (minutes(self.state.run.took_s.into()), self.state.run.common_s().map(minutes));
        let explanation = format!(
            "{took} min for the last stretch; usually {least} to {most}, by the latest {trips} trips"
        );
        let (alert, reason) =
            if is_slow { (flag::SLOW_ALERT, "slow") } else { (flag::FAST_ALERT, "fast") };
        self.start_pace_alert(alert, reason, explanation);
    }

    pub(super) fn raise_halt(&mut self, stopped_s: u16, verdict: Verdict) {
        let (stopped, trips) = (minutes(stopped_s.into()), Self::trips_like_it(verdict));
        let explanation =
            format!("{}{stopped} min at no usual stop of {trips}", TripEvent::STOPPED_FOR);
        self.start_pace_alert(flag::HALT_ALERT, "halt", explanation);
    }

    fn start_pace_alert(&mut self, alert: u16, reason: &str, explanation: String) {
        self.end_pace_alert(Ending::Replaced);
        self.state.set(alert, true);
        self.emit(TripEventType::PaceStarted, reason, explanation);
    }

    pub(super) fn end_route_alert(&mut self, ending: Ending) {
        self.end(flag::ROUTE_ALERT, TripEventType::RouteEnded, ending);
    }

    pub(super) fn end_pace_alert(&mut self, ending: Ending) {
        if self.state.has(flag::HALT_ALERT) {
            // The halt has had its alert, and must not count again as slowness.
            self.state.run = Run::default();
        }
        self.end(flag::PACE_ALERT, TripEventType::PaceEnded, ending);
    }

    fn end(&mut self, alert: u16, event_type: TripEventType, ending: Ending) {
        if self.state.has(alert) {
            self.state.set(alert, false);
            let (reason, explanation) = ending.words();
            self.emit(event_type, reason, explanation.to_owned());
        }
    }

    fn emit(&mut self, event_type: TripEventType, reason: &str, explanation: String) {
        use TripEventType::{PaceEnded, PaceStarted, RouteStarted};
        let (scene, place) = (self.scene, self.position());
        let origin = Some(self.state.origin());
        let open = self.episodes.get_or_insert_with(|| {
            scene.batch.episodes.get(&self.hash).cloned().unwrap_or_default()
        });
        if let Some((at, _)) = self.seen {
            open.vehicle = Vehicle::from_utf8_lossy(scene.fleet.vehicle(at));
        }
        let episode = &mut open.since[usize::from(matches!(event_type, PaceStarted | PaceEnded))];
        let since = match event_type {
            RouteStarted | PaceStarted => *episode.insert(scene.slice),
            _ => episode.take().expect("an alert's flag is set only while its episode is open"),
        };
        let (vehicle, reason) = (open.vehicle.clone(), reason.to_owned());
        let event = TripEvent { vehicle, event_type, since, reason, explanation, place, origin };
        self.report.events.push(event);
    }
}
