//! One reader's way through the feed: its cursor and filter over the shared slices.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::time::rfc3339;
use convoy_core::{EventType, Settings, Slice};
use convoy_service::wire::{Cursor, Progress, WAY_ON};
use convoy_service::{Result, ServiceError};

use super::body::Run;
use super::rendered::{Framing, Name, Rendered, Role};
use super::selection::Selection;
use super::source::{Fetch, Form, Page, Source};
use crate::{Stopping, Tenant};

pub struct Filter {
    /// What the source has not left out already.
    pub selection: Selection,
    /// Without either of these, a slice ends before its warnings.
    pub warnings: bool,
    pub triage: bool,
    /// A reader that is told of no end holds nothing, and would take restated starts for news.
    pub resets: bool,
    pub vehicle: Option<Name>,
}

impl Filter {
    pub fn is_none(&self) -> bool {
        self.selection == Selection::ALL
            && self.vehicle.is_none()
            && (self.warnings || !self.triage)
    }

    fn passes(&self, slice: &Rendered, at: usize) -> bool {
        let class = &slice.classes[at];
        (self.warnings || class.event_type != Some(EventType::GroupForming))
            && self.selection.has(slice.indexes[at] as usize, class.event_type, class.kind)
            && (self.resets || class.role == Role::News)
            && (class.role == Role::Reset
                || self.vehicle.is_none_or(|vehicle| class.vehicles.contains(&vehicle)))
    }
}

pub struct Reader {
    pub source: Arc<Source>,
    pub tenant: Option<Tenant>,
    pub settings: Settings,
    pub framing: Framing,
    /// What the source renders.
    pub selection: Selection,
    pub filter: Filter,
    /// The most events in one step.
    pub limit: usize,
    /// `None` is before the oldest slice retained.
    pub cursor: Option<Cursor>,
    /// A slice that the cluster has published, which this node's own feed may still lack.
    pub known_published: Option<Slice>,
    /// What is left of the last step.
    pub unsent: VecDeque<Span>,
    pub stopping: Stopping,
    pub _place: crate::Share,
}

/// A stretch of one slice's bytes.
pub struct Span {
    slice: Slice,
    first_index: u32,
    rendered: Option<Arc<Rendered>>,
    bytes: Range<usize>,
    /// How many of them pass the filter.
    length: usize,
}

/// What a reader may see of a slice.
fn share(slice: &Arc<Rendered>, tenant: Option<&Tenant>) -> Option<Arc<Rendered>> {
    tenant.map_or(Some(slice), |it| slice.share(it)).cloned()
}

impl Reader {
    /// Moves on, waiting up to `wait` for a slice, with or without events, if there is none yet.
    pub async fn step(&mut self, wait: Duration) -> Result<Progress> {
        let page = tokio::select! {
            page = self.next_page(wait) => page?,
            () = self.stopping.wait() => {
                return Err(ServiceError::Unavailable("this node is stopping".into()));
            }
        };
        self.require_same_numbering(&page)?;
        let mut room = self.limit;
        let stop = page
            .slices
            .iter()
            .find_map(|slice| self.take(&share(slice, self.tenant.as_ref())?, &mut room));
        // Another node may have taken the reader further than this one has come.
        let ahead = self.cursor.filter(|cursor| cursor.through() >= page.through);
        let next = stop.or(ahead).unwrap_or(Cursor::after_slice(page.through));
        let before = self.cursor.replace(next);
        let lost_from = before.and_then(|it| page.losses.unmended_from(it.through(), next.slice));
        let published = self.known_published.unwrap_or(page.published).max(page.published);
        let published_slice_end = rfc3339(self.settings.end_of(published));
        let groups_restarted = page.losses.restart_by(next.through());
        let group_restarts = page.losses.restarts;
        Ok(Progress {
            next,
            published,
            published_slice_end,
            groups_restarted,
            group_restarts,
            lost_from,
        })
    }

    /// A cursor within a slice says nothing of what has been read, once that slice is numbered anew.
    fn require_same_numbering(&self, page: &Page) -> Result<()> {
        let Some(Cursor { slice, index: Some(index) }) = self.cursor else { return Ok(()) };
        let found = page.slices.first().filter(|it| it.slice == slice);
        if self.is_in_remains() || found.is_none_or(|it| it.first_index <= index) {
            return Ok(());
        }
        Err(ServiceError::Rejected(format!(
            "this cursor is void, since its slice has lost events{WAY_ON}{}",
            slice - 1
        )))
    }

    fn is_in_remains(&self) -> bool {
        self.cursor.is_some_and(Cursor::is_in_remains)
    }

    fn form(&self, is_remains: bool) -> Form {
        Form { framing: self.framing, selection: self.selection, is_remains }
    }

    async fn next_page(&self, wait: Duration) -> Result<Page> {
        let after = self.cursor.map(Cursor::through);
        let form = self.form(self.is_in_remains());
        let fetch = |waits| self.source.page(Fetch { after, form, waits });
        let news = async {
            loop {
                let page = fetch(true).await?;
                if after.is_none_or(|after| page.through > after) {
                    return Ok(page);
                }
                // The service came back empty-handed; do not spin if it did so at once.
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        if !wait.is_zero()
            && let Ok(page) = tokio::time::timeout(wait, news).await
        {
            return page;
        }
        fetch(false).await
    }

    /// Adds a slice's unread events that pass the filter. If room runs out, says where.
    fn take(&mut self, slice: &Arc<Rendered>, room: &mut usize) -> Option<Cursor> {
        let read = self.cursor.filter(|cursor| cursor.slice == slice.slice).and_then(|it| it.index);
        let count = if self.filter.warnings || self.filter.triage || slice.has_reset() {
            slice.classes.len()
        } else {
            slice.warnings_from
        };
        let unread =
            read.map_or(0, |index| slice.indexes.partition_point(|&it| it <= index))..count;
        let passing = unread.filter(|&index| self.filter.passes(slice, index));
        let (mut events, mut length) = (None, 0);
        for index in passing.take(*room) {
            events.get_or_insert(index..index).end = index + 1;
            length += slice.offsets[index + 1] - slice.offsets[index];
            *room -= 1;
        }
        let Range { start, end } = events?;
        let comma = usize::from(self.framing == Framing::Array && self.unsent.is_empty());
        self.unsent.push_back(Span {
            slice: slice.slice,
            first_index: slice.first_index,
            rendered: Some(slice.clone()),
            bytes: slice.offsets[start] + comma..slice.offsets[end],
            length: length - comma,
        });
        // A cursor without an index would be refused again at the next lost slice.
        let index = (end < count || self.is_in_remains()).then_some(slice.indexes[end - 1]);
        (*room == 0).then_some(Cursor { slice: slice.slice, index })
    }

    /// The bytes of the last step's events, before any is sent.
    pub fn length(&self) -> usize {
        self.unsent.iter().map(|span| span.length).sum()
    }

    /// The next bytes of the last step's events.
    pub async fn next_run(&mut self) -> Result<Option<Run>> {
        let form = self.form(false);
        let Some(span) = self.unsent.front_mut() else { return Ok(None) };
        let rendered = match &mut span.rendered {
            Some(rendered) => rendered,
            none => {
                let is_remains = span.first_index == Cursor::REMAINS_INDEX;
                let slice = self.source.slice(span.slice, Form { is_remains, ..form }).await?;
                if slice.first_index != span.first_index {
                    return Err(ServiceError::Unavailable("the slice has just lost events".into()));
                }
                none.insert(share(&slice, self.tenant.as_ref()).expect("it renders as before"))
            }
        };
        // The warnings lie between a slice's other events and its reset.
        let run = if self.filter.is_none() && !rendered.has_reset() {
            rendered.take(&mut span.bytes)
        } else {
            rendered.take_passing(&mut span.bytes, |at| self.filter.passes(rendered, at))
        };
        if span.bytes.is_empty() {
            self.unsent.pop_front();
        }
        Ok(Some(run))
    }

    /// A slice always renders to the same bytes, so it can be fetched again in mid-event.
    pub fn let_go(&mut self) {
        self.unsent.iter_mut().for_each(|span| span.rendered = None);
    }
}
