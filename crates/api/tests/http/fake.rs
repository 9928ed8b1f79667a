//! A scripted service, served on a loopback port.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use convoy_api::{Access, ApiConfig};
use convoy_core::*;
use convoy_dispatch::Dispatch;
use convoy_service::*;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// Starts at 2026-06-01T08:00:00Z.
pub const FIRST: Slice = 178_030_080;
pub const NOW_MS: Millis = FIRST * 10_000;

#[derive(Default)]
pub struct Script {
    /// What `admit` and `feed` fail with.
    pub failure: Option<ServiceError>,
    pub saved: ReceivedBatch,
    /// What `keep_alarms` has taken.
    pub kept_alarms: FixBatch,
    pub senders: Vec<String>,
    pub led_hashes: convoy_core::RangeSet,
    pub lacks_the_time: bool,
    /// How far its time is off until it has next learnt it.
    pub untold_error_ms: Millis,
    pub measured_ms: Option<Millis>,
    /// How far stamps are ahead of its time.
    pub stamp_lead_ms: Millis,
    /// Every saved fix has a late repeat, and expires once an export has been opened.
    pub is_repeated_and_expiring: bool,
    pub expired: ReceivedBatch,
    pub retained_from_ms: Option<Millis>,
    pub export_breaks: bool,
    pub export_hangs: bool,
    pub feed_hangs: bool,
    /// The first slice that is too new for the object store, if there is one.
    pub local_from: Option<Slice>,
    /// By how many slices the node's own feed trails the cluster's.
    pub feed_lag: Slice,
    pub feed_outlasts_groups: bool,
    pub feed_calls: usize,
    pub slices: BTreeMap<Slice, Arc<SliceEvents>>,
    pub retained_from: Slice,
    pub orders: Vec<Order>,
    pub route_inputs: Vec<RouteInput>,
    pub is_follower: bool,
    pub role_calls: usize,
    pub triage: convoy_service::TriageLag,
    pub records: BTreeMap<String, Record>,
    records_version: u64,
    pub ledgers: BTreeMap<Ledger, Vec<LedgerEntry>>,
    /// The ledger whose entries cannot be read.
    pub unreadable: Option<Ledger>,
    /// The numbers in a lost file of assessments.
    pub lost_assessments: std::ops::Range<u64>,
    /// A file of assessments in a dead store: its last number, and the slice at which it was written.
    pub stored_assessments: (u64, Slice),
    /// The slices whose groups need a lost file.
    pub lost_groups: std::ops::Range<Slice>,
    /// The slices in a lost file of events.
    pub lost_events: std::ops::Range<Slice>,
    pub refuses_appends: bool,
    pub appends_refused: usize,
    /// The next change that is logged is committed, but not answered while `is_holding_answer` stays set.
    pub holds_next_answer: bool,
    pub is_holding_answer: bool,
    /// Reads of the records under this prefix wait, and so do changes to them.
    pub stalled: Option<&'static str>,
    pub calls_stalled: usize,
    pub tracks: BTreeMap<Vehicle, Vec<Fix>>,
    pub elapsed_ms: Millis,
    pub versions: Vec<VersionChange>,
}

impl Script {
    fn move_retention_on(&mut self) {
        if std::mem::take(&mut self.is_repeated_and_expiring) {
            self.expired = std::mem::take(&mut self.saved);
        }
    }
}

pub struct Fake {
    pub script: Mutex<Script>,
    pub admission: Admission,
    published: watch::Sender<Slice>,
}

impl Fake {
    async fn stall(&self, key: &str) {
        let is_stalled = || self.script.lock().stalled.is_some_and(|it| key.starts_with(it));
        if is_stalled() {
            self.script.lock().calls_stalled += 1;
        }
        while is_stalled() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    fn check(&self) -> Result<()> {
        self.script.lock().failure.clone().map_or(Ok(()), Err)
    }
}

pub struct Node {
    pub fake: Arc<Fake>,
    pub url: String,
    pub router: axum::Router,
    pub stop: CancellationToken,
    pub duties: tokio::task::AbortHandle,
}

impl Node {
    pub async fn open() -> Self {
        Self::start(Self::open_config(), None).await
    }

    pub fn open_config() -> ApiConfig {
        ApiConfig::new("node-0".into(), Access::Loopback)
    }

    pub async fn start(config: ApiConfig, tls: Option<Arc<rustls::ServerConfig>>) -> Self {
        let script = Mutex::new(Script { retained_from: FIRST, ..Script::default() });
        let admission = Admission::new(Bounds { fixes_per_s_min: 10_000, fixes_max: 10_000 });
        let fake = Arc::new(Fake { script, admission, published: watch::Sender::new(FIRST - 1) });
        Self::over(fake, config, tls).await
    }

    /// A new node of a cluster that may have run before.
    pub async fn over(
        fake: Arc<Fake>,
        config: ApiConfig,
        tls: Option<Arc<rustls::ServerConfig>>,
    ) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let dispatch = Dispatch::new(fake.clone());
        let config = ApiConfig {
            extra_openapi: Some(Dispatch::openapi()),
            triage: Some(dispatch.clone()),
            ..config
        };
        let connections_max = config.limits.connections_max;
        let router = convoy_api::router(fake.clone(), config, dispatch.routes());
        let duties = tokio::spawn(dispatch.run()).abort_handle();
        let stop = CancellationToken::new();
        tokio::spawn(convoy_api::serve(
            listener,
            router.clone(),
            tls,
            connections_max,
            stop.clone().cancelled_owned(),
        ));
        Self { fake, url, router, stop, duties }
    }
}

impl Fake {
    /// Publishes the next slice.
    pub fn publish(&self, events: Vec<Event>) {
        let slice = *self.published.borrow() + 1;
        if !events.is_empty() {
            self.script.lock().slices.insert(slice, Arc::new(SliceEvents { slice, events }));
        }
        self.published.send_replace(slice);
    }
}

/// The start of a group of five, whose vehicles' IDs begin with `name`.
pub fn started(born: Slice, name: &str, kind: Kind) -> Event {
    let vehicles: Vec<Vehicle> = (0..5).map(|member| format!("{name}{member}").into()).collect();
    let id = GroupId { born, vehicle: vehicles[0].clone() };
    let change = GroupChange::Started { vehicles, from: Vec::new(), suspect: false };
    let place = Point::from_degrees(52.512_345_6, 13.412_345_6);
    Event::Group(GroupEvent { id, kind, size: 5, place, change })
}

fn verdict(vehicle: &[u8], fix: &Fix) -> Verdict {
    match vehicle {
        b"busy" => Verdict::Retry,
        b"kept" => Verdict::Kept,
        b"deferred" => Verdict::Deferred,
        b"twin" => Verdict::Conflict,
        _ if fix.time_ms < NOW_MS - 50_000 => Verdict::Late,
        _ if fix.time_ms > NOW_MS + 30_000 => Verdict::Ahead,
        _ => Verdict::Saved,
    }
}

#[async_trait::async_trait]
impl Service for Fake {
    fn history_local_ms(&self) -> Option<Millis> {
        let first = self.script.lock().local_from?;
        Some(self.now_ms() - Settings::default().start_of(first))
    }

    fn charter(&self) -> Result<Arc<Charter>> {
        Ok(Arc::new(Charter {
            cluster: "fake".into(),
            settings: Settings::default(),
            first_slice: FIRST,
            clock_speed: 1,
            clock_origin_ms: 0,
            changes: Vec::new(),
            versions: self.script.lock().versions.clone(),
        }))
    }

    fn now_ms(&self) -> Millis {
        let script = self.script.lock();
        NOW_MS + script.elapsed_ms + script.untold_error_ms
    }

    async fn stamp_ms(&self) -> Result<Millis> {
        Ok(self.now_ms() + self.script.lock().stamp_lead_ms)
    }

    async fn learn_time(&self) -> Result<()> {
        let mut script = self.script.lock();
        if script.lacks_the_time {
            return Err(ServiceError::Unavailable("no time".into()));
        }
        script.untold_error_ms = 0;
        Ok(())
    }

    fn measured_ms(&self) -> Option<Millis> {
        self.script.lock().measured_ms
    }

    fn health(&self) -> Health {
        let problems = Vec::from_iter(self.check().err().map(|error| error.to_string()));
        let published = Some(*self.published.borrow());
        let fixes = [("saved".into(), self.script.lock().saved.fixes.len() as u64)].into();
        let (ready, disk_days_left) = (problems.is_empty(), Some(30.0));
        Health {
            ready,
            problems,
            published,
            fixes,
            disk_days_left,
            certificate_left_s: Some(1 << 25),
            ..Health::default()
        }
    }

    fn report(&self, report: Report) {
        if let Report::Triage(lag) = report {
            self.script.lock().triage = lag;
        }
    }

    fn is_coordinator(&self) -> bool {
        let mut script = self.script.lock();
        script.role_calls += 1;
        !script.is_follower
    }

    async fn admit(&self, source: Source<'_>, fixes: usize) -> Result<Ticket> {
        self.check()?;
        self.script.lock().senders.push(source.token.into());
        self.admission.admit(source, fixes).await
    }

    async fn save(&self, _: Ticket, fixes: &FixBatch) -> Ingested {
        let mut script = self.script.lock();
        for (vehicle, fix) in fixes.iter().filter(|(id, fix)| verdict(id, fix) == Verdict::Saved) {
            script.saved.push(vehicle, &fix, NOW_MS).unwrap();
        }
        let verdicts: Vec<_> = fixes.iter().map(|(vehicle, fix)| verdict(vehicle, &fix)).collect();
        let cause = ServiceError::Unavailable("shard 3 has no leader".into());
        Ingested { retry_cause: verdicts.contains(&Verdict::Retry).then_some(cause), verdicts }
    }

    fn led_hashes(&self) -> convoy_core::RangeSet {
        self.script.lock().led_hashes.clone()
    }

    async fn keep_alarms(&self, _: &str, alarms: FixBatch) -> Ingested {
        let kept = &mut self.script.lock().kept_alarms;
        alarms.iter().for_each(|(vehicle, fix)| kept.push_any(vehicle, &fix).unwrap());
        Ingested { verdicts: vec![Verdict::Kept; alarms.len()], retry_cause: None }
    }

    async fn feed(&self, after: Option<Slice>, wait: Duration) -> Result<FeedPage> {
        // A reader that searches past a refusal must not keep the test's only thread.
        tokio::task::yield_now().await;
        self.check()?;
        if self.script.lock().feed_hangs {
            std::future::pending::<()>().await;
        }
        self.script.lock().feed_calls += 1;
        let oldest = self.script.lock().retained_from;
        let after = after.unwrap_or(oldest - 1);
        if after < oldest - 1 && oldest > FIRST && !self.script.lock().feed_outlasts_groups {
            return Err(ServiceError::NotFound("that slice is no longer retained".into()));
        }
        let mut news = self.published.subscribe();
        _ = tokio::time::timeout(wait, news.wait_for(|&slice| slice > after)).await;
        let published = *news.borrow() - self.script.lock().feed_lag;
        let mut through = published.min(after.max(oldest - 1) + 3);
        let script = self.script.lock();
        if script.lost_events.contains(&(after + 1)) {
            let last = script.lost_events.end - 1;
            return Err(ServiceError::Rejected(format!("it is lost; read on after slice {last}")));
        } else if script.lost_events.start > after {
            through = through.min(script.lost_events.start - 1);
        }
        let slices = script.slices.range(after + 1..).take_while(|(slice, _)| **slice <= through);
        Ok(FeedPage {
            slices: slices.map(|(_, it)| it.clone()).collect(),
            through,
            published,
            losses: Default::default(),
        })
    }

    fn alarm_shards(&self) -> usize {
        1
    }

    async fn alarm_rows(&self, query: AlarmQuery) -> Result<AlarmRows> {
        if query.wanted == WantedAlarms::Sealed {
            self.published.subscribe().wait_for(|slice| *slice > query.after).await.ok();
        }
        Ok(AlarmRows { rows: Vec::new(), through: *self.published.borrow() })
    }

    async fn published(&self) -> Result<Slice> {
        Ok(*self.published.borrow())
    }

    async fn groups(&self, slice: Option<Slice>) -> Result<(Slice, Arc<Roster>)> {
        let published = *self.published.borrow();
        let slice = slice.unwrap_or(published);
        if slice > published {
            return Err(ServiceError::NotFound("that slice is not published".into()));
        }
        let retained_from = self.script.lock().retained_from;
        if slice < retained_from - 1 && retained_from > FIRST {
            return Err(ServiceError::NotFound("that slice is no longer retained".into()));
        }
        if self.script.lock().lost_groups.contains(&slice) {
            return Err(ServiceError::Rejected("a file of groups is lost".into()));
        }
        let mut roster = Roster::default();
        self.script.lock().slices.range(..=slice).for_each(|(_, it)| roster.apply(&it.events));
        Ok((slice, Arc::new(roster)))
    }

    async fn export(
        &self,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        let mut script = self.script.lock();
        if script.export_hangs {
            return Ok(futures::stream::pending().boxed());
        }
        let saved = (from_ms..until_ms).contains(&NOW_MS).then(|| Ok(script.saved.clone()));
        let lost = script.export_breaks.then(|| Err(ServiceError::Unavailable("lost".into())));
        script.move_retention_on();
        Ok(futures::stream::iter(saved.into_iter().chain(lost)).boxed())
    }

    async fn export_late(
        &self,
        _: Option<Vehicle>,
        _: Millis,
        _: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        let mut script = self.script.lock();
        let repeats = Some(script.expired.clone()).filter(|it| !it.fixes.is_empty());
        script.move_retention_on();
        Ok(futures::stream::iter(repeats.map(Ok)).boxed())
    }

    fn retained_from_ms(&self) -> Option<Millis> {
        self.script.lock().retained_from_ms
    }

    async fn export_vehicle(
        &self,
        _: Vehicle,
        _: Millis,
        _: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        Ok(futures::stream::empty().boxed())
    }

    async fn tracks(
        &self,
        vehicles: Vec<Vehicle>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<Vec<(Vehicle, Vec<Fix>)>> {
        let script = self.script.lock();
        let track = |vehicle| {
            let all = script.tracks.get(&vehicle)?.iter().copied();
            Some((vehicle, all.filter(|fix| (from_ms..until_ms).contains(&fix.time_ms)).collect()))
        };
        Ok(vehicles.into_iter().filter_map(track).collect())
    }

    async fn sight(&self, _: Area, _: usize, _: &str) -> Result<Partial<Sighting>> {
        Err(ServiceError::Unavailable("this cluster shows no positions".into()))
    }

    async fn records(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>> {
        self.stall(prefix).await;
        let from = after.map_or(Bound::Included(prefix), Bound::Excluded);
        let script = self.script.lock();
        let records = script.records.range::<str, _>((from, Bound::Unbounded)).map(|it| it.1);
        Ok(records.take_while(|it| it.key.starts_with(prefix)).take(limit).cloned().collect())
    }

    async fn change_records(&self, changes: Vec<RecordChange>) -> Result<()> {
        for change in &changes {
            self.stall(&change.key).await;
        }
        let published_ms = Settings::default().close_of(*self.published.borrow());
        // A node logs no stamp from clocks that it doubts.
        let stamp_ms = self.now_ms().max(published_ms + 1);
        let Script { records, records_version: version, .. } = &mut *self.script.lock();
        let version_of = |key| records.get(key).map_or(0, |record| record.version);
        if changes.iter().any(|it| it.if_version.is_some_and(|asked| asked != version_of(&it.key)))
        {
            return Err(ServiceError::Rejected("it has changed meanwhile".into()));
        }
        *version += 1;
        let stored = |key: &str| Some(records.get(key)?.value.clone());
        let changes = RecordChange::with_past(changes, *version, stamp_ms, stored);
        for RecordChange { key, value, .. } in changes {
            match value {
                Some(value) => {
                    records.insert(key.clone(), Record { key, version: *version, value })
                }
                None => records.remove(&key),
            };
        }
        Ok(())
    }

    async fn evidence(&self, ask: evidence::Ask) -> Result<evidence::Evidence> {
        let mut recording = evidence::Recording::default();
        for (vehicle, track) in &self.script.lock().tracks {
            recording.add(vehicle.as_bytes(), track.iter().map(|fix| (*fix, fix.time_ms)));
        }
        Ok(recording.answer(&Settings::default(), &ask))
    }

    async fn vehicles_named(&self, _: Phrase, _: &str) -> Result<Partial<Sighting>> {
        Ok(Partial::default())
    }

    async fn vehicle_with_prefix(&self, prefix: &str) -> Result<Option<Vehicle>> {
        let batches = self.export(0, Millis::MAX).await?;
        let batches: Vec<_> = futures::TryStreamExt::try_collect(batches).await?;
        let mut ids = batches.iter().flat_map(ReceivedBatch::iter).map(|row| row.0);
        Ok(ids.find(|id| id.starts_with(prefix.as_bytes())).map(Vehicle::from_utf8_lossy))
    }

    async fn append(&self, changes: Vec<RecordChange>, append: Append) -> Result<()> {
        if self.script.lock().refuses_appends {
            self.script.lock().appends_refused += 1;
            return Err(ServiceError::Unavailable("there is no leader".into()));
        }
        let last = self.ledger(LedgerQuery::after(append.ledger, u64::MAX)).await?.last;
        if append.if_last.is_some_and(|asked| asked != last) {
            return Err(ServiceError::Rejected("the log has grown meanwhile".into()));
        }
        self.change_records(changes).await?;
        self.script.lock().ledgers.entry(append.ledger).or_default().extend(append.entries);
        // Triage appends to other ledgers at any time.
        if append.ledger == Ledger::Actions
            && std::mem::take(&mut self.script.lock().holds_next_answer)
        {
            self.script.lock().is_holding_answer = true;
            while self.script.lock().is_holding_answer {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        }
        Ok(())
    }

    async fn ledger(&self, query: LedgerQuery) -> Result<LedgerPage> {
        let all = self.script.lock().ledgers.get(&query.ledger).cloned().unwrap_or_default();
        let last = all.len() as u64;
        let (stored, filed) = self.script.lock().stored_assessments;
        let needs_store = query.ledger == Ledger::Assessments
            && query.after < stored
            && filed >= query.filed_from;
        if needs_store
            || (query.after < last && self.script.lock().unreadable == Some(query.ledger))
        {
            return Err(ServiceError::Unavailable("the store does not answer".into()));
        }
        let (lost, mut readable) = (self.script.lock().lost_assessments.clone(), last);
        if query.ledger == Ledger::Assessments && query.after.saturating_add(1) < lost.end {
            if query.after + 1 >= lost.start {
                return Err(ServiceError::Rejected("a file of assessments is lost".into()));
            }
            readable = lost.start - 1;
        }
        let wanted = (1..=readable).zip(all).filter(|it| it.0 > query.after && query.wants(&it.1));
        let entries: Vec<_> = wanted.take(query.limit).collect();
        let through = entries.get(query.limit - 1).map_or(readable, |it| it.0);
        Ok(LedgerPage { entries, through, expired: 0, last })
    }

    async fn normal_paths(&self, _: convoy_core::Point) -> Result<Vec<Vec<convoy_core::Point>>> {
        Ok(Vec::new())
    }

    async fn add_route_inputs(&self, inputs: Vec<RouteInput>) -> Result<()> {
        self.check()?;
        self.script.lock().route_inputs.extend(inputs);
        Ok(())
    }

    async fn route_inputs(&self, _: Slice) -> Result<convoy_service::RouteInputsPage> {
        Ok(Default::default())
    }

    async fn status(&self) -> Result<ClusterStatus> {
        let retained_from = self.script.lock().retained_from;
        Ok(ClusterStatus {
            zones: Vec::new(),
            fixes_retained_from: 0,
            fixes_retention_s: 0,
            former_retention: Default::default(),
            charter: Charter::clone(&*self.charter()?),
            now_ms: NOW_MS,
            coordinator: "node-0".into(),
            published: *self.published.borrow(),
            lag_slices: 0,
            triage_lag_slices: 0,
            retained_from,
            retention_s: 0,
            problems: Vec::new(),
            warnings: Vec::new(),
            nodes: Vec::new(),
            replicas: Vec::new(),
            active_shards: 0,
            shards_goal: None,
            cells: Vec::new(),
            routes: Default::default(),
            webhooks: vec![WebhookStatus { name: "pager".into(), ..WebhookStatus::default() }],
            slices: vec![SliceStatus {
                close_to_alert_ms: 250,
                stages: vec![("cluster".into(), 40.0)],
                ..SliceStatus::default()
            }],
        })
    }

    async fn add_logged_route_inputs(&self, inputs: Vec<RouteInput>, entry: Append) -> Result<()> {
        self.check()?;
        self.append(Vec::new(), entry).await?;
        self.add_route_inputs(inputs).await
    }

    async fn destinations(
        &self,
        vehicles: Vec<Vehicle>,
    ) -> Result<Vec<(Vehicle, convoy_core::Point)>> {
        let script = self.script.lock();
        let latest = |vehicle: Vehicle| {
            let mut declared = script.route_inputs.iter().filter_map(RouteInput::destination);
            Some((vehicle.clone(), declared.rfind(|it| *it.0 == vehicle)?.1?))
        };
        Ok(vehicles.into_iter().filter_map(latest).collect())
    }

    async fn order(&self, order: Order) -> Result<()> {
        self.script.lock().orders.push(order);
        Ok(())
    }
}
