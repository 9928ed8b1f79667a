//! The groups of one slice, and of every slice by folding the feed.

use std::time::Duration;

use convoy_core::time::rfc3339;
use convoy_core::{Ending, Event, Group, GroupChange, GroupEvent, GroupId, Kind, Point, Roster};
use convoy_core::{Settings, Slice, Vehicle};
use convoy_service::wire::{GroupsPage, Reset};
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;

use crate::{AlertPage, Client, ClientError};

/// A node may have to rebuild an old slice's groups, and one group may have any size. So only the
/// client's limit on silence applies.
const PAGE_TIME_MAX: Duration = Duration::MAX;

impl Client {
    /// All the groups of a published slice, or of the latest.
    pub async fn groups(
        &self,
        settings: &Settings,
        slice: Option<Slice>,
    ) -> Result<(Slice, Roster), ClientError> {
        let mut place = slice.map(|slice| ("slice_end", rfc3339(settings.end_of(slice))));
        let mut roster = Roster::default();
        loop {
            let build = |request: RequestBuilder| {
                request.query(&[("limit", 10_000)]).query(place.as_slice()).timeout(PAGE_TIME_MAX)
            };
            let page: GroupsPage = self.request_json(Method::GET, "/v1/groups", build).await?;
            for listed in page.groups {
                let id = listed.id.parse().map_err(|why| self.unexpected(why))?;
                let place = Point::from_degrees(listed.lat, listed.lon);
                roster
                    .groups
                    .insert(id, Group { kind: listed.kind, vehicles: listed.vehicles, place });
            }
            match page.next {
                Some(next) => place = Some(("after", next)),
                None => return Ok((page.slice, roster)),
            }
        }
    }

    fn unexpected(&self, cause: &str) -> ClientError {
        ClientError::Unexpected { url: self.url(0).into(), cause: cause.into() }
    }
}

/// Turns an unfiltered feed back into each slice's groups.
pub struct GroupFold {
    roster: Roster,
    /// The latest slice given out. The roster may hold part of the next one's changes.
    through: Slice,
}

impl GroupFold {
    /// Starts from the groups of `slice`, for pages that start right after it.
    pub fn new(slice: Slice, roster: Roster) -> Self {
        Self { roster, through: slice }
    }

    /// Calls `each` for every slice that the page completes and that has groups.
    pub fn push(
        &mut self,
        page: &AlertPage,
        mut each: impl FnMut(Slice, &Roster) -> std::io::Result<()>,
    ) -> std::io::Result<()> {
        let broken = |why: String| std::io::Error::new(std::io::ErrorKind::InvalidData, why);
        for json in page.events() {
            let line: Line = serde_json::from_str(json)?;
            self.complete(line.slice - 1, page.groups_restarted, &mut each)?;
            if line.r#type == Reset::TYPE {
                self.roster = Roster::default();
            }
            let event = line.into_event().map_err(|why| broken(format!("{why}: {json}")))?;
            let Some(event) = event else { continue };
            let starts = matches!(event.change, GroupChange::Started { .. });
            if starts == self.roster.groups.contains_key(&event.id) && page.lost_from.is_none() {
                return Err(broken(format!("an event does not follow from those before: {json}")));
            }
            self.roster.apply(&[Event::Group(event)]);
        }
        self.complete(page.next.through(), page.groups_restarted, &mut each)
    }

    fn complete(
        &mut self,
        through: Slice,
        restarted: Option<Slice>,
        each: &mut impl FnMut(Slice, &Roster) -> std::io::Result<()>,
    ) -> std::io::Result<()> {
        if let Some(restart) = restarted.filter(|it| (self.through + 1..=through).contains(it)) {
            self.complete(restart - 1, None, each)?;
        }
        if let Some(restart) = restarted.filter(|it| *it <= through) {
            let groups = &mut self.roster.groups;
            while let Some(ended) = groups.first_entry().filter(|it| it.key().born < restart) {
                ended.remove();
            }
        }
        if !self.roster.groups.is_empty() {
            (self.through + 1..=through).try_for_each(|slice| each(slice, &self.roster))?;
        }
        self.through = self.through.max(through);
        Ok(())
    }
}

#[derive(Deserialize)]
struct Line {
    slice: Slice,
    r#type: String,
    id: String,
    #[serde(default)]
    lat: f64,
    #[serde(default)]
    lon: f64,
    kind: Option<Kind>,
    was: Option<Kind>,
    size: Option<u32>,
    into: Option<String>,
    reason: Option<String>,
    #[serde(default)]
    from: Vec<String>,
    #[serde(default)]
    suspect: bool,
    #[serde(default)]
    vehicles: Vec<Vehicle>,
    #[serde(default)]
    joined: Vec<Vehicle>,
    #[serde(default)]
    left: Vec<Vehicle>,
}

impl Line {
    /// `None` if it is not about a group.
    fn into_event(self) -> Result<Option<GroupEvent>, &'static str> {
        const LACKS: &str = "an event lacks a field";
        let change = match self.r#type.as_str() {
            "group.started" => {
                let from: Result<Vec<GroupId>, _> = self.from.iter().map(|id| id.parse()).collect();
                GroupChange::Started { vehicles: self.vehicles, from: from?, suspect: self.suspect }
            }
            "group.changed" => {
                let was = self.was.ok_or(LACKS)?;
                GroupChange::Changed { joined: self.joined, left: self.left, was }
            }
            "group.ended" => GroupChange::Ended(match self.into {
                Some(heir) => Ending::Merged(heir.parse()?),
                None if self.reason.as_deref() == Some("silent") => Ending::Silent,
                None => Ending::Dispersed,
            }),
            _ => return Ok(None),
        };
        let (kind, size) = self.kind.zip(self.size).ok_or(LACKS)?;
        let place = Point::from_degrees(self.lat, self.lon);
        Ok(Some(GroupEvent { id: self.id.parse()?, kind, size, place, change }))
    }
}
