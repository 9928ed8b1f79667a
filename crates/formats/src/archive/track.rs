//! One vehicle's fixes as differences from predictions.
//!
//! A time is predicted to keep the last interval, a position to keep the last velocity, and the
//! delay, speed and heading to stay as they were. A track's first two fixes are far less
//! predictable than the rest, so each has streams of its own. All arithmetic wraps, so any values
//! come back exactly.

use convoy_core::{Alarms, Fix, Millis, Point};

/// A fix and its received time, in the form that is coded.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub time_ms: Millis,
    pub received_ms: Millis,
    pub point: Point,
    /// One more than the value, or 0 for none.
    pub speed: u32,
    pub heading: u32,
    pub alarms: Alarms,
}

/// Until a block is ended, a row's alarms lie above its heading, and so are sorted with it.
pub(super) const ALARMS_SHIFT: u32 = 16;
const _: () = assert!(ALARMS_SHIFT + Alarms::BITS < i64::BITS);
/// The bits that tell how they were sent do not fit there, and lie above its speed.
pub(super) const SENDING_SHIFT: u32 = 32;

impl Row {
    #[inline]
    pub fn new(fix: &Fix, received_ms: Millis) -> Self {
        let code = |value: Option<u16>| value.map_or(0, |value| u32::from(value) + 1);
        let (speed, heading) = (code(fix.speed_cms), code(fix.heading_cdeg));
        let Fix { time_ms, point, alarms, .. } = *fix;
        Self { time_ms, received_ms, point, speed, heading, alarms }
    }

    #[inline]
    pub fn fix(&self) -> Fix {
        let value = |code: u32| code.checked_sub(1).map(|value| value as u16);
        let (speed_cms, heading_cdeg) = (value(self.speed), value(self.heading));
        Fix {
            time_ms: self.time_ms,
            point: self.point,
            speed_cms,
            heading_cdeg,
            alarms: self.alarms,
        }
    }

    #[inline]
    pub fn values(&self) -> Values {
        let Self { time_ms, received_ms, point, speed, heading, alarms } = *self;
        let heading = i64::from(heading) | (alarms.bare().bits() as i64) << ALARMS_SHIFT;
        let speed = i64::from(speed) | ((alarms.bits() >> Alarms::BITS) as i64) << SENDING_SHIFT;
        let delay_ms = received_ms.wrapping_sub(time_ms);
        [time_ms, delay_ms, point.lat_e7.into(), point.lon_e7.into(), speed, heading]
    }
}

/// The quantities of a row, in this order: time, delay, lat, lon, speed, heading.
pub(super) const QUANTITIES: usize = 6;
pub(super) const WITHOUT_MOTION: usize = 4;
pub(super) type Values = [i64; QUANTITIES];
/// The first fix of a track, the second, and the rest.
pub(super) const STAGES: usize = 3;

/// The step of each quantity in a block: feeds often have whole seconds or six decimal places.
#[derive(Clone, Copy)]
pub(super) struct Units {
    pub time_ms: i64,
    pub degrees_e7: i32,
    pub speed_cms: u32,
    pub heading_cdeg: u32,
}

impl Units {
    pub fn of(rows: &[Values], motion: bool) -> Self {
        let largest = |steps: &[i64], quantities: &[usize], less: i64| {
            let divides = |row: &Values, step: i64| {
                quantities.iter().all(|&at| row[at] == 0 || (row[at] - less) % step == 0)
            };
            steps
                .iter()
                .copied()
                .find(|&step| rows.iter().all(|row| divides(row, step)))
                .unwrap_or(1)
        };
        let hundredths = |at| if motion { largest(&[100, 10], &[at], 1) as u32 } else { 1 };
        Self {
            time_ms: largest(&[1000, 100, 10], &[0], 0),
            degrees_e7: largest(&[100, 10], &[2, 3], 0) as i32,
            speed_cms: hundredths(4),
            heading_cdeg: hundredths(5),
        }
    }

    /// Divides each quantity by its unit.
    pub fn reduce(&self, rows: &mut [Values]) {
        let Self { time_ms, degrees_e7, speed_cms, heading_cdeg } = *self;
        let units = [
            time_ms,
            1,
            degrees_e7.into(),
            degrees_e7.into(),
            speed_cms.into(),
            heading_cdeg.into(),
        ];
        for (at, unit) in units.into_iter().enumerate().filter(|&(_, unit)| unit > 1) {
            // Speed and heading are one more than their values, so they are rounded up.
            let up = if at >= WITHOUT_MOTION { unit - 1 } else { 0 };
            rows.iter_mut().for_each(|values| values[at] = (values[at] + up) / unit);
        }
    }

    #[inline]
    pub fn row(&self, [time, delay_ms, lat, lon, speed, heading]: Values) -> Row {
        let time_ms = time.wrapping_mul(self.time_ms);
        let degrees = |steps: i64| (steps as i32).wrapping_mul(self.degrees_e7);
        let optional = |steps: i64, step: u32| match steps as u32 {
            0 => 0,
            steps => (steps - 1).wrapping_mul(step).wrapping_add(1),
        };
        Row {
            time_ms,
            received_ms: time_ms.wrapping_add(delay_ms),
            point: Point { lat_e7: degrees(lat), lon_e7: degrees(lon) },
            speed: optional(speed, self.speed_cms),
            heading: optional(heading, self.heading_cdeg),
            alarms: Alarms::NONE,
        }
    }
}

/// What a track's fixes so far say about its next.
pub(super) struct Predictor {
    last: Values,
    /// The last step in time, lat and lon; zero until there are two fixes.
    step: [i64; 3],
    seen: usize,
}

impl Predictor {
    /// A track's first fix is predicted to be the block's `origin`.
    #[inline]
    pub fn new(origin: Values) -> Self {
        Self { last: origin, step: [0; 3], seen: 0 }
    }

    #[inline]
    pub fn stage(&self) -> usize {
        self.seen.min(STAGES - 1)
    }

    #[inline]
    pub fn time(&self) -> i64 {
        self.last[0].wrapping_add(self.step[0])
    }

    /// Every quantity, given the fix's real time.
    #[inline]
    pub fn values(&self, time: i64) -> Values {
        let [_, delay, lat, lon, speed, heading] = self.last;
        let [interval, north, east] = self.step;
        // IEEE division and multiplication give the same bits on every machine.
        let share = time.wrapping_sub(self.last[0]) as f64 / interval.max(1) as f64;
        let share_256 = (share * 256.0).min(1024.0) as i64;
        let ahead = |from: i64, step: i64| from.wrapping_add(step.wrapping_mul(share_256) >> 8);
        [self.time(), delay, ahead(lat, north), ahead(lon, east), speed, heading]
    }

    #[inline]
    pub fn observe(&mut self, values: Values) {
        if self.seen > 0 {
            let step = |at: usize| values[at].wrapping_sub(self.last[at]);
            self.step = [step(0), step(2), step(3)];
        }
        self.last = values;
        self.seen += 1;
    }
}
