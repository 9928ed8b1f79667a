//! Accuracy on the Chicago shuttle trips (Ahmed, Karagiorgou, Pfoser and Wenk, 2015).
//!
//! The earlier trips teach the model, which is then frozen. Each later trip is scored as it was,
//! which counts as normal whatever it really did, and once more for each kind of planted anomaly.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use convoy_core::{Fix, Millis, Point, RouteInput, Settings, TripEventType};
use convoy_routes::Knowledge;
use convoy_routes::local::Scorer;
use convoy_traffic::{Anomaly, AnomalyKind};
use rand::SeedableRng;

use crate::iboat::{self, Grid};
use crate::tally::{self, Alert, Tally};
use crate::{plant, run};

/// The fewest past trips between a trip's ends for the comparison with iBOAT.
const PAIR_TRIPS_MIN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Gzipped CSV with the columns trip, t, lat, lon
    file: PathBuf,
    /// The trips from this share of the way through are scored; those before teach
    #[arg(long, default_value_t = 0.7)]
    from: f64,
    /// The trips after this share are left out
    #[arg(long, default_value_t = 1.0)]
    until: f64,
    /// Keep only fixes at least this far apart
    #[arg(long, default_value_t = 0)]
    interval_s: i64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// List the trips whose alerts were not just right
    #[arg(long)]
    mistakes: bool,
}

struct Case {
    name: String,
    fixes: Vec<Fix>,
    anomaly: Option<Anomaly>,
}

/// The first columns of a gzipped CSV file's rows.
pub fn rows<const N: usize>(path: &Path) -> Result<Vec<[String; N]>> {
    let lines = BufReader::new(flate2::read::GzDecoder::new(File::open(path)?)).lines().skip(1);
    let row = |line: String| Vec::from_iter(line.split(',').take(N).map(String::from)).try_into();
    lines.map(|line| row(line?).ok().context("a row has too few columns")).collect()
}

fn read(path: &Path) -> Result<Vec<Vec<Fix>>> {
    let mut trips: BTreeMap<String, Vec<Fix>> = BTreeMap::new();
    for [trip, time, lat, lon] in rows(path)? {
        let fix = Fix::new(
            time.parse::<Millis>()? * 1_000,
            Point::from_degrees(lat.parse()?, lon.parse()?),
        );
        trips.entry(trip).or_default().push(fix);
    }
    let mut trips: Vec<_> = trips.into_values().collect();
    trips.sort_by_key(|trip| trip[0].time_ms);
    Ok(trips)
}

pub fn thin(mut fixes: Vec<Fix>, interval_s: i64) -> Vec<Fix> {
    fixes.dedup_by(|next, kept| next.time_ms - kept.time_ms < interval_s * 1_000);
    fixes
}

pub fn run(args: &Args) -> Result<()> {
    let trips = read(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
    let [from, until] = [args.from, args.until].map(|share| (trips.len() as f64 * share) as usize);
    let history: Vec<_> =
        trips[..from].iter().map(|trip| thin(trip.clone(), args.interval_s)).collect();
    let mut teacher = Scorer::new(Settings::default(), 1);
    let names: Vec<_> = (0..from).map(|number| number.to_string()).collect();
    let batches =
        run::in_order(names.iter().zip(&history).map(|(name, trip)| (&name[..], &trip[..])));
    run::replay(batches, &mut teacher, |scorer, slice, fleets| scorer.score(slice, fleets));
    let model = teacher.knowledge.model();

    let mut rng = rand::rngs::StdRng::seed_from_u64(args.seed);
    let mut cases = Vec::new();
    for (number, trip) in trips.iter().enumerate().take(until).skip(from) {
        use AnomalyKind::{Detour, Fast, Halt, Slow};
        let planted = [Detour, Slow, Fast, Halt].map(|kind| plant::plant(trip, kind, &mut rng));
        let planted = planted.into_iter().flatten().map(|(fixes, anomaly)| (fixes, Some(anomaly)));
        for (copy, (fixes, anomaly)) in
            [(trip.clone(), None)].into_iter().chain(planted).enumerate()
        {
            cases.push(Case {
                name: format!("{number}.{copy}"),
                fixes: thin(fixes, args.interval_s),
                anomaly,
            });
        }
    }
    println!("{from} trips taught {} bytes", model.bytes());

    for declare in [false, true] {
        let alerts = score(&cases, &teacher.knowledge, declare);
        let of = |case: &Case| alerts.get(&case.name).map_or(&[][..], Vec::as_slice);
        let mut tally = Tally::default();
        for case in &cases {
            if !tally.add(case.anomaly, of(case)) && args.mistakes {
                let said: Vec<_> = of(case).iter().map(|alert| &alert.1.explanation).collect();
                println!("{} {:?} {said:?}", case.name, case.anomaly.map(|anomaly| anomaly.kind));
            }
        }
        println!("destination {}\n{tally}", if declare { "declared" } else { "unknown" });
        if declare {
            let is_route = |alert: &Alert| alert.1.event_type == TripEventType::RouteStarted;
            compare(&cases, &history, |case| of(case).iter().any(is_route));
        }
    }
    Ok(())
}

fn score(cases: &[Case], knowledge: &Knowledge, declare: bool) -> BTreeMap<String, Vec<Alert>> {
    let settings = Settings::default();
    let mut scorer = Scorer::new(settings, 1);
    scorer.knowledge = knowledge.clone();
    for Case { name, fixes, .. } in cases.iter().filter(|_| declare) {
        let (from, to) = (settings.slice_of(fixes[0].time_ms), Some(fixes[fixes.len() - 1].point));
        scorer.add_input(from, RouteInput::Destination { vehicle: name.as_str().into(), to });
    }
    let batches = run::in_order(cases.iter().map(|case| (&case.name[..], &case.fixes[..])));
    tally::alerts(run::replay(batches, &mut scorer, |scorer, slice, fleets| {
        scorer.score_only(slice, fleets).0
    }))
}

/// Counts both methods' errors on normal trips and detours. iBOAT gets whichever threshold does best
/// on these very trips, and sees each trip whole.
fn compare(cases: &[Case], history: &[Vec<Fix>], strays: impl Fn(&Case) -> bool) {
    let cases =
        cases.iter().filter(|case| case.anomaly.is_none_or(|a| a.kind == AnomalyKind::Detour));
    let cases = cases.map(|case| (case, iboat::between(history, &case.fixes)));
    let cases: Vec<_> = cases.filter(|(_, past)| past.len() >= PAIR_TRIPS_MIN).collect();
    let errors = |flags: &dyn Fn(usize) -> bool| {
        let wrong = (0..cases.len()).filter(|&at| flags(at) != cases[at].0.anomaly.is_some());
        let (false_alarms, misses): (Vec<_>, Vec<_>) = wrong.partition(|&at| flags(at));
        (false_alarms.len() + misses.len(), misses.len(), false_alarms.len())
    };
    let detours = cases.iter().filter(|(case, _)| case.anomaly.is_some()).count();
    println!("pairs with history: {detours} detours, {} normal trips", cases.len() - detours);
    println!("  convoy: (errors, missed, false) {:?}", errors(&|at| strays(cases[at].0)));
    for (cell_m, reach) in [(250.0, 0), (250.0, 1), (125.0, 1)] {
        let (grid, zero) = (Grid { cell_m, reach }, history[0][0].point);
        let scores: Vec<_> =
            cases.iter().map(|(case, past)| grid.score(zero, past, &case.fixes)).collect();
        let best = scores.iter().map(|&least| errors(&|at| scores[at] >= least)).min();
        println!("  iBOAT {grid:?}: {:?}", best.unwrap_or_default());
    }
}
