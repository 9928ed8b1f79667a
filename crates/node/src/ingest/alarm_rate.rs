//! Bounds the rate at which a gateway takes one token's alarms, and so what they cost the coordinator.
//!
//! Past the rate, a row's position is saved without its alarms, so that detection goes on, and the row
//! is deferred. When it is sent again it is a repeat with an alarm, and is kept as one.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_core::{Alarms, Fix, FixBatch, Verdict, vehicle_hash};
use convoy_service::Ingested;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The rows a second of one kind, and how many may come at once.
struct Rate {
    per_s: f64,
    burst: f64,
}

/// Each opens an alert. The rest have rates of their own, so that stuck buttons and repeated states
/// leave room for it.
const FIRST_SOS: Rate = Rate { per_s: 50.0, burst: 2_000.0 };
const FIRST_OTHER_PRESS: Rate = Rate { per_s: 50.0, burst: 2_000.0 };
/// A press of a vehicle that has just had one taken. Each is an entry in the ledger.
const FURTHER_PRESS: Rate = Rate { per_s: 500.0, burst: 10_000.0 };
/// Most of these are no news, and are only read.
const STATE: Rate = Rate { per_s: 20_000.0, burst: 200_000.0 };
/// A vehicle's press is remembered for between once and twice this long. By then every rate has its burst back.
const MEMORY: Duration = Duration::from_secs(60);

/// What has been taken beyond a rate.
#[derive(Default)]
struct Debt(f64);

impl Debt {
    fn pay(&mut self, rate: &Rate, elapsed: Duration) {
        self.0 = (self.0 - rate.per_s * elapsed.as_secs_f64()).max(0.0);
    }

    fn add_one(&mut self, rate: &Rate) -> bool {
        let has_room = self.0 + 1.0 <= rate.burst;
        self.0 += f64::from(has_room);
        has_room
    }
}

/// A vehicle's hash, and whether its press was an SOS.
type Presser = (u64, bool);

/// One token's.
struct Meter {
    paid: Instant,
    first_sos: Debt,
    first_other_press: Debt,
    further_press: Debt,
    state: Debt,
    /// Those since the meters were last swept, and those of the time before.
    pressers: [BTreeSet<Presser>; 2],
}

impl Meter {
    fn new(now: Instant) -> Self {
        let (first_sos, first_other_press, further_press, state, pressers) = Default::default();
        Self { paid: now, first_sos, first_other_press, further_press, state, pressers }
    }

    fn pay(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.paid, now);
        self.first_sos.pay(&FIRST_SOS, elapsed);
        self.first_other_press.pay(&FIRST_OTHER_PRESS, elapsed);
        self.further_press.pay(&FURTHER_PRESS, elapsed);
        self.state.pay(&STATE, elapsed);
    }

    fn takes(&mut self, vehicle: &[u8], alarms: Alarms) -> bool {
        if !alarms.has_press() {
            return self.state.add_one(&STATE);
        }
        let presser @ (_, is_sos) = (vehicle_hash(vehicle), alarms.contains(Alarms::SOS));
        let is_taken = if self.pressers.iter().any(|it| it.contains(&presser)) {
            self.further_press.add_one(&FURTHER_PRESS)
        } else if is_sos {
            self.first_sos.add_one(&FIRST_SOS)
        } else {
            self.first_other_press.add_one(&FIRST_OTHER_PRESS)
        };
        self.pressers[0].extend(is_taken.then_some(presser));
        is_taken
    }
}

#[derive(Default)]
struct Meters {
    by_token: BTreeMap<Option<u64>, Meter>,
    swept: Option<Instant>,
}

#[derive(Default)]
pub struct AlarmRate(Mutex<Meters>);

/// The rows of a batch whose alarms must wait, in order.
#[must_use]
pub struct Excess(Vec<usize>);

impl AlarmRate {
    /// Counts a batch's alarms against the rates of a token, which is given by its hash.
    pub fn meter(&self, token: Option<u64>, batch: &FixBatch) -> Excess {
        if !batch.has_alarms() {
            return Excess(Vec::new());
        }
        let alarmed = batch.iter().enumerate().filter(|it| !it.1.1.alarms.is_empty());
        let (mut meters, now) = (self.0.lock(), Instant::now());
        if meters.swept.is_none_or(|it| now - it >= MEMORY) {
            meters.swept = Some(now);
            meters.by_token.retain(|_, it| now - it.paid < MEMORY);
            for Meter { pressers: [latest, earlier], .. } in meters.by_token.values_mut() {
                *earlier = std::mem::take(latest);
            }
        }
        let meter = meters.by_token.entry(token).or_insert_with(|| Meter::new(now));
        meter.pay(now);
        let refused = alarmed.filter(|(_, (vehicle, fix))| !meter.takes(vehicle, fix.alarms));
        Excess(refused.map(|it| it.0).collect())
    }
}

impl Excess {
    fn has(&self, row: usize) -> bool {
        self.0.binary_search(&row).is_ok()
    }

    /// The positions, without the alarms that must wait.
    pub fn strip<'a>(&self, fixes: &'a FixBatch) -> Cow<'a, FixBatch> {
        if self.0.is_empty() {
            return Cow::Borrowed(fixes);
        }
        let mut stripped = FixBatch::default();
        for (row, (vehicle, fix)) in fixes.iter().enumerate() {
            let alarms = if self.has(row) { Alarms::NONE } else { fix.alarms };
            stripped.push_any(vehicle, &Fix { alarms, ..fix }).expect("it was in a batch");
        }
        Cow::Owned(stripped)
    }

    /// Has their senders repeat the rows that were [stripped](Self::strip). No refusal of one is final,
    /// since with its alarm it may be kept, whatever its time.
    pub fn defer(&self, ingested: &mut Ingested) {
        for &row in &self.0 {
            if !ingested.verdicts[row].must_be_retried() {
                ingested.verdicts[row] = Verdict::Deferred;
            }
        }
    }

    /// For rows that are nothing but alarms: those that may pass.
    pub fn leave_out(&self, alarms: &FixBatch) -> FixBatch {
        alarms.select(&Vec::from_iter((0..alarms.len()).map(|row| !self.has(row))))
    }

    /// Gives the rows that were [left out](Self::leave_out) their verdicts.
    pub fn put_back(&self, ingested: &mut Ingested) {
        let rows = 0..ingested.verdicts.len() + self.0.len();
        let mut passed = std::mem::take(&mut ingested.verdicts).into_iter();
        let verdict = |row| if self.has(row) { Some(Verdict::Deferred) } else { passed.next() };
        ingested.verdicts = rows.filter_map(verdict).collect();
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// How many rows pass, of one for each of some vehicles.
    fn passed(rate: &AlarmRate, token: u64, name: &str, vehicles: Range<usize>) -> usize {
        let (mut batch, fix) =
            (FixBatch::default(), Fix::unplaced(None, Alarms::parse(name.as_bytes())));
        vehicles.for_each(|it| batch.push_any(it.to_string().as_bytes(), &fix).unwrap());
        rate.meter(Some(token), &batch).leave_out(&batch).len()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_passes_at_the_stated_rate_and_leaves_another_token_its_own() {
        let rate = AlarmRate::default();
        assert_eq!(passed(&rate, 1, "sos", 0..10_000), 2_000);
        assert_eq!(passed(&rate, 2, "sos", 20_000..20_001), 1);
        for second in 1..200 {
            tokio::time::advance(Duration::from_secs(1)).await;
            assert_eq!(passed(&rate, 1, "sos", 10_000 * second..10_000 * second + 100), 50);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_buttons_and_other_alarms_leave_room_for_a_new_sos_of_their_token() {
        let rate = AlarmRate::default();
        assert_eq!((0..200).map(|_| passed(&rate, 1, "sos", 0..100)).sum::<usize>(), 10_100);
        assert_eq!(passed(&rate, 1, "general", 0..3_000), 2_000);
        assert_eq!(passed(&rate, 1, "jamming", 0..201_000), 200_000);
        assert_eq!(passed(&rate, 1, "sos", 100..101), 1);
    }
}
