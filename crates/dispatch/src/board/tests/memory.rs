//! A cluster in memory, of which the tests publish the slices.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::*;
use convoy_service::*;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Dispatch;

pub const FIRST: Slice = 180_000_000;
pub const HOUR: Slice = 360;
const PAGE_SLICES: Slice = 60;

/// Where a vehicle is, by the seconds since the end of the first slice.
pub type Way = Box<dyn Fn(i64) -> Point + Send>;

#[derive(Default)]
pub struct Stored {
    pub ways: BTreeMap<Vehicle, Way>,
    /// Whether only the fixes of the last minutes can be read.
    pub lacks_archive: bool,
    /// How long a call for tracks takes.
    pub round_trip: Duration,
    pub settings_changes: Vec<SettingsChange>,
    pub slices: BTreeMap<Slice, Arc<SliceEvents>>,
    rosters: BTreeMap<Slice, Arc<Roster>>,
    ledgers: BTreeMap<Ledger, Vec<LedgerEntry>>,
    pub records: BTreeMap<String, Record>,
    pub fixes: BTreeMap<Vehicle, Vec<Fix>>,
    changes: u64,
    /// After so many more, every write fails.
    pub writes_left: Option<usize>,
    pub pages_read: usize,
    /// How many slices a page of the feed covers, if not the usual number.
    pub page_slices: Option<Slice>,
    /// Earlier slices are in an object store that hangs.
    pub hangs_before: Option<Slice>,
    /// A slice whose file no copy has.
    pub lost: Option<Slice>,
    /// Slices of which not even the groups can be read.
    pub lost_groups: std::ops::Range<Slice>,
    /// The numbers in each lost file of assessments.
    pub lost_assessments: Vec<std::ops::RangeInclusive<u64>>,
}

pub struct Memory {
    pub stored: Mutex<Stored>,
    published: watch::Sender<Slice>,
    /// A slice that has closed, though it may not be published yet.
    pub closed: Mutex<Slice>,
}

/// Stops its work when it is dropped.
pub struct Node {
    pub dispatch: Arc<Dispatch>,
    _tasks: tokio::task::JoinSet<()>,
}

impl Memory {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            stored: Mutex::default(),
            published: watch::Sender::new(FIRST),
            closed: FIRST.into(),
        })
    }

    pub fn latest(&self) -> Slice {
        *self.published.borrow()
    }

    /// Publishes a slice, and the empty ones before it.
    pub fn publish(&self, slice: Slice, events: Vec<Event>) {
        let mut stored = self.stored.lock();
        let mut roster = stored.rosters.values().last().cloned().unwrap_or_default();
        Arc::make_mut(&mut roster).apply(&events);
        stored.rosters.insert(slice, roster);
        if !events.is_empty() {
            stored.slices.insert(slice, Arc::new(SliceEvents { slice, events }));
        }
        self.published.send_replace(slice);
    }

    /// Publishes one event so many slices after the first. Its incident is born in the next after that.
    pub fn tell(&self, slices: Slice, event: Event) {
        self.publish(FIRST + slices, vec![of_first(event)]);
    }

    /// A node on which a console stays open.
    pub fn node(self: &Arc<Self>, triages: bool) -> Node {
        let (dispatch, mut tasks) = (Dispatch::new(self.clone()), tokio::task::JoinSet::new());
        let (watched, ranked) = (dispatch.clone(), dispatch.clone());
        tasks.spawn(crate::board::follow(dispatch.clone()));
        tasks.spawn(async move {
            loop {
                _ = watched.board.beat(Duration::from_secs(60), |_| false).await;
            }
        });
        if triages {
            tasks.spawn(async move {
                tokio::join!(crate::alarms::run(&ranked), crate::triage::run(&ranked));
            });
        }
        Node { dispatch, _tasks: tasks }
    }
}

impl Stored {
    fn change(&mut self, changes: Vec<RecordChange>, stamp_ms: Millis) -> Result<()> {
        let version_of = |key| self.records.get(key).map_or(0, |record| record.version);
        if changes.iter().any(|it| it.if_version.is_some_and(|seen| seen != version_of(&it.key))) {
            return Err(ServiceError::Rejected("a record has changed".into()));
        }
        if let Some(left) = &mut self.writes_left {
            *left = left.checked_sub(1).map_or_else(lacking, Ok)?;
        }
        self.changes += 1;
        let stored = |key: &str| Some(self.records.get(key)?.value.clone());
        let changes = RecordChange::with_past(changes, self.changes, stamp_ms, stored);
        for RecordChange { key, value, .. } in changes {
            match value {
                Some(value) => {
                    self.records.insert(key.clone(), Record { key, version: self.changes, value })
                }
                None => self.records.remove(&key),
            };
        }
        Ok(())
    }
}

/// Makes it the event of an incident that is born in the first slice published.
pub fn of_first(mut event: Event) -> Event {
    match &mut event {
        Event::Group(event) => event.id.born = FIRST + 1,
        Event::Trip(event) => event.since = FIRST + 1,
        Event::Warning(_) => {}
    }
    event
}

fn fix(way: &Way, time_ms: Millis) -> Fix {
    Fix::new(time_ms, way((time_ms - Settings::default().end_of(FIRST)) / 1000))
}

fn lacking<T>() -> Result<T> {
    Err(ServiceError::Unavailable("a cluster in memory cannot do that".into()))
}

#[async_trait::async_trait]
impl Service for Memory {
    fn charter(&self) -> Result<Arc<Charter>> {
        Ok(Arc::new(Charter {
            cluster: "memory".into(),
            settings: Settings::default(),
            first_slice: FIRST,
            clock_speed: 1,
            clock_origin_ms: 0,
            versions: vec![VersionChange { from_slice: FIRST, version: SECOND_VERSION }],
            changes: self.stored.lock().settings_changes.clone(),
        }))
    }

    fn now_ms(&self) -> Millis {
        Settings::default().close_of(self.latest().max(*self.closed.lock())) + 1
    }

    fn health(&self) -> Health {
        Health::default()
    }

    fn is_coordinator(&self) -> bool {
        false
    }

    async fn feed(&self, after: Option<Slice>, wait: Duration) -> Result<FeedPage> {
        let (after, mut news) = (after.unwrap_or(FIRST), self.published.subscribe());
        _ = tokio::time::timeout(wait, news.wait_for(|slice| *slice > after)).await;
        let (published, mut stored) = (self.latest(), self.stored.lock());
        let through = published.min(after + stored.page_slices.unwrap_or(PAGE_SLICES)).max(after);
        stored.pages_read += 1;
        if stored.lost.is_some_and(|lost| (after + 1..=through).contains(&lost)) {
            return Err(ServiceError::Rejected("a file of alerts is lost".into()));
        }
        let slices = stored.slices.range(after + 1..through + 1).map(|(_, it)| it.clone());
        Ok(FeedPage { slices: slices.collect(), through, published, losses: Default::default() })
    }

    fn alarm_shards(&self) -> usize {
        1
    }

    async fn alarm_rows(&self, query: AlarmQuery) -> Result<AlarmRows> {
        if query.wanted == WantedAlarms::Sealed {
            self.published.subscribe().wait_for(|slice| *slice > query.after).await.ok();
        }
        Ok(AlarmRows { rows: Vec::new(), through: self.latest() })
    }

    async fn published(&self) -> Result<Slice> {
        Ok(self.latest())
    }

    fn history_local_ms(&self) -> Option<Millis> {
        let first = self.stored.lock().hangs_before?;
        Some(self.now_ms() - Settings::default().start_of(first))
    }

    async fn groups(&self, slice: Option<Slice>) -> Result<(Slice, Arc<Roster>)> {
        while slice.is_some() && slice < self.stored.lock().hangs_before {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let (slice, stored) = (slice.unwrap_or(self.latest()), self.stored.lock());
        if slice < FIRST && stored.lost_groups.contains(&FIRST) {
            return Err(ServiceError::NotFound("that slice is not retained".into()));
        } else if stored.lost_groups.contains(&slice) {
            return Err(ServiceError::Rejected("a file of alerts is lost".into()));
        }
        let roster = stored.rosters.range(..=slice).next_back().map(|(_, it)| it.clone());
        Ok((slice, roster.unwrap_or_default()))
    }

    async fn append(&self, changes: Vec<RecordChange>, append: Append) -> Result<()> {
        let mut stored = self.stored.lock();
        let last = stored.ledgers.entry(append.ledger).or_default().len() as u64;
        if append.if_last.is_some_and(|seen| seen != last) {
            return Err(ServiceError::Rejected("the log has grown".into()));
        }
        stored.change(changes, self.now_ms())?;
        stored.ledgers.entry(append.ledger).or_default().extend(append.entries);
        Ok(())
    }

    async fn ledger(&self, query: LedgerQuery) -> Result<LedgerPage> {
        let mut stored = self.stored.lock();
        let lost = stored.lost_assessments.iter().filter(|_| query.ledger == Ledger::Assessments);
        let lost = lost.filter(|it| *it.end() > query.after).min_by_key(|it| *it.start()).cloned();
        if let Some(lost) = lost.as_ref().filter(|it| *it.start() <= query.after + 1) {
            return Err(ServiceError::Rejected(format!("the file of {lost:?} is lost")));
        }
        let readable = lost.map_or(u64::MAX, |it| it.start() - 1);
        let all = stored.ledgers.entry(query.ledger).or_default();
        let later = (1..=readable).zip(all.iter()).skip(query.after as usize);
        let wanted = later.filter(|(_, entry)| query.wants(entry)).take(query.limit);
        let entries = Vec::from_iter(wanted.map(|(number, entry)| (number, entry.clone())));
        let last = all.len() as u64;
        let through =
            entries.get(query.limit - 1).map_or(last.min(readable), |(number, _)| *number);
        Ok(LedgerPage { entries, through, expired: 0, last })
    }

    async fn records(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>> {
        let is_due = |it: &&Record| it.key.starts_with(prefix) && Some(it.key.as_str()) > after;
        Ok(self.stored.lock().records.values().filter(is_due).take(limit).cloned().collect())
    }

    async fn change_records(&self, changes: Vec<RecordChange>) -> Result<()> {
        self.stored.lock().change(changes, self.now_ms())
    }

    async fn status(&self) -> Result<ClusterStatus> {
        Ok(ClusterStatus {
            zones: Vec::new(),
            charter: Charter::clone(&*self.charter()?),
            now_ms: self.now_ms(),
            coordinator: String::new(),
            published: self.latest(),
            lag_slices: 0,
            triage_lag_slices: 0,
            retained_from: FIRST + 1,
            retention_s: 0,
            fixes_retained_from: FIRST + 1,
            fixes_retention_s: 0,
            former_retention: Default::default(),
            problems: Vec::new(),
            warnings: Vec::new(),
            nodes: Vec::new(),
            replicas: Vec::new(),
            active_shards: 0,
            shards_goal: None,
            cells: Vec::new(),
            routes: Default::default(),
            webhooks: Vec::new(),
            slices: Vec::new(),
        })
    }

    async fn tracks(
        &self,
        vehicles: Vec<Vehicle>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<Vec<(Vehicle, Vec<Fix>)>> {
        let round_trip = self.stored.lock().round_trip;
        if !round_trip.is_zero() {
            tokio::time::sleep(round_trip).await;
        }
        let (now_ms, stored) = (self.now_ms(), self.stored.lock());
        if stored.lacks_archive && from_ms < now_ms - 180_000 {
            return lacking();
        }
        let mut tracks = stored.fixes.clone();
        tracks.retain(|vehicle, fixes| {
            fixes.retain(|fix| (from_ms..until_ms).contains(&fix.time_ms));
            vehicles.contains(vehicle)
        });
        let times = (from_ms..until_ms.min(now_ms)).step_by(10_000);
        let track = |way| times.clone().map(|time_ms| fix(way, time_ms)).collect();
        tracks.extend(
            vehicles.iter().filter_map(|it| Some((it.clone(), track(stored.ways.get(it)?)))),
        );
        Ok(Vec::from_iter(tracks))
    }

    async fn admit(&self, _: Source<'_>, _: usize) -> Result<Ticket> {
        lacking()
    }

    async fn save(&self, _: Ticket, _: &FixBatch) -> Ingested {
        Ingested::default()
    }

    async fn export(
        &self,
        _: Millis,
        _: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        lacking()
    }

    async fn export_vehicle(
        &self,
        _: Vehicle,
        _: Millis,
        _: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        lacking()
    }

    async fn sight(&self, _: Area, _: usize, _: &str) -> Result<Partial<Sighting>> {
        lacking()
    }

    async fn evidence(&self, ask: evidence::Ask) -> Result<evidence::Evidence> {
        let (settings, stored) = (Settings::default(), self.stored.lock());
        if stored.lacks_archive && ask.times_ms.start < self.now_ms() - 180_000 {
            return lacking();
        }
        let mut recording = evidence::Recording::default();
        let times = (ask.times_ms.start..settings.close_of(ask.slice)).step_by(10_000);
        for (vehicle, way) in &stored.ways {
            recording.add(vehicle.as_bytes(), times.clone().map(|ms| (fix(way, ms), ms)));
        }
        for (vehicle, fixes) in &stored.fixes {
            recording.add(vehicle.as_bytes(), fixes.iter().map(|fix| (*fix, fix.time_ms)));
        }
        Ok(recording.answer(&settings, &ask))
    }

    async fn vehicles_named(&self, _: Phrase, _: &str) -> Result<Partial<Sighting>> {
        lacking()
    }

    async fn vehicle_with_prefix(&self, _: &str) -> Result<Option<Vehicle>> {
        lacking()
    }

    async fn normal_paths(&self, _: Point) -> Result<Vec<Vec<Point>>> {
        lacking()
    }

    async fn add_route_inputs(&self, _: Vec<RouteInput>) -> Result<()> {
        lacking()
    }

    async fn route_inputs(&self, _: Slice) -> Result<RouteInputsPage> {
        lacking()
    }

    async fn order(&self, _: Order) -> Result<()> {
        lacking()
    }
}
