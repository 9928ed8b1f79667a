//! Tells boards and webhooks of an alarm before its slice has closed.
//!
//! The machine foresees the alert, which its slice then raises under the same ID. So nothing here
//! must succeed, or be done only once.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use convoy_core::arrivals::Arrivals;
use convoy_core::evidence::Tracks;
use convoy_core::{Alarms, Millis, Settings, Slice, Vehicle};
use convoy_service::{Result, Service};
use convoy_triage::{Assessment, LOOK_BACK_MS, Machine, Plans, Rules, Turn};
use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use tokio::time::{sleep, timeout};

use crate::{Dispatch, store};

/// It holds the foreseen alerts, and then the alarms that they count, until triage's next commit.
pub const KEY: &str = "triage-urgent";
/// More in one slice wait for its close.
const ALERTS_MAX: usize = 200;
const READS_GAP: Duration = Duration::from_millis(200);
/// After this, an alarm is told without the place that the shards have for it.
const PLACE_WAIT: Duration = Duration::from_secs(1);
/// A shard's stamp on an alarm may be so far ahead of this node's clock.
const SKEW_MS: Millis = 1_000;

pub async fn read(service: &dyn Service) -> Result<Vec<Assessment>> {
    Ok(store::get_or_default(service, KEY).await?.1)
}

/// What has been rung and told. It outlasts a wait, since an alarm may come before the machine has
/// taken the slice before its own.
#[derive(Default)]
pub struct Teller {
    /// Each vehicle's alarms, and the last slice in which they can count.
    rung: BTreeMap<Vehicle, (Alarms, Slice)>,
    told: BTreeMap<Vehicle, Assessment>,
    counted: BTreeMap<Vehicle, Vec<(Alarms, Millis)>>,
}

impl Teller {
    /// One that knows what an earlier coordinator has told.
    pub async fn load(service: &dyn Service) -> Result<Self> {
        let (told, counted): (Vec<Assessment>, _) = store::get_or_default(service, KEY).await?.1;
        let told = told.into_iter().map(|it| (it.incident.vehicle.clone(), it));
        Ok(Self { told: told.collect(), counted, ..Self::default() })
    }

    pub fn uphold(&self, turn: &mut Turn) {
        self.told.values().for_each(|it| turn.uphold(it, &self.counted));
    }

    fn keep_only(&mut self, slice: Slice) {
        self.told.retain(|_, it| it.slice == slice);
        self.counted.retain(|vehicle, _| self.told.contains_key(vehicle));
    }

    /// Run while the machine waits for its next slice.
    pub async fn run(&mut self, dispatch: &Dispatch, machine: &Machine) -> Infallible {
        let (service, slice) = (&*dispatch.service, machine.slice() + 1);
        let Ok(charter) = service.charter() else { return std::future::pending().await };
        let settings = charter.at(slice).settings;
        self.rung.retain(|_, it| it.1 >= slice);
        self.keep_only(slice);
        let mut due = Vec::from_iter(self.rung.iter().map(|(id, it)| (id.clone(), it.0)));
        loop {
            let guarded = guarded(dispatch, machine, &settings, &due).await.unwrap_or_default();
            due.retain(|(id, alarms)| machine.heeds(&guarded, id, *alarms, service.now_ms()));
            let (mut asked, new): (Vec<_>, Vec<_>) =
                due.into_iter().map(|it| it.0).partition(|it| self.told.contains_key(it));
            asked.extend(new.into_iter().take(ALERTS_MAX.saturating_sub(self.told.len())));
            if !asked.is_empty() {
                if let Err(error) = self.tell(dispatch, machine, settings, guarded, asked).await {
                    tracing::debug!(%error, "an alarm waits for the close");
                }
                sleep(READS_GAP).await;
            }
            due = service.next_alarmed().await;
            let last = settings.closed_at(service.now_ms() + SKEW_MS) + 1;
            for (vehicle, alarms) in &due {
                let known = self.rung.entry(vehicle.clone()).or_default();
                *known = (known.0.union(*alarms), last);
            }
        }
    }

    async fn tell(
        &mut self,
        dispatch: &Dispatch,
        machine: &Machine,
        settings: Settings,
        guarded: Plans,
        vehicles: Vec<Vehicle>,
    ) -> Result<()> {
        let (service, slice) = (&*dispatch.service, machine.slice() + 1);
        if self.told.is_empty() {
            // Boards may have shown what an earlier coordinator foresaw.
            Self { told: self.told, counted: self.counted, .. } = Self::load(service).await?;
            self.keep_only(slice);
        }
        let (alarms, rules) =
            tokio::try_join!(service.alarms(slice, vehicles), dispatch.rules.current(service))?;
        let tracks = tracks(service, &settings, slice, &alarms).await;
        let mut found =
            machine.foresee(settings, rules, guarded, &alarms, &tracks, &mut self.counted);
        found.retain(|it| {
            self.told.get(&it.incident.vehicle).is_none_or(|told| told.alarms() < it.alarms())
        });
        self.told.extend(found.into_iter().map(|it| (it.incident.vehicle.clone(), it)));
        let all = Vec::from_iter(self.told.values().cloned());
        if all.is_empty() || *dispatch.triage.urgent.borrow() == all {
            return Ok(());
        }
        // A receiver may act on its message at once, through any node.
        let stored = service.change_records(vec![store::put(KEY, &(&all, &self.counted))]).await;
        dispatch.triage.urgent.send_replace(all);
        stored
    }
}

/// Those of some vehicles that today's rules guard, unless the next slice has closed under earlier ones.
async fn guarded(
    dispatch: &Dispatch,
    machine: &Machine,
    settings: &Settings,
    due: &[(Vehicle, Alarms)],
) -> Option<Plans> {
    if due.is_empty() {
        return None;
    }
    let rules = dispatch.rules.current(&*dispatch.service).await.ok()?;
    if dispatch.service.now_ms() >= settings.close_of(machine.slice() + 1) {
        return None;
    }
    // After a change, this takes a pass over all tags.
    let shared = rules.clone();
    dispatch.ranking.run(move || shared.plans()).await;
    Some(machine.will_guard(settings, &*rules, due.iter().map(|it| &it.0)))
}

/// The fixes that may place the alarms which have no position: those in the shards' memory, and for
/// an older alarm the stored ones of the past hour.
async fn tracks(
    service: &dyn Service,
    settings: &Settings,
    slice: Slice,
    alarms: &Arrivals,
) -> Tracks {
    let rows = alarms.0.iter().flat_map(|(id, it)| it.alarms.iter().map(move |row| (id, row)));
    let unplaced = rows.filter(|(_, row)| row.0.is_unplaced());
    let times_ms = unplaced
        .map(|(id, (fix, at_ms))| (id, fix.on_track(*at_ms, settings.ahead_ms_max).time_ms));
    let mut latest_ms = BTreeMap::new();
    for (id, time_ms) in times_ms {
        latest_ms.entry(id.clone()).and_modify(|it| *it = time_ms.max(*it)).or_insert(time_ms);
    }
    let [oldest_ms, from_ms] =
        [LOOK_BACK_MS, settings.look_back_ms].map(|it| settings.end_of(slice) - it);
    let (vehicles, mut reads) = (Vec::from_iter(latest_ms.keys().cloned()), Vec::new());
    if !vehicles.is_empty() {
        reads.push(service.tracks(
            vehicles,
            from_ms,
            settings.close_of(slice) + settings.ahead_ms_max,
        ));
    }
    latest_ms.retain(|_, it| (oldest_ms..from_ms + settings.gap_ms_max).contains(it));
    if let Some(last_ms) = latest_ms.values().copied().max() {
        let until_ms = last_ms.max(from_ms) + 1;
        let read = service.whole_tracks(latest_ms.into_keys().collect(), oldest_ms, until_ms);
        reads.push(read.map_ok(|it| it.tracks).boxed());
    }
    let found = join_all(reads.into_iter().map(|it| timeout(PLACE_WAIT, it))).await;
    let mut tracks = Tracks::new();
    for (vehicle, fixes) in found.into_iter().flatten().flatten().flatten() {
        tracks.entry(vehicle).or_default().extend(fixes);
    }
    tracks.values_mut().for_each(|it| it.sort_by_key(|fix| fix.time_ms));
    tracks
}
