//! Placement with no cluster: moves succeed at once, and time is a number.

mod model;
mod properties;
mod stories;
