//! `/v1/plans`: what is expected of some vehicles, or of a tag, for a span of time.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, Change, ErrorBody, JsonBody, Params, Tenant, scope};
use convoy_core::{Millis, Vehicle};
use convoy_service::{RecordChange, ServiceError};
use convoy_triage::Plan;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::past::Was;
use super::plan_form::PlanForm;
use super::records::Rule;
use super::tenant_plans::{Author, check_save, stored_name};
use super::{Rules, old_plans};
use crate::input::{Named, check_name, stamp};
use crate::tags::Tag;
use crate::{Shared, store};

pub const PREFIX: &str = "plan/";
const PLANS_MAX: usize = 10_000;
const POINTS_IN_ALL_MAX: usize = 500_000;
const GUARDED_MAX: usize = 100_000;
/// A save deletes so many of the plans that ended this long ago.
const SWEPT_MAX: usize = 8;
const KEPT_AFTER_END_MS: Millis = 86_400_000;
/// Each version is looked at for each of its vehicles' fixes, until those have been judged.
const SAVES_MAX: usize = 100;
const SAVES_WITHIN_MS: Millis = 180_000;

/// A plan and those that it is for, as it is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    pub vehicles: Vec<Vehicle>,
    pub tag: Option<Tag>,
    pub note: String,
    pub plan: Plan,
    pub author: Author,
}

impl Assignment {
    pub fn zones(&self) -> impl Iterator<Item = &String> {
        let Plan { stop_zones, secure_zones, forbidden_zones, .. } = &self.plan;
        [stop_zones, secure_zones, forbidden_zones].into_iter().flatten()
    }

    fn zones_mut(&mut self) -> impl Iterator<Item = &mut String> {
        let Plan { stop_zones, secure_zones, forbidden_zones, .. } = &mut self.plan;
        [stop_zones, secure_zones, forbidden_zones].into_iter().flatten()
    }

    pub fn points(&self) -> usize {
        self.plan.corridor.as_ref().map_or(0, |it| it.line().len())
    }

    /// A stored plan as people see it, with its zones' names.
    fn shown(&self, rules: &Rules) -> PlanForm {
        let mut named = self.clone();
        named.zones_mut().for_each(|it| *it = rules.name_of(it));
        PlanForm::from(&named)
    }

    /// For new plans only, since earlier releases have stored and exported such ones.
    fn check_sense(&self) -> Result<(), String> {
        let Plan { corridor, secure_zones, forbidden_zones, .. } = &self.plan;
        let mut line = corridor.iter().flat_map(|it| it.line());
        if line.next().is_some_and(|first| line.all(|it| it == first)) {
            Err("the route has no length: all its positions are the same".into())
        } else if let Some(zone) = secure_zones.iter().find(|it| forbidden_zones.contains(it)) {
            Err(format!("the zone {zone:?} cannot be both secure and forbidden"))
        } else {
            Ok(())
        }
    }
}

pub(super) fn key(name: &str) -> String {
    format!("{PREFIX}{name}")
}

fn in_words(rules: &Rules, name: &str) -> String {
    rules.plans.by_name.get(name).map(|it| it.shown(rules).in_words()).unwrap_or_default()
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PlanList {
    /// By name.
    pub plans: BTreeMap<String, PlanForm>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PlansQuery {
    /// Only those for this vehicle, or for one of its tags.
    vehicle: Option<String>,
}

/// List the plans
#[utoipa::path(get, path = "/v1/plans", operation_id = "plans", tag = "vehicles", params(PlansQuery),
    responses((status = 200, description = "Also those that have ended lately", body = PlanList)))]
pub async fn list(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Params(PlansQuery { vehicle }): Params<PlansQuery>,
) -> Result<Response, ApiError> {
    old_plans::settle(&dispatch, caller.tenant.clone()).await?;
    let rules = dispatch.rules.current(&*dispatch.service).await?;
    let vehicle = vehicle.map(|it| stored_name(caller.tenant.as_ref(), it)).transpose()?;
    let render = move || {
        let is_for = |it: &Assignment, id: &str| {
            it.vehicles.iter().any(|it| it == id)
                || it.tag.iter().any(|it| rules.tags.of(id).has(it))
        };
        let plans =
            rules.plans.by_name.iter().filter(|it| vehicle.iter().all(|id| is_for(it.1, id)));
        let plans = plans.filter_map(|(name, it)| match &caller.tenant {
            Some(tenant) => Some((tenant.own(name)?.into(), it.seen_by(tenant)?.shown(&rules))),
            None => Some((name.clone(), it.shown(&rules))),
        });
        Json(PlanList { plans: plans.collect() }).into_response()
    };
    Ok(dispatch.lane.run(render).await)
}

/// Puts off the save of a plan that has just been changed very often.
fn check_pace(rules: &Rules, name: &str, now_ms: Millis) -> convoy_service::Result<()> {
    let recent = rules.past.after(now_ms - SAVES_WITHIN_MS).iter();
    let saves = recent.filter(|it| matches!(&it.was, Was::Rule(Rule::Plan(of, _)) if of == name));
    let why = "this plan has been changed too often in the last minutes";
    (saves.count() <= SAVES_MAX).then_some(()).ok_or_else(|| ServiceError::Overloaded(why.into()))
}

/// `new` has its zones' names.
pub fn saving(
    rules: &Rules,
    name: &str,
    mut new: Assignment,
    now_ms: Millis,
) -> convoy_service::Result<Vec<RecordChange>> {
    for zone in new.zones_mut() {
        *zone = rules.zone_id(zone)?;
    }
    let others = rules.plans.by_name.iter().filter(|it| it.0 != name);
    let swept = others.clone().filter(|it| it.1.plan.span_ms.end < now_ms - KEPT_AFTER_END_MS);
    let swept = BTreeSet::from_iter(swept.map(|it| it.0).take(SWEPT_MAX));
    let all = others.filter(|it| !swept.contains(it.0)).map(|it| &**it.1).chain([&new]);
    if all.clone().count() > PLANS_MAX
        || all.map(Assignment::points).sum::<usize>() > POINTS_IN_ALL_MAX
    {
        return Err(ServiceError::Rejected(format!(
            "a cluster holds {PLANS_MAX} plans with {POINTS_IN_ALL_MAX} positions in all"
        )));
    }
    check_pace(rules, name, now_ms)?;
    if let Some(old) = rules.plans.by_name.get(name) {
        new.succeed(old);
    }
    let removals = swept.into_iter().map(|name| store::remove(key(name)));
    Ok(removals.chain([store::put(key(name), &new)]).collect())
}

/// Create or replace a plan
#[utoipa::path(put, path = "/v1/plans/{name}", operation_id = "put_plan", tag = "vehicles",
    params(("name" = String, Path)), request_body = PlanForm,
    responses(
        (status = 204, description = "It is stored"),
        (status = 404, description = "There is no such zone", body = ErrorBody),
        (status = 409, description = "The plans are at their limit", body = ErrorBody),
    ))]
pub async fn put(
    caller: Allowed<scope::OrTenant<scope::Dispatch>>,
    dispatch: Shared,
    Named(name): Named,
    JsonBody(mut form): JsonBody<PlanForm>,
) -> Result<StatusCode, ApiError> {
    check_name(&name)?;
    let now_ms = dispatch.service.stamp_ms().await?;
    form.from.get_or_insert(stamp(now_ms));
    let mut new = Assignment::try_from(form).map_err(ApiError::bad_request)?;
    new.check_sense().map_err(ApiError::bad_request)?;
    caller.tenant.iter().try_for_each(|it| new.claim(it))?;
    let name = stored_name(caller.tenant.as_ref(), name)?;
    // The service's save does not depend on the log. Without that, the plan only leaves its tenant's list.
    old_plans::settle(&dispatch, Tenant::of(&name))
        .await
        .or_else(|it| caller.tenant.as_ref().map_or(Ok(()), |_| Err(it)))?;
    if let Some(tag) = new.tag.clone() {
        let tags = dispatch.rules.current(&*dispatch.service).await?.tags.clone();
        let count =
            dispatch.bulk.run(move || tags.rows().filter(|it| it.1.has(&tag)).count()).await;
        if count > GUARDED_MAX {
            let why = format!("{count} vehicles have that tag; allowed: up to {GUARDED_MAX}");
            return Err(ServiceError::Rejected(why).into());
        }
    }
    let logged = Change::new(caller.name, now_ms, "plan.saved", &name);
    let logged = logged.with(PlanForm::from(&new).in_words());
    let plan = |rules: &Rules| {
        caller.tenant.iter().try_for_each(|it| check_save(rules, it, &name, &new))?;
        saving(rules, &name, new.clone(), now_ms)
    };
    super::change(&dispatch, logged, |rules| in_words(rules, &name), plan).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Delete a plan
#[utoipa::path(delete, path = "/v1/plans/{name}", operation_id = "delete_plan", tag = "vehicles",
    params(("name" = String, Path)),
    responses(
        (status = 204, description = "It is gone"),
        (status = 404, description = "There is no such plan", body = ErrorBody),
    ))]
pub async fn delete(
    caller: Allowed<scope::OrTenant<scope::Dispatch>>,
    dispatch: Shared,
    Named(name): Named,
) -> Result<StatusCode, ApiError> {
    let name = stored_name(caller.tenant.as_ref(), name)?;
    old_plans::settle(&dispatch, caller.tenant.clone()).await?;
    let may_delete = |plan: &Assignment| caller.tenant.iter().all(|it| plan.belongs_to(it));
    let plan = |rules: &Rules| {
        let old = rules.plans.by_name.get(&name).map(|it| &**it);
        caller.tenant.as_ref().and(old).map_or(Ok(()), Assignment::check_not_taken_over)?;
        match old.is_some_and(may_delete) {
            true => Ok(vec![store::remove(key(&name))]),
            false => Err(ServiceError::NotFound(format!("there is no plan named {name:?}"))),
        }
    };
    let logged = Change::new(caller.name, 0, "plan.deleted", &name);
    super::change(&dispatch, logged, |rules| in_words(rules, &name), plan).await?;
    Ok(StatusCode::NO_CONTENT)
}
