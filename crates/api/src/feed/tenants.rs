//! What a [`Source`] needs to deal slices out to tenants, and their feeds for webhooks.

use std::collections::{HashMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{Event, EventType, GroupChange, GroupEvent, Kind, Roster, Slice, SliceEvents};
use convoy_service::wire::Cursor;
use convoy_service::{Result, Service};
use convoy_triage::Entry;
use parking_lot::Mutex;

use super::rendered::{Class, Framing, Role};
use super::restart;
use super::selection::Selection;
use super::shares::Dealer;
use super::source::{Fetch, Form, Notes, Source, TriageFeed};
use crate::{Aliases, Limits, Tenant};

/// One for the head of the feed, and others for readers of history.
const ROSTERS_KEPT: usize = 3;

#[derive(Default)]
pub struct Dealing {
    aliases: Aliases,
    /// If its readers go on without lost notes of triage, the slices in which they have.
    lost: Option<Mutex<Vec<RangeInclusive<Slice>>>>,
    /// The rosters at which recent pages have ended, the latest page first.
    rosters: Mutex<VecDeque<(Slice, Arc<Roster>)>>,
}

/// Whether a tenant may return to a group in these slices. Other events need not wait for triage.
pub fn needs_visits(slices: &[Arc<SliceEvents>]) -> bool {
    slices.iter().flat_map(|it| &it.events).any(|event| match event {
        Event::Group(GroupEvent { change: GroupChange::Changed { joined, .. }, .. }) => {
            joined.iter().any(|it| Tenant::name_in(it).is_some())
        }
        _ => false,
    })
}

impl Dealing {
    pub fn new(steps_over_losses: bool) -> Self {
        Self { lost: steps_over_losses.then(Mutex::default), ..Self::default() }
    }

    pub fn steps_over(&self, slices: RangeInclusive<Slice>) -> bool {
        let Some(mut lost) = self.lost.as_ref().map(Mutex::lock) else { return false };
        if !lost.iter().any(|it| it.contains(slices.start()) && it.contains(slices.end())) {
            lost.push(slices);
        }
        true
    }

    fn lost_among(&self, slices: RangeInclusive<Slice>) -> i64 {
        let lost = self.lost.as_ref().map(Mutex::lock).filter(|it| !it.is_empty());
        lost.map_or(0, |lost| {
            slices.filter(|at| lost.iter().any(|it| it.contains(at))).count() as i64
        })
    }

    pub async fn secret(&self, service: &dyn Service) -> Result<Bytes> {
        self.aliases.secret(service).await
    }

    pub fn take_roster(&self, slice: Slice) -> Option<Arc<Roster>> {
        let mut rosters = self.rosters.lock();
        let at = rosters.iter().position(|it| it.0 == slice)?;
        rosters.remove(at).map(|it| it.1)
    }

    pub fn keep_roster(&self, slice: Slice, roster: Arc<Roster>) {
        let mut rosters = self.rosters.lock();
        rosters.push_front((slice, roster));
        rosters.truncate(ROSTERS_KEPT);
    }
}

pub struct TenantEvent {
    pub cursor: Cursor,
    pub json: Bytes,
    /// Its group's kind, and the one before it.
    pub kind: Option<Kind>,
    pub was: Option<Kind>,
    /// Whether its group ends, or the tenant's last vehicle leaves it.
    pub is_last: bool,
    /// If it only restates a start after the cluster has gone back, the first slice that was lost.
    pub lost_from: Option<Slice>,
}

impl TenantEvent {
    /// One that is of no vehicle.
    pub fn notice(cursor: Cursor, json: Bytes) -> Self {
        Self { cursor, json, kind: None, was: None, is_last: false, lost_from: None }
    }
}

pub struct TenantPage {
    pub events: Vec<TenantEvent>,
    pub through: Slice,
    /// How many of its slices may have had events in a lost file or log.
    pub lost_slices: i64,
}

/// The feeds of all tenants. However many follow it, each slice is fetched and dealt out once.
pub struct TenantFeed(Arc<Source>);

impl TenantFeed {
    pub fn new(service: Arc<dyn Service>, triage: Arc<dyn TriageFeed>) -> Self {
        let bytes_max = Limits::default().alert_bytes_max;
        Self(Source::new(service, (Some(triage), true), Some(Dealing::new(true)), bytes_max))
    }

    /// By tenant, the events that entries of single vehicles make. Their indexes mean nothing.
    pub fn deal(&self, entries: Vec<Entry>) -> Result<HashMap<String, Vec<Vec<u8>>>> {
        let (settings, notes) =
            (self.0.service.charter()?.settings, Notes { entries, ..Notes::default() });
        let none = SliceEvents { slice: 0, events: Vec::new() };
        let shares = Dealer::deal((&settings, &[], 0), &none, &notes, &mut Roster::default());
        let events = |lines: Vec<(Class, _)>| lines.into_iter().map(|it| it.1).collect();
        Ok(shares.into_iter().map(|(tenant, lines)| (tenant, events(lines))).collect())
    }

    /// Waits some seconds for slices after a cursor. Gives a tenant's events in them, but for warnings and `alerts.reset`.
    pub async fn page(&self, tenant: &Tenant, after: Cursor) -> Result<TenantPage> {
        let fetch = Fetch {
            after: Some(after.through()),
            form: Form {
                framing: Framing::Array,
                selection: Selection::ALL,
                is_remains: after.is_in_remains(),
            },
            waits: true,
        };
        let (page, mut events) = (self.0.page(fetch).await?, Vec::new());
        for share in page.slices.iter().filter_map(|it| it.share(tenant)) {
            let went_back = page.losses.reset_at(share.slice).and_then(|reset| reset.lost_from);
            for (index, class) in share.classes.iter().enumerate() {
                let cursor = Cursor { slice: share.slice, index: Some(share.indexes[index]) };
                let lost_from = went_back.filter(|_| class.role == Role::Restated);
                if (cursor.slice > after.slice || cursor.index > after.index)
                    && !class.is_in_alarm_lane
                    && class.event_type != Some(EventType::GroupForming)
                    && (class.role == Role::News || lost_from.is_some())
                {
                    let json = share.event(index).slice(",".len()..);
                    let &Class { kind, was, is_last, .. } = class;
                    events.push(TenantEvent { cursor, json, kind, was, is_last, lost_from });
                }
            }
        }
        let slices = after.through() + 1..=page.through;
        for &slice in page.losses.restarts.iter().filter(|it| slices.contains(it)) {
            let data = restart::data(&self.0.service.charter()?.settings, &page.losses, slice);
            let place = events.partition_point(|it| it.cursor.slice <= slice);
            let (cursor, json) = (Cursor::after_slice(slice), data.to_string().into());
            events.insert(place, TenantEvent::notice(cursor, json));
        }
        let lost_slices = match after.is_in_remains() {
            true => page.through - after.through(),
            false => {
                page.losses.count_among(slices.clone())
                    + self.0.dealing.as_ref().map_or(0, |it| it.lost_among(slices))
            }
        };
        Ok(TenantPage { events, through: page.through, lost_slices })
    }
}
