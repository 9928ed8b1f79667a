//! Every shortcut in a shard gives what the long way gives, on dirty traffic under random settings.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::{
    Fix, FixBatch, Millis, Point, ReceivedBatch, Segment, Settings, Slice, SliceEvents, Verdict,
};
use convoy_detect::local::Local;
use convoy_detect::{LoadError, PackedFixes, Segments, Shard, track};
use rand::prelude::*;

type Row = (String, Fix, Millis);

/// Rows by the latest slice that was closed when they were received.
type Epochs = BTreeMap<Slice, Vec<Row>>;

fn settings(rng: &mut StdRng) -> Settings {
    let slice_ms = *[3_000, 7_001, 10_000, 25_000].choose(rng).unwrap();
    let drawn = Settings {
        slice_ms,
        lateness_ms: rng.random_range(0..90_000),
        radius_m: rng.random_range(30.0..120.0),
        group_size: rng.random_range(2..6),
        duration_ms: slice_ms * rng.random_range(2..8),
        density: rng.random_range(2..5),
        gap_ms_max: rng.random_range(15_000..90_000),
        reckon_ms_max: rng.random_range(0..60_000),
        look_back_ms: rng.random_range(10_000..120_000),
        ahead_ms_max: rng.random_range(0..60_000),
        crowd_above: rng.random_range(4..20),
        speed_mps_max: rng.random_range(20.0..100.0),
        routes: false,
        route_memory_mib: 0,
        rejudge_slices: rng.random_range(0..4),
        linger_slices: rng.random_range(0..4),
        warning_slices: rng.random_range(0..3),
    };
    if rng.random_bool(0.25) { Settings::default() } else { drawn }
}

/// Packs of vehicles that come and go, in two spells that are hours apart.
fn traffic(settings: &Settings, rng: &mut StdRng, vehicles: i32) -> Epochs {
    let mut rows = Vec::new();
    for (vehicle, spell_ms) in (0..vehicles).flat_map(|v| [(v, 1_000_000), (v, 9_000_000)]) {
        let name = format!("{vehicle:0width$}", width = 1 + vehicle as usize % 40);
        let interval_ms = rng.random_range(1_000..20_000);
        let late_ms = *[1, 2_000, 60_000].choose(rng).unwrap();
        let mut time_ms = spell_ms + rng.random_range(0..200_000);
        for _ in 0..rng.random_range(100_000..500_000) / interval_ms {
            let (pack, seconds) = (vehicle / 10, (time_ms - spell_ms) as f64 / 1e3);
            let north = f64::from(pack % 3) * (700.0 * seconds + 9e3 * (seconds / 20.0).sin());
            let stray = *[15_000, 900_000, 3_000_000].choose(rng).unwrap()
                * i32::from(rng.random_bool(0.02));
            let lat_e7 = 520_000_000 + north as i32 + rng.random_range(-900..900) + stray;
            let fix = Fix::new(time_ms, Point { lat_e7, lon_e7: pack * 200_000 });
            let early_ms = 40_000 * i64::from(rng.random_bool(0.03));
            rows.push((name.clone(), fix, time_ms + rng.random_range(0..late_ms) - early_ms));
            if rng.random_bool(0.05) {
                let point = Point { lat_e7: lat_e7 + rng.random_range(0..2), ..fix.point };
                rows.push((
                    name.clone(),
                    Fix { point, ..fix },
                    time_ms + rng.random_range(0..150_000),
                ));
            }
            time_ms +=
                if rng.random_bool(0.01) { 100_000 } else { rng.random_range(1..2 * interval_ms) };
        }
    }
    rows.sort_by_key(|row| row.2);
    let mut epochs = Epochs::new();
    rows.into_iter().for_each(|row| epochs.entry(settings.closed_at(row.2)).or_default().push(row));
    epochs
}

/// A fleet, and everything that it has saved and told.
struct Run {
    settings: Settings,
    local: Local,
    saved: Vec<Vec<Row>>,
    told: Vec<SliceEvents>,
}

impl Run {
    fn new(settings: Settings, shards: usize) -> Self {
        let local = Local::new(settings, shards, settings.closed_at(900_000));
        Self { settings, local, saved: vec![Vec::new(); shards], told: Vec::new() }
    }

    fn ingest(&mut self, epoch: Slice, rows: &[Row]) {
        let mut batch = ReceivedBatch::default();
        rows.iter()
            .for_each(|(name, fix, at_ms)| batch.push(name.as_bytes(), fix, *at_ms).unwrap());
        self.local.seal(epoch);
        self.local.ingest_with(&[batch], &mut self.saved, |saved, name, fix, at_ms| {
            saved.push((str::from_utf8(name).unwrap().into(), *fix, at_ms));
        });
    }

    fn detect(&mut self) {
        let events = self.local.detect_under(&self.local.plan(1), 2, |_| {});
        self.told.extend(Some(events).filter(|slice| !slice.events.is_empty()));
    }

    fn catch_up(&mut self, through: Slice, skips: bool) {
        self.local.seal(through);
        loop {
            if skips {
                self.local.skip_idle(through + 1);
            }
            if self.local.next() > through {
                return;
            }
            self.detect();
        }
    }

    fn states(&self) -> Vec<Vec<u8>> {
        self.local.shards().map(|shard| shard.capture().save()).collect()
    }

    /// The next slice's segments, straight from the definition.
    fn plain_segments(&self) -> BTreeSet<Vec<u8>> {
        let (settings, slice) = (&self.settings, self.local.next());
        let mut views: BTreeMap<&str, Vec<Fix>> = BTreeMap::new();
        for (name, fix, received_ms) in self.saved.iter().flatten() {
            let is_recent = fix.time_ms >= settings.start_of(slice) - settings.look_back_ms;
            if is_recent && *received_ms < settings.close_of(slice) {
                views.entry(name).or_default().push(*fix);
            }
        }
        views.values_mut().for_each(|view| view.sort_by_key(|fix| fix.time_ms));
        as_set(
            views
                .values()
                .filter_map(|view| track::segment(settings, slice, track::Judgement::First, view)),
        )
    }
}

fn as_set(segments: impl Iterator<Item = Segment>) -> BTreeSet<Vec<u8>> {
    segments.map(|segment| bytemuck::bytes_of(&segment).to_vec()).collect()
}

/// Runs a check for many seeds, on one thread. It returns how much it compared.
fn for_seeds(check: impl Fn(&mut StdRng, Settings, &Epochs) -> usize + Sync) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let mut compared = 0;
    for seed in 0..24 {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let settings = settings(rng);
        let epochs = traffic(&settings, rng, if seed % 8 == 0 { 700 } else { 50 });
        compared += pool.install(|| check(rng, settings, &epochs));
    }
    assert!(compared > 1_000, "only {compared} things were compared");
}

#[test]
fn segments_follow_the_definition_however_far_the_seal_is_ahead() {
    for_seeds(|rng, settings, epochs| {
        let (mut run, mut compared) = (Run::new(settings, 1), 0);
        for (&epoch, rows) in epochs {
            run.ingest(epoch, rows);
            while run.local.next() <= epoch && rng.random_bool(0.7) {
                let segments = run.local.shards().next().unwrap().segments();
                assert_eq!(as_set(segments.segments().iter().copied()), run.plain_segments());
                compared += segments.keys().len();
                run.detect();
                run.local.skip_idle(epoch + 1);
            }
        }
        compared
    });
}

#[test]
fn a_smooth_view_is_the_whole_view_and_needs_no_cleaning() {
    for_seeds(|rng, settings, epochs| {
        let (mut run, mut compared) = (Run::new(settings, 1), 0);
        for (&epoch, rows) in epochs {
            run.catch_up(epoch - rng.random_range(0..3), true);
            run.ingest(epoch, rows);
            let shard = run.local.shards().next().unwrap();
            for &key in shard.segments().keys() {
                let Some(view) = shard.smooth_view_of(key) else { continue };
                assert_eq!(view, shard.view_of(key));
                assert_eq!(view, track::clean(&settings, &view));
                assert!(view.windows(2).all(|two| track::is_leg(&settings, &two[0], &two[1])));
                compared += 1;
            }
        }
        compared
    });
}

#[test]
fn revised_segments_equal_fresh_ones() {
    for_seeds(|rng, settings, epochs| {
        let (mut run, mut changes) = (Run::new(settings, 2), 0);
        let mut early: Vec<Segments> = run.local.shards().map(Shard::segments).collect();
        let mut sent = early.clone();
        for (&epoch, rows) in epochs {
            run.catch_up(epoch - i64::from(rng.random_bool(0.2)), true);
            for rows in rows.chunks(rng.random_range(1..=rows.len())) {
                run.ingest(epoch, rows);
                for ((shard, early), sent) in run.local.shards().zip(&mut early).zip(&mut sent) {
                    let (before, fresh) = (early.clone(), shard.segments());
                    let changed = shard.revise(early);
                    assert_eq!((early.keys(), early.segments()), (fresh.keys(), fresh.segments()));
                    assert!(changed || before.segments() == fresh.segments());
                    changes += usize::from(changed);

                    let replaced = early.replaced_since(&sent.mark());
                    for (key, segment) in sent.keys().iter().zip(sent.segments()) {
                        let now = early.keys().binary_search(key).map(|at| &early.segments()[at]);
                        assert!(now == Ok(segment) || replaced.binary_search(key).is_ok());
                    }
                    if early.slice() > sent.slice() {
                        sent.clone_from(early);
                    }
                }
            }
        }
        changes
    });
}

#[test]
fn skipping_idle_slices_equals_detecting_them() {
    for_seeds(|rng, settings, epochs| {
        let mut runs = [Run::new(settings, 2), Run::new(settings, 2)];
        for (&epoch, rows) in epochs {
            let ingests_first = rng.random_bool(0.5);
            for (run, skips) in runs.iter_mut().zip([false, true]) {
                run.ingest(epoch, if ingests_first { rows } else { &[] });
                run.catch_up(epoch, skips);
                run.ingest(epoch, if ingests_first { &[] } else { rows });
            }
            assert!(runs[0].states() == runs[1].states());
        }
        assert_eq!(runs[0].told, runs[1].told);
        runs[0].told.len()
    });
}

#[test]
fn detecting_hours_late_changes_no_verdict_and_no_event() {
    for_seeds(|_, settings, epochs| {
        let (mut prompt, mut late) = (Run::new(settings, 3), Run::new(settings, 1));
        for (&epoch, rows) in epochs {
            prompt.catch_up(epoch, true);
            prompt.ingest(epoch, rows);
            late.ingest(epoch, rows);
        }
        let last = epochs.keys().last().unwrap() + 200;
        prompt.catch_up(last, true);
        late.catch_up(last, true);
        assert_eq!(late.local.verdicts(), prompt.local.verdicts());
        assert_eq!(late.local.verdicts().count(Verdict::Retry), 0);
        assert_eq!(late.told, prompt.told);
        assert!(late.local.shards().chain(prompt.local.shards()).all(|s| s.vehicles() == 0));
        late.told.len()
    });
}

#[test]
fn a_capture_is_not_changed_by_what_follows() {
    for_seeds(|rng, settings, epochs| {
        let (mut eager, mut idle) = (Run::new(settings, 2), Run::new(settings, 2));
        let (mut saved, mut captures) = (Vec::new(), Vec::new());
        for (&epoch, rows) in epochs {
            let lag = rng.random_range(0..4);
            for run in [&mut eager, &mut idle] {
                run.ingest(epoch, rows);
                run.catch_up(epoch - lag, true);
            }
            saved.extend(eager.states());
            captures.extend(idle.local.shards().map(Shard::capture));
        }
        assert!(captures.iter().map(|capture| capture.save()).eq(saved));
        captures.len()
    });
}

#[test]
fn a_reloaded_shard_carries_on_like_the_original() {
    for_seeds(|rng, settings, epochs| {
        let mut runs = [Run::new(settings, 2), Run::new(settings, 2)];
        for (&epoch, rows) in epochs {
            let lag = rng.random_range(0..4);
            for run in &mut runs {
                run.ingest(epoch, rows);
                run.catch_up(epoch - lag, true);
            }
            let [original, restarted] = &mut runs;
            for (shard, saved) in restarted.local.shards_mut().zip(&restarted.saved) {
                if rng.random_bool(0.2) {
                    *shard = Shard::load(&shard.capture().save()).unwrap();
                    let from_ms = shard.reload_from_ms();
                    let mut rows: Vec<_> = saved.iter().filter(|row| row.2 >= from_ms).collect();
                    rows.shuffle(rng);
                    for file in rows.chunks(rng.random_range(1..2_000)) {
                        let mut tracks: BTreeMap<&[u8], Vec<_>> = BTreeMap::new();
                        for (name, fix, at_ms) in file {
                            tracks.entry(name.as_bytes()).or_default().push((*fix, *at_ms));
                        }
                        shard.reload(tracks.iter().map(|(&name, track)| (name, &track[..])));
                        shard.tidy();
                    }
                }
            }
            assert!(original.states() == restarted.states());
            for (a, b) in original.local.shards().zip(restarted.local.shards()) {
                assert!(a.latest(0..a.slots()).eq(b.latest(0..b.slots())));
                let (a, b) = (a.segments(), b.segments());
                assert_eq!((a.keys(), a.segments()), (b.keys(), b.segments()));
            }
        }
        assert_eq!(runs[0].local.verdicts(), runs[1].local.verdicts());
        assert_eq!(runs[0].told, runs[1].told);
        runs[0].told.len()
    });
}

/// A batch in which some fixes have a speed or a heading, and a few a time that is years away.
fn varied_batch(rows: &[Row], rng: &mut StdRng) -> FixBatch {
    let (mut batch, motion) = (FixBatch::default(), *[0.0, 0.01, 1.0].choose(rng).unwrap());
    for (name, fix, _) in rows {
        let fix = Fix {
            time_ms: fix.time_ms + (i64::from(rng.random_bool(0.002)) << 32),
            speed_cms: rng.random_bool(motion).then(|| *[0, 7, u16::MAX].choose(rng).unwrap()),
            heading_cdeg: rng.random_bool(motion).then(|| rng.random_range(0..36_000)),
            alarms: convoy_core::Alarms::parse(match fix.time_ms % 97 {
                0 => b"sos,oilLeak",
                _ => b"",
            }),
            ..*fix
        };
        batch.push(name.as_bytes(), &fix).unwrap();
    }
    batch
}

/// An entry, and the rows that stay named in it.
fn pack(shard: &Shard, batch: &FixBatch) -> (Vec<u8>, Vec<usize>) {
    let mut entry = Vec::new();
    let named = shard.pack(batch.as_bytes(), &mut entry);
    (entry, named)
}

fn keep(saved: &mut Vec<Row>) -> impl FnMut(&[u8], &Fix, Millis) {
    |name, fix, at_ms| saved.push((str::from_utf8(name).unwrap().into(), *fix, at_ms))
}

/// In the order of its vehicles, and then of time.
fn rows_of(unfiled: convoy_detect::Unfiled) -> Vec<Row> {
    let mut rows = Vec::new();
    unfiled.each_run(|name, run| {
        run.iter().for_each(|(fix, at_ms)| keep(&mut rows)(name, fix, *at_ms))
    });
    rows.sort_by_key(|row| (row.0.clone(), row.1.time_ms));
    rows
}

#[test]
fn entries_packed_earlier_give_the_same_with_and_without_verdicts() {
    for_seeds(|rng, settings, epochs| {
        let mut runs = [(); 3].map(|()| Run::new(settings, 1));
        let mut saved = Vec::new();
        let (mut seen, mut slotted) = (runs[0].local.shards().next().unwrap().clone(), 0);
        for (&epoch, rows) in epochs {
            let lag = rng.random_range(0..3);
            for run in &mut runs {
                run.catch_up(epoch - lag, true);
                run.local.seal(epoch);
            }
            let [plain, leader, follower] =
                runs.each_mut().map(|run| run.local.shards_mut().next().unwrap());
            for rows in rows.chunks(rng.random_range(1..=rows.len())) {
                let is_stale = (epoch - seen.sealed()) * settings.slice_ms > 30_000;
                if is_stale || rng.random_bool(0.02) {
                    seen = leader.clone();
                }
                let (batch, at_ms, mut verdicts) = (varied_batch(rows, rng), rows[0].2, Vec::new());
                plain.ingest(&batch, at_ms, |name, fix, verdict| {
                    verdicts.push(verdict);
                    if verdict == Verdict::Saved {
                        keep(&mut saved)(name, fix, at_ms);
                    }
                });
                let (entry, named) = pack(&seen, &batch);
                let fixes = PackedFixes::open(&entry.into(), at_ms);
                let given = (!rng.random_bool(0.05)).then(|| leader.judge_packed(&fixes));
                match given {
                    Some(given) => assert_eq!(PackedFixes::reorder(given, &named), verdicts),
                    // As if another replica led for a moment.
                    None => leader.take_packed(&fixes),
                }
                slotted += rows.len() - named.len();
                let unpacked = PackedFixes::named(batch.as_bytes().to_vec().into(), at_ms);
                follower.take_packed(if rng.random_bool(0.2) { &unpacked } else { &fixes });
            }
            for shard in [leader, follower] {
                shard.merge();
                assert_eq!(shard.segments().segments(), plain.segments().segments());
                assert!(shard.capture().save() == plain.capture().save());
            }
        }
        saved.sort_by_key(|row| (row.0.clone(), row.1.time_ms));
        // By now most of them have left the tracks.
        for shard in runs[1..].iter_mut().flat_map(|run| run.local.shards_mut()) {
            let few = Vec::from_iter(saved.iter().step_by(500).map(|row| row.0[..].into()));
            let theirs = saved.iter().filter(|row| few.contains(&row.0[..].into()));
            assert!(rows_of(shard.unfiled_of(&few)).iter().eq(theirs));
            let mut alarmed = shard.unfiled_alarms();
            alarmed.sort_by_key(|row| (row.0.clone(), row.1.time_ms));
            let expected = saved.iter().filter(|row| !row.1.alarms.is_empty());
            assert!(expected.map(|row| (row.0[..].into(), row.1, row.2)).eq(alarmed));
            assert!(rows_of(shard.take_unfiled()) == saved);
            assert_eq!(shard.unfiled().count(), 0);
        }
        slotted
    });
}

#[test]
fn repeats_and_conflicts_are_known_among_any_number_of_fixes_that_are_not_stored_yet() {
    let (settings, at_ms) = (Settings::default(), 1_000_000);
    let mut shard = Shard::new(settings, 0, 1, settings.closed_at(at_ms) + 1);
    for (lat_e7, verdict) in [(1, Verdict::Saved), (1, Verdict::Repeat), (2, Verdict::Conflict)] {
        let mut batch = FixBatch::default();
        // The last is at the very start of the first open slice.
        for time_ms in (950_000..950_200).rev() {
            batch.push(b"van", &Fix::new(time_ms, Point { lat_e7, lon_e7: 1 })).unwrap();
        }
        let fixes = PackedFixes::open(&pack(&shard, &batch).0.into(), at_ms);
        assert_eq!(shard.judge_packed(&fixes), [verdict; 200]);
    }
    let saved = rows_of(shard.take_unfiled());
    assert!(saved.len() == 200 && saved.iter().all(|row| row.1.point.lat_e7 == 1));
}

#[test]
fn an_entry_whose_slot_has_gone_to_another_vehicle_saves_nothing() {
    let (settings, point) = (Settings::default(), Point { lat_e7: 520_000_000, lon_e7: 0 });
    let mut run = Run::new(settings, 1);
    let row = |name: &str, time_ms| (name.into(), Fix::new(time_ms, point), time_ms);
    run.ingest(settings.closed_at(1_000_000), &[row("first", 1_000_000)]);
    let mut batch = FixBatch::default();
    batch.push(b"first", &Fix::new(2_000_001, point)).unwrap();
    let (entry, named) = pack(run.local.shards().next().unwrap(), &batch);
    assert!(named.is_empty());
    run.catch_up(settings.closed_at(2_000_000), true);
    run.ingest(settings.closed_at(2_000_000), &[row("second", 2_000_000)]);
    let shard = run.local.shards_mut().next().unwrap();
    assert_eq!(shard.slots(), 1);
    let fixes = PackedFixes::open(&entry.into(), 2_000_001);
    assert_eq!(shard.judge_packed(&fixes), [Verdict::Retry]);
    assert_eq!(shard.track(b"second").len(), 1);
}

#[test]
fn a_damaged_snapshot_never_panics() {
    let (settings, rng) = (Settings::default(), &mut StdRng::seed_from_u64(1));
    let mut run = Run::new(settings, 1);
    for (&epoch, rows) in traffic(&settings, rng, 50).iter().take(40) {
        run.catch_up(epoch, true);
        run.ingest(epoch, rows);
    }
    let mut state = run.states().remove(0);
    for at in 0..state.len() {
        assert!(matches!(Shard::load(&state[..at]), Err(LoadError::Damaged)));
        let flip = rng.random_range(1..=u8::MAX);
        state[at] ^= flip;
        let loaded = Shard::load(&state);
        assert_eq!(matches!(loaded, Err(LoadError::Version(_))), at == 0 && state[0] != 3);
        state[at] ^= flip;
    }
}

#[test]
fn a_snapshot_keeps_the_edition() {
    for edition in [convoy_detect::Edition::Fourth, convoy_detect::Edition::Fifth] {
        let mut shard = Shard::new(Settings::default(), 0, 1, 0);
        shard.set_edition(edition);
        assert_eq!(Shard::load(&shard.capture().save()).unwrap().edition(), edition);
    }
}
