//! The alerts of a rule that is judged for two sides, so that neither hides the other. Breaches of both
//! in one slice share an alert, which lasts while either is broken.

use std::collections::BTreeMap;

use convoy_core::{Fix, Slice};
use serde::{Deserialize, Serialize};

use super::rule::Finding::{self, Broken, Kept};
use super::scene::Scene;

/// When each side's open alert was born.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sides(pub [Option<Slice>; 2]);

/// The births of the alerts whose rule has been kept again, each with the last fix then.
pub type Returns = BTreeMap<Slice, Fix>;

impl Sides {
    pub fn sustain(&self, born: Slice) -> bool {
        self.0.contains(&Some(born))
    }

    /// Takes the open alerts. One that an earlier release raised is for both sides.
    pub fn adopt(&mut self, open: impl Iterator<Item = Slice> + Clone) {
        let stray = open.clone().find(|it| !self.sustain(*it));
        self.0 = self.0.map(|born| open.clone().find(|it| Some(*it) == born).or(stray));
    }

    /// Of each side's finding, a breach of one that was found broken in this slice.
    pub fn new_breach(&self, scene: &Scene, findings: [Option<Finding>; 2]) -> Option<Finding> {
        let new = findings.into_iter().zip(self.0).filter(|it| it.1 == Some(scene.round.slice));
        new.filter_map(|it| it.0).find(|it| matches!(it, Broken(..)))
    }

    /// Takes each side's finding, and gives a breach that no alert tells of. Only a new fix can be one.
    pub fn take(
        &mut self,
        scene: &Scene,
        findings: [Option<Finding>; 2],
        is_new_fix: bool,
        returns: &mut Returns,
    ) -> Option<Finding> {
        let (slice, mut first) = (scene.round.slice, None);
        for (born, finding) in self.0.iter_mut().zip(findings) {
            match finding {
                // A breach of this slice is raised all the same, and the next ends it.
                Some(Kept) => {
                    returns.extend(born.take_if(|it| *it != slice).zip(scene.track.last().copied()))
                }
                Some(breach) if is_new_fix && born.is_none() => {
                    *born = Some(slice);
                    first.get_or_insert(breach);
                }
                _ => {}
            }
        }
        first
    }
}
