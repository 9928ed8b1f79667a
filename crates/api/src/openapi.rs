//! `GET /v1/openapi.json`, generated from the handlers and their types.

use axum::http::header;
use axum::routing::{MethodRouter, get};
use bytes::Bytes;
use serde_json::{Value, json};
use utoipa::OpenApi;
use utoipa::openapi::path::Operation;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};

use crate::{
    Access, ErrorBody, access, admin, export, feed, groups, ingest, metrics, routes, status,
};

/// What any operation may answer.
const REFUSALS: [(&str, &str); 5] = [
    ("400", "The request is malformed"),
    ("401", "The token is missing or unknown"),
    ("403", "The token lacks the scope, or the request comes from another origin"),
    ("429", "Overloaded: try again after `Retry-After`"),
    ("503", "Unavailable: try another node, or again after `Retry-After`"),
];

/// What an operation with a body may answer too.
const BODY_REFUSALS: [(&str, &str); 3] = [
    ("408", "The body came too slowly"),
    ("413", "The body is too large"),
    ("415", "The body's type or encoding is not supported"),
];

#[derive(OpenApi)]
#[openapi(
    info(title = "convoy", description = "Send vehicle positions, and read the alerts."),
    security(("token" = [])),
    components(schemas(ErrorBody)),
    paths(
        ingest::positions::post,
        ingest::stream::get,
        ingest::trackers::osmand_get,
        ingest::trackers::osmand_post,
        ingest::trackers::traccar,
        ingest::refusals::get,
        feed::get,
        groups::get,
        export::get,
        routes::declare,
        routes::seed,
        routes::list,
        routes::checkpoint,
        status::get,
        status::healthz,
        status::readyz,
        access::whoami,
        access::issued::list,
        access::issued::post,
        access::issued::delete,
        access::sign_in::get,
        access::sign_in::put,
        access::sign_in::delete,
        admin::post,
        metrics::get,
    )
)]
struct Document;

pub fn route<S: Clone + Send + Sync + 'static>(
    access: &Access,
    extra: Option<utoipa::openapi::OpenApi>,
) -> MethodRouter<S> {
    let mut document = Document::openapi();
    if let Some(extra) = extra {
        document.merge(extra);
    }
    if matches!(access, Access::Loopback) {
        document.security = None;
    }
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    for path in document.paths.paths.values_mut() {
        let methods =
            [&mut path.get, &mut path.post, &mut path.put, &mut path.patch, &mut path.delete];
        methods.into_iter().flatten().for_each(add_refusals);
    }
    let mut document = json!(document);
    bound_tuples(&mut document);
    name_orders(&mut document["components"]["schemas"]);
    let json = Bytes::from(document.to_string());
    get(async move || ([(header::CONTENT_TYPE, "application/json")], json))
}

/// Gives each tuple its length by number. `"items": false` says the same, but makes generators such as
/// openapi-python-client refuse the whole document.
fn bound_tuples(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            if let Some(length) = fields.get("prefixItems").and_then(Value::as_array).map(Vec::len)
            {
                fields.remove("items");
                fields.insert("minItems".into(), length.into());
                fields.insert("maxItems".into(), length.into());
            }
            fields.values_mut().for_each(bound_tuples);
        }
        Value::Array(items) => items.iter_mut().for_each(bound_tuples),
        _ => {}
    }
}

/// Gives each order's fields a schema of their own. openapi-python-client leaves out the variants of a
/// union that have an object inline.
fn name_orders(schemas: &mut Value) {
    let variants = schemas["Order"]["oneOf"].as_array_mut().expect("an order is one of several");
    let orders = variants.iter_mut().filter_map(|it| it.get_mut("properties")?.as_object_mut());
    let mut named = Vec::new();
    for (order, fields) in orders.flatten() {
        let name = format!("Order_{order}");
        let reference = json!({ "$ref": format!("#/components/schemas/{name}") });
        named.push((name, std::mem::replace(fields, reference)));
    }
    for (name, fields) in named {
        schemas[name] = fields;
    }
}

fn add_refusals(operation: &mut Operation) {
    let of_body = BODY_REFUSALS.iter().filter(|_| operation.request_body.is_some());
    for &(status, description) in REFUSALS.iter().chain(of_body) {
        let body = Content::new(Some(Ref::from_schema_name("ErrorBody")));
        let response =
            ResponseBuilder::new().description(description).content("application/json", body);
        operation.responses.responses.entry(status.into()).or_insert(response.into());
    }
}
