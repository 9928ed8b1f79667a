//! `GET /v1/groups`.
//!
//! A page's cursor names its slice, so the pages of one listing agree however many slices are
//! published meanwhile and whichever nodes answer.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::ops::Bound;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use convoy_core::time::rfc3339;
use convoy_core::{Group, GroupId, Kind, Millis, Roster, Settings, Slice};
use convoy_service::wire::{Cursor, GroupsPage};
use convoy_service::{ROSTER_AGE_MS_MAX, Service};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;

use crate::extract::{List, page_limit};
use crate::limits::Lane;
use crate::pieces::{self, Evicted, Pieces};
use crate::{Allowed, Api, ApiError, ApiState, ErrorBody, Params, Time, Viewer, scope};

/// A page ends early once it lists this many vehicles. A group is never split.
const PAGE_VEHICLES_MAX: usize = 200_000;
const ROSTERS_KEPT: usize = 2;
/// Besides those, by readers that are still at them.
const ROSTERS_HELD_MAX: usize = 4;
/// Short enough to be written on an async thread.
const PIECE_BYTES: usize = 16 << 10;

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct GroupsQuery {
    /// The end of a published slice. By default, the latest.
    #[param(value_type = Option<String>, example = "2026-06-01T08:03:00Z")]
    slice_end: Option<Time>,
    /// The `next` of the page before.
    after: Option<String>,
    /// The most groups on a page.
    #[param(minimum = 1, maximum = 100_000, default = 1000)]
    limit: Option<usize>,
    /// Only groups of these kinds.
    #[param(value_type = Option<Vec<Kind>>, explode = false, min_items = 1)]
    kind: Option<List<Kind>>,
}

/// A slice and its groups.
type Dated = (Slice, Arc<Roster>);
/// With the time at which the service last gave it.
type Kept = (Arc<Dated>, Millis);

/// The rosters that are being paged through, since the service may have to rebuild an old one.
pub struct Rosters {
    kept: Mutex<(VecDeque<Kept>, Evicted<Dated>)>,
    lane: Lane,
}

impl Default for Rosters {
    fn default() -> Self {
        Self { kept: Mutex::default(), lane: Lane::new(1) }
    }
}

impl Rosters {
    async fn get(
        &self,
        service: &dyn Service,
        slice: Option<Slice>,
    ) -> Result<Arc<Dated>, ApiError> {
        let now_ms = service.now_ms();
        let is_it = |(kept, at_ms): &&Kept| {
            Some(kept.0) == slice && (now_ms - at_ms).abs() < ROSTER_AGE_MS_MAX
        };
        if let Some((kept, _)) = self.kept.lock().0.iter().find(is_it) {
            return Ok(kept.clone());
        }
        let found = service.groups(slice).await?;
        let (recent, evicted) = &mut *self.kept.lock();
        if let Some((kept, at_ms)) = recent.iter_mut().find(|(kept, _)| kept.0 == found.0) {
            *at_ms = now_ms;
            return Ok(kept.clone());
        }
        if evicted.held().len() >= ROSTERS_HELD_MAX {
            return Err(ApiError::overloaded("the groups of too many slices are being read"));
        }
        let found = Arc::new(found);
        recent.push_front((found.clone(), now_ms));
        recent.drain(recent.len().min(ROSTERS_KEPT)..).for_each(|(old, _)| evicted.push(old));
        Ok(found)
    }
}

/// List the groups of a slice
#[utoipa::path(get, path = "/v1/groups", operation_id = "groups", tag = "alerts",
    params(GroupsQuery),
    responses(
        (status = 200, description = "One page", body = GroupsPage),
        (status = 404, description = "The slice is not published, or not retained", body = ErrorBody),
    ))]
pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    api: ApiState,
    Params(query): Params<GroupsQuery>,
) -> Result<Response, ApiError> {
    let settings = api.service.charter()?.settings;
    let limit = page_limit(query.limit, 1000, 100_000)?;
    let asked = query.slice_end.map(|end| slice_ending(&settings, end)).transpose()?;
    let (paged, after) = query.after.as_deref().map(parse_after).transpose()?.unzip();
    if asked.zip(paged).is_some_and(|(asked, paged)| asked != paged) {
        return Err(ApiError::bad_request("`after` belongs to another slice than `slice_end`"));
    }
    let roster = api.groups.get(&*api.service, paged.or(asked)).await?;
    let (slice, kinds) = (roster.0, query.kind.map(|list| list.0));
    let end = rfc3339(settings.end_of(slice));
    if let Some(viewer) = api.aliases.viewer(&*api.service, caller.tenant).await? {
        let page = move || {
            let mut page = tenants_page(&viewer, &roster, kinds.as_deref(), (after, limit));
            page["slice_end"] = end.into();
            axum::Json(page).into_response()
        };
        return Ok(api.groups.lane.run(page).await);
    }
    let (counted, wanted) = (roster.clone(), kinds.clone());
    let count =
        move || counted.1.groups.values().filter(|it| is_wanted(wanted.as_deref(), it)).count();
    let total =
        if kinds.is_some() { api.groups.lane.run(count).await } else { roster.1.groups.len() };
    let listing = Listing {
        api: api.0,
        slice,
        roster: Some(roster),
        kinds,
        out: Vec::new(),
        after,
        begun: 0,
        limit,
        groups: 0,
        vehicles: 0,
        has_ended: false,
    };
    let opening = format!(r#"{{"slice":{slice},"slice_end":"{end}","total":{total},"groups":["#);
    let body = stream::iter([Ok(opening.into())]).chain(pieces::stream(listing));
    Ok(([(header::CONTENT_TYPE, "application/json")], Body::from_stream(body)).into_response())
}

fn slice_ending(settings: &Settings, Time(end_ms): Time) -> Result<Slice, ApiError> {
    let slice = settings.slice_of(end_ms) - 1;
    if settings.end_of(slice) != end_ms {
        let earlier = rfc3339(settings.end_of(slice));
        return Err(ApiError::bad_request(format!("no slice ends then; one ends at {earlier}")));
    }
    Ok(slice)
}

fn cursor(slice: Slice, id: &GroupId) -> String {
    format!("{slice}.{}.{}", id.born, hex::encode(&id.vehicle))
}

/// Reads `SLICE.BORN.HEX`. The vehicle is in hex so that the cursor needs no escaping in a URL.
fn parse_after(text: &str) -> Result<(Slice, GroupId), ApiError> {
    let parsed = || {
        let (slice, id) = text.split_once('.')?;
        let (born, vehicle) = id.split_once('.')?;
        let vehicle = String::from_utf8(hex::decode(vehicle).ok()?).ok()?.into();
        Some((slice.parse::<Cursor>().ok()?.slice, GroupId { born: born.parse().ok()?, vehicle }))
    };
    parsed().ok_or_else(|| ApiError::bad_request("`after` must be the `next` of an earlier page"))
}

fn is_wanted(kinds: Option<&[Kind]>, group: &Group) -> bool {
    kinds.is_none_or(|kinds| kinds.contains(&group.kind))
}

/// The groups that hold a tenant's vehicles, each with the count of its other members.
fn tenants_page(
    viewer: &Viewer,
    (slice, roster): &Dated,
    kinds: Option<&[Kind]>,
    (after, limit): (Option<GroupId>, usize),
) -> serde_json::Value {
    let wanted = roster.groups.iter().filter(|(_, group)| is_wanted(kinds, group));
    let own = BTreeMap::from_iter(wanted.filter_map(|(id, group)| {
        let vehicles = viewer.tenant.among(&group.vehicles);
        (!vehicles.is_empty()).then(|| (viewer.alias(id), (group, vehicles)))
    }));
    let mut rest = own.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
    let page = Vec::from_iter(rest.by_ref().take(limit));
    let next = rest.next().and(page.last()).map(|(id, _)| cursor(*slice, id));
    let groups = page.into_iter().map(|(id, (group, vehicles))| {
        json!({
            "id": id.to_string(), "kind": group.kind, "vehicles": vehicles,
            "strangers": group.vehicles.len() - vehicles.len(),
            "lat": group.place.lat(), "lon": group.place.lon(),
        })
    });
    json!({"slice": slice, "total": own.len(), "groups": Vec::from_iter(groups), "next": next})
}

/// Writes a [`GroupsPage`] straight from the roster.
struct Listing {
    api: Arc<Api>,
    slice: Slice,
    roster: Option<Arc<Dated>>,
    kinds: Option<Vec<Kind>>,
    /// What has been written, and not yet sent.
    out: Vec<u8>,
    /// The last group that is wholly written, on this page or the one before.
    after: Option<GroupId>,
    /// How many of the next group's vehicles are written.
    begun: usize,
    limit: usize,
    groups: usize,
    vehicles: usize,
    has_ended: bool,
}

impl Listing {
    /// Fills a piece, or ends the page.
    fn write(&mut self, roster: &Roster) -> io::Result<()> {
        let start = self.after.clone().map_or(Bound::Unbounded, Bound::Excluded);
        let mut next = None;
        for (id, group) in roster.groups.range((start, Bound::Unbounded)) {
            if !is_wanted(self.kinds.as_deref(), group) {
                continue;
            }
            if self.groups == self.limit || self.vehicles >= PAGE_VEHICLES_MAX {
                next = self.after.as_ref();
                break;
            }
            if self.out.len() >= PIECE_BYTES || !self.write_group(id, group)? {
                return Ok(());
            }
            (self.after, self.begun) = (Some(id.clone()), 0);
            self.groups += 1;
            self.vehicles += group.vehicles.len();
        }
        let next = next.map(|id| cursor(self.slice, id));
        self.has_ended = true;
        write!(self.out, r#"],"next":{}}}"#, json!(next))
    }

    /// Returns whether the piece had room for the rest of it.
    fn write_group(&mut self, id: &GroupId, group: &Group) -> io::Result<bool> {
        let comma = |count: usize| if count == 0 { "" } else { "," };
        if self.begun == 0 {
            let (comma, id, kind) = (comma(self.groups), json!(id.to_string()), json!(group.kind));
            write!(self.out, r#"{comma}{{"id":{id},"kind":{kind},"vehicles":["#)?;
        }
        for vehicle in &group.vehicles[self.begun..] {
            self.out.extend(comma(self.begun).bytes());
            serde_json::to_writer(&mut self.out, vehicle)?;
            self.begun += 1;
            if self.out.len() >= PIECE_BYTES {
                return Ok(false);
            }
        }
        let (lat, lon) = (json!(group.place.lat()), json!(group.place.lon()));
        write!(self.out, r#"],"lat":{lat},"lon":{lon}}}"#).map(|()| true)
    }
}

impl Pieces for Listing {
    type Piece = Bytes;

    async fn next(&mut self) -> Result<Option<Bytes>, ApiError> {
        if self.has_ended {
            return Ok(None);
        }
        let roster = match self.roster.take() {
            Some(roster) => roster,
            None => self.api.groups.get(&*self.api.service, Some(self.slice)).await?,
        };
        self.write(&roster.1).expect("a Vec takes every write");
        self.roster = Some(roster);
        let piece = Bytes::copy_from_slice(&self.out);
        self.out.clear();
        Ok(Some(piece))
    }

    fn let_go(&mut self) {
        (self.roster, self.out) = (None, Vec::new());
    }
}
