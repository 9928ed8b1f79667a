//! What a [`Source`] needs to deal slices out to tenants, and their feeds for webhooks.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{EventType, Kind, Roster, Slice};
use convoy_service::wire::Cursor;
use convoy_service::{Result, Service};
use parking_lot::Mutex;

use super::rendered::Framing;
use super::selection::Selection;
use super::source::{Fetch, Source, TriageFeed};
use crate::{Aliases, Limits, Tenant};

/// One for the head of the feed, and others for readers of history.
const ROSTERS_KEPT: usize = 3;

#[derive(Default)]
pub struct Dealing {
    aliases: Aliases,
    /// The rosters at which recent pages have ended, the latest page first.
    rosters: Mutex<VecDeque<(Slice, Arc<Roster>)>>,
}

impl Dealing {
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

/// The feeds of all tenants. However many follow it, each slice is fetched and dealt out once.
pub struct TenantFeed(Arc<Source>);

impl TenantFeed {
    pub fn new(service: Arc<dyn Service>, triage: Arc<dyn TriageFeed>) -> Self {
        let bytes_max = Limits::default().alert_bytes_max;
        Self(Source::new(service, Some(triage), Some(Dealing::default()), bytes_max))
    }

    /// Waits some seconds for slices after a cursor. Gives a tenant's events in them, but for warnings
    /// and standing groups, and the last of those slices.
    pub async fn page(
        &self,
        tenant: &Tenant,
        after: Cursor,
    ) -> Result<(Vec<(Cursor, Bytes)>, Slice)> {
        let fetch = Fetch {
            after: Some(after.through()),
            form: (Framing::Array, Selection::ALL),
            waits: true,
        };
        let (page, mut events) = (self.0.page(fetch).await?, Vec::new());
        for share in page.slices.iter().filter_map(|it| it.shares.get(tenant.as_str())) {
            for (index, class) in share.classes.iter().enumerate() {
                let cursor = Cursor { slice: share.slice, index: Some(share.indexes[index]) };
                if (cursor.slice > after.slice || cursor.index > after.index)
                    && class.kind != Some(Kind::Stationary)
                    && class.event_type != Some(EventType::GroupForming)
                {
                    events.push((cursor, share.event(index).slice(",".len()..)));
                }
            }
        }
        Ok((events, page.through))
    }
}
