//! The tags that vehicles had, for the webhooks that are behind.
//!
//! Each commit of tags records who has gained or lost one that a webhook's filter or a mute names.
//! The record goes once every endpoint has passed it.

use std::time::Duration;

use convoy_core::{Millis, Vehicle};
use convoy_service::{RecordChange, Result, Service};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Tag, Tags};
use crate::rules::Rules;
use crate::store;
use crate::webhooks::endpoints;

const PREFIX: &str = "former-tags/";
/// Past this many gains and losses, the oldest are forgotten. Each takes 9 bytes.
const KEPT_MAX: usize = 1_000_000;
const SWEEP_GAP: Duration = Duration::from_secs(10);

/// A vehicle's digest, and whether it had a tag.
type Had = ([u8; 8], bool);

#[derive(Serialize, Deserialize)]
struct Former {
    until_ms: Millis,
    /// Each tag with the vehicles that it changed for, in order.
    changed: Vec<(Tag, Vec<Had>)>,
}

fn digest(vehicle: &str) -> [u8; 8] {
    xxh3_64(vehicle.as_bytes()).to_le_bytes()
}

/// The changes of one commit.
pub struct Changes(Vec<(Tag, Vec<Had>)>);

impl Changes {
    pub fn new(tags: &[Tag]) -> Self {
        Self(tags.iter().map(|it| (it.clone(), Vec::new())).collect())
    }

    /// Takes those of one bucket. Returns how many bytes they need.
    pub(super) fn add(&mut self, old: &Tags, new: &Tags, bucket: usize) -> usize {
        if self.0.is_empty() {
            return 0;
        }
        let (old, new, mut count) = (old.bucket(bucket), new.bucket(bucket), 0);
        for vehicle in old.differing(&new) {
            let (was, is) = (old.get(vehicle), new.get(vehicle));
            for (tag, all) in &mut self.0 {
                if was.has(tag) != is.has(tag) {
                    all.push((digest(vehicle), was.has(tag)));
                    count += 1;
                }
            }
        }
        count * size_of::<Had>()
    }

    /// `version` is that of the tags before.
    pub fn record(&self, version: u64, until_ms: Millis) -> Option<RecordChange> {
        let mut changed = Vec::from_iter(self.0.iter().filter(|it| !it.1.is_empty()).cloned());
        changed.iter_mut().for_each(|(_, all)| all.sort_unstable());
        let key = format!("{PREFIX}{version:020}");
        (!changed.is_empty()).then(|| store::put(key, &Former { until_ms, changed }))
    }
}

/// The tags whose past is kept.
pub async fn needed(service: &dyn Service, rules: &Rules) -> Result<Vec<Tag>> {
    let all = endpoints::all(service).await?;
    if all.is_empty() {
        return Ok(Vec::new());
    }
    let muted = rules.mutes.iter().filter_map(|mute| mute.tag.clone());
    let mut tags = Vec::from_iter(all.into_iter().flat_map(|it| it.value.filter.tags).chain(muted));
    tags.sort_by(|a, b| a.0.cmp(&b.0));
    tags.dedup();
    Ok(tags)
}

/// Oldest first.
#[derive(Default)]
pub struct Past(Vec<Former>);

impl Past {
    /// The changes after an instant.
    pub async fn load(service: &dyn Service, after_ms: Millis) -> Result<Self> {
        let all = store::all::<Former>(service, PREFIX).await?.into_iter().map(|it| it.value);
        Ok(Self(all.filter(|it| it.until_ms > after_ms).collect()))
    }

    /// Whether it has changes, and none after an instant.
    pub fn is_over(&self, time_ms: Millis) -> bool {
        self.0.last().is_some_and(|it| it.until_ms <= time_ms)
    }

    /// Whether a vehicle had a tag just before an instant.
    pub fn had(&self, today: &Tags, vehicle: &Vehicle, tag: &Tag, time_ms: Millis) -> bool {
        let later = &self.0[self.0.partition_point(|it| it.until_ms < time_ms)..];
        let mut changes = later.iter().flat_map(|it| &it.changed).filter(|it| it.0 == *tag);
        let before = changes.find_map(|(_, all)| {
            Some(all[all.binary_search_by_key(&digest(vehicle), |it| it.0).ok()?].1)
        });
        before.unwrap_or_else(|| today.of(vehicle).has(tag))
    }
}

/// Run by the coordinator.
pub async fn sweep_for_ever(service: &dyn Service) {
    loop {
        if let Err(error) = sweep(service).await {
            tracing::debug!(%error, "cannot sweep the former tags");
        }
        tokio::time::sleep(SWEEP_GAP).await;
    }
}

async fn sweep(service: &dyn Service) -> Result<()> {
    let all = store::all::<Former>(service, PREFIX).await?;
    if all.is_empty() {
        return Ok(());
    }
    let (settings, mut kept) = (service.charter()?.settings, 0);
    let passed_ms =
        endpoints::rearmost(service).await?.map_or(Millis::MAX, |it| settings.close_of(it));
    let gone = all.iter().rev().filter(|it| {
        kept += it.value.changed.iter().map(|(_, all)| all.len()).sum::<usize>();
        kept > KEPT_MAX || it.value.until_ms <= passed_ms
    });
    let gone = Vec::from_iter(gone.map(|it| store::remove(format!("{PREFIX}{}", it.name))));
    if gone.is_empty() { Ok(()) } else { service.change_records(gone).await }
}
