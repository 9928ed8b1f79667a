//! `/v1/plans`: what is expected of some vehicles, or of a tag, for a span of time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, Change, ErrorBody, JsonBody, Params, Tenant, scope};
use convoy_core::{Millis, Vehicle};
use convoy_service::{RecordChange, ServiceError};
use convoy_triage::{Plan, Plans, TagPlans};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::plan_form::PlanForm;
use super::replaced_plans::{Replaced, check_room};
use super::tenant_plans::{Author, check_save, stored_name};
use super::{Rules, old_plans, zones};
use crate::input::{Named, check_name, stamp};
use crate::tags::{Tag, Tags};
use crate::{Shared, store};

pub const PREFIX: &str = "plan/";
const PLANS_MAX: usize = 10_000;
const POINTS_IN_ALL_MAX: usize = 500_000;
const GUARDED_MAX: usize = 100_000;
/// A save deletes so many of the plans that ended this long ago.
const SWEPT_MAX: usize = 8;
const KEPT_AFTER_END_MS: Millis = 86_400_000;

/// A plan and those that it is for, as it is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    pub vehicles: Vec<Vehicle>,
    pub tag: Option<Tag>,
    pub note: String,
    pub plan: Plan,
    pub author: Author,
    /// Oldest first.
    pub replaced: Vec<Replaced>,
    /// If so, only those hold, and nobody sees it.
    pub is_deleted: bool,
    /// When it took another's place. It holds for no earlier fix, whatever its span says.
    pub replaced_ms: Option<Millis>,
}

fn zones_of(plan: &Plan) -> impl Iterator<Item = &String> {
    [&plan.stop_zones, &plan.secure_zones, &plan.forbidden_zones].into_iter().flatten()
}

fn points_of(plan: &Plan) -> usize {
    plan.corridor.as_ref().map_or(0, |it| it.line().len())
}

impl Assignment {
    pub fn zones(&self) -> impl Iterator<Item = &String> {
        zones_of(&self.plan)
    }

    pub fn points(&self) -> usize {
        points_of(&self.plan)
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

#[derive(Default)]
pub struct Assignments {
    pub by_name: BTreeMap<String, Assignment>,
    deleted: BTreeMap<String, Assignment>,
    /// The zones that any of them names, replaced and deleted ones too.
    pub zones: BTreeSet<String>,
    /// It takes a pass over all tags, so it is kept for as long as those are.
    given: Mutex<(Weak<Tags>, Given)>,
}

/// The plans by vehicle and by tag.
type Given = (Arc<Plans>, Arc<TagPlans>);

impl Assignments {
    pub fn new(all: BTreeMap<String, Assignment>) -> Arc<Self> {
        let replaced = all.values().flat_map(|it| &it.replaced);
        let plans = replaced.map(|it| &it.plan).chain(all.values().map(|it| &it.plan));
        let zones = plans.flat_map(zones_of).cloned().collect();
        let (deleted, by_name) = all.into_iter().partition(|it| it.1.is_deleted);
        Arc::new(Self { by_name, deleted, zones, ..Self::default() })
    }

    fn stored(&self) -> impl Iterator<Item = (&String, &Assignment)> {
        self.by_name.iter().chain(&self.deleted)
    }

    pub fn given(&self, tags: &Arc<Tags>) -> Given {
        let mut kept = self.given.lock();
        if kept.0.as_ptr() != Arc::as_ptr(tags) {
            let (mut plans, mut of_tags) = (Plans::new(), Vec::new());
            let replaced = self.stored().flat_map(|it| &it.1.replaced);
            let current =
                self.by_name.values().map(|it| (&it.vehicles, &it.tag, it.in_effect(), it.author));
            for (vehicles, tag, plan, author) in current
                .chain(replaced.map(|it| (&it.vehicles, &it.tag, it.plan.clone(), it.author)))
            {
                let (is_tenants, name) =
                    (author == Author::Tenant, tag.as_ref().map(Tag::to_string));
                let plan = Arc::new(Plan { is_tenants, tag: name, ..plan });
                vehicles
                    .iter()
                    .for_each(|it| plans.entry(it.clone()).or_default().push(plan.clone()));
                if let Some(tag) = tag {
                    let name = Some(format!("declared {tag}"));
                    let declared = Plan { is_declared: true, tag: name, ..Plan::clone(&plan) };
                    of_tags.push((tag, [plan, Arc::new(declared)]));
                }
            }
            for (vehicle, tagged) in tags.rows().take_while(|_| !of_tags.is_empty()) {
                for (tag, [set, declared]) in of_tags.iter().filter(|it| tagged.has(it.0)) {
                    let plan = if tagged.is_declared(tag) { declared } else { set };
                    plans.entry(vehicle.clone()).or_default().push(plan.clone());
                }
            }
            let mut by_tag = TagPlans::new();
            for plan in of_tags.into_iter().flat_map(|it| it.1) {
                by_tag.entry(plan.tag.clone().unwrap_or_default()).or_default().push(plan);
            }
            *kept = (Arc::downgrade(tags), (Arc::new(plans), Arc::new(by_tag)));
        }
        kept.1.clone()
    }

    /// Those that name one of some zones, or have replaced one that does.
    fn users_of(&self, zones: [&str; 2]) -> impl Iterator<Item = (&String, Assignment)> {
        let names = move |plan| zones_of(plan).any(|it| zones.contains(&it.as_str()));
        let users = self
            .stored()
            .filter(move |(_, it)| names(&it.plan) || it.replaced.iter().any(|it| names(&it.plan)));
        users.map(|(name, it)| (name, it.clone()))
    }

    /// The changes that have the plans follow two zones from their old names to their new ones.
    pub fn renaming_zones(&self, names: [(&str, &str); 2]) -> Vec<RecordChange> {
        let rename = |(name, mut it): (&String, Assignment)| {
            for plan in it.replaced.iter_mut().map(|it| &mut it.plan).chain([&mut it.plan]) {
                let Plan { stop_zones, secure_zones, forbidden_zones, .. } = plan;
                for zone in [stop_zones, secure_zones, forbidden_zones].into_iter().flatten() {
                    if let Some((_, new)) = names.iter().find(|it| it.0 == zone) {
                        *zone = (*new).into();
                    }
                }
            }
            store::put(key(name), &it)
        };
        self.users_of(names.map(|it| it.0)).map(rename).collect()
    }
}

pub(super) fn key(name: &str) -> String {
    format!("{PREFIX}{name}")
}

fn in_words(rules: &Rules, name: &str) -> String {
    rules.plans.by_name.get(name).map(|it| PlanForm::from(it).in_words()).unwrap_or_default()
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
            Some(tenant) => Some((tenant.own(name)?.into(), (&it.seen_by(tenant)?).into())),
            None => Some((name.clone(), it.into())),
        });
        Json(PlanList { plans: plans.collect() }).into_response()
    };
    Ok(dispatch.lane.run(render).await)
}

/// All earlier fixes have their rules: the published slices that triage has yet to take have theirs pinned.
async fn judged_ms(dispatch: &Shared) -> convoy_service::Result<Millis> {
    let published = dispatch.service.published().await?;
    Ok(dispatch.service.charter()?.settings.end_of(published))
}

/// What is left of it is kept, unless as much has just been deleted as a cluster can hold.
pub(super) fn deleting(
    rules: &Rules,
    name: &str,
    judged_ms: Millis,
    now_ms: Millis,
) -> Vec<RecordChange> {
    let rest = rules.plans.by_name[name].deleted(judged_ms, now_ms);
    let others = rules.plans.deleted.values().filter(|it| !it.is_spent(judged_ms));
    let plans = others.chain([&rest]).flat_map(|it| &it.replaced).map(|it| points_of(&it.plan));
    let has_room = plans.clone().count() <= PLANS_MAX && plans.sum::<usize>() <= POINTS_IN_ALL_MAX;
    let change = match has_room && !rest.is_spent(judged_ms) {
        true => store::put(key(name), &rest),
        false => store::remove(key(name)),
    };
    sweeping(rules, name, judged_ms).into_iter().chain([change]).collect()
}

/// Removes some deleted plans of other names, whose fixes have all been judged.
fn sweeping(rules: &Rules, name: &str, judged_ms: Millis) -> Vec<RecordChange> {
    let spent = rules.plans.deleted.iter().filter(|it| it.0 != name && it.1.is_spent(judged_ms));
    spent.take(SWEPT_MAX).map(|it| store::remove(key(it.0))).collect()
}

pub(super) fn saving(
    rules: &Rules,
    name: &str,
    new: &Assignment,
    judged_ms: Millis,
    now_ms: Millis,
) -> convoy_service::Result<Vec<RecordChange>> {
    if let Some(zone) = new.zones().find(|it| rules.zone(it).is_none()) {
        return Err(zones::unknown(zone));
    }
    let others = rules.plans.by_name.iter().filter(|it| it.0 != name);
    let swept = others.clone().filter(|it| it.1.plan.span_ms.end < now_ms - KEPT_AFTER_END_MS);
    let swept = BTreeSet::from_iter(swept.map(|it| it.0).take(SWEPT_MAX));
    let all = others.filter(|it| !swept.contains(it.0)).map(|it| it.1).chain([new]);
    let refusal = if all.clone().count() > PLANS_MAX
        || all.map(Assignment::points).sum::<usize>() > POINTS_IN_ALL_MAX
    {
        format!("a cluster holds {PLANS_MAX} plans with {POINTS_IN_ALL_MAX} positions in all")
    } else {
        let removals = swept.into_iter().map(|name| store::remove(key(name)));
        let removals = removals.chain(sweeping(rules, name, judged_ms)).take(SWEPT_MAX);
        let old = rules.plans.by_name.get(name).or(rules.plans.deleted.get(name));
        let replaced = old.map(|it| it.rest(judged_ms, now_ms)).unwrap_or_default();
        check_room(&replaced)?;
        let mut new = Assignment { replaced, replaced_ms: old.map(|_| now_ms), ..new.clone() };
        if let Some(old) = rules.plans.by_name.get(name) {
            new.succeed(old);
            new.keep_start(old, now_ms);
        }
        return Ok(removals.chain([store::put(key(name), &new)]).collect());
    };
    Err(ServiceError::Rejected(refusal))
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
    let judged_ms = judged_ms(&dispatch).await?;
    let plan = |rules: &Rules| {
        caller.tenant.iter().try_for_each(|it| check_save(rules, it, &name, &new))?;
        saving(rules, &name, &new, judged_ms, now_ms)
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
    let (now_ms, judged_ms) = (dispatch.service.stamp_ms().await?, judged_ms(&dispatch).await?);
    old_plans::settle(&dispatch, caller.tenant.clone()).await?;
    let may_delete = |plan: &Assignment| caller.tenant.iter().all(|it| plan.belongs_to(it));
    let plan = |rules: &Rules| {
        let old = rules.plans.by_name.get(&name);
        caller.tenant.as_ref().and(old).map_or(Ok(()), Assignment::check_not_taken_over)?;
        match old.is_some_and(may_delete) {
            true => Ok(deleting(rules, &name, judged_ms, now_ms)),
            false => Err(ServiceError::NotFound(format!("there is no plan named {name:?}"))),
        }
    };
    let logged = Change::new(caller.name, now_ms, "plan.deleted", &name);
    super::change(&dispatch, logged, |rules| in_words(rules, &name), plan).await?;
    Ok(StatusCode::NO_CONTENT)
}
