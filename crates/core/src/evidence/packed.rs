//! A track in about seven bytes a fix, where a [`Fix`] takes 24.
//!
//! A slice's evidence has a minute and a half of every guarded vehicle. So it stays packed on its way
//! and on the coordinator, and triage unpacks one vehicle at a time.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Alarms, Fix, Millis, Point};

/// How a fix differs from the one before in time, latitude and longitude, and its other fields if it has any.
type Step = (Millis, i32, i32, Option<(Option<u16>, Option<u16>, Alarms)>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedTrack(Bytes);

impl PackedTrack {
    pub fn new(track: &[Fix]) -> Self {
        let (mut bytes, mut before) = (Vec::with_capacity(8 * track.len()), Fix::default());
        for fix in track {
            // No comparison sees an accuracy.
            let is_bare = *fix == Fix::new(fix.time_ms, fix.point) && fix.accuracy_m().is_none();
            let step: Step = (
                fix.time_ms - before.time_ms,
                fix.point.lat_e7.wrapping_sub(before.point.lat_e7),
                fix.point.lon_e7.wrapping_sub(before.point.lon_e7),
                (!is_bare).then_some((fix.speed_cms, fix.heading_cdeg, fix.alarms)),
            );
            (bytes, before) = (postcard::to_extend(&step, bytes).expect("a vector has room"), *fix);
        }
        Self(Bytes::copy_from_slice(&bytes))
    }

    pub fn unpack(&self) -> Vec<Fix> {
        let (mut bytes, mut track) = (&self.0[..], Vec::with_capacity(self.0.len() / 4));
        let mut fix = Fix::default();
        while let Ok(((span_ms, north, east, rest), later)) =
            postcard::take_from_bytes::<Step>(bytes)
        {
            let point = Point {
                lat_e7: fix.point.lat_e7.wrapping_add(north),
                lon_e7: fix.point.lon_e7.wrapping_add(east),
            };
            fix = Fix::new(fix.time_ms + span_ms, point);
            if let Some(rest) = rest {
                (fix.speed_cms, fix.heading_cdeg, fix.alarms) = rest;
            }
            track.push(fix);
            bytes = later;
        }
        track
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_track_across_the_antimeridian_comes_back_whole() {
        let [west, east] = [-179.9, 179.9].map(|lon| Point::from_degrees(-84.0, lon));
        let with_speed = Fix { speed_cms: Some(9), ..Fix::new(1_800_000_000_000, east) };
        let mut track = [Fix::new(5, west), with_speed, Fix::new(1_800_000_000_001, west)];
        track[2].state_accuracy(9_000);
        let unpacked = PackedTrack::new(&track).unpack();
        assert_eq!((&unpacked[..], unpacked[2].accuracy_m()), (&track[..], Some(90)));
    }
}
