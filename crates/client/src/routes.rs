//! Declared destinations and past trips.

use std::time::Duration;

use convoy_core::{RouteInput, RouteInputLine, Slice};
use convoy_service::wire::RouteInputs;
use reqwest::{Method, RequestBuilder};

use crate::{Client, ClientError};

const TIME_MAX: Duration = Duration::from_secs(15);
const PART_TIME_MAX: Duration = Duration::from_secs(120);

impl Client {
    /// Saves inputs that are all of one kind, and at most 2 MiB as JSON.
    pub async fn add_route_inputs(&self, inputs: &[RouteInput]) -> Result<(), ClientError> {
        let are_trips = matches!(inputs.first(), Some(RouteInput::PastTrip(_)));
        let path = if are_trips { "/v1/history" } else { "/v1/destinations" };
        let lines: Vec<_> = inputs.iter().map(|input| RouteInputLine::new(None, input)).collect();
        let build = |request: RequestBuilder| request.json(&lines).timeout(TIME_MAX);
        self.request(Method::POST, path, build).await.map(drop)
    }

    /// A part of the checkpoint from which routes can be checked. It is empty if there is none.
    pub async fn route_checkpoint(&self, part: usize) -> Result<Vec<u8>, ClientError> {
        let build =
            |request: RequestBuilder| request.query(&[("part", part)]).timeout(PART_TIME_MAX);
        self.request_bytes(Method::GET, "/v1/route-checkpoint", build).await
    }

    /// A page of the inputs that apply from a slice or later.
    pub async fn route_inputs(&self, from: Slice) -> Result<RouteInputs, ClientError> {
        let build = |request: RequestBuilder| request.query(&[("from", from)]).timeout(TIME_MAX);
        self.request_json(Method::GET, "/v1/route-inputs", build).await
    }
}
