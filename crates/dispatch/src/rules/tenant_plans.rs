//! A tenant's plans. Their names and vehicles are stored with its prefix, so triage knows no difference.
//! They list their vehicles and name no zones, since tags and zones reach beyond one tenant.

use convoy_api::{ApiError, Quota, Tenant};
use convoy_service::ServiceError;
use convoy_triage::Plan;
use serde::{Deserialize, Serialize};

use super::Rules;
use super::plans::Assignment;

const PLANS: Quota = Quota { each: 200, together: 7_500 };
const VEHICLES: Quota = Quota { each: 2_000, together: usize::MAX };
const POINTS: Quota = Quota { each: 25_000, together: 375_000 };

/// Who saved a plan last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Author {
    /// Release 0.6.0 did not store it.
    Unknown,
    Service,
    /// The one whose prefix the plan's name has.
    Tenant,
    /// The service, over a plan of that tenant's.
    Both,
}

pub fn stored_name(tenant: Option<&Tenant>, name: String) -> Result<String, ApiError> {
    let Some(tenant) = tenant else { return Ok(name) };
    Ok(tenant.stored(&name)?.into())
}

impl Assignment {
    fn suits_tenants(&self) -> bool {
        self.tag.is_none() && self.zones().next().is_none()
    }

    pub fn claim(&mut self, tenant: &Tenant) -> Result<(), ApiError> {
        if !self.suits_tenants() {
            return Err(ApiError::bad_request("a tenant's plan names no tag and no zones"));
        }
        for vehicle in &mut self.vehicles {
            *vehicle = tenant.stored(vehicle)?;
        }
        self.author = Author::Tenant;
        Ok(())
    }

    /// For a plan whose name has the tenant's prefix, which the service's may have too.
    pub fn belongs_to(&self, tenant: &Tenant) -> bool {
        match self.author {
            Author::Tenant => true,
            Author::Service | Author::Both => false,
            Author::Unknown => {
                self.suits_tenants() && self.vehicles.iter().all(|it| tenant.own(it).is_some())
            }
        }
    }

    /// Notes whose plan the service replaces with this one.
    pub fn succeed(&mut self, old: &Self) {
        if self.author == Author::Service && matches!(old.author, Author::Tenant | Author::Both) {
            self.author = Author::Both;
        }
    }

    /// Of a plan that the service has taken over, a tenant sees only its own vehicles, the times and the alarms.
    pub fn seen_by(&self, tenant: &Tenant) -> Option<Self> {
        let seen = Self { vehicles: tenant.among(&self.vehicles), ..self.clone() };
        if self.author != Author::Both {
            return self.belongs_to(tenant).then_some(seen);
        }
        let Plan { stop_ms_max, dark_ms_max, alarms, .. } = self.plan;
        let span_ms = self.plan.span_ms.clone();
        let plan = Plan { span_ms, stop_ms_max, dark_ms_max, alarms, ..Plan::default() };
        Some(Self { tag: None, note: String::new(), plan, ..seen })
    }

    /// Tells a tenant why it cannot change a plan that it sees.
    pub fn check_not_taken_over(&self) -> convoy_service::Result<()> {
        let why = "the control room has changed this plan, and now only it can change or delete it";
        (self.author != Author::Both)
            .then_some(())
            .ok_or_else(|| ServiceError::Rejected(why.into()))
    }
}

/// Refuses a plan that would replace one of the service's, or pass the tenant's quota.
pub fn check_save(
    rules: &Rules,
    tenant: &Tenant,
    name: &str,
    new: &Assignment,
) -> convoy_service::Result<()> {
    rules.plans.by_name.get(name).map_or(Ok(()), |it| it.check_not_taken_over())?;
    if rules.plans.by_name.get(name).is_some_and(|it| !it.belongs_to(tenant)) {
        return Err(ServiceError::Rejected("that name is not free; choose another".into()));
    }
    let of_tenants = rules.plans.by_name.iter().filter(|(name, it)| {
        matches!(it.author, Author::Tenant | Author::Unknown) && Tenant::name_in(name).is_some()
    });
    let (own, others): (Vec<_>, Vec<_>) =
        of_tenants.partition(|it| tenant.own(it.0).is_some() && it.1.belongs_to(tenant));
    let check = |quota: Quota, what, size: fn(&Assignment) -> usize| {
        let [old, of_others]: [usize; 2] =
            [&own, &others].map(|all| all.iter().map(|it| size(it.1)).sum());
        let new = old + size(new) - rules.plans.by_name.get(name).map_or(0, |it| size(it));
        quota.check(what, [old, new], of_others).map_err(ServiceError::Rejected)
    };
    check(PLANS, "plans", |_| 1)?;
    check(VEHICLES, "vehicles in its plans", |it| it.vehicles.len())?;
    check(POINTS, "positions in its plans", Assignment::points)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use convoy_core::{Fix, Point, Settings};
    use convoy_triage::Local;
    use serde_json::{Value, json};

    use super::super::assignments::Assignments;
    use super::super::plan_form::PlanForm;
    use super::*;

    /// The rules that are broken as `a::truck` zigzags north-east, with `a::van` behind it.
    fn breaches(plans: &[(Author, &Value)], watched_by_service: bool) -> Vec<&'static str> {
        let plans = plans.iter().enumerate().map(|(name, &(author, plan))| {
            let plan = PlanForm::deserialize(plan).unwrap().try_into().unwrap();
            (name.to_string(), Assignment { author, ..plan })
        });
        let tags = crate::tags::Tags::from_csv(&format!(
            "vehicle,watched\na::truck,{watched_by_service}\n"
        ));
        let rules = Arc::new(Rules {
            plans: Assignments::unchanging(plans),
            tags: tags.into(),
            ..Rules::default()
        });
        let mut local = Local::new(&Settings::default(), -1);
        for (vehicle, lead_s) in [("a::truck", 10), ("a::van", 0)] {
            let fix = |s: i64| {
                let (steps, rest) = ((s + lead_s) / 120, (s + lead_s) % 120);
                let way =
                    [rest.min(60), (rest - 60).max(0)].map(|it| (12 * (60 * steps + it)) as f64);
                (Fix::new(1_000 * s, Point::from_degrees(1.0, 1.0).moved_m(way)), 1_000 * s)
            };
            local.fixes.add(vehicle.as_bytes(), (0..1_300).step_by(5).map(fix));
        }
        let entries = (0..120).flat_map(|_| local.take(Settings::default(), rules.clone(), &[]));
        let raised = entries.filter(|it| it.raised.is_some());
        raised.filter_map(|it| Some(it.assessment.incident.subject.rule()?.name())).collect()
    }

    #[test]
    fn only_a_corridor_of_the_same_author_excuses_leaving_another() {
        let route = json!({"type": "LineString", "coordinates": [[1, 1], [2, 1]]});
        let [narrow, wide] =
            [400, 100_000].map(|it| json!({"vehicles": ["a::van"], "route": route, "width_m": it}));
        for (of_narrow, of_wide, owed) in [
            (Author::Service, Author::Tenant, &["corridor"][..]),
            (Author::Tenant, Author::Service, &["corridor"]),
            (Author::Service, Author::Both, &[]),
            (Author::Tenant, Author::Tenant, &[]),
        ] {
            assert_eq!(breaches(&[(of_narrow, &narrow), (of_wide, &wide)], false), owed);
        }
    }

    #[test]
    fn a_tenant_names_no_escort_for_a_truck_that_the_service_guards() {
        let [alone, team] =
            [&["a::truck"][..], &["a::truck", "a::van"]].map(|it| json!({"vehicles": it}));
        let of_tenant = (Author::Tenant, &team);
        assert_eq!(breaches(&[of_tenant], true), ["tail"]);
        assert_eq!(breaches(&[of_tenant, (Author::Service, &alone)], false), ["tail"]);
        assert_eq!(breaches(&[of_tenant], false), [""; 0]);
        assert_eq!(breaches(&[(Author::Service, &team)], true), [""; 0]);
    }

    #[test]
    fn greedy_tenants_leave_plans_to_the_next_and_to_the_service() {
        let form = serde_json::from_str::<PlanForm>(r#"{"vehicles":["truck"]}"#).unwrap();
        let plan = Assignment { author: Author::Tenant, ..form.try_into().unwrap() };
        let acme = Tenant::try_from(String::from("acme")).unwrap();
        let may_save = |others: usize, own: usize, name| {
            let names = (0..others)
                .map(|it| format!("t{}::{it}", it / 200))
                .chain((0..own).map(|it| format!("acme::{it}")));
            let plans = Assignments::unchanging(names.map(|it| (it, plan.clone())));
            check_save(&Rules { plans, ..Rules::default() }, &acme, name, &plan).is_ok()
        };
        for (others, own, has_room) in
            [(5_000, 199, true), (7_420, 9, true), (7_420, 10, false), (7_500, 1, false)]
        {
            assert_eq!(may_save(others, own, "acme::new"), has_room, "{others} {own}");
            assert!(may_save(others, own, "acme::0"));
        }
    }

    #[test]
    #[should_panic(expected = "N219")]
    fn open_n219_a_hundred_greedy_tenants_leave_a_plan_to_the_next() {
        let held = (0..100).fold(0, |held, _| held + PLANS.room(held));
        assert!(PLANS.room(held) > 0, "N219");
    }

    #[test]
    fn a_plan_of_release_0_6_0_is_a_tenants_if_that_could_have_made_it() {
        let end = b"\xbc\x99\xdfh\xfe\xff\xff\xff\xff\xff\xff\xff\xff\x01\0\0\0\0\0\0\0\x01";
        let starts: [&[u8]; 2] = [
            b"\x01\x01\x0bacme::truck\0\0\xcc\xd8",
            b"\x01\x02\x0bacme::truck\tbolt::van\0\0\x9c\xde",
        ];
        let acme = Tenant::try_from(String::from("acme")).unwrap();
        let plans = starts.map(|it| crate::store::from_bytes::<Assignment>(&[it, end].concat()));
        assert_eq!(plans.map(|it| it.unwrap().belongs_to(&acme)), [true, false]);
    }
}
