//! Drives the slices in order, on the node that leads the control log.
//!
//! It keeps nothing that matters. The alert log says which slice is next, and a slice that was
//! published but not settled is run again for its outcome alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, RouteInput, ShardMap, Slice};
use convoy_detect::Edition;
use convoy_net::Address;
use convoy_replica::ReplicaState;
use convoy_routes::OpenEpisodes;
use convoy_service::{Charter, FIFTH_VERSION, SliceStatus};
use futures::FutureExt;
use futures::future::{try_join, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use super::SliceNode;
use super::attempt::{Attempt, Detected};
use super::hedge::{Adopt, Offer};
use super::layout::Layout;
use super::mailbox::Run;
use super::patience::until_lost;
use super::spare_time::spare_time;
use super::survey::Findings;
use super::suspicion::{Suspicion, spare};
use super::{empty, overdue, survey};
use crate::base::version;
use crate::clock::{real_span, since_close, until_close};
use crate::codec::encode;
use crate::control::continuity::Continuity;
use crate::control::{Command, ControlCopy, annex, epochs, rejoin};
use crate::ranges;
use crate::routes;
use crate::rpc::{Fault, PATIENCE, Result, unavailable};
use crate::shard::handover::Ownership;
use crate::shard::{self, Propose};
use crate::topology::{CONTROL, Topology};

const HISTORY_SLICES: usize = 60;
const READVANCE_EVERY_FAILURES: u32 = 16;
/// For a new coordinator, unless the last layout that it had a part in needed more.
const FIRST_HEAD_START: Duration = Duration::from_secs(1);
const REPEAT_PAUSE: Duration = Duration::from_millis(10);

/// What status shows of the latest slices.
#[derive(Default)]
pub struct History {
    pub slices: VecDeque<SliceStatus>,
    pub layout: Option<Arc<Layout>>,
    /// Why the last attempt failed, if it did.
    pub trouble: Option<String>,
}

struct Coordinator<'a> {
    node: &'a SliceNode,
    control: &'a ControlCopy,
    charter: Arc<Charter>,
    term: u64,
    since: Instant,
    /// The slice that every shard is known to have advanced to.
    advanced: Option<Slice>,
    /// The failed attempts at the slice in hand.
    failures: u32,
    runs: u64,
    has_attempted: bool,
    /// How long before a close the sources start on their segments.
    head_start: Duration,
    /// How long after its close the last slice was published.
    alerts_took: Duration,
}

pub async fn run(node: Arc<SliceNode>) {
    loop {
        node.until_leading(CONTROL, true).await;
        // After an upgrade with a stop, the slices that have piled up wait for the new rules.
        let charter = node.known_charter().ok().filter(|it| it.version() >= version::OLDEST);
        let (Ok(control), Some(charter)) = (node.control.copy(), charter) else {
            sleep(Duration::from_millis(50)).await;
            continue;
        };

        let state = control.replica.state();
        if !state.leading {
            continue;
        }
        let awaits_epoch = node.control.awaits_epoch(&control);
        if awaits_epoch || control.may_be_stale() {
            let why = if awaits_epoch { epochs::WAITING } else { rejoin::WAITING };
            node.history.lock().trouble = Some(why.into());
            sleep(Duration::from_millis(50)).await;
            continue;
        }
        tracing::info!(term = state.term, "coordinating");
        let inherited = node.mailbox.latest_layout().map(|layout| layout.head_start());
        let mut coordinator = Coordinator {
            node: &node,
            control: &control,
            charter: charter.clone(),
            term: state.term,
            since: Instant::now(),
            advanced: None,
            failures: 0,
            has_attempted: false,
            runs: node.meters.calls.load(std::sync::atomic::Ordering::Relaxed),
            head_start: FIRST_HEAD_START.max(inherited.unwrap_or_default()),
            alerts_took: Duration::ZERO,
        };
        tokio::select! {
            biased;
            () = deposed(&control, state.term) => {}
            () = coordinator.drive() => {}
            () = overdue::probe(&node, &control, &charter) => {}
            () = ranges::steer::run(&node.cluster, &control) => {}
        }
    }
}

/// A leader that is only out of touch for a moment, as on a busy machine, keeps its attempt going.
async fn deposed(control: &ControlCopy, term: u64) {
    let hold = |state: ReplicaState| (state.term == term).then_some(state.leading);
    until_lost(&control.replica, Duration::from_secs(1), hold).await;
}

impl Coordinator<'_> {
    async fn drive(&mut self) {
        let mut suspicion = Suspicion::default();
        loop {
            let outcome = self.step(&mut suspicion).await;
            self.node.history.lock().trouble = outcome.as_ref().err().map(ToString::to_string);
            match outcome {
                Ok(()) => self.failures = 0,
                Err(fault) => {
                    self.failures += 1;
                    // A shard that has gone on from a stale or empty copy has forgotten its advance.
                    if self.failures.is_multiple_of(READVANCE_EVERY_FAILURES) {
                        self.advanced = None;
                    }
                    if self.failures.is_power_of_two() {
                        tracing::warn!(%fault, failures = self.failures, "attempt failed");
                    }
                    sleep(Duration::from_millis(u64::from(self.failures.min(20)) * 5)).await;
                }
            }
        }
    }

    /// The cluster's time. It only paces the work: the shards decide when a slice is closed.
    fn now_ms(&self) -> Millis {
        let agreed = self.node.agreed_wall_ms(&self.control.replica.state().voters);
        self.charter.clock_ms(agreed.unwrap_or_else(|| self.node.guessed_wall_ms()))
    }

    /// The route inputs that the slice in hand takes with it.
    fn inputs(&self) -> Arc<Vec<RouteInput>> {
        self.control.machine.state.lock().school.inputs.current.clone()
    }

    fn continuity(&self) -> Continuity {
        self.control.machine.state.lock().continuity
    }

    async fn restart_groups(&self, why: &str) -> Result<()> {
        self.control.propose(&Command::RestartGroups, &[]).await?;
        tracing::warn!(why, slice = self.continuity().restart_at, "all groups start anew");
        Ok(())
    }

    /// For each shard, the episodes that the feed has open before slice `next`.
    async fn open_episodes(&self, next: Slice, map: ShardMap) -> Vec<OpenEpisodes> {
        let (episodes, volume) = {
            let state = self.control.machine.state.lock();
            (state.episodes.clone(), state.alerts.open_volume().clone())
        };
        self.node.env.compute.run(move || episodes.deal(&volume, next, &map)).await
    }

    /// Fails if any log has refused to advance. It will not refuse again.
    async fn require_no_gap(&self, is_refused: bool) -> Result<()> {
        const WHY: &str = "a log has lost a slice";
        if is_refused {
            self.restart_groups(WHY).await?;
            return Err(unavailable(WHY));
        }
        Ok(())
    }

    fn until_close(&self, slice: Slice) -> Duration {
        // Pauses come out of this, and a clock may be far behind for a moment.
        let a_slice = real_span(self.charter.settings.slice_ms, self.charter.clock_speed);
        until_close(&self.charter, slice, self.now_ms()).min(self.head_start + a_slice)
    }

    /// A clock that is far behind, as after a boot, takes a slice for open that readers have long passed.
    fn is_next_to_close(&self, slice: Slice) -> bool {
        self.charter.settings.closed_at(self.now_ms()) == slice - 1
    }

    fn spare_time(&self, next: Slice) -> Duration {
        spare_time(self.until_close(next), self.head_start, self.alerts_took)
    }

    /// Runs the next slice to its end, or skips empty ones.
    async fn step(&mut self, suspicion: &mut Suspicion) -> Result<()> {
        let (slice, published) = {
            let alerts = &self.control.machine.state.lock().alerts;
            (alerts.settled + 1, alerts.published)
        };
        let owes_reset = self.control.machine.state.lock().owes_reset();
        if owes_reset && self.is_next_to_close(slice) {
            self.control.propose(&Command::PlaceReset, &[]).await?;
        }
        if self.node.view()?.topology.shard_maps.due_at(slice).is_some() {
            self.advance_shards(slice).await?;
            ranges::hand_over(self.node, self.control, slice).await?;
        }
        if self.until_close(slice) > self.head_start {
            self.advance_shards(slice).await?;
        }
        while self.until_close(slice) > self.head_start {
            let early = self.until_close(slice).saturating_sub(self.head_start);
            timeout(early, self.node.next_tick(Duration::from_millis(200))).await.ok();
        }
        let may_skip = slice > published && !self.continuity().is_restarting(slice);
        if may_skip && self.is_empty(slice).await {
            return self.pass_over(slice).await;
        }
        let view = self.node.view()?;
        let avoid = self.avoided(&view.topology, suspicion);
        let given_up = Some((self.term, self.runs));
        let findings = survey::take(self.node, &view.topology, slice, &avoid, given_up).await;
        if let Some(to) = findings.ahead_at {
            self.control.propose(&Command::Rejoin { from: slice, to }, &[]).await?;
            tracing::warn!(from = slice, to, "the control log was behind the shards");
            return Ok(());
        }
        let findings = match findings.whole(&view.topology) {
            Ok(findings) if findings.all_at(slice) || self.advanced == Some(slice) => findings,
            Err(fault) if self.advanced == Some(slice) => return Err(fault),
            _ => return self.advance_shards(slice).await,
        };
        self.control.begin_tallies(&self.node.control).await?;
        let may_skip = may_skip && self.inputs().is_empty();
        if let Some(through) =
            findings.idle_through(slice).filter(|&through| through > slice && may_skip)
        {
            self.advance_annexes(through + 1).await?;
            return self.control.propose(&Command::Skip { from: slice, through }, &[]).await;
        }
        let lesson = self.attempt(slice, &findings, &view.topology, suspicion).await?;
        suspicion.end_slice();
        self.control.propose(&Command::Settle(slice), &lesson).await
    }

    /// In a resting cluster, waits for the close and finds out whether the slice needs no attempt. The
    /// first gets one anyway, so that status has cells to show.
    async fn is_empty(&self, slice: Slice) -> bool {
        let node = self.node;
        let may_be = self.advanced == Some(slice)
            && self.inputs().is_empty()
            && node.history.lock().layout.is_some();
        may_be
            && timeout(self.until_close(slice), node.until_stirred()).await.is_err()
            && empty::is_empty(node, slice).await
    }

    /// Publishes and settles an empty slice, with no stage and no entry in a shard's log.
    async fn pass_over(&self, slice: Slice) -> Result<()> {
        let lesson = routes::lesson(&[], &[], routes::to_relay(&self.node.routes, slice).await?);
        self.advance_annexes(slice + 1).await?;
        self.control.propose(&Command::PublishEmpty(slice), &[]).await?;
        self.record(SliceStatus { slice, ..SliceStatus::default() }, false);
        self.control.propose(&Command::Settle(slice), &lesson).await
    }

    /// Runs an attempt to its end: from the start, or from what a hedge has detected. Returns the
    /// slice's lesson.
    async fn attempt(
        &mut self,
        slice: Slice,
        findings: &Findings,
        topology: &Topology,
        suspicion: &mut Suspicion,
    ) -> Result<Bytes> {
        let (node, inputs) = (self.node, self.inputs());
        let is_out = slice <= *self.control.machine.published.borrow();
        // Otherwise an earlier attempt may have left its events in an annex.
        let is_first = self.failures == 0 && self.has_attempted;
        self.has_attempted = true;
        let (mut attempt, digest);
        let continuity = self.continuity();
        let may_adopt = !is_out && !continuity.is_restarting(slice);
        if let Some(hedger) = findings.hedger.as_ref().filter(|_| may_adopt) {
            let Offer { run, layout, detected } =
                node.call(hedger, &Adopt(slice), Bytes::new()).await?;
            self.failures = self.failures.max(1);
            attempt = Attempt::new(node, suspicion, run, layout, inputs, Duration::ZERO);
            attempt.start_storing()?;
            digest = detected.digest;
            self.publish(&mut attempt, detected).await?;
        } else {
            let (run, layout) = self.cast(slice, findings, topology)?;
            attempt = Attempt::new(node, suspicion, run, layout, inputs, self.until_close(slice));
            if is_out {
                digest = attempt.detect().await?.digest;
            } else {
                attempt.start_storing()?;
                let detected = attempt.detect().await?;
                digest = detected.digest;
                self.publish(&mut attempt, detected).await?;
            }
        }
        self.alerts_took = since_close(&self.charter, slice, self.now_ms());
        let spread = self.spare_time(slice + 1) / 8;
        // Readers are fetching and rendering the alerts, on the threads that the commit needs.
        sleep(spread / 3).await;
        let may_differ = is_out || (!is_first && attempt.layout.partitioning.count_at(slice) > 0);
        if may_differ && !continuity.is_void(slice) && attempt.published_digest().await? != digest {
            self.restart_groups("a slice has given other events than before").await?;
        }
        attempt.commit(spread).await
    }

    /// Names a new attempt, and decides who does what in it.
    fn cast(
        &mut self,
        slice: Slice,
        findings: &Findings,
        topology: &Topology,
    ) -> Result<(Run, Arc<Layout>)> {
        let layout =
            Arc::new(Layout::choose(findings, topology, &self.charter, slice, self.continuity()));
        self.head_start = layout.head_start();
        self.runs += 1;
        let patience = self.node.patience(slice);
        let run = Run { slice, term: self.term, number: self.runs, hedger: None, patience };
        self.node.mailbox.keep(run, |desk| desk.layout.replace(layout.clone()))?;
        Ok((run, layout))
    }

    async fn publish(&self, attempt: &mut Attempt<'_>, detected: Detected) -> Result<()> {
        let Detected { mut status, events, .. } = detected;
        if !attempt.stored().await? {
            self.advance_annexes(status.slice).await?;
            return Err(unavailable("another attempt's events came in between"));
        }
        // A repeat changes nothing, so a moment without a majority need not cost the attempt.
        let command = Command::Publish(status.slice);
        loop {
            match self.control.propose(&command, &events).await {
                Err(Fault::Elsewhere(_)) => sleep(REPEAT_PAUSE).await,
                outcome => break outcome?,
            }
        }
        attempt.progress.note("publish");
        status.stages.append(&mut attempt.progress.laps);
        self.node.history.lock().layout = Some(attempt.layout.clone());
        self.record(status, attempt.run.hedger.is_some());
        Ok(())
    }

    /// Notes a slice that has just been published.
    fn record(&self, mut status: SliceStatus, hedged: bool) {
        status.attempts = self.failures + 1;
        status.close_to_alert_ms =
            since_close(&self.charter, status.slice, self.now_ms()).as_millis() as i64;
        if status.attempts > 1 {
            tracing::info!(?status, hedged, "published after a failure");
        } else {
            tracing::debug!(?status, "published");
        }
        let mut history = self.node.history.lock();

        if history.slices.len() == HISTORY_SLICES {
            history.slices.pop_front();
        }
        history.slices.push_back(status);
    }

    /// Has every shard fold in what is settled. Each holds up its acknowledgements meanwhile, so
    /// they do it one after another, while there is time.
    async fn advance_shards(&mut self, next: Slice) -> Result<()> {
        if self.advanced == Some(next) {
            return Ok(());
        }
        let (node, view) = (self.node, self.node.view()?);
        let Topology { charter, change_keys, shard_maps: maps, .. } = &view.topology;
        // A shard without a range holds up no slice, but it must hear of a handover before that begins.
        let (shards, spread) = match maps.due_at(next) {
            Some(_) => (maps.extent(), Duration::ZERO),
            None => (maps.current.shards(), self.spare_time(next) / 3),
        };
        let retained_from = self.control.machine.state.lock().fixes_retained_from();
        let keep_from_ms = self.charter.settings.start_of(retained_from);

        let changes = Vec::from_iter(charter.iter().flat_map(|charter| &charter.changes));
        let continuity = self.continuity();
        let episodes = match continuity.is_restarting(next) {
            true => self.open_episodes(next, maps.current.clone()).await,
            false => Vec::new(),
        };
        let edition = match charter.as_ref().map(|it| it.version_at(next)) {
            Some(..FIFTH_VERSION) => Edition::Fourth,
            Some(FIFTH_VERSION) => Edition::Fifth,
            _ => Edition::Sixth,
        };
        let advance = |shard: usize| {
            let has_ranges = !maps.current.ranges_of(shard).ranges().is_empty();
            let terms =
                continuity.terms(next, has_ranges.then(|| continuity.detected.min(next - 1)));
            let ownership = Some(Ownership::of(maps, shard, next));
            let payload = encode(&(&changes, change_keys, ownership, terms, episodes.get(shard)));
            let command = shard::Command::Advance { next, keep_from_ms, edition };
            let call = Propose { shard, command };
            let node = node.shared();
            async move {
                sleep(spread.mul_f64((shard % shards) as f64 / shards as f64)).await;
                node.call_group(node.log_of(shard)?, &call, payload.into(), PATIENCE).await
            }
        };
        for unused in (shards..view.topology.shard_count()).map(advance) {
            node.spawn(unused.map(drop));
        }
        let (refusals, ()) =
            try_join(try_join_all((0..shards).map(advance)), self.advance_annexes(next))
                .await
                .map_err(|fault| unavailable(format!("advancing {fault}")))?;
        self.require_no_gap(refusals.iter().any(|it| !it.is_empty())).await?;
        self.advanced = Some(next);
        Ok(())
    }

    /// Tells the annexes that no slice before `next` has further events.
    async fn advance_annexes(&self, next: Slice) -> Result<()> {
        let retained_from = self.control.machine.state.lock().alerts.retained_from();
        let command = annex::Command::Advance { next, retained_from };
        let (annexes, continuity) =
            (annex::Partitioning::of(&self.node.view()?.topology), self.continuity());
        let payload = |annex| annexes.payload(annex, next, continuity, &[]);
        let held = self.node.control.tell_annexes(annexes.logs_at(next), command, payload).await?;
        let is_refused = |(annex, held)| !annexes.terms(annex, next, continuity).are_met(held);
        // Only a lost copy of the control log can have taken an annex past slices that this one has yet to run.
        let is_ahead = held.iter().any(|held| *held > next)
            && self.control.machine.state.lock().may_be_whole();
        self.require_no_gap(is_ahead || held.into_iter().enumerate().any(is_refused)).await
    }

    /// The nodes that are down, and the slow ones and the suspects as far as they can be spared.
    fn avoided(&self, topology: &Topology, suspicion: &mut Suspicion) -> BTreeSet<Address> {
        self.node.cluster.slow_nodes().iter().for_each(|slow| suspicion.blame(slow));
        let reports = self.node.cluster.fresh_reports();
        let beating: BTreeSet<_> = reports.values().map(|report| &report.member.address).collect();
        let is_new = self.since.elapsed() < Duration::from_secs(3);
        let (mut up, mut down): (BTreeMap<_, _>, _) = (topology.nodes.values())
            .map(|node| (&node.address, &node.machine))
            .partition(|(at, _)| (is_new || beating.contains(at)) && !self.node.is_down(at));
        let mut slow = BTreeMap::from_iter(up.extract_if(.., |at, _| !self.node.is_up(at)));
        if slow.len() > spare(up.len() + slow.len()) {
            up.append(&mut slow);
        }
        down.append(&mut slow);
        suspicion.avoided(&up).into_iter().chain(down.into_keys().cloned()).collect()
    }
}
