//! One reader of the alert feed: its cursor, all that it has read, and the checks of each page.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use convoy_core::Slice;
use reqwest::{Method, header};
use serde::Deserialize;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use super::desk::Incident;
use super::{Recorder, trips};
use crate::promise::{Findings, Promise};

const PAGE_TIMEOUT: Duration = Duration::from_secs(20);

/// An event's slice and index.
pub type Place = (Slice, u32);
/// The index of the place after a whole slice.
const WHOLE: u32 = u32::MAX;

/// How a page is asked for.
#[derive(Clone, Copy)]
pub struct Style {
    limit: u32,
    coding: &'static str,
}

impl Style {
    pub const PLAIN: Self = Self { limit: 50_000, coding: "identity" };
    /// It leaves the cursor within a slice.
    pub const SHORT: Self = Self { limit: 2, ..Self::PLAIN };
    pub const PACKED: Self = Self { coding: "zstd", ..Self::PLAIN };
}

#[derive(Deserialize)]
struct Page<'a> {
    #[serde(borrow)]
    events: Vec<&'a RawValue>,
    next: &'a str,
    published: Slice,
}

#[derive(Deserialize)]
struct Heading {
    slice: Slice,
    index: u32,
    r#type: String,
    id: Option<String>,
    vehicle: Option<String>,
}

pub struct Feed {
    /// Each event's place, and the hash of its bytes.
    pub events: Vec<(Place, u64)>,
    /// Route and pace events of the generated traffic.
    pub trip_events: usize,
    /// The latest group to start.
    pub started: Option<Incident>,
    cursor: Place,
    started_groups: HashSet<u64>,
}

impl Feed {
    pub fn before(first: Slice) -> Self {
        let (events, started_groups) = Default::default();
        Self { events, trip_events: 0, started: None, cursor: (first - 1, WHOLE), started_groups }
    }

    /// The last slice that has been read whole.
    pub fn through(&self) -> Slice {
        self.cursor.0 - Slice::from(self.cursor.1 != WHOLE)
    }

    pub fn events_through(&self, last: Slice) -> &[(Place, u64)] {
        &self.events[..self.events.partition_point(|((slice, _), _)| *slice <= last)]
    }

    /// Asks a node for the next page, and takes it in.
    pub async fn advance(&mut self, recorder: &Recorder, node: usize, style: Style) -> Result<()> {
        let body = fetch(recorder, node, self.cursor, style).await?;
        let (url, findings) = (recorder.nodes.url(node), &recorder.findings);
        let latest_ms = recorder.clock.now_ms() + recorder.tolerance_ms;
        let published = self.take(&body, url, findings).inspect_err(|error| {
            findings.add(Promise::Once, || format!("{url} gave an unreadable page: {error:#}"));
        })?;
        let early_ms = recorder.close_ms(published.max(self.through())) - latest_ms;
        if early_ms > 0 && published >= recorder.first_slice {
            let describe = || format!("{url} published slice {published} {early_ms} ms early");
            findings.add(Promise::NotEarly, describe);
        }
        Ok(())
    }

    /// Returns the slice that the page says is published.
    fn take(&mut self, body: &[u8], url: &str, findings: &Findings) -> Result<Slice> {
        let page: Page = serde_json::from_slice(body)?;
        for event in page.events {
            let heading: Heading = serde_json::from_str(event.get())?;
            let (place, cursor) = ((heading.slice, heading.index), self.cursor);
            let follows = match place {
                (slice, 0) => slice > cursor.0,
                (slice, index) => (slice, index - 1) == cursor,
            };
            self.trip_events +=
                usize::from(heading.vehicle.is_some_and(|it| !it.starts_with(trips::PREFIX)));
            let id = heading.id.filter(|_| heading.r#type == "group.started");
            if id.is_some() {
                self.started = serde_json::from_str(event.get()).ok();
            }
            let is_new = id.is_none_or(|id| self.started_groups.insert(xxh3_64(id.as_bytes())));
            if !follows || !is_new {
                findings.add(Promise::Once, || {
                    format!("{url} repeats or skips after {cursor:?}: {:.200}", event.get())
                });
            }
            self.events.push((place, xxh3_64(event.get().as_bytes())));
            self.cursor = place;
        }
        let next = match page.next.split_once('.') {
            Some((slice, index)) => (slice.parse()?, index.parse()?),
            None => (page.next.parse().context("reading the cursor")?, WHOLE),
        };
        if next < self.cursor {
            let describe = || format!("{url} moved the cursor {:?} back to {next:?}", self.cursor);
            findings.add(Promise::Once, describe);
        }
        self.cursor = next;
        Ok(page.published)
    }
}

/// The text of one event.
pub async fn event_at(recorder: &Recorder, node: usize, (slice, index): Place) -> Result<String> {
    let before = index.checked_sub(1).map_or((slice - 1, WHOLE), |index| (slice, index));
    let body = fetch(recorder, node, before, Style::SHORT).await?;
    let page: Page = serde_json::from_slice(&body)?;
    Ok(page.events.first().context("the page is empty")?.get().into())
}

/// Nothing is ever deleted in a run, so a node may refuse a cursor only for the moment.
async fn fetch(recorder: &Recorder, node: usize, cursor: Place, style: Style) -> Result<Bytes> {
    let after = match cursor {
        (slice, WHOLE) => slice.to_string(),
        (slice, index) => format!("{slice}.{index}"),
    };
    let path = format!("/v1/alerts?after={after}&warnings=true&wait=2&limit={}", style.limit);
    let request = recorder.nodes.request(Method::GET, node, &path).timeout(PAGE_TIMEOUT);
    let answer = request.header(header::ACCEPT_ENCODING, style.coding).send().await?;
    let [is_packed, says_when] = [header::CONTENT_ENCODING, header::RETRY_AFTER]
        .map(|name| answer.headers().contains_key(name));
    let (code, body) = (answer.status().as_u16(), answer.bytes().await?);
    let describe = |what: &str| format!("{}{path}: {code} {what:.300}", recorder.nodes.url(node));
    if code != 200 {
        let text = describe(&String::from_utf8_lossy(&body));
        if !matches!((code, says_when), (408, _) | (429 | 503, true)) {
            recorder.findings.add(Promise::Retryable, || text.clone());
        }
        bail!(text);
    }
    if !is_packed {
        return Ok(body);
    }
    recorder.figures.lock().pages_packed += 1;
    let unpacked = zstd::decode_all(&body[..]).inspect_err(|error| {
        recorder.findings.add(Promise::Once, || describe(&error.to_string()));
    });
    Ok(unpacked?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn breaks(events: &[(Slice, u32, &str)]) -> bool {
        let event = |(slice, index, id): &(Slice, u32, &str)| serde_json::json!({"slice": slice, "index": index, "id": id, "type": "group.started"});
        let events: Vec<_> = events.iter().map(event).collect();
        let page = serde_json::json!({"events": events, "next": "9", "published": 9}).to_string();
        let findings = Findings::default();
        Feed::before(1).take(page.as_bytes(), "", &findings).unwrap();
        findings.promises() == [Promise::Once]
    }

    #[test]
    fn repeats_and_gaps_are_caught() {
        assert!(!breaks(&[(1, 0, "a"), (1, 1, "b"), (4, 0, "c")]));
        assert!(breaks(&[(1, 0, "a"), (1, 0, "b")]));
        assert!(breaks(&[(1, 0, "a"), (1, 2, "b")]));
        assert!(breaks(&[(1, 0, "a"), (2, 0, "a")]));
        assert!(breaks(&[(0, 0, "a")]));
    }
}
