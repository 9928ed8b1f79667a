//! Keeps one tenant from taking all the room for destinations.
//!
//! The shards count the open ones, but not whose they are. Each lapses within a day, so a tenant holds at
//! most what it has declared today and yesterday. A new coordinator counts from zero, which gives a tenant
//! one more share of what is free.

use std::collections::HashMap;

use convoy_core::{Millis, RouteInput, tenant};
use convoy_service::{Result, ServiceError};

const DAY_MS: Millis = 86_400_000;

#[derive(Default)]
pub struct TenantDestinations {
    day: i64,
    /// Of that day, and of the one before.
    counts: [HashMap<String, u64>; 2],
}

/// The tenant that has sent an input, if one has.
pub fn sender(input: &RouteInput) -> Option<&str> {
    let (vehicle, _) = input.destination().filter(|_| !input.is_firm())?;
    Some(tenant::split(vehicle)?.0)
}

impl TenantDestinations {
    /// Counts `more` declarations, unless they pass the tenant's share of the `free` room.
    pub fn take(
        &mut self,
        name: &str,
        more: u64,
        [free, limit]: [u64; 2],
        now_ms: Millis,
    ) -> Result<()> {
        for _ in (self.day..now_ms / DAY_MS).take(2) {
            self.counts = [HashMap::new(), std::mem::take(&mut self.counts[0])];
        }
        self.day = now_ms / DAY_MS;
        let own: u64 = self.counts.iter().filter_map(|it| it.get(name)).sum();
        if more > 0 && !tenant::may_hold(own + more, free.saturating_sub(more), limit) {
            let why = "room for destinations is short, and this tenant has declared its share";
            return Err(ServiceError::Overloaded(why.into()));
        }
        *self.counts[0].entry(name.into()).or_default() += more;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_tenants_leave_room_to_the_next_and_get_their_own_back() {
        let (mut tenants, limit, mut free) = (TenantDestinations::default(), 100_000, 100_000);
        for hog in ["a", "b", "c"] {
            while tenants.take(hog, 100, [free, limit], DAY_MS).is_ok() {
                free -= 100;
            }
        }
        let mut may =
            |name, more, day| tenants.take(name, more, [free, limit], day * DAY_MS).is_ok();
        assert!(may("next", 2_000, 1) && may("a", 0, 1));
        assert_eq!([may("a", 1, 2), may("a", 1, 3)], [false, true]);
    }
}
