//! Lets the cluster's time move ahead only by time that was measured, or on evidence, since a closed
//! slice cannot be reopened.
//!
//! Each node has an [`Anchor`]. When the clocks run away from it, the node counts on from the anchor
//! instead, which is called holdover. The cluster works meanwhile, and clocks that come back find it
//! at the right time.
//!
//! A node that starts takes its anchor from a running peer. If there is none, the note of any node
//! whose machine has not booted since measures the stop. Otherwise the cluster has no time until there
//! is evidence for the clocks: the word of most kernels, or the operator's. Nothing is deleted by a
//! stop or a step: see `control::retention`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_core::time::rfc3339;
use convoy_replica::{Members, NodeId};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::BaseNode;
use crate::base::heartbeat_interval;
use crate::clock::anchor::{Anchor, DRIFT_MS_MAX, SLACK_MS};
use crate::clock::machine::MachineClock;
use crate::clock::{Bounds, Reading, TOLERANCE_MS};
use crate::codec::{decode, encode};
use crate::rpc::{Call, PATIENCE, Result, unavailable};
use crate::topology::{CONTROL, View};

/// Only the operator can vouch for more unmeasured time, since a time service can be wrong too.
const LEAP_MS_MAX: Millis = 7 * 24 * 3_600_000;
/// The note that holds a time at which the node ran. A note's name carries its format's version.
const RAN_NOTE: &str = "time-1";
/// The note that holds a [`BootNote`]. Releases up to 0.5.0 wrote none.
const BOOT_NOTE: &str = "boot-1";
/// A start is doubted only if it is before the note, so that must not be much older than a drift.
const NOTE_EVERY_MS: Millis = DRIFT_MS_MAX / 2;
/// Anchors must not gain by being passed to and fro.
const ROUNDING_MS: Millis = 10;
const POLL_GAP: Duration = Duration::from_millis(50);
const ADVICE: &str = "if they are right, run `convoy admin trust-clock`";

/// Whether a note need not be written again. One from the future would put the next start in doubt.
fn is_recent(ran_ms: Millis, now_ms: Millis) -> bool {
    (-DRIFT_MS_MAX..=NOTE_EVERY_MS).contains(&(now_ms - ran_ms))
}

/// Whether a start at `now_ms` can follow a stop of ordinary length.
fn is_credible(ran_ms: Millis, now_ms: Millis) -> bool {
    (-DRIFT_MS_MAX..=LEAP_MS_MAX).contains(&(now_ms - ran_ms))
}

/// Whether two anchors differ by no more than late readings make them.
fn is_near(one: Anchor, other: Anchor) -> bool {
    let gaps_ms = [one.followed_ms - other.followed_ms, one.measured_ms - other.measured_ms];
    gaps_ms.iter().all(|gap_ms| gap_ms.abs() <= TOLERANCE_MS / 2)
}

/// A node's anchor, which holds for as long as its machine does not boot again.
#[derive(Serialize, Deserialize)]
struct BootNote {
    boot_id: Option<String>,
    anchor: Anchor,
}

pub struct Holdover {
    boot_id: Option<String>,
    /// Less the boot clock.
    anchor: Option<Anchor>,
    /// When it last approached the clocks, by the boot clock.
    approached_ms: Millis,
    /// Why the clocks are not being followed.
    pub doubt: Option<String>,
}

impl Holdover {
    pub fn new(clock: &dyn MachineClock) -> Self {
        Self { boot_id: clock.boot_id(), anchor: None, approached_ms: 0, doubt: None }
    }
}

impl BaseNode {
    /// The time to go by, given what a majority of clocks show.
    pub(crate) fn believe(&self, clocks_ms: Bounds) -> Option<Bounds> {
        Some(self.anchor()?.believe(clocks_ms))
    }

    /// The measured time on the cluster's clock, if these clocks have gone back from it to before a
    /// published close. If this node's kernel vouches for them, the measure is taken to be wrong.
    pub(crate) fn measured_ahead_of(&self, clocks_ms: Millis) -> Option<Millis> {
        let charter = self.known_charter().ok()?;
        let close_ms = charter.settings.close_of(self.meters.published.load(Relaxed));
        if charter.clock_ms(clocks_ms + TOLERANCE_MS) >= close_ms {
            return None;
        }
        let vouched_ms = self.env.clock.synchronized_ms(SLACK_MS);
        let is_vouched_for = vouched_ms.is_some_and(|it| (it - clocks_ms).abs() <= SLACK_MS);
        let measured_ms = self.anchor()?.measured_ms;
        (measured_ms - clocks_ms > SLACK_MS && !is_vouched_for)
            .then(|| charter.clock_ms(measured_ms))
    }

    /// Fails for an instant that the clocks or the measured time have reached, and the cluster's time
    /// is not about to. Whoever names it takes it for past, but fixes will still be dated before it.
    pub(crate) fn require_undisputed(&self, instant_ms: Millis) -> Result<()> {
        let (charter, agreed_ms) = (self.known_charter()?, self.agreed_clocks_ms());
        let close_ms = charter.settings.close_of(self.meters.published.load(Relaxed));
        let slowest_ms = agreed_ms.unwrap_or(Millis::MAX).min(self.guessed_wall_ms());
        let slack_ms = SLACK_MS * Millis::from(charter.clock_speed);
        if let Some(measured_ms) = self.measured_ahead_of(slowest_ms)
            && (close_ms + 1..=measured_ms + slack_ms).contains(&instant_ms)
        {
            let [instant, close] = [instant_ms, close_ms].map(rfc3339);
            return Err(unavailable(format!(
                "{instant} has passed, but the clocks have gone back, and only the time until {close} is final"
            )));
        }
        // It hears of the others' step a moment after its own.
        let clocks_ms = agreed_ms.unwrap_or(Millis::MIN).max(self.wall_ms());
        let [own_ms, theirs_ms] =
            [self.guessed_wall_ms(), clocks_ms].map(|it| charter.clock_ms(it + TOLERANCE_MS));
        let is_followed = clocks_ms - self.guessed_wall_ms() <= TOLERANCE_MS;
        if is_followed || !(own_ms..=theirs_ms).contains(&instant_ms) {
            return Ok(());
        }
        let [instant, now] = [instant_ms, self.guessed_ms()].map(rfc3339);
        Err(unavailable(format!(
            "{instant} has passed by the clocks, but they have jumped, and the cluster's time is {now}; {ADVICE}"
        )))
    }

    /// The latest time that most clocks of any of this node's teams have reached.
    fn agreed_clocks_ms(&self) -> Option<Millis> {
        let agreed = teams(self).into_iter().filter_map(|voters| self.clocks_ms(&voters));
        agreed.map(|clocks_ms| *clocks_ms.start()).max()
    }

    /// Takes the operator's word that these voters' clocks are right. It returns once a majority of
    /// them keep that, so that any later coordinator hears of it.
    pub(crate) async fn trust_clocks(&self, voters: &Members) -> Result<()> {
        let clocks_ms = self.clocks_ms(voters);
        let now_ms = *clocks_ms.ok_or_else(|| unavailable("no majority of clocks agree"))?.start();
        tracing::warn!(now = rfc3339(now_ms), "trusting the clocks on the operator's order");
        self.set_anchor(Anchor::at(now_ms));
        let keeps_it = |known: KnownTime| {
            known.anchor.is_some_and(|anchor| anchor.admits(now_ms))
                && known.ran_ms.is_some_and(|ran_ms| is_recent(ran_ms, now_ms))
                && known.stop.measure().is_none_or(|noted| noted.admits(now_ms))
        };
        let has_noted = async |address: &String| {
            while !self.call(address, &AskTime, Bytes::new()).await.is_ok_and(keeps_it) {
                sleep(POLL_GAP).await;
            }
        };
        let noted = FuturesUnordered::from_iter(voters.values().map(has_noted));
        let majority = noted.take(voters.len() / 2 + 1).count();
        timeout(PATIENCE, majority)
            .await
            .map_err(|_| unavailable("too few nodes have stored it"))?;
        Ok(())
    }

    /// The anchor, in times that hold now.
    fn anchor(&self) -> Option<Anchor> {
        Some(self.holdover.lock().anchor?.shifted(self.env.clock.boot_ms()))
    }

    fn set_anchor(&self, now: Anchor) {
        let (holdover, boot_ms) = (&mut *self.holdover.lock(), self.env.clock.boot_ms());
        (holdover.anchor, holdover.approached_ms) = (Some(now.shifted(-boot_ms)), boot_ms);
    }

    /// Lets the anchor approach the clocks. Returns by how much they are ahead, if they are not followed.
    fn approach_clocks(&self) -> Option<Millis> {
        let clocks_ms = self.agreed_clocks_ms()?;
        let (holdover, boot_ms) = (&mut *self.holdover.lock(), self.env.clock.boot_ms());
        let then_ms = std::mem::replace(&mut holdover.approached_ms, boot_ms);
        let anchor = holdover.anchor.as_mut()?;
        *anchor = anchor.approach(clocks_ms - boot_ms, then_ms, boot_ms);
        Some(clocks_ms - boot_ms - anchor.followed_ms).filter(|ahead_ms| *ahead_ms > 0)
    }

    /// The cluster's time when this node last knew it, if it now has only a clock that is not credible.
    pub(crate) fn stopped_at_ms(&self) -> Option<Millis> {
        if self.told_wall_ms().is_some() {
            return None;
        }
        let (charter, published) =
            (self.known_charter().ok()?, self.meters.published.load(Relaxed));
        // It ran until some instant before the next close, and what it did then must not lie ahead.
        let until_ms = charter.settings.close_of(published + 1) - 1;
        // A new disk has no note.
        let origin_ms = charter.clock_origin_ms;
        let real_ms = origin_ms + (until_ms - origin_ms) / Millis::from(charter.clock_speed);
        let ran_ms = self.ran_wall_ms().or((published != 0).then_some(real_ms))?;
        let is_doubted = !is_credible(ran_ms, self.guessed_wall_ms());
        is_doubted.then(|| charter.clock_ms(ran_ms).max(until_ms))
    }

    /// A real time at which the node ran, and knew the time.
    pub(crate) fn ran_wall_ms(&self) -> Option<Millis> {
        self.host.store().note(RAN_NOTE).map(|note| decode(&note))
    }

    fn boot_note(&self) -> Option<BootNote> {
        self.host.store().note(BOOT_NOTE).map(|note| decode(&note))
    }

    async fn write_notes(&self) -> std::io::Result<()> {
        let (boot_id, anchor) = {
            let holdover = self.holdover.lock();
            (holdover.boot_id.clone(), holdover.anchor)
        };
        let Some(anchor) = anchor else { return Ok(()) };
        if !self.boot_note().is_some_and(|it| it.boot_id == boot_id && is_near(it.anchor, anchor)) {
            self.host.store().set_note(BOOT_NOTE, encode(&BootNote { boot_id, anchor })).await?;
        }
        let now_ms = anchor.followed_ms + self.env.clock.boot_ms();
        if !self.ran_wall_ms().is_some_and(|ran_ms| is_recent(ran_ms, now_ms)) {
            self.host.store().set_note(RAN_NOTE, encode(&now_ms)).await?;
        }
        Ok(())
    }

    fn known_time(&self) -> KnownTime {
        let (clock, boot_id) = (&self.env.clock, self.holdover.lock().boot_id.clone());
        let stop = match self.boot_note() {
            None => Stop::Unnoted,
            Some(note) if boot_id.is_some() && note.boot_id == boot_id => {
                Stop::Measured(note.anchor.shifted(clock.boot_ms()))
            }
            Some(_) => Stop::Rebooted,
        };
        KnownTime {
            anchor: self.anchor(),
            ran_ms: self.ran_wall_ms(),
            stop,
            synchronized_ms: clock.synchronized_ms(SLACK_MS),
            is_trusted_at_boot: self.config.trusts_clock_at_boot,
        }
    }
}

/// What a node's [`BootNote`] says about the time since it was written.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stop {
    /// The disk is new, or an earlier release's.
    Unnoted,
    /// The noted anchor, in times that hold now.
    Measured(Anchor),
    Rebooted,
}

impl Stop {
    fn measure(self) -> Option<Anchor> {
        if let Self::Measured(anchor) = self { Some(anchor) } else { None }
    }
}

#[derive(Serialize, Deserialize)]
pub struct AskTime;

#[derive(Serialize, Deserialize)]
pub struct KnownTime {
    anchor: Option<Anchor>,
    ran_ms: Option<Millis>,
    stop: Stop,
    /// The time that its kernel vouches for.
    synchronized_ms: Option<Millis>,
    is_trusted_at_boot: bool,
}

impl Call for AskTime {
    type Reply = KnownTime;

    async fn serve(self, node: &Arc<BaseNode>, _: Bytes) -> Result<KnownTime> {
        Ok(node.known_time())
    }
}

/// What a node said, and when that came.
struct Answer {
    known: KnownTime,
    asked: Instant,
    came: Instant,
}

impl Answer {
    /// An anchor of the answer, in times that hold now or are behind.
    fn carry(&self, anchor: Anchor) -> Anchor {
        anchor.shifted(self.came.elapsed().as_millis() as Millis)
    }

    /// Whether its kernel vouches for about this time.
    fn vouches_for(&self, clocks_ms: Millis) -> bool {
        let reading = |time_ms| Reading::between(time_ms, self.asked, self.came).if_prompt();
        let time_ms = self.known.synchronized_ms.and_then(reading).map(|it| *it.now_ms().start());
        time_ms.is_some_and(|time_ms| (time_ms - clocks_ms).abs() <= TOLERANCE_MS)
    }
}

struct Answers(BTreeMap<NodeId, Answer>);

impl Answers {
    /// Asks the control log's holders and this node's fellow voters. It takes an anchor that is
    /// further than its own as soon as that comes.
    async fn gather(node: &BaseNode, view: &View) -> Self {
        let mut peers = Members::from_iter(view.topology.holders(CONTROL));
        peers.extend(teams(node).iter().flat_map(|voters| Members::clone(voters)));
        peers.remove(&node.id);
        let answers = join_all(peers.iter().map(async |(id, address)| {
            let is_down = node.env.network.silence(address) == Duration::MAX;
            let patience = if is_down { heartbeat_interval(view) } else { PATIENCE };
            let asked = Instant::now();
            let known = timeout(patience, node.call(address, &AskTime, Bytes::new())).await;
            let known = known.ok()?.ok()?;
            if let Some(theirs) = known.anchor
                && node
                    .anchor()
                    .is_none_or(|ours| theirs.measured_ms > ours.measured_ms + ROUNDING_MS)
            {
                node.set_anchor(theirs);
            }
            Some((*id, Answer { known, asked, came: Instant::now() }))
        }));
        let (answers, now) = (answers.await, Instant::now());
        let own = Answer { known: node.known_time(), asked: now, came: now };
        Self(answers.into_iter().flatten().chain([(node.id, own)]).collect())
    }

    /// The time of the first team in which most have given an answer that bears it out.
    fn time_ms(
        &self,
        node: &BaseNode,
        bears_out: impl Fn(&Answer, Millis) -> bool,
    ) -> Option<Millis> {
        teams(node).iter().find_map(|voters| {
            let clocks_ms = *node.clocks_ms(voters)?.start();
            let answers = voters.keys().filter_map(|id| self.0.get(id));
            let witnesses = answers.filter(|answer| bears_out(answer, clocks_ms)).count();
            (witnesses > voters.len() / 2).then_some(clocks_ms)
        })
    }

    /// Follows a step that most kernels vouch for.
    fn judge_step(&self, node: &BaseNode, anchor: Anchor) {
        let is_evidence = |answer: &Answer, clocks_ms| {
            !anchor.admits(clocks_ms)
                && is_credible(anchor.measured_ms, clocks_ms)
                && answer.vouches_for(clocks_ms)
        };
        if let Some(now_ms) = self.time_ms(node, is_evidence) {
            tracing::warn!(now = rfc3339(now_ms), "following a step of synchronized clocks");
            node.set_anchor(Anchor::at(now_ms));
        }
    }

    /// Finds the time after a stop of the whole cluster, or says why it cannot.
    fn judge_stop(&self, node: &BaseNode) -> Option<String> {
        let (now_ms, answers) = (self.time_ms(node, |_, _| true)?, || self.0.values());
        let ran_ms = answers().filter_map(|answer| answer.known.ran_ms).max().unwrap_or(now_ms);
        let measures = answers().filter_map(|it| Some(it.carry(it.known.stop.measure()?)));
        let measured = measures.max_by_key(|anchor| anchor.measured_ms);
        let [now, ran] = [now_ms, ran_ms].map(rfc3339);
        let is_vouched_for = |answer: &Answer, clocks_ms| {
            answer.known.is_trusted_at_boot || answer.vouches_for(clocks_ms)
        };
        if let Some(anchor) = measured.filter(|_| now_ms >= ran_ms - DRIFT_MS_MAX) {
            node.set_anchor(anchor);
        } else if !is_credible(ran_ms, now_ms) {
            return Some(format!("the clocks say {now}, but the cluster last ran at about {ran}"));
        } else if answers().all(|answer| answer.known.stop == Stop::Unnoted) {
            node.set_anchor(Anchor::at(now_ms));
        } else if let Some(now_ms) = self.time_ms(node, is_vouched_for) {
            node.set_anchor(Anchor { followed_ms: now_ms, measured_ms: now_ms.max(ran_ms) });
        } else {
            return Some(format!(
                "the machines have booted since {ran}, and the cluster waits until a time service \
                 has synchronized most of their clocks, which say {now}"
            ));
        }
        None
    }
}

pub async fn run(node: Arc<BaseNode>) {
    while let Ok(view) = node.view() {
        let mut doubt = None;
        if node.approach_clocks().is_some() || node.anchor().is_none() {
            let answers = Answers::gather(&node, &view).await;
            match node.anchor() {
                Some(anchor) => answers.judge_step(&node, anchor),
                None => doubt = answers.judge_stop(&node),
            }
            doubt = doubt.or(node.approach_clocks().map(|ahead_ms| {
                format!("the clocks have jumped {} s ahead, and are not followed", ahead_ms / 1000)
            }));
        }
        node.holdover.lock().doubt = doubt.map(|doubt| format!("{doubt}; {ADVICE}"));
        // An error is the node's failure, and is reported as that.
        node.write_notes().await.ok();
        node.next_tick(heartbeat_interval(&view)).await;
    }
}

/// The voters of each group that this node has a copy of.
fn teams(node: &BaseNode) -> BTreeSet<Arc<Members>> {
    node.replicas().into_iter().map(|(_, replica)| replica.state().voters).collect()
}
