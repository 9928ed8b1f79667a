//! Feeds a cluster from an MQTT 5 broker.
//!
//! The broker's session is the bridge's queue. A message is acknowledged only when it is durable: each
//! of its fixes is stored, or refused for good and recorded, or else it is synced in the spool.

mod anchors;
mod broker;
mod claim;
mod deliveries;
mod intake;
mod owner;
mod session;
mod sightings;
mod slots;
mod spool;
mod topics;
mod window;

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use convoy_client::{Receipt, SendOptions, Sender, Transport};
pub use spool::SpoolOptions;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
pub use topics::TopicOptions;

use self::claim::Claim;
use self::deliveries::Clock;
use self::intake::Intake;
use self::owner::Owner;
use self::session::Fault;
use crate::record::Recorder;
use crate::{BridgeOptions, RECONNECT_PAUSE};

const TICK: Duration = Duration::from_millis(50);
const DIAL_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Bridge {
    options: BridgeOptions,
    intake: RefCell<Intake>,
    receipts: tokio::sync::Mutex<mpsc::UnboundedReceiver<Receipt>>,
}

impl Bridge {
    pub fn new(options: BridgeOptions, broker: &url::Url, cluster: impl Transport) -> Result<Self> {
        Self::with_clock(options, broker, cluster, Box::new(jiff::Timestamp::now))
    }

    fn with_clock(
        options: BridgeOptions,
        broker: &url::Url,
        cluster: impl Transport,
        clock: Clock,
    ) -> Result<Self> {
        options.topics.check()?;
        let recorder = Recorder::open(options.refusals.as_deref())?;
        let owner = Owner::new(&options, broker, cluster.urls(), cluster.token());
        let client_id = &options.broker.client_id;
        let spool =
            options.spool.open(spool::state_folder(), &format!("{broker} {client_id}"), owner);
        let (answered, receipts) = mpsc::unbounded_channel();
        let sender =
            Sender::observed(cluster, SendOptions::default(), move |it| _ = answered.send(it));
        let intake = Intake::new(sender, &options, recorder, spool, clock).into();
        Ok(Self { options, intake, receipts: receipts.into() })
    }

    pub fn summary(&self) -> String {
        let intake = self.intake.borrow();
        crate::summary(&intake.sender.tally(), intake.recorder.count())
    }

    /// Runs until a fault that no retry can mend, such as a wrong token. It can be dropped at any
    /// moment without loss.
    pub async fn run(&self, url: &url::Url) -> Result<Infallible> {
        let broker = self.options.broker.broker(url)?;
        self.run_over(async || broker.dial().await).await
    }

    async fn run_over<S: AsyncRead + AsyncWrite>(
        &self,
        dial: impl AsyncFn() -> Result<S, Fault>,
    ) -> Result<Infallible> {
        tokio::select! {
            biased;
            ended = self.inherit() => ended,
            ended = self.settle() => ended,
            ended = self.attend(dial) => ended,
        }
    }

    /// Keeps looking for files of the spool, since the bridge that this one replaces may stop only later.
    async fn inherit(&self) -> Result<Infallible> {
        let resume = || self.intake.borrow_mut().resume(&self.options.topics);
        resume()?;
        let mut is_failing = false;
        loop {
            sleep(RECONNECT_PAUSE).await;
            let resumed = resume();
            if let (Err(error), false) = (&resumed, is_failing) {
                tracing::info!("cannot look for spooled messages: {error:#}");
            }
            is_failing = resumed.is_err();
        }
    }

    async fn settle(&self) -> Result<Infallible> {
        let take = |receipts: &[Receipt]| {
            let intake = &mut *self.intake.borrow_mut();
            receipts.iter().for_each(|receipt| intake.settle(receipt));
            intake.flush()
        };
        let sender = self.intake.borrow().sender.clone();
        crate::settle(&sender, &mut *self.receipts.lock().await, take).await
    }

    /// Keeps connecting to the session.
    async fn attend<S: AsyncRead + AsyncWrite>(
        &self,
        dial: impl AsyncFn() -> Result<S, Fault>,
    ) -> Result<Infallible> {
        let (mut last_cause, mut claim) = (String::new(), Claim::default());
        let mut has_ever_connected = false;
        loop {
            let Err(fault) = match timeout(DIAL_TIME_MAX, dial()).await {
                Ok(Ok(socket)) => {
                    session::run(socket, &self.options, &self.intake, &mut claim).await
                }
                Ok(Err(fault)) => Err(fault),
                Err(_) => Err(Fault::Passing("it does not answer".into())),
            };
            let has_connected = claim.is_connected();
            has_ever_connected |= has_connected;
            ensure!(
                claim.outlasts(matches!(fault, Fault::Closed(_)), Instant::now()),
                "the broker keeps closing the connection at once, as it does when another client is \
                 connected as {:?}; give each bridge its own --client-id",
                self.options.broker.client_id
            );
            let cause = match fault {
                Fault::Passing(cause) | Fault::Closed(cause) => cause,
                Fault::Certificate(error) if has_ever_connected => error.to_string(),
                Fault::Certificate(error) | Fault::Final(error) => return Err(error),
            };
            if has_connected || cause != last_cause {
                tracing::info!("no connection to the broker ({cause}); retrying");
            }
            last_cause = cause;
            if claim.was_evicted() {
                let id = &self.options.broker.client_id;
                tracing::info!(
                    "is another bridge connected as {id:?}? Each needs its own --client-id"
                );
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests;
