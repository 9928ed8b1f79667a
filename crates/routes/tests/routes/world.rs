//! A small world to tell stories in: one depot, and a road that runs 8 km east and then 3 km north.

use std::ops::Range;

use convoy_core::geo::{METRES_PER_E7, cos_lat, wrap_lon};
use convoy_core::{Fix, Millis, Point, RouteInput, Settings, Slice, TripEvent};
use convoy_routes::local::Scorer;
use rand::{Rng, SeedableRng};

use crate::run;

/// Midnight, UTC.
const START_MS: Millis = 1_780_272_000_000;
pub const SPEED_MPS: f64 = 12.0;
/// Trucks leave this often.
pub const HEADWAY_S: f64 = 120.0;
pub const ROAD: &[[f64; 2]] = &[[8e3, 0.0], [8e3, 3e3]];
pub const DETOUR: &[[f64; 2]] =
    &[[3e3, 0.0], [3e3, -1.5e3], [5e3, -1.5e3], [5e3, 0.0], [8e3, 0.0], [8e3, 3e3]];

/// Times and positions, in seconds and metres, with steady movement between them.
#[derive(Clone)]
pub struct Drive(Vec<(f64, [f64; 2])>);

impl Drive {
    pub fn from(spot: [f64; 2]) -> Self {
        Self(vec![(0.0, spot)]).wait(90.0)
    }

    pub fn new() -> Self {
        Self::from([0.0; 2])
    }

    fn end(&self) -> (f64, [f64; 2]) {
        self.0[self.0.len() - 1]
    }

    pub fn span_s(&self) -> f64 {
        self.end().0
    }

    pub fn wait(mut self, span_s: f64) -> Self {
        self.0.push((self.end().0 + span_s, self.end().1));
        self
    }

    pub fn at_speed(mut self, speed_mps: f64, spots: &[[f64; 2]]) -> Self {
        for &to in spots {
            let (time_s, from) = self.end();
            self.0.push((time_s + (to[0] - from[0]).hypot(to[1] - from[1]) / speed_mps, to));
        }
        self
    }

    pub fn via(self, spots: &[[f64; 2]]) -> Self {
        self.at_speed(SPEED_MPS, spots)
    }

    fn at(&self, time_s: f64) -> [f64; 2] {
        let next = self.0.partition_point(|(at_s, _)| *at_s <= time_s).min(self.0.len() - 1);
        let ((from_s, from), (to_s, to)) = (self.0[next - 1], self.0[next]);
        [0, 1]
            .map(|axis| from[axis] + (to[axis] - from[axis]) * (time_s - from_s) / (to_s - from_s))
    }
}

pub struct World {
    pub zero: Point,
    /// How far the whole world is turned, in radians.
    pub turn: f64,
    pub interval_s: f64,
    /// How long every fix takes to arrive.
    pub delay_ms: Millis,
    /// When the next truck leaves.
    pub now_s: f64,
    pub tracks: Vec<(String, Vec<Fix>)>,
    pub scorer: Scorer,
    /// Those of the shards.
    pub settings: Settings,
    rng: rand::rngs::StdRng,
}

impl World {
    pub fn new() -> Self {
        Self {
            zero: Point::from_degrees(48.0, 11.0),
            turn: 0.0,
            interval_s: 5.0,
            delay_ms: 0,
            now_s: 0.0,
            tracks: Vec::new(),
            scorer: Scorer::new(Settings::default(), 1),
            settings: Settings::default(),
            rng: SeedableRng::seed_from_u64(1),
        }
    }

    /// With thirty ordinary trips behind it.
    pub fn with_history() -> Self {
        let mut world = Self::new();
        world.traffic(30, ROAD);
        world
    }

    pub fn point(&self, [x_m, y_m]: [f64; 2]) -> Point {
        let (sin, cos) = self.turn.sin_cos();
        let [east_m, north_m] = [x_m * cos - y_m * sin, x_m * sin + y_m * cos];
        let east_e7 = east_m / METRES_PER_E7 / cos_lat(f64::from(self.zero.lat_e7));
        let lon_e7 = wrap_lon(i64::from(self.zero.lon_e7) + east_e7 as i64) as i32;
        Point { lat_e7: self.zero.lat_e7 + (north_m / METRES_PER_E7) as i32, lon_e7 }
    }

    pub fn now(&self) -> Slice {
        Settings::default().slice_of(START_MS + (self.now_s * 1e3) as Millis)
    }

    /// Sends the next truck, which stands for six minutes at the end. Returns its fixes.
    pub fn send(&mut self, name: &str, drive: Drive) -> &mut Vec<Fix> {
        let drive = drive.wait(360.0);
        let mut fixes = Vec::new();
        for step in 0..(drive.end().0 / self.interval_s) as u32 {
            let time_s = f64::from(step) * self.interval_s;
            let spot = drive.at(time_s).map(|metres| metres + self.rng.random_range(-5.0..5.0));
            fixes.push(Fix::new(
                START_MS + ((self.now_s + time_s) * 1e3) as Millis,
                self.point(spot),
            ));
        }
        self.now_s += HEADWAY_S;
        &mut self.tracks.push_mut((name.to_owned(), fixes)).1
    }

    /// Sends a truck whose tracker is out for some seconds of its drive.
    pub fn send_with_a_gap(&mut self, name: &str, drive: Drive, gap_s: &Range<i64>) {
        let fixes = self.send(name, drive);
        let start_ms = fixes[0].time_ms;
        fixes.retain(|fix| !gap_s.contains(&((fix.time_ms - start_ms) / 1_000)));
    }

    /// Sends trucks of no interest.
    pub fn send_many(&mut self, count: usize, drive: &Drive) {
        for _ in 0..count {
            self.send(&format!("t{}", self.tracks.len()), drive.clone());
        }
    }

    /// Sends trucks at about the usual speed.
    pub fn traffic(&mut self, count: usize, way: &[[f64; 2]]) {
        for _ in 0..count {
            let speed_mps = SPEED_MPS * self.rng.random_range(0.93..1.07);
            self.send_many(1, &Drive::new().at_speed(speed_mps, way));
        }
    }

    pub fn declare(&mut self, name: &str, spot: Option<[f64; 2]>) {
        let to = spot.map(|spot| self.point(spot));
        self.scorer.add_input(self.now(), RouteInput::Destination { vehicle: name.into(), to });
    }

    pub fn events(&mut self) -> Vec<(Slice, TripEvent)> {
        let batches =
            run::in_order(self.tracks.iter().map(|(name, fixes)| (&name[..], &fixes[..])));
        let batches = batches.map(|mut batch| {
            batch.received_ms[0] += self.delay_ms;
            batch
        });
        run::replay_under(self.settings, batches, &mut self.scorer, |scorer, slice, fleets| {
            scorer.score(slice, fleets)
        })
    }

    /// Each event's vehicle, type and reason.
    pub fn story(&mut self) -> Vec<String> {
        let line = |(_, e): (_, TripEvent)| format!("{} {} {}", e.vehicle, e.type_name(), e.reason);
        self.events().into_iter().map(line).collect()
    }

    pub fn alerts(&mut self) -> Vec<String> {
        self.story().into_iter().filter(|line| line.contains("started")).collect()
    }
}

/// The alerts about one more vehicle, which makes this drive.
pub fn alerts_of_x(mut world: World, drive: Drive) -> Vec<String> {
    world.send("x", drive);
    world.alerts().into_iter().filter(|line| line.starts_with('x')).collect()
}
