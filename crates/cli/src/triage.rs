//! Triage in one process, for `scan` and `verify`.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Error, Result};
use convoy_core::{
    Alarms, Fix, Millis, Point, ReceivedBatch, Settings, SettingsChange, Slice, SliceEvents,
    Vehicle,
};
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
    pub local: Local,
    rules: Arc<dyn Rules>,
    pub settings: Settings,
    changes: Vec<SettingsChange>,
    /// Each time that a row came which may have been kept, less the times that it was saved. Only these
    /// alarms tell how they were sent, which the plain export leaves out.
    unsaved: BTreeMap<Row, Vec<Alarms>>,
    /// Those that the rows had, by `received`, vehicle and time. The plain export leaves them out.
    accuracies_m: BTreeMap<(Millis, Vehicle, Millis), u16>,
}

/// When it was received, its vehicle, and its time, place and alarms.
type Row = (Millis, Vehicle, Millis, Point, Alarms);

impl Triage {
    pub fn new(
        settings: Settings,
        changes: Vec<SettingsChange>,
        rules: Arc<dyn Rules>,
        first: Slice,
    ) -> Self {
        let (local, unsaved) = (Local::new(&settings, first - 1), BTreeMap::new());
        Self { local, rules, settings, changes, unsaved, accuracies_m: BTreeMap::new() }
    }

    fn if_it_may_be_kept(&self, (vehicle, fix, at_ms): (&[u8], Fix, Millis)) -> Option<Row> {
        (!fix.alarms.is_empty() || fix.time_ms < at_ms - self.settings.lateness_ms)
            .then(|| (at_ms, Vehicle::from_utf8_lossy(vehicle), fix.time_ms, fix.point, fix.alarms))
    }

    /// Takes a fix that was saved in time.
    pub fn add(&mut self, vehicle: &[u8], mut fix: Fix, received_ms: Millis) {
        if !self.accuracies_m.is_empty() {
            let row = (received_ms, Vehicle::from_utf8_lossy(vehicle), fix.time_ms);
            fix.state_accuracy(self.accuracies_m.remove(&row).map_or(0, |m| 100 * i64::from(m)));
        }
        let row = self.if_it_may_be_kept((vehicle, fix, received_ms));
        fix.alarms = row.and_then(|it| self.unsaved.get_mut(&it)?.pop()).unwrap_or(fix.alarms);
        self.local.fixes.add(vehicle, [(fix, received_ms)]);
    }

    /// Takes rows for their alarms, accuracies and late fixes. Those that [`Self::add`] does not get afterwards count as kept.
    pub fn add_alarms(&mut self, batches: &[ReceivedBatch]) {
        for row @ (vehicle, fix, received_ms) in batches.iter().flat_map(ReceivedBatch::iter) {
            if let Some(accuracy_m) = fix.accuracy_m() {
                let row = (received_ms, Vehicle::from_utf8_lossy(vehicle), fix.time_ms);
                self.accuracies_m.insert(row, accuracy_m);
            }
            if let Some(row) = self.if_it_may_be_kept(row) {
                self.unsaved.entry(row).or_default().push(fix.alarms);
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
        while let Some(first) = self.unsaved.first_entry()
            && first.key().0 < settings.close_of(events.slice)
        {
            let ((received_ms, vehicle, time_ms, point, _), arrivals) = first.remove_entry();
            for alarms in arrivals {
                let fix = Fix { alarms, ..Fix::new(time_ms, point) };
                self.local.fixes.add_kept(vehicle.as_bytes(), fix, received_ms);
            }
        }
        let open = (settings.close_of(events.slice), Vehicle::default(), Millis::MIN);
        self.accuracies_m = self.accuracies_m.split_off(&open);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_was_saved_is_no_late_one() {
        let (settings, mut batch) = (Settings::default(), ReceivedBatch::default());
        let fix = |time_ms| Fix::new(time_ms, Point::from_degrees(50.0, 8.0));
        let rows = [fix(10_000), fix(51_000), Fix { alarms: Alarms::SOS, ..fix(99_000) }];
        rows.iter().for_each(|it| batch.push(b"t", it, 100_000).unwrap());
        let mut triage = Triage::new(settings, Vec::new(), RuleFiles::default().finish(), 5);
        triage.add_alarms(&[batch]);
        rows[1..].iter().for_each(|it| triage.add(b"t", *it, 100_000));
        triage.take(&SliceEvents { slice: 5, events: Vec::new() });
        let fixes = &triage.local.fixes;
        assert_eq!(fixes.alarms_in(0..200_000).count(), 1);
        assert_eq!(fixes.positions(&settings, &"t".into(), 100_000).len(), rows.len());
    }
}
