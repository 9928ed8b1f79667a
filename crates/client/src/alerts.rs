//! Reading the alert feed.
//!
//! A reader that waits on one node cannot tell a quiet feed from a node that is paused or cut off.
//! A cursor means the same everywhere, so the client waits on several nodes at once and reads the
//! first answer. At a lone URL it waits briefly, and asks again when the answer is overdue.

use std::io::{self, Write};
use std::time::Duration;

use convoy_service::wire::{Cursor, Progress};
use reqwest::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use reqwest::{RequestBuilder, Response};
use tokio::time::timeout;

use crate::choice::{Manner, RACERS_MAX, SILENCE};
use crate::connect::READ_SILENCE;
use crate::{Client, ClientError};

const PATH: &str = "/v1/alerts";
/// What comes before a page's events, and after them.
const OPENING: &str = r#"{"events":["#;
const CLOSING: &str = r#"],"next":"#;
const PAGE_EVENTS: &str = "100000";
/// For a page to be made, beyond any wait, and for each piece of it. It may have any length.
const PAGE_TIME_MAX: Duration = Duration::from_secs(20);
/// So long a paused node behind a balancer can hold a poll before that shows.
const LONE_WAIT_MAX: Duration = Duration::from_secs(2);

/// Where a reader starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Start {
    /// At the oldest slice retained.
    #[default]
    Oldest,
    /// After the latest slice published.
    Now,
    After(Cursor),
}

/// A reader's place in the feed, and its filters.
#[derive(Clone, Debug, Default)]
pub struct AlertQuery {
    pub start: Start,
    /// Only these types, such as `group.started`, unless empty.
    pub types: Vec<String>,
    /// Of the group events, only these kinds, such as `convoy`, unless empty.
    pub kinds: Vec<String>,
    /// Also the early warnings, `group.forming`.
    pub warnings: bool,
    /// Also the events of triage.
    pub triage: bool,
    /// Only events that list this vehicle.
    pub vehicle: Option<String>,
    /// Only one share of each slice, as `I/N`.
    pub part: Option<String>,
}

#[derive(Debug)]
pub struct AlertPage {
    body: String,
    /// Where the comma or bracket before each event is, and the bracket after the last.
    breaks: Vec<usize>,
    pub next: Cursor,
    /// The latest slice published.
    pub published: convoy_core::Slice,
    pub published_slice_end: String,
    /// As [`Progress::groups_restarted`].
    pub groups_restarted: Option<convoy_core::Slice>,
    /// As [`Progress::group_restarts`].
    pub group_restarts: Vec<convoy_core::Slice>,
    /// As [`Progress::lost_from`].
    pub lost_from: Option<convoy_core::Slice>,
}

impl AlertPage {
    /// Finds the events without parsing them, which their reader will do. A quote in text is always
    /// escaped, so only the start of an event can look like one.
    pub fn split(body: Vec<u8>) -> Option<Self> {
        const EVENT: &str = r#"{"slice_end":"#;
        let body = String::from_utf8(body).ok().filter(|body| body.starts_with(OPENING))?;
        let end = body.rfind(CLOSING)?;
        let Progress {
            next,
            published,
            published_slice_end,
            groups_restarted,
            group_restarts,
            lost_from,
        } = serde_json::from_str(&format!("{{{}", &body[end + "],".len()..])).ok()?;
        let starts = memchr::memmem::find_iter(&body.as_bytes()[..end], EVENT);
        let mut breaks: Vec<_> = starts.map(|start| start - 1).collect();
        let is_sound = breaks.first().map_or(end, |bracket| bracket + 1) == OPENING.len()
            && breaks.iter().skip(1).all(|&comma| body.as_bytes()[comma] == b',');
        breaks.push(end);
        is_sound.then_some(Self {
            body,
            breaks,
            next,
            published,
            published_slice_end,
            groups_restarted,
            group_restarts,
            lost_from,
        })
    }

    /// Gives up if no bytes come for `stall_max`.
    async fn read(
        url: &str,
        mut response: Response,
        stall_max: Duration,
    ) -> Result<Self, ClientError> {
        let unexpected = |cause: String| ClientError::Unexpected { url: url.into(), cause };
        let unreadable = |error: io::Error| unexpected(error.to_string());
        let is_packed = response.headers().contains_key(CONTENT_ENCODING);
        let mut decoder = zstd::stream::write::Decoder::new(Vec::new()).map_err(unreadable)?;
        loop {
            let chunk = timeout(stall_max, response.chunk()).await;
            let chunk =
                chunk.map_err(|_| ClientError::unanswered(url, "the page stopped coming"))?;
            match chunk.map_err(|error| ClientError::transport(url, error))? {
                Some(chunk) if is_packed => decoder.write_all(&chunk).map_err(unreadable)?,
                Some(chunk) => decoder.get_mut().extend_from_slice(&chunk),
                None => break,
            }
        }
        decoder.flush().map_err(unreadable)?;
        let body = decoder.into_inner();
        let has_end = body.trim_ascii_end().ends_with(b"}")
            && memchr::memmem::rfind(&body, CLOSING.as_bytes()).is_some();
        if !has_end && body.iter().zip(OPENING.as_bytes()).all(|(a, b)| a == b) {
            return Err(ClientError::cut_short(url));
        }
        Self::split(body).ok_or_else(|| unexpected("it is not a page of alerts".into()))
    }

    /// Each event's JSON, as the node wrote it.
    pub fn events(&self) -> impl DoubleEndedIterator<Item = &str> + ExactSizeIterator {
        self.breaks.windows(2).map(|around| &self.body[around[0] + 1..around[1]])
    }

    /// Appends the events in the bytes that `convoy scan` prints.
    pub fn write_lines(&self, out: &mut Vec<u8>) {
        for event in self.events() {
            out.extend_from_slice(event.as_bytes());
            out.push(b'\n');
        }
    }
}

impl AlertQuery {
    pub fn after_slice(slice: convoy_core::Slice) -> Self {
        Self { start: Start::After(Cursor::after_slice(slice)), ..Self::default() }
    }

    fn apply(&self, request: RequestBuilder, wait: Duration) -> RequestBuilder {
        let after = match self.start {
            Start::Oldest => String::new(),
            Start::Now => "now".into(),
            Start::After(cursor) => cursor.to_string(),
        };
        let mut pairs = vec![
            ("after", after),
            ("wait", wait.as_secs_f64().to_string()),
            ("limit", PAGE_EVENTS.into()),
            ("type", self.types.join(",")),
            ("kind", self.kinds.join(",")),
        ];
        pairs.extend(self.warnings.then(|| ("warnings", "true".into())));
        pairs.extend(self.triage.then(|| ("triage", "true".into())));
        pairs.retain(|(_, value)| !value.is_empty());
        pairs.extend(self.vehicle.clone().map(|id| ("vehicle", id)));
        pairs.extend(self.part.clone().map(|part| ("part", part)));
        request.query(&pairs).header(ACCEPT_ENCODING, "zstd")
    }
}

impl Client {
    /// Reads the next page and moves `query` past it. If there is no new slice yet, it waits up to
    /// `wait` for one: at most 60 s, or 2 s at a lone URL. Calling it in a loop gives every event once, in order.
    pub async fn alerts(
        &self,
        query: &mut AlertQuery,
        wait: Duration,
    ) -> Result<AlertPage, ClientError> {
        let page = self.page(query, wait).await?;
        query.start = Start::After(page.next);
        Ok(page)
    }

    /// The latest slice published: at least any that any node had shown before the call.
    pub async fn published(&self) -> Result<convoy_core::Slice, ClientError> {
        let query = AlertQuery { start: Start::Now, ..AlertQuery::default() };
        Ok(self.page(&query, Duration::ZERO).await?.next.through())
    }

    async fn page(&self, query: &AlertQuery, wait: Duration) -> Result<AlertPage, ClientError> {
        let wait = if self.node_count() == 1 { wait.min(LONE_WAIT_MAX) } else { wait };
        // `now` moves on while a node is waited for.
        let is_urgent = !wait.is_zero() || query.start == Start::Now;
        let at_once = if is_urgent { RACERS_MAX } else { 1 };
        let manner = Manner::Raced { at_once, silence: SILENCE };
        if self.node_count() > 1 {
            // Only the winner's page is read. If that stalls, whole pages are raced.
            let response = self.fail_over(manner, |node| self.poll(node, query, wait)).await?;
            if let Ok(page) = AlertPage::read("", response, SILENCE).await {
                return Ok(page);
            }
            self.move_on();
        }
        self.fail_over(manner, |node| self.page_from(node, query, wait)).await
    }

    async fn page_from(
        &self,
        node: usize,
        query: &AlertQuery,
        wait: Duration,
    ) -> Result<AlertPage, ClientError> {
        AlertPage::read(self.url(node), self.poll(node, query, wait).await?, PAGE_TIME_MAX).await
    }

    async fn poll(
        &self,
        node: usize,
        query: &AlertQuery,
        wait: Duration,
    ) -> Result<Response, ClientError> {
        let build = |request, wait| query.apply(request, wait);
        let request = self.begin_read(node, PATH, (wait, READ_SILENCE), build);
        let answer = timeout(wait + PAGE_TIME_MAX, request).await;
        answer.unwrap_or_else(|_| Err(ClientError::unanswered(self.url(node), "no answer in time")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split(events: &str) -> Option<Vec<String>> {
        let rest = r#""next":"5","published":5,"published_slice_end":"""#;
        let page = AlertPage::split(format!(r#"{{"events":[{events}],{rest}}}"#).into())?;
        Some(page.events().map(String::from).collect())
    }

    #[test]
    fn text_that_looks_like_an_event_does_not_split_one() {
        let event = r#"{"slice_end":"","id":"},{\"slice_end\":],\"next\":"}"#;
        assert_eq!(split(&[event; 2].join(",")).unwrap(), [event; 2]);
        assert_eq!(split(""), Some(Vec::new()));
        for other in [r#"{"id":1}"#, r#"{"slice_end":""}é{"slice_end":""}"#] {
            assert_eq!(split(other), None);
        }
    }
}
