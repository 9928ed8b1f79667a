//! `GET /console/map`: the traffic and the incidents in view, in a bounded answer.
//!
//! Wide views are cut from one sample of the whole fleet, which all consoles share for a slice.
//! Only a view that holds too little of that sample asks the shards.

use std::sync::Arc;

use axum::Json;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, List, Params, Tenant, scope};
use convoy_core::{Millis, Point, Slice, Vehicle};
use convoy_service::{Area, Partial, Service, Sighting};
use serde::{Deserialize, Serialize};

use crate::board::Board;
use crate::board::query::Mark;
use crate::tags::Tag;
use crate::{Shared, incidents};
use convoy_triage::IncidentKind;

pub const WORLD: Area = Area {
    south_west: Point { lat_e7: -900_000_000, lon_e7: -1_800_000_000 },
    north_east: Point { lat_e7: 900_000_000, lon_e7: 1_800_000_000 },
};
const OVERVIEW_VEHICLES: usize = 40_000;
/// The most vehicles in an answer, and the fewest of the overview's that will do for one.
const DOTS_MAX: usize = 12_000;
const DOTS_MIN: usize = 5_000;
/// Up to this many vehicles are named.
const NAMED_MAX: usize = 600;
const MARKS_MAX: usize = 600;
/// A dot's place is in this many parts of the view's width and height.
const GRID: f64 = 4096.0;

type Sample = Arc<Partial<Sighting>>;

/// A sample is renewed after each slice, and by the clock while slices are stalled.
struct Kept {
    sample: Sample,
    published: Slice,
    until_ms: Millis,
}

#[derive(Default)]
pub struct Overview(tokio::sync::Mutex<Option<Kept>>);

impl Overview {
    async fn get(&self, service: &dyn Service, published: Slice) -> convoy_service::Result<Sample> {
        let mut kept = self.0.lock().await;
        let is_fresh = |it: &&Kept| it.published >= published && service.now_ms() < it.until_ms;
        if let Some(it) = kept.as_ref().filter(is_fresh) {
            return Ok(it.sample.clone());
        }
        let sample = Arc::new(service.sight(WORLD, OVERVIEW_VEHICLES, "").await?);
        let until_ms = service.now_ms() + service.charter()?.settings.slice_ms;
        Ok(kept.insert(Kept { sample, published, until_ms }).sample.clone())
    }
}

/// A tenant's vehicles, or a sample if it has very many.
async fn tenants_fleet(service: &dyn Service, tenant: &Tenant) -> convoy_service::Result<Sample> {
    let mut fleet = service.sight(WORLD, OVERVIEW_VEHICLES, &tenant.prefix()).await?;
    fleet.found.vehicles = tenant.rows(fleet.found.vehicles);
    Ok(Arc::new(fleet))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MapQuery {
    /// West, south, east and north, in degrees. By default, around the fleet.
    view: Option<List<String>>,
    kind: Option<List<IncidentKind>>,
    zone: Option<String>,
    vehicle: Option<String>,
    tag: Option<Tag>,
}

/// West, south, east and north. Across the antimeridian, east is past 180.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
struct View([f64; 4]);

impl View {
    fn parse(numbers: &[String]) -> Option<Self> {
        let numbers: Vec<f64> = numbers.iter().map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let [west, south, east, north] = numbers.try_into().ok()?;
        let is_fit = (-180.0..=180.0).contains(&west)
            && (west < east && east <= west + 360.0)
            && (-90.0 <= south && south < north && north <= 90.0);
        is_fit.then_some(Self([west, south, east, north]))
    }

    /// Holds all but the stragglers, so that one wild fix does not zoom the map out.
    fn around(sample: &Sighting) -> Self {
        let range = |of: fn(Point) -> f64| {
            let mut all: Vec<f64> = sample.vehicles.iter().map(|(_, fix)| of(fix.point)).collect();
            all.sort_unstable_by(f64::total_cmp);
            let spare = all.len() / 200;
            Some((all.get(spare)? - 0.005, all[all.len() - 1 - spare] + 0.005))
        };
        match range(Point::lon).zip(range(Point::lat)) {
            Some(((west, east), (south, north))) => Self([west, south, east, north]),
            None => Self([-180.0, -60.0, 180.0, 75.0]),
        }
    }

    /// How far across and up the view a point is, from 0 to 1, if it is inside.
    fn place(self, point: Point) -> Option<[f64; 2]> {
        let Self([west, south, east, north]) = self;
        let lon = if point.lon() < west { point.lon() + 360.0 } else { point.lon() };
        let shares = [(lon - west) / (east - west), (point.lat() - south) / (north - south)];
        shares.iter().all(|share| (0.0..=1.0).contains(share)).then_some(shares)
    }

    fn area(self) -> Area {
        let Self([west, south, east, north]) = self;
        let (west, east) = match east {
            _ if east - west >= 360.0 => (-180.0, 180.0),
            ..=180.0 => (west, east),
            _ => (west, east - 360.0),
        };
        Area {
            south_west: Point::from_degrees(south, west),
            north_east: Point::from_degrees(north, east),
        }
    }
}

#[derive(Serialize)]
struct Traffic {
    view: View,
    /// About how many vehicles are in view.
    total: u64,
    /// An even sample of them: across, up, across, up and so on, in 4096ths of the view.
    dots: Vec<u16>,
    /// If they are few: each dot's vehicle, and when it reported.
    named: Vec<(Vehicle, Millis)>,
    /// The share of the fleet that is left out, since its shards have no leader.
    missing_share: f64,
}

impl Traffic {
    fn of(partial: &Partial<Sighting>, view: View) -> Self {
        let (sample, missing_share) = (&partial.found, partial.missing_share);
        let placed = sample.vehicles.iter().filter_map(|it| Some((it, view.place(it.1.point)?)));
        let placed: Vec<_> = placed.collect();
        let total = sample.total * placed.len() as u64 / sample.vehicles.len().max(1) as u64;
        let named = placed.iter().filter(|_| placed.len() <= NAMED_MAX);
        let named = named.map(|((vehicle, fix), _)| (vehicle.clone(), fix.time_ms)).collect();
        // Vehicles come by shard, which is by hash, so the first ones are an even sample too.
        let shares = placed.iter().take(DOTS_MAX).flat_map(|(_, shares)| *shares);
        let dots = shares.map(|share| (share * GRID).round() as u16).collect();
        Self { view, total, dots, named, missing_share }
    }
}

#[derive(Serialize)]
struct Answer {
    #[serde(flatten)]
    traffic: Traffic,
    marks: Vec<Mark>,
}

pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Params(query): Params<MapQuery>,
) -> Result<Response, ApiError> {
    let unfit = || ApiError::bad_request("view is west,south,east,north, in degrees");
    let asked = query.view.map(|list| View::parse(&list.0).ok_or_else(unfit)).transpose()?;
    let service = &*dispatch.service;
    let published = dispatch.board.read(|board| board.published).await?;
    let viewer = dispatch.viewer(caller.tenant).await?;
    let overview = match &viewer {
        Some(viewer) => tenants_fleet(service, &viewer.tenant).await?,
        None => dispatch.overview.get(service, published).await?,
    };
    let is_sample = viewer.is_none() && overview.found.total > overview.found.vehicles.len() as u64;
    let cut =
        move || Traffic::of(&overview, asked.unwrap_or_else(|| View::around(&overview.found)));
    let mut traffic = dispatch.lane.run(cut).await;
    let view = traffic.view;
    if is_sample && traffic.dots.len() / 2 < DOTS_MIN {
        let closer = service.sight(view.area(), DOTS_MIN, "").await?;
        traffic = dispatch.lane.run(move || Traffic::of(&closer, view)).await;
    }
    let filter = incidents::filter(query.kind, query.zone, query.vehicle, query.tag);
    incidents::learn_zone(&dispatch, &filter).await?;
    let in_view = move |point| view.place(point).is_some();
    let mark = move |board: &Board| board.marks(&filter, in_view, MARKS_MAX);
    let marks = dispatch.board.read(move |board| board.seen_by(viewer.as_ref(), mark)).await??;
    Ok(dispatch.lane.run(move || Json(Answer { traffic, marks }).into_response()).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Option<View> {
        View::parse(&text.split(',').map(String::from).collect::<Vec<_>>())
    }

    #[test]
    fn a_view_may_cross_the_antimeridian() {
        let view = parse("170,-10,190,10").unwrap();
        assert_eq!(view.place(Point::from_degrees(5.0, -175.0)), Some([0.75, 0.75]));
        assert_eq!(view.place(Point::from_degrees(5.0, 160.0)), None);
        assert_eq!(view.area().north_east, Point::from_degrees(10.0, -170.0));
    }

    #[test]
    fn empty_and_malformed_views_are_refused() {
        for bad in ["1,2,3", "1,2,1,3", "1,2,3,NaN", "0,0,400,1", "a,0,1,1"] {
            assert_eq!(parse(bad), None, "{bad}");
        }
    }
}
