//! A plan as JSON, and what is refused in one.

use std::ops::RangeInclusive;

use convoy_core::{Millis, Point, Vehicle, check_vehicle};
use convoy_triage::{Corridor, Plan};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;
use xxhash_rust::xxh3::xxh3_64;

use super::plans::Assignment;
use super::shape::{POINTS_MAX, read_points};
use super::tenant_plans::Author;
use crate::input::NOTE_BYTES_MAX;
use crate::tags::Tag;

const WIDTH_M_DEFAULT: u32 = 1_000;
const NAMES_MAX: usize = 100;
const LIMIT_S: RangeInclusive<u32> = 60..=604_800;

/// Give one of `vehicles` and `tag`. All else may be left out.
#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
#[schema(as = Plan)]
pub struct PlanForm {
    /// Up to 100.
    #[schema(value_type = Vec<String>)]
    vehicles: Vec<Vehicle>,
    tag: Option<Tag>,
    /// By default now. A plan holds for no fix from before it was saved.
    #[schema(value_type = Option<String>)]
    pub from: Option<Timestamp>,
    /// By default, it never ends.
    #[schema(value_type = Option<String>)]
    until: Option<Timestamp>,
    /// A GeoJSON LineString, or a Feature or FeatureCollection of one.
    #[schema(value_type = Option<Object>)]
    route: Option<Value>,
    /// Of the corridor, which has the route in its middle. By default 1,000.
    width_m: Option<u32>,
    /// How long it may stand outside its stop zones and secure zones.
    stop_s_max: Option<u32>,
    /// How long it may send nothing, wherever it is.
    dark_s_max: Option<u32>,
    stop_zones: Vec<String>,
    /// Those that it must not leave once it is in them.
    secure_zones: Vec<String>,
    forbidden_zones: Vec<String>,
    /// Further alarms that raise an alert, such as `door`.
    alarms: Vec<String>,
    note: String,
}

fn read_line(json: &Value) -> Result<Vec<Point>, String> {
    let only = |name: &str| match json[name].as_array().map_or(&[][..], |it| it) {
        [only] => Ok(only),
        all => Err(format!("a route is one line, and this has {}", all.len())),
    };
    let coordinates = match json["type"].as_str() {
        Some("LineString") => &json["coordinates"],
        Some("MultiLineString") => only("coordinates")?,
        Some("Feature") => return read_line(&json["geometry"]),
        Some("FeatureCollection") => return read_line(only("features")?),
        _ => return Err("a route is a GeoJSON object whose type is LineString".into()),
    };
    let positions = Vec::<Vec<f64>>::deserialize(coordinates);
    let line =
        read_points(&positions.map_err(|_| "a route's coordinates are a list of [lon, lat]")?)?;
    if !(2..=POINTS_MAX).contains(&line.len()) {
        return Err(format!("the route has {} positions; allowed: 2 to {POINTS_MAX}", line.len()));
    }
    Ok(line)
}

fn within(
    name: &str,
    value: Option<u32>,
    allowed: RangeInclusive<u32>,
) -> Result<Option<u32>, String> {
    match value.filter(|it| !allowed.contains(it)) {
        Some(it) => {
            Err(format!("{name} is {it}; allowed: {} to {}", allowed.start(), allowed.end()))
        }
        None => Ok(value),
    }
}

impl TryFrom<PlanForm> for Assignment {
    type Error = String;

    fn try_from(form: PlanForm) -> Result<Self, String> {
        let PlanForm { vehicles, tag, note, stop_zones, secure_zones, forbidden_zones, .. } = form;
        let span_ms = form.from.map_or(Millis::MIN, |it| it.as_millisecond())
            ..form.until.map_or(Millis::MAX, |it| it.as_millisecond());
        let counts = [vehicles.len(), stop_zones.len(), secure_zones.len(), forbidden_zones.len()];
        if vehicles.is_empty() == tag.is_none() {
            return Err("give one of vehicles and tag".into());
        } else if counts.iter().any(|it| *it > NAMES_MAX) {
            return Err(format!(
                "a plan lists up to {NAMES_MAX} vehicles, and as many zones of each kind"
            ));
        } else if span_ms.is_empty() {
            return Err("until must be after from, which is now by default".into());
        } else if form.route.is_none() && form.width_m.is_some() {
            return Err("width_m needs a route".into());
        } else if note.len() > NOTE_BYTES_MAX {
            return Err(format!("a note has up to {NOTE_BYTES_MAX} bytes"));
        }
        vehicles
            .iter()
            .try_for_each(|it| check_vehicle(it.as_bytes()))
            .map_err(|it| it.to_string())?;
        let alarms = super::alarms_named(&form.alarms)?;
        let width_m = within("width_m", form.width_m, 50..=100_000)?.unwrap_or(WIDTH_M_DEFAULT);
        let line = form.route.as_ref().map(read_line).transpose()?;
        let to_ms = |s: u32| Millis::from(s) * 1_000;
        let plan = Plan {
            span_ms,
            corridor: line.map(|it| Corridor::new(&it, width_m)),
            stop_ms_max: within("stop_s_max", form.stop_s_max, LIMIT_S)?.map(to_ms),
            dark_ms_max: within("dark_s_max", form.dark_s_max, LIMIT_S)?.map(to_ms),
            stop_zones,
            secure_zones,
            forbidden_zones,
            alarms,
            is_team: tag.is_none(),
            is_tenants: false,
            is_declared: false,
        };
        Ok(Self { vehicles, tag, note, plan, author: Author::Service })
    }
}

pub fn line_string(corridor: &Corridor) -> Value {
    let line = Vec::from_iter(corridor.line().map(|it| [it.lon(), it.lat()]));
    json!({"type": "LineString", "coordinates": line})
}

impl From<&Assignment> for PlanForm {
    fn from(stored: &Assignment) -> Self {
        let Assignment { vehicles, tag, note, plan, .. } = stored.clone();
        let to_s = |ms: Millis| (ms / 1_000) as u32;
        Self {
            vehicles,
            tag,
            from: Timestamp::from_millisecond(plan.span_ms.start).ok(),
            until: Timestamp::from_millisecond(plan.span_ms.end).ok(),
            route: plan.corridor.as_ref().map(line_string),
            width_m: plan.corridor.map(|it| it.width_m),
            stop_s_max: plan.stop_ms_max.map(to_s),
            dark_s_max: plan.dark_ms_max.map(to_s),
            stop_zones: plan.stop_zones,
            secure_zones: plan.secure_zones,
            forbidden_zones: plan.forbidden_zones,
            alarms: plan.alarms.names().map(String::from).collect(),
            note,
        }
    }
}

impl PlanForm {
    /// For the log. A route is given by its ends and a digest, so that any change of it shows.
    pub fn in_words(mut self) -> String {
        if let Some(route) = &mut self.route
            && let Some(line @ [first, .., last]) =
                route["coordinates"].as_array().map(|it| &it[..])
        {
            let digest = xxh3_64(route.to_string().as_bytes()) as u32;
            *route =
                format!("{} positions from {first} to {last} ({digest:08x})", line.len()).into();
        }
        let fields = json!(self);
        let given = fields.as_object().into_iter().flatten();
        let given = given.filter(|it| ![json!(null), json!([]), json!("")].contains(it.1));
        Vec::from_iter(given.map(|(name, value)| format!("{name} {value}"))).join(", ")
    }
}
