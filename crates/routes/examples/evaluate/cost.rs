//! What scoring costs, step by step, every half hour of a run, in CPU time summed over shards.

use std::time::Duration;

use anyhow::Result;
use convoy_core::{Settings, Slice, TripEvent};
use convoy_routes::local::Scorer;
use convoy_routes::{Lesson, ShardFleet, merge_events};
use convoy_traffic::{TrafficOptions, World};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

use crate::generated::START_MS;
use crate::run;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 14_400)]
    duration_s: i64,
    #[arg(long, default_value_t = 12)]
    shards: usize,
    #[arg(long, default_value_t = 0)]
    route_memory_mib: u32,
    #[command(flatten)]
    traffic: TrafficOptions,
}

const REPORT_SLICES: Slice = 180;

#[derive(Default)]
struct Costs {
    assess: Duration,
    revise: Duration,
    outcome: Duration,
    advance: Duration,
    merge: Duration,
    learn: Duration,
    outcome_bytes: usize,
    lesson_bytes: usize,
    events: usize,
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = now();
    let result = work();
    *total += now() - start;
    result
}

impl Costs {
    fn score(
        &mut self,
        scorer: &mut Scorer,
        slice: Slice,
        fleets: &[ShardFleet],
    ) -> Vec<TripEvent> {
        let score = |(trips, fleet): (&mut convoy_routes::Trips, &ShardFleet)| {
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
        self.lesson_bytes += lesson.to_bytes().len();
        self.events += events.len();
        timed(&mut self.learn, || scorer.knowledge.learn(slice, &lesson));
        Vec::new()
    }

    fn report(&self, scorer: &Scorer, minutes: i64) {
        let each = |time: Duration| time.as_secs_f64() * 1e3 / REPORT_SLICES as f64;
        let [outcome, lesson] =
            [self.outcome_bytes, self.lesson_bytes].map(|b| b / REPORT_SLICES as usize);
        let saved: usize = scorer.shards.iter().map(|trips| trips.save().len()).sum();
        println!(
            "{minutes} min, a slice: assess {:.1} ms, revise {:.1} ms, outcome {:.1} ms, advance {:.1} ms, merge {:.1} ms, learn {:.1} ms, \
             outcomes {outcome} B, lesson {lesson} B, {} events; model {} B, conditions {} B, trips saved {saved} B; {:?}",
            each(self.assess),
            each(self.revise),
            each(self.outcome),
            each(self.advance),
            each(self.merge),
            each(self.learn),
            self.events / REPORT_SLICES as usize,
            scorer.knowledge.model().bytes(),
            scorer.knowledge.save_head().len(),
            scorer.knowledge.census(),
        );
    }
}

pub fn run(args: &Args) -> Result<()> {
    let settings = Settings { route_memory_mib: args.route_memory_mib, ..Settings::default() };
    let world = World::new(&args.traffic)?;
    let batches = run::batches(world.stream(START_MS..START_MS + args.duration_s * 1_000));
    let mut costs = Costs::default();
    run::replay(batches, &mut Scorer::new(settings, args.shards), |scorer, slice, fleets| {
        let done = slice - settings.slice_of(START_MS);
        if done > 0 && done % REPORT_SLICES == 0 {
            std::mem::take(&mut costs).report(scorer, done / 6);
        }
        costs.score(scorer, slice, fleets)
    });
    Ok(())
}
