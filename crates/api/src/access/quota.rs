//! How much of a node its tenants may occupy. One never has more than a few of the places that requests
//! compete for, and all together leave a quarter to the service. Positions have their own admission.

use std::collections::HashMap;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use http_body_util::{BodyExt, Limited};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Tenant;
use crate::feed::events;
use crate::{ApiError, Places, Share};

/// A node takes only one larger file at a time.
const BODY_BYTES_MAX: usize = 2 << 20;
const REQUEST_GAP: Duration = Duration::from_millis(10);
/// So many requests may come sooner than that.
const BURST: u32 = 2_000;

tokio::task_local! {
    /// The tenant whose request is being answered.
    pub(crate) static ASKING: Tenant;
}

/// Requests that compete with each other: what they are called, and how many one tenant and all may have.
fn quota(method: &Method, route: &str) -> (&'static str, usize, usize) {
    match route {
        "/v1/export" => ("exports", 1, 3),
        "/v1/alerts" => ("readers of the feed", 16, 768),
        "/console/pulse" => ("consoles", 16, 768),
        "/v1/search" => ("searches", 4, 24),
        _ if method.is_safe() => ("other reads", 12, 48),
        _ => ("changes", 2, 16),
    }
}

#[derive(Default)]
pub(crate) struct Quotas {
    /// By their tenant, or none for those of all tenants, and their name.
    places: Mutex<HashMap<(Option<Tenant>, &'static str), Places>>,
    /// When each tenant would have made its requests, had it kept to [`REQUEST_GAP`].
    paced: Mutex<HashMap<Tenant, Instant>>,
}

impl Quotas {
    fn pace(&self, tenant: &Tenant) -> Result<(), ApiError> {
        let (now, mut paced) = (Instant::now(), self.paced.lock());
        let due = paced.entry(tenant.clone()).or_insert(now);
        if *due >= now + BURST * REQUEST_GAP {
            let why = format!("of one tenant, this node takes a request every {REQUEST_GAP:?}");
            return Err(ApiError::overloaded(why));
        }
        *due = now.max(*due) + REQUEST_GAP;
        Ok(())
    }

    fn take(&self, tenant: Tenant, method: &Method, route: &str) -> Result<[Share; 2], ApiError> {
        self.pace(&tenant)?;
        let (what, each, together) = quota(method, route);
        let take = |owner, count, whose| {
            let new = || Places::new(count, what);
            let places = self.places.lock().entry((owner, what)).or_insert_with(new).clone();
            let refusal = |_| format!("of {whose}, this node takes {count} {what} at once");
            places.take(1).map_err(refusal).map_err(ApiError::overloaded)
        };
        Ok([take(Some(tenant), each, "one tenant")?, take(None, together, "all tenants")?])
    }

    /// Answers a tenant's request, which keeps its places until its answer has been made.
    pub async fn answer(
        &self,
        tenant: Tenant,
        request: Request,
        next: Next,
    ) -> Result<Response, ApiError> {
        let route = request.extensions().get().map_or("", MatchedPath::as_str);
        if crate::ingest::is_upload(route) {
            return Ok(next.run(request).await);
        }
        if request.body().size_hint().lower() > BODY_BYTES_MAX as u64 {
            let why = "a tenant's request has up to 2 MiB; send it in parts";
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, why));
        }
        let places = match self.take(tenant.clone(), request.method(), route) {
            Err(refusal) if events::are_asked_for(&request) => {
                return events::answer(request.headers(), Err(refusal));
            }
            taken => taken?,
        };
        let request = request.map(|it| Body::new(Limited::new(it, BODY_BYTES_MAX)));
        let response = ASKING.scope(tenant, next.run(request)).await;
        if response.body().size_hint().exact().is_some() {
            return Ok(response);
        }
        let hold = move |frame| {
            let _held = &places;
            frame
        };
        Ok(response.map(|body| Body::new(body.map_frame(hold))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ask(quotas: &Quotas, name: &str, route: &str) -> Option<[Share; 2]> {
        quotas.take(name.to_owned().try_into().unwrap(), &Method::GET, route).ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenant_that_asks_without_pause_is_held_to_its_rate_and_no_other() {
        let quotas = Quotas::default();
        let taken = |name| (0..5_000).filter_map(|_| ask(&quotas, name, "/v1/groups")).count();
        assert_eq!(taken("hog"), 2_000);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!([taken("hog"), taken("bee")], [100, 2_000]);
    }

    #[tokio::test]
    #[should_panic(expected = "K42")]
    async fn open_k42_three_tenants_exports_leave_a_place_for_a_fourth() {
        let quotas = Quotas::default();
        let _held = ["a", "b", "c"].map(|it| ask(&quotas, it, "/v1/export").unwrap());
        assert!(ask(&quotas, "d", "/v1/export").is_some(), "K42");
    }
}
