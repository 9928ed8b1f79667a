//! What the generator promises about its output.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;

use convoy_core::{Millis, Point, Roster, Settings, Verdict};
use convoy_reference::Reference;
use convoy_traffic::{
    AnomalyKind, Outage, Part, Planted, Preset, Report, Shape, TrafficOptions, Upset, World,
};

const START_MS: Millis = 1_780_300_800_000;

fn span(seconds: Millis) -> Range<Millis> {
    START_MS..START_MS + seconds * 1_000
}

fn options(vehicles: u32) -> TrafficOptions {
    TrafficOptions { vehicles: Some(vehicles), ..TrafficOptions::default() }
}

fn reports(options: &TrafficOptions, span_ms: Range<Millis>) -> Vec<Report> {
    World::new(options).unwrap().stream(span_ms).flatten().collect()
}

fn sorted(mut reports: Vec<Report>) -> Vec<Report> {
    reports.sort();
    reports
}

fn tracks(reports: &[Report]) -> BTreeMap<String, BTreeMap<Millis, Point>> {
    let mut tracks = BTreeMap::<_, BTreeMap<_, _>>::new();
    for report in reports {
        tracks.entry(report.vehicle.to_string()).or_default().insert(report.time_ms, report.point);
    }
    tracks
}

/// The reference's groups in each slice that has any. Every fix must be saved.
fn rosters(options: &TrafficOptions, span_ms: Range<Millis>) -> Vec<Roster> {
    let settings = Settings::default();
    let first = settings.slice_of(span_ms.start);
    let (mut reference, mut rosters) = (Reference::new(settings, first, Roster::default()), vec![]);
    let mut keep = |report: convoy_reference::Report<'_>| {
        rosters.push(report.roster.clone());
        Ok::<_, Infallible>(())
    };
    let reports = reports(options, span_ms.clone());
    let rows: Vec<_> =
        reports.iter().map(|it| (it.vehicle.as_bytes(), it.fix(), it.received_ms)).collect();
    for rows in rows.chunk_by(|a, b| settings.closed_at(a.2) == settings.closed_at(b.2)) {
        reference.close(settings.closed_at(rows[0].2), &mut keep).unwrap();
        for (verdict, row) in reference.ingest(rows).into_iter().zip(rows) {
            assert!(matches!(verdict, Verdict::Saved | Verdict::Repeat), "{verdict:?}: {row:?}");
        }
    }
    reference.close(settings.slice_of(span_ms.end) - 1, &mut keep).unwrap();
    reference.flush(&mut keep).unwrap();
    rosters
}

#[test]
fn parts_threads_and_restarts_change_no_report() {
    let whole = TrafficOptions { hot_spot: Some(300), jam: Some(200), ..options(20_000) };
    let expected = reports(&whole, span(30));
    assert!(expected.is_sorted_by_key(|report| report.received_ms));

    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    assert!(one_thread.install(|| reports(&whole, span(30))) == expected);
    let expected = sorted(expected);
    let part = |index| TrafficOptions { part: Some(Part { index, count: 3 }), ..whole.clone() };
    assert!(sorted((0..3).flat_map(|n| reports(&part(n), span(30))).collect()) == expected);
    let halves = [START_MS..START_MS + 12_345, START_MS + 12_345..span(30).end];
    assert!(
        sorted(halves.into_iter().flat_map(|half| reports(&whole, half)).collect()) == expected
    );
    assert!(sorted(reports(&TrafficOptions { seed: 1, ..whole }, span(30))) != expected);
}

#[test]
fn trackers_report_as_the_fleet_is_said_to() {
    let reports = reports(&TrafficOptions { convoys: Some(0), ..options(20_000) }, span(120));
    let tracks = tracks(&reports);
    assert_eq!(tracks.len(), 20_000);
    let fixes: usize = tracks.values().map(BTreeMap::len).sum();
    assert!((2_400..2_600).contains(&(fixes / 120)), "{fixes} fixes");
    assert!((fixes / 300..fixes / 150).contains(&(reports.len() - fixes)), "duplicates");
    for track in tracks.values() {
        let mut gaps_ms = track.keys().zip(track.keys().skip(1)).map(|(a, b)| b - a);
        assert!(gaps_ms.all(|gap_ms| (998..=30_002).contains(&gap_ms)), "{track:?}");
    }
    let late = reports.iter().filter(|report| report.received_ms - report.time_ms > 22_500);
    assert!((fixes / 25..fixes / 16).contains(&late.count()));
}

#[test]
fn nothing_jumps() {
    let scenes = TrafficOptions { hot_spot: Some(20), jam: Some(120), ..options(300) };
    let options = TrafficOptions { anomaly_share: Some(0.125), noise_m: Some(0.0), ..scenes };
    for (vehicle, track) in tracks(&reports(&options, span(6 * 3_600))) {
        for ((from_ms, from), (to_ms, to)) in track.iter().zip(track.iter().skip(1)) {
            let speed_mps = from.distance_m(*to) / (to_ms - from_ms) as f64 * 1_000.0;
            assert!(speed_mps < 60.0, "{vehicle} at {from_ms}: {speed_mps} m/s");
        }
    }
}

#[test]
fn a_fair_share_of_the_fleet_is_in_groups_of_modest_size() {
    let roster = rosters(&options(30_000), span(240)).pop().unwrap();
    let sizes: Vec<usize> = roster.groups.values().map(|group| group.vehicles.len()).collect();
    assert!((4_500..12_000).contains(&sizes.iter().sum::<usize>()));
    assert!(sizes.iter().all(|&size| size < 1_000));
}

#[test]
fn each_convoy_is_one_group_and_no_near_miss_is_any() {
    for seed in 0..4 {
        let options = TrafficOptions { seed, convoys: Some(20), ..options(0) };
        let (rosters, mut shapes) = (rosters(&options, span(1_300)), Vec::<Shape>::new());
        for scene in World::new(&options).unwrap().scenes(span(1_300)) {
            let (Planted::Convoy(company) | Planted::NearMiss(company)) = &scene else { panic!() };
            let groups = rosters.iter().flat_map(|roster| &roster.groups);
            let holding = groups.filter(|(_, group)| {
                group.vehicles.iter().any(|id| company.vehicles.iter().any(|own| own == id))
            });
            let ids: BTreeSet<_> = holding.map(|(id, _)| id).collect();
            let slow_ms = 40_000 * i64::from(company.shape.has_slow_trackers());
            if company.until_ms - company.from_ms >= 210_000 + slow_ms {
                let expected = usize::from(matches!(scene, Planted::Convoy(_)));
                assert_eq!(ids.len(), expected, "seed {seed}: {company:?}");
                shapes.extend((!shapes.contains(&company.shape)).then_some(company.shape));
            }
        }
        assert_eq!(shapes.len(), 10);
    }
}

#[test]
fn edge_convoys_cross_round_lines_every_few_seconds() {
    let tracks = tracks(&reports(&options(0), span(600)));
    let crossings = |prefix: &str, axis: fn(&Point) -> i32| {
        let own = tracks.iter().filter(|(name, _)| name.starts_with(prefix) && name.ends_with('0'));
        let cells: Vec<i32> = own.flat_map(|(_, track)| track.values()).map(axis).collect();
        cells.windows(2).filter(|pair| pair[0] >> 20 != pair[1] >> 20).count()
    };
    assert!(crossings("c01", |point| point.lat_e7) > 50);
    assert!(crossings("c02", |point| point.lon_e7) > 50);
    assert!(
        crossings("c03", |point| point.lat_e7).min(crossings("c03", |point| point.lon_e7)) > 14
    );
}

#[test]
fn the_hot_spot_is_one_crowd_and_the_jam_splits_and_rejoins() {
    let scenes = TrafficOptions { hot_spot: Some(300), jam: Some(1_000), ..options(1_300) };
    let options = TrafficOptions { hot_spot_side_m: Some(100.0), convoys: Some(0), ..scenes };
    let sizes = |roster: &Roster, letter| -> Vec<usize> {
        let own = roster.groups.values().filter(|group| group.vehicles[0].starts_with(letter));
        own.map(|group| group.vehicles.len()).collect()
    };
    let rosters = &rosters(&options, span(1_200))[30..];
    assert!(rosters.iter().all(|roster| sizes(roster, 'h') == [300]));
    let pieces: Vec<usize> = rosters.iter().map(|roster| sizes(roster, 'j').len()).collect();
    assert!(pieces.windows(2).filter(|pair| pair[1] > pair[0]).count() >= 4, "{pieces:?}");
    assert!(pieces.windows(2).filter(|pair| pair[1] < pair[0]).count() >= 4, "{pieces:?}");

    let on_a_point = TrafficOptions { hot_spot_side_m: Some(0.0), jam: None, ..options };
    let hot =
        reports(&on_a_point, span(60)).into_iter().filter(|r| r.vehicle.as_bytes()[0] == b'h');
    assert_eq!(hot.map(|report| report.point).collect::<BTreeSet<_>>().len(), 1);
}

#[test]
fn a_busy_hot_spot_loses_a_few_all_the_time_and_most_in_an_outage() {
    let hot_spot = TrafficOptions { hot_spot: Some(2_000), convoys: Some(0), ..options(2_000) };
    let reports = reports(&TrafficOptions { hot_spot_busy: Some(true), ..hot_spot }, span(400));
    let heard = |from_s: Millis| {
        let own = reports
            .iter()
            .filter(|it| (from_s..from_s + 60).contains(&((it.time_ms - START_MS) / 1_000)));
        BTreeSet::from_iter(own.map(|it| it.vehicle))
    };
    let [first, second, out, after] = [0, 120, 210, 320].map(heard);
    assert!(first.difference(&second).count() > 20 && second.difference(&first).count() > 20);
    assert!(second.len() > 1_850 && out.len() < 550 && after.len() > 1_850);
}

#[test]
fn the_planted_trips_are_the_ones_driven() {
    let options = TrafficOptions { preset: Preset::Routes, ..TrafficOptions::default() };
    let (span_ms, mut kinds, mut stuck_fixes) = (span(36_000), Vec::new(), 0);
    let tracks = tracks(&reports(&options, span_ms.clone()));
    for planted in World::new(&options).unwrap().trips(span_ms.clone(), true) {
        let Planted::Trip(trip) = planted else { panic!() };
        let (track, to) = (&tracks[&trip.vehicle], Point::from_degrees(trip.to[0], trip.to[1]));
        let [from_ms, until_ms] = trip.stuck_ms.unwrap_or_default();
        let stuck: Vec<_> = track.range(from_ms..until_ms).map(|fix| fix.1).collect();
        assert!(stuck.iter().all(|point| *point == stuck[0]), "{trip:?}");
        stuck_fixes += stuck.len();
        let stop = track.range(trip.until_ms..trip.until_ms + 700_000);
        let mut stop = stop.filter(|(time_ms, _)| !(from_ms..until_ms).contains(time_ms));
        assert!(stop.all(|(_, point)| point.distance_m(to) < 150.0), "{trip:?}");
        let Some(anomaly) = trip.anomaly else { continue };
        assert!(anomaly.from_ms >= START_MS + 18_000_000, "the first half is calm");
        kinds.extend((!kinds.contains(&anomaly.kind)).then_some(anomaly.kind));
        let during: Vec<_> = track.range(anomaly.from_ms..anomaly.until_ms).map(|f| *f.1).collect();
        let stands = during.iter().all(|point| point.distance_m(during[0]) < 30.0);
        assert!(stands || anomaly.kind != AnomalyKind::Halt, "{trip:?}");
    }
    assert_eq!(kinds.len(), 5);
    assert!(stuck_fixes > 1_000);
}

#[test]
fn a_rush_hour_delays_trips_and_a_closure_moves_them_and_no_other() {
    let calm = TrafficOptions { anomaly_share: Some(0.0), ..options(100) };
    let upset = TrafficOptions { rush_share: Some(0.5), closure_share: Some(0.5), ..calm.clone() };
    let span_ms = span(30_000);
    let [before, after] = [&calm, &upset].map(|options| tracks(&reports(options, span_ms.clone())));
    let trips = |options| {
        let planted: Vec<_> = World::new(options).unwrap().trips(span_ms.clone(), true).collect();
        planted
            .into_iter()
            .filter_map(|it| if let Planted::Trip(trip) = it { Some(trip) } else { None })
    };
    let usual_ends: BTreeMap<_, _> =
        trips(&calm).map(|trip| ((trip.vehicle, trip.from_ms), trip.until_ms)).collect();
    let mut counts = [0; 2];
    for trip in trips(&upset).filter(|trip| trip.from_ms >= START_MS) {
        let usual_end_ms = usual_ends[&(trip.vehicle.clone(), trip.from_ms)];
        let points = |tracks: &BTreeMap<String, BTreeMap<Millis, Point>>| -> Vec<Point> {
            tracks[&trip.vehicle].range(trip.from_ms..trip.until_ms).map(|fix| *fix.1).collect()
        };
        let (before, after) = (points(&before), points(&after));
        let is_off = |point: &Point| before.iter().all(|usual| usual.distance_m(*point) > 800.0);
        match trip.upset {
            None => assert_eq!(before, after),
            Some(Upset::RushHour) => counts[0] += u32::from(trip.until_ms > usual_end_ms + 60_000),
            Some(Upset::Closure) => counts[1] += u32::from(after.iter().any(is_off)),
        }
    }
    assert!(counts.iter().all(|&count| count >= 5), "{counts:?}");
}

#[test]
fn a_bad_option_is_named_with_its_range() {
    let error = |options| World::new(&options).err().unwrap().to_string();
    let hot_spot = TrafficOptions { hot_spot: Some(11), ..options(10) };
    assert_eq!(error(hot_spot), "--hot-spot is 11; allowed: 0 to 10");
    assert!(error(TrafficOptions { noise_m: Some(f64::NAN), ..options(10) }).contains("--noise-m"));
    let roads = Some(concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml").into());
    assert!(error(TrafficOptions { roads, ..options(10) }).contains(".osm.pbf"));
    assert!("3/3".parse::<Part>().is_err());
}

#[test]
fn a_carriers_backlog_comes_whole_newest_first_and_at_nine_times_the_rate() {
    let fleet =
        TrafficOptions { late_share: Some(0.0), duplicate_share: Some(0.0), ..options(5_000) };
    let outage =
        Outage { span_ms: START_MS + 10_000..START_MS + 74_000, share: 0.5, drain_ms: 4_000 };
    let stream = World::new(&fleet).unwrap().stream(span(90)).with_outage(Some(outage.clone()));
    let (held, usual) = (stream.flatten().collect::<Vec<_>>(), reports(&fleet, span(90)));
    assert!(held.len() == usual.len() && tracks(&held) == tracks(&usual));
    assert!(held.is_sorted_by_key(|report| report.received_ms));

    let times_usual = |span_ms: Range<Millis>| {
        let count =
            |all: &[Report]| all.iter().filter(|it| span_ms.contains(&it.received_ms)).count();
        count(&held) as f64 / count(&usual) as f64
    };
    assert!((0.45..0.55).contains(&times_usual(outage.span_ms.clone())));
    assert!((8.0..10.0).contains(&times_usual(outage.backlog_ms())));
    let backlog = held.iter().filter(|report| report.received_ms - report.time_ms > 1_000);
    let backlog: Vec<_> = backlog.filter(|it| it.vehicle.as_bytes()[0] == b'v').collect();
    assert!(
        backlog[0].time_ms > START_MS + 70_000
            && backlog.last().unwrap().time_ms < START_MS + 11_000
    );
}

#[test]
fn the_peak_has_the_same_vehicles_under_ids_as_long_as_real_ones() {
    let ordinary = |preset| {
        let tracks = tracks(&reports(&TrafficOptions { preset, ..options(3_000) }, span(40)));
        tracks.into_iter().filter(|(id, _)| id.starts_with('v')).collect::<(Vec<_>, Vec<_>)>()
    };
    let ((ids, tracks), (_, usual_tracks)) = (ordinary(Preset::Peak), ordinary(Preset::Town));
    assert_eq!(ids.iter().map(String::len).collect::<BTreeSet<_>>(), [15, 16, 17].into());
    assert!(tracks == usual_tracks);
}

#[test]
fn the_continent_spans_4000_by_3000_km_and_is_crowded_in_a_few_regions() {
    let fleet = TrafficOptions { preset: Preset::Continent, ..options(200_000) };
    let reports = reports(&fleet, span(4));
    // Squares of 200 km, from the middle of the map.
    let mut squares = BTreeMap::<[i32; 2], usize>::new();
    for Report { point, .. } in &reports {
        let degrees = [(point.lon() - 10.0) * point.lat().to_radians().cos(), point.lat() - 51.0];
        *squares.entry(degrees.map(|it| (it * 111.2 / 200.0).round() as i32)).or_default() += 1;
    }
    let reach = |axis: usize| squares.keys().map(|square| square[axis].abs()).max().unwrap();
    assert!(reach(0) == 10 && (7..=8).contains(&reach(1)));
    let mut counts = Vec::from_iter(squares.into_values());
    counts.sort();
    let busiest_tenth: usize = counts.iter().rev().take(30).sum();
    assert!(busiest_tenth > reports.len() * 2 / 5, "{busiest_tenth} of {}", reports.len());
    let ids = reports.iter().map(|report| report.vehicle.as_bytes());
    assert!(ids.filter(|id| id[0] == b'v').all(|id| (15..=17).contains(&id.len())));
}
