//! Gets alerts to dispatchers: the console, acknowledgements, priorities, tags, zones, mutes and
//! webhooks.
//!
//! Everything here reads the alert feed and never writes to it, so nothing that a dispatcher does
//! can change what is recorded. What people decide (`actions`, `rules`) and how far each webhook
//! has come (`webhooks`) is kept in the service's replicated records and ledgers, and so is
//! what `triage` finds. What consoles look at is the
//! `board`, which each node derives for itself while somebody is looking.
//!
//! `docs/console.md` and `docs/webhooks.md` are the manuals.

mod actions;
mod alarms;
mod board;
mod console;
mod incidents;
mod input;
mod ledger;
mod locate;
mod losses;
#[cfg(test)]
mod lost_log_tests;
#[cfg(test)]
mod reset_tests;
mod rules;
mod store;
mod store_reads;
mod tags;
#[cfg(test)]
mod testing;
mod triage;
mod vehicles;
mod webhooks;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::{delete, get, post, put};
use convoy_api::{Aliases, Lane, Places, Tenant, Viewer};
use convoy_service::Service;
use utoipa::OpenApi;

pub use self::alarms::verify::AlarmPage;
pub use self::rules::files::RuleFiles;
pub use self::triage::inputs::TriageInputs;

/// Replays that may run or wait at once.
const REPLAYS_MAX: usize = 64;
const SEARCHES_MAX: usize = 32;
const SCANS_MAX: usize = 2;
const PULSES_MAX: usize = 1024;

pub struct Dispatch {
    service: Arc<dyn Service>,
    aliases: Aliases,
    rules: rules::Cache,
    old_saves: tokio::sync::Mutex<rules::old_plans::Saves>,
    board: board::Shared,
    status: console::StatusCache,
    overview: console::map::Overview,
    history: incidents::history::History,
    last_saved: console::last_saved::LastSaved,
    replays: console::replays::Replays,
    gaps: vehicles::last_seen::Gaps,
    /// Taken to add actions, which would otherwise refuse each other.
    acting: tokio::sync::Mutex<()>,
    tagging: tokio::sync::Mutex<()>,
    /// The node's `memory`.
    memory_bytes: AtomicU64,
    periods: incidents::period::Periods,
    store_reads: store_reads::StoreReads,
    triage: triage::Shared,
    alarms: alarms::Shared,
    searches: Places,
    scans: Places,
    pulses: Places,
    uploads: Places,
    /// For reading files and the past.
    bulk: Lane,
    /// For triage, which webhooks wait for.
    ranking: Lane,
    /// For rendering tracks and maps.
    lane: Lane,
}

type Shared = axum::extract::State<Arc<Dispatch>>;

#[derive(OpenApi)]
#[openapi(paths(
    incidents::list,
    incidents::get,
    incidents::replay::get,
    actions::post,
    actions::post_many,
    actions::log::actions,
    actions::log::log,
    rules::import::post,
    rules::zones::list,
    rules::zones::put,
    rules::zones::patch,
    rules::zones::delete,
    incidents::search::get,
    tags::endpoints::get,
    tags::endpoints::post,
    triage::feed::get,
    triage::inputs::get,
    alarms::verify::get,
    triage::weights::get,
    triage::weights::put,
    vehicles::search,
    vehicles::get,
    vehicles::nearby::get,
    vehicles::nearby::post,
    webhooks::change::test,
    rules::plans::list,
    rules::plans::put,
    rules::plans::delete,
    rules::mutes::list,
    rules::mutes::post,
    rules::mutes::delete,
    webhooks::endpoints::list,
    webhooks::change::put,
    webhooks::change::patch,
    webhooks::change::delete,
    webhooks::tenants::list,
    webhooks::tenants::put,
    webhooks::tenants::delete,
))]
struct Document;

impl Dispatch {
    pub fn new(service: Arc<dyn Service>) -> Arc<Self> {
        Arc::new(Self {
            service,
            aliases: Aliases::default(),
            rules: rules::Cache::default(),
            old_saves: Default::default(),
            board: board::Shared::default(),
            status: console::StatusCache::default(),
            overview: console::map::Overview::default(),
            history: incidents::history::History::new(REPLAYS_MAX),
            pulses: Places::new(PULSES_MAX, "consoles"),
            last_saved: Default::default(),
            replays: Default::default(),
            gaps: Default::default(),
            acting: Default::default(),
            uploads: Places::new(1, "large file"),
            bulk: Lane::new(1),
            ranking: Lane::new(1),
            tagging: Default::default(),
            memory_bytes: u64::MAX.into(),
            periods: Default::default(),
            store_reads: Default::default(),
            triage: Default::default(),
            alarms: Default::default(),
            scans: Places::new(SCANS_MAX, "searches by place"),
            searches: Places::new(SEARCHES_MAX, "searches"),
            lane: Lane::new(1),
        })
    }

    async fn viewer(&self, tenant: Option<Tenant>) -> convoy_service::Result<Option<Viewer>> {
        self.aliases.viewer(&*self.service, tenant).await
    }

    /// Has it refuse the tags that a node with this much `memory` could not hold.
    pub fn keep_within(&self, memory_bytes: u64) {
        self.memory_bytes.store(memory_bytes, Ordering::Relaxed);
    }

    /// The description of the routes under `/v1`. Those under `/console` serve only the console.
    pub fn openapi() -> utoipa::openapi::OpenApi {
        Document::openapi()
    }

    /// The routes to pass to [`convoy_api::router`] as `extra`.
    pub fn routes(self: &Arc<Self>) -> Router {
        use webhooks::{change, endpoints, tenants};
        Router::new()
            .route("/v1/incidents", get(incidents::list))
            .route("/v1/incidents/{id}", get(incidents::get))
            .route("/v1/incidents/{id}/tracks", get(incidents::replay::get))
            .route("/v1/incidents/{id}/actions", post(actions::post))
            .route("/v1/actions", get(actions::log::actions).post(actions::post_many))
            .route("/v1/log", get(actions::log::log))
            .route(
                "/v1/zones",
                get(rules::zones::list)
                    .post(rules::import::post)
                    .layer(DefaultBodyLimit::max(rules::import::BODY_BYTES_MAX)),
            )
            .route(
                "/v1/zones/{name}",
                put(rules::zones::put).patch(rules::zones::patch).delete(rules::zones::delete),
            )
            .route("/v1/plans", get(rules::plans::list))
            .route("/v1/plans/{name}", put(rules::plans::put).delete(rules::plans::delete))
            .route("/v1/mutes", get(rules::mutes::list).post(rules::mutes::post))
            .route("/v1/mutes/{id}", delete(rules::mutes::delete))
            .route("/v1/webhooks", get(endpoints::list))
            .route(
                "/v1/webhooks/{name}",
                put(change::put).patch(change::patch).delete(change::delete),
            )
            .route("/v1/webhooks/{name}/test", post(change::test))
            .route("/v1/tenant-webhooks", get(tenants::list))
            .route("/v1/tenant-webhooks/{tenant}", put(tenants::put).delete(tenants::delete))
            .route("/v1/search", get(incidents::search::get))
            .route("/v1/triage", get(triage::feed::get))
            .route("/v1/triage/inputs/{after}", get(triage::inputs::get))
            .route("/v1/triage/alarms/{after}", get(alarms::verify::get))
            .route("/v1/priorities", get(triage::weights::get).put(triage::weights::put))
            .route(
                "/v1/tags",
                get(tags::endpoints::get)
                    .post(tags::endpoints::post)
                    .layer(DefaultBodyLimit::max(tags::endpoints::BODY_BYTES_MAX)),
            )
            .route("/v1/nearby", get(vehicles::nearby::get).post(vehicles::nearby::post))
            .route("/v1/vehicles", get(vehicles::search))
            .route("/v1/vehicles/{id}", get(vehicles::get))
            .merge(console::routes())
            .route_layer(axum::middleware::from_fn_with_state(self.clone(), console::writes::heed))
            .with_state(self.clone())
    }

    /// Lets a console that another node served carry on with this one. Wrap the whole router.
    pub fn admit_peers_pages(self: &Arc<Self>, router: Router) -> Router {
        let admit = axum::middleware::from_fn_with_state(self.clone(), console::origins::admit);
        Router::new().fallback_service(router).layer(admit)
    }

    /// Keeps the board current while it is wanted, and delivers webhooks while this node is the
    /// coordinator. It never returns; drop it to stop.
    pub async fn run(self: Arc<Self>) {
        tokio::join!(board::follow(self.clone()), self.coordinate());
    }

    /// Those of the coordinator's duties that need the whole past of the rules. It never returns.
    async fn judge(self: &Arc<Self>) {
        rules::legacy::convert(self).await;
        tokio::join!(
            triage::run(self),
            rules::old_plans::settle_all(self),
            rules::room::sweep_for_ever(self),
        );
    }

    /// Does the coordinator's duties, whenever this node is that.
    async fn coordinate(self: &Arc<Self>) {
        let until = |is_wanted| self.service.until_coordinator(is_wanted);
        loop {
            until(true).await;
            tokio::select! {
                () = until(false) => {}
                () = webhooks::run_endpoints(self) => {}
                () = alarms::run(self) => {}
                () = self.judge() => {}
                () = console::writes::sweep_for_ever(&*self.service) => {}
                () = actions::pins::sweep_for_ever(&*self.service) => {}
            }
        }
    }
}
