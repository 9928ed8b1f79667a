//! Is the vehicle only doing in reverse what others did to come to its origin?
//!
//! This can excuse a vehicle, and never accuses one. It stays a suspect, and is reported if it
//! leaves that road. Where vehicles stop anywhere, a trip that ends at the origin is no one's way
//! back, and excuses nothing.

use super::Look;
use super::path::ASTRAY_M;
use crate::line::{self, Spot, Window};
use crate::model::{Place, Route, SAME_ROUTE_M};

impl Look<'_> {
    /// Whether it left its routes by a return route, and has driven up that since the last look.
    pub(super) fn is_on_return_route(&self, origin: &Place, exit: Spot) -> bool {
        let fixes = self.fixes_since_last_look();
        if fixes.is_empty() || self.shares_roads(origin) {
            return false;
        }
        let track = [0, fixes.len() / 2, fixes.len() - 1].map(|at| fixes[at].point);
        let exit = line::point(origin.zero, exit);
        let fits = |(place, route): (&Place, &Route)| {
            let left = route.line.locate(line::spot(place.zero, exit), Window::WHOLE, ASTRAY_M)?;
            track.iter().try_fold(left.along_m + ASTRAY_M, |along_m, &point| {
                let window = Window { from_m: 0.0, expected_m: along_m, to_m: along_m };
                let pass =
                    route.line.locate(line::spot(place.zero, point), window, SAME_ROUTE_M)?;
                Some(pass.along_m)
            })
        };
        self.scene.model.return_routes(origin, self.destination).any(|way| fits(way).is_some())
    }

    /// Whether it stands where trips back to its origin start.
    pub(super) fn is_at_return_start(&self, origin: &Place) -> bool {
        !self.shares_roads(origin)
            && self.scene.model.sends_back(origin, self.state.anchor(), self.scene.now_ms)
    }
}
