//! Whether a name in the log is a tenant's. The entries of release 0.6.0 do not say.

use std::collections::{BTreeSet, HashMap};

use convoy_service::{Result, Service};
use serde::Deserialize;

use super::{Tenant, issued, sign_in};
use crate::Change;

#[derive(Default)]
pub struct Holders {
    /// Whose the tokens of each name are or were. `None` is the service.
    by_name: HashMap<String, BTreeSet<Option<Tenant>>>,
    /// If so, a name without a token may be that of a tenant's JWT. Else it is from the nodes' files.
    provider_has_tenants: bool,
}

impl Holders {
    /// Takes an entry of the log, which may tell of a token that is gone.
    pub fn note(&mut self, change: &Change) {
        #[derive(Deserialize)]
        struct Made {
            name: String,
            tenant: Option<Tenant>,
        }
        if matches!(change.what.as_str(), "token.made" | "person.signed-in")
            && let Ok(Made { name, tenant }) = serde_json::from_str(&change.detail)
        {
            self.by_name.entry(name).or_default().insert(tenant);
        }
    }

    /// Adds today's tokens and provider.
    pub async fn read(&mut self, service: &dyn Service) -> Result<()> {
        for entry in issued::all(service).await? {
            self.by_name.entry(entry.name).or_default().insert(entry.tenant);
        }
        self.provider_has_tenants =
            sign_in::stored(service).await?.is_some_and(|it| it.has_tenants());
        Ok(())
    }

    pub fn is_only(&self, tenant: &Tenant, name: &str) -> bool {
        self.by_name.get(name).is_some_and(|all| all.iter().all(|it| it.as_ref() == Some(tenant)))
    }

    pub fn may_be(&self, tenant: &Tenant, name: &str) -> bool {
        let all = self.by_name.get(name);
        all.map_or(self.provider_has_tenants, |all| all.contains(&Some(tenant.clone())))
    }
}
