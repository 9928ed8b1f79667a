//! Checks what dispatchers rely on: their writes, the lists of groups, and the webhooks.

use std::time::{Duration, Instant};

use anyhow::Result;
use convoy_core::Slice;
use serde_json::Value;

use super::incidents::{Incidents, Mutes};
use super::{PATIENCE, writes};
use crate::http::eventually;
use crate::promise::Promise;
use crate::record::desk::Known;
use crate::record::hooks::Inbox;
use crate::record::{Recorder, guarded};

/// A node shows a write within about a second, and the last one is much older than that.
const LIST_PATIENCE: Duration = Duration::from_secs(10);

pub async fn check(recorder: &Recorder, serving: &[usize], last: Slice) -> Result<()> {
    let Recorder { nodes, findings, settings, .. } = recorder;
    let desk = recorder.desk.lock().clone();
    let incidents = eventually(PATIENCE, || Incidents::read(recorder, serving[0], last)).await?;
    let judge = |promise, who: &str, outcome: Result<()>| {
        outcome.unwrap_or_else(|error| findings.add(promise, || format!("{who}: {error:#}")));
    };
    let convoys: Vec<_> = recorder.convoys.lock().expected(last).collect();
    for (vehicle, events) in &convoys {
        judge(Promise::Defined, vehicle, incidents.check_convoy(vehicle, events));
    }
    for &node in serving {
        let kept = eventually(LIST_PATIENCE, || writes::check(nodes, node, &desk.writes)).await;
        judge(Promise::Kept, nodes.url(node), kept);
        let listed = eventually(LIST_PATIENCE, || incidents.check_groups(recorder, node)).await;
        judge(Promise::Once, nodes.url(node), listed);
    }

    let degrees = |event: &Value, name| event[name].as_f64().unwrap_or_default();
    let mutes = Mutes {
        covers: &|event| desk.can_mute(degrees(event, "lat"), degrees(event, "lon")),
        spans: &|slice| {
            let (from_ms, until_ms) =
                ((slice - 1) * settings.slice_ms, recorder.close_ms(slice + 1));
            desk.muted_ms.iter().any(|muted| muted.start < until_ms && from_ms < muted.end)
        },
    };
    let is_unmuted = |story: &usize| {
        let [lat, lon] = guarded::place(*story);
        !desk.can_mute(lat, lon)
    };
    let stories: Vec<_> = recorder.guarded.lock().owed().filter(is_unmuted).collect();
    let check_inbox = |inbox: Inbox| {
        incidents.check_inbox(&inbox, &mutes)?;
        stories.iter().try_for_each(|story| guarded::check(&inbox, *story))
    };
    let (endpoints, started) = (recorder.inboxes.lock().len(), Instant::now());
    for number in 0..endpoints {
        let inbox = || recorder.inboxes.lock()[number].clone();
        let patience = PATIENCE.saturating_sub(started.elapsed());
        let delivered = eventually(patience, || async { check_inbox(inbox()) });
        judge(Promise::Delivered, inbox().endpoint.name, delivered.await);
    }

    let (inboxes, mut figures) = (recorder.inboxes.lock(), recorder.figures.lock());
    let messages = || inboxes.iter().flat_map(|inbox| inbox.messages.values());
    figures.episodes = incidents.episodes();
    figures.convoys = convoys.len();
    figures.guarded = stories.len();
    figures.messages_aside = inboxes.iter().map(|inbox| inbox.asides.len()).sum();
    figures.messages = messages().count();
    figures.messages_released = messages().filter(|data| data.get("released").is_some()).count();
    figures.messages_repeated = inboxes.iter().map(|inbox| inbox.repeats).sum();
    for ((kind, _), _) in desk.writes.iter().filter(|(_, known)| matches!(known, Known::Present(_)))
    {
        *figures.writes_kept.entry(*kind).or_default() += 1;
    }
    Ok(())
}
