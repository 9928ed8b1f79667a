//! Why a fix was refused, and each vehicle's last refusal.
//!
//! A tracker throws its answer away, so this is the only place where its owner can learn why it
//! does not show up. The memory is this process's own: refusals are not worth a write to a log.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Json;
use convoy_core::time::rfc3339;
use convoy_core::{Fix, Millis, Vehicle, Verdict};
use convoy_service::wire::{LastRefusal, RefusalLookup};
use convoy_service::{Code, Refusal, RefusalStatus, ServiceError};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::{Allowed, ApiState, Params, scope};

const VEHICLES_A_GENERATION: usize = 100_000;
const REASON_BYTES_MAX: usize = 200;

/// What the client is told of a verdict; `None` if the fix is saved.
pub fn word(
    verdict: Verdict,
    fix: &Fix,
    now_ms: Millis,
    retry_cause: Option<&ServiceError>,
) -> Option<(Code, String)> {
    let (code, hint) = match (verdict, retry_cause) {
        (Verdict::Saved | Verdict::Repeat, _) => return None,
        (Verdict::Retry, Some(cause)) => return Some((cause.code(), cause.to_string())),
        (Verdict::Retry, None) | (Verdict::Moved, _) => (Code::Unavailable, ""),
        (Verdict::Conflict, _) => (Code::Conflict, ""),
        (Verdict::Late, _) => (Code::TooOld, zone_hint(now_ms - fix.time_ms)),
        (Verdict::Kept, _) => (Code::Closed, zone_hint(now_ms - fix.time_ms)),
        (Verdict::Erased, _) => (Code::Erased, ""),
        (Verdict::Deferred, _) => (Code::Deferred, ""),
        (Verdict::Ahead, _) => (Code::Ahead, zone_hint(fix.time_ms - now_ms)),
    };
    Some((code, convoy_formats::explain(verdict, fix, now_ms) + hint))
}

fn zone_hint(error_ms: Millis) -> &'static str {
    const HOUR_MS: Millis = 3_600_000;
    let hours = (error_ms + HOUR_MS / 2) / HOUR_MS;
    match (1..=14).contains(&hours) && (error_ms - hours * HOUR_MS).abs() < 60_000 {
        true => "; it is off by whole hours, so check the sender's time zone",
        false => "",
    }
}

/// When, what and why.
type Remembered = (Millis, RefusalStatus, Arc<str>);

/// The last final refusal of the vehicles that were refused most recently, in two generations, the
/// newer first. An exact order of use would cost several cache misses for each refusal.
#[derive(Default)]
pub struct Memory(Mutex<[HashMap<Vehicle, Remembered>; 2]>);

impl Memory {
    pub fn note(&self, refused: &[(Option<&[u8]>, Refusal)], at_ms: Millis) {
        let [newer, older] = &mut *self.0.lock();
        for (vehicle, Refusal { status, reason, .. }) in refused {
            let vehicle = vehicle.filter(|_| *status != RefusalStatus::Retry);
            let Some(Ok(vehicle)) = vehicle.map(Vehicle::from_utf8) else { continue };
            if newer.len() == VEHICLES_A_GENERATION {
                std::mem::swap(newer, older);
                newer.clear();
            }
            let reason = match reason.len() <= REASON_BYTES_MAX {
                true => reason.clone(),
                false => reason[..reason.floor_char_boundary(REASON_BYTES_MAX)].into(),
            };
            newer.insert(vehicle, (at_ms, *status, reason));
        }
    }

    fn last(&self, vehicle: &str) -> Option<Remembered> {
        self.0.lock().iter().find_map(|generation| generation.get(vehicle).cloned())
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RefusalQuery {
    vehicle: String,
}

/// Look up a vehicle's last refusal on this node
#[utoipa::path(get, path = "/v1/refusals", operation_id = "refusals", tag = "positions",
    params(RefusalQuery),
    responses((status = 200, description = "What this node remembers", body = RefusalLookup)))]
pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    api: ApiState,
    Params(RefusalQuery { vehicle }): Params<RefusalQuery>,
) -> Json<RefusalLookup> {
    let stored = caller.tenant.map_or(Ok(vehicle.as_str().into()), |it| it.stored(&vehicle));
    let last = stored.ok().and_then(|it| api.gateway.refusals.last(&it));
    let last = last.map(|(at_ms, status, reason)| LastRefusal {
        at: rfc3339(at_ms),
        status,
        reason: reason.to_string(),
    });
    Json(RefusalLookup { node: api.node.clone(), vehicle, last })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_latest_refusal_of_the_latest_vehicles() {
        let (memory, refusal) = (Memory::default(), Refusal::new(0, Code::Closed, String::new()));
        let refuse = |vehicles: std::ops::Range<usize>, at_ms| {
            for vehicle in vehicles.map(|it| it.to_string()) {
                memory.note(&[(Some(vehicle.as_bytes()), refusal.clone())], at_ms);
            }
        };
        let when = |vehicle| memory.last(vehicle).map(|it| it.0);
        refuse(0..VEHICLES_A_GENERATION + 1, 1);
        refuse(1..2, 2);
        assert_eq!([when("0"), when("1")], [Some(1), Some(2)]);
        refuse(2..VEHICLES_A_GENERATION + 2, 3);
        assert_eq!([when("0"), when("1")], [None, Some(2)]);
    }
}
