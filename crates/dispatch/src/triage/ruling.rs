//! What the mutes, tags and zones said of an alert when it was assessed.
//!
//! They change, and keep only part of their past. So whoever judges an alert later, such as a new
//! board or a webhook that catches up, goes by this.

use std::collections::BTreeSet;

use convoy_core::{Millis, Point, Vehicle};
use serde::{Deserialize, Serialize};

use crate::rules::Rules;
use crate::tags::{Tag, Tagged};

/// The most owners, the most cargoes and the most zones that are recorded.
const NAMES_MAX: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ruling {
    /// At the close of the assessment's slice.
    pub muted: bool,
    /// Whether no zone could mute it any more, wherever it was.
    pub out_of_zones: bool,
    /// Whether the alert had ended or lapsed, so that this ruling is its last.
    pub closed: bool,
    /// Those that held its place, by the names that they had then.
    pub zones: Vec<String>,
    watched: bool,
    owners: Vec<String>,
    cargoes: Vec<String>,
}

impl Ruling {
    /// For an open alert at a place. A zone mutes it if it also holds the anchor.
    pub fn new(
        rules: &Rules,
        members: &[Vehicle],
        strangers: &[Vehicle],
        anchor: Option<Point>,
        place: Point,
        time_ms: Millis,
    ) -> Self {
        let tagged = Vec::from_iter(members.iter().map(|member| rules.tags.of(member)));
        let words = |word: for<'a> fn(&Tagged<'a>) -> &'a str| {
            let all = BTreeSet::from_iter(tagged.iter().map(word).filter(|it| !it.is_empty()));
            all.into_iter().take(NAMES_MAX).map(String::from).collect()
        };
        Self {
            muted: anchor.is_some_and(|anchor| rules.mutes_places(anchor, place, time_ms))
                || rules.mutes_vehicles(members.iter().chain(strangers), time_ms),
            out_of_zones: anchor.is_none(),
            closed: false,
            zones: rules.zones_at(place).into_iter().take(NAMES_MAX).collect(),
            watched: tagged.iter().any(|it| it.watched),
            owners: words(|it| it.owner),
            cargoes: words(|it| it.cargo),
        }
    }

    /// Whether a member had a tag. Where there were too many to record, `otherwise` tells.
    pub fn has(&self, tag: &Tag, otherwise: impl FnOnce() -> bool) -> bool {
        let none = Tagged::default();
        let is_abridged = self.owners.len().max(self.cargoes.len()) == NAMES_MAX;
        Tagged { watched: self.watched, ..none }.has(tag)
            || self.owners.iter().any(|owner| Tagged { owner, ..none }.has(tag))
            || self.cargoes.iter().any(|cargo| Tagged { cargo, ..none }.has(tag))
            || (is_abridged && otherwise())
    }
}
