//! The node as its front ends see it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use convoy_core::evidence::{Ask, Evidence};
use convoy_core::{
    Fix, FixBatch, Millis, Point, ReceivedBatch, Roster, RouteInput, Slice, Vehicle,
};
use convoy_history::Kind;
use convoy_service::{
    Append, Area, Charter, ClusterStatus, Descent, Epoch, FeedPage, Health, Ingested, LedgerPage,
    LedgerQuery, Order, Partial, Phrase, Record, RecordChange, Report, Result, RouteInputsPage,
    Service, Sighting, Source, Ticket,
};
use futures::stream::BoxStream;

use crate::cluster::{backup, init, lost_logs, steward};
use crate::control::epochs::ReadEpochs;
use crate::control::inputs::{AddInputs, ReadInputs};
use crate::control::ledgers::{AppendEntries, ReadLedger};
use crate::control::records::{ChangeRecords, ReadRecords};
use crate::control::stamps::AskStamp;
use crate::history::takeover::{Waivers, take_over};
use crate::read::paths::ReadPaths;
use crate::read::tracks::Purpose;
use crate::topology::{CONTROL, Standing};
use crate::{Node, ingest, read};

#[async_trait]
impl Service for Node {
    fn charter(&self) -> Result<Arc<Charter>> {
        Ok(self.base.known_charter()?)
    }

    fn now_ms(&self) -> Millis {
        self.base.readers_ms()
    }

    async fn stamp_ms(&self) -> Result<Millis> {
        Ok(self.base.ask(CONTROL, &AskStamp { told_wall_ms: self.base.told_wall_ms() }).await?)
    }

    async fn learn_time(&self) -> Result<()> {
        Ok(self.base.hear_the_time().await?)
    }

    fn measured_ms(&self) -> Option<Millis> {
        self.base.measured_ahead_of(self.base.guessed_wall_ms())
    }

    fn health(&self) -> Health {
        self.cluster.own_health()
    }

    fn report(&self, report: Report) {
        match report {
            Report::Webhooks(webhooks) => *self.base.meters.webhooks.lock() = webhooks,
            Report::Triage(lag) => *self.base.meters.triage.lock() = lag,
            Report::CertificateExpiry(ms) => {
                *self.base.meters.certificate_expiry_ms.lock() = Some(ms)
            }
        }
    }

    fn is_coordinator(&self) -> bool {
        self.control.leading().is_ok()
    }

    async fn until_coordinator(&self, is_wanted: bool) {
        self.base.until_leading(CONTROL, is_wanted).await;
    }

    async fn until_fresh_alerts_are_out(&self) {
        self.base.until_fresh_alerts_are_out().await;
    }

    fn members(&self) -> Vec<(String, String)> {
        let Ok(view) = self.base.view() else { return Vec::new() };
        let present = view.topology.nodes.values().filter(|it| it.standing != Standing::Replaced);
        present.map(|it| (it.address.to_string(), it.url.clone())).collect()
    }

    async fn admit(&self, source: Source<'_>, fixes: usize) -> Result<Ticket> {
        self.base.stir();
        ingest::gateway::admit(&self.ingest, source, fixes).await
    }

    async fn save(&self, ticket: Ticket, fixes: &FixBatch) -> Ingested {
        let excess = self.ingest.alarm_rate.meter(ticket.token(), fixes);
        let fixes = excess.strip(fixes);
        let alarmed = read::bell::alarmed(&fixes);
        read::bell::announce(&self.reads, ticket.token(), &alarmed);
        let mut ingested = ingest::gateway::save(&self.ingest, ticket, &fixes).await;
        read::erased::spare_stored(&self.reads, &fixes, &mut ingested).await;
        self.base.meters.count(&ingested.verdicts);
        excess.defer(&mut ingested);
        read::bell::ring(&self.reads, alarmed).await;
        ingested
    }

    async fn keep_alarms(&self, token: &str, alarms: FixBatch) -> Ingested {
        let token = convoy_service::token_hash(token);
        let excess = self.ingest.alarm_rate.meter(token, &alarms);
        let alarms = excess.leave_out(&alarms);
        let alarmed = read::bell::alarmed(&alarms);
        read::bell::announce(&self.reads, token, &alarmed);
        let mut ingested = ingest::gateway::keep_alarms(&self.ingest, &alarms).await;
        excess.put_back(&mut ingested);
        read::bell::ring(&self.reads, alarmed).await;
        ingested
    }

    fn shard_of(&self, vehicle: &[u8]) -> u32 {
        self.base.view().map_or(0, |view| view.topology.shard_maps.current.shard_of(vehicle) as u32)
    }

    fn led_hashes(&self) -> convoy_core::RangeSet {
        self.ingest.led_hashes()
    }

    async fn feed(&self, after: Option<Slice>, wait: Duration) -> Result<FeedPage> {
        Ok(read::feed::page(&self.reads, after, wait).await?)
    }

    fn history_local_ms(&self) -> Option<Millis> {
        self.base.env.remote.as_ref().map(|store| store.after_ms)
    }

    fn era(&self) -> u64 {
        self.base.view().map_or(0, |view| view.topology.era())
    }

    async fn published(&self) -> Result<Slice> {
        Ok(self.base.ask(CONTROL, &read::published::ReadPublished).await?)
    }

    async fn groups(&self, slice: Option<Slice>) -> Result<(Slice, Arc<Roster>)> {
        Ok(read::groups::at(&self.reads, slice).await?)
    }

    async fn open_episodes(&self, reset: Slice) -> Result<Vec<convoy_core::TripEvent>> {
        Ok(self.base.ask(CONTROL, &crate::control::resets::ReadOpenEpisodes(reset)).await?)
    }

    async fn export(
        &self,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        self.reads.require_undisputed(until_ms)?;
        Ok(read::export::stream(self.reads.clone(), from_ms..until_ms, None, Kind::Fixes).await?)
    }

    fn retained_from_ms(&self) -> Option<Millis> {
        *self.base.meters.retained_from_ms.lock()
    }

    async fn export_vehicle(
        &self,
        vehicle: Vehicle,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        self.reads.require_undisputed(until_ms)?;
        Ok(read::export::stream(self.reads.clone(), from_ms..until_ms, Some(vehicle), Kind::Fixes)
            .await?)
    }

    async fn export_late(
        &self,
        vehicle: Option<Vehicle>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        self.reads.require_undisputed(until_ms)?;
        Ok(read::export::stream(self.reads.clone(), from_ms..until_ms, vehicle, Kind::Late).await?)
    }

    async fn export_late_with_repeats(
        &self,
        vehicle: Option<Vehicle>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch>>> {
        self.reads.require_undisputed(until_ms)?;
        let (node, window) = (self.reads.clone(), from_ms..until_ms);
        Ok(read::export::stream_rows(node, window, vehicle, Kind::Late, false).await?)
    }

    async fn whole_tracks(
        &self,
        vehicles: Vec<Vehicle>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<convoy_service::WholeTracks> {
        Ok(read::tracks::gather(&self.reads, vehicles, from_ms..until_ms, Purpose::Replay).await?)
    }

    async fn centre_track(
        &self,
        vehicle: Vehicle,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<convoy_service::WholeTracks> {
        let window = from_ms..until_ms;
        Ok(read::tracks::gather(&self.reads, vec![vehicle], window, Purpose::Search).await?)
    }

    async fn tracks(
        &self,
        vehicles: Vec<Vehicle>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<Vec<(Vehicle, Vec<Fix>)>> {
        let window = from_ms..until_ms;
        Ok(read::tracks::gather(&self.reads, vehicles, window, Purpose::Timely).await?.tracks)
    }

    async fn last_saved_ms(&self) -> Result<Option<Millis>> {
        Ok(read::last_saved::gather(&self.reads).await?)
    }

    async fn sight(&self, area: Area, limit: usize, prefix: &str) -> Result<Partial<Sighting>> {
        Ok(read::sight::gather(&self.reads, area, limit, prefix).await?)
    }

    async fn nearby(
        &self,
        question: convoy_core::nearby::Nearby,
    ) -> Result<Partial<convoy_core::nearby::Contacts>> {
        Ok(read::nearby::gather(&self.reads, question).await?)
    }

    async fn next_alarmed(&self) -> Vec<(Vehicle, convoy_core::Alarms)> {
        read::bell::hear(&self.reads).await
    }

    fn alarm_sender(&self, vehicle: &[u8]) -> Option<u32> {
        read::bell::sender_of(&self.reads, vehicle)
    }

    fn alarm_shards(&self) -> usize {
        self.base.view().map_or(0, |view| view.topology.shard_maps.extent())
    }

    fn alarm_shards_of(&self, vehicle: &[u8]) -> Vec<usize> {
        read::alarms::shards_of(&self.reads, vehicle).unwrap_or_default()
    }

    async fn alarm_rows(
        &self,
        query: convoy_service::AlarmQuery,
    ) -> Result<convoy_service::AlarmRows> {
        Ok(read::alarms::read(&self.reads, query).await?)
    }

    async fn evidence(&self, ask: Ask) -> Result<Evidence> {
        Ok(read::evidence::gather(&self.reads, ask).await?)
    }

    async fn vehicles_named(&self, phrase: Phrase, prefix: &str) -> Result<Partial<Sighting>> {
        Ok(read::find::gather(&self.reads, phrase, prefix).await?)
    }

    async fn vehicle_with_prefix(&self, prefix: &str) -> Result<Option<Vehicle>> {
        Ok(read::prefix::find_any(self.reads.clone(), prefix).await?)
    }

    async fn append(&self, changes: Vec<RecordChange>, append: Append) -> Result<()> {
        let call = AppendEntries::new(ChangeRecords::new(&self.control, changes), append)?;
        Ok(self.base.ask_to_store(CONTROL, &call, call.payload_bytes()).await?)
    }

    fn drawer(&self) -> Option<&dyn convoy_service::Drawer> {
        Some(self)
    }

    async fn ledger(&self, query: LedgerQuery) -> Result<LedgerPage> {
        Ok(self.base.ask(CONTROL, &ReadLedger(query)).await?)
    }

    async fn records(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Record>> {
        let call = ReadRecords { prefix: prefix.into(), after: after.map(String::from), limit };
        Ok(self.base.ask(CONTROL, &call).await?)
    }

    async fn change_records(&self, changes: Vec<RecordChange>) -> Result<()> {
        let call = ChangeRecords::new(&self.control, changes);
        Ok(self.base.ask_to_store(CONTROL, &call, call.payload_bytes()).await?)
    }

    async fn add_route_inputs(&self, inputs: Vec<RouteInput>) -> Result<()> {
        Ok(AddInputs { entry: None }.send(&self.control, &inputs).await?)
    }

    async fn add_logged_route_inputs(&self, inputs: Vec<RouteInput>, entry: Append) -> Result<()> {
        Ok(AddInputs { entry: Some(entry) }.send(&self.control, &inputs).await?)
    }

    async fn destinations(&self, vehicles: Vec<Vehicle>) -> Result<Vec<(Vehicle, Point)>> {
        Ok(read::destinations::gather(&self.reads, vehicles).await?)
    }

    async fn route_inputs(&self, from: Slice) -> Result<RouteInputsPage> {
        Ok(self.base.ask(CONTROL, &ReadInputs(from)).await?)
    }

    async fn route_checkpoint(&self, part: usize) -> Result<bytes::Bytes> {
        Ok(crate::routes::checkpoint::ReadCheckpoint(part).send(&self.routes).await?)
    }

    async fn normal_paths(&self, origin: Point) -> Result<Vec<Vec<Point>>> {
        Ok(self.reads.ask_nearest(CONTROL, ReadPaths(origin)).await?)
    }

    fn timeline(&self) -> Result<String> {
        Ok(format!("{:016x}", self.base.view()?.cluster))
    }

    async fn descent(&self) -> Result<Descent> {
        let epochs = self.epochs().await?;
        Ok(crate::history::lineage::descent(&self.histories).await?.with_epochs(&epochs))
    }

    async fn epochs(&self) -> Result<Vec<Epoch>> {
        Ok(self.base.ask(CONTROL, &ReadEpochs).await?)
    }

    async fn status(&self) -> Result<ClusterStatus> {
        Ok(read::status::fetch(&self.reads).await?)
    }

    async fn order(&self, order: Order) -> Result<()> {
        self.order_once(order, &[]).await
    }

    async fn order_logged(
        &self,
        order: Order,
        key: &[u8],
        describe: convoy_service::Describe<'_>,
    ) -> Result<()> {
        let entry = || async { Ok(Some(describe(&read::status::fetch(&self.reads).await?))) };
        Ok(steward::give_order(&self.cluster, order, key, entry).await?)
    }

    async fn order_once(&self, order: Order, key: &[u8]) -> Result<()> {
        match order {
            Order::TrustDisk => Ok(lost_logs::trust_own_disk(&self.cluster)?),
            Order::Erase { vehicle } => {
                let (vehicle, began_ms) = (Vehicle::from(vehicle), self.now_ms());
                crate::shard::erasure::erase(&self.shards, vehicle.clone()).await?;
                if read::late::may_have_slipped_in(&self.reads, vehicle.clone(), began_ms).await {
                    crate::shard::erasure::erase(&self.shards, vehicle).await?;
                }
                Ok(())
            }
            Order::TrustStore => Ok(crate::history::home::trust(&self.histories).await?),
            Order::Init => Ok(init::order(&self.cluster).await?),
            Order::StartEmpty { logs } => Ok(lost_logs::start_empty(&self.cluster, &logs).await?),
            Order::TakeOver { without_lease, without_journal, accept_loss } => Ok(take_over(
                &self.histories,
                Waivers { without_lease, without_journal, accept_loss },
            )
            .await?),
            Order::Backup { name } => Ok(backup::take(&self.cluster, name).await?),
            order => {
                if let Order::Remove { node } = &order {
                    steward::stop_awaiting(&self.cluster, node).await?;
                }
                Ok(steward::give_order(&self.cluster, order, key, || async { Ok(None) }).await?)
            }
        }
    }
}
