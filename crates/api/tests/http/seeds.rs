//! Past trips for the route model.

use crate::fake::Node;

/// The scripted service, like a log that has forgotten a request, takes every repeat.
#[tokio::test]
async fn a_seed_of_many_requests_teaches_once_however_often_it_is_sent() {
    let (node, requests) = (Node::open().await, 0..300);
    let client = node.client();
    for start_ms in requests.clone().chain(requests) {
        let point =
            |at: i64| (start_ms + at * 60_000, convoy_core::Point::from_degrees(50.0, at as f64));
        let trip = convoy_core::RouteInput::PastTrip(vec![point(1), point(2)]);
        client.add_route_inputs(&[trip]).await.unwrap();
    }
    assert_eq!(node.fake.script.lock().route_inputs.len(), 300);
}
