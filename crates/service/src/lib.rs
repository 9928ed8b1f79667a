//! What a running cluster offers its front ends: the HTTP interface, the console and webhooks.
//!
//! Any node answers every call, asking its peers where it must.

mod admission;
mod alarms;
mod charter;
mod code;
mod descent;
mod drawer;
mod epoch;
mod ingest;
mod ledger;
mod phrase;
mod records;
mod status;
pub mod stream;
mod warnings;
pub mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use convoy_core::evidence::{Ask, Evidence};
use convoy_core::{Fix, FixBatch, Millis, Point, ReceivedBatch, Roster, Slice, SliceEvents};
use convoy_core::{RouteInput, Vehicle, Verdict};
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};

pub use admission::{Admission, Bounds, Source, Ticket, token_hash};
pub use alarms::{AlarmQuery, AlarmRows, WantedAlarms};
pub use charter::{
    CLUSTER_VERSIONS, Charter, ClusterVersion, FIFTH_VERSION, FIRST_VERSION, FOURTH_VERSION,
    SECOND_VERSION, SIXTH_VERSION, THIRD_VERSION, VersionChange,
};
pub use code::Code;
pub use descent::Descent;
pub use drawer::Drawer;
pub use epoch::{Epoch, EpochCause};
pub use ingest::{IngestAnswer, Refusal, RefusalStatus};
pub use ledger::{Append, HOUR_MS, Hour, Ledger, LedgerEntry, LedgerPage, LedgerQuery};
pub use phrase::Phrase;
pub use records::{PastKey, Record, RecordChange};
pub use status::{
    CellStatus, ClusterStatus, Health, HistoryStatus, LostFile, NodeStatus, ReplicaSetStatus,
    RouteStatus, SliceStatus, ZoneStatus,
};
pub use warnings::{FormerRetention, Report, TriageLag, WebhookStatus};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ServiceError {
    /// Retryable: something is full. HTTP 429.
    #[error("overloaded: {0}")]
    Overloaded(String),
    /// Retryable: something is down or catching up. HTTP 503.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// Final: it does not exist, or is no longer retained. HTTP 404.
    #[error("{0}")]
    NotFound(String),
    /// Final: the request cannot be carried out as things stand. HTTP 409.
    #[error("{0}")]
    Rejected(String),
    /// Retryable: these fixes' shards take others, but not them. HTTP 503.
    #[error("unavailable: a slice is being closed, or the cluster can take no more vehicles")]
    PutOff,
    /// Retryable: these fixes are late and there is no room to keep them now, or their alarms come too fast. HTTP 429.
    #[error("overloaded: late positions wait for timely ones, and a flood of alarms for its turn")]
    Deferred,
}

pub type Result<T> = std::result::Result<T, ServiceError>;

pub struct WholeTracks {
    pub tracks: Vec<(Vehicle, Vec<Fix>)>,
    /// Whether every copy has lost a file that may have held some of their late fixes.
    pub may_lack_late: bool,
}

/// The fate of a batch.
#[derive(Clone, Debug, Default)]
pub struct Ingested {
    /// One verdict for each fix, in order.
    pub verdicts: Vec<Verdict>,
    /// Why, if any verdict is [`Verdict::Retry`].
    pub retry_cause: Option<ServiceError>,
}

impl Ingested {
    /// So many fixes, all to be sent again.
    pub fn refused(count: usize, cause: ServiceError) -> Self {
        Self { verdicts: vec![Verdict::Retry; count], retry_cause: Some(cause) }
    }
}

/// A run of the alert feed.
#[derive(Clone, Debug)]
pub struct FeedPage {
    /// The slices that have events, in order. Each is whole.
    pub slices: Vec<Arc<SliceEvents>>,
    /// The page covers every slice up to this one. Ask for what comes after it next.
    pub through: Slice,
    /// The latest slice published.
    pub published: Slice,
    /// All that bear on these slices.
    pub losses: wire::Losses,
}

/// Route inputs in order, each with the first slice that it applies to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RouteInputsPage {
    pub inputs: Vec<(Slice, RouteInput)>,
    /// Where the next page starts, if there may be one.
    pub next: Option<Slice>,
}

/// A rectangle of the map.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Area {
    pub south_west: Point,
    pub north_east: Point,
}

/// How long a cache may give a slice's groups without asking whether it is still retained.
pub const ROSTER_AGE_MS_MAX: Millis = 60_000;
/// How many vehicles a search for a name lists.
pub const NAMED_MAX: usize = 24;

/// The latest positions in an area.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sighting {
    /// All the vehicles there, or an even sample of them.
    pub vehicles: Vec<(Vehicle, Fix)>,
    /// About how many there are.
    pub total: u64,
}

/// What a read has found on the shards that have a leader.
#[derive(Clone, Debug, Default)]
pub struct Partial<T> {
    pub found: T,
    /// The share of the fleet that is on the others, from 0 to 1.
    pub missing_share: f64,
}

/// An operator's order.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// Move every copy off the node at this address, and give it no more work.
    Drain { node: String },
    /// Let a drained node take copies and work again.
    Undrain { node: String },
    /// Forget a node that holds no copies.
    Remove { node: String },
    /// Let the node that takes this order vote although it cannot hear from all its peers, and let
    /// its logs go on without a majority whose disks have been replaced.
    TrustDisk,
    /// Delete saved fixes and alerts older than this; 0 keeps everything.
    Retain { seconds: u64 },
    /// Have every node save its data, all as of one slice, in `backups/NAME` in its folder.
    Backup { name: String },
    /// Follow the clocks after a jump or a long stop, and count that time towards retention.
    TrustClock,
    /// Like `retain`, for the fixes alone.
    RetainFixes { seconds: u64 },
    /// Like `retain`, for the alerts and their actions alone.
    RetainAlerts { seconds: u64 },
    /// Delete the fixes that have been saved of a vehicle.
    Erase { vehicle: String },
    /// Have a restored cluster deliver webhooks and own its original's objects, unless that still runs.
    TakeOver {
        /// Go ahead although the store cannot show whether it does.
        #[serde(default)]
        without_lease: bool,
        /// Stop waiting for a store that does not answer, although erasures and revocations that only
        /// it has are then undone until it does.
        #[serde(default)]
        without_journal: bool,
        /// Go ahead although that deletes objects with history that this cluster may lack.
        #[serde(default)]
        accept_loss: bool,
    },
    /// Change detection settings, from a slice on: by default the third after the latest close. It
    /// replaces any changes that were to come from then on.
    Set { values: BTreeMap<String, f64>, from_slice: Option<i64> },
    /// Found a cluster, if all the seeds answer and are empty. If they have one, nothing changes.
    Init,
    /// Begin these logs anew, if every disk that held them has been replaced. What they held is lost.
    StartEmpty { logs: Vec<String> },
    /// Like `trust_disk`, on every node that answers and has a log without a leader.
    TrustDisks,
    /// Keep 3 or 5 copies of every log.
    Copies { count: usize },
    /// Split or merge shards until there are so many. With no count, the cluster decides.
    Shards { count: Option<usize> },
    /// Let uploads go to the nodes' `history_store`, although the earlier objects are not there.
    TrustStore,
    /// Do not copy this node's history elsewhere for so long from now, if it is away. With 0, do not wait.
    Maintenance { node: String, seconds: u64 },
}

/// The header in which `/v1/status` and `/v1/admin` give [`Service::timeline`].
pub const TIMELINE_HEADER: &str = "convoy-timeline";
/// On an export into whose window retention has cut: the instant from which on it has every fix.
pub const RETAINED_FROM_HEADER: &str = "convoy-retained-from";

/// Makes an order's entry in the log.
pub type Describe<'a> = &'a (dyn Fn(&ClusterStatus) -> Append + Sync);

#[async_trait]
pub trait Service: Send + Sync + 'static {
    /// Fails until this node has joined its cluster.
    fn charter(&self) -> Result<Arc<Charter>>;

    /// Names the cluster's history. It is the charter's ID at first, and each restore makes a new one.
    fn timeline(&self) -> Result<String> {
        Ok(self.charter()?.cluster.clone())
    }

    /// The restores that have led to this cluster. It sees a takeover that was answered before the call.
    async fn descent(&self) -> Result<Descent> {
        Ok(Descent::of_founder(self.charter()?.cluster.clone()))
    }

    /// Oldest first. It fails while the control log has gone back, and has yet to record that.
    async fn epochs(&self) -> Result<Vec<Epoch>> {
        Ok(Vec::new())
    }

    /// This node's best guess at the cluster's time, for readers. What is stored takes a stamp.
    fn now_ms(&self) -> Millis;

    /// The date of something that is about to be stored, from the control log's leader. It is never
    /// before an earlier stamp, and never by one node's clock.
    ///
    /// While the cluster has no time, it is that of the stop, or what most clocks show if that is
    /// later. Only in that last case may a later stamp be earlier.
    async fn stamp_ms(&self) -> Result<Millis> {
        Ok(self.now_ms())
    }

    /// Waits briefly until the guess and the stamps rest on the cluster's time. Whoever needs the
    /// true present asks this first.
    async fn learn_time(&self) -> Result<()> {
        Ok(())
    }

    /// While the clocks are back before a published close with no evidence for them, the time that
    /// the cluster has measured. [`Self::now_ms`] follows the clocks then, and must date no row.
    fn measured_ms(&self) -> Option<Millis> {
        None
    }

    /// This node's own state. It asks no peer.
    fn health(&self) -> Health;

    /// Has the status show what a front end knows, until its next report of that kind.
    fn report(&self, _: Report) {}

    /// Whether this node should run the cluster's one-at-a-time duties, such as webhooks. During a
    /// failover, two nodes may briefly both think so.
    fn is_coordinator(&self) -> bool;

    /// Returns once [`Self::is_coordinator`] gives this answer.
    async fn until_coordinator(&self, is_wanted: bool) {
        while self.is_coordinator() != is_wanted {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Returns once a slice that has just closed is published, or is overdue. For long work that would
    /// take the processors from its alerts.
    async fn until_fresh_alerts_are_out(&self) {}

    /// The address and URL of each node, as far as this one knows without asking another.
    fn members(&self) -> Vec<(String, String)> {
        Vec::new()
    }

    /// Waits briefly for room for about so many fixes, or refuses them. Call it before reading a body.
    async fn admit(&self, source: Source<'_>, fixes: usize) -> Result<Ticket>;

    /// Saves fixes. [`Verdict::Saved`] and [`Verdict::Repeat`] mean that the fix is fsynced on a
    /// majority of its shard's copies, and so does [`Verdict::Kept`]. It returns within a few seconds, whatever has failed.
    async fn save(&self, ticket: Ticket, fixes: &FixBatch) -> Ingested;

    /// A number that vehicles share whose fixes are refused, and taken again, together.
    fn shard_of(&self, _vehicle: &[u8]) -> u32 {
        0
    }

    /// The hashes of the vehicles whose shards this node leads, as far as it knows.
    fn led_hashes(&self) -> convoy_core::RangeSet {
        Default::default()
    }

    /// Admits and saves fixes that are already in hand.
    async fn ingest(&self, token: &str, fixes: FixBatch) -> Ingested {
        match self.admit(Source { token, host: 0 }, fixes.len()).await {
            Ok(ticket) => self.save(ticket, &fixes).await,
            Err(cause) => Ingested::refused(fixes.len(), cause),
        }
    }

    /// The slices after `after`, waiting up to `wait` for one to be published. `None` starts at
    /// the oldest slice retained. A slice that is no longer retained is `NotFound`.
    async fn feed(&self, after: Option<Slice>, wait: Duration) -> Result<FeedPage>;

    /// Rises whenever the records and ledgers may have gone back to an earlier state. Their versions and
    /// numbers are then used again, so whatever has been read from them is void.
    fn era(&self) -> u64 {
        0
    }

    /// How old history is before it moves to an object store, if there is one. Reads of that may hang.
    fn history_local_ms(&self) -> Option<Millis> {
        None
    }

    /// Whether a read of history from this time on may need that store.
    fn may_be_in_store(&self, from_ms: Millis) -> bool {
        self.history_local_ms().is_some_and(|it| from_ms <= self.now_ms().saturating_sub(it))
    }

    /// The latest slice published, which is at least any that any node had shown before the call.
    /// It takes a round among the control log's copies.
    async fn published(&self) -> Result<Slice>;

    /// The groups of a published slice, or of the latest.
    async fn groups(&self, slice: Option<Slice>) -> Result<(Slice, Arc<Roster>)>;

    /// The starts of the route and pace episodes that are open after the slice of a [`wire::Reset`].
    async fn open_episodes(&self, _reset: Slice) -> Result<Vec<convoy_core::TripEvent>> {
        Ok(Vec::new())
    }

    /// Every saved fix received in `from_ms..until_ms`, once, in no particular order. It holds
    /// at least what was saved before the call.
    async fn export(
        &self,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>>;

    /// Retention has deleted fixes that were received before this, as far as the exports that this
    /// node has begun have shown.
    fn retained_from_ms(&self) -> Option<Millis> {
        None
    }

    /// [`Self::export`] for one vehicle, which reads little besides its fixes.
    async fn export_vehicle(
        &self,
        vehicle: Vehicle,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>>;

    /// What the two exports above leave out: the late fixes that were kept in that window, of one
    /// vehicle or of all. None repeats a saved fix, or one that was kept earlier.
    async fn export_late(
        &self,
        _vehicle: Option<Vehicle>,
        _from_ms: Millis,
        _until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        Ok(Box::pin(futures::stream::empty()))
    }

    /// [`Self::export_late`] with the repeats that are stored, which all that have alarms are.
    async fn export_late_with_repeats(
        &self,
        vehicle: Option<Vehicle>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        self.export_late(vehicle, from_ms, until_ms).await
    }

    /// [`Self::tracks`] with the late fixes too, and with all alarms. It is for people to look at,
    /// since it can change for a week.
    async fn whole_tracks(
        &self,
        vehicles: Vec<Vehicle>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<WholeTracks> {
        Ok(WholeTracks {
            tracks: self.tracks(vehicles, from_ms, until_ms).await?,
            may_lack_late: false,
        })
    }

    /// One vehicle's [whole track](Self::whole_tracks), for [`Self::nearby`] to search around. Where a
    /// replay would wait for a shard without a leader, this fails as soon as that search would leave it out.
    async fn centre_track(
        &self,
        vehicle: Vehicle,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<WholeTracks> {
        self.whole_tracks(vec![vehicle], from_ms, until_ms).await
    }

    /// The saved fixes of some vehicles with times in `from_ms..until_ms`, each track in order.
    async fn tracks(
        &self,
        vehicles: Vec<Vehicle>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<Vec<(Vehicle, Vec<Fix>)>>;

    /// When the latest saved fix was received, if one is retained.
    async fn last_saved_ms(&self) -> Result<Option<Millis>> {
        Ok(None)
    }

    /// At most `limit` of the vehicles last seen in an area, of those whose IDs begin with `prefix`.
    async fn sight(&self, area: Area, limit: usize, prefix: &str) -> Result<Partial<Sighting>>;

    /// One of the vehicles whose IDs begin so, if any has a stored fix, however old.
    async fn vehicle_with_prefix(&self, prefix: &str) -> Result<Option<Vehicle>>;

    /// Who came near a vehicle or a place, by the timely and the kept fixes.
    async fn nearby(
        &self,
        _: convoy_core::nearby::Nearby,
    ) -> Result<Partial<convoy_core::nearby::Contacts>> {
        Err(ServiceError::Rejected("this service cannot search by place".into()))
    }

    /// Stores [unplaced](Fix::unplaced) alarms among the late fixes. It reads no history.
    async fn keep_alarms(&self, _token: &str, alarms: FixBatch) -> Ingested {
        Ingested::refused(alarms.len(), ServiceError::Deferred)
    }

    /// On the coordinator, waits for vehicles that have just sent alarms. Some may be missed.
    async fn next_alarmed(&self) -> Vec<(Vehicle, convoy_core::Alarms)> {
        std::future::pending().await
    }

    /// On the coordinator, a number for the token that has lately sent a press of this vehicle.
    fn alarm_sender(&self, _vehicle: &[u8]) -> Option<u32> {
        None
    }

    /// Every shard that has ever stored a row has a lower number.
    fn alarm_shards(&self) -> usize {
        0
    }

    /// The shards that may have just stored an alarm of this vehicle.
    fn alarm_shards_of(&self, _vehicle: &[u8]) -> Vec<usize> {
        Vec::new()
    }

    /// It needs no other shard, and no slice to be published.
    async fn alarm_rows(&self, _: AlarmQuery) -> Result<AlarmRows> {
        Err(ServiceError::Rejected("this service has no shards".into()))
    }

    /// What the saved fixes say of a slice that has closed. The answer never changes, unless
    /// fixes are erased or lost, or expire.
    async fn evidence(&self, ask: Ask) -> Result<Evidence>;

    /// Some of the vehicles seen lately whose IDs hold a phrase after `prefix`, the shortest first.
    async fn vehicles_named(&self, phrase: Phrase, prefix: &str) -> Result<Partial<Sighting>>;

    /// Makes the changes and appends the entries, durably, or does neither. A version or a number
    /// that does not match is `Rejected`.
    async fn append(&self, changes: Vec<RecordChange>, append: Append) -> Result<()>;

    /// Where this node keeps entries that a ledger could not take yet, if it has a disk.
    fn drawer(&self) -> Option<&dyn Drawer> {
        None
    }

    /// A page of a ledger. It sees every entry that was acknowledged before the call.
    async fn ledger(&self, query: LedgerQuery) -> Result<LedgerPage>;

    /// Up to `limit` records whose keys start with `prefix` and sort after `after`. It sees every
    /// change that was acknowledged before the call.
    async fn records(&self, prefix: &str, after: Option<&str>, limit: usize)
    -> Result<Vec<Record>>;

    /// Makes all the changes, durably, or none. A version that does not match is `Rejected`.
    async fn change_records(&self, changes: Vec<RecordChange>) -> Result<()>;

    /// The normal paths from the place at a trip's origin, most used first. None if it is unknown.
    async fn normal_paths(&self, origin: Point) -> Result<Vec<Vec<Point>>>;

    /// Saves declared destinations and past trips, all or none. Each applies within a few slices.
    async fn add_route_inputs(&self, inputs: Vec<RouteInput>) -> Result<()>;

    /// The same, committed together with their entry in the log.
    async fn add_logged_route_inputs(&self, inputs: Vec<RouteInput>, entry: Append) -> Result<()> {
        self.add_route_inputs(inputs).await?;
        self.append(Vec::new(), entry).await
    }

    /// Where those of some vehicles that have a declared destination are bound, counting the
    /// declarations that are still waiting for their slice.
    async fn destinations(&self, _vehicles: Vec<Vehicle>) -> Result<Vec<(Vehicle, Point)>> {
        Ok(Vec::new())
    }

    /// A page of the route inputs that apply from a slice or later. It has those of every slice
    /// that was published before the call.
    async fn route_inputs(&self, from: Slice) -> Result<RouteInputsPage>;

    /// A part of the checkpoint from which `verify` checks routes. It is empty if there is none.
    async fn route_checkpoint(&self, _part: usize) -> Result<bytes::Bytes> {
        Ok(bytes::Bytes::new())
    }

    async fn status(&self) -> Result<ClusterStatus>;

    async fn order(&self, order: Order) -> Result<()>;

    /// Likewise, but a repeat under the same key changes no node, setting or retention again,
    /// whichever node takes it.
    async fn order_once(&self, order: Order, _key: &[u8]) -> Result<()> {
        self.order(order).await
    }

    /// Likewise, for an order of settings or retention. It is committed together with its entry in
    /// the log, which `describe` makes from the status that the order changes. The entry needs no
    /// room there, since the order may be what frees some.
    async fn order_logged(&self, order: Order, key: &[u8], describe: Describe<'_>) -> Result<()> {
        self.append(Vec::new(), describe(&self.status().await?)).await?;
        self.order_once(order, key).await
    }
}
