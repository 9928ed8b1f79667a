//! `POST /v1/zones`: all the polygons of a GeoJSON file, or none.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, Change, ErrorBody, Params, read_json, scope};
use convoy_service::ServiceError;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use utoipa::{IntoParams, ToSchema};

use super::shape::{GeoJson, Shape};
use super::{Rules, zones};
use crate::Shared;
use crate::input::{Upload, check_name};

pub const BODY_BYTES_MAX: usize = 32 << 20;
/// How the name of a `crs` ends if positions are WGS 84 degrees.
const WGS_84: [&str; 4] = [":CRS84", ":CRS84h", ":4326", ":4979"];

/// Any GeoJSON object.
#[derive(Deserialize)]
struct Object<'a> {
    r#type: String,
    #[serde(default, borrow)]
    features: Vec<Object<'a>>,
    #[serde(default, borrow)]
    geometries: Vec<Object<'a>>,
    #[serde(borrow)]
    geometry: Option<Box<Object<'a>>>,
    #[serde(borrow)]
    coordinates: Option<&'a RawValue>,
    #[serde(borrow)]
    properties: Option<BTreeMap<String, &'a RawValue>>,
    crs: Option<Value>,
}

type Polygon = Vec<Vec<Vec<f64>>>;

impl Object<'_> {
    fn polygons(&self) -> serde_json::Result<Vec<Polygon>> {
        let coordinates = self.coordinates.map_or("[]", RawValue::get);
        let mut polygons = match self.r#type.as_str() {
            "Polygon" => vec![serde_json::from_str(coordinates)?],
            "MultiPolygon" => serde_json::from_str(coordinates)?,
            _ => Vec::new(),
        };
        for part in self.geometry.as_deref().into_iter().chain(&self.geometries) {
            polygons.extend(part.polygons()?);
        }
        polygons.retain(|rings: &Polygon| !rings.is_empty());
        Ok(polygons)
    }

    /// Its `name` property, however that is capitalised.
    fn name(&self) -> Option<String> {
        let named = self.properties.iter().flatten().rev();
        let mut named = named.filter(|(key, _)| key.eq_ignore_ascii_case("name"));
        named.find_map(|(_, value)| match serde_json::from_str(value.get()).ok()? {
            Value::String(name) => Some(name.trim().to_owned()).filter(|it| !it.is_empty()),
            Value::Number(number) => Some(number.to_string()),
            _ => None,
        })
    }
}

/// Returns the zones, and how many features have no polygon.
pub(super) fn read(file: &[u8], stem: &str) -> Result<(BTreeMap<String, Shape>, usize), String> {
    let file = file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(file);
    let whole: Object = read_json(file).map_err(|why| format!("this is not GeoJSON: {why}"))?;
    if let Some(crs) = whole.crs.as_ref().and_then(|crs| crs["properties"]["name"].as_str())
        && !WGS_84.iter().any(|end| crs.ends_with(end))
    {
        return Err(format!("the file is in {crs}; export it in WGS 84 (EPSG:4326)"));
    }
    let is_collection = whole.r#type == "FeatureCollection";
    let features = if is_collection { whole.features } else { vec![whole] };
    let (mut zones, mut skipped) = (BTreeMap::new(), 0);
    for (number, feature) in (1..).zip(&features) {
        let unnamed = if features.len() > 1 { format!("{stem} {number}") } else { stem.into() };
        let name = feature.name().unwrap_or(unnamed);
        let blame = |why: String| format!("feature {number} ({name}): {why}");
        let coordinates = feature.polygons().map_err(|why| blame(why.to_string()))?;
        if coordinates.is_empty() {
            skipped += 1;
            continue;
        }
        check_name(&name).map_err(|why| blame(why.to_string()))?;
        let shape = Shape::try_from(GeoJson::MultiPolygon { coordinates }).map_err(blame)?;
        if zones.insert(name.clone(), shape).is_some() {
            return Err(blame("an earlier feature has the same name".into()));
        }
    }
    if zones.is_empty() {
        return Err("the file has no polygon".into());
    }
    Ok((zones, skipped))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ImportQuery {
    /// For features that have no `name`, which are numbered. By default, `zone`.
    name: Option<String>,
    /// Whether zones that exist may be replaced.
    replace: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub struct ZonesImported {
    saved: usize,
    /// Features that have no polygon, such as points.
    skipped: usize,
}

#[derive(Serialize, ToSchema)]
pub struct ZonesTaken {
    #[serde(flatten)]
    cause: ErrorBody,
    /// All the zones that the file would replace.
    taken: Vec<String>,
}

fn some<'a>(names: impl Iterator<Item = &'a String>) -> String {
    let names: Vec<&str> = names.map(String::as_str).collect();
    match names.split_at(names.len().min(5)) {
        (all, []) => all.join(", "),
        (first, rest) => format!("{} and {} more", first.join(", "), rest.len()),
    }
}

/// Import the polygons of a GeoJSON file
#[utoipa::path(post, path = "/v1/zones", operation_id = "import_zones", tag = "zones",
    params(ImportQuery), request_body(content = Object, content_type = "application/json"),
    responses(
        (status = 200, description = "All are stored", body = ZonesImported),
        (status = 409, description = "They do not fit; none is stored", body = ErrorBody),
        (status = 412, description = "Some exist; none is stored", body = ZonesTaken),
    ))]
pub async fn post(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Params(query): Params<ImportQuery>,
    upload: Upload,
) -> Result<Response, ApiError> {
    let (service, stem) = (&*dispatch.service, query.name.unwrap_or_else(|| "zone".into()));
    let file = upload.bytes.clone();
    let read = dispatch.bulk.run(move || read(&file, &stem)).await;
    let (shapes, skipped) = read.map_err(ApiError::bad_request)?;
    let may_replace = query.replace == Some(true);
    let check = |rules: &Rules| {
        let taken = Vec::from_iter(shapes.keys().filter(|it| rules.zone(it).is_some()).cloned());
        if taken.is_empty() || may_replace {
            return Ok(());
        }
        let names = some(taken.iter());
        let why = format!("These zones exist already: {names}; replace=true replaces them");
        Err(ZonesTaken { cause: ApiError::new(StatusCode::PRECONDITION_FAILED, why).into(), taken })
    };
    let logged = Change::new(caller.name, 0, "zones.imported", "")
        .with(Change::list(shapes.keys().cloned()));
    let plan = |rules: &Rules| {
        check(rules).map_err(|it| ServiceError::Rejected(it.cause.error))?;
        zones::save(rules, &shapes)
    };
    let was = |rules: &Rules| zones::outlines(rules, shapes.keys());
    let outcome = super::change(&dispatch, logged, was, plan).await;
    if let Err(ServiceError::Rejected(_)) = outcome {
        let rules = dispatch.rules.current(service).await?;
        if let Err(taken) = check(&rules) {
            return Ok((StatusCode::PRECONDITION_FAILED, Json(taken)).into_response());
        }
    }
    outcome?;
    Ok(Json(ZonesImported { saved: shapes.len(), skipped }).into_response())
}
