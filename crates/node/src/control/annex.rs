//! An annex: a log of its own for a share of the group events, and so of the groups.
//!
//! A large cluster has several, so that no node stores or folds all the events. A group's annex
//! follows from its ID, and so does not depend on the cells. Each owner commits its events to each
//! annex, and an annex takes a slice once it has every part of one attempt: all attempts find the
//! same events, but cut them differently. Readers see the slice only when the control log
//! publishes it, which it does after every annex has said that it has it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_core::{Event, GroupEvent, Slice, Warning};
use convoy_detect::shard_of;
use convoy_replica::{Applied, Checkpoint, Files, GroupId, Machine, Replica};
use convoy_service::wire::Losses;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::ControlNode;
use super::alerts::{AlertLog, Keeper, Shelf, pack};
use super::change_aside;
use super::continuity::Continuity;
use crate::Compute;
use crate::base::run::Run;
use crate::chunks::{Proposer, scale_patience};
use crate::codec::{decode, encode, split_entry};
use crate::rpc::{Call, PATIENCE, Result};
use crate::shard::continuity::Terms;
use crate::topology::Topology;

/// The first byte of a checkpoint. It also stands for the form of the log's entries.
const STATE_VERSION: u8 = 2;

/// An entry of an annex. Each is safe to repeat, and its reply is the latest slice held whole.
/// Its payload is from [`Partitioning::payload`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Command {
    /// The payload has one owner's events.
    Store { run: Run, part: usize, parts: usize },
    /// No slice before `next` has further events, and those before `retained_from` may go.
    Advance { next: Slice, retained_from: Slice },
    /// Changes nothing.
    Barrier,
}

/// Which annex has each group. Annexes are only ever added, and a group stays where it began.
#[derive(Serialize, Deserialize)]
pub struct Partitioning {
    before: BTreeMap<Slice, usize>,
    logs: Vec<GroupId>,
}

impl Partitioning {
    pub fn of(topology: &Topology) -> Self {
        Self { before: topology.partitions_before.clone(), logs: topology.partition_logs.clone() }
    }

    /// How many annexes share the groups that begin in a slice. No others have events of that slice.
    pub fn count_at(&self, slice: Slice) -> usize {
        self.before
            .iter()
            .find(|(until, _)| slice < **until)
            .map_or(self.logs.len(), |(_, count)| *count)
    }

    /// No earlier slice has events in that annex.
    pub fn first_slice_of(&self, annex: usize) -> Slice {
        self.before.iter().rfind(|(_, count)| **count <= annex).map_or(Slice::MIN, |it| *it.0)
    }

    /// The logs of the annexes that share a slice.
    pub fn logs_at(&self, slice: Slice) -> Vec<GroupId> {
        self.logs[..self.count_at(slice)].to_vec()
    }

    pub fn terms(&self, annex: usize, slice: Slice, at: Continuity) -> Terms {
        at.terms(slice, self.had(annex, at))
    }

    /// A slice that an annex is known to have held.
    fn had(&self, annex: usize, at: Continuity) -> Option<Slice> {
        (annex < self.count_at(at.detected)).then_some(at.detected)
    }

    /// The payload of an entry that takes an annex on to a slice.
    pub fn payload(&self, annex: usize, slice: Slice, at: Continuity, chunks: &[&Bytes]) -> Bytes {
        encode(&(chunks, self.terms(annex, slice, at), self.had(annex, at))).into()
    }

    /// Deals an owner's events out: those that the control log has, and a chunk for each annex that has any.
    pub fn deal(&self, events: &[Event]) -> (Bytes, Vec<(usize, Bytes)>) {
        let (mut shares, mut rest) = (vec![Vec::new(); self.logs.len()], Vec::new());
        for event in events {
            let (Event::Group(GroupEvent { id, .. }) | Event::Warning(Warning { id, .. })) = event
            else {
                unreachable!("owners find no trip events")
            };
            match self.count_at(id.born) {
                0 => rest.push(event),
                annexes => shares[shard_of(id.vehicle.as_bytes(), annexes)].push(event),
            }
        }
        let filled = shares.iter().enumerate().filter(|(_, share)| !share.is_empty());
        let rest = if rest.is_empty() { Bytes::new() } else { encode(&rest).into() };
        (rest, filled.map(|(annex, share)| (annex, encode(share).into())).collect())
    }
}

/// Releases up to 0.5.0 wrote no terms, and for an advance nothing at all. Release 0.6.0 did not say
/// which slice the annex had.
fn open_payload(payload: &[u8]) -> (Vec<Bytes>, Terms, Option<Slice>) {
    let (chunks, rest) = postcard::take_from_bytes(payload).unwrap_or_default();
    let (terms, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    (chunks, terms, postcard::from_bytes(rest).unwrap_or_default())
}

#[derive(Clone, Serialize, Deserialize)]
struct State {
    alerts: AlertLog,
    /// The attempt last heard from, and its parts so far.
    run: Run,
    parts: BTreeMap<usize, Vec<Bytes>>,
}

impl State {
    fn new(first: Slice) -> Self {
        Self { alerts: AlertLog::starting_at(first), run: Run::default(), parts: BTreeMap::new() }
    }

    fn advance(&mut self, next: Slice) {
        self.alerts.skip(self.alerts.settled + 1, next - 1);
    }

    fn store(&mut self, run: Run, part: usize, parts: usize, chunks: Vec<Bytes>, terms: Terms) {
        if run.slice <= self.alerts.published {
            return;
        }
        if std::mem::replace(&mut self.run, run) != run {
            self.parts.clear();
        }
        self.parts.insert(part, chunks);
        if self.parts.len() == parts {
            let chunks: Vec<_> = std::mem::take(&mut self.parts).into_values().flatten().collect();
            // A slice is attempted only when all before it are settled.
            self.advance(run.slice);
            match terms.drops_groups {
                true => self.alerts.publish_with_ends(run.slice, &pack(&chunks)),
                false => self.alerts.publish(run.slice, pack(&chunks).into()),
            }
            self.alerts.settle(run.slice);
        }
    }
}

pub struct AnnexMachine {
    compute: Compute,
    state: Mutex<State>,
    published: watch::Sender<Slice>,
}

/// This node's copy of an annex.
pub struct AnnexCopy {
    pub replica: Arc<Replica>,
    pub machine: Arc<AnnexMachine>,
    pub proposer: Proposer,
}

impl AnnexMachine {
    pub fn new(node: &ControlNode, first: Slice) -> Self {
        Self {
            compute: node.env.compute.clone(),
            state: Mutex::new(State::new(first)),
            published: watch::Sender::new(first - 1),
        }
    }

    fn announce(&self) -> Slice {
        self.state.lock().alerts.announce(&self.published)
    }

    /// Moves the recent events to files.
    async fn checkpoint(&self, retained_from: Slice) -> Checkpoint {
        let file_away = move |state: &mut State| {
            let (add_files, remove_files) = state.alerts.file_away(retained_from - 1);
            let state = encode(&(STATE_VERSION, &*state, state.alerts.stored_losses()));
            Checkpoint { state, add_files, remove_files, ..Checkpoint::default() }
        };
        change_aside(&self.compute, &self.state, file_away).await
    }
}

impl Keeper for AnnexMachine {
    fn published(&self) -> watch::Receiver<Slice> {
        self.published.subscribe()
    }

    fn retained_from(&self) -> Slice {
        self.state.lock().alerts.retained_from()
    }

    fn losses(&self) -> Losses {
        self.state.lock().alerts.losses.clone()
    }

    fn shelf(&self, after: Slice) -> Result<Shelf> {
        self.state.lock().alerts.shelf(after)
    }
}

#[async_trait]
impl Machine for AnnexMachine {
    async fn apply(&self, entry: Bytes) -> Applied {
        let (command, payload) = split_entry(&entry);
        let ((chunks, terms, had), mut checkpoint) = (open_payload(&payload), None);
        let held = self.state.lock().alerts.published;
        let own_up_before = |next: Slice| {
            had.into_iter().for_each(|had| self.state.lock().alerts.give_up(had.min(next - 1)));
        };
        match command {
            _ if !terms.are_met(held) => {}
            Command::Store { run, part, parts } => {
                own_up_before(run.slice);
                self.state.lock().store(run, part, parts, chunks, terms);
            }
            Command::Advance { next, retained_from } => {
                own_up_before(next);
                self.state.lock().advance(next);
                if self.state.lock().alerts.is_due_for_filing() {
                    checkpoint =
                        Some(std::future::ready(self.checkpoint(retained_from).await).boxed());
                }
            }
            Command::Barrier => {}
        }
        Applied { reply: encode(&self.announce()).into(), checkpoint }
    }

    async fn restore(&self, state: Bytes, _: Files) -> io::Result<()> {
        let load = move || crate::legacy::with_losses::<State>(STATE_VERSION, &state);
        let (mut state, losses) = self.compute.run(load).await?;
        state.alerts.load_losses(losses);
        *self.state.lock() = state;
        self.announce();
        Ok(())
    }
}

/// Asks an annex's leader to commit a command. The call's body is its payload.
#[derive(Serialize, Deserialize)]
pub struct Propose {
    group: GroupId,
    command: Command,
}

impl Call for Propose {
    const LANE: convoy_net::Lane = convoy_net::Lane::Slice;
    type Reply = Slice;

    async fn serve(self, node: &Arc<ControlNode>, body: Bytes) -> Result<Slice> {
        let annex = node.annex(self.group)?;
        Ok(decode(&annex.proposer.propose(&self.command, &body).await?))
    }
}

impl ControlNode {
    /// Commits a command to some annexes, each with its own payload. Returns the replies.
    pub(crate) async fn tell_annexes(
        &self,
        groups: Vec<GroupId>,
        command: Command,
        payload: impl Fn(usize) -> Bytes,
    ) -> Result<Vec<Slice>> {
        let tell = async |(annex, group)| {
            let payload = payload(annex);
            let patience = scale_patience(PATIENCE, payload.len());
            self.call_group(group, &Propose { group, command }, payload, patience).await
        };

        try_join_all(groups.into_iter().enumerate().map(tell)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_is_taken_once_and_from_one_attempt() {
        let mut state = State::new(100);
        let mut store = |number, part, parts| {
            let run = Run { slice: 102, number, ..Run::default() };
            state.store(
                run,
                part,
                parts,
                vec![format!("{number}.{part}").into()],
                Terms::default(),
            );
            state.alerts.published
        };
        assert_eq!([store(1, 0, 2), store(1, 0, 2), store(2, 1, 2), store(3, 0, 3)], [99; 4]);
        assert_eq!([store(2, 0, 2), store(2, 1, 2), store(4, 0, 1)], [99, 102, 102]);
        let Ok(Shelf::Memory(volume)) = state.alerts.shelf(99) else { panic!("it is not filed") };
        let stored = volume.slices.iter().map(|packed| decode::<Vec<Bytes>>(&packed.chunks));
        assert_eq!(Vec::from_iter(stored), [["2.0", "2.1"]]);
    }
}
