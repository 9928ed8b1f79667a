//! What route scoring is told, beside the fixes: declared destinations, past trips and guarded vehicles.

use serde::{Deserialize, Serialize};

use crate::{Fix, Millis, Point, Slice, Vehicle, check_vehicle};

pub const PAST_TRIP_POINTS_MAX: usize = 4_096;
/// Up to this size, a fleet records whatever may teach the route model anything.
pub const ROUTES_SMALL_FLEET: u64 = 1 << 17;
/// A destination that is not reached in this long lapses, and so does the word that a vehicle is guarded.
pub const ROUTE_INPUT_LAPSES_MS: Millis = 24 * 3_600_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouteInput {
    /// Where a vehicle is going. `None` withdraws what was declared.
    Destination { vehicle: Vehicle, to: Option<Point> },
    /// A trip to learn from, in time order.
    PastTrip(Vec<(Millis, Point)>),
    /// The service's word on a tenant's vehicle. It replaces or withdraws any destination, and a plain
    /// one that comes later waits until it has ended.
    FirmDestination { vehicle: Vehicle, to: Option<Point> },
    /// Its trips teach the model, however large the fleet is.
    Guarded(Vehicle),
}

/// A [`RouteInput`] as JSON has it: a vehicle, with or without a position, or else a trip.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RouteInputLine {
    /// The first slice that it applies to. The cluster sets it, and ignores one that is sent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slice: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vehicle: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lat: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lon: Option<f64>,
    /// Whether the service has declared it for a tenant's vehicle. The cluster sets this too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub firm: bool,
    /// Whether it says only that the vehicle is guarded. Only the cluster writes such items.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub guarded: bool,
    /// Each point is Unix milliseconds, latitude and longitude.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trip: Option<Vec<(i64, f64, f64)>>,
}

fn checked(time_ms: Millis, lat: f64, lon: f64) -> Result<Point, String> {
    let point = Point::from_degrees(lat, lon);
    Fix::new(time_ms, point).check().map(|()| point).map_err(|invalid| invalid.to_string())
}

impl RouteInputLine {
    pub fn new(slice: Option<Slice>, input: &RouteInput) -> Self {
        let mut line = Self { slice, ..Self::default() };
        match input {
            RouteInput::Destination { vehicle, to }
            | RouteInput::FirmDestination { vehicle, to } => {
                line.firm = input.is_firm();
                line.vehicle = Some(vehicle.to_string());
                (line.lat, line.lon) = (to.map(Point::lat), to.map(Point::lon));
            }
            RouteInput::Guarded(vehicle) => {
                (line.vehicle, line.guarded) = (Some(vehicle.to_string()), true);
            }
            RouteInput::PastTrip(points) => {
                line.trip = Some(points.iter().map(|(ms, at)| (*ms, at.lat(), at.lon())).collect());
            }
        }
        line
    }

    /// The input that it stands for, or what is wrong with it.
    pub fn check(&self) -> Result<RouteInput, String> {
        match (&self.vehicle, self.lat, self.lon, &self.trip) {
            (Some(vehicle), None, None, None) if self.guarded => {
                check_vehicle(vehicle.as_bytes()).map_err(|invalid| invalid.to_string())?;
                Ok(RouteInput::Guarded(vehicle.into()))
            }
            _ if self.guarded => Err("a guarded item has only a vehicle".into()),
            (Some(vehicle), lat, lon, None) if lat.is_some() == lon.is_some() => {
                check_vehicle(vehicle.as_bytes()).map_err(|invalid| invalid.to_string())?;
                let to = lat.zip(lon).map(|(lat, lon)| checked(0, lat, lon)).transpose()?;
                Ok(RouteInput::declaring(vehicle.into(), to, self.firm))
            }
            (None, None, None, Some(trip)) => {
                if !(2..=PAST_TRIP_POINTS_MAX).contains(&trip.len()) {
                    return Err(format!("a trip has 2 to {PAST_TRIP_POINTS_MAX} points"));
                }
                if !trip.is_sorted_by_key(|(time_ms, ..)| *time_ms) {
                    return Err("a trip's points must be in time order".into());
                }
                let points = trip.iter().map(|&(ms, lat, lon)| Ok((ms, checked(ms, lat, lon)?)));
                points.collect::<Result<_, _>>().map(RouteInput::PastTrip)
            }
            _ => Err("expected a vehicle with both lat and lon or neither, or else a trip".into()),
        }
    }
}

impl RouteInput {
    pub fn declaring(vehicle: Vehicle, to: Option<Point>, is_firm: bool) -> Self {
        match is_firm {
            true => Self::FirmDestination { vehicle, to },
            false => Self::Destination { vehicle, to },
        }
    }

    /// Its vehicle and where that is going, if it is a destination.
    pub fn destination(&self) -> Option<(&Vehicle, Option<Point>)> {
        match self {
            Self::Destination { vehicle, to } | Self::FirmDestination { vehicle, to } => {
                Some((vehicle, *to))
            }
            Self::PastTrip(_) | Self::Guarded(_) => None,
        }
    }

    pub fn is_firm(&self) -> bool {
        matches!(self, Self::FirmDestination { .. })
    }

    /// How many positions it holds, counting a vehicle as one.
    pub fn points(&self) -> usize {
        match self {
            Self::Destination { .. } | Self::FirmDestination { .. } | Self::Guarded(_) => 1,
            Self::PastTrip(points) => points.len(),
        }
    }
}
