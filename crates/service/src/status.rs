//! How a node and its cluster are doing.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use convoy_core::Millis;
use convoy_core::time::rfc3339;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Charter, WebhookStatus};

/// One node's own state. Counters start at 0 with the process.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// Whether it has joined and its copies have caught up.
    pub ready: bool,
    /// What is wrong, in words for the operator.
    pub problems: Vec<String>,
    /// Those of the `problems` that only name work which waits, and leave the node sound.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// Files of history that this node has looked for on every copy, in vain.
    #[serde(default)]
    pub lost_files: Vec<LostFile>,
    /// Fixes that came in through this node, by status.
    pub fixes: BTreeMap<String, u64>,
    /// Fixes a second that were saved through this node lately.
    pub saved_per_s: f64,
    pub cpu_s: f64,
    pub memory_bytes: u64,
    pub disk_free_bytes: u64,
    /// How long the free space lasts at the last ten minutes' rate, if the history is growing.
    pub disk_days_left: Option<f64>,
    /// Calls made to other nodes.
    pub calls: u64,
    /// This node's clock less the cluster's.
    pub clock_offset_ms: i64,
    /// The latest slice that this node knows to be published.
    pub published: Option<i64>,
    /// How long until the first of its certificates expires, if it has any.
    #[serde(default)]
    pub certificate_left_s: Option<i64>,
}

/// A file that is damaged or missing on every copy of its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LostFile {
    /// `control`, `shard-N` or `annex-N`.
    pub log: String,
    /// The file's name, which is the same on every node and in every backup.
    pub name: String,
    /// For a file of fixes, the first and last `received` in it.
    #[schema(value_type = Option<Vec<i64>>)]
    pub received_ms: Option<(Millis, Millis)>,
}

impl fmt::Display for LostFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "no copy of {} has the file {}", self.log, self.name)?;
        if let Some((first_ms, last_ms)) = self.received_ms {
            let (first, last) = (rfc3339(first_ms), rfc3339(last_ms));
            write!(f, ", with its fixes received from {first} through {last}")?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub id: String,
    /// Where other nodes reach it.
    pub address: String,
    /// Where clients reach it.
    pub url: String,
    pub machine: String,
    #[serde(default)]
    pub zone: Option<String>,
    pub up: bool,
    pub draining: bool,
    /// The release that it runs, if it is up.
    #[serde(default)]
    pub release: Option<String>,
    /// The newest cluster version that it speaks, if it is up.
    #[serde(default)]
    pub newest_version: Option<u8>,
    pub health: Health,
}

/// The nodes that have one `zone`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ZoneStatus {
    pub name: String,
    pub nodes: usize,
    pub nodes_up: usize,
    /// The logs that have no majority of current copies outside it. Any such log stops the alerts.
    pub loss_would_stop: Vec<String>,
}

impl ZoneStatus {
    pub fn of_all(nodes: &[NodeStatus], logs: &[ReplicaSetStatus]) -> Vec<Self> {
        let zone = |name: &String| {
            let nodes = nodes.iter().filter(|node| node.zone.as_ref() == Some(name));
            let addresses = BTreeSet::from_iter(nodes.clone().map(|node| &node.address));
            let stopped = logs.iter().filter(|log| {
                log.current.iter().filter(|at| !addresses.contains(at)).count()
                    <= log.wanted.len() / 2
            });
            Self {
                name: name.clone(),
                nodes: addresses.len(),
                nodes_up: nodes.filter(|node| node.up).count(),
                loss_would_stop: stopped.map(|log| log.name.clone()).collect(),
            }
        };
        BTreeSet::from_iter(nodes.iter().flat_map(|node| &node.zone))
            .into_iter()
            .map(zone)
            .collect()
    }
}

/// The copies of the control log or of one vehicle shard. Nodes are named by address.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReplicaSetStatus {
    /// `control`, `shard-N` or `annex-N`.
    pub name: String,
    pub leader: Option<String>,
    /// The nodes that should hold a copy.
    pub wanted: Vec<String>,
    /// The voters that are up and caught up.
    pub current: Vec<String>,
    pub sealed: Option<i64>,
    pub vehicles: u64,
    #[serde(default)]
    pub history: HistoryStatus,
}

/// What a log has handed over to history, which is all but its last few minutes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct HistoryStatus {
    /// The wanted nodes that are up and have all of it.
    pub complete: Vec<String>,
    /// What the others have yet to fetch, as far as they have said.
    pub missing_bytes: u64,
    pub files: u64,
    /// The size of one copy.
    pub local_bytes: u64,
    /// What is in the object store instead.
    pub remote_bytes: u64,
    /// Orders to erase a vehicle whose fixes are hidden, but not yet gone from the files.
    pub erasures_pending: u64,
    /// Their vehicles, but for those that an earlier one of the `replicas` counts.
    #[serde(default)]
    pub vehicles_erasing: u64,
    /// Some vehicle's fixes that were received before this have been erased.
    pub erased_before_ms: Option<i64>,
    /// Whether it has been restored, and has not been told to take over from its original.
    #[serde(default)]
    pub is_drill: bool,
}

/// A rectangle of the map, in degrees, and the node that clustered it in the latest slice.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CellStatus {
    pub south: f64,
    pub west: f64,
    pub north: f64,
    pub east: f64,
    pub owner: String,
    /// About what share of the fleet is in it.
    pub share: f64,
}

/// How one slice went.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SliceStatus {
    pub slice: i64,
    /// Real time from its close until its alerts were committed.
    pub close_to_alert_ms: i64,
    pub attempts: u32,
    pub segments: u64,
    /// The share of the segments that the busiest cell owner clustered.
    pub busiest_share: f64,
    pub events: u64,
    /// Each stage of the last attempt, with the milliseconds that it took.
    pub stages: Vec<(String, f64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    pub charter: Charter,
    pub now_ms: i64,
    /// The address of the node that drives the slices.
    pub coordinator: String,
    /// The latest slice published.
    pub published: i64,
    /// Closed slices that are not yet published.
    pub lag_slices: i64,
    /// Published slices that triage has yet to take. Webhooks and the guard's alerts wait for it.
    #[serde(default)]
    pub triage_lag_slices: i64,
    /// The oldest slice whose alerts are all retained.
    pub retained_from: i64,
    /// For alerts and their actions; 0 if all are kept.
    pub retention_s: u64,
    /// The oldest slice whose fixes, by `received`, are all retained.
    #[serde(default)]
    pub fixes_retained_from: i64,
    /// 0 if all fixes are kept.
    #[serde(default)]
    pub fixes_retention_s: u64,
    #[serde(default)]
    pub former_retention: crate::FormerRetention,
    pub problems: Vec<String>,
    /// Those of the `problems` that leave the cluster whole, so that a restart or a backup may go ahead.
    #[serde(default)]
    pub warnings: Vec<String>,
    #[serde(default)]
    pub zones: Vec<ZoneStatus>,
    pub nodes: Vec<NodeStatus>,
    pub replicas: Vec<ReplicaSetStatus>,
    /// How many shards hold vehicles. Any others among the `replicas` only keep their history.
    #[serde(default)]
    pub active_shards: usize,
    /// How many there are to be, while shards split or merge.
    #[serde(default)]
    pub shards_goal: Option<usize>,
    pub cells: Vec<CellStatus>,
    pub routes: RouteStatus,
    #[serde(default)]
    pub webhooks: Vec<WebhookStatus>,
    /// The latest slices that this coordinator drove, oldest first.
    pub slices: Vec<SliceStatus>,
}

impl ClusterStatus {
    /// Whether retention has spared every fix received from an instant on.
    pub fn retains(&self, from_ms: Millis) -> bool {
        self.fixes_retained_from <= self.charter.first_slice
            || self.charter.settings.start_of(self.fixes_retained_from) <= from_ms
    }

    /// The instant from which on no saved fix has been erased, if any has.
    pub fn erased_before_ms(&self) -> Option<Millis> {
        self.replicas.iter().filter_map(|set| set.history.erased_before_ms).max()
    }

    /// Every file that some node has found lost, once.
    pub fn lost_files(&self) -> Vec<&LostFile> {
        let all = self.nodes.iter().flat_map(|node| &node.health.lost_files);
        BTreeMap::from_iter(all.map(|file| ((&file.log, &file.name), file))).into_values().collect()
    }
}

/// How much of the fleet's driving route and pace alerts cover.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RouteStatus {
    /// Trips under way.
    pub trips: u64,
    /// The share of them with enough history behind them to raise an alert.
    pub scorable_share: f64,
    /// The origins and destinations that the model knows.
    pub places: u64,
    pub model_bytes: u64,
    /// The districts in which nobody is judged, since the model was full and gave them up.
    #[serde(default)]
    pub districts_given_up: u64,
    /// Declared destinations and past trips that are saved but not yet in effect.
    pub inputs_waiting: u64,
}
