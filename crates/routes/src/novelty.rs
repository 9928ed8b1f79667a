//! How often the fleet takes new roads just now, and so how much surprise is no news.
//!
//! Vans that go somewhere new every time say nothing of a depot's trucks. So vehicles from an origin
//! with habits are counted apart from the rest, and a long habit needs no such count.

use serde::{Deserialize, Serialize};

use crate::look::log2;

/// In a fleet of middling novelty, a vehicle leaves a thin company once in so many scorable looks.
const MIDDLING_LOOKS: f32 = 400.0;
/// A fleet is taken to be middling with the weight of so many strays, so that one changes little.
const PRIOR_STRAYS: f32 = 3.0;
/// Each doubling of that rate asks so many more bits of an alert. Each halving asks one less, to a limit.
const WEIGHT: f32 = 3.0;
const BITS_MIN: f32 = -1.5;
/// The rate follows about so many of the latest looks, and at least so many slices.
const LOOKS: f32 = 5_000.0;
const SLICES: f32 = 60.0;
/// A company with so many trips by one habit of its origin is asked no more, whatever others do.
const SURE_TRIPS: f32 = 32.0;

/// How many vehicles have lately left a thin company, and in how many scorable looks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Novelty([f32; 2]);

impl Novelty {
    /// Takes a slice's counts.
    pub fn count(&mut self, strays: u32, looks: u64) {
        let more = [strays as f32, looks as f32];
        let kept = 1.0 - (more[1] / LOOKS).min(1.0 / SLICES);
        self.0 = [0, 1].map(|at| self.0[at] * kept + more[at]);
    }

    pub fn plus(self, other: Self) -> Self {
        Self([0, 1].map(|at| self.0[at] + other.0[at]))
    }

    /// How much more surprise an alert needs.
    pub fn bits(self) -> f32 {
        let [strays, looks] = self.0;
        let bits = log2((strays + PRIOR_STRAYS) / (looks / MIDDLING_LOOKS + PRIOR_STRAYS));
        (bits * WEIGHT).max(bits).max(BITS_MIN)
    }

    /// The most that can be asked of a company with so many trips by one habit of its origin.
    pub fn bits_max(habit_trips: u32) -> f32 {
        WEIGHT * log2(SURE_TRIPS / habit_trips as f32).max(0.0)
    }
}
