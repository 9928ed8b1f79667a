//! Opens and closes a vehicle's episodes, and puts each event into words.

use convoy_core::{TripEvent, TripEventType, Vehicle};

use super::Look;
use crate::model::{Place, Usual};
use crate::trips::state::flag;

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
    Unknown,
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
            Self::Unknown => ("unscored", "too few trips have come this way to judge it further"),
        }
    }
}

pub(super) struct Straying {
    pub off_m: f32,
    pub routes: usize,
    pub trips: f32,
    pub on_another_route: bool,
    /// Whether it is the street that gives it away, and not its distance.
    pub by_street: bool,
}

pub(super) struct Pacing {
    pub usual: Usual,
    /// The guide's own time at the vehicle's position.
    pub to_here_s: f32,
}

fn length(metres: f32) -> String {
    match (metres / 10.0 + 0.5) as u32 {
        tens @ ..100 => format!("{tens}0 m"),
        tens => format!("{}.{} km", (tens + 5) / 100, (tens + 5) / 10 % 10),
    }
}

/// Whole minutes, with tenths below ten.
fn minutes(seconds: f32) -> String {
    match (seconds / 6.0 + 0.5) as u32 {
        tenths @ ..100 if tenths % 10 != 0 => format!("{}.{}", tenths / 10, tenths % 10),
        tenths => ((tenths + 5) / 10).to_string(),
    }
}

fn count(trips: f32) -> u32 {
    (trips + 0.5) as u32
}

impl Look<'_> {
    pub(super) fn raise_route(&mut self, straying: &Straying) {
        let routes = match straying.routes {
            1 => "route".to_owned(),
            routes => format!("{routes} routes"),
        };
        let (off, trips) = (length(straying.off_m), count(straying.trips));
        let how = if straying.by_street {
            "on a street that is no part of"
        } else {
            &format!("{off} off")
        };
        let mut explanation = format!("{how} the {routes} seen in {trips} trips");
        if self.destination.is_some() {
            explanation += " to its declared destination";
        }
        if straying.on_another_route {
            explanation += ", on a road that such trips do not take from there";
        }
        let reason = if straying.on_another_route { "switch" } else { "detour" };
        self.state.set(flag::ROUTE_ALERT, true);
        self.emit(TripEventType::RouteStarted, reason, explanation);
    }

    /// `alert` is the flag for slow or for fast. It waits until its figure lies outside its range.
    pub(super) fn raise_pace(&mut self, alert: u16, pacing: &Pacing) {
        let Usual { least, most } = pacing.usual;
        let range =
            |shape_s: f32| format!("{} to {}", minutes(shape_s * least), minutes(shape_s * most));
        let (elapsed_s, is_slow) = (self.elapsed_s() as f32, alert == flag::SLOW_ALERT);
        let shows_overall = match is_slow {
            true => elapsed_s > pacing.to_here_s * most + 60.0,
            false => elapsed_s + 60.0 < pacing.to_here_s * least,
        };
        let explanation = if shows_overall {
            format!("{} min to here; usually {}", minutes(elapsed_s), range(pacing.to_here_s))
        } else {
            let shown = |seconds: f32| minutes(seconds).parse::<f32>().expect("it is a number");
            let (took, usual_s) =
                (shown(self.state.odd_s.into()), f32::from(self.state.odd_usual_s));
            if if is_slow { took <= shown(usual_s * most) } else { took >= shown(usual_s * least) }
            {
                return;
            }
            let (took, usually) =
                (minutes(self.state.odd_s.into()), range(self.state.odd_usual_s.into()));
            format!("{took} min for the last stretch; usually {usually}")
        };
        self.start_pace_alert(alert, if is_slow { "slow" } else { "fast" }, explanation);
    }

    pub(super) fn raise_halt(&mut self, stopped_s: u16, trips: f32) {
        let (stopped, trips) = (minutes(stopped_s.into()), count(trips));
        let explanation = format!("stopped for {stopped} min at no usual stop of {trips} trips");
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
            self.state.lost_s = 0;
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
        let origin = self.origin().map(Place::point);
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
