//! A tenant's plans. Their names and vehicles are stored with its prefix, so triage knows no difference.
//! They list their vehicles and name no zones, since tags and zones reach beyond one tenant.

use convoy_api::{ApiError, Tenant};
use convoy_service::ServiceError;
use serde::{Deserialize, Serialize};

use super::Rules;
use super::plans::Assignment;

const PLANS_MAX: usize = 200;
const VEHICLES_MAX: usize = 2_000;
const POINTS_MAX: usize = 25_000;

/// Who saved a plan last.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Author {
    /// Release 0.6.0 did not store it.
    Unknown,
    Service,
    /// The one whose prefix the plan's name has.
    Tenant,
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
            Author::Service => false,
            Author::Unknown => {
                self.suits_tenants() && self.vehicles.iter().all(|it| tenant.own(it).is_some())
            }
        }
    }

    pub fn seen_by(&self, tenant: &Tenant) -> Option<Self> {
        let seen = || Self { vehicles: tenant.among(&self.vehicles), ..self.clone() };
        self.belongs_to(tenant).then(seen)
    }
}

/// Refuses a plan that would replace one of the service's, or pass the tenant's quota.
pub fn check_save(
    rules: &Rules,
    tenant: &Tenant,
    name: &str,
    new: &Assignment,
) -> convoy_service::Result<()> {
    if rules.plans.by_name.get(name).is_some_and(|it| !it.belongs_to(tenant)) {
        return Err(ServiceError::Rejected("that name is not free; choose another".into()));
    }
    let others = rules.plans.by_name.iter().filter(|it| it.0 != name && tenant.own(it.0).is_some());
    let all = Vec::from_iter(others.map(|it| it.1).filter(|it| it.belongs_to(tenant)).chain([new]));
    if all.len() > PLANS_MAX
        || all.iter().map(|it| it.vehicles.len()).sum::<usize>() > VEHICLES_MAX
        || all.iter().map(|it| it.points()).sum::<usize>() > POINTS_MAX
    {
        return Err(ServiceError::Rejected(format!(
            "a tenant may have {PLANS_MAX} plans, with {VEHICLES_MAX} vehicles and {POINTS_MAX} positions in all"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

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
