//! Feeds the [`Lookout`] with fixes, and turns what it finds into cases.
//!
//! The shards hold about a minute of each track in memory. After a change of coordinator, or a break
//! in the rounds, the rest is read from the archive in the background.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Millis, Settings, Slice};
use convoy_service::{RecordChange, Result};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::RETRY_GAP;
use super::assessment::Assessment;
use super::case::Case;
use super::grace::{Graces, Intake};
use super::round::{EVIDENCE_TIME_MAX, latest_window};
use super::silence::{Handover, Lookout, OPEN_MS_MAX};
use crate::board::Board;
use crate::tags::Tags;
use crate::{Dispatch, locate, store};

/// The two times of a [`Handover`]. The rest follows the second.
const NEEDED_KEY: &str = "lookout-from";
const UNJUDGED_KEY: &str = "lookout-unjudged";
/// How far back from now its times lie, after a coordinator that left none.
const UNKNOWN_MS: Millis = 240_000;
/// How long a round waits for the archive. What comes later counts in the next.
const ARCHIVE_WAIT: Duration = Duration::from_millis(500);
const ARCHIVE_TIME_MAX: Duration = Duration::from_secs(120);

pub struct Sentry<'a> {
    dispatch: &'a Arc<Dispatch>,
    settings: Settings,
    lookout: Arc<Mutex<Lookout>>,
    reading: JoinSet<()>,
    intake: Intake,
}

impl<'a> Sentry<'a> {
    pub async fn load(dispatch: &'a Arc<Dispatch>) -> Result<Self> {
        let service = &*dispatch.service;
        let (needed, unjudged) =
            tokio::try_join!(store::get(service, NEEDED_KEY), store::get(service, UNJUDGED_KEY))?;
        let needed_ms = needed.map_or(service.now_ms() - UNKNOWN_MS, |it| it.value);
        let (unjudged_ms, graces, judged_ms) =
            unjudged.map_or((needed_ms, Graces::default(), 0), |it| it.value);
        let lookout = Lookout::new(Handover { needed_ms, unjudged_ms, graces, judged_ms });
        let settings = service.charter()?.settings;
        Ok(Self {
            dispatch,
            settings,
            lookout: Arc::new(lookout.into()),
            reading: JoinSet::new(),
            intake: Intake::default(),
        })
    }

    async fn work<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Lookout, &Settings) -> T + Send + 'static,
    ) -> T {
        let (lookout, settings) = (self.lookout.clone(), self.settings);
        self.dispatch.ranking.run(move || job(&mut lookout.lock(), &settings)).await
    }

    /// Adds a case for each watched vehicle that has gone silent, and ends those that are over.
    pub async fn look(&mut self, slice: Slice, tags: Arc<Tags>, mut cases: Vec<Case>) -> Vec<Case> {
        let (service, watched) = (&*self.dispatch.service, tags.watched().cloned().collect());
        let (window, read_ms) = latest_window(service, &self.settings, slice);
        let latest = locate::tracks(service, watched, window.clone(), EVIDENCE_TIME_MAX).await;
        let is_refusing = tags.watched().next().is_some() && self.is_refusing().await;
        self.work(move |lookout, settings| {
            lookout.is_refusing = is_refusing;
            lookout.watch(tags.watched(), window.start);
            lookout.take(settings, &latest, window.start, read_ms);
        })
        .await;
        self.read_archive(slice, read_ms).await;
        let look = move |lookout: &mut Lookout, settings: &Settings| {
            // The fixes are those of now, however old the slice is that is being caught up with.
            let latest = settings.slice_of(read_ms - 1);
            for case in &mut cases {
                if let Assessment { incident, silence: Some(silence), .. } = &mut case.assessment {
                    let end = lookout.end_of(settings, slice, incident, silence);
                    silence.ended = silence.ended.or(end.map(|end| (latest, end)));
                }
            }
            (lookout.look(settings, slice, read_ms), cases)
        };
        let (found, mut cases) = self.work(look).await;
        // A predecessor may have recorded some.
        while !found.is_empty() {
            let mut all = found.clone();
            let unknown = move |board: &Board| {
                all.retain(|it| board.get(&it.incident).is_none());
                all
            };
            match self.dispatch.board.read(unknown).await {
                Ok(unknown) => {
                    cases.extend(unknown.into_iter().map(Case::of_silence));
                    break;
                }
                Err(_) => sleep(RETRY_GAP).await,
            }
        }
        cases
    }

    async fn is_refusing(&mut self) -> bool {
        let service = &*self.dispatch.service;
        let status = timeout(EVIDENCE_TIME_MAX, service.status()).await.ok().and_then(Result::ok);
        let counts = status.into_iter().flat_map(|it| it.nodes).filter_map(|node| {
            let count = |status| node.health.fixes.get(status).copied();
            Some((node.id, [count("saved")?, count("retry")?]))
        });
        self.intake.is_refusing(&self.settings, service.now_ms(), counts.collect())
    }

    /// Has the fixes read that the lookout has missed, unless that is under way.
    async fn read_archive(&mut self, slice: Slice, until_ms: Millis) {
        while self.reading.try_join_next().is_some() {}
        if !self.reading.is_empty() {
            return;
        }
        let behind = move |lookout: &mut Lookout, settings: &Settings| -> (Vec<_>, Vec<_>) {
            lookout.behind(settings, slice).map(|(it, from_ms)| (it.clone(), from_ms)).unzip()
        };
        let (vehicles, from_ms) = self.work(behind).await;
        let Some(from_ms) = from_ms.into_iter().min() else { return };
        // A silence that began earlier would be over by now.
        let window = from_ms.max(until_ms - OPEN_MS_MAX)..until_ms;
        let (dispatch, lookout, settings) =
            (self.dispatch.clone(), self.lookout.clone(), self.settings);
        self.reading.spawn(async move {
            let (service, lane) = (&*dispatch.service, &dispatch.ranking);
            let deadline = Instant::now() + ARCHIVE_TIME_MAX;
            for vehicles in vehicles.chunks(locate::VEHICLES_A_CALL) {
                let left = deadline.saturating_duration_since(Instant::now());
                let found = locate::tracks(service, vehicles.into(), window.clone(), left).await;
                let lookout = lookout.clone();
                lane.run(move || lookout.lock().take(&settings, &found, from_ms, until_ms)).await;
            }
        });
        timeout(ARCHIVE_WAIT, self.reading.join_next()).await.ok();
    }

    /// Make these changes once the silences of a slice are on record.
    pub async fn hand_over(&self, slice: Slice) -> Vec<RecordChange> {
        let Handover { needed_ms, unjudged_ms, graces, judged_ms } =
            self.work(move |lookout, settings| lookout.handover(settings, slice)).await;
        vec![
            store::put(NEEDED_KEY, &needed_ms),
            store::put(UNJUDGED_KEY, &(unjudged_ms, graces, judged_ms)),
        ]
    }
}
