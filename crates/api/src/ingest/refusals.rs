//! Why a fix was refused, and each vehicle's last refusal.
//!
//! A tracker throws its answer away, so this is the only place where its owner can learn why it
//! does not show up. The memory is this process's own: refusals are not worth a write to a log.

use std::num::NonZeroUsize;

use axum::Json;
use convoy_core::time::rfc3339;
use convoy_core::{Fix, Millis, Vehicle, Verdict};
use convoy_service::wire::{LastRefusal, RefusalLookup};
use convoy_service::{Code, RefusalStatus, ServiceError};
use lru::LruCache;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::{Allowed, ApiState, Params, scope};

const VEHICLES_MAX: NonZeroUsize = NonZeroUsize::new(100_000).unwrap();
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
type Remembered = (Millis, RefusalStatus, Box<str>);

/// The last final refusal of the vehicles that were refused most recently.
pub struct Memory(Mutex<LruCache<Vehicle, Remembered>>);

impl Default for Memory {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(VEHICLES_MAX)))
    }
}

impl Memory {
    pub fn note(&self, vehicle: &[u8], at_ms: Millis, status: RefusalStatus, reason: &str) {
        if status != RefusalStatus::Retry
            && let Ok(vehicle) = Vehicle::from_utf8(vehicle)
        {
            let reason = reason[..reason.floor_char_boundary(REASON_BYTES_MAX)].into();
            self.0.lock().put(vehicle, (at_ms, status, reason));
        }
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
    let last = stored.ok().and_then(|it| api.gateway.refusals.0.lock().peek(&it).cloned());
    let last = last.map(|(at_ms, status, reason)| LastRefusal {
        at: rfc3339(at_ms),
        status,
        reason: reason.into(),
    });
    Json(RefusalLookup { node: api.node.clone(), vehicle, last })
}
