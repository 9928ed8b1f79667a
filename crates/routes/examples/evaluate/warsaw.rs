//! Accuracy on 110 minutes of Warsaw's buses, from an empty model. The first hour is not counted.
//!
//! The real buses teach, and count as normal whatever they did. Copies of them with a planted detour
//! are scored against what the real ones had taught by then. The scorer never sees a bus's line.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use convoy_core::{Fix, Millis, Point, Settings};
use convoy_routes::local::Scorer;
use convoy_traffic::{Anomaly, AnomalyKind};
use rand::prelude::*;
use rayon::prelude::*;

use crate::streets::Streets;
use crate::tally::{self, Alert, Tally, share};
use crate::{chicago, plant, run};

/// An hour after the first poll, taking local time for UTC.
const COUNTED_FROM_MS: Millis = 1_708_360_920_000;
/// A trip ends where the bus is within 150 m for so long.
const STOP_MS: Millis = 240_000;
const TRIP_MS_MIN: Millis = 600_000;
const BUS_MPS: f64 = 6.0;
const ATTEMPTS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// Gzipped CSV with the columns vehicle, time, lat, lon, line
    file: PathBuf,
    /// Count only one half of the lines: 0 for tuning, or 1 for reporting
    #[arg(long, default_value_t = 1)]
    half: u64,
    /// List the alerts on real buses
    #[arg(long)]
    mistakes: bool,
}

struct Bus {
    name: String,
    line: String,
    fixes: Vec<Fix>,
}

fn read(args: &Args) -> Result<Vec<Bus>> {
    let mut buses = BTreeMap::new();
    for row in chicago::rows(&args.file)? {
        let [name, time, lat, lon, line] = row;
        let Ok(time) = format!("{time}Z").parse::<jiff::Timestamp>() else { continue };
        let (Ok(lat), Ok(lon)) = (lat.parse(), lon.parse()) else { continue };
        let fix = Fix::new(time.as_millisecond(), Point::from_degrees(lat, lon));
        if (fix.time_ms - COUNTED_FROM_MS).abs() < 3_700_000 && (51.0..54.0).contains(&lat) {
            let bus = Bus { name: name.clone(), line, fixes: Vec::new() };
            buses.entry(name).or_insert(bus).fixes.push(fix);
        }
    }
    buses.values_mut().for_each(|bus| bus.fixes.sort_by_key(|fix| fix.time_ms));
    Ok(buses.into_values().collect())
}

/// The parts of a bus's trips that count, as ranges of its fixes.
fn trips(fixes: &[Fix]) -> Vec<std::ops::Range<usize>> {
    let (mut trips, mut at) = (Vec::new(), fixes.partition_point(|f| f.time_ms < COUNTED_FROM_MS));
    let mut start = at;
    while at < fixes.len() {
        let near =
            fixes[at..].iter().take_while(|fix| fix.point.distance_m(fixes[at].point) < 150.0);
        let gone = at + near.count();
        if fixes.get(gone).is_none_or(|fix| fix.time_ms - fixes[at].time_ms >= STOP_MS) {
            trips.push(start..at + 1);
            start = gone;
        }
        at = gone;
    }
    trips.retain(|trip| fixes[trip.end - 1].time_ms - fixes[trip.start].time_ms >= TRIP_MS_MIN);
    trips
}

/// The bus's track up to the end of a detour, and when that began and ended. Without streets, the
/// detour runs across the blocks.
fn plant(bus: &Bus, streets: Option<(&Streets, &[Point])>) -> Option<(Vec<Fix>, Anomaly)> {
    let rng = &mut StdRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64(bus.name.as_bytes()));
    let trip = trips(&bus.fixes).into_iter().max_by_key(|trip| trip.len())?;
    (0..ATTEMPTS).find_map(|_| {
        let (onset, length_m) = (rng.random_range(trip.clone()), rng.random_range(800.0..2_000.0));
        let from = bus.fixes[onset];
        let rejoin =
            (onset..trip.end).find(|&at| bus.fixes[at].point.distance_m(from.point) > length_m)?;
        let (to, rest) = (bus.fixes[rejoin], &bus.fixes[rejoin + 1..]);
        let way = match streets {
            Some((streets, line)) => streets.way_round([from.point, to.point], line)?,
            None => plant::corners([from.point, to.point], 600.0, rng).to_vec(),
        };
        let mut planted = vec![from];
        for point in way.into_iter().chain([to.point]) {
            let span_s = planted[planted.len() - 1].point.distance_m(point) / BUS_MPS;
            plant::drive(&mut planted, point, span_s, rng);
        }
        let planted = chicago::thin(planted, 15);
        let until_ms = planted[planted.len() - 1].time_ms;
        let later = |fix: &Fix| Fix::new(fix.time_ms - to.time_ms + until_ms, fix.point);
        let fixes =
            [&bus.fixes[..onset], &planted, &Vec::from_iter(rest.iter().map(later))].concat();
        Some((fixes, Anomaly { kind: AnomalyKind::Detour, from_ms: from.time_ms, until_ms }))
    })
}

fn during(alerts: Option<&Vec<Alert>>, from_ms: Millis, until_ms: Millis) -> Vec<Alert> {
    let all = alerts.into_iter().flatten();
    all.filter(|alert| (from_ms..until_ms).contains(&alert.0)).cloned().collect()
}

pub fn run(args: &Args) -> Result<()> {
    let (buses, settings) = (read(args)?, Settings::default());
    let is_counted = |bus: &&Bus| xxhash_rust::xxh3::xxh3_64(bus.line.as_bytes()) % 2 == args.half;
    let (mut lessons, mut scorable) = (BTreeMap::new(), [0; 2]);
    let batches = run::in_order(buses.iter().map(|bus| (&bus.name[..], &bus.fixes[..])));
    let events = run::replay(batches, &mut Scorer::new(settings, 1), |scorer, slice, fleets| {
        let (events, lesson) = scorer.score_only(slice, fleets);
        scorer.knowledge.learn(slice, &lesson);
        lessons.insert(slice, lesson);
        if slice == settings.slice_of(COUNTED_FROM_MS) {
            let census = scorer.knowledge.census();
            scorable = [census.scorable, census.travelling].map(|count| count as u32);
        }
        events
    });
    println!("trips that can be scored after an hour, of all lines: {}", share(scorable));
    let (alerts, mut flagged) = (tally::alerts(events), BTreeMap::<_, u32>::new());
    for bus in buses.iter().filter(is_counted) {
        for trip in trips(&bus.fixes) {
            let [from_ms, until_ms] = [trip.start, trip.end - 1].map(|at| bus.fixes[at].time_ms);
            let own = during(alerts.get(&bus.name), from_ms, until_ms + STOP_MS + 120_000);
            *flagged
                .entry(own.first().map_or("none".into(), |it| it.1.reason.clone()))
                .or_default() += 1;
            for (_, alert) in own.iter().filter(|_| args.mistakes) {
                println!("{} {} {:?}: {}", bus.name, bus.line, alert.place, alert.explanation);
            }
        }
    }
    let all = flagged.values().sum();
    println!("untouched trips flagged: {} {flagged:?}", share([all - flagged["none"], all]));

    let (mut streets, mut lines) = (Streets::default(), BTreeMap::<_, Vec<_>>::new());
    for bus in &buses {
        streets.add(&bus.fixes);
        lines.entry(&bus.line).or_default().extend(bus.fixes.iter().map(|fix| fix.point));
    }
    for (title, by_streets) in [("along other lines' streets", true), ("across the blocks", false)]
    {
        let case = |bus: &Bus| plant(bus, by_streets.then(|| (&streets, &lines[&bus.line][..])));
        let counted = buses.par_iter().filter(is_counted);
        let cases: Vec<_> = counted.filter_map(|bus| Some((bus, case(bus)?))).collect();
        let batches =
            run::in_order(cases.iter().map(|(bus, (fixes, _))| (&bus.name[..], &fixes[..])));
        let events =
            run::replay(batches, &mut Scorer::new(settings, 1), |scorer, slice, fleets| {
                let (events, _) = scorer.score_only(slice, fleets);
                lessons.get(&slice).inspect(|lesson| scorer.knowledge.learn(slice, lesson));
                events
            });
        let (alerts, mut tally) = (tally::alerts(events), Tally::default());
        for (bus, (_, detour)) in &cases {
            tally.add(Some(*detour), &during(alerts.get(&bus.name), detour.from_ms, Millis::MAX));
        }
        println!("detours {title}: {}", share(tally.found()));
    }
    Ok(())
}
