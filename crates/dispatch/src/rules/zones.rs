//! `/v1/zones`: named areas, for filters, mutes and plans.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, Change, ErrorBody, JsonBody, scope};
use convoy_core::Millis;
use convoy_service::{RecordChange, ServiceError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::former::Former;
use super::mutes::Mute;
use super::shape::{GeoJson, Shape};
use super::{Rules, former};
use crate::input::{Named, check_name, stamp};
use crate::triage::weights;
use crate::webhooks::endpoints;
use crate::{Shared, board, store};

pub const PREFIX: &str = "zone/";
/// About 250,000 positions, which with their names fit one change.
const SAVED_BYTES_MAX: usize = 5 << 19;
const ZONES_MAX: usize = 10_000;
const POINTS_IN_ALL_MAX: usize = 500_000;

/// A GeoJSON FeatureCollection.
#[derive(Serialize, ToSchema)]
struct Zones {
    r#type: &'static str,
    features: Vec<ZoneFeature>,
}

#[derive(Serialize, ToSchema)]
struct ZoneFeature {
    r#type: &'static str,
    properties: ZoneProperties,
    geometry: GeoJson,
}

#[derive(Serialize, ToSchema)]
struct ZoneProperties {
    name: String,
}

pub fn unknown(name: &str) -> ServiceError {
    ServiceError::NotFound(format!("there is no zone named {name:?}"))
}

/// List the zones
#[utoipa::path(get, path = "/v1/zones", operation_id = "zones", tag = "zones",
    responses((status = 200, description = "By name", body = Zones)))]
pub async fn list(_: Allowed<scope::Read>, dispatch: Shared) -> Result<Response, ApiError> {
    let rules = dispatch.rules.current(&*dispatch.service).await?;
    let render = move || {
        let features = rules.zones.iter().map(|zone| ZoneFeature {
            r#type: "Feature",
            properties: ZoneProperties { name: zone.name.clone() },
            geometry: zone.shape.to_json(),
        });
        Json(Zones { r#type: "FeatureCollection", features: features.collect() }).into_response()
    };
    Ok(dispatch.lane.run(render).await)
}

/// The changes that create or replace some zones.
pub fn save(
    rules: &Rules,
    shapes: &BTreeMap<String, Shape>,
    now_ms: Millis,
) -> convoy_service::Result<Vec<RecordChange>> {
    let (replaced, others): (Vec<_>, Vec<_>) =
        rules.zones.iter().partition(|zone| shapes.contains_key(&zone.name));
    let all = others.iter().map(|zone| &zone.shape).chain(shapes.values());
    if all.clone().count() > ZONES_MAX || all.map(Shape::points).sum::<usize>() > POINTS_IN_ALL_MAX
    {
        return Err(ServiceError::Rejected(format!(
            "a cluster holds {ZONES_MAX} zones with {POINTS_IN_ALL_MAX} positions in all"
        )));
    }
    let redrawn = replaced.into_iter().filter(|zone| zone.shape != shapes[&zone.name]);
    let mut changes = former::keep(rules, redrawn, now_ms);
    changes.extend(shapes.iter().map(|(name, shape)| store::put(format!("{PREFIX}{name}"), shape)));
    let bytes: usize = changes.iter().flat_map(|it| &it.value).map(|value| value.len()).sum();
    if bytes > SAVED_BYTES_MAX {
        return Err(ServiceError::Rejected("that is too much at once; split the file".into()));
    }
    Ok(changes)
}

/// For the log: how large an outline is, and where.
fn in_words(shape: &Shape) -> String {
    let [from, to] = shape.bounds.map(|it| format!("{:.5}, {:.5}", it.lat(), it.lon()));
    format!("{} positions, from {from} to {to}", shape.points())
}

/// The same of those of these zones that exist.
pub fn outlines<'a>(rules: &Rules, names: impl IntoIterator<Item = &'a String>) -> String {
    let zones = Vec::from_iter(names.into_iter().filter_map(|name| rules.zone(name)));
    let told = zones.iter().map(|zone| format!("{}: {}", zone.name, in_words(&zone.shape)));
    Change::list(told)
}

/// Create or replace a zone
#[utoipa::path(put, path = "/v1/zones/{name}", operation_id = "put_zone", tag = "zones",
    params(("name" = String, Path)), request_body = GeoJson,
    responses(
        (status = 204, description = "It is stored"),
        (status = 409, description = "The zones are at their limit", body = ErrorBody),
    ))]
pub async fn put(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(name): Named,
    JsonBody(json): JsonBody<GeoJson>,
) -> Result<StatusCode, ApiError> {
    check_name(&name)?;
    let shape = Shape::try_from(json).map_err(ApiError::bad_request)?;
    let now_ms = dispatch.service.stamp_ms().await?;
    let logged = Change::new(caller.name, now_ms, "zone.saved", &name);
    let logged = logged.with(in_words(&shape));
    let shapes = BTreeMap::from([(name, shape)]);
    let was = |rules: &Rules| outlines(rules, shapes.keys());
    super::change(&dispatch, logged, was, |rules| save(rules, &shapes, now_ms)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// The change to the weights, if they name this zone.
fn replace_risk_zone(rules: &Rules, old: &str, new: Option<&String>) -> Option<RecordChange> {
    let mut weights = rules.weights.clone();
    weights.risk_zones.take(old)?;
    weights.risk_zones.extend(new.cloned());
    Some(store::put(weights::KEY, &weights))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ZoneChange {
    name: String,
}

/// The changes that rename a zone and all that names it, but for webhooks.
pub(super) fn renaming(
    rules: &Rules,
    old: &str,
    new: &String,
) -> convoy_service::Result<Vec<RecordChange>> {
    let zone = rules.zone(old).ok_or_else(|| unknown(old))?;
    if rules.zone(new).is_some() {
        return Err(ServiceError::Rejected(format!("there is a zone named {new:?}")));
    }
    let mut changes = vec![
        rules.guard(),
        store::remove(format!("{PREFIX}{old}")),
        store::put(format!("{PREFIX}{new}"), &zone.shape),
    ];
    for mute in rules.mutes.iter().filter(|mute| mute.zone.as_deref() == Some(old)) {
        changes.push(store::put(mute.key(), &Mute { zone: Some(new.clone()), ..mute.clone() }));
    }
    // The outlines that are left of a deleted zone give up its name. No zone's name holds a tab.
    let (mut renamed, retired) = (Vec::new(), format!("\t{new}"));
    let names = [(new.as_str(), retired.as_str()), (old, new.as_str())];
    for (from, to) in names {
        for former in rules.former.iter().filter(|former| former.name == from) {
            changes.push(store::remove(former.key()));
            renamed.push(Former { name: to.into(), ..former.clone() });
        }
    }
    changes.extend(renamed.iter().map(|former| store::put(former.key(), former)));
    changes.extend(replace_risk_zone(rules, old, Some(new)));
    changes.extend(rules.plans.renaming_zones(names));
    Ok(changes)
}

/// Rename a zone
///
/// Its mutes, the webhooks that filter by it and the zones of risk follow.
#[utoipa::path(patch, path = "/v1/zones/{name}", operation_id = "rename_zone", tag = "zones",
    params(("name" = String, Path)), request_body = ZoneChange,
    responses(
        (status = 204, description = "It is renamed"),
        (status = 404, description = "There is no such zone", body = ErrorBody),
        (status = 409, description = "The name is taken", body = ErrorBody),
    ))]
pub async fn patch(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(old): Named,
    JsonBody(ZoneChange { name: new }): JsonBody<ZoneChange>,
) -> Result<StatusCode, ApiError> {
    check_name(&new)?;
    let service = &*dispatch.service;
    let plan = || async {
        let mut changes = renaming(&*dispatch.rules.current(service).await?, &old, &new)?;
        changes.extend(endpoints::renaming_zone(service, &old, &new).await?);
        Ok((changes, String::new(), ()))
    };
    let logged = Change::new(caller.name, service.stamp_ms().await?, "zone.renamed", &old);
    store::change(service, &logged.with(format!("to {new}")), plan).await?;
    board::show_own_change(&dispatch).await;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) fn deleting(
    rules: &Rules,
    name: &String,
    now_ms: Millis,
) -> convoy_service::Result<Vec<RecordChange>> {
    let zone = rules.zone(name).ok_or_else(|| unknown(name))?;
    if let Some(user) = rules.webhook_zones.get(name) {
        let why = format!("the webhook {user:?} filters by this zone");
        return Err(ServiceError::Rejected(why));
    }
    if let Some((user, _)) = rules.plans.by_name.iter().find(|it| it.1.zones().any(|it| it == name))
    {
        return Err(ServiceError::Rejected(format!("the plan {user:?} names this zone")));
    }
    let mutes = rules.mutes.iter().filter(|mute| mute.zone.as_ref() == Some(name));
    let keys = mutes.map(|mute| mute.key()).chain([format!("{PREFIX}{name}")]);
    let mut changes = former::keep(rules, [zone].into_iter(), now_ms);
    changes.extend(keys.map(store::remove).chain(replace_risk_zone(rules, name, None)));
    Ok(changes)
}

/// Delete a zone and its mutes
#[utoipa::path(delete, path = "/v1/zones/{name}", operation_id = "delete_zone", tag = "zones",
    params(("name" = String, Path)),
    responses(
        (status = 204, description = "It is gone"),
        (status = 404, description = "There is no such zone", body = ErrorBody),
        (status = 409, description = "A webhook or a plan names it", body = ErrorBody),
    ))]
pub async fn delete(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(name): Named,
) -> Result<StatusCode, ApiError> {
    let now_ms = dispatch.service.stamp_ms().await?;
    let plan = |rules: &Rules| deleting(rules, &name, now_ms);
    let logged = Change::new(caller.name, now_ms, "zone.deleted", &name);
    let was = |rules: &Rules| {
        let holds = |it: &Mute| it.zone.as_ref() == Some(&name) && !it.is_over(stamp(now_ms));
        let muted = if rules.mutes.iter().any(holds) { ", muted" } else { "" };
        let risk = if rules.weights.risk_zones.contains(&name) { ", a zone of risk" } else { "" };
        outlines(rules, [&name]) + muted + risk
    };
    super::change(&dispatch, logged, was, plan).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    #[test]
    fn a_zone_that_takes_the_name_of_a_deleted_one_keeps_its_own_past() {
        let (rules, mute_ms) = (rules(vec![mute(0..9, Vec::new())]), 100_000);
        let shape = rules.zones[0].shape.clone();
        let deleted = Former { name: "yard".into(), shape, muted: Vec::new(), until_ms: 900_000 };
        let mut records = BTreeMap::from([(deleted.key(), Some(store::to_bytes(&deleted).into()))]);
        let changes = renaming(&rules.with_former(vec![deleted]), "depot", &"yard".into()).unwrap();
        records.extend(changes.into_iter().map(|change| (change.key, change.value)));
        let under = |prefix| {
            let found = records.iter().filter(move |it| it.0.starts_with(prefix));
            found.filter_map(|it| it.1.as_deref())
        };
        let shapes = under(PREFIX).map(|it| ("yard".into(), store::from_bytes(it).unwrap()));
        let mutes = under(super::super::mutes::PREFIX).filter_map(store::from_bytes).collect();
        let former = under(former::PREFIX).filter_map(store::from_bytes).collect();
        let renamed = Rules::new(2, shapes.collect(), mutes).with_former(former);
        assert!(renamed.mutes_places(at(DEPOT), at(DEPOT), mute_ms));
    }
}
