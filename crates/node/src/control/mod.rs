//! The control log's state machine: the topology, the alert log, the records and the route model.

pub mod alerts;
pub mod annex;
pub mod records;

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use convoy_core::Slice;
use convoy_replica::{Applied, Checkpoint, Files, Machine, Replica};
use convoy_service::ServiceError;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use self::alerts::{AlertLog, Keeper, Shelf};
use self::records::{ChangeRecords, Records};
use crate::cluster::topology::Topology;
use crate::codec::{decode, decode_stored, encode, entry, split_entry};
use crate::routes::school::{School, learned};
use crate::rpc::Result;
use crate::{Compute, Node};

/// The first byte of a checkpoint. It also stands for the form of the log's entries.
const STATE_VERSION: u8 = 4;

/// An entry of the control log. One that does not follow from the state changes nothing, so each
/// is safe to repeat.
#[derive(Serialize, Deserialize)]
pub enum Command {
    Topology(Topology),
    /// The payload is a list of bytes, and then those of the slice's events that no annex has. The
    /// list is empty, but in release 0.2.0's entries, where it is the lesson.
    Publish(Slice),
    /// Every shard has the slice's outcome in its log. The payload is the slice's lesson.
    Settle(Slice),
    /// No shard has anything in the slices `from..=through`.
    Skip {
        from: Slice,
        through: Slice,
    },
    Records(ChangeRecords),
    /// The payload is a list of declared destinations and past trips.
    RouteInputs,
    /// Changes nothing. Once it is applied, so is every entry that was proposed before it.
    Barrier,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    topology: Topology,
    pub alerts: AlertLog,
    records: Records,
    pub school: School,
}

pub struct ControlMachine {
    node: Weak<Node>,
    compute: Compute,
    pub state: Mutex<State>,
    /// The latest slice published.
    pub published: watch::Sender<Slice>,
    pub settled: watch::Sender<Slice>,
}

/// This node's copy of the control log.
pub struct ControlCopy {
    pub replica: Arc<Replica>,
    pub machine: Arc<ControlMachine>,
}

impl ControlCopy {
    pub async fn propose(&self, command: &Command, payload: &[u8]) -> Result<()> {
        let reply = self.replica.propose(entry(command, payload)).await?;
        Ok(decode::<convoy_service::Result<()>>(&reply)?)
    }

    /// Commits a changed copy of the topology, unless another change has come first.
    pub async fn change_topology(&self, mut topology: Topology) -> Result<()> {
        topology.version += 1;
        self.propose(&Command::Topology(topology), &[]).await
    }
}

impl State {
    fn set_topology(&mut self, topology: Topology) -> convoy_service::Result<()> {
        if topology.version != self.topology.version + 1 {
            return Err(ServiceError::Unavailable("the topology has just changed".into()));
        }
        if let (None, Some(charter)) = (&self.topology.charter, &topology.charter) {
            self.alerts = AlertLog::starting_at(charter.first_slice);
            self.school = School::new(charter.settings, charter.first_slice);
        }
        self.topology = topology;
        Ok(())
    }

    fn publish(&mut self, slice: Slice, payload: &Bytes) {
        let (before, (lesson, chunks)) = (self.alerts.published, split_entry(payload));
        self.alerts.publish(slice, chunks);
        if self.alerts.published != before {
            self.school.pending = lesson;
        }
    }

    /// The latest slice that need not be retained, if there is one.
    fn horizon(&self) -> Option<Slice> {
        let slice_ms = self.topology.charter.as_ref()?.settings.slice_ms;
        let retention_ms = i64::try_from(self.topology.retention_s).ok()?.checked_mul(1000)?;
        (retention_ms > 0).then(|| self.alerts.published - (retention_ms / slice_ms + 1))
    }
}

impl ControlMachine {
    pub fn new(node: &Arc<Node>) -> Self {
        Self {
            node: Arc::downgrade(node),
            compute: node.env.compute.clone(),
            state: Mutex::default(),
            published: watch::Sender::new(0),
            settled: watch::Sender::new(0),
        }
    }

    fn announce(&self) {
        let Some(node) = self.node.upgrade() else { return };
        let state = self.state.lock();
        node.learn(&state.topology);
        let published = state.alerts.published;
        node.meters.published.fetch_max(published, Relaxed);
        self.published.send_if_modified(|known| std::mem::replace(known, published) != published);
        self.settled.send_replace(state.alerts.settled);
    }

    /// Learns the slice's lesson beside the state, and then settles the slice with it.
    async fn settle(&self, slice: Slice, lesson: &Bytes) {
        let (knowledge, lesson) = {
            let mut state = self.state.lock();
            if (state.alerts.settled + 1, state.alerts.published) != (slice, slice) {
                return;
            }
            if !lesson.is_empty() {
                state.school.pending = lesson.clone();
            }
            (state.school.knowledge.clone(), state.school.pending.clone())
        };
        let knowledge = self.compute.run(move || learned(knowledge, slice, &lesson)).await;
        let outdated = {
            let mut state = self.state.lock();
            state.alerts.settle(slice);
            state.school.settle(slice, knowledge)
        };
        self.compute.run(move || drop(outdated)).await;
    }

    /// Moves the recent alerts to files, on a copy, so that readers never wait for it.
    async fn checkpoint(&self) -> Checkpoint {
        let mut state = self.state.lock().clone();
        let (alerts, inputs, checkpoint) = (self.compute)
            .run(move || {
                let (mut add_files, mut remove_files) =
                    state.alerts.file_away(state.horizon().unwrap_or(Slice::MIN));
                let (file, expired) = state.school.inputs.file_away(state.alerts.retained_from());
                add_files.extend(file);
                remove_files.extend(expired);
                let checkpoint =
                    Checkpoint { state: encode(&(STATE_VERSION, &state)), add_files, remove_files };
                (state.alerts, state.school.inputs, checkpoint)
            })
            .await;
        let mut state = self.state.lock();
        (state.alerts, state.school.inputs) = (alerts, inputs);
        checkpoint
    }
}

impl Keeper for ControlMachine {
    fn published(&self) -> watch::Receiver<Slice> {
        self.published.subscribe()
    }

    fn shelf(&self, after: Slice) -> Result<Shelf> {
        self.state.lock().alerts.shelf(after)
    }
}

#[async_trait]
impl Machine for ControlMachine {
    async fn apply(&self, entry: Bytes) -> Applied {
        let (command, payload) = split_entry(&entry);
        let (mut reply, due) = (Ok(()), matches!(command, Command::Settle(_)));
        if let Command::Settle(slice) = command {
            self.settle(slice, &payload).await;
        }
        let due = {
            let mut state = self.state.lock();
            match command {
                Command::Topology(topology) => reply = state.set_topology(topology),
                Command::Publish(slice) => state.publish(slice, &payload),
                Command::Settle(_) | Command::Barrier => {}
                Command::Skip { .. } if !state.school.inputs.current.is_empty() => {}
                Command::Skip { from, through } => state.alerts.skip(from, through),
                Command::Records(changes) => reply = state.records.change(changes),
                Command::RouteInputs => {
                    let declared = state.school.knowledge.census().declared;
                    reply = state.school.inputs.push(&payload, declared);
                }
            }
            due && state.alerts.is_due_for_filing()
        };
        self.announce();
        let checkpoint =
            if due { Some(std::future::ready(self.checkpoint().await).boxed()) } else { None };
        Applied { reply: encode(&reply).into(), checkpoint }
    }

    async fn restore(&self, state: Bytes, _: Files) -> io::Result<()> {
        let state = self.compute.run(move || decode_stored(STATE_VERSION, &state)).await?;
        *self.state.lock() = state;
        self.announce();
        Ok(())
    }
}
