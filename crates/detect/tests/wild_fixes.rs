//! A few wild fixes do a convoy no more harm than losing them would.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::TAU;

use convoy_core::geo::METRES_PER_E7;
use convoy_core::{Fix, Point, ReceivedBatch, Roster, Settings};
use convoy_detect::local::Local;
use rand::prelude::*;

#[path = "../../../tests/quality.rs"]
mod quality;

const CONVOYS: u64 = 600;

/// When it was received, and whose it is.
type Row = (i64, String, Fix);

#[derive(Clone, Copy)]
enum Glitch {
    Lost,
    /// Off by more than driving can explain, and by up to 300 times that.
    Wild,
    OffBy(f64),
}

/// Five that drive along a wide bend for ten minutes. Halfway, one has a glitch of one to four fixes,
/// in at most `longest_s`.
fn convoy(number: u64, glitch: Glitch, longest_s: f64, rows: &mut Vec<Row>) {
    let rng = &mut StdRng::seed_from_u64(number);
    let (speed_mps, bend_m) = (rng.random_range(8.0..28.0), rng.random_range(2e3..2e4));
    let (heading, towards) = (rng.random_range(0.0..TAU), rng.random_range(0.0..TAU));
    for member in 0..5 {
        let every_s = 30.0_f64.powf(rng.random());
        let (late_s, phase_s) = (rng.random_range(0.0..45.0), rng.random_range(0.0..every_s));
        let wild_s = 300.0
            ..300.0
                + every_s * f64::from(rng.random_range(1..=4)).min((longest_s / every_s).floor());
        let wild_m = 2.5 * (60.0 + every_s * every_s) * 300.0_f64.powf(rng.random::<f64>().powi(2));
        for time_s in (0..).map(|at| phase_s + f64::from(at) * every_s).take_while(|&it| it < 600.0)
        {
            let angle = heading + (speed_mps * time_s - f64::from(20 * member)) / bend_m;
            let noise_m = [(); 2].map(|()| rng.random_range(-5.0..5.0));
            let off_m = match glitch {
                _ if member != 2 || !wild_s.contains(&time_s) => 0.0,
                Glitch::Lost => continue,
                Glitch::Wild => wild_m,
                Glitch::OffBy(off_m) => off_m,
            };
            let north_m = 1e5 + bend_m * angle.sin() + off_m * towards.sin() + noise_m[0];
            let east_m =
                3e4 * number as f64 + bend_m * angle.cos() + off_m * towards.cos() + noise_m[1];
            let [lat_e7, lon_e7] = [north_m, east_m].map(|it| (it / METRES_PER_E7) as i32);
            let [time_ms, received_ms] =
                [time_s, time_s + late_s].map(|it| 1_780_000_000_000 + (it * 1e3) as i64);
            let fix = Fix::new(time_ms, Point { lat_e7, lon_e7 });
            rows.push((received_ms, format!("{number}-{member}"), fix));
        }
    }
}

/// The convoys that are reported under exactly one ID.
fn reported_once(glitch: Glitch, longest_s: f64) -> BTreeSet<u64> {
    let (settings, mut rows) = (Settings::default(), Vec::new());
    (0..CONVOYS).for_each(|number| convoy(number, glitch, longest_s, &mut rows));
    rows.sort_by_key(|row| row.0);
    let mut local = Local::new(settings, 2, settings.closed_at(rows[0].0) + 1);
    for epoch in rows.chunk_by(|a, b| settings.closed_at(a.0) == settings.closed_at(b.0)) {
        let mut batch = ReceivedBatch::default();
        epoch.iter().for_each(|(at_ms, id, fix)| batch.push(id.as_bytes(), fix, *at_ms).unwrap());
        local.seal(settings.closed_at(epoch[0].0));
        local.ingest(&[batch]);
    }
    let (mut roster, mut ids) = (Roster::default(), BTreeMap::<_, BTreeSet<_>>::new());
    for slice in local.next()..settings.slice_of(local.latest_saved_ms().unwrap()) {
        local.seal(slice);
        assert!(
            local.detect_under(&local.plan(2), 2, |_| {}).events.iter().all(|it| roster.follow(it))
        );
        for id in roster.groups.keys() {
            let number: u64 = id.vehicle.split('-').next().unwrap().parse().unwrap();
            ids.entry(number).or_default().insert(id.clone());
        }
    }
    ids.into_iter().filter(|(_, ids)| ids.len() == 1).map(|(number, _)| number).collect()
}

fn harmed_by(glitch: Glitch, longest_s: f64) -> Vec<u64> {
    let despite_loss = reported_once(Glitch::Lost, longest_s);
    assert!(despite_loss.len() as u64 > CONVOYS * 3 / 4);
    despite_loss.difference(&reported_once(glitch, longest_s)).copied().collect()
}

#[test]
fn wild_fixes_split_no_convoy_that_outlasts_their_loss() {
    assert_eq!(harmed_by(Glitch::Wild, 30.0), [0; 0]);
}

#[test]
fn wild_fixes_for_over_half_a_minute_split_as_many_convoys_as_stated() {
    let harmed = harmed_by(Glitch::Wild, 120.0).len();
    quality::assert_as_stated(&[("wild-fixes", harmed, CONVOYS as usize)]);
}

#[test]
fn fixes_that_are_a_little_off_split_no_convoy() {
    assert_eq!(harmed_by(Glitch::OffBy(150.0), 30.0), [0; 0]);
}
