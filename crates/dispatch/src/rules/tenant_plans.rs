//! A tenant's plans. Their names and vehicles are stored with its prefix, so triage knows no difference.
//! They list their vehicles and name no zones, since tags and zones reach beyond one tenant.

use convoy_api::{ApiError, Tenant};
use convoy_service::ServiceError;

use super::Rules;
use super::plans::Assignment;

const PLANS_MAX: usize = 200;
const VEHICLES_MAX: usize = 2_000;
const POINTS_MAX: usize = 25_000;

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
        Ok(())
    }

    /// The service may have given a plan of its own a name like a tenant's.
    pub fn seen_by(&self, tenant: &Tenant) -> Option<Self> {
        let vehicles = tenant.among(&self.vehicles);
        let is_own = self.suits_tenants() && vehicles.len() == self.vehicles.len();
        is_own.then(|| Self { vehicles, ..self.clone() })
    }
}

pub fn check_quota(
    rules: &Rules,
    tenant: &Tenant,
    name: &str,
    new: &Assignment,
) -> convoy_service::Result<()> {
    let others = rules.plans.by_name.iter().filter(|it| it.0 != name && tenant.own(it.0).is_some());
    let all = Vec::from_iter(others.map(|it| it.1).chain([new]));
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
