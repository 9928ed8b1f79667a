//! What earlier releases stored, and how they learned it.
//!
//! A start replays the lessons since its checkpoint, and copies start from different checkpoints. So a
//! lesson must be learned exactly as its release did, or the copies would differ. Nothing is scored by
//! earlier rules.

mod places;
mod state;

use std::collections::BTreeMap;

use convoy_core::{Point, Slice};
use serde::{Deserialize, Serialize};

pub use self::places::Format2Knowledge;
pub(crate) use self::state::FormerState;
use crate::format::{self, FormatError};
use crate::knowledge::{Knowledge, KnowledgeAnnex, PART_BYTES};
use crate::lesson::LessonAnnex;
use crate::model::{Model, Pairs, Part, Share, Tiles};
use crate::novelty::Novelty;
use crate::relay::{Baton, Relay};
use crate::trail::Trail;
use crate::trips::trails::{Edit, Trails};
use crate::trips::{Batch, Declared, States, Trips};

/// The formats of the knowledge in releases 0.3.0, 0.4.0 and 0.5.0.
const PLACES: u8 = 3;
const TILES: u8 = 4;
const PAIRED_TILES: u8 = 5;
/// That of its head until release 0.6.1. Its parts still have it.
const HEAD_WITHOUT_DISTRICTS: u8 = 6;
/// The format of the trips until release 0.3.0, and how many lanes its states had.
pub(crate) const SHORT_TRIPS: u8 = 2;
const SHORT_LANES: usize = 22;
/// Their format until release 0.5.0.
pub(crate) const TRIPS_WITHOUT_PREFIXES: u8 = 3;
/// And until release 0.6.1.
pub(crate) const UNPACKED_TRIPS: u8 = 4;
/// The format of an outcome until then.
pub(crate) const OUTCOME_BY_LANES: u8 = 2;

/// The rules that a lesson was made by, and is learned by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rules {
    /// Those of release 0.4.0, whose lessons do not say.
    First,
    Second,
    /// Those of releases 0.6.0 and 0.6.1.
    Third,
    #[default]
    Current,
}

impl Rules {
    /// Whether a road keeps two usual times, and the patches of every pass through its cell.
    pub fn tell_streets_apart(self) -> bool {
        self != Self::First
    }

    /// Whether a stretch keeps which of its troubles have been reported.
    pub fn keep_reports(self) -> bool {
        self != Self::First
    }

    pub fn teach_calls(self) -> bool {
        matches!(self, Self::Third | Self::Current)
    }

    /// Whether a full model forgets rare roads everywhere, and not whole districts.
    pub fn thin_out(self) -> bool {
        self != Self::Current
    }
}

type PairedTiles = (Tiles, Vec<Pairs>);

fn part((tiles, pairs): PairedTiles) -> Part {
    Part { tiles, pairs, calls: Vec::new() }
}

/// Reads what follows the body of a lesson that an earlier release made.
pub(crate) fn lesson_annex(bytes: &[u8]) -> Result<LessonAnnex, FormatError> {
    if bytes.is_empty() {
        return Ok(LessonAnnex { rules: Rules::First, ..LessonAnnex::default() });
    }
    let (rules, habitual_looks, baton): (_, _, Option<_>) = postcard::from_bytes(bytes)?;
    let baton = baton.map(|(number, count, tiles, day, head)| Baton {
        share: Share { number, count, part: part(tiles), day },
        head,
    });
    Ok(LessonAnnex { rules, habitual_looks, baton, ..LessonAnnex::default() })
}

pub(crate) fn load_head(bytes: &[u8]) -> Result<(Knowledge, usize), FormatError> {
    let (mut knowledge, parts) = decode_head(bytes)?;
    knowledge.annex.thins_out = true;
    Ok((knowledge, parts))
}

fn decode_head(bytes: &[u8]) -> Result<(Knowledge, usize), FormatError> {
    match bytes.first() {
        Some(&PLACES) => {
            let ((settings, _, conditions, censuses), parts): places::Head =
                format::decode(PLACES, bytes)?;
            let mut knowledge = Knowledge::untaught(settings, conditions, censuses);
            // The cluster has no bound yet, and the node is known to have held so much.
            knowledge.former_bytes = parts * PART_BYTES;
            Ok((knowledge, parts))
        }
        Some(&TILES) => format::decode(TILES, bytes),
        Some(&PAIRED_TILES) => {
            let (mut knowledge, (_, habitual_novelty, relay), parts): (
                Knowledge,
                (Rules, Novelty, Relay),
                _,
            ) = format::decode(PAIRED_TILES, bytes)?;
            knowledge.annex = KnowledgeAnnex { habitual_novelty, relay, ..Default::default() };
            Ok((knowledge, parts))
        }
        Some(&HEAD_WITHOUT_DISTRICTS) => {
            let (mut knowledge, (habitual_novelty, relay, lost), parts): (Knowledge, _, _) =
                format::decode(HEAD_WITHOUT_DISTRICTS, bytes)?;
            knowledge.annex = KnowledgeAnnex { habitual_novelty, relay, lost, thins_out: true };
            Ok((knowledge, parts))
        }
        _ => Err(FormatError::Version(format::HEAD)),
    }
}

pub(crate) fn load_part(
    model: &mut Model,
    bytes: &[u8],
    bytes_max: usize,
) -> Result<(), FormatError> {
    match bytes.first() {
        Some(&PLACES) => {
            places::teach(model, format::decode::<places::Part>(PLACES, bytes)?, bytes_max);
        }
        Some(&TILES) => model.add_part(part((format::decode(TILES, bytes)?, Vec::new()))),
        Some(&PAIRED_TILES) => model.add_part(part(format::decode(PAIRED_TILES, bytes)?)),
        _ => return Err(FormatError::Version(format::KNOWLEDGE)),
    }
    Ok(())
}

pub(crate) fn load_trips(bytes: &[u8]) -> Result<Trips, FormatError> {
    let widen = |(hash, lanes): (u64, [u16; SHORT_LANES])| {
        (hash, FormerState::from_bytes(bytemuck::bytes_of(&lanes)).into())
    };
    let batch = |(states, trails, episodes, declared): (Vec<_>, _, _, _)| Batch {
        states: states.into_iter().map(widen).collect(),
        trails: packed(trails),
        episodes,
        declared: without_prefixes(declared),
        ..Batch::default()
    };
    let (settings, batches): (_, Vec<_>) = format::decode(SHORT_TRIPS, bytes)?;
    Ok(Trips { settings, batches: batches.into_iter().map(batch).collect() })
}

fn packed(saved: BTreeMap<u64, Trail>) -> Trails {
    let mut trails = Trails::default();
    trails.edit(saved.iter().map(|(&hash, trail)| (hash, Edit::Start(trail))));
    trails
}

fn without_prefixes(declared: BTreeMap<u64, (Point, Slice)>) -> BTreeMap<u64, Declared> {
    declared
        .into_iter()
        .map(|(hash, (to, from))| (hash, Declared { to, from, prefix: 0 }))
        .collect()
}

/// Reads entries of so many bytes: a hash, and the first lanes of a state.
fn unpacked_states<const ENTRY_BYTES: usize>(saved: &[u8]) -> States {
    let widen = |entry: &[u8; ENTRY_BYTES]| {
        let (hash, lanes) = entry.split_first_chunk().expect("an entry begins with a hash");
        (u64::from_le_bytes(*hash), FormerState::from_bytes(lanes).into())
    };
    saved.as_chunks().0.iter().map(widen).collect()
}

pub(crate) fn load_trips_without_prefixes(bytes: &[u8]) -> Result<Trips, FormatError> {
    let batch = |(states, trails, episodes, declared): (bytes::Bytes, _, _, _)| Batch {
        states: unpacked_states::<68>(&states),
        trails: packed(trails),
        episodes,
        declared: without_prefixes(declared),
        ..Batch::default()
    };
    let (settings, batches): (_, Vec<_>) = format::decode(TRIPS_WITHOUT_PREFIXES, bytes)?;
    Ok(Trips { settings, batches: batches.into_iter().map(batch).collect() })
}

pub(crate) fn load_unpacked_trips(bytes: &[u8]) -> Result<Trips, FormatError> {
    let batch = |(states, trails, episodes, declared): (bytes::Bytes, _, _, _)| Batch {
        states: unpacked_states::<72>(&states),
        trails: packed(trails),
        episodes,
        declared,
        ..Batch::default()
    };
    let (settings, batches): (_, Vec<_>) = format::decode(UNPACKED_TRIPS, bytes)?;
    Ok(Trips { settings, batches: batches.into_iter().map(batch).collect() })
}
