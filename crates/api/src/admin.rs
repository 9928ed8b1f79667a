//! Operators' orders.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use convoy_core::Slice;
use convoy_service::{Charter, ClusterStatus, Order, TIMELINE_HEADER};

use crate::extract::vehicle_id;
use crate::{Allowed, ApiError, ApiState, Change, ErrorBody, JsonBody, log_read, scope};

/// A century. Beyond it, arithmetic on the period could wrap around and delete what is recent.
const RETENTION_S_MAX: u64 = 36_525 * 86_400;
/// By default, new settings hold from so many slices after the latest close.
const LEAD_SLICES: Slice = 3;

/// Adds the settings that an order names, and what they would have been without it.
fn of_settings(
    change: Change,
    charter: &Charter,
    values: &BTreeMap<String, f64>,
    from_slice: Option<Slice>,
) -> Change {
    let slice = from_slice.unwrap_or(charter.settings.closed_at(change.at_ms) + LEAD_SLICES);
    let old = serde_json::json!(charter.at(slice).settings);
    let was = values.keys().filter_map(|name| Some(format!("{name} {}", old.get(name)?.as_f64()?)));
    let new = values.iter().map(|(name, value)| format!("{name} {value}"));
    let from = from_slice.map(|slice| format!(", from slice {slice}")).unwrap_or_default();
    change.with(Change::list(new) + &from).replacing(Change::list(was))
}

/// Drain, remove or recover a node, change settings or retention, erase a vehicle, or back up
#[utoipa::path(post, path = "/v1/admin", operation_id = "order", tag = "cluster",
    request_body = Order,
    responses(
        (status = 200, description = "The order, which has been taken", body = Order),
        (status = 404, description = "No node has that address", body = ErrorBody),
        (status = 409, description = "It cannot be carried out as things stand", body = ErrorBody),
    ))]
pub async fn post(
    admin: Allowed<scope::Admin>,
    api: ApiState,
    headers: HeaderMap,
    JsonBody(order): JsonBody<Order>,
) -> Result<impl IntoResponse, ApiError> {
    if let Order::Retain { seconds }
    | Order::RetainFixes { seconds }
    | Order::RetainAlerts { seconds } = order
        && seconds > RETENTION_S_MAX
    {
        let why = format!("seconds may be at most {RETENTION_S_MAX}; 0 keeps everything");
        return Err(ApiError::bad_request(why));
    }
    let key = headers.get("idempotency-key").map_or(&[][..], |key| key.as_bytes());
    let (service, by) = (&*api.service, admin.name.clone());
    match &order {
        // It is carried out on many logs, so no one commit can hold it and its entry.
        Order::Erase { vehicle } => {
            vehicle_id(vehicle)?;
            service.learn_time().await?;
            let change = Change::new(by, service.stamp_ms().await?, "erasure.ordered", vehicle);
            service.append(Vec::new(), change.append()).await?;
            service.order_once(order.clone(), key).await?;
            log_read(&api.service, Change { what: "erasure.taken".into(), ..change }).await;
        }
        Order::Set { values, from_slice } => {
            service.learn_time().await?;
            let change = Change::new(by, service.stamp_ms().await?, "settings.ordered", "");
            let describe = |status: &ClusterStatus| {
                of_settings(change.clone(), &status.charter, values, *from_slice).append()
            };
            service.order_logged(order.clone(), key, &describe).await?;
        }
        Order::Retain { seconds }
        | Order::RetainFixes { seconds }
        | Order::RetainAlerts { seconds } => {
            let of = match order {
                Order::RetainFixes { .. } => "fixes",
                Order::RetainAlerts { .. } => "alerts",
                _ => "alerts and fixes",
            };
            let change = Change::new(by, service.stamp_ms().await?, "retention.set", of);
            let describe = |ClusterStatus { retention_s, fixes_retention_s, .. }: &_| {
                let was = format!("alerts {retention_s} s, fixes {fixes_retention_s} s");
                change.clone().with(format!("{seconds} s")).replacing(was).append()
            };
            service.order_logged(order.clone(), key, &describe).await?;
        }
        _ => service.order_once(order.clone(), key).await?,
    }
    tracing::info!(?order, by = admin.name, "took an order");
    let timeline = api.service.timeline().ok().map(|name| [(TIMELINE_HEADER, name)]);
    Ok((timeline, Json(order)))
}
