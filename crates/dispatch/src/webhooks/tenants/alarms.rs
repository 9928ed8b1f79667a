//! The tenants' alarm lanes. One task reads the ledger and deals its entries out, so only a lane that is
//! behind reads for itself. A tenant's endpoint has no filter, and so needs no memory.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::Arc;

use convoy_api::{Tenant, TenantFeed};
use convoy_core::Slice;
use convoy_core::tenant::split;
use convoy_service::{Descent, Result};
use convoy_triage::ledger::{AlarmEntry, AlarmNews};
use convoy_triage::{Assessment, Entry, IncidentKind};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64;

use super::super::lane::{Due, Gate, Lane, Outbox, Post, Progress, has_gap, insist, restate};
use super::Endpoint;
use crate::alarms::Numbered;
use crate::ledger::Found;
use crate::{Dispatch, alarms, store};

pub const PROGRESS_KEY: &str = "tenant-webhook-alarms";
const OWED_MAX: usize = 250;

/// That of all lanes, in one record that stays small while most keep up.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    /// It tells of the endpoints up to this serial.
    last_serial: u64,
    /// Where they are, unless they are among the `others`.
    through: u64,
    others: BTreeMap<u64, Progress>,
    /// How many restores there had been when the open alerts were last sent again.
    restores: usize,
}

impl Saved {
    pub fn of(&self, endpoint: &Endpoint) -> Progress {
        let after = match endpoint.serial > self.last_serial {
            true => endpoint.alarms_start,
            false => self.through,
        };
        let other = self.others.get(&endpoint.serial).cloned();
        other.unwrap_or(Progress::at(after))
    }
}

/// One tenant's.
pub struct TenantLane {
    tenant: Tenant,
    serial: u64,
    skipped_through: Option<Slice>,
    pub lane: Lane,
    pub gate: Gate,
    /// The dealer has gone on without it.
    is_behind: Notify,
}

impl TenantLane {
    fn is_due(&self, entry: &AlarmEntry) -> bool {
        let is_event = matches!(entry.news, AlarmNews::Raised(..) | AlarmNews::Ended(_));
        is_event && Some(entry.slice) > self.skipped_through
    }
}

pub struct Lanes {
    dispatch: Arc<Dispatch>,
    descent: Descent,
    feed: TenantFeed,
    by_tenant: Mutex<HashMap<String, Arc<TenantLane>>>,
    /// The last entry that has been dealt, once the dealer has begun.
    dealt: Mutex<Option<u64>>,
    /// What the next save is to say of them, once the lanes have been started.
    restores: Mutex<Option<usize>>,
    started: Notify,
}

impl Lanes {
    pub fn new(dispatch: Arc<Dispatch>, descent: Descent) -> Self {
        let feed = TenantFeed::new(dispatch.service.clone(), dispatch.clone());
        let (by_tenant, dealt, restores, started) = Default::default();
        Self { dispatch, descent, feed, by_tenant, dealt, restores, started }
    }

    /// A new lane for an endpoint. It goes on from the one before, unless the endpoint has a new start.
    pub fn open(&self, tenant: &Tenant, endpoint: &Endpoint, saved: &Saved) -> Arc<TenantLane> {
        let mut lanes = self.by_tenant.lock();
        let old = lanes.get(tenant.as_str()).filter(|it| it.serial == endpoint.serial);
        let progress = old.map_or_else(|| saved.of(endpoint), |it| it.lane.look(Outbox::progress));
        let lane = Arc::new(TenantLane {
            tenant: tenant.clone(),
            serial: endpoint.serial,
            skipped_through: endpoint.alarms_skipped_through,
            lane: Lane::new(progress, OWED_MAX),
            gate: Gate::new(1),
            is_behind: Notify::new(),
        });
        lanes.insert(tenant.to_string(), lane.clone());
        lane
    }

    /// Closes the lanes of the endpoints that are gone, and saves the rest.
    pub async fn save(
        &self,
        (version, saved): (u64, Saved),
        last_serial: u64,
        is_running: impl Fn(u64) -> bool,
    ) -> Result<()> {
        let restores = *self.restores.lock().get_or_insert(saved.restores);
        let mut others = {
            let mut lanes = self.by_tenant.lock();
            lanes.retain(|_, it| is_running(it.serial));
            let progress = lanes.values().map(|it| (it.serial, it.lane.look(Outbox::progress)));
            BTreeMap::from_iter(progress)
        };
        self.started.notify_one();
        let through = others.values().map(|it| it.after).max().unwrap_or_default();
        others.values_mut().for_each(|it| it.delivered = 0);
        let idle = Progress::at(through);
        others.retain(|serial, it| *serial > last_serial || *it != idle);
        let new = Saved { last_serial, through, others, restores };
        if new == saved {
            return Ok(());
        }
        self.dispatch.service.change_records(vec![store::swap(PROGRESS_KEY, version, &new)]).await
    }

    /// Does nothing until some tenant has had an endpoint.
    pub async fn run(&self) -> Infallible {
        self.started.notified().await;
        tokio::join!(self.deal(), self.restate()).0
    }

    async fn deal(&self) -> Infallible {
        let mut after = insist(|| alarms::last(&*self.dispatch.service)).await;
        *self.dealt.lock() = Some(after);
        self.by_tenant.lock().values().for_each(|it| it.is_behind.notify_one());
        loop {
            let page = insist(|| alarms::wait(&self.dispatch, after)).await;
            let (span, mut shares) = ([after, page.through], HashMap::<_, Vec<_>>::new());
            for numbered in &page.entries {
                if let Some((tenant, _)) = split(&numbered.1.vehicle) {
                    shares.entry(tenant).or_default().push(numbered);
                }
            }
            *self.dealt.lock() = Some(page.through);
            for (tenant, own) in &*self.by_tenant.lock() {
                let keeps_up = match shares.remove(tenant.as_str()) {
                    // Each counts the gap for itself.
                    _ if has_gap(&page, after) => false,
                    None => own.lane.pass(span),
                    Some(entries) => own.lane.edit(|outbox| {
                        let write = |due, entry: &_| self.write(&own.tenant, due, entry);
                        outbox.take(span, &entries, |_, entry, _| own.is_due(entry), write);
                        outbox.head() >= page.through
                    }),
                };
                if !keeps_up {
                    own.is_behind.notify_one();
                }
            }
            after = page.through;
        }
    }

    /// Reads for a lane whatever the dealer has not given it.
    pub async fn catch_up(&self, own: &TenantLane) -> Infallible {
        let service = &*self.dispatch.service;
        let is_own = |it: &AlarmEntry| Tenant::name_in(&it.vehicle) == Some(own.tenant.as_str());
        let write = |due, entry: &AlarmEntry| self.write(&own.tenant, due, entry);
        let read = |after| async move {
            let page = insist(|| alarms::read(service, after)).await;
            own.lane.take((after, &page), is_own, |_, entry, _| own.is_due(entry), write);
            tokio::task::coop::consume_budget().await;
        };
        let follow = async {
            loop {
                let head = own.lane.look(Outbox::head);
                if Some(head) < *self.dealt.lock() {
                    read(head).await;
                } else {
                    own.is_behind.notified().await;
                }
            }
        };
        let refill = async {
            loop {
                read(own.lane.until_some(Outbox::wanted).await).await;
            }
        };
        tokio::join!(follow, refill, own.lane.recall(service, write)).0
    }

    /// Sends the open alerts as released after a restore, whose original may have ended them.
    async fn restate(&self) {
        let restores = Some(self.descent.restores.len());
        if *self.restores.lock() != restores {
            restate(&*self.dispatch.service, |open, now| self.owe_open(open, now)).await;
            *self.restores.lock() = restores;
        }
    }

    fn owe_open(&self, open: &Found<Numbered>, now: Slice) -> bool {
        let lanes = self.by_tenant.lock();
        if *self.dealt.lock() > Some(open.through) {
            return false;
        }
        for (number, entry) in &open.entries {
            let own = Tenant::name_in(&entry.vehicle).and_then(|it| lanes.get(it));
            let due = Due::new(*number, entry, Some(entry.slice.max(now)));
            if let Some(own) = own
                && let Some(post) = self.write(&own.tenant, due, entry)
            {
                own.lane.edit(|outbox| outbox.owe(due, entry, post));
            }
        }
        true
    }

    /// The event that the tenant's feed would have for this entry alone.
    fn write(&self, tenant: &Tenant, due: Due, entry: &AlarmEntry) -> Option<Post> {
        let (alert, has_ended) = (entry.alert()?, matches!(entry.news, AlarmNews::Ended(_)));
        let slice = if has_ended { entry.slice } else { alert.raised };
        let alone = Entry {
            assessment: Assessment { slice, ..alert.clone() },
            kind: IncidentKind::Guard,
            raised: (!has_ended).then(Vec::new),
            is_reranked: false,
            has_ended,
        };
        let event = self.feed.deal(vec![alone]).ok()?.remove(tenant.as_str())?.pop()?;
        let mut data: Map<_, _> = serde_json::from_slice(&event).expect("an event is an object");
        data.remove("index");
        if let Some(now) = due.restated_in {
            let released = json!({ "lat": data["lat"], "lon": data["lon"], "slice": now });
            data.insert("released".into(), released);
        }
        let data = Value::from(data);
        let (timestamp, mark) = match has_ended {
            true => (&data["slice_end"], "e".into()),
            false => (&data["since"], format!("x{}", alert.alarms())),
        };
        let timeline = self.descent.timeline_of(due.restated_in.unwrap_or(slice));
        let hash = xxh3_64(data["id"].to_string().as_bytes());
        let body = json!({ "type": data["type"], "timestamp": timestamp, "data": data });
        Some(Post {
            id: format!("{timeline}_{tenant}_{slice}_a{hash:016x}{mark}"),
            body: body.to_string().into(),
        })
    }
}
