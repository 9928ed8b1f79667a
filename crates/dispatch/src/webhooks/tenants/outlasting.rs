//! The silences and breaches that were open at a restored backup. The original may have ended them at a
//! tenant's receiver, so their starts are sent again, as released in the restore's first slice.

use std::collections::{BTreeMap, HashMap, btree_map};

use bytes::Bytes;
use convoy_api::{Tenant, TenantFeed};
use convoy_core::Slice;
use convoy_service::{Result, Service};
use convoy_triage::{Assessment, Entry};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::super::assessed::Assessed;

/// Each tenant's starts, as its feed has them.
type Starts = HashMap<String, Vec<Vec<u8>>>;

/// By the first slice of each restore. They are read once for all tenants.
#[derive(Default)]
pub struct Outlasting(Mutex<BTreeMap<Slice, Starts>>);

/// The entry that raises an alert once more, if it is an open one of triage from before `first`.
fn raise_again(assessment: &Assessment, first: Slice) -> Option<Entry> {
    assessment.silence.filter(|it| it.ended.is_none())?;
    (assessment.raised < first && !assessment.is_closed()).then(|| Entry {
        assessment: Assessment { slice: assessment.raised, ..assessment.clone() },
        kind: assessment.incident.subject.kind(),
        raised: Some(Vec::new()),
        is_reranked: false,
        has_ended: false,
    })
}

/// The end of such a start's `webhook-id`, in place of an index.
pub fn key(data: &Value) -> String {
    format!("a{:016x}", xxh3_64(data["id"].to_string().as_bytes()))
}

impl Outlasting {
    /// Triage must have passed the backup.
    pub async fn starts(
        &self,
        (service, feed): (&dyn Service, &TenantFeed),
        tenant: &Tenant,
        first: Slice,
    ) -> Result<Vec<Bytes>> {
        let mut known = self.0.lock().await;
        if let btree_map::Entry::Vacant(place) = known.entry(first) {
            let assessed = Assessed::load(service, service.charter()?.settings, first - 1).await?;
            let entries = assessed.latest.values().filter_map(|it| raise_again(it, first));
            place.insert(feed.deal(entries.collect())?);
        }
        let release = |event: &Vec<u8>| {
            let mut data: serde_json::Map<_, _> = serde_json::from_slice(event).expect("an object");
            data.remove("index");
            let released = json!({ "lat": data["lat"], "lon": data["lon"], "slice": first });
            data.insert("released".into(), released);
            Value::from(data).to_string().into()
        };
        Ok(known[&first].get(tenant.as_str()).into_iter().flatten().map(release).collect())
    }
}
