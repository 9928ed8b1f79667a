//! Sends fixes until each is stored or refused for good. `journal/one-sender.md` has the reasons.
//!
//! The outbox decides everything, and a [`Transport`] carries frames and notices. The [`Sender`]
//! joins the two. Sending a fix twice is harmless, and each alarm gets an ID that its retries share. So
//! whatever has no answer can go to another node.

mod connection;
mod dealer;
mod outbox;
mod overtaking;
mod pool;
mod queue;
mod rivals;
mod tally;
mod transport;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use convoy_core::FixBatch;
use convoy_formats::body::BodyFormat;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::outbox::{Action, Outbox, TICK};
pub use self::outbox::{Event, Receipt};
pub use self::queue::Rows;
pub use self::tally::SendTally;
use crate::ClientError;

/// The most memory for rows that are not settled.
const WEIGHT_MAX: usize = 512 << 20;

#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Sending")]
pub struct SendOptions {
    /// The format in which fixes are sent
    #[arg(long, value_enum, value_name = "FORMAT", default_value_t = Self::default().body)]
    pub body: BodyFormat,
    /// Send each batch in a POST, as other programs do, and not over a stream
    // It loads a node as third parties' senders do. It is off because a silent node is then
    // harder to avoid. Turn it on to measure POST. See journal/one-sender.md.
    #[arg(long)]
    pub post: bool,
    /// Send each fix to any node, as other programs do, and not to the leader of its shard
    // It is off because the nodes then pass most fixes on. Turn it on to measure what such a sender
    // costs them. See journal/senders-deal.md.
    #[arg(long)]
    pub any_node: bool,
    /// The most fixes in one batch
    #[arg(long, value_name = "FIXES", default_value_t = Self::default().batch)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=50_000))]
    pub batch: u32,
    /// The most batches that await their first answer at once
    #[arg(long, value_name = "BATCHES", default_value_t = Self::default().in_flight)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub in_flight: u32,
    /// When all is read or no more fits, how long to wait for a cluster that takes nothing
    #[arg(long, default_value_t = Self::default().give_up_s)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub give_up_s: u32,
}

impl Default for SendOptions {
    fn default() -> Self {
        Self {
            body: BodyFormat::Binary,
            post: false,
            any_node: false,
            batch: 10_000,
            in_flight: 512,
            give_up_s: 60,
        }
    }
}

/// The outbox's end of one connection.
pub struct Line {
    pub frames: mpsc::UnboundedReceiver<Arc<Rows>>,
    /// The numbers of the frames whose requests are to end.
    pub cancelled: mpsc::UnboundedReceiver<u64>,
    pub report: Box<dyn Fn(Event) + Send + Sync>,
}

/// The way to a cluster's nodes.
pub trait Transport: Send + 'static {
    fn urls(&self) -> Vec<String>;

    fn token(&self) -> Option<&str> {
        None
    }

    /// Runs a connection until it fails, or until the future is dropped.
    fn dial(
        &self,
        node: usize,
        options: SendOptions,
        line: Line,
    ) -> BoxFuture<'static, ClientError>;
}

struct Shared {
    options: SendOptions,
    outbox: Mutex<Outbox>,
    /// Rows have been added.
    added: Notify,
    /// Rows have been settled, and their receipts observed.
    answered: Notify,
    /// It starts at random, so that two senders' numbers differ.
    next_alarm: AtomicU64,
}

/// Clones share their rows and their tally. Sending ends when the last is dropped.
#[derive(Clone)]
pub struct Sender {
    shared: Arc<Shared>,
    _task: Arc<AbortOnDropHandle<()>>,
}

impl Sender {
    pub fn new(transport: impl Transport, options: SendOptions) -> Self {
        Self::observed(transport, options, |_| {})
    }

    /// A sender that calls `observe` as each answer arrives. That must not call the sender.
    pub fn observed(
        transport: impl Transport,
        options: SendOptions,
        observe: impl FnMut(Receipt) + Send + 'static,
    ) -> Self {
        let outbox = Mutex::new(Outbox::new(transport.urls(), options, Instant::now()));
        let (added, answered) = Default::default();
        let next_alarm = RandomState::new().hash_one(()).into();
        let shared = Arc::new(Shared { options, outbox, added, answered, next_alarm });
        let task = tokio::spawn(run(shared.clone(), transport, observe));
        Self { shared, _task: Arc::new(AbortOnDropHandle::new(task)) }
    }

    pub fn options(&self) -> SendOptions {
        self.shared.options
    }

    pub fn tally(&self) -> SendTally {
        self.shared.outbox.lock().tally.clone()
    }

    /// Takes rows once there is room for them, so the cluster sets the pace.
    pub async fn send(&self, rows: Rows) -> Result<(), ClientError> {
        self.until(|outbox| outbox.weight < WEIGHT_MAX).await?;
        self.add(rows)
    }

    /// Like [`Self::send`], for a file's fixes. Of several positions of one vehicle at one time, the
    /// smallest (lat, lon) is settled before the others go, so it wins as in `scan`.
    pub async fn send_winners_first(&self, mut fixes: FixBatch) -> Result<(), ClientError> {
        self.identify_alarms(&mut fixes);
        let (winners, rivals) = rivals::split(fixes);
        let (winners, rivals) = (Rows::new(winners, 0), Rows::new(rivals, 0));
        self.until(|outbox| outbox.weight < WEIGHT_MAX).await?;
        self.shared.outbox.lock().add_with_rivals(winners, &rivals, Instant::now());
        self.shared.added.notify_one();
        self.check()
    }

    /// Takes rows without waiting. If too many wait already, some are given up and counted as unsent.
    /// Those are first the rows that the cluster does not take, which would otherwise shut out all that it does.
    pub fn offer(&self, rows: Rows) -> Result<(), ClientError> {
        let has_room = self.shared.outbox.lock().shed_to(WEIGHT_MAX, Instant::now());
        if has_room {
            return self.add(rows);
        }
        self.shared.outbox.lock().tally.unsent += rows.len() as u64;
        self.check()
    }

    pub fn has_room(&self) -> bool {
        self.shared.outbox.lock().weight < WEIGHT_MAX
    }

    /// Takes rows in any case, from a caller that has seen [`Self::has_room`].
    pub fn add(&self, mut rows: Rows) -> Result<(), ClientError> {
        self.identify_alarms(&mut rows.fixes);
        self.shared.outbox.lock().add(rows, Instant::now());
        self.shared.added.notify_one();
        self.check()
    }

    /// A caller that can send a row again after its own restart has given it an ID, which stays.
    fn identify_alarms(&self, fixes: &mut FixBatch) {
        let number = || self.shared.next_alarm.fetch_add(1, Relaxed);
        fixes.change_alarms(|_, _, fix| fix.alarms_sent_by(b"sender", number()));
    }

    /// Gives up the rows that are not settled, and counts them as unsent. A node may have saved some.
    pub fn discard(&self) {
        self.shared.outbox.lock().discard(Instant::now());
        self.shared.added.notify_one();
    }

    /// Waits until every row is settled.
    pub async fn finish(&self) -> Result<(), ClientError> {
        self.until(|outbox| outbox.tally.waiting == 0).await
    }

    /// Fails once a node has given an answer that no retry can mend.
    pub fn check(&self) -> Result<(), ClientError> {
        self.shared.outbox.lock().failure.clone().map_or(Ok(()), Err)
    }

    /// Fails if no row has been settled for `give_up_s`. The rows are kept even then.
    async fn until(&self, is_done: impl Fn(&Outbox) -> bool) -> Result<(), ClientError> {
        let (after_s, began) = (self.shared.options.give_up_s, Instant::now());
        loop {
            let answered = self.shared.answered.notified();
            self.check()?;
            {
                let outbox = self.shared.outbox.lock();
                if is_done(&outbox) {
                    return Ok(());
                }
                if outbox.progress_at.max(began).elapsed().as_secs() >= after_s.into() {
                    return Err(ClientError::GaveUp { after_s, cause: outbox.tally.hindrance() });
                }
            }
            timeout(Duration::from_millis(200), answered).await.ok();
        }
    }
}

/// Gives the outbox its events, and carries out its actions.
async fn run(shared: Arc<Shared>, transport: impl Transport, mut observe: impl FnMut(Receipt)) {
    let ((reports, mut events), mut lines) = (mpsc::unbounded_channel(), BTreeMap::new());
    let (mut ticks, mut come) = (interval(TICK), Vec::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let is_tick = tokio::select! {
            biased;
            _ = ticks.tick() => true,
            _ = events.recv_many(&mut come, usize::MAX) => false,
            () = shared.added.notified() => false,
        };
        let (mut outbox, now) = (shared.outbox.lock(), Instant::now());
        come.extend(std::iter::from_fn(|| events.try_recv().ok()));
        come.drain(..).for_each(|(id, event)| outbox.handle(id, event, now));
        if is_tick {
            outbox.tick(now);
        }
        for action in outbox.poll(now) {
            match action {
                Action::Open { connection, node } => {
                    let ((outlet, frames), reports) = (mpsc::unbounded_channel(), reports.clone());
                    let report = move |event| _ = reports.send((connection, event));
                    let (cancel, cancelled) = mpsc::unbounded_channel();
                    let line = Line { frames, cancelled, report: Box::new(report.clone()) };
                    let ended = transport.dial(node, shared.options, line);
                    let task = tokio::spawn(async move { report(Event::Closed(ended.await)) });
                    lines.insert(connection, (outlet, cancel, AbortOnDropHandle::new(task)));
                }
                // If the connection has ended, that event is on its way.
                Action::Send { connection, rows } => _ = lines[&connection].0.send(rows),
                Action::Cancel { connection, frame } => _ = lines[&connection].1.send(frame),
                Action::Close { connection } => _ = lines.remove(&connection),
                Action::Answered(receipt) => {
                    observe(receipt);
                    shared.answered.notify_waiters();
                }
            }
        }
    }
}
