//! Whether each node serves the same alerts as the feed that `verify` has checked.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use convoy_client::{AlertQuery, Client};
use convoy_core::Slice;
use futures::{StreamExt, stream};

const NODES_AT_ONCE: usize = 4;
/// How long a node may be unready, or behind the others.
const PATIENCE: Duration = Duration::from_secs(3);

/// A digest of each slice's events.
#[derive(Default)]
pub struct Digests(BTreeMap<Slice, u64>);

impl Digests {
    pub fn add(&mut self, slice: Slice, event: &str) {
        let (digest, mut hasher) = (self.0.entry(slice).or_default(), DefaultHasher::new());
        (*digest, event).hash(&mut hasher);
        *digest = hasher.finish();
    }
}

/// For each URL, the first slice in which its node differs, if any, or why it could not be read.
pub async fn compare(
    client: &Client,
    checked: &Digests,
    slices: RangeInclusive<Slice>,
) -> Vec<Result<Option<Slice>>> {
    let read = |node| first_difference(client.only(node).with_patience(PATIENCE), checked, &slices);
    stream::iter(0..client.node_count()).map(read).buffered(NODES_AT_ONCE).collect().await
}

async fn first_difference(
    node: Client,
    checked: &Digests,
    slices: &RangeInclusive<Slice>,
) -> Result<Option<Slice>> {
    #[derive(serde::Deserialize)]
    struct Event {
        slice: Slice,
    }
    // A node that hangs fails this sooner than a page.
    node.status().await?;
    let (mut through, mut own) = (slices.start() - 1, Digests::default());
    let mut query = AlertQuery { warnings: true, ..AlertQuery::after_slice(through) };
    let mut moved_at = Instant::now();
    while through < *slices.end() {
        let page = node.alerts(&mut query, Duration::from_secs(1)).await?;
        for event in page.events() {
            let Event { slice } = serde_json::from_str(event).context("an event has no slice")?;
            own.add(slice, event);
        }
        if page.next.through() > through || page.events().len() > 0 {
            moved_at = Instant::now();
        }
        ensure!(moved_at.elapsed() < PATIENCE, "its feed stops at slice {through}");
        let (from, last) = (through + 1, page.next.through().min(*slices.end()));
        if let Some(slice) =
            (from..=last).find(|slice| own.0.remove(slice) != checked.0.get(slice).copied())
        {
            return Ok(Some(slice));
        }
        through = through.max(last);
    }
    Ok(None)
}
