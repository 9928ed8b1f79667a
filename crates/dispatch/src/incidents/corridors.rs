//! The corridors that a `corridor` alert's vehicle had left, as they were then.

use std::ops::Range;

use convoy_api::Tenant;
use convoy_core::{Millis, Point};
use convoy_service::Result;
use serde::Serialize;
use serde_json::Value;
use utoipa::ToSchema;

use crate::Dispatch;
use crate::board::query::Detail;
use crate::rules::Rules;
use crate::rules::assignments::Held;
use crate::rules::plan_form::line_string;

/// It is empty if they are no longer known.
#[derive(Debug, Default, PartialEq, Serialize, ToSchema)]
pub struct Corridors {
    pub left: Vec<CorridorLeft>,
    /// Whether it also left one of the service's, which a tenant is not shown.
    pub withheld: bool,
}

#[derive(Debug, PartialEq, Serialize, ToSchema)]
pub struct CorridorLeft {
    /// The plan's name.
    pub plan: String,
    /// A GeoJSON LineString.
    #[schema(value_type = Object)]
    pub route: Value,
    pub width_m: u32,
}

/// `None` for any other incident.
pub async fn of(
    dispatch: &Dispatch,
    detail: &Detail,
    tenant: Option<&Tenant>,
) -> Result<Option<Corridors>> {
    let summary = &detail.summary;
    let (Some("corridor"), Some(place), [vehicle]) =
        (summary.reason.as_deref(), &summary.raised_at, &detail.members[..])
    else {
        return Ok(None);
    };
    let rules = dispatch.rules.current(&*dispatch.service).await?;
    let vehicle = tenant.map_or(Ok(vehicle.clone()), |it| it.stored(vehicle)).unwrap_or_default();
    let span_ms = summary.ranking.since.as_millisecond()..summary.started.as_millisecond();
    Ok(Some(left(&rules, (&vehicle, Point::from_degrees(place.lat, place.lon)), span_ms, tenant)))
}

/// For a vehicle that was at a place at the start of a span, and was raised by its end.
fn left(
    rules: &Rules,
    (vehicle, place): (&str, Point),
    span_ms: Range<Millis>,
    tenant: Option<&Tenant>,
) -> Corridors {
    if rules.past.swept.1.plans_known_from_ms > Some(span_ms.start) {
        return Corridors::default();
    }
    let all = rules.plans_within(vehicle, &span_ms);
    // Any corridor of the same side would have excused it. A tenant's tag excuses nothing.
    let is_excused = |held: &Held| {
        let mut others = all.iter().filter(|it| {
            it.plan.is_tenants == held.plan.is_tenants
                && (held.plan.is_declared || !it.plan.is_declared)
                && it.span_ms.contains(&held.span_ms.start.max(span_ms.start))
        });
        others.any(|it| it.plan.corridor.as_ref().is_some_and(|it| it.holds(place, 1.0)))
    };
    let mut corridors = Corridors::default();
    for held in all.iter().filter(|it| !is_excused(it)) {
        let Some(corridor) = &held.plan.corridor else { continue };
        let name = match tenant {
            Some(tenant) => tenant
                .own(&held.version.name)
                .filter(|_| held.version.assignment.belongs_to(tenant)),
            None => Some(&*held.version.name),
        };
        match name {
            Some(name) => corridors.left.push(CorridorLeft {
                plan: name.into(),
                route: line_string(corridor),
                width_m: corridor.width_m,
            }),
            None => corridors.withheld = true,
        }
    }
    corridors.left.dedup();
    corridors
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use serde_json::json;

    use super::*;
    use crate::input::stamp;
    use crate::rules::plan_form::PlanForm;
    use crate::rules::plans::{self, Assignment};

    /// Its route runs east along a latitude. Without a tag, it is for acme's truck.
    fn save(rules: &Rules, name: &str, (tag, lat): (Option<&str>, f64), now_ms: Millis) -> Rules {
        let route = json!({"type": "LineString", "coordinates": [[1.0, lat], [2.0, lat]]});
        let vehicles = if name.contains("::") {
            json!(["truck"])
        } else {
            json!(tag.map_or(&["acme::truck"][..], |_| &[]))
        };
        let form = json!({"vehicles": vehicles, "tag": tag, "route": route, "from": stamp(0)});
        let mut plan = Assignment::try_from(PlanForm::deserialize(form).unwrap()).unwrap();
        Tenant::of(name).into_iter().for_each(|it| plan.claim(&it).unwrap());
        rules.after(plans::saving(rules, name, plan, now_ms).unwrap(), now_ms)
    }

    /// The truck was on the equator at 100 s.
    fn shown(rules: &Rules, tenant: Option<&Tenant>) -> (Vec<(String, Value)>, bool) {
        let truck = ("acme::truck", Point::from_degrees(0.0, 1.5));
        let Corridors { left, withheld } = left(rules, truck, 100_000..110_000, tenant);
        (
            left.into_iter().map(|it| (it.plan, it.route["coordinates"][0][1].clone())).collect(),
            withheld,
        )
    }

    #[test]
    fn it_is_the_corridor_of_that_time_whatever_has_been_saved_since() {
        let rules = save(&Rules::default(), "steel", (Some("cargo:steel"), 1.0), 0);
        let rules = rules.after(rules.tags.editing("vehicle,cargo\nacme::truck,steel\n"), 1_000);
        let rules = save(&rules, "acme::kept", (None, 0.0), 2_000);
        let rules = save(&rules, "steel", (Some("cargo:steel"), 2.0), 200_000);
        let rules = save(&rules, "later", (None, 3.0), 200_000);
        let rules = save(&rules, "acme::later", (None, 4.0), 200_000);
        let rules = rules.after(rules.tags.editing("vehicle,cargo\nacme::truck,\n"), 300_000);
        assert_eq!(shown(&rules, None), (vec![("steel".into(), json!(1.0))], false));
        assert_eq!(shown(&rules, Tenant::of("acme::truck").as_ref()), (Vec::new(), true));
    }

    #[test]
    fn a_tenant_sees_its_own_and_nobody_one_that_another_excused() {
        let rules = save(&Rules::default(), "acme::own", (None, 1.0), 0);
        let rules = save(&save(&rules, "north", (None, 2.0), 0), "equator", (None, 0.0), 0);
        assert_eq!(shown(&rules, None), (vec![("acme::own".into(), json!(1.0))], false));
        let acme = Tenant::of("acme::truck");
        assert_eq!(shown(&rules, acme.as_ref()), (vec![("own".into(), json!(1.0))], false));
    }
}
