//! Turns what releases up to 0.6.1 kept of the past into records of the [one past](super::past).
//!
//! They had former outlines, former tags, the plans that a plan had replaced, and pins for triage that
//! was behind. Their zones' names are those zones' IDs, so all else is read as it is.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, Slice, Vehicle};
use convoy_service::{PastKey, RecordChange, Result, Service};
use convoy_triage::Plan;
use xxhash_rust::xxh3::xxh3_64;

use super::mutes::Mute;
use super::past::{SWEPT_KEY, Swept};
use super::plans::{self, Assignment};
use super::shape::Shape;
use super::tenant_plans::Author;
use super::zones;
use crate::input::stamp;
use crate::tags::{Tag, Tags};
use crate::{Dispatch, store};

const ZONES_PREFIX: &str = "former-zone/";
const TAGS_PREFIX: &str = "former-tags/";
const PINS_PREFIX: &str = "triage-pin/";
const CHANGE_BYTES: usize = 1 << 20;
const RETRY_GAP: Duration = Duration::from_millis(200);

/// A name, its outline, when that was muted, and until when the zone had it.
type FormerZone = (String, Shape, Vec<Range<Millis>>, Millis);
/// Until when, and for some tags the digests of the vehicles that then gained or lost each, with whether they had it.
type FormerTags = (Millis, Vec<(Tag, Vec<([u8; 8], bool)>)>);
/// The last slice for which a record had a value, its key, and that value.
type Pin = (Slice, String, Option<Bytes>);
/// A plan, those that it has replaced, whether it is deleted, and when it took another's place.
type StoredPlan =
    (Assignment, Vec<(Vec<Vehicle>, Option<Tag>, Plan, Author)>, bool, Option<Millis>);

#[derive(Default)]
struct Conversion {
    /// By key.
    past: BTreeMap<String, Bytes>,
    /// The keys that it does away with.
    spent: Vec<String>,
}

impl Conversion {
    /// Of several values that ended in one instant, only the first ever held.
    fn keep(&mut self, of: &str, until_ms: Millis, value: impl Into<Bytes>) {
        self.past.entry(PastKey { version: 0, until_ms, of }.to_string()).or_insert(value.into());
    }

    async fn take<T: serde::de::DeserializeOwned>(
        &mut self,
        service: &dyn Service,
        prefix: &str,
    ) -> Result<Vec<T>> {
        let all = store::all::<T>(service, prefix).await?;
        self.spent.extend(all.iter().map(|it| format!("{prefix}{}", it.name)));
        Ok(all.into_iter().map(|it| it.value).collect())
    }

    fn add_zone(&mut self, (name, shape, muted, until_ms): FormerZone) {
        self.keep(&zones::key(&name), until_ms, store::to_bytes(&shape));
        // A deleted zone's mutes went with it.
        for (number, span_ms) in muted.into_iter().enumerate() {
            let (from, until) = (stamp(span_ms.start), stamp(span_ms.end));
            let id = format!("{until_ms}-{number}-{name}");
            let mute = Mute { id, zone: Some(name.clone()), from, until, ..Mute::default() };
            self.keep(&mute.key(), until_ms, store::to_bytes(&mute));
        }
    }

    fn add_plan(&mut self, key: String, (_, replaced, is_deleted, replaced_ms): StoredPlan) {
        for (vehicles, tag, plan, author) in replaced {
            let until_ms = plan.span_ms.end;
            let former = Assignment { vehicles, tag, note: String::new(), plan, author };
            self.keep(&key, until_ms, store::to_bytes(&former));
        }
        if is_deleted {
            self.spent.push(key);
        } else if let Some(replaced_ms) = replaced_ms {
            self.keep(&key, replaced_ms, Bytes::new());
        }
    }

    /// A digest tells of a vehicle only if that still has some tag.
    fn add_tags(&mut self, mut tags: Tags, all: Vec<FormerTags>) {
        let rows = tags.rows().take_while(|_| !all.is_empty());
        let digests = rows.map(|(id, _)| (xxh3_64(id.as_bytes()).to_le_bytes(), id.clone()));
        let vehicles = HashMap::<_, _>::from_iter(digests);
        for (until_ms, changed) in all.into_iter().rev() {
            let mut had = Vec::new();
            for (tag, digests) in &changed {
                had.extend(digests.iter().filter_map(|it| Some((vehicles.get(&it.0)?, tag, it.1))));
            }
            let before = tags.with(had);
            for RecordChange { key, value, .. } in before.changes_since(&tags) {
                self.keep(&key, until_ms, value.unwrap_or_default());
            }
            tags = before;
        }
    }
}

/// Run by the coordinator before it triages. It does nothing once the past has been converted.
pub async fn convert(dispatch: &Dispatch) {
    while let Err(error) = try_to_convert(dispatch).await {
        tracing::debug!(%error, "cannot convert the past of the rules");
        tokio::time::sleep(RETRY_GAP).await;
    }
}

async fn try_to_convert(dispatch: &Dispatch) -> Result<()> {
    let service = &*dispatch.service;
    if store::get::<Swept>(service, SWEPT_KEY).await?.is_some() {
        return Ok(());
    }
    let (rules, mut conversion) = (dispatch.rules.current(service).await?, Conversion::default());
    let pins = conversion.take::<Pin>(service, PINS_PREFIX).await?;
    if !pins.is_empty() {
        let (settings, now_ms) = (service.charter()?.settings, service.stamp_ms().await?);
        for (through, key, value) in pins {
            // One for a slice that has yet to close was stamped by a wrong clock.
            if settings.close_of(through) <= now_ms {
                conversion.keep(&key, settings.close_of(through) + 1, value.unwrap_or_default());
            }
        }
    }
    for zone in conversion.take(service, ZONES_PREFIX).await? {
        conversion.add_zone(zone);
    }
    for (key, value) in rules.records.iter().filter(|it| it.0.starts_with(plans::PREFIX)) {
        let plan = store::from_bytes(value).ok_or_else(|| super::unreadable(key))?;
        conversion.add_plan(key.clone(), plan);
    }
    let former_tags = conversion.take(service, TAGS_PREFIX).await?;
    let today = rules.tags.clone();
    let add_tags = move || {
        conversion.add_tags(Tags::clone(&today), former_tags);
        conversion
    };
    let Conversion { past, spent } = dispatch.bulk.run(add_tags).await;
    if past.is_empty() && spent.is_empty() {
        return Ok(());
    }

    // The old records stay until the last commit, so a successor can begin again.
    let (mut changes, mut bytes) = (Vec::new(), 0);
    for (key, value) in past {
        bytes += key.len() + value.len();
        changes.push(RecordChange { key, if_version: None, value: Some(value) });
        if bytes > CHANGE_BYTES {
            service.change_records(std::mem::take(&mut changes)).await?;
            bytes = 0;
        }
    }
    changes.extend(spent.into_iter().map(store::remove));
    changes.extend([rules.guard(), store::swap(SWEPT_KEY, 0, &Swept::default())]);
    service.change_records(changes).await
}

#[cfg(test)]
mod tests {
    use convoy_core::Settings;

    use super::*;
    use crate::board::tests::memory::Memory;
    use crate::testing::{DEPOT, at, rules};
    use crate::triage::weights;

    fn plan(span_ms: Range<Millis>, stop_s: Millis) -> Plan {
        Plan { span_ms, stop_ms_max: Some(1_000 * stop_s), ..Plan::default() }
    }

    fn stored(vehicles: &[&str], plan: Plan) -> Assignment {
        let vehicles = vehicles.iter().map(|it| (*it).into()).collect();
        Assignment { vehicles, tag: None, note: String::new(), plan, author: Author::Service }
    }

    #[tokio::test]
    async fn all_that_release_0_6_1_kept_of_the_past_still_holds() {
        let (cluster, shape) = (Memory::new(), rules(Vec::new()).zones[0].shape.clone());
        let replaced = |id: &str| vec![(vec![id.into()], None, plan(0..500, 60), Author::Service)];
        let edited: StoredPlan =
            (stored(&["a"], plan(0..Millis::MAX, 90)), replaced("a"), false, Some(700));
        let deleted: StoredPlan = (stored(&[], Plan::default()), replaced("b"), true, None);
        let zone: FormerZone = ("depot".into(), shape, Vec::from_iter(Some(100..300)), 400);
        let digest = xxh3_64(b"a").to_le_bytes();
        let had = |tag: &str, had| (Tag::try_from(tag.to_owned()).unwrap(), vec![(digest, had)]);
        let changed = vec![had("cargo:sand", true), had("cargo:wire", false), had("watched", true)];
        let old_weights = convoy_triage::Weights { watched: 7, ..Default::default() };
        let pin =
            |through| (through, weights::KEY, Some(Bytes::from(store::to_bytes(&old_weights))));
        let mut records = Tags::from_csv("vehicle,cargo\na,wire\n").records();
        records.extend([
            store::put("plan/edited", &edited),
            store::put("plan/deleted", &deleted),
            store::put("former-zone/400-depot", &zone),
            store::put("former-tags/00000000000000000003", &(600 as Millis, changed)),
            store::put("triage-pin/00000000000000000001/priorities", &pin(1 as Slice)),
            store::put("triage-pin/00000000009999999999/priorities", &pin(9_999_999_999)),
            store::put(super::super::HEAD_KEY, &()),
        ]);
        cluster.change_records(records).await.unwrap();
        let node = Dispatch::new(cluster.clone());
        for _ in 0..2 {
            convert(&node).await;
            let rules = node.rules.current(&*cluster).await.unwrap();
            let stop_s = |id, ms| rules.at(ms).plans(id).first().and_then(|it| it.stop_ms_max);
            assert_eq!(
                [499, 500, 700].map(|ms| stop_s("a", ms)),
                [Some(60_000), None, Some(90_000)]
            );
            assert_eq!([499, 500].map(|ms| stop_s("b", ms)), [Some(60_000), None]);
            let is_muted = |ms| rules.mutes_places(at(DEPOT), at(DEPOT), ms);
            assert_eq!([99, 100, 300].map(is_muted), [false, true, false]);
            let tags = [599, 600].map(|ms| rules.at(ms).tags("a")).map(|it| (it.cargo, it.watched));
            assert_eq!(tags, [("sand", true), ("wire", false)]);
            let close_ms = Settings::default().close_of(1);
            assert_eq!([0, 1].map(|ms| rules.at(close_ms + ms).weights().watched), [7, 50]);
            assert!(rules.zones.is_empty() && rules.mutes.is_empty());
        }
        let left = cluster.stored.lock().records.clone().into_keys();
        let is_old = |key: &str| key.starts_with("former-") || key.starts_with(PINS_PREFIX);
        assert!(left.into_iter().all(|key| !is_old(&key) && key != "plan/deleted"));
    }
}
