//! A vehicle's tracker: when it reports, how wrong it is, and when its reports arrive.

use convoy_core::{Fix, Millis, Point, ReceivedBatch};

use crate::dice::Dice;
use crate::options::Recipe;
use crate::path::moved;

/// The usual delay of the mobile network.
const NETWORK_MS: (f64, f64) = (30.0, 400.0);
const RESEND_MS_MAX: usize = 5_000;
/// Bends a uniform draw of intervals from 1 to 30 s so that the mean rate is one fix in 8 s.
const INTERVAL_BEND: f64 = 0.127;

/// A vehicle's ID, short enough to copy freely.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    bytes: [u8; 17],
    len: u8,
}

impl Name {
    /// Adds a letter and then a number, padded with zeros to at least so many digits.
    #[inline]
    pub(crate) fn with(mut self, letter: u8, mut number: u32, digits_min: u32) -> Self {
        let start = usize::from(self.len);
        let digits = (number.max(1).ilog10() + 1).max(digits_min) as usize;
        self.bytes[start] = letter;
        for digit in self.bytes[start + 1..=start + digits].iter_mut().rev() {
            (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
        }
        self.len += 1 + digits as u8;
        self
    }

    /// Adds digits that follow from a number, to make 15 to 17 bytes, like an IMEI or a VIN.
    #[inline]
    pub(crate) fn lengthened(self, number: u64) -> Self {
        let mut dice = Dice::new(number);
        let digits = 14 + dice.below(3) as u32 - u32::from(self.len);
        self.with(b'-', dice.below(10_usize.pow(digits)) as u32, digits)
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.len)]
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&String::from_utf8_lossy(self.as_bytes()))
    }
}

/// A fix as it reaches the service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Report {
    pub received_ms: Millis,
    pub vehicle: Name,
    pub time_ms: Millis,
    pub point: Point,
}

impl Report {
    #[inline]
    pub fn fix(&self) -> Fix {
        Fix::new(self.time_ms, self.point)
    }

    /// Packs reports as the rest of convoy takes them.
    pub fn pack(reports: &[Self]) -> ReceivedBatch {
        let mut batch = ReceivedBatch::default();
        for report in reports {
            // Roads from an extract may lead off the map, where a tracker has nothing to say.
            let _ = batch.push(report.vehicle.as_bytes(), &report.fix(), report.received_ms);
        }
        batch
    }
}

/// What the trackers of some vehicles are like.
#[derive(Clone, Copy, Debug)]
pub struct Make {
    pub interval_s: (f64, f64),
    pub noise_m: f64,
    pub late_share: f64,
    pub late_s_max: f64,
    pub duplicate_share: f64,
}

impl Make {
    pub(crate) fn of(recipe: &Recipe) -> Self {
        let Recipe { noise_m, late_share, late_s_max, duplicate_share, .. } = *recipe;
        let interval_s = recipe.interval_s.map_or((1.0, 30.0), |fixed| (fixed, fixed));
        Self { interval_s, noise_m, late_share, late_s_max, duplicate_share }
    }
}

/// Time is cut into turns of one interval, and each turn has one fix, a little way into it.
pub struct Tracker<'a> {
    make: &'a Make,
    dice: Dice,
    interval_ms: Millis,
    phase_ms: Millis,
    jitter_ms: f64,
    delay_ms: (f64, f64),
}

impl<'a> Tracker<'a> {
    #[inline]
    pub fn new(make: &'a Make, mut dice: Dice) -> Self {
        let (least_s, most_s) = make.interval_s;
        let draw = dice.unit();
        let interval_s = least_s + (most_s - least_s) * draw * (1.0 - INTERVAL_BEND * (1.0 - draw));
        let jitter_s = (0.2 * interval_s).min(interval_s - least_s).min(most_s - interval_s);
        let interval_ms = (interval_s * 1_000.0) as Millis;
        let phase_ms = dice.below(interval_ms as usize) as Millis;
        let late = dice.chance(make.late_share);
        let delay_ms = if late { (0.0, make.late_s_max * 1_000.0) } else { NETWORK_MS };
        Self { make, dice, interval_ms, phase_ms, jitter_ms: jitter_s * 1_000.0, delay_ms }
    }

    #[inline]
    fn turn_at(&self, time_ms: Millis) -> i64 {
        (time_ms - self.phase_ms).div_euclid(self.interval_ms)
    }

    #[inline]
    fn time_of(&self, turn: i64) -> Millis {
        let jitter_ms = self.dice.branch(turn as u64).unit() * self.jitter_ms;
        self.phase_ms + turn * self.interval_ms + jitter_ms as Millis
    }

    /// The time of the first fix at or after an instant.
    pub fn first_from(&self, time_ms: Millis) -> Millis {
        let this = self.time_of(self.turn_at(time_ms));
        if this >= time_ms { this } else { self.next_after(this) }
    }

    /// The time of the fix that follows another.
    #[inline]
    pub fn next_after(&self, fix_ms: Millis) -> Millis {
        self.time_of(self.turn_at(fix_ms) + 1)
    }

    /// Reports a true position, now and then twice. Its error follows from when it was taken.
    #[inline]
    pub fn report(
        &self,
        vehicle: Name,
        [taken_ms, time_ms]: [Millis; 2],
        truth: Point,
        out: &mut Vec<Report>,
    ) {
        let mut dice = self.dice.branch(!taken_ms as u64);
        let point =
            moved(truth, [dice.bell() * self.make.noise_m, dice.bell() * self.make.noise_m]);
        if taken_ms != time_ms {
            dice = self.dice.branch(!time_ms as u64);
        }
        let received_ms = time_ms + dice.between(self.delay_ms.0, self.delay_ms.1) as Millis;
        let report = Report { received_ms, vehicle, time_ms, point };
        out.push(report);
        if dice.chance(self.make.duplicate_share) {
            let received_ms = received_ms + 1 + dice.below(RESEND_MS_MAX) as Millis;
            out.push(Report { received_ms, ..report });
        }
    }
}
