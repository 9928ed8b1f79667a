//! Trips that leave their normal path or pace.

use super::pair::{Pair, Run};
use crate::AnomalyKind;
use crate::dice::Dice;
use crate::path::Path;
use crate::roads::{Roads, Step};

/// How far from every normal path a vehicle must be to count as off them.
const OFF_M: f64 = 500.0;
const SAMPLE_S: usize = 5;
/// At how many points a stray path is tested against all the depot's paths.
const PROBES: usize = 16;
const ATTEMPTS: u64 = 12;

/// An anomalous trip. Its path runs the way that it is driven, and times count from its departure.
pub struct OddTrip {
    pub kind: AnomalyKind,
    pub path: Path,
    pub from_s: f64,
    pub until_s: f64,
}

/// What an anomaly is planted in.
pub struct Ground<'a> {
    pub roads: &'a dyn Roads,
    pub pair: &'a Pair,
    /// All the depot's pairs. A way that leads to another customer would be no anomaly.
    pub pairs: &'a [Pair],
    pub run: Run,
}

impl Ground<'_> {
    /// `None` if the roads leave no room for the anomaly that was drawn.
    pub fn plant(&self, mut dice: Dice) -> Option<OddTrip> {
        use AnomalyKind::{Detour, Fast, Halt, Slow, Switch};
        let kind = [Detour, Detour, Switch, Slow, Fast, Halt][dice.below(6)];
        let (onset, halt_s, stretch) = match kind {
            Detour | Switch => {
                return (0..ATTEMPTS).find_map(|attempt| self.stray(kind, dice.branch(attempt)));
            }
            Slow => (dice.between(0.05, 0.3), 0.0, dice.between(2.0, 2.7)),
            Fast => (dice.between(0.0, 0.1), 0.0, dice.between(0.5, 0.6)),
            Halt => (dice.between(0.3, 0.7), dice.between(420.0, 900.0), 1.0),
        };
        let normal = self.as_driven(&self.pair.paths[self.run.path]);
        let from_s = onset * normal.duration_s();
        let path = normal.retimed(from_s, halt_s, stretch);
        let until_s = if kind == Halt { from_s + halt_s } else { path.duration_s() };
        Some(OddTrip { kind, path, from_s, until_s })
    }

    /// Ways round a part of the path.
    pub fn detours(&self, dice: Dice) -> impl Iterator<Item = Path> {
        let attempt = move |attempt| self.stray(AnomalyKind::Detour, dice.branch(attempt));
        (0..ATTEMPTS).filter_map(attempt).map(|trip| trip.path)
    }

    fn as_driven(&self, outward: &Path) -> Path {
        let outward = self.pair.as_lit(outward, &self.run);
        if self.run.homeward { outward.reversed() } else { outward.into_owned() }
    }

    fn stray(&self, kind: AnomalyKind, mut dice: Dice) -> Option<OddTrip> {
        let (own, paths) = (self.run.path, &self.pair.paths);
        let other = match kind {
            AnomalyKind::Switch if paths.len() == 1 => return None,
            AnomalyKind::Switch => (own + 1 + dice.below(paths.len() - 1)) % paths.len(),
            _ => own,
        };
        let order = if self.run.homeward { [other, own] } else { [own, other] };
        let [first, second] = order.map(|path| self.pair.steps(self.roads, path));
        let leave = (first.len() as f64 * dice.between(0.2, 0.45)) as usize;
        let rejoin = (second.len() as f64 * dice.between(0.55, 0.8)) as usize;
        let (from, to) = (first[leave].junction, second[rejoin].junction);
        let (between, clear_m): (Vec<Step>, f64) = if kind == AnomalyKind::Switch {
            (self.roads.route(from, to, dice), 1.2 * OFF_M)
        } else {
            let via = self.roads.near(from, dice.between(1_500.0, 3_500.0), dice);
            let [out, back] = [(from, via), (via, to)].map(|(a, b)| self.roads.route(a, b, dice));
            ([&out[..], &back[1..]].concat(), 2.0 * OFF_M)
        };
        let steps = [&first[..=leave], &between[1..], &second[rejoin + 1..]].concat();
        let path = self.as_driven(&Path::along(&steps));

        let is_clear = |probe: usize| {
            let point = path.at(path.duration_s() * probe as f64 / PROBES as f64);
            !self.pairs.iter().flat_map(|pair| &pair.paths).any(|way| way.passes(point, clear_m))
        };
        if !(0..PROBES).any(is_clear) {
            return None;
        }
        // A customer next door to its depot has a path of one point, which passes nothing.
        let is_on = |normal: &Path, point| {
            normal.passes(point, OFF_M) || normal.at(0.0).distance_m(point) < OFF_M
        };
        let off = |&at_s: &f64| !paths.iter().any(|normal| is_on(normal, path.at(at_s)));
        let samples = (0..path.duration_s() as usize).step_by(SAMPLE_S).map(|at_s| at_s as f64);
        let (from_s, until_s) = (samples.clone().find(off)?, samples.rev().find(off)?);
        Some(OddTrip { kind, path, from_s, until_s })
    }
}
