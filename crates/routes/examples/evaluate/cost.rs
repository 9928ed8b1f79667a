//! What scoring costs, step by step, in CPU time summed over shards.
//!
//! A model takes an hour of traffic to grow. So one run can save where it has got to, and others go on from there.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use convoy_core::{Settings, Slice};
use convoy_routes::local::{Replayer, Scorer};
use convoy_routes::{Knowledge, Lesson, ShardFleet, Trips, merge_events};
use convoy_traffic::{TrafficOptions, World};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::generated::START_MS;
use crate::{run, scaled};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 14_400)]
    duration_s: i64,
    /// Print the mean costs of each so many seconds
    #[arg(long, default_value_t = 1_800)]
    report_s: i64,
    #[arg(long, default_value_t = 12)]
    shards: usize,
    #[arg(long, default_value_t = 0)]
    route_memory_mib: u32,
    /// Record as a fleet so many times as large would
    #[arg(long, default_value_t = 1)]
    scale: u64,
    /// Save the trips and the model at the end
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Go on from what a run with the same traffic and shards has saved
    #[arg(long, value_name = "FILE")]
    load: Option<PathBuf>,
    #[command(flatten)]
    traffic: TrafficOptions,
}

/// A run that goes on from another needs so much of the traffic before, for its views.
const WARM_UP_MS: i64 = 150_000;

/// The next slice, each shard's trips, and the knowledge's head and parts.
type Saved = (Slice, Vec<Vec<u8>>, Vec<u8>, Vec<Vec<u8>>);

fn save(path: &Path, next: Slice, scorer: &Scorer) -> Result<()> {
    let knowledge = &scorer.knowledge;
    let trips = scorer.shards.iter().map(Trips::save).collect();
    let parts = (0..knowledge.parts()).map(|number| knowledge.save_part(number)).collect();
    let saved: Saved = (next, trips, knowledge.save_head(), parts);
    Ok(std::fs::write(path, postcard::to_stdvec(&saved)?)?)
}

/// The next slice, and what to score it with.
fn load(path: &Path) -> Result<(Slice, Vec<Trips>, Knowledge)> {
    let (next, trips, head, parts): Saved = postcard::from_bytes(&std::fs::read(path)?)?;
    let trips = trips.iter().map(|it| Trips::load(it)).collect::<Result<_, _>>()?;
    let (mut knowledge, _) = Knowledge::load_head(&head)?;
    parts.iter().try_for_each(|part| knowledge.load_part(part))?;
    Ok((next, trips, knowledge))
}

#[derive(Default)]
struct Costs {
    slices: u32,
    assess: Duration,
    revise: Duration,
    outcome: Duration,
    advance: Duration,
    merge: Duration,
    learn: Duration,
    outcome_bytes: usize,
    lesson_bytes: usize,
    events: usize,
    /// Of all events and lessons, by which two builds can be shown to agree.
    digest: u64,
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = now();
    let result = work();
    *total += now() - start;
    result
}

impl Costs {
    fn score(&mut self, scorer: &mut Scorer, slice: Slice, fleets: &[ShardFleet], scale: u64) {
        let score = |(trips, fleet): (&mut Trips, &ShardFleet)| {
            let mut costs = Self::default();
            let knowledge = &scorer.knowledge;
            let mut assessment = timed(&mut costs.assess, || trips.assess(slice, fleet, knowledge));
            // No fix comes in between here, so this is the least that revising costs.
            let events = timed(&mut costs.revise, || {
                trips.revise(&mut assessment, fleet, knowledge);
                assessment.events()
            });
            let (outcome, lesson) = timed(&mut costs.outcome, || {
                (trips.outcome(&assessment, fleet, knowledge), assessment.lesson())
            });
            timed(&mut costs.advance, || trips.advance(&outcome));
            ((events, lesson), (costs, outcome.len()))
        };
        let ((events, lessons), parts): ((Vec<_>, Vec<_>), Vec<_>) =
            scorer.shards.par_iter_mut().zip(fleets).map(score).unzip();
        for (costs, outcome_bytes) in parts {
            self.assess += costs.assess;
            self.revise += costs.revise;
            self.outcome += costs.outcome;
            self.advance += costs.advance;
            self.outcome_bytes += outcome_bytes;
        }
        let (events, lesson) =
            timed(&mut self.merge, || (merge_events(events), Lesson::merge(lessons)));
        let lesson_bytes = lesson.to_bytes();
        let event_bytes = postcard::to_stdvec(&events).expect("a vector takes any length");
        self.digest = xxh3_64_with_seed(&[event_bytes, lesson_bytes.clone()].concat(), self.digest);
        self.lesson_bytes += lesson_bytes.len();
        self.events += events.len();
        self.slices += 1;
        let lesson = scaled(lesson, scale);
        timed(&mut self.learn, || scorer.knowledge.learn(slice, &lesson));
    }

    fn report(&self, scorer: &Scorer, minutes: i64) {
        let each = |time: Duration| time.as_secs_f64() * 1e3 / f64::from(self.slices);
        let [outcome, lesson, events] =
            [self.outcome_bytes, self.lesson_bytes, self.events].map(|n| n / self.slices as usize);
        // A source revises before the close and after it. Every copy advances, and every node learns.
        let once = self.assess + self.outcome + self.merge;
        let of_three_nodes = once + 2 * self.revise + 3 * (self.advance + self.learn);
        let saved: usize = scorer.shards.iter().map(|trips| trips.save().len()).sum();
        let census = scorer.knowledge.census();
        println!(
            "{minutes} min, ms a slice: assess {:.1}, revise {:.1}, outcome {:.1}, advance {:.1}, merge {:.1}, learn {:.1}, \
             three nodes {:.1}; outcomes {outcome} B, lesson {lesson} B, {events} events; model {} B, conditions {} B, trips saved {saved} B; \
             {} vehicles, {} trips, {:.1}% scorable; digest {:016x}",
            each(self.assess),
            each(self.revise),
            each(self.outcome),
            each(self.advance),
            each(self.merge),
            each(self.learn),
            each(of_three_nodes),
            scorer.knowledge.model().bytes(),
            scorer.knowledge.save_head().len(),
            census.vehicles,
            census.travelling,
            100.0 * census.scorable as f64 / census.travelling.max(1) as f64,
            self.digest,
        );
    }
}

pub fn run(args: &Args) -> Result<()> {
    let settings = Settings { route_memory_mib: args.route_memory_mib, ..Settings::default() };
    let mut scorer = Scorer::new(settings, args.shards);
    let mut loaded = args.load.as_deref().map(load).transpose()?;
    let (first, from_ms) = match loaded {
        Some((next, ..)) => (next, settings.start_of(next) - WARM_UP_MS),
        None => (settings.slice_of(START_MS), START_MS),
    };
    let end = first + args.duration_s * 1_000 / settings.slice_ms;
    let report_slices = args.report_s * 1_000 / settings.slice_ms;
    let mut costs = Costs::default();
    let mut replayer = Replayer::new(settings, &mut scorer, |scorer, slice, fleets| {
        if (first..end).contains(&slice) {
            if let Some((_, trips, knowledge)) = loaded.take() {
                (scorer.shards, scorer.knowledge) = (trips, knowledge);
            }
            costs.score(scorer, slice, fleets, args.scale);
            if (slice + 1 - first) % report_slices == 0 {
                let minutes = (settings.end_of(slice) - START_MS) / 60_000;
                std::mem::take(&mut costs).report(scorer, minutes);
            }
        }
        Vec::<()>::new()
    });
    let stream = World::new(&args.traffic)?.stream(from_ms..settings.close_of(end));
    run::push_all(settings, run::batches(stream), &mut replayer);
    replayer.push(end - 1, &[]);
    args.save.as_ref().map_or(Ok(()), |path| save(path, end, &scorer))
}
