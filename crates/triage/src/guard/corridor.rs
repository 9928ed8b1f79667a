//! The alerts for leaving a corridor. The service's corridors have one, and the tenant's another, so
//! that neither hides the other. Those that are left in one slice share it.

use convoy_core::{Fix, Slice};
use serde::{Deserialize, Serialize};

use super::rule::Finding::{self, Kept};
use super::scene::Scene;

/// When the open alert was born, for the service's corridors and for the tenant's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Detours([Option<Slice>; 2]);

/// The births of the alerts whose corridors have been kept again, each with the last fix then.
pub type Returns = std::collections::BTreeMap<Slice, Fix>;

impl Detours {
    pub fn sustain(&self, born: Slice) -> bool {
        self.0.contains(&Some(born))
    }

    /// Takes the open alerts. One of release 0.6.0 is for both.
    pub fn adopt(&mut self, open: impl Iterator<Item = Slice> + Clone) {
        let stray = open.clone().find(|it| !self.sustain(*it));
        self.0 = self.0.map(|born| open.clone().find(|it| Some(*it) == born).or(stray));
    }

    /// Gives a breach that no alert tells of. Only a new fix can be one.
    pub fn follow(
        &mut self,
        scene: &Scene,
        is_new_fix: bool,
        returns: &mut Returns,
    ) -> Option<Finding> {
        let (slice, mut first) = (scene.round.slice, None);
        let findings = [scene.strictly(|it| it.corridor(false)), scene.corridor(true)];
        // Near its edge, a corridor is neither kept nor broken.
        let is_inside = |side| {
            let holds = |fix: &Fix| scene.corridors(side == 1).any(|it| it.holds(fix.point, 1.0));
            scene.track.last().is_some_and(holds)
        };
        // A plan changes sides when the service takes it over, or once the author of an old one is known.
        for [from, to] in [[0, 1], [1, 0]] {
            if self.0[to].is_none()
                && !matches!(findings[to], Some(Kept))
                && !is_inside(to)
                && scene.corridors(from == 1).next().is_none()
            {
                self.0.swap(from, to);
            }
        }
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
