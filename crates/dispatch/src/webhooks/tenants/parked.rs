//! A tenant's endpoint gets no events of standing groups, except the end of one that it was told of
//! while that moved. So the groups that have come to a stand are remembered, in a record for each tenant.

use std::collections::BTreeSet;

use convoy_api::TenantEvent;
use convoy_core::Kind;
use convoy_service::{Result, Service};
use serde::Deserialize;

use crate::store;

pub fn key(tenant: &str) -> String {
    format!("tenant-parked/{tenant}")
}

pub struct Parked {
    key: String,
    version: u64,
    saved: BTreeSet<String>,
    /// After the events that were selected last.
    groups: BTreeSet<String>,
}

/// Whether an event is of a group that stands, or has stood until then.
pub fn bears_on(event: &TenantEvent) -> bool {
    [event.kind, event.was].contains(&Some(Kind::Stationary))
}

fn id_of(event: &TenantEvent) -> String {
    #[derive(Deserialize)]
    struct Named {
        id: String,
    }
    serde_json::from_slice::<Named>(&event.json).expect("a group's event has an ID").id
}

impl Parked {
    pub async fn load(service: &dyn Service, tenant: &str) -> Result<Self> {
        let key = key(tenant);
        let (version, saved) = store::get_or_default::<BTreeSet<_>>(service, &key).await?;
        Ok(Self { key, version, groups: saved.clone(), saved })
    }

    /// Keeps the events that are to be sent. A successor may go on after any of them, so every group that
    /// parks among them is saved first.
    pub async fn select(
        &mut self,
        service: &dyn Service,
        events: &mut Vec<TenantEvent>,
    ) -> Result<()> {
        let mut all = self.groups.clone();
        events.retain(|event| {
            let stands = event.kind == Some(Kind::Stationary);
            if event.lost_from.is_some() {
                return !stands || self.groups.contains(&id_of(event));
            }
            let is_known = match event.was {
                Some(Kind::Stationary) => {
                    !self.groups.is_empty() && self.groups.remove(&id_of(event))
                }
                was => was.is_some(),
            };
            if stands && is_known && !event.is_last {
                let id = id_of(event);
                all.insert(id.clone());
                self.groups.insert(id);
            }
            !stands || (is_known && event.is_last)
        });
        self.save(service, all).await
    }

    /// Once those events are delivered, forgets the groups that have ended or set off.
    pub async fn settle(&mut self, service: &dyn Service) -> Result<()> {
        self.save(service, self.groups.clone()).await
    }

    async fn save(&mut self, service: &dyn Service, groups: BTreeSet<String>) -> Result<()> {
        if groups != self.saved {
            service.change_records(vec![store::swap(&self.key, self.version, &groups)]).await?;
            (self.version, self.saved) = store::get_or_default(service, &self.key).await?;
        }
        Ok(())
    }
}
