//! Triage in one process, for `scan` and `verify`.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Error, Result};
use convoy_core::{Fix, Millis, ReceivedBatch, Settings, SettingsChange, Slice, SliceEvents};
use convoy_dispatch::RuleFiles;
use convoy_triage::{Conditions, Local, Rules};

#[derive(clap::Args)]
#[command(next_help_heading = "Triage")]
#[group(multiple = true, conflicts_with_all = ["groups", "first_slice"])]
pub struct TriageArgs {
    /// Also print the events of triage: priorities, gatherings and silences. Each flag below implies it
    #[arg(long)]
    triage: bool,
    /// The vehicles' owners and cargoes, and which are watched, as CSV or JSON
    #[arg(long, value_name = "FILE")]
    tags: Option<PathBuf>,
    /// The zones, as GeoJSON
    #[arg(long, value_name = "FILE")]
    zones: Option<PathBuf>,
    /// The points of each reason and the zones of risk, as GET /v1/priorities gives them
    #[arg(long, value_name = "FILE")]
    priorities: Option<PathBuf>,
    /// The plans of guarded vehicles, as GET /v1/plans gives them
    #[arg(long, value_name = "FILE")]
    plans: Option<PathBuf>,
}

impl TriageArgs {
    /// The rules, if triage is wanted.
    pub fn rules(&self) -> Result<Option<Arc<dyn Rules>>> {
        let (mut rules, paths) =
            (RuleFiles::default(), [&self.tags, &self.zones, &self.priorities, &self.plans]);
        let readers = [
            RuleFiles::add_tags,
            RuleFiles::add_zones,
            RuleFiles::add_priorities,
            RuleFiles::add_plans,
        ];
        for (path, add) in paths.into_iter().zip(readers) {
            let Some(path) = path else { continue };
            let added = fs::read(path)
                .map_err(Error::from)
                .and_then(|it| add(&mut rules, &it).map_err(Error::msg));
            added.with_context(|| format!("cannot read {}", path.display()))?;
        }
        Ok((self.triage || paths.iter().any(|it| it.is_some())).then(|| rules.finish()))
    }
}

pub struct Triage {
    local: Local,
    rules: Arc<dyn Rules>,
    settings: Settings,
    changes: Vec<SettingsChange>,
}

impl Triage {
    pub fn new(
        settings: Settings,
        changes: Vec<SettingsChange>,
        rules: Arc<dyn Rules>,
        first: Slice,
    ) -> Self {
        Self { local: Local::new(&settings, first - 1), rules, settings, changes }
    }

    /// Takes a fix that was saved in time.
    pub fn add(&mut self, vehicle: &[u8], fix: Fix, received_ms: Millis) {
        self.local.fixes.add(vehicle, [(fix, received_ms)]);
    }

    /// Takes the alarms of rows, whether those are timely or not, and the late fixes that may place one.
    pub fn add_alarms(&mut self, batches: &[ReceivedBatch]) {
        for (vehicle, fix, received_ms) in batches.iter().flat_map(ReceivedBatch::iter) {
            if !fix.alarms.is_empty() || fix.time_ms < received_ms - self.settings.lateness_ms {
                self.local.fixes.add_kept(vehicle, fix, received_ms);
            }
        }
    }

    /// Takes a slice, and any empty ones before it. Gives the JSON Lines of each that has some.
    pub fn take(&mut self, events: &SliceEvents) -> BTreeMap<Slice, Vec<u8>> {
        let conditions = Conditions::open(self.rules.clone());
        self.take_under(|_| conditions.clone(), events)
    }

    /// The same, with each slice's own conditions in place of the rules.
    pub fn take_under(
        &mut self,
        conditions: impl FnMut(Slice) -> Conditions,
        events: &SliceEvents,
    ) -> BTreeMap<Slice, Vec<u8>> {
        let settings = self.settings.at(&self.changes, events.slice).settings;
        let render = |(slice, entries): (Slice, Vec<_>)| {
            let (mut text, after) =
                (Vec::new(), if slice == events.slice { events.events.len() } else { 0 });
            for line in convoy_triage::lines(&settings, &entries, after) {
                line.write(&mut text);
                text.push(b'\n');
            }
            (slice, text)
        };
        self.local.reach(settings, conditions, events).into_iter().map(render).collect()
    }
}
