//! Who has set each tag of a tenant's vehicle. A tenant cannot change what the service has set.

use convoy_api::Tenant;
use serde::Serialize;
use utoipa::ToSchema;

use super::rows::Row;
use super::{Pick, Tagged};

/// Bits of a byte whose lowest says whether the vehicle is watched. Release 0.6.0 stored only that
/// one, and let a tenant change all its vehicles' tags, so those tags count as the tenant's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Setters(u8);

#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Watcher {
    Service,
    Tenant,
}

pub(super) const WATCHED: u8 = 1;
const WATCH_BY_SERVICE: u8 = 2;
const OWNER_BY_SERVICE: u8 = 4;
const CARGO_BY_SERVICE: u8 = 8;
/// A tag from release 0.6.0 has neither of its two bits.
const WATCH_BY_TENANT: u8 = 16;
const OWNER_BY_TENANT: u8 = 32;
const CARGO_BY_TENANT: u8 = 64;

impl Setters {
    fn has(self, bit: u8) -> bool {
        self.0 & bit != 0
    }

    fn set(&mut self, bit: u8, is_set: bool) {
        self.0 = if is_set { self.0 | bit } else { self.0 & !bit };
    }
}

impl<'a> Tagged<'a> {
    pub(super) fn new(owner: &'a str, cargo: &'a str, flags: u8) -> Self {
        Self { owner, cargo, watched: flags & WATCHED != 0, setters: Setters(flags & !WATCHED) }
    }

    pub(super) fn flags(&self) -> u8 {
        self.setters.0 | u8::from(self.watched)
    }

    /// Whose watch it is, if these are the tags of a tenant's watched vehicle.
    pub fn watcher(&self, vehicle: &str) -> Option<Watcher> {
        let watcher =
            if self.setters.has(WATCH_BY_SERVICE) { Watcher::Service } else { Watcher::Tenant };
        (self.watched && Tenant::name_in(vehicle).is_some()).then_some(watcher)
    }

    pub fn has_tenants_watch(&self) -> bool {
        self.watched && !self.setters.has(WATCH_BY_SERVICE)
    }

    /// Whether a tenant is known to have set the tag of this kind.
    pub fn is_declared(&self, pick: &Pick) -> bool {
        self.setters.has(match pick {
            Pick::Watched => WATCH_BY_TENANT,
            Pick::Owner(_) => OWNER_BY_TENANT,
            Pick::Cargo(_) => CARGO_BY_TENANT,
        })
    }

    pub(super) fn has_tenants_tag(&self) -> bool {
        let is_tenants = |word: &str, bit| !word.is_empty() && !self.setters.has(bit);
        self.has_tenants_watch()
            || is_tenants(self.owner, OWNER_BY_SERVICE)
            || is_tenants(self.cargo, CARGO_BY_SERVICE)
    }

    /// A word that is only repeated stays whose it was, so an export can be imported again. A watch
    /// that the service repeats becomes its own, since it then relies on it.
    pub(super) fn edit(&mut self, row: &'a Row, tenant: Option<&Tenant>) -> Result<(), String> {
        let check = |tag: &str, is_services: bool| match tenant.filter(|_| is_services) {
            Some(tenant) => {
                let vehicle = tenant.own(&row.vehicle).unwrap_or_default();
                Err(format!(
                    "the control room has set the {tag} of {vehicle}, and only it can change that"
                ))
            }
            None => Ok(()),
        };
        let is_claimed = tenant.is_none() && Tenant::name_in(&row.vehicle).is_some();
        for (tag, word, new, bit, tenants_bit) in [
            ("owner", &mut self.owner, &row.owner, OWNER_BY_SERVICE, OWNER_BY_TENANT),
            ("cargo", &mut self.cargo, &row.cargo, CARGO_BY_SERVICE, CARGO_BY_TENANT),
        ] {
            if let Some(new) = new.as_deref().filter(|new| new != word) {
                check(tag, self.setters.has(bit))?;
                self.setters.set(bit, is_claimed && !new.is_empty());
                self.setters.set(tenants_bit, tenant.is_some() && !new.is_empty());
                *word = new;
            }
        }
        if let Some(watched) = row.watched.filter(|it| *it != self.watched || tenant.is_none()) {
            check("watch", self.setters.has(WATCH_BY_SERVICE))?;
            self.setters.set(WATCH_BY_SERVICE, is_claimed && watched);
            self.setters.set(WATCH_BY_TENANT, tenant.is_some() && watched);
            self.watched = watched;
        }
        Ok(())
    }
}
