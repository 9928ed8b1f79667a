//! Changes of the settings, each from a stated slice on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{SettingError, Settings};
use crate::Slice;

/// The settings that can change. The others decide statuses, how fixes are stored, or how routes are judged.
pub const CHANGEABLE: [&str; 9] = [
    "radius_m",
    "group_size",
    "duration_ms",
    "density",
    "crowd_above",
    "rejudge_slices",
    "linger_slices",
    "warning_slices",
    "route_memory_mib",
];

/// The settings for all that is worked out at the close of a slice, and of later ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SettingsChange {
    pub from_slice: i64,
    pub settings: Settings,
}

impl SettingsChange {
    /// The slice that is judged again at a slice's close. None from before the change is.
    pub fn rejudged_at(&self, slice: Slice) -> Option<Slice> {
        let earlier = slice - self.settings.rejudge_lag() as Slice;
        (self.from_slice..slice).contains(&earlier).then_some(earlier)
    }
}

impl Settings {
    /// What holds in a slice, if these were the first settings. `changes` are in order.
    pub fn at(&self, changes: &[SettingsChange], slice: Slice) -> SettingsChange {
        let first = SettingsChange { from_slice: Slice::MIN, settings: *self };
        changes.iter().rfind(|change| change.from_slice <= slice).map_or(first, |change| *change)
    }

    /// What routes go by in a slice, if these were the first settings. Only their memory changes.
    pub fn for_routes(&self, changes: &[SettingsChange], slice: Slice) -> Self {
        // A change from before the cluster chose its bound has 0.
        match self.at(changes, slice).settings.route_memory_mib {
            0 => *self,
            route_memory_mib => Self { route_memory_mib, ..*self },
        }
    }

    /// Settings that remember at least as long as these, and as those after any of the changes.
    pub fn longest(&self, changes: &[SettingsChange]) -> Self {
        changes.iter().fold(*self, |longest, SettingsChange { settings, .. }| Self {
            duration_ms: longest.duration_ms.max(settings.duration_ms),
            linger_slices: longest.linger_slices.max(settings.linger_slices),
            warning_slices: longest.warning_slices.max(settings.warning_slices),
            rejudge_slices: 0,
            ..longest
        })
    }

    /// How far before a slice's start a view that is taken at its close can reach, under any of these.
    pub fn longest_look_back_ms(&self, changes: &[SettingsChange]) -> i64 {
        let lags = changes.iter().map(|it| it.settings.rejudge_lag());
        let lag = lags.fold(self.rejudge_lag(), usize::max) as Slice;
        self.look_back_ms + lag.max(self.straggler_slices()) * self.slice_ms
    }

    /// The same settings with some of the [`CHANGEABLE`] ones replaced.
    pub fn with_values(&self, values: &BTreeMap<String, f64>) -> Result<Self, SettingError> {
        let mut fields = serde_json::to_value(self).expect("settings are plain data");
        for (name, &value) in values {
            if !CHANGEABLE.contains(&name.as_str()) {
                let allowed = CHANGEABLE.join(", ");
                return Err(SettingError(format!("{name} cannot be set; these can: {allowed}")));
            }
            let is_whole = f64::from(value as u32) == value;
            if name == "route_memory_mib" && value == 0.0 {
                return Err(SettingError(format!("{name} is 0; allowed: 1 to 65536")));
            } else if !is_whole && !fields[name].is_f64() {
                let why = format!("{name} is {value}; allowed: a whole number in its range");
                return Err(SettingError(why));
            }
            fields[name] = if is_whole { (value as u32).into() } else { value.into() };
        }
        let settings: Self =
            serde_json::from_value(fields).map_err(|error| SettingError(error.to_string()))?;
        settings.check().map(|()| settings)
    }

    /// Checks changes that come from a file.
    pub fn check_changes(&self, changes: &[SettingsChange]) -> Result<(), SettingError> {
        let fixed = |it: &Self| {
            let spans = [it.slice_ms, it.lateness_ms, it.gap_ms_max, it.reckon_ms_max];
            (spans, it.look_back_ms, it.ahead_ms_max, it.speed_mps_max)
        };
        changes.iter().try_for_each(|change| change.settings.check())?;
        let slices = 0..crate::time::TIME_END_MS / self.slice_ms;
        let fits = |it: &SettingsChange| {
            slices.contains(&it.from_slice) && fixed(&it.settings) == fixed(self)
        };
        if changes.iter().all(fits) && changes.is_sorted_by(|a, b| a.from_slice < b.from_slice) {
            return Ok(());
        }
        let allowed = CHANGEABLE.join(", ");
        Err(SettingError(format!("changes must be in slice order, and alter only {allowed}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_set_or_refused_by_name() {
        let set =
            |name: &str, value| Settings::default().with_values(&[(name.into(), value)].into());
        assert_eq!(
            set("radius_m", 72.5).unwrap(),
            Settings { radius_m: 72.5, ..Settings::default() }
        );
        assert_eq!(set("duration_ms", 6e4).unwrap().duration_slices(), 6);
        let bad = [
            ("slice_ms", 5e3),
            ("radius", 1.0),
            ("density", 2.5),
            ("group_size", -1.0),
            ("radius_m", 0.0),
            ("route_memory_mib", 0.0),
            ("duration_ms", 65e3),
        ];
        for (name, value) in bad {
            assert!(set(name, value).unwrap_err().to_string().starts_with(name), "{name}");
        }
    }
}
