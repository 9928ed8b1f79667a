//! One reader's way through the feed: its cursor and filter over the shared slices.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::time::rfc3339;
use convoy_core::{EventType, Kind, Settings};
use convoy_service::wire::{Cursor, Progress};
use convoy_service::{Result, ServiceError};

use super::body::Run;
use super::rendered::{Class, Framing, Rendered};
use super::source::{Fetch, Page, Source};
use crate::Stopping;

pub struct Filter {
    pub types: Option<Vec<EventType>>,
    /// Route and pace events have no kind, and pass.
    pub kinds: Option<Vec<Kind>>,
}

impl Filter {
    pub fn is_none(&self) -> bool {
        self.types.is_none() && self.kinds.is_none()
    }

    fn passes(&self, class: Class) -> bool {
        self.types.as_ref().is_none_or(|types| types.contains(&class.event_type))
            && self.kinds.as_ref().zip(class.kind).is_none_or(|(kinds, kind)| kinds.contains(&kind))
    }
}

pub struct Reader {
    pub source: Arc<Source>,
    pub settings: Settings,
    pub framing: Framing,
    pub filter: Filter,
    /// The most events in one step.
    pub limit: usize,
    /// `None` is before the oldest slice retained.
    pub cursor: Option<Cursor>,
    pub stopping: Stopping,
    pub _place: crate::Share,
}

pub struct Step {
    /// Runs of framed events.
    pub runs: Vec<Run>,
    pub progress: Progress,
}

impl Reader {
    /// Moves on, waiting up to `wait` for a slice, with or without events, if there is none yet.
    pub async fn step(&mut self, wait: Duration) -> Result<Step> {
        let page = tokio::select! {
            page = self.next_page(wait) => page?,
            () = self.stopping.wait() => {
                return Err(ServiceError::Unavailable("this node is stopping".into()));
            }
        };
        let (mut runs, mut room) = (Vec::new(), self.limit);
        let stop = page.slices.iter().find_map(|slice| self.take(slice, &mut room, &mut runs));
        // Another node may have taken the reader further than this one has come.
        let ahead = self.cursor.filter(|cursor| cursor.through() >= page.through);
        let next = stop.or(ahead).unwrap_or(Cursor::after_slice(page.through));
        self.cursor = Some(next);
        let published_slice_end = rfc3339(self.settings.end_of(page.published));
        Ok(Step {
            runs,
            progress: Progress { next, published: page.published, published_slice_end },
        })
    }

    async fn next_page(&self, wait: Duration) -> Result<Page> {
        let after = self.cursor.map(Cursor::through);
        let fetch = |waits| self.source.page(Fetch { after, framing: self.framing, waits });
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
    fn take(&self, slice: &Rendered, room: &mut usize, runs: &mut Vec<Run>) -> Option<Cursor> {
        let read = self.cursor.filter(|cursor| cursor.slice == slice.slice).and_then(|it| it.index);
        let mut start = read.map_or(0, |index| index as usize + 1);
        while start < slice.classes.len() {
            let rest = &slice.classes[start..];
            start += rest.iter().position(|&class| self.filter.passes(class))?;
            let rest = slice.classes[start..].iter().take(*room);
            let end = start + rest.take_while(|&&class| self.filter.passes(class)).count();
            slice.add_runs(start..end, runs);
            *room -= end - start;
            if *room == 0 {
                let index = (end < slice.classes.len()).then_some(end as u32 - 1);
                return Some(Cursor { slice: slice.slice, index });
            }
            start = end;
        }
        None
    }
}
