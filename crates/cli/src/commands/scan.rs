//! `convoy scan`: the cluster's detection code on a file, in one process.
//!
//! The file is replayed in the order in which it was received, closing slices as a cluster would.
//! Its last slice is known only at its end, so a slice's output waits until a fix has been saved at
//! or after the slice's end.

use std::collections::{BTreeMap, VecDeque};
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use convoy_core::time::rfc3339;
use convoy_core::{Event, ReceivedBatch, Roster, Settings, Slice, SliceEvents, Verdict};
use convoy_detect::local::{Local, Stage};
use convoy_detect::track::is_possible;
use convoy_formats::{Census, Replay, Tally};
use convoy_reference::Reference;
use convoy_routes::local::{Scorer, fleets};

use crate::detection::{self, FileArgs};
use crate::triage::{Triage, TriageArgs};
use crate::{allocator, config};

/// Detection pushes the census out of the cache, so the census takes many small slices at once.
const CENSUS_FIXES_MIN: usize = 200_000;

#[derive(clap::Args)]
pub struct Args {
    /// Print the time spent in each stage to standard error
    #[arg(long)]
    timings: bool,
    #[command(flatten)]
    common: FileArgs,
    #[command(flatten)]
    triage: TriageArgs,
}

pub fn run(Args { timings, common: mut args, triage }: Args) -> Result<()> {
    // The events of triage are numbered after the warnings, as in a cluster.
    let (mut rules, warnings) = (triage.rules()?, args.warnings);
    args.warnings |= rules.is_some();
    let settings = args.settings()?;
    let changes = args.changes(&settings)?;
    let start = args.span.start(&settings)?;
    args.start_threads()?;
    allocator::keep_freed_memory(config::machine_memory_bytes() / 5 * 4);
    let mut watch = Stopwatch::new();
    let (epochs, tally) = Replay::read(&args.file, &args.read, settings)?;
    watch.lap("read");

    let shards = Local::best_shards(tally.accepted as usize / epochs.len().max(1));
    let mut scorer = Scorer::new(settings, shards);
    scorer.schedule(&settings, &changes, Slice::MIN);
    args.route_inputs()?.into_iter().for_each(|(from, input)| scorer.add_input(from, input));
    let mut local = Local::new(settings, shards, settings.closed_at(0) + 1);
    local.schedule(&changes);
    if let Some((first, known)) = &start {
        local.expect(*first, known);
    }
    let mut scan = Scan {
        settings: settings.longest(&changes),
        local,
        scorer: (settings.routes && !args.groups).then_some(scorer),
        last: args.span.last_slice,
        groups: args.groups,
        warnings,
        triage: None,
        triaged: BTreeMap::new(),
        start,
        roster: Roster::default(),
        waiting: VecDeque::new(),
        slices: 0,
        census: Census::judging(settings, is_possible),
        has_found: false,
        watch,
    };
    let (mut uncounted, mut uncounted_fixes) = (Vec::new(), 0);
    for epoch in epochs {
        let epoch = epoch?;
        scan.watch.lap("order");
        if scan.last.is_some_and(|last| epoch.epoch >= last) {
            break;
        }
        scan.close(epoch.epoch)?;
        if let Some(rules) = rules.take() {
            scan.triage = Some(Triage::new(settings, changes.clone(), rules, epoch.epoch + 1));
        }
        scan.ingest(&epoch.batches);
        uncounted_fixes += epoch.batches.iter().map(|batch| batch.fixes.len()).sum::<usize>();
        uncounted.extend(epoch.batches);
        if uncounted_fixes >= CENSUS_FIXES_MIN {
            uncounted_fixes = 0;
            scan.census.add(&std::mem::take(&mut uncounted));
        }
        scan.watch.lap("ingest");
    }
    scan.census.add(&uncounted);
    if let Some(last) = scan.last_so_far() {
        scan.close(last)?;
        scan.finish_triage(last)?;
    }

    eprintln!("{tally}");
    scan.summarise();
    if let Some(share) = scan.scorer.as_ref().and_then(Scorer::scorable_share) {
        eprintln!(
            "routes: {:.0}% of the trips under way could be scored, on average",
            100.0 * share
        );
    }
    scan.explain(&tally);
    if timings {
        scan.watch.report(tally.accepted, scan.slices);
    }
    // Freeing millions of tracks one by one would only delay the exit.
    std::mem::forget(scan.local);
    Ok(())
}

struct Scan {
    /// Of those that change, the ones that need the longest warm-up.
    settings: Settings,
    local: Local,
    scorer: Option<Scorer>,
    last: Option<Slice>,
    groups: bool,
    warnings: bool,
    triage: Option<Triage>,
    /// The lines of triage that have yet to be printed.
    triaged: BTreeMap<Slice, Vec<u8>>,
    /// The first slice to report and the groups before it, until that slice is reached.
    start: Option<(Slice, Roster)>,
    /// Kept only where it is needed: for `--groups`, and before the first slice.
    roster: Roster,
    /// Slices that may turn out to be beyond the last.
    waiting: VecDeque<SliceEvents>,
    slices: u64,
    census: Census,
    /// Whether a group has been reported.
    has_found: bool,
    watch: Stopwatch,
}

impl Scan {
    fn last_so_far(&self) -> Option<Slice> {
        self.last.or_else(|| Some(self.settings.slice_of(self.local.latest_saved_ms()?) - 1))
    }

    fn ingest(&mut self, batches: &[ReceivedBatch]) {
        let Some(triage) = &mut self.triage else { return self.local.ingest(batches) };
        triage.add_alarms(batches);
        let mut saved = vec![ReceivedBatch::default(); self.local.shards().len()];
        self.local.ingest_with(batches, &mut saved, |saved, vehicle, fix, received_ms| {
            saved.push(vehicle, fix, received_ms).expect("the fix comes from a batch");
        });
        for (vehicle, fix, received_ms) in saved.iter().flat_map(ReceivedBatch::iter) {
            triage.add(vehicle, fix, received_ms);
        }
    }

    /// Detects every slice up to `through`, and prints those that are known to be wanted.
    fn close(&mut self, through: Slice) -> Result<()> {
        self.local.seal(through);
        loop {
            self.print()?;
            let first = self.start.as_ref().map_or(Slice::MAX, |(first, _)| *first);
            if self.scorer.as_ref().is_none_or(Scorer::idle) {
                self.local.skip_idle(first.min(through + 1));
            }
            if self.local.next() == first {
                self.begin()?;
            } else if self.local.next() <= through {
                self.detect();
            } else {
                return Ok(());
            }
        }
    }

    fn detect(&mut self) {
        // Enough tasks to even out the threads. Each more makes all messages smaller, and so dearer.
        let parts = self.local.shards().len().min(2 * rayon::current_num_threads());
        let segments = self.local.segments();
        self.watch.lap("segments");
        // Trips are not followed through a warm-up.
        let trips = self.scorer.as_mut().filter(|_| self.start.is_none()).map(|scorer| {
            let trips = scorer.score(self.local.next(), &fleets(self.local.shards(), &segments));
            self.watch.lap("routes");
            trips
        });
        let SliceEvents { slice, events } =
            self.local.detect_from(segments, &self.local.plan(parts), parts, |stage| {
                self.watch.lap(match stage {
                    Stage::Clusters => "clusters",
                    Stage::Rejudge => "rejudge",
                    Stage::Nominate => "nominate",
                    Stage::Reduce => "reduce",
                    Stage::Advance => "advance",
                });
            });
        let trips = trips.into_iter().flatten().map(Event::Trip).collect();
        let mut events = SliceEvents::merge(slice, vec![events, trips]);
        if let Some(triage) = &mut self.triage {
            self.triaged.extend(triage.take(&events));
            self.watch.lap("triage");
        }
        if !self.warnings {
            events.events.truncate(events.without_warnings().len());
        }
        self.slices += 1;
        match self.start {
            Some(_) => self.roster.apply(&events.events),
            None => self.waiting.push_back(events),
        }
    }

    /// Ends the warm-up.
    fn begin(&mut self) -> Result<()> {
        let Some((first, known)) = self.start.take() else { return Ok(()) };
        let needed_ms = Reference::warm_up_from_ms(&self.settings, first);
        self.local.adopt(&self.roster, &known).with_context(|| {
            format!(
                "cannot start at slice {first}: --start-groups must list the groups of the slice \
                 before, and the file must hold every fix received from {}",
                rfc3339(needed_ms)
            )
        })?;
        self.has_found = !known.groups.is_empty();
        self.roster = known;
        Ok(())
    }

    fn print(&mut self) -> Result<()> {
        let last = self.last_so_far();
        while let Some(events) = self.waiting.pop_front_if(|events| Some(events.slice) <= last) {
            self.has_found |= events.events.iter().any(|event| matches!(event, Event::Group(_)));
            if self.groups {
                self.roster.apply(&events.events);
            }
            self.print_triage(events.slice - 1)?;
            detection::print(&self.settings, &events, self.groups.then_some(&self.roster))?;
            self.print_triage(events.slice)?;
        }
        self.watch.lap("print");
        Ok(())
    }

    /// Its alerts may go on through slices in which detection has nothing to do.
    fn finish_triage(&mut self, last: Slice) -> std::io::Result<()> {
        if let Some(triage) = &mut self.triage {
            self.triaged.extend(triage.take(&SliceEvents { slice: last, events: Vec::new() }));
        }
        self.print_triage(last)
    }

    fn print_triage(&mut self, through: Slice) -> std::io::Result<()> {
        let mut due = self.triaged.extract_if(..=through, |_, _| true);
        due.try_for_each(|(_, lines)| std::io::stdout().lock().write_all(&lines))
    }

    fn summarise(&self) {
        let verdicts = self.local.verdicts();
        let names = [
            (Verdict::Saved, "saved"),
            (Verdict::Repeat, "repeated"),
            (Verdict::Late, "late"),
            (Verdict::Conflict, "in conflict"),
            (Verdict::Ahead, "too far ahead of their received time"),
        ];
        let counts = names.map(|(verdict, name)| (verdicts.count(verdict), name));
        let counts = counts.iter().filter(|&&(count, name)| count > 0 || name == "saved");
        let counts: Vec<_> = counts.map(|(count, name)| format!("{count} {name}")).collect();
        eprintln!("fixes: {}", counts.join(", "));
    }

    /// Says what the file held, and what may have hidden a group.
    fn explain(&self, tally: &Tally) {
        let (census, verdicts) = (&self.census, self.local.verdicts());
        eprintln!("{census}");
        if let Some(column) = tally.received_column()
            && verdicts.count(Verdict::Late) + verdicts.count(Verdict::Ahead) > 0
        {
            eprintln!(
                "note: fixes that are late or ahead by the times in {column:?} are left out, as \
                 a cluster would; --no-received ignores that column"
            );
        }
        if verdicts.count(Verdict::Conflict) > 0 && !census.has_seconds() {
            eprintln!(
                "note: the times have no seconds, so a vehicle's fixes within a minute conflict; \
                 save the file again with seconds"
            );
        }
        if self.has_found {
            return;
        }
        let Settings { group_size, duration_ms, radius_m, .. } = *self.local.settings();
        let (needed_s, span_s) = (duration_ms / 1000, census.span_ms() / 1000);
        let why = if census.vehicles() < group_size.into() {
            format!("a group needs {group_size} vehicles (--group-size)")
        } else if census.span_ms() < duration_ms {
            format!("the fixes span {span_s} s, and a group needs {needed_s} s (--duration-ms)")
        } else {
            format!(
                "no {group_size} vehicles kept together for {needed_s} s (neighbours are within {radius_m} m)"
            )
        };
        eprintln!("no group was found: {why}");
    }
}

/// Wall time by stage.
struct Stopwatch {
    lap_start: Instant,
    stages: Vec<(&'static str, Duration)>,
}

impl Stopwatch {
    fn new() -> Self {
        Self { lap_start: Instant::now(), stages: Vec::new() }
    }

    /// Counts the time since the last lap towards a stage.
    fn lap(&mut self, stage: &'static str) {
        let lap = std::mem::replace(&mut self.lap_start, Instant::now()).elapsed();
        match self.stages.iter_mut().find(|(name, _)| *name == stage) {
            Some((_, total)) => *total += lap,
            None => self.stages.push((stage, lap)),
        }
    }

    fn report(&self, fixes: u64, slices: u64) {
        let total: Duration = self.stages.iter().map(|(_, time)| *time).sum();
        eprintln!("{:<10}{:>10}{:>14}", "stage", "seconds", "ms a slice");
        for (name, time) in self.stages.iter().chain([&("total", total)]) {
            let seconds = time.as_secs_f64();
            eprintln!("{name:<10}{seconds:>10.3}{:>14.1}", seconds * 1e3 / slices.max(1) as f64);
        }
        eprintln!("{slices} slices, {:.0} fixes/s", fixes as f64 / total.as_secs_f64());
    }
}
