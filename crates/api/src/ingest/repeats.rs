//! What a request shows about its alarms, so that a copy of a press is not taken for a new one.

use std::collections::BTreeMap;

use convoy_core::{DeliveryId, Fix, Millis, vehicle_hash};
use convoy_formats::body::Parsed;

/// Gives the alarms of a request that has an `Idempotency-Key` their IDs. Those rest on the body too, so
/// a key that is used again for another request hides nothing.
pub fn identify(parsed: &mut Parsed, key: &[u8], body: &[u8]) {
    let source = [key, &vehicle_hash(body).to_le_bytes()].concat();
    parsed
        .change_alarms(|row, _, fix| fix.alarms.delivered_as(DeliveryId::new(&source, row as u64)));
}

/// Marks the alarms that come with their vehicle's next positions, as a tracker's backlog does. Their
/// clock has run on from their time. A position from much later shows no such thing: the tracker may
/// have had no fix meanwhile, and have put the time of its last on each press.
pub fn mark_backlogs(parsed: &mut Parsed) {
    let mut times_ms = BTreeMap::<Vec<u8>, Vec<Millis>>::new();
    for (vehicle, ..) in parsed.to_send().filter(|it| !it.1.alarms.is_empty()) {
        times_ms.entry(vehicle.into()).or_default();
    }
    for (vehicle, fix) in parsed.fixes.iter() {
        times_ms.get_mut(vehicle).into_iter().for_each(|it| it.push(fix.time_ms));
    }
    times_ms.values_mut().for_each(|it| it.sort_unstable());
    parsed.change_alarms(|_, vehicle, fix| {
        let track = &times_ms[vehicle];
        let next_ms = track.get(track.partition_point(|it| *it <= fix.time_ms));
        match next_ms.is_some_and(|it| it - fix.time_ms <= Fix::RESENT_WITHIN_MS) {
            true => fix.alarms.marked_old(),
            false => fix.alarms,
        }
    });
}
