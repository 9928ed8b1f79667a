//! Whose fixes a shard takes, once it is nearly full.
//!
//! A fix stays in memory for about two minutes, so a token's pace says how much it is about to use. The
//! last part of a shard's room is kept for the tokens whose use will fit there. One that keeps its pace
//! needs none, since its old fixes expire as the new ones come. A flood never fits, and so stops short of
//! that part, and of what the tokens that grow less are about to use. New vehicles are treated alike.
//!
//! Each shard sees an even sample of every token, so its leader decides alone. `journal/reservation.md` has
//! the reasons and the figures.

use std::collections::{BTreeMap, VecDeque};

use convoy_core::{Millis, Settings, Slice};
use convoy_detect::Shard;
use serde::{Deserialize, Serialize};

use super::queue::TokenHash;

/// What a node needs for a vehicle of one of its copies, at the peak of a slice, without its fixes.
/// `journal/resident-bytes.md` says how this and the next are measured, and `tests/memory.rs` checks their sum.
const VEHICLE_BYTES: usize = 220;
/// For each fix that it holds, with its share of the inbox and the receipts.
const FIX_BYTES: usize = 11;
/// The fixes that are reserved with each vehicle. One that reports every 8 s has 17 held, by default.
pub const FIXES_A_VEHICLE: usize = 20;
pub const BYTES_A_VEHICLE: usize = VEHICLE_BYTES + FIXES_A_VEHICLE * FIX_BYTES;
/// What is set aside besides, for a vehicle's row among the sleepers. A whole fleet can fall silent at
/// once, and its rows then come a minute before its fixes go.
pub const SLEEPER_BYTES: usize = 64;

/// How often a node holds a long ID at the peak of a slice, if its vehicle is in a group.
const ID_COPIES: usize = 8;

/// For how many vehicles there is room beside the long IDs of those that are held.
pub fn room_beside_ids(room: usize, long_id_bytes: usize) -> usize {
    room.saturating_sub(ID_COPIES * long_id_bytes / BYTES_A_VEHICLE)
}

/// A token's pace is a mean over about this long.
const PACE_SPAN_MS: f64 = 3_000.0;
/// Its new vehicles are summed over about this long.
const NEWCOMERS_SPAN_MS: f64 = 30_000.0;
/// How many accounts a follower learns. Any other token has so small a share that it fits as a new one.
const ACCOUNTS_PASSED_ON: usize = 32;

/// What a shard holds, and how many vehicles it has room for.
#[derive(Clone, Copy)]
pub struct Fill {
    pub vehicles: usize,
    pub fixes: usize,
    /// For the sake of its smallest copy's memory.
    pub room: usize,
    /// For that of the cores, too.
    pub vehicles_max: usize,
}

impl Fill {
    /// Up to how many fixes it takes any token's, and up to how many those of a token that fits.
    fn fix_limits(&self) -> [usize; 2] {
        let bytes = self.room.saturating_mul(BYTES_A_VEHICLE);
        let most = bytes.saturating_sub(self.vehicles * VEHICLE_BYTES) / FIX_BYTES;
        let for_any = (most / 4 * 3).max(self.vehicles * FIXES_A_VEHICLE);
        [for_any, most.max(for_any + for_any / 8)]
    }

    /// Whether it may soon have to tell one token from another.
    pub fn is_half_full(&self) -> bool {
        self.fixes >= self.fix_limits()[0] / 2
    }

    /// For how many more vehicles it has the memory.
    pub fn unused(&self) -> usize {
        self.room.saturating_sub(self.vehicles.max(self.fixes / FIXES_A_VEHICLE))
    }

    pub fn has_its_fleet(&self) -> bool {
        self.vehicles >= self.vehicles_max
    }
}

/// A sum that fades.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Fading {
    sum: f64,
    at_ms: Millis,
}

impl Fading {
    fn at(&self, now_ms: Millis, span_ms: f64) -> f64 {
        let passed_ms = (now_ms - self.at_ms).max(0);
        self.sum * (-passed_ms as f64 / span_ms).exp()
    }

    fn add(&mut self, count: usize, now_ms: Millis, span_ms: f64) -> f64 {
        self.sum = self.at(now_ms, span_ms) + count as f64;
        self.at_ms = now_ms;
        self.sum
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Account {
    /// Whether or not they were taken.
    offered: Fading,
    newcomers: Fading,
    /// The fixes that were taken during each slice, oldest first.
    taken: VecDeque<(Slice, usize)>,
}

impl Account {
    /// By how many fixes its holding will grow at most, if it keeps its pace.
    fn growth(&self, settings: &Settings, now_ms: Millis) -> f64 {
        let per_ms = self.offered.at(now_ms, PACE_SPAN_MS) / PACE_SPAN_MS;
        let now = settings.slice_of(now_ms);
        let held = slices_held(settings);
        let mut most = 0.0_f64;
        let mut expired = 0;
        for &(slice, count) in self.taken.iter().chain(&[(now, 0)]) {
            let until_expiry_ms = settings.end_of(slice + held) - now_ms;
            most = most.max(per_ms * until_expiry_ms as f64 - expired as f64);
            expired += count;
        }
        most
    }

    /// How many more fixes it would hold if it had sent in every slice what it sends in most. So much is
    /// left of the backlog of a steady token after an outage. A flood has no such habit.
    fn arrears(&self, settings: &Settings) -> usize {
        let slices = slices_held(settings) as usize + 1;
        let mut counts = Vec::from_iter(self.taken.iter().map(|(_, count)| *count));
        let holding = counts.iter().sum();
        counts.resize(slices.max(counts.len()), 0);
        let usual = *counts.select_nth_unstable(slices / 2).1;
        (usual * slices).saturating_sub(holding)
    }
}

/// What each token has lately sent to one shard.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger(BTreeMap<TokenHash, Account>);

/// For how many slices a shard holds a fix.
fn slices_held(settings: &Settings) -> Slice {
    let from_ms = Shard::late_before_ms(settings, 0).min(-settings.look_back_ms);
    (settings.close_of(0) - from_ms) / settings.slice_ms + 1
}

impl Ledger {
    /// Whether a token's fixes are to be taken. If so, they are booked.
    pub fn takes_fixes(
        &mut self,
        (token, fixes): (TokenHash, usize),
        fill: &Fill,
        settings: &Settings,
        now_ms: Millis,
    ) -> bool {
        let now = settings.slice_of(now_ms);
        let held = now - slices_held(settings)..=now;
        let account = self.0.entry(token).or_default();
        account.offered.add(fixes, now_ms, PACE_SPAN_MS);
        while account.taken.pop_front_if(|(slice, _)| !held.contains(slice)).is_some() {}
        let mut growth = account.growth(settings, now_ms);
        // A backlog and its retries look like a higher pace, for as long as they are refused.
        let arrears = account.arrears(settings);
        if fixes <= arrears {
            growth = growth.min(arrears as f64);
        }

        let [for_any, most] = fill.fix_limits().map(|fixes| fixes as f64);
        let used = fill.fixes as f64;
        let promised = || {
            let growths = self.0.values().map(|other| other.growth(settings, now_ms));
            growths.filter(|other| *other < growth).sum::<f64>()
        };
        let is_usual = fill.fixes < fill.vehicles * FIXES_A_VEHICLE;
        let fits = used + growth < most;
        if !(is_usual || fits || (used < for_any && used + promised() < for_any)) {
            return false;
        }
        let account = self.0.get_mut(&token).expect("it has just been entered");
        match account.taken.back_mut() {
            Some((slice, count)) if *slice >= now => *count += fixes,
            _ => account.taken.push_back((now, fixes)),
        }
        true
    }

    /// Whether a shard that has its fleet still takes so many of a token's fixes that are of new vehicles.
    /// They have just been booked. Where there are no tokens, there is no other sender to spare.
    pub fn takes_newcomers(
        &mut self,
        (token, fixes): (TokenHash, usize),
        fill: &Fill,
        now_ms: Millis,
    ) -> bool {
        let account = self.0.entry(token).or_default();
        let free = (fill.vehicles_max + fill.vehicles_max / 16).saturating_sub(fill.vehicles);
        let lately = account.newcomers.add(fixes, now_ms, NEWCOMERS_SPAN_MS);
        let takes = token.is_some() && lately <= free as f64 / 2.0;
        if !takes {
            // They will never be held, so they must not make a flood of the token's other vehicles.
            account.offered.sum = (account.offered.sum - fixes as f64).max(0.0);
            if let Some((_, count)) = account.taken.back_mut() {
                *count = count.saturating_sub(fixes);
            }
        }
        takes
    }

    /// What the next leader needs, or it would take a large steady token for a flood.
    pub fn largest(&self) -> Self {
        let mut accounts = Vec::from_iter(&self.0);
        accounts.sort_by_cached_key(|(_, it)| it.taken.iter().map(|it| it.1).sum::<usize>());
        let largest = accounts.into_iter().rev().take(ACCOUNTS_PASSED_ON);
        Self(largest.map(|(token, account)| (*token, account.clone())).collect())
    }

    /// Forgets the tokens whose fixes have all expired.
    pub fn expire(&mut self, settings: &Settings, now_ms: Millis) {
        let span_ms = slices_held(settings) * settings.slice_ms;
        self.0.retain(|_, account| now_ms - account.offered.at_ms <= span_ms);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// It has room for 1,980,000 fixes, which 14,100 a second would fill.
    const EMPTY: Fill = Fill { vehicles: 1_000, fixes: 0, room: 50_000, vehicles_max: 50_000 };

    /// Each token offers so many fixes a second, in those seconds. Returns the seconds in which each was refused.
    fn refusals<const N: usize>(tokens: [(usize, Range<i64>); N]) -> [Vec<i64>; N] {
        let (settings, mut ledger) = (Settings::default(), Ledger::default());
        let (mut held, mut refused) = (BTreeMap::<Slice, usize>::new(), [const { Vec::new() }; N]);
        for now_ms in (0..900_000).step_by(100) {
            let now = settings.slice_of(now_ms);
            held.retain(|slice, _| now - slice <= slices_held(&settings));
            for (token, (per_s, seconds)) in tokens.iter().enumerate() {
                let fill = Fill { fixes: held.values().sum(), ..EMPTY };
                assert!(fill.fixes < 1_990_000, "the shard is overfilled");
                if !seconds.contains(&(now_ms / 1000)) {
                    continue;
                }
                match ledger.takes_fixes((Some(token as u64), per_s / 10), &fill, &settings, now_ms)
                {
                    true => *held.entry(now).or_default() += per_s / 10,
                    false => refused[token].push(now_ms / 1000),
                }
            }
        }
        refused
    }

    #[test]
    fn a_flood_costs_nothing_to_a_large_token_or_to_a_small_one_that_starts_later() {
        for flood in [8_000, 30_000, 500_000] {
            let [large, flood, small] =
                refusals([(9_000, 0..900), (flood, 200..600), (1_000, 400..900)]);
            assert!(!flood.is_empty());
            assert_eq!([large, small], [[0; 0]; 2]);
        }
    }

    #[test]
    fn a_flood_costs_nothing_to_a_large_token_that_began_45_s_before() {
        let [large, _] = refusals([(9_000, 155..900), (500_000, 200..600)]);
        assert_eq!(large.len(), 0, "so many of its requests were refused");
    }

    /// N781. The token sends all that waits each time, so what it offers grows for as long as it is refused.
    #[test]
    fn a_steady_token_catches_up_after_an_outage_while_a_flood_fills_the_shard() {
        let (settings, mut ledger) = (Settings::default(), Ledger::default());
        let (mut held, mut waiting) = (BTreeMap::<Slice, usize>::new(), 0);
        for now_ms in (0..330_000).step_by(100) {
            let now = settings.slice_of(now_ms);
            held.retain(|slice, _| now - slice <= slices_held(&settings));
            let mut offer = |token, fixes| {
                let fill = Fill { fixes: held.values().sum(), ..EMPTY };
                assert!(fill.fixes < 1_990_000, "the shard is overfilled");
                let takes = ledger.takes_fixes((Some(token), fixes), &fill, &settings, now_ms);
                *held.entry(now).or_default() += fixes * usize::from(takes);
                takes
            };
            if (200_000..212_000).contains(&now_ms) {
                offer(2, 50_000);
            }
            waiting += 1;
            if !(230_000..250_000).contains(&now_ms) {
                waiting -= (0..waiting).filter(|_| offer(1, 600)).count();
                assert_eq!(waiting, 0, "it was refused at {now_ms} ms");
            }
        }
    }

    #[test]
    fn a_steady_token_may_use_nearly_all_the_room() {
        assert_eq!(refusals([(13_000, 0..900)]), [[0; 0]]);
    }

    /// N25. Its vehicles report a little oftener than the reserve assumes, as the first to get in do.
    #[test]
    fn a_tokens_refused_vehicles_cost_its_held_ones_nothing() {
        let (settings, mut ledger) = (Settings::default(), Ledger::default());
        let mut held = BTreeMap::<Slice, usize>::new();
        for now_ms in (0..600_000).step_by(100) {
            let now = settings.slice_of(now_ms);
            held.retain(|slice, _| now - slice <= slices_held(&settings));
            let fill = Fill { vehicles: 50_000, fixes: held.values().sum(), ..EMPTY };
            let takes = ledger.takes_fixes((Some(1), 750 + 500), &fill, &settings, now_ms);
            assert!(takes, "it was refused at {now_ms} ms");
            ledger.takes_newcomers((Some(1), 500), &Fill { vehicles: 60_000, ..fill }, now_ms);
            *held.entry(now).or_default() += 750;
        }
    }

    #[test]
    fn only_a_token_with_few_new_vehicles_adds_to_a_whole_fleet() {
        let (mut ledger, fill) = (Ledger::default(), Fill { vehicles: 50_000, ..EMPTY });
        let offers = [(Some(1), 20_000), (Some(2), 100), (Some(1), 1), (None, 1)];
        let taken = offers.map(|offer| ledger.takes_newcomers(offer, &fill, 0));
        assert_eq!(taken, [false, true, false, false]);
    }
}
