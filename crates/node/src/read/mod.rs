//! Answers for readers. Each file holds one question: the call that a copy serves, and the code
//! that puts it from any node. Long work runs on the background threads, so it never delays a close.

mod absence;
pub mod alarms;
pub mod bell;
pub mod destinations;
pub mod erased;
pub mod evidence;
pub mod export;
pub mod feed;
pub mod find;
pub mod groups;
pub mod last_saved;
pub mod late;
pub mod nearby;
pub mod pages;
pub mod paths;
pub mod prefix;
pub mod published;
pub mod recall_sleepers;
pub mod screen;
pub mod sifter;
pub mod sight;
mod snapshot;
pub mod status;
pub mod tracks;
mod young;

use std::sync::{Arc, Weak};

use crate::base::BaseNode;
use crate::cluster::ClusterNode;
use crate::control::ControlNode;
use crate::history::HistoryNode;
use crate::ingest::IngestNode;
use crate::shard::ShardNode;
use crate::slice::SliceNode;

crate::rpc::calls! {
    ReadNode, 140..170;
    140 => pages::ReadShare,
    141 => pages::ReadFeed,
    142 => groups::ReadRoster,
    168 => groups::ListAnnexes,
    143 => export::ListArchive,
    167 => export::ListEvidence,
    144 => export::ReadArchive,
    166 => screen::ReadErased,
    145 => tracks::ReadTracks,
    146 => sight::Sight,
    157 => last_saved::ReadLastSaved,
    158 => destinations::ReadWaiting,
    159 => destinations::ReadDeclared,
    147 => status::ReadStatus,
    148 => published::ReadPublished,
    149 => find::Find,
    151 => absence::IsThere,
    169 => paths::ReadPaths,
    150 => evidence::ReadEvidence,
    160 => nearby::SearchNearby,
    161 => bell::Ring,
    162 => alarms::ReadAlarms,
}

/// A node's part in serving readers.
pub struct ReadNode {
    this: Weak<Self>,
    base: Arc<BaseNode>,
    histories: Arc<HistoryNode>,
    shards: Arc<ShardNode>,
    control: Arc<ControlNode>,
    ingest: Arc<IngestNode>,
    cluster: Arc<ClusterNode>,
    slices: Arc<SliceNode>,
    tail: feed::Tail,
    bell: bell::Bell,
    rosters: groups::RosterCache,
    search_room: nearby::Room,
    young_files: young::Known,
    /// Triage asks all shards at once, and each may have to read whole files.
    evidence_turns: convoy_replica::Turns,
}

crate::base::part!(ReadNode);

impl ReadNode {
    pub fn new(
        base: &Arc<BaseNode>,
        histories: &Arc<HistoryNode>,
        shards: &Arc<ShardNode>,
        control: &Arc<ControlNode>,
        ingest: &Arc<IngestNode>,
        cluster: &Arc<ClusterNode>,
        slices: &Arc<SliceNode>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            base: base.clone(),
            histories: histories.clone(),
            shards: shards.clone(),
            control: control.clone(),
            ingest: ingest.clone(),
            cluster: cluster.clone(),
            slices: slices.clone(),
            tail: Default::default(),
            bell: Default::default(),
            rosters: Default::default(),
            search_room: nearby::Room::within(base.config.memory_bytes_max),
            young_files: Default::default(),
            evidence_turns: Default::default(),
        })
    }
}
