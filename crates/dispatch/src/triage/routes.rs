//! Tells route scoring which vehicles are guarded, so that their trips always teach the model.
//!
//! That word lapses, so each is named again in good time, and a new coordinator just names them all.

use std::collections::BTreeMap;
use std::time::Duration;

use convoy_core::{Millis, ROUTE_INPUT_LAPSES_MS, ROUTES_SMALL_FLEET, RouteInput, Vehicle, tenant};
use convoy_service::Result;
use convoy_triage::Rules;
use tokio::time::sleep;

use crate::Dispatch;

const INTERVAL: Duration = Duration::from_secs(20);
/// A vehicle whose plan begins this soon may set out before it does.
const AHEAD_MS: Millis = 3_600_000;
/// A slice takes twice as many.
const REQUEST_VEHICLES: usize = 16_384;
/// The most that are named in half a day, in all and of one tenant. A name outlasts its watch, so
/// without these, watches that keep changing would fill the shards.
const NAMED_MAX: usize = 1 << 18;
const TENANTS_NAMED_MAX: usize = 1 << 13;

/// When each vehicle was last named.
#[derive(Default)]
struct Named(BTreeMap<Vehicle, Millis>);

impl Named {
    /// Those of the guarded that have not been named, or not lately, as far as there is room.
    fn due(&mut self, mut guarded: Vec<Vehicle>, now_ms: Millis) -> Vec<Vehicle> {
        self.0.retain(|_, named_ms| now_ms - *named_ms < ROUTE_INPUT_LAPSES_MS / 2);
        guarded.retain(|vehicle| !self.0.contains_key(vehicle));
        guarded.sort();
        guarded.dedup();
        let mut counts = BTreeMap::<String, usize>::new();
        let mut takes_a_place = |vehicle: &Vehicle| {
            let Some((tenant, _)) = tenant::split(vehicle) else { return true };
            let count = counts.entry(tenant.into()).or_default();
            *count += 1;
            *count <= TENANTS_NAMED_MAX
        };
        self.0.keys().for_each(|vehicle| _ = takes_a_place(vehicle));
        guarded.retain(takes_a_place);
        guarded.truncate(NAMED_MAX.saturating_sub(self.0.len()));
        guarded
    }

    async fn name_guarded(&mut self, dispatch: &Dispatch) -> Result<()> {
        let service = &*dispatch.service;
        let status = service.status().await?;
        // In a small fleet every trip teaches. They are named before it has outgrown that.
        let vehicles: u64 = status.replicas.iter().map(|it| it.vehicles).sum();
        if !status.charter.settings.routes || vehicles < ROUTES_SMALL_FLEET / 4 * 3 {
            return Ok(());
        }
        let (rules, now_ms) = (dispatch.rules.current(service).await?, status.now_ms);
        let mut named = std::mem::take(self);
        let find = move || (named.due(rules.guardable(now_ms..now_ms + AHEAD_MS), now_ms), named);
        let due;
        (due, *self) = dispatch.ranking.run(find).await;
        for some in due.chunks(REQUEST_VEHICLES) {
            service
                .add_route_inputs(some.iter().cloned().map(RouteInput::Guarded).collect())
                .await?;
            self.0.extend(some.iter().map(|vehicle| (vehicle.clone(), now_ms)));
        }
        Ok(())
    }
}

/// Run by the coordinator.
pub async fn run(dispatch: &Dispatch) {
    let mut named = Named::default();
    loop {
        sleep(INTERVAL).await;
        if let Err(error) = named.name_guarded(dispatch).await {
            tracing::debug!(%error, "routes have yet to hear of some guarded vehicles");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn watches_that_keep_changing_take_only_so_much_room() {
        let named_of = |prefix: &str| {
            let mut named = Named::default();
            for round in 0..3 {
                let ids = (0..100_000).map(|number| format!("{prefix}{round}-{number}").into());
                let due = named.due(ids.collect(), round);
                named.0.extend(due.into_iter().map(|vehicle| (vehicle, round)));
            }
            named.0.len()
        };
        assert_eq!([named_of("t"), named_of("acme::")], [NAMED_MAX, TENANTS_NAMED_MAX]);
    }

    #[test]
    fn a_guarded_vehicle_is_named_once_and_again_before_that_lapses() {
        let vehicles = |ids: &[&str]| Vec::from_iter(ids.iter().map(|id| Vehicle::from(*id)));
        let mut named = Named([("a".into(), 0)].into());
        assert_eq!(named.due(vehicles(&["b", "a", "b"]), 1_000), vehicles(&["b"]));
        assert_eq!(named.due(vehicles(&["a"]), ROUTE_INPUT_LAPSES_MS * 3 / 4), vehicles(&["a"]));
    }
}
