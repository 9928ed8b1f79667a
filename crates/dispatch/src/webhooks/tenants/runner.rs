//! The coordinator's task for each tenant's endpoint, and the saving of their progress.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use convoy_api::{Tenant, TenantEvent, TenantFeed, TenantPage};
use convoy_core::Slice;
use convoy_service::wire::Cursor;
use convoy_service::{Result, ServiceError, WebhookStatus};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::super::delivery::{RETRY_GAP_FIRST, back_off};
use super::super::lane::{Outbox, Post};
use super::super::restated;
use super::super::runner::first_readable;
use super::super::send::{Failure, Sender};
use super::super::timeline::Timeline;
use super::super::voided::Voiding;
use super::alarms::{self, Lanes, TenantLane};
use super::parked::{self, Parked};
use super::{Endpoint, HEAD_KEY, Head, PREFIX, PROGRESS_KEY, Place, Progress};
use crate::{Dispatch, store};

const SAVE_GAP: Duration = Duration::from_secs(2);
/// By how often an endpoint has failed in a row: never, once, or more. So one that has a hiccup does not
/// queue behind the dead ones, whose tries take 15 s each.
const CONNECTIONS_MAX: [usize; 3] = [1_024, 128, 128];
/// Alarms have their own, for first tries and for retries.
const ALARM_CONNECTIONS_MAX: [usize; 2] = [512, 128];
/// So soon a first try gives way, if all connections are taken. Thousands of endpoints may share a host that dies.
const CROWDED_TIME_MAX: Duration = Duration::from_secs(2);
/// Thousands may fail at once, and status has a line for each that it is told of.
const REPORTED_MAX: usize = 20;

struct Shared {
    dispatch: Arc<Dispatch>,
    timeline: Arc<Timeline>,
    feed: TenantFeed,
    connections: [Semaphore; 3],
    lanes: Lanes,
    alarm_connections: [Semaphore; 2],
}

struct Running {
    tenant: Tenant,
    endpoint: Endpoint,
    place: Arc<Mutex<Place>>,
    alarms: Arc<TenantLane>,
    _task: JoinSet<()>,
}

/// Keeps in `troubled` the endpoints that status is to show.
pub async fn run(
    dispatch: &Arc<Dispatch>,
    timeline: &Arc<Timeline>,
    troubled: &Mutex<Vec<WebhookStatus>>,
) {
    let shared = Arc::new(Shared {
        lanes: Lanes::new(dispatch.clone(), timeline.descent.clone()),
        alarm_connections: ALARM_CONNECTIONS_MAX.map(Semaphore::new),
        timeline: timeline.clone(),
        dispatch: dispatch.clone(),
        feed: TenantFeed::new(dispatch.service.clone(), dispatch.clone()),
        connections: CONNECTIONS_MAX.map(Semaphore::new),
    });
    let (mut tasks, mut dealer, of_dealer) = (Tasks::default(), JoinSet::new(), shared.clone());
    dealer.spawn(async move { of_dealer.lanes.run().await });
    loop {
        if let Err(error) = tasks.tend(&shared).await {
            tracing::debug!(%error, "cannot tend the tenants' webhooks");
        }
        if let Some(published) = dispatch.service.health().published {
            *troubled.lock() = tasks.troubled(published);
        }
        sleep(SAVE_GAP).await;
    }
}

#[derive(Default)]
struct Tasks {
    /// That of the head, when the endpoints were last read.
    version: u64,
    running: BTreeMap<u64, Running>,
}

impl Tasks {
    /// Those that fail, lag or have lost slices, the furthest behind first.
    fn troubled(&self, published: Slice) -> Vec<WebhookStatus> {
        let all = self.running.values().map(|it| {
            let place = it.place.lock().clone().with_alarms(&it.alarms.lane.look(Outbox::progress));
            WebhookStatus {
                name: format!("tenant/{}", it.tenant),
                lag_slices: (published - place.after.through()).max(0),
                is_failing: place.problem.is_some(),
                lost_slices: place.lost_slices,
            }
        });
        let mut troubled =
            Vec::from_iter(all.filter(|it| it.is_behind() || it.is_failing || it.lost_slices > 0));
        troubled.sort_by_key(|it| (-it.lag_slices, !it.is_failing));
        troubled.truncate(REPORTED_MAX);
        troubled
    }

    /// Runs each endpoint as it now is, and saves how far they have come. A deposed coordinator's
    /// save is true as well, and so costs only repeats.
    async fn tend(&mut self, shared: &Arc<Shared>) -> Result<()> {
        let service = &*shared.dispatch.service;
        let (version, Head { last_serial, .. }) = store::get_or_default(service, HEAD_KEY).await?;
        if version == 0 {
            return Ok(());
        }
        let (saved_version, saved) =
            store::get_or_default::<Progress>(service, PROGRESS_KEY).await?;
        let alarms = store::get_or_default::<alarms::Saved>(service, alarms::PROGRESS_KEY).await?;
        if version != self.version {
            let endpoints = store::all::<Endpoint>(service, PREFIX).await?;
            let mut old = std::mem::take(&mut self.running);
            for store::Stored { name, value: endpoint, .. } in endpoints {
                let Ok(tenant) = Tenant::try_from(name) else { continue };
                let running = match old.remove(&endpoint.serial) {
                    Some(running) if running.endpoint == endpoint => running,
                    old => {
                        let place =
                            old.map_or_else(|| saved.of(&endpoint), |it| it.place.lock().clone());
                        start(shared, tenant, (place, &alarms.1), endpoint)
                    }
                };
                self.running.insert(running.endpoint.serial, running);
            }
            self.version = version;
        }
        let is_running = |serial| self.running.contains_key(&serial);
        shared.lanes.save(alarms, last_serial, is_running).await?;
        let places = self.running.iter().map(|(serial, it)| (*serial, it.place.lock().clone()));
        let mut others = BTreeMap::from_iter(places);
        let through = others.values().map(|it| it.after.through()).max().unwrap_or_default();
        others.retain(|id, it| *id > last_serial || *it != Place::at(Cursor::after_slice(through)));
        let progress = Progress { last_serial, through, others };
        if progress == saved {
            return Ok(());
        }
        service.change_records(vec![store::swap(PROGRESS_KEY, saved_version, &progress)]).await
    }
}

fn start(
    shared: &Arc<Shared>,
    tenant: Tenant,
    (place, saved): (Place, &alarms::Saved),
    endpoint: Endpoint,
) -> Running {
    let alarms = shared.lanes.open(&tenant, &endpoint, saved);
    let voiding = Voiding::new(&shared.timeline, Some(tenant.as_str()), place.after).into();
    let (place, mut task) = (Arc::new(Mutex::new(place)), JoinSet::new());
    let follower = Follower {
        shared: shared.clone(),
        tenant: tenant.clone(),
        endpoint: endpoint.clone(),
        place: place.clone(),
        alarms: alarms.clone(),
        voiding,
    };
    task.spawn(follower.clone().send_alarms());
    task.spawn(follower.follow());
    Running { tenant, endpoint, place, alarms, _task: task }
}

#[derive(Clone)]
struct Follower {
    shared: Arc<Shared>,
    tenant: Tenant,
    endpoint: Endpoint,
    place: Arc<Mutex<Place>>,
    alarms: Arc<TenantLane>,
    voiding: Arc<Voiding>,
}

fn failure(cause: impl ToString) -> Failure {
    Failure { cause: cause.to_string(), retry_after: None }
}

/// Ends when a message has waited long, and its queue has no connection to spare.
async fn is_in_the_way(queue: &Semaphore) {
    sleep(CROWDED_TIME_MAX).await;
    while queue.available_permits() > 0 {
        sleep(CROWDED_TIME_MAX / 4).await;
    }
}

/// One attempt. A first one gives way if it is slow, and holds a connection of a queue that has no other.
async fn post_in_turn(
    sender: &Sender,
    Post { id, body }: Post,
    queue_of_first: Option<&Semaphore>,
) -> std::result::Result<(), Failure> {
    let Some(queue) = queue_of_first else { return sender.post(&id, &body).await };
    tokio::select! {
        posted = sender.post(&id, &body) => posted,
        () = is_in_the_way(queue) => Err(failure("it was slow to answer while others waited")),
    }
}

impl Follower {
    async fn send_alarms(self) {
        let (Endpoint { url, secret, ca, .. }, shared) = (&self.endpoint, &*self.shared);
        let voiding = &*self.voiding;
        let post = |post: Arc<Post>, is_retry: bool| async move {
            let queue = &shared.alarm_connections[usize::from(is_retry)];
            let _turn = queue.acquire().await;
            let sender = &Sender::new(url, secret, ca.as_deref()).map_err(failure)?;
            let send = |it| post_in_turn(sender, it, (!is_retry).then_some(queue));
            voiding.tell_before(&post, send).await
        };
        let alarms = &*self.alarms;
        tokio::join!(alarms.lane.send(&alarms.gate, post), shared.lanes.catch_up(alarms));
    }

    async fn follow(self) {
        let (mut gap, mut parked) = (RETRY_GAP_FIRST, None);
        // That is only the notice, if one is owed.
        self.deliver(&[]).await;
        loop {
            let after = self.place.lock().after;
            let outcome = match self.shared.feed.page(&self.tenant, after).await {
                Ok(page) if page.through <= after.through() => {
                    sleep(RETRY_GAP_FIRST).await;
                    continue;
                }
                Ok(page) => self.take(page, &mut parked).await,
                Err(error @ ServiceError::NotFound(_)) => {
                    self.skip_expired(after).await.ok_or(error)
                }
                Err(error) => Err(error),
            };
            match outcome {
                Ok(through) => {
                    self.reach(Cursor::after_slice(through));
                    gap = RETRY_GAP_FIRST;
                }
                Err(error) => self.suffer(failure(error), &mut gap).await,
            }
        }
    }

    /// Delivers a page. `parked` is read when it is first needed, and again after a failure.
    async fn take(&self, page: TenantPage, parked: &mut Option<Parked>) -> Result<Slice> {
        let TenantPage { mut events, through, lost_slices } = page;
        self.shared.timeline.confirm(through).await;
        events.retain(|event| restated::is_news_or_needed(&self.shared.timeline.descent, event));
        let (service, mut known) = (&*self.shared.dispatch.service, parked.take());
        if known.is_none() && events.iter().any(parked::bears_on) {
            known = Some(Parked::load(service, self.tenant.as_str()).await?);
        }
        if let Some(known) = &mut known {
            known.select(service, &mut events).await?;
        }
        self.deliver(&events).await;
        if let Some(known) = &mut known {
            // If this fails, the next page saves it, or finds that another coordinator has come between.
            known.settle(service).await.ok();
        }
        *parked = known;
        self.place.lock().lost_slices += lost_slices;
        Ok(through)
    }

    fn reach(&self, cursor: Cursor) {
        let mut place = self.place.lock();
        (place.after, place.problem) = (cursor, None);
    }

    async fn suffer(&self, failure: Failure, gap: &mut Duration) {
        self.place.lock().problem = Some(failure.cause);
        back_off(gap, failure.retry_after).await;
    }

    async fn skip_expired(&self, after: Cursor) -> Option<Slice> {
        let through = first_readable(&self.shared.dispatch, after.through()).await.ok()?;
        let lost_slices = Some(through - after.through()).filter(|it| *it > 0)?;
        self.shared.timeline.confirm(through).await;
        tracing::warn!(tenant = %self.tenant, lost_slices, "undelivered alerts have expired");
        self.place.lock().lost_slices += lost_slices;
        Some(through)
    }

    async fn deliver(&self, mut events: &[TenantEvent]) {
        let [first, second, later] = &self.shared.connections;
        // After a failover, the dead ones are known by their saved problem.
        let was_failing = self.place.lock().problem.is_some();
        let mut queues = [first, second].into_iter().skip(was_failing.into());
        let mut gap = RETRY_GAP_FIRST;
        while (!events.is_empty() || self.voiding.is_owed().await)
            && let Err(failure) =
                self.try_to_deliver(queues.next().unwrap_or(later), &mut events).await
        {
            self.suffer(failure, &mut gap).await;
        }
    }

    /// Posts events over one connection, which is closed afterwards.
    async fn try_to_deliver(
        &self,
        queue: &Semaphore,
        events: &mut &[TenantEvent],
    ) -> std::result::Result<(), Failure> {
        let (Endpoint { url, secret, ca, .. }, shared) = (&self.endpoint, &self.shared);
        let _turn = queue.acquire().await;
        let sender = Sender::new(url, secret, ca.as_deref()).map_err(failure)?;
        let of_first = std::ptr::eq(queue, &shared.connections[0]).then_some(queue);
        let (descent, send) = (&shared.timeline.descent, |it| post_in_turn(&sender, it, of_first));
        if self.voiding.is_owed().await {
            let _turn = self.alarms.gate.acquire().await;
            self.voiding.tell(send).await?;
        }
        while let [TenantEvent { cursor, json, lost_from, .. }, rest @ ..] = events {
            let mut data: Value = serde_json::from_slice(json).map_err(failure)?;
            let (slice, key) = match (*lost_from, cursor.index) {
                (Some(lost_from), _) => (
                    restated::parting(descent, lost_from, cursor.slice),
                    restated::release(&mut data),
                ),
                (_, Some(_)) => (cursor.slice, data["index"].to_string()),
                _ => (cursor.slice, convoy_api::restart::KEY.into()),
            };
            let id = format!("{}_{}_{slice}_{key}", descent.timeline_of(slice), self.tenant);
            let body =
                json!({ "type": data["type"], "timestamp": data["slice_end"], "data": data });
            let _turn = self.alarms.gate.acquire().await;
            send(Post { id, body: body.to_string().into() }).await?;
            self.reach(*cursor);
            *events = rest;
        }
        Ok(())
    }
}
