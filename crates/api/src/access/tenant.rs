//! Tenants: customers who see only their own vehicles. `journal/tenants.md` has the design.
//!
//! A tenant's vehicle is stored as `TENANT::ID`. The prefix is put on as a request comes in, and taken
//! off as its answer goes out, so nothing behind the interface knows of tenants.

use std::fmt;

use convoy_core::tenant::{SEPARATOR, is_name, split};
use convoy_core::{ReceivedBatch, VEHICLE_BYTES_MAX, Vehicle, check_vehicle};
use convoy_formats::body::Parsed;
use convoy_triage::{Rule, Subject};
use serde::{Deserialize, Serialize};

use crate::ApiError;

#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(try_from = "String")]
#[schema(pattern = "^[a-z0-9_-]{1,40}$")]
pub struct Tenant(String);

impl TryFrom<String> for Tenant {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        const FORM: &str =
            "a tenant's name is 1 to 40 small letters, digits, hyphens or underscores";
        if is_name(&name) { Ok(Self(name)) } else { Err(FORM) }
    }
}

impl fmt::Display for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Tenant {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The ID under which one of its vehicles is stored.
    pub fn stored(&self, own: &str) -> Result<Vehicle, ApiError> {
        check_vehicle(own.as_bytes()).map_err(ApiError::bad_request)?;
        if own.len() > self.id_bytes_max() {
            return Err(ApiError::bad_request(self.too_long()));
        }
        Ok(Vehicle::from_iter([self.as_str(), SEPARATOR, own]))
    }

    fn id_bytes_max(&self) -> usize {
        VEHICLE_BYTES_MAX - self.0.len() - SEPARATOR.len()
    }

    fn too_long(&self) -> String {
        format!("the vehicle's ID has over {} bytes", self.id_bytes_max())
    }

    /// The ID by which it knows a stored vehicle, if that is its own.
    pub fn own<'a>(&self, stored: &'a str) -> Option<&'a str> {
        stored.strip_prefix(self.as_str())?.strip_prefix(SEPARATOR).filter(|it| !it.is_empty())
    }

    /// The name of the tenant that a stored vehicle belongs to.
    pub fn name_in(stored: &str) -> Option<&str> {
        split(stored).map(|it| it.0)
    }

    pub fn of(stored: &str) -> Option<Self> {
        Self::name_in(stored).map(|it| Self(it.into()))
    }

    /// Its own of some stored vehicles, as it knows them.
    pub fn among<'a>(&self, stored: impl IntoIterator<Item = &'a Vehicle>) -> Vec<Vehicle> {
        stored.into_iter().filter_map(|it| self.own(it)).map(Into::into).collect()
    }

    /// The same, for vehicles that come with something.
    pub fn rows<T>(&self, stored: Vec<(Vehicle, T)>) -> Vec<(Vehicle, T)> {
        stored.into_iter().filter_map(|(id, it)| Some((self.own(&id)?.into(), it))).collect()
    }

    /// What the stored IDs of its vehicles begin with.
    pub fn prefix(&self) -> String {
        format!("{self}{SEPARATOR}")
    }

    /// Whether the explanation of such an alert names no other vehicle, and none of the service's zones.
    pub fn may_hear_why(subject: Subject) -> bool {
        use Rule::{Alarm, Corridor, Dark, Frozen, Leap, Stop};
        matches!(
            subject,
            Subject::Silent | Subject::Guard(Alarm | Corridor | Dark | Frozen | Leap | Stop)
        )
    }

    /// Makes the rows that it has sent its own.
    pub(crate) fn claim(&self, sent: Parsed) -> Parsed {
        let vehicles = sent.refused_vehicles.iter().map(|it| self.stored(it.as_ref()?).ok());
        let (mut refused, mut claimed) =
            (Vec::from_iter(sent.refused.into_iter().zip(vehicles)), Parsed::default());
        claimed.refused_alarms = sent.refused_alarms;
        let mut stored = self.prefix().into_bytes();
        let prefix_bytes = stored.len();
        claimed.fixes.reserve(sent.fixes.as_bytes().len() + sent.fixes.len() * prefix_bytes);
        for ((vehicle, fix), index) in sent.fixes.iter().zip(sent.indexes) {
            stored.truncate(prefix_bytes);
            stored.extend_from_slice(vehicle);
            if stored.len() <= VEHICLE_BYTES_MAX {
                claimed.fixes.push(&stored, &fix).expect("both are checked");
                claimed.indexes.push(index);
                continue;
            }
            refused.push(((index as usize, self.too_long()), None));
            claimed
                .refused_alarms
                .extend((!fix.alarms.is_empty()).then_some((index as usize, Ok(fix))));
        }
        refused.sort_by_key(|((index, _), _)| *index);
        (claimed.refused, claimed.refused_vehicles) = refused.into_iter().unzip();
        claimed
    }

    /// Its own of some stored fixes.
    pub(crate) fn select(&self, stored: &ReceivedBatch) -> ReceivedBatch {
        let mut own = ReceivedBatch::default();
        for (vehicle, fix, received_ms) in stored.iter() {
            if let Some(id) = str::from_utf8(vehicle).ok().and_then(|it| self.own(it)) {
                own.push(id.as_bytes(), &fix, received_ms).expect("it was in a batch");
            }
        }
        own
    }
}
