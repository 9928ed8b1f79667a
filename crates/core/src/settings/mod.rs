//! The numbers that define a group. Some can [change] while a cluster runs.

mod change;
mod stored;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

pub use self::change::SettingsChange;
use crate::{Millis, Slice};

/// The most that a cluster gives to route alerts by itself, and what a file gets.
pub const ROUTE_MEMORY_MIB_USUAL: u32 = 1_024;

/// The furthest that a warning can look ahead.
pub const WARNING_SLICES_MAX: usize = 6;
/// The most vehicles in one warning, whatever a crowd is. Each is tested against every other.
const WARNING_SIZE_MAX: u32 = 200;

const STRAGGLER_MS: Millis = 20_000;

/// The detection settings.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Settings {
    /// The length of a slice.
    pub slice_ms: i64,
    /// How long after its end a slice closes.
    pub lateness_ms: i64,
    /// How near two vehicles must be to count as neighbours, before slack.
    pub radius_m: f64,
    /// The fewest vehicles that make a group.
    pub group_size: u32,
    /// How long they must stay together: a whole number of slices.
    pub duration_ms: i64,
    /// DBSCAN's minPts, the vehicle itself included. It counts as `group_size` if that is less.
    pub density: u32,
    /// The longest gap between two fixes that a leg bridges.
    pub gap_ms_max: i64,
    /// The longest dead reckoning past a vehicle's last fix.
    pub reckon_ms_max: i64,
    /// How far before a slice's start its view reaches.
    pub look_back_ms: i64,
    /// How far ahead of the clock a fix may be.
    pub ahead_ms_max: i64,
    /// A group with more members than this is a crowd.
    pub crowd_above: u32,
    /// The top speed of a possible step.
    pub speed_mps_max: f64,
    /// Whether trips are followed, for route and pace alerts.
    pub routes: bool,
    /// What the route model and declared destinations may take on each node. For 0, a cluster
    /// chooses it from its nodes' memory.
    pub route_memory_mib: u32,
    /// So many closes after its own, a slice is clustered again, for the groups of later slices.
    pub rejudge_slices: u32,
    /// For how many slices a group stays when none of its members is in any group.
    pub linger_slices: u32,
    /// How many slices ahead a convoy is warned of: at most a quarter of the duration.
    pub warning_slices: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            slice_ms: 10_000,
            lateness_ms: 45_000,
            radius_m: 60.0,
            group_size: 5,
            duration_ms: 180_000,
            density: 3,
            gap_ms_max: 65_000,
            reckon_ms_max: 35_000,
            look_back_ms: 70_000,
            ahead_ms_max: 30_000,
            crowd_above: 50,
            speed_mps_max: 70.0,
            routes: true,
            route_memory_mib: 0,
            rejudge_slices: 2,
            linger_slices: 8,
            warning_slices: 4,
        }
    }
}

/// A setting outside its allowed range.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SettingError(String);

impl Settings {
    /// Checks every setting against its allowed range.
    pub fn check(&self) -> Result<(), SettingError> {
        let slice_ms = self.slice_ms as f64;
        let ranges = [
            ("slice_ms", slice_ms, 1_000.0, 60_000.0),
            ("lateness_ms", self.lateness_ms as f64, 0.0, 600_000.0),
            ("radius_m", self.radius_m, 1.0, 1_000.0),
            ("group_size", f64::from(self.group_size), 2.0, 10_000.0),
            ("duration_ms", self.duration_ms as f64, 2.0 * slice_ms, 120.0 * slice_ms),
            ("density", f64::from(self.density), 2.0, 100.0),
            ("gap_ms_max", self.gap_ms_max as f64, 1_000.0, 600_000.0),
            ("reckon_ms_max", self.reckon_ms_max as f64, 0.0, 600_000.0),
            ("look_back_ms", self.look_back_ms as f64, 0.0, 600_000.0),
            ("ahead_ms_max", self.ahead_ms_max as f64, 0.0, 600_000.0),
            ("crowd_above", f64::from(self.crowd_above), 1.0, 1e9),
            ("speed_mps_max", self.speed_mps_max, 1.0, 350.0),
            ("route_memory_mib", f64::from(self.route_memory_mib), 0.0, 65_536.0),
            ("rejudge_slices", f64::from(self.rejudge_slices), 0.0, 6.0),
            ("linger_slices", f64::from(self.linger_slices), 0.0, 30.0),
            ("warning_slices", f64::from(self.warning_slices), 0.0, WARNING_SLICES_MAX as f64),
        ];
        for (name, value, least, most) in ranges {
            if !(least..=most).contains(&value) {
                return Err(SettingError(format!("{name} is {value}; allowed: {least} to {most}")));
            }
        }
        if self.duration_ms % self.slice_ms != 0 {
            return Err(SettingError("duration_ms must be a multiple of slice_ms".into()));
        }
        Ok(())
    }

    /// The same settings with the rule of releases up to 0.3.0, which their clusters keep.
    pub fn with_first_rule(self) -> Self {
        Self { rejudge_slices: 0, linger_slices: 0, warning_slices: 0, ..self }
    }

    /// What a node with these settings takes them to be, in a cluster that was `founded` with those.
    /// A cluster keeps the defaults of the release that founded it, and no flag need say so.
    pub fn with_defaults_of(mut self, founded: &Self) -> Self {
        let rule = |it: &Self| [it.rejudge_slices, it.linger_slices, it.warning_slices];
        let today = Self::default();
        let of_0_4 = Self { linger_slices: 3, ..today };
        if [rule(&today), rule(&of_0_4)].contains(&rule(&self)) && rule(founded) == [0; 3] {
            return self.with_first_rule();
        }
        if [self.linger_slices, founded.linger_slices]
            == [today.linger_slices, of_0_4.linger_slices]
        {
            self.linger_slices = founded.linger_slices;
        }
        self
    }

    /// The memory that route alerts may take.
    pub fn route_bytes_max(&self) -> usize {
        let is_chosen = self.route_memory_mib > 0;
        (if is_chosen { self.route_memory_mib } else { ROUTE_MEMORY_MIB_USUAL } as usize) << 20
    }

    /// DBSCAN's minPts. It is at most the size of a group, so that the smallest can be a cluster.
    pub fn core_size(&self) -> u32 {
        self.density.min(self.group_size)
    }

    /// How many slices in a row a group's members must share a cluster.
    pub fn duration_slices(&self) -> usize {
        (self.duration_ms / self.slice_ms) as usize
    }

    /// How many slices before its own a view judges again, or 0 if none. A duration needs two
    /// slices that have been judged again.
    pub fn rejudge_lag(&self) -> usize {
        let slices = self.rejudge_slices as usize;
        if slices + 3 <= self.duration_slices() { slices } else { 0 }
    }

    /// By how many slices at least the view of a vehicle without a segment reaches further back, for routes.
    /// A tracker that reports every minute and is 45 s late needs 20 s more.
    pub fn straggler_slices(&self) -> Slice {
        (STRAGGLER_MS + self.slice_ms - 1) / self.slice_ms
    }

    /// How many slices ahead warnings look, or 0 if there are none. The slices that they do not look
    /// back at have all been judged for good.
    pub fn warning_lead(&self) -> usize {
        let duration = self.duration_slices();
        (self.warning_slices as usize).min(duration / 4).min(duration - self.rejudge_lag() - 2)
    }

    /// How many vehicles a set may have to be warned of.
    pub fn warning_sizes(&self) -> RangeInclusive<usize> {
        self.group_size as usize..=self.crowd_above.min(WARNING_SIZE_MAX) as usize
    }

    /// For how many slices a vehicle of a forming set is in no further warning.
    pub fn warning_pause(&self) -> Slice {
        2 * self.warning_lead() as Slice
    }

    /// The longest that a group lingers: long enough to be found again after a break of `linger_slices`.
    pub fn linger_slices_max(&self) -> u32 {
        match self.linger_slices {
            0 => 0,
            apart => apart + self.duration_slices() as u32,
        }
    }

    /// For how many slices a cut can hold a set back: through an outage of five durations, and one more
    /// in which the vehicles that are heard again form a group.
    pub fn cut_slices(&self) -> Slice {
        6 * self.duration_slices() as Slice
    }

    /// Within how many slices of each other trackers lose their segments, if they stop at once.
    pub fn onset_slices(&self) -> Slice {
        self.gap_ms_max / self.slice_ms
    }

    /// Whether a group that has lost its members did so for want of their positions.
    pub fn is_silent(&self, members: usize, with_segments: usize) -> bool {
        with_segments < self.group_size as usize || 2 * with_segments <= members
    }

    /// Whether a new group is put down to spoofed or faulty trackers.
    pub fn is_suspect(members: usize, with_jumps: usize) -> bool {
        2 * with_jumps > members
    }

    /// The slice that covers an instant.
    #[inline]
    pub fn slice_of(&self, time_ms: Millis) -> Slice {
        time_ms.div_euclid(self.slice_ms)
    }

    #[inline]
    pub fn start_of(&self, slice: Slice) -> Millis {
        slice * self.slice_ms
    }

    #[inline]
    pub fn end_of(&self, slice: Slice) -> Millis {
        self.start_of(slice + 1)
    }

    /// When a slice closes. A fix received at exactly this instant is late.
    #[inline]
    pub fn close_of(&self, slice: Slice) -> Millis {
        self.end_of(slice) + self.lateness_ms
    }

    /// The latest slice that is closed at an instant.
    #[inline]
    pub fn closed_at(&self, time_ms: Millis) -> Slice {
        self.slice_of(time_ms - self.lateness_ms) - 1
    }
}

#[cfg(test)]
mod tests {
    use super::Settings;

    #[test]
    fn a_node_needs_no_flag_for_the_defaults_of_the_release_that_founded_its_cluster() {
        let with = |[rejudge_slices, linger_slices, warning_slices]: [u32; 3]| Settings {
            rejudge_slices,
            linger_slices,
            warning_slices,
            ..Settings::default()
        };
        let fits = |node, founded| with(node).with_defaults_of(&with(founded)) == with(founded);
        assert!(fits([2, 8, 4], [2, 3, 4]) && fits([0, 8, 4], [0, 3, 4]));
        assert!(fits([2, 8, 4], [0, 0, 0]) && fits([2, 3, 4], [0, 0, 0]));
        assert!(!fits([2, 8, 4], [2, 5, 4]) && !fits([2, 3, 4], [2, 8, 4]));
        assert!(!fits([2, 8, 4], [0, 3, 4]) && !fits([2, 5, 4], [0, 0, 0]));
    }
}
