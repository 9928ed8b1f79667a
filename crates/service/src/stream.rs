//! What a node says on `GET /v1/positions/stream`. `docs/feeds.md` is its manual.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Code, IngestAnswer, RefusalStatus, Service};

pub const PATH: &str = "/v1/positions/stream";
/// A living node says something at least this often.
pub const BEAT: Duration = Duration::from_millis(200);
/// It tells its state this often, and also when its readiness or its [`Leads`] change.
pub const STATE_EVERY: Duration = Duration::from_secs(5);

/// One text message. The sender's messages are *frames*, which count from 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// The first message, and others later.
    State(NodeState),
    /// So many frames have been read, and admitted or turned away. It is no promise.
    Received(u64),
    Answer(Answer),
    /// This node has taken nothing of a frame. With no time to retry after, no node would.
    TurnedAway {
        frame: u64,
        error: String,
        retry_after_ms: Option<u32>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeState {
    /// As `/readyz` says. A node that is not ready may still save some positions.
    pub ready: bool,
    /// Null until the node has joined its cluster.
    pub schedule: Option<Schedule>,
    #[serde(default)]
    pub leads: Leads,
}

/// The vehicles whose shards this node leads. It passes all other rows on, which costs the cluster more.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Leads {
    /// What this sender's IDs are hashed behind. It is empty, but for a tenant.
    pub prefix: String,
    /// The first and last of each range of keys, in order. A key is the upper half of an ID's XXH3-64.
    pub keys: Vec<[u32; 2]>,
}

impl Leads {
    /// The key of a vehicle's hash.
    #[inline]
    pub fn key_of(hash: u64) -> u32 {
        (hash >> 32) as u32
    }
}

/// When slices close.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Schedule {
    /// The cluster's time, in Unix milliseconds.
    pub now_ms: i64,
    /// How many times faster than real time it runs.
    pub speed: u32,
    pub slice_ms: i64,
    pub lateness_ms: i64,
}

impl NodeState {
    pub fn of(service: &dyn Service) -> Self {
        let schedule = service.charter().ok().map(|charter| {
            let now_ms = service.now_ms();
            let settings = charter.at(charter.settings.slice_of(now_ms)).settings;
            let (slice_ms, lateness_ms) = (settings.slice_ms, settings.lateness_ms);
            Schedule { now_ms, speed: charter.clock_speed, slice_ms, lateness_ms }
        });
        let led = service.led_hashes();
        let keys = led.ranges().iter().map(|it| [it.first, it.last].map(Leads::key_of)).collect();
        Self {
            ready: service.health().ready,
            schedule,
            leads: Leads { prefix: String::new(), keys },
        }
    }
}

/// Each row's fate. Every row that is not listed in `refused` is saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub frame: u64,
    pub saved: usize,
    pub refused: Vec<Refused>,
}

/// Rows with one fate. To list each with its own words would take more bytes than the frame.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Refused {
    pub status: RefusalStatus,
    pub code: Code,
    pub kept: bool,
    /// With `retry`: rows with the same code and shard are likely to be taken again at the same time.
    pub shard: u32,
    /// That of the first row. It holds for all, unless they are kept.
    pub reason: String,
    pub rows: Vec<u32>,
}

impl Refused {
    pub fn is_retry(&self) -> bool {
        self.status == RefusalStatus::Retry
    }
}

impl Answer {
    /// `shard_of` is given the index of each row that is to be sent again.
    pub fn new(frame: u64, answer: IngestAnswer, mut shard_of: impl FnMut(usize) -> u32) -> Self {
        let mut groups = BTreeMap::new();
        for it in &answer.refused {
            let is_retry = it.status == RefusalStatus::Retry;
            let shard = if is_retry { shard_of(it.index) } else { 0 };
            let words = if is_retry || it.kept { "" } else { &*it.reason };
            let group =
                groups.entry((it.status, it.code, shard, words)).or_insert_with(|| Refused {
                    status: it.status,
                    code: it.code,
                    kept: it.kept,
                    shard,
                    reason: it.reason.to_string(),
                    rows: Vec::new(),
                });
            group.rows.push(it.index.try_into().unwrap_or(u32::MAX));
        }
        Self { frame, saved: answer.saved, refused: groups.into_values().collect() }
    }

    /// Whether it gives each of a frame's rows one fate.
    pub fn accounts_for(&self, rows: usize) -> bool {
        let mut refused = Vec::from_iter(self.refused.iter().flat_map(|it| &it.rows));
        refused.sort_unstable();
        self.saved.checked_add(refused.len()) == Some(rows)
            && refused.is_sorted_by(|a, b| a < b)
            && refused.last().is_none_or(|&&last| (last as usize) < rows)
    }
}
