//! Exact DBSCAN over one slice's segments, with space cut into cells.
//!
//! ```text
//! source:      scatter ─┐                           ┌─▶ Routing::gather
//! cell owner:           └▶ cluster ─┐   ┌▶ labels ──┘
//! coordinator:                      └▶ stitch
//! ```
//!
//! A [`Plan`] gives each *part* one cell. A segment is owned by the cell that holds its mean, and
//! is copied as a *ghost* to the cells within reach. Each part finds its *pieces*, the clusters as
//! far as it can see them, and [`stitch()`] joins the pieces that share a segment. A cluster's label
//! is its smallest key, so no label depends on the plan.
//!
//! A part works through its segments in strips of latitude, which sources have sorted them into. Crowds, and
//! densities above 3, go to a sweep over a finer grid, and from there to a tree. See `journal/strips.md`.
//!
//! Messages pass only between nodes of one cluster, so a malformed one is a bug, and panics.

mod amend;
mod block;
mod dbscan;
mod fields;
mod grid;
mod halo;
mod order;
mod part;
mod plan;
mod scale;
mod scatter;
pub(crate) mod sets;
mod stitch;
mod strip;
mod strips;
mod sweep;
#[cfg(test)]
mod tests;
mod tree;
mod wire;

pub use amend::amend;
pub use part::{Clustered, cluster};
pub use plan::{CellInfo, Plan};
pub use scatter::{Routing, scatter};
pub use stitch::stitch;
pub(crate) use sweep::components;

use convoy_core::Settings;

/// A cluster's name: the smallest key among its segments.
pub type Label = u32;

/// The label of noise, and of clusters too small to hold a group.
pub const NO_LABEL: Label = Label::MAX;

/// The clusters as far as one part can see them.
struct Pieces {
    /// What the part owns of each.
    pieces: Vec<stitch::Piece>,
    /// By origin, each segment's piece.
    numbers: Vec<u32>,
    /// Each piece that has turned out to be part of an earlier one, in order, with that one. Few are, so
    /// this spares a pass over `numbers`.
    joined: Vec<[u32; 2]>,
    /// By origin, whether each segment is a core. Empty where clusters are plain components.
    cores: Vec<bool>,
}

impl Pieces {
    /// The number of a segment that is noise, or has been struck.
    const NONE: u32 = u32::MAX;

    /// The number of the whole piece that a segment is in.
    fn whole_of(&self, origin: usize) -> u32 {
        let number = self.numbers[origin];
        let found = self.joined.binary_search_by_key(&number, |[piece, _]| *piece);
        found.map_or(number, |at| self.joined[at][1])
    }

    /// Whether a segment's neighbours are all in its cluster or, as borders, could be.
    fn is_link(&self, origin: usize) -> bool {
        self.cores.get(origin).is_none_or(|&core| core)
    }
}

/// Whether clusters are plain connected components. With a density of 3 or less, every segment
/// that links two others is a core, so nothing has to be counted.
fn is_chained(settings: &Settings) -> bool {
    settings.core_size() <= 3
}

/// The label of a whole cluster, or of a whole component where [`is_chained`].
fn label_of(settings: &Settings, piece: stitch::Piece) -> Label {
    if piece.size >= settings.group_size { piece.key_min } else { NO_LABEL }
}

/// The most longitude that `distance_m` can span from a point at a latitude, in 1e-7 degrees.
fn lon_span_e7(distance_m: f64, lat_e7: i64) -> i64 {
    use convoy_core::geo::{METRES_PER_E7, cos_lat};
    let span_e7 = distance_m / METRES_PER_E7;
    let cos = cos_lat(lat_e7.abs() as f64 + span_e7).max(1e-3);
    (span_e7 / cos) as i64 + 2
}

/// The most latitude that `distance_m` can span, in 1e-7 degrees.
fn lat_span_e7(distance_m: f64) -> i64 {
    (distance_m / convoy_core::geo::METRES_PER_E7) as i64 + 2
}
