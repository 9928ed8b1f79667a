//! Makes the copies of a model equal, by passing one of them through the lessons.
//!
//! A model of release 0.3.0 is converted from whichever checkpoint a copy starts with, so copies that
//! started from different ones differ. Tiles stand alone, so each lesson can carry a share of one
//! copy's tiles to all: a share that has been replaced stays equal, whoever sends the next.

use serde::{Deserialize, Serialize};

use crate::model::Share;

/// A share is about this large, unless there would be more than so many.
const SHARE_BYTES: usize = 1 << 20;
const SHARES_MAX: usize = 48;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Relay {
    #[default]
    NotBegun,
    /// Meanwhile the model forgets nothing, since what it would forget depends on all its tiles.
    UnderWay {
        next: usize,
        count: usize,
    },
    Done,
}

/// What one lesson carries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Baton {
    pub share: Share,
    /// With the last share, all but the tiles.
    pub head: Option<Vec<u8>>,
}

impl Relay {
    /// The number of the share that is due, and how many there are, for a model of some size.
    pub fn due(self, model_bytes: usize) -> Option<(usize, usize)> {
        match self {
            Self::NotBegun => Some((0, model_bytes.div_ceil(SHARE_BYTES).clamp(1, SHARES_MAX))),
            Self::UnderWay { next, count } => Some((next, count)),
            Self::Done => None,
        }
    }

    /// Where it stands after a share, unless that is out of turn.
    pub fn after(self, share: &Share) -> Option<Self> {
        let (next, count) = (share.number + 1, share.count);
        (self.due(0)?.0 == share.number).then_some(if next == count {
            Self::Done
        } else {
            Self::UnderWay { next, count }
        })
    }

    pub fn is_under_way(self) -> bool {
        matches!(self, Self::UnderWay { .. })
    }
}
