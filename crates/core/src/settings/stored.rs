//! The binary form of [`Settings`], which many checkpoints and log entries contain.
//!
//! It starts with a negative version, where releases up to 0.3.0 had the positive `slice_ms`. So
//! every format that holds settings reads both forms, and keeps its own version when one is added.
//! To add a setting, give it the value in [`from_unversioned`] that leaves an older cluster as it is.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Settings;

const VERSION: i64 = -2;

/// The fields alone, as serde derives them.
#[derive(Serialize, Deserialize)]
struct Fields(#[serde(with = "Settings")] Settings);

/// What followed `slice_ms` up to release 0.3.0.
type Unversioned = (i64, f64, u32, i64, u32, i64, i64, i64, i64, u32, f64, bool);

fn from_unversioned(slice_ms: i64, rest: Unversioned) -> Settings {
    Settings {
        slice_ms,
        lateness_ms: rest.0,
        radius_m: rest.1,
        group_size: rest.2,
        duration_ms: rest.3,
        density: rest.4,
        gap_ms_max: rest.5,
        reckon_ms_max: rest.6,
        look_back_ms: rest.7,
        ahead_ms_max: rest.8,
        crowd_above: rest.9,
        speed_mps_max: rest.10,
        routes: rest.11,
        route_memory_mib: 0,
        rejudge_slices: 0,
        linger_slices: 0,
        warning_slices: 0,
    }
}

impl Serialize for Settings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        (VERSION, Fields(*self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Settings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(2, AnyVersion)
    }
}

struct AnyVersion;

impl<'de> Visitor<'de> for AnyVersion {
    type Value = Settings;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("settings in a known version")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Settings, A::Error> {
        let settings = match parts.next_element()? {
            Some(VERSION) => parts.next_element()?.map(|Fields(settings)| settings),
            Some(slice_ms @ 1..) => parts.next_element()?.map(|it| from_unversioned(slice_ms, it)),
            _ => None,
        };
        settings.ok_or_else(|| A::Error::custom("the settings are in an unknown version"))
    }
}
