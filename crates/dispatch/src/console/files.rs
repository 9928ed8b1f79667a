//! The console's files, which are compiled in.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Scripts and styles come from this node alone, and no string can become markup. Requests may go
/// to the cluster's other nodes, and images to a tile server.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' https: http:; connect-src 'self' https: http:; base-uri 'none'; \
    form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! files {
    ($($name:literal),* $(,)?) => { &[$(($name, include_str!(concat!("../../web/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "icon.svg",
    "style.css",
    "small.css",
    "main.js",
    "api.js",
    "banner.js",
    "dom.js",
    "edit.js",
    "live.js",
    "sound.js",
    "words.js",
    "map/canvas.js",
    "map/layers.js",
    "map/tiles.js",
    "map/traffic.js",
    "pages/alerts.js",
    "pages/cluster.js",
    "pages/fields.js",
    "pages/incident.js",
    "pages/log.js",
    "pages/nearby.js",
    "pages/outline.js",
    "pages/pages.css",
    "pages/plan-form.js",
    "pages/plans.js",
    "pages/replay.js",
    "pages/rows.js",
    "pages/search.js",
    "pages/settings.js",
    "pages/vehicle.js",
    "pages/webhooks.js",
    "pages/zones.js",
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(name, text)| {
        let content_type = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript; charset=utf-8",
        };
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::REFERRER_POLICY, "strict-origin"),
        ];
        let path = if name == "index.html" { "/".into() } else { format!("/console/{name}") };
        router.route(&path, get(async move || (headers, text)))
    })
}
