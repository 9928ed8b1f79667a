//! What every node of a cluster must agree on, and from which slice each change to it holds.

use std::fmt;
use std::ops::RangeInclusive;

use convoy_core::{Millis, Settings, SettingsChange, Slice};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

/// Names all that nodes say to each other, store and compute. See `docs/formats.md`.
pub type ClusterVersion = u8;

/// The cluster versions that this build speaks.
pub const CLUSTER_VERSIONS: RangeInclusive<ClusterVersion> = SIXTH_VERSION..=SIXTH_VERSION;
/// That of the slices which release 0.4.0, or an earlier one, has judged.
pub const FIRST_VERSION: ClusterVersion = 1;
/// That of the slices which release 0.5.0 has judged.
pub const SECOND_VERSION: ClusterVersion = 2;
/// That of the slices which release 0.6.0 has judged.
pub const THIRD_VERSION: ClusterVersion = 3;
/// That of the slices which release 0.6.1 has judged.
pub const FOURTH_VERSION: ClusterVersion = 4;
/// That of the slices which the preview of 0.7.0, commit `dd199e02`, has judged.
pub const FIFTH_VERSION: ClusterVersion = 5;
/// That of this release. `docs/formats.md` lists what it changes.
pub const SIXTH_VERSION: ClusterVersion = 6;

/// What a cluster was founded with, and what has changed since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Charter {
    pub cluster: String,
    /// The settings at the founding.
    pub settings: Settings,
    /// The first slice that the cluster could take fixes for.
    pub first_slice: i64,
    /// How many times faster than real time the clock runs: 1, except in demos and tests.
    pub clock_speed: u32,
    /// The instant at which a fast clock agreed with real time.
    pub clock_origin_ms: i64,
    /// The cluster versions that have been in force, oldest first.
    #[serde(default)]
    pub versions: Vec<VersionChange>,
    /// The changes of the settings, past and to come, oldest first.
    #[serde(default)]
    pub changes: Vec<SettingsChange>,
}

/// A cluster version, with the slice from which its rules hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VersionChange {
    /// The first slice that it applies to.
    pub from_slice: i64,
    /// The cluster version, which is 1 before the first change.
    pub version: u8,
}

impl Charter {
    /// The settings that hold in a slice, and since when.
    pub fn at(&self, slice: Slice) -> SettingsChange {
        self.settings.at(&self.changes, slice)
    }

    /// See [`Settings::for_routes`].
    pub fn for_routes(&self, slice: Slice) -> Settings {
        self.settings.for_routes(&self.changes, slice)
    }

    /// The cluster's time at an instant of real time.
    pub fn clock_ms(&self, real_ms: Millis) -> Millis {
        self.clock_origin_ms + (real_ms - self.clock_origin_ms) * i64::from(self.clock_speed)
    }

    /// The inverse of [`Self::clock_ms`].
    pub fn real_ms(&self, clock_ms: Millis) -> Millis {
        self.clock_origin_ms + (clock_ms - self.clock_origin_ms) / i64::from(self.clock_speed)
    }

    /// The cluster version in force, which says what may be sent, logged and stored.
    pub fn version(&self) -> ClusterVersion {
        self.version_at(Slice::MAX)
    }

    /// The cluster version whose rules a slice is judged by.
    pub fn version_at(&self, slice: Slice) -> ClusterVersion {
        let latest = self.versions.iter().rfind(|change| change.from_slice <= slice);
        latest.map_or(FIRST_VERSION, |change| change.version)
    }
}

/// The binary form starts with this, where releases up to 0.3.0 had the cluster's ID.
const STORED_MARK: &str = "2";

/// The fields alone, as serde derives them.
#[derive(Serialize, Deserialize)]
struct Fields(#[serde(with = "Charter")] Charter);

impl Serialize for Charter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        (STORED_MARK, Fields(self.clone())).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Charter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(2, EitherForm)
    }
}

struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = Charter;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a charter")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Charter, A::Error> {
        let cut_short = || A::Error::custom("the charter is cut short");
        let cluster: String = parts.next_element()?.ok_or_else(cut_short)?;
        if cluster == STORED_MARK {
            return parts.next_element()?.map(|Fields(charter)| charter).ok_or_else(cut_short);
        }
        let (settings, first_slice, clock_speed, clock_origin_ms) =
            parts.next_element()?.ok_or_else(cut_short)?;
        let (versions, changes) = Default::default();
        Ok(Charter {
            cluster,
            settings,
            first_slice,
            clock_speed,
            clock_origin_ms,
            versions,
            changes,
        })
    }
}
