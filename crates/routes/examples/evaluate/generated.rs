//! Accuracy on the generator's traffic. Trips count if they leave after the calm and end in the run.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use convoy_core::{Millis, Point, RouteInput, Settings};

use convoy_routes::local::Scorer;
use convoy_traffic::{AnomalyKind, Planted, TrafficOptions, Trip, World};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::tally::{self, Alert, Tally};
use crate::{run, scaled};

pub const START_MS: Millis = 1_780_300_800_000;

#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run, from --seed on
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    #[arg(long, default_value_t = 36_000)]
    duration_s: i64,
    /// Count trips that leave after so many seconds
    #[arg(long, default_value_t = 18_000)]
    after_s: i64,
    #[arg(long, default_value_t = 0)]
    route_memory_mib: u32,
    /// Record as a fleet so many times as large would
    #[arg(long, default_value_t = 1)]
    scale: u64,
    /// Declare every trip's destination
    #[arg(long)]
    declare: bool,
    /// Silence trackers for so long after the calm: from about the turn of each detour, and anywhere on every eighth other trip
    #[arg(long)]
    gap_s: Option<i64>,
    /// Switch every tracker off as its trip ends, and on again so long after the next starts
    #[arg(long)]
    wake_s: Option<i64>,
    /// List the trips whose alerts were not just right
    #[arg(long)]
    mistakes: bool,
    #[command(flatten)]
    traffic: TrafficOptions,
}

pub fn run(args: &Args) -> Result<()> {
    let seeds = args.traffic.seed..args.traffic.seed + args.seeds;
    let runs: Result<Vec<_>> = seeds.into_par_iter().map(|seed| run_seed(args, seed)).collect();
    let (mut tally, mut troubled) = (Tally::default(), BTreeMap::new());
    let mut by_precedents = [0; 4];
    for (seed, trips) in (args.traffic.seed..).zip(runs?) {
        for (trip, precedents, alerts) in trips {
            if trip.anomaly.is_none() && !alerts.is_empty() {
                by_precedents[precedents.min(3)] += 1;
            }
            let trouble = trip.upset.map(|upset| format!("{upset:?}"));
            if let Some(trouble) = trouble.or(trip.stuck_ms.map(|_| "Stuck".into())) {
                let [flagged, all] = troubled.entry(trouble).or_insert([0; 2]);
                (*flagged, *all) = (*flagged + u32::from(!alerts.is_empty()), *all + 1);
            }
            if !tally.add(trip.anomaly, &alerts) && args.mistakes {
                let since = |at_ms: Millis| (at_ms - trip.from_ms) / 1_000;
                let planted = trip.anomaly.map(|a| (a.kind, since(a.from_ms), since(a.until_ms)));
                let alerts: Vec<_> =
                    alerts.iter().map(|a| (since(a.0), &a.1.explanation)).collect();
                let stuck = trip.stuck_ms.map(|span_ms| span_ms.map(since));
                let Trip { vehicle, origin, until_ms, from_ms, upset, .. } = &trip;
                println!(
                    "{seed} {vehicle} {origin} {from_ms} {} s: {planted:?} {upset:?} stuck {stuck:?} {alerts:?}",
                    since(*until_ms)
                );
            }
        }
    }
    println!("{tally}");
    println!(
        "  normal flagged, by whether 0, 1, 2 or more trips had ended on their path {by_precedents:?}"
    );
    for (trouble, counts) in troubled {
        println!("  {trouble} flagged {}", tally::share(counts));
    }
    Ok(())
}

/// When each vehicle's tracker is silent.
fn gaps_ms(args: &Args, trips: &[Trip]) -> BTreeMap<Vec<u8>, Vec<Range<Millis>>> {
    let mut trips = Vec::from_iter(trips);
    trips.sort_by_key(|trip| (&trip.vehicle, trip.from_ms));
    let mut gaps_ms = BTreeMap::<_, Vec<_>>::new();
    for (number, trip) in trips.iter().enumerate() {
        let mut add = |gap| gaps_ms.entry(trip.vehicle.clone().into_bytes()).or_default().push(gap);
        let next = trips.get(number + 1).filter(|next| next.vehicle == trip.vehicle);
        if let Some((wake_s, next)) = args.wake_s.zip(next) {
            add(trip.until_ms..next.from_ms + wake_s * 1_000);
        }
        let share = xxh3_64(&trip.from_ms.to_le_bytes()) % 800;
        let from_ms = match trip.anomaly {
            Some(it) => (it.kind == AnomalyKind::Detour).then_some(it.from_ms - 60_000),
            None => (share < 100)
                .then_some(trip.from_ms + (trip.until_ms - trip.from_ms) * share as i64 / 100),
        };
        let from_ms = from_ms.filter(|_| trip.from_ms >= START_MS + args.after_s * 1_000);
        if let Some((gap_s, from_ms)) = args.gap_s.zip(from_ms) {
            add(from_ms..from_ms + gap_s * 1_000);
        }
    }
    gaps_ms
}

/// Each trip that counts, how many had ended on its path when it set out, and its alerts.
pub fn run_seed(args: &Args, seed: u64) -> Result<Vec<(Trip, usize, Vec<Alert>)>> {
    let settings = Settings { route_memory_mib: args.route_memory_mib, ..Settings::default() };
    let span_ms = START_MS..START_MS + args.duration_s * 1_000;
    let world = World::new(&TrafficOptions { seed, ..args.traffic.clone() })?;
    let planted = world.trips(span_ms.clone(), true);
    let mut trips: Vec<Trip> = planted
        .filter_map(|p| if let Planted::Trip(trip) = p { Some(trip) } else { None })
        .collect();
    let mut scorer = Scorer::new(settings, 1 + world.vehicles() as usize / 2_000);
    for trip in trips.iter().filter(|_| args.declare) {
        let to = Some(Point::from_degrees(trip.to[0], trip.to[1]));
        let from = settings.slice_of(trip.from_ms);
        scorer
            .add_input(from, RouteInput::Destination { vehicle: trip.vehicle.as_str().into(), to });
    }
    let gaps_ms = gaps_ms(args, &trips);
    let batches = run::batches(world.stream(span_ms.clone()).map(|mut reports| {
        reports.retain(|report| {
            let its = gaps_ms.get(report.vehicle.as_bytes());
            !its.is_some_and(|gaps| gaps.iter().any(|gap| gap.contains(&report.time_ms)))
        });
        reports
    }));
    let events = run::replay(batches, &mut scorer, |scorer, slice, fleets| {
        let (events, lesson) = scorer.score_only(slice, fleets);
        scorer.knowledge.learn(slice, &scaled(lesson, args.scale));
        events
    });
    let mut alerts = tally::alerts(events);

    let path_of = |trip: &Trip| (trip.origin.clone(), trip.destination.clone(), trip.path);
    let mut ends_ms = BTreeMap::<_, Vec<_>>::new();
    for trip in trips.iter().filter(|trip| trip.from_ms >= START_MS) {
        ends_ms.entry(path_of(trip)).or_default().push(trip.until_ms);
    }

    // An alert belongs to the latest trip that its vehicle started.
    trips.sort_by_key(|trip| -trip.from_ms);
    let claim = |trip: Trip| {
        let left = alerts.entry(trip.vehicle.clone()).or_default();
        let own = left.split_off(left.partition_point(|alert| alert.0 < trip.from_ms));
        let counts = trip.from_ms >= START_MS + args.after_s * 1_000 && trip.until_ms < span_ms.end;
        let ends_ms = ends_ms.get(&path_of(&trip)).into_iter().flatten();
        let precedents = ends_ms.filter(|&&end_ms| end_ms < trip.from_ms).count();
        counts.then_some((trip, precedents, own))
    };
    Ok(trips.into_iter().filter_map(claim).collect())
}
