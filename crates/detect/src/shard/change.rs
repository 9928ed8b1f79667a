//! Taking up other settings from a stated slice on.
//!
//! The labels so far are kept, and cut or stretched to the new duration. They then no longer tell who
//! was in which group. So, for one slice, every vehicle that may have been in one is tagged as the
//! members of a group that lingers are, and the reducers find the heirs from the tags.

use convoy_core::{Millis, Settings, SettingsChange, Slice};
use serde::{Deserialize, Serialize};

use super::Shard;
use super::fixes::Rule;
use crate::Edition;
use crate::chain::{Course, Linger};

/// What a shard must remember of its earlier settings.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Legacy {
    /// The slice of the latest change.
    from_slice: Slice,
    /// Two numbers that releases up to 0.5.0 stored here.
    unused: [usize; 2],
    /// The smallest radius ever. A track that is smooth by it is so for trips, too.
    pub radius_m_min: f64,
}

impl Shard {
    /// Tells the shard of changes to come, in order. They are not saved: a loaded shard must be told
    /// again, before it moves on to the slice of one. `key_of` gives a secret for the change from a slice
    /// on, the same on every shard, unless release 0.5.0 or an earlier one took the order.
    pub fn schedule(&mut self, changes: &[SettingsChange], key_of: impl Fn(Slice) -> Option<u64>) {
        let coming = changes.iter().filter(|it| it.from_slice > self.next);
        self.coming = coming.map(|it| (*it, key_of(it.from_slice))).collect();
    }

    /// That of slice [`Self::next`].
    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// Every copy must be told at the same entry, before any work on that slice.
    pub fn set_edition(&mut self, edition: Edition) {
        self.edition = edition;
    }

    /// The settings, and since when they hold.
    pub(super) fn latest_change(&self) -> SettingsChange {
        let from_slice = self.legacy.map_or(Slice::MIN, |legacy| legacy.from_slice);
        SettingsChange { from_slice, settings: *self.settings() }
    }

    /// Where the earlier of the views that are taken at a slice's close starts.
    pub(super) fn views_from_ms(&self, slice: Slice) -> Millis {
        let earlier = slice - self.settings().rejudge_lag() as Slice;
        self.view_from_ms(earlier.max(self.latest_change().from_slice))
    }

    /// Where a straggler's view starts. No view that is taken at that slice's close starts earlier.
    pub(super) fn stragglers_from_ms(&self, slice: Slice) -> Millis {
        // What a shard forgets decides its slots, which the entries of its log name.
        if self.edition < Edition::Fifth {
            return self.views_from_ms(slice);
        }
        let earlier = slice - self.settings().straggler_slices();
        self.views_from_ms(slice).min(self.view_from_ms(earlier))
    }

    /// Whether slice `next` is the first under new settings.
    pub(super) fn is_changing(&self) -> bool {
        self.latest_change().from_slice == self.next
    }

    /// Takes up the settings that start with a slice, if any do. The history has all before it.
    pub(super) fn change_at(&mut self, slice: Slice) {
        let Some((change, key)) = self.coming.pop_front_if(|it| it.0.from_slice == slice) else {
            return;
        };
        for (slot, tag) in self.history.old_digests(slice, key) {
            let carried = Linger { tag, since: slice, course: Course::default() };
            self.lingering.entry(slot).or_insert(carried);
        }
        let settings = change.settings;
        self.history = self.history.reshaped(&settings).into();
        let radius_m_was = self.rule.strictest.radius_m;
        let radius_m_min = radius_m_was.min(settings.radius_m);
        self.legacy = Some(Legacy { from_slice: slice, unused: [0; 2], radius_m_min });
        self.rule = rule(settings, self.legacy);
        if radius_m_min < radius_m_was {
            self.fleet.test_smoothness(&self.rule);
        }
    }
}

pub fn rule(settings: Settings, legacy: Option<Legacy>) -> Rule {
    let mut rule = Rule::new(settings);
    rule.strictest.radius_m = legacy.map_or(settings.radius_m, |legacy| legacy.radius_m_min);
    rule
}
