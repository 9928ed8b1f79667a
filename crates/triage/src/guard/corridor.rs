//! The alerts for leaving a corridor. The service's corridors are one side, and the tenant's the other.

use convoy_core::Fix;

use super::rule::Finding::{self, Kept};
use super::scene::Scene;
use super::sides::{Returns, Sides};

/// What each side finds of its last fixes.
pub fn see(scene: &Scene) -> [Option<Finding>; 2] {
    [scene.strictly(|it| it.corridor(false)), scene.corridor(true)]
}

/// Gives a breach that no alert tells of. Only a new fix can be one.
pub fn follow(
    alerts: &mut Sides,
    scene: &Scene,
    is_new_fix: bool,
    returns: &mut Returns,
) -> Option<Finding> {
    let findings = see(scene);
    // Near its edge, a corridor is neither kept nor broken.
    let is_inside = |side| {
        let holds = |fix: &Fix| scene.is_in_corridor(side == 1, fix.point, 1.0);
        scene.track.last().is_some_and(holds)
    };
    // A plan changes sides when the service takes it over, or once the author of an old one is known.
    for [from, to] in [[0, 1], [1, 0]] {
        if alerts.0[to].is_none()
            && !matches!(findings[to], Some(Kept))
            && !is_inside(to)
            && scene.corridors(from == 1).next().is_none()
        {
            alerts.0.swap(from, to);
        }
    }
    alerts.take(scene, findings, is_new_fix, returns)
}
