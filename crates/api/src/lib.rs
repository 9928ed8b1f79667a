//! The HTTP interface, over any [`Service`]. `docs/api.md` is its manual.
//!
//! The interface shares a small machine with detection, so everything that a client can make it
//! hold is in one budget ([`Limits`]), and work that grows with a body or a slice runs off the async
//! threads. Other crates add routes through `extra`, and guard them with [`Allowed`].

mod access;
mod admin;
mod bare_refusals;
mod budget;
mod change;
mod error;
mod export;
mod extract;
mod feed;
mod groups;
mod half_close;
mod ingest;
mod limits;
mod metrics;
mod named_fields;
mod openapi;
mod pieces;
mod routes;
mod seeded;
mod serve;
mod short_reads;
mod status;

use std::sync::Arc;

use axum::Router;
use axum::extract::{MatchedPath, Request};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use convoy_service::Service;

pub use access::alias::{Aliases, Viewer};
pub use access::holders::Holders;
pub use access::holdings::Quota;
use access::sign_in;
pub use access::{Access, Allowed, Tenant, scope, tokens};
pub use budget::{Places, Share};
pub use change::{Change, log_read};
pub use error::{ApiError, ErrorBody};
pub use extract::{JsonBody, List, Params, Time, page_limit};
pub use feed::{Notes, TenantEvent, TenantFeed, TenantPage, TriageFeed, Triaged, restart};
pub use limits::{Lane, Limits};
pub use named_fields::read_json;
pub use serve::{Stopping, serve};

pub struct ApiConfig {
    /// This node's URL, for answers that only hold for this node.
    pub node: String,
    pub access: Access,
    pub limits: Limits,
    /// The description of the `extra` routes, merged into `/v1/openapi.json`.
    pub extra_openapi: Option<utoipa::openapi::OpenApi>,
    pub triage: Option<Arc<dyn TriageFeed>>,
}

impl ApiConfig {
    pub fn new(node: String, access: Access) -> Self {
        Self { node, access, limits: Limits::default(), extra_openapi: None, triage: None }
    }
}

/// What the handlers share.
struct Api {
    service: Arc<dyn Service>,
    node: String,
    access: Access,
    issued: Arc<access::issued::Issued>,
    aliases: Aliases,
    quotas: access::quota::Quotas,
    feed: feed::Feed,
    groups: groups::Rosters,
    exports: Places,
    requests: budget::Requests,
    gateway: ingest::Gateway,
    metrics: metrics::HttpMetrics,
}

type ApiState = axum::extract::State<Arc<Api>>;

/// Every route, with those of `extra`. A route is open to all unless it takes an [`Allowed`].
pub fn router(service: Arc<dyn Service>, config: ApiConfig, extra: Router) -> Router {
    let ApiConfig { node, access, limits, extra_openapi, triage } = config;
    let openapi = openapi::route(&access, extra_openapi);
    tokio::spawn(change::enter_left_over(service.clone()));
    let api = Arc::new(Api {
        node,
        access,
        issued: access::issued::Issued::new(service.clone()),
        aliases: Aliases::default(),
        quotas: Default::default(),
        feed: feed::Feed::new(service.clone(), triage, &limits),
        groups: groups::Rosters::default(),
        exports: Places::new(limits.exports_max, "exports"),
        requests: budget::Requests::new(&limits),
        gateway: ingest::Gateway::new(limits),
        metrics: metrics::HttpMetrics::default(),
        service,
    });
    let wrong_method =
        async || ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "this path takes other methods");
    let no_such_path =
        async || ApiError::new(StatusCode::NOT_FOUND, "no such path; /v1/openapi.json lists them");
    let osmand = get(ingest::trackers::osmand_get)
        .post(ingest::trackers::osmand_post)
        .head(ingest::trackers::osmand_head);
    // Many trackers put a slash between their server's address and the query.
    Router::new()
        .route("/v1/positions", post(ingest::positions::post))
        .route("/v1/positions/stream", get(ingest::stream::get))
        .route("/v1/osmand", osmand.clone())
        .route("/v1/osmand/", osmand.clone())
        .route("/v1/osmand/{token}", osmand.clone())
        .route("/v1/osmand/{token}/", osmand)
        .route("/v1/traccar", post(ingest::trackers::traccar))
        .route("/v1/traccar/", post(ingest::trackers::traccar))
        .route("/v1/refusals", get(ingest::refusals::get))
        .route("/v1/alerts", get(feed::get))
        .route("/v1/groups", get(groups::get))
        .route("/v1/export", get(export::get))
        .route("/v1/destinations", post(routes::declare))
        .route("/v1/history", post(routes::seed))
        .route("/v1/route-inputs", get(routes::list))
        .route("/v1/route-checkpoint", get(routes::checkpoint))
        .route("/v1/status", get(status::get))
        .route("/v1/whoami", get(access::whoami))
        .route("/v1/tokens", get(access::issued::list).post(access::issued::post))
        .route("/v1/tokens/{id}", delete(access::issued::delete))
        .route("/v1/sign-in", get(sign_in::get).put(sign_in::put).delete(sign_in::delete))
        .route("/console/sign-in", get(sign_in::is_offered).post(sign_in::begin))
        .route("/console/session", post(sign_in::finish).delete(sign_in::sign_out))
        .route("/v1/admin", post(admin::post))
        .route("/v1/openapi.json", openapi)
        .route("/healthz", get(status::healthz))
        .route("/readyz", get(status::readyz))
        .route("/metrics", get(metrics::get))
        .method_not_allowed_fallback(wrong_method)
        .with_state(api.clone())
        .merge(extra)
        .fallback(no_such_path)
        .layer(axum::middleware::from_fn_with_state(api, around))
}

/// What is done for every request. It is one layer, since each clones all that is inside it.
async fn around(api: ApiState, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let pattern = route.as_ref().map_or("", MatchedPath::as_str);
    let handler = async |request| api.access.answer(&api, request, next).await;
    let response = api.requests.answer(pattern, request, handler).await.into_response();
    api.metrics.count(route, response.status());
    response
}
