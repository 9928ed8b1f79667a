//! A second way for messages, while the session does not bring them.
//!
//! Messages that wait for the cluster fill the broker's window, and then the session brings no
//! more. And a rival with the same client ID takes some for itself. In both cases the bridge also
//! subscribes without a session, and sends on what only that subscription brings.
//!
//! The bypass acknowledges nothing and records nothing, so it can only add to what is saved. The
//! session still brings each message in the end, and answers for it.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use rumqttc::v5::mqttbytes::v5::Publish;
use tokio::time::{Instant, sleep};

use crate::broker::{Fault, Inbox};
use crate::deliver::Row;
use crate::held::Serial;
use crate::recent::{Digest, Recent};
use crate::{Link, RECONNECT_PAUSE, TICK, ticks};

/// How long the bypass outlasts the trouble.
const LINGER: Duration = Duration::from_secs(20);
/// How long the session gets to bring a message first.
const HEAD_START: Duration = Duration::from_secs(1);
/// After this, a message is left to the session.
const TRY_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
struct State {
    open_until: Option<Instant>,
    /// The session may be lost at any moment, with what it has brought.
    rival_until: Option<Instant>,
    /// What the session's present connection has brought while the bypass was open.
    brought: Recent,
    /// The messages whose every fix the bypass has saved.
    saved: Recent,
}

#[derive(Default)]
pub(crate) struct Bypass(RefCell<State>);

/// A message on its way to the cluster.
struct Sent {
    digest: Digest,
    at: Instant,
    unsaved: usize,
}

fn digest(message: &Publish) -> Digest {
    Digest::of((&message.topic, &message.payload))
}

fn is_ahead(end: Option<Instant>) -> bool {
    end.is_some_and(|end| Instant::now() < end)
}

impl Bypass {
    pub fn open(&self) {
        self.0.borrow_mut().open_until = Some(Instant::now() + LINGER);
    }

    pub fn session_lost(&self, may_be_evicted: bool) {
        self.open();
        let mut state = self.0.borrow_mut();
        state.brought = Recent::default();
        state.rival_until = state.open_until.filter(|_| may_be_evicted);
    }

    /// Notes a message of the session, and says whether its fixes are saved already. By now the
    /// cluster might call them late.
    pub fn has_saved(&self, message: &Publish) -> bool {
        let (is_open, mut state) = (self.is_open(), self.0.borrow_mut());
        if is_open {
            state.brought.insert(digest(message));
        }
        !state.saved.is_empty() && state.saved.contains(digest(message))
    }

    fn is_open(&self) -> bool {
        is_ahead(self.0.borrow().open_until)
    }

    /// No fault ends it. The session meets any that matters.
    pub async fn run(&self, link: &Link) -> Infallible {
        let mut last_cause = String::new();
        loop {
            while !self.is_open() {
                sleep(TICK).await;
            }
            let cause = match self.serve(link).await {
                Ok(()) => continue,
                Err(Fault::Passing { cause, .. }) => cause,
                Err(Fault::Final(error)) => error.to_string(),
            };
            if cause != last_cause {
                eprintln!("no second connection to the broker ({cause})");
            }
            last_cause = cause;
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn serve(&self, link: &Link) -> Result<(), Fault> {
        let (connection, inbox) = link.broker.listen(&link.topics).map_err(Fault::Final)?;
        tokio::select! {
            Err(fault) = connection.run() => Err(fault),
            ended = self.forward(link, inbox) => ended,
        }
    }

    async fn forward(&self, link: &Link, mut inbox: Inbox) -> Result<(), Fault> {
        let (mut delivery, mut ticks) = (link.delivery(), ticks());
        let mut waiting = VecDeque::<(Instant, Publish)>::new();
        let (mut sent, mut serial) = (BTreeMap::<Serial, Sent>::new(), 0);
        while self.is_open() {
            tokio::select! {
                message = inbox.next() => {
                    waiting.push_back((Instant::now(), message));
                    continue;
                }
                settled = delivery.settled() => {
                    for (row, refusal) in settled.map_err(Fault::last)? {
                        let Some(message) = sent.get_mut(&row.message) else { continue };
                        message.unsaved -= usize::from(refusal.is_none());
                        if message.unsaved == 0 {
                            self.0.borrow_mut().saved.insert(message.digest);
                        }
                    }
                }
                _ = ticks.tick() => {}
            }
            while let Some(old) = sent.first_entry().filter(|it| it.get().at.elapsed() >= TRY_FOR) {
                old.remove();
            }
            delivery.forget_before(sent.keys().next().copied().unwrap_or(Serial::MAX));
            while delivery.has_room()
                && let Some((_, message)) = waiting.pop_front_if(|it| it.0.elapsed() >= HEAD_START)
            {
                inbox.free(&message);
                let (digest, state) = (digest(&message), self.0.borrow());
                if state.brought.contains(digest) && !is_ahead(state.rival_until) {
                    continue;
                }
                let parsed = link.reader.read(&message.topic, &message.payload);
                serial += 1;
                sent.insert(
                    serial,
                    Sent { digest, at: Instant::now(), unsaved: parsed.fixes.len() },
                );
                Row::all(serial, &parsed).for_each(|row| delivery.push(row));
            }
            delivery.start();
        }
        Ok(())
    }
}
