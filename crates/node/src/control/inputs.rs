//! Declared destinations, past trips and guarded vehicles, from their arrival to the record that `verify` reads.
//!
//! They queue in the control log. Each slice takes a bounded share with it, to its shards and into
//! its lesson, and so they apply from the slice after. That slice number is recorded with each.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{Millis, Point, RouteInput, Slice, Vehicle};
use convoy_service::{Append, RouteInputsPage, ServiceError};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ControlNode;
use super::tenant_destinations::sender;
use crate::base::Token;
use crate::codec::{decode, encode, entry, split_entry};
use crate::control::Command;
use crate::control::alerts::FILE_VERSION;
use crate::control::alerts::read_file;
use crate::rpc::{Call, PATIENCE, Result, unavailable};
use crate::topology::CONTROL;

/// What one slice takes from each queue.
const SLICE_POINTS: usize = 32_768;
const QUEUE_POINTS_MAX: usize = 8 * SLICE_POINTS;
/// So many requests are remembered, so that a repeat is not taken twice.
const DIGESTS_KEPT: usize = 4_096;
/// A destination is dated by the slice in hand, so none is taken while that is older than this.
const BEHIND_MS_MAX: Millis = 15 * 60_000;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Queue {
    inputs: VecDeque<RouteInput>,
    points: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Inputs {
    /// Destinations, which never wait behind the other inputs, and then those.
    queues: [Queue; 2],
    digests: VecDeque<u64>,
    /// What the first slice that is not settled takes with it.
    pub current: Arc<Vec<RouteInput>>,
    /// The record since the last file: the first slice that they apply to, and the inputs.
    open: Vec<(Slice, Arc<Vec<RouteInput>>)>,
    /// The last slice in each file.
    filed: VecDeque<Slice>,
}

fn file_name(last: Slice) -> String {
    format!("route-inputs-{last}")
}

fn queue_of(input: &RouteInput) -> usize {
    usize::from(input.destination().is_none())
}

fn is_declaration(input: &RouteInput) -> bool {
    matches!(input.destination(), Some((_, Some(_))))
}

impl Inputs {
    /// The destinations that have been taken, and have not reached their shards.
    fn uncounted(&self) -> usize {
        self.queues[0].points + self.current.iter().filter(|input| is_declaration(input)).count()
    }

    /// The destinations and withdrawals that may not have reached their shards, oldest first.
    pub fn under_way(&self) -> impl Iterator<Item = (&Vehicle, Option<Point>)> {
        self.current.iter().chain(&self.queues[0].inputs).filter_map(RouteInput::destination)
    }

    pub fn waiting(&self) -> usize {
        self.queues.iter().map(|queue| queue.inputs.len()).sum()
    }

    /// Refuses a tenant that has destinations waiting, if it would then hold up the others for over a slice.
    fn check_turn(&self, tenant: &str, more: usize) -> convoy_service::Result<()> {
        let Queue { inputs, points } = &self.queues[0];
        let mut own = inputs.iter().filter(|it| sender(it) == Some(tenant));
        if points + more > SLICE_POINTS && own.nth(SLICE_POINTS.saturating_sub(more)).is_some() {
            return Err(ServiceError::Overloaded(
                "too many of this tenant's destinations are waiting".into(),
            ));
        }
        Ok(())
    }

    /// Whether a request may have been taken longer ago than is remembered, by what follows its list.
    fn may_be_forgotten(&self, rest: &Bytes) -> bool {
        let after_token = (!rest.is_empty()).then(|| split_entry::<Token>(rest).1);
        match after_token.filter(|it| !it.is_empty()).map(|it| decode::<Option<u64>>(&it)) {
            Some(Some(newest)) => !self.digests.contains(&newest),
            Some(None) => self.digests.len() >= DIGESTS_KEPT,
            None => false,
        }
    }

    /// Queues an encoded list of inputs, or none of it. The shards have `room` for more destinations.
    pub fn push(&mut self, payload: &Bytes, room: u64) -> convoy_service::Result<()> {
        let ((inputs, rest), digest): ((Vec<RouteInput>, _), _) =
            (split_entry(payload), xxh3_64(payload));
        let mut points = [0; 2];
        inputs.iter().for_each(|input| points[queue_of(input)] += input.points());
        if self.digests.contains(&digest) {
            return Ok(());
        }
        if self.may_be_forgotten(&rest) {
            return Err(ServiceError::Unavailable(
                "too many route inputs have overtaken these".into(),
            ));
        }
        if points.iter().any(|&points| points > QUEUE_POINTS_MAX) {
            let why = format!("one request holds at most {QUEUE_POINTS_MAX} points");
            return Err(ServiceError::Rejected(why));
        }
        if self.queues.iter().zip(points).any(|(q, more)| q.points + more > QUEUE_POINTS_MAX) {
            return Err(ServiceError::Overloaded("too many route inputs are waiting".into()));
        }
        // A withdrawal makes room, and so needs none.
        let declared = inputs.iter().filter(|input| is_declaration(input)).count();
        if declared > 0 && (declared + self.uncounted()) as u64 > room {
            let why = "as many destinations are open as the setting route_memory_mib allows";
            return Err(ServiceError::Overloaded(why.into()));
        }
        self.digests.truncate(DIGESTS_KEPT);
        self.digests.push_front(digest);
        for input in inputs {
            let queue = &mut self.queues[queue_of(&input)];
            queue.points += input.points();
            queue.inputs.push_back(input);
        }
        Ok(())
    }

    /// Picks what a slice takes with it.
    pub fn turn(&mut self, slice: Slice) {
        let mut taken = Vec::new();
        for queue in &mut self.queues {
            let left = queue.points.saturating_sub(SLICE_POINTS);
            while queue.points > left
                && let Some(input) = queue.inputs.pop_front()
            {
                queue.points -= input.points();
                taken.push(input);
            }
        }
        self.current = Arc::new(taken);
        self.open.extend((!self.current.is_empty()).then(|| (slice + 1, self.current.clone())));
    }

    /// Moves the record to a file. Returns that, and the names of those that have expired.
    pub fn file_away(&mut self, retained_from: Slice) -> (Option<(String, Vec<u8>)>, Vec<String>) {
        let expired = std::iter::from_fn(|| self.filed.pop_front_if(|last| *last < retained_from));
        let expired = expired.map(file_name).collect();
        let Some(&(last, _)) = self.open.last() else { return (None, expired) };
        self.filed.push_back(last);
        let file = encode(&(FILE_VERSION, std::mem::take(&mut self.open)));
        (Some((file_name(last), file)), expired)
    }
}

/// Asks the coordinator to queue inputs. The call's body is their list.
#[derive(Clone, Serialize, Deserialize)]
pub struct AddInputs {
    /// For the log of changes.
    pub entry: Option<Append>,
}

impl AddInputs {
    /// The same past trips are always a repeat, but the same destination may be declared anew. So a
    /// list that names vehicles is followed by a token, which only a resend of this request shares, and by
    /// the newest digest before it. While that one is remembered, so is this request if it was taken.
    pub async fn send(self, node: &ControlNode, inputs: &[RouteInput]) -> Result<()> {
        if inputs.iter().any(|input| !matches!(input, RouteInput::PastTrip(_))) {
            let rest = encode(&(node.token(), node.ask(CONTROL, &NewestDigest).await?));
            return super::overtaken::declare(node, self, entry(&inputs, &rest)).await;
        }
        node.call_group(CONTROL, &self, entry(&inputs, &[]), PATIENCE).await
    }
}

impl Call for AddInputs {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = ();

    async fn serve(self, node: &Arc<ControlNode>, body: Bytes) -> Result<()> {
        let (control, settings) = (node.leading()?, node.known_charter()?.settings);
        if !settings.routes {
            // Nothing would use them, count them, or ever find a destination reached.
            let why = "route alerts are off: this cluster was founded with --no-routes";
            return Err(ServiceError::Rejected(why.into()).into());
        }
        let (inputs, now_ms) = (decode::<Vec<RouteInput>>(&body), node.guessed_ms());
        let declared = inputs.iter().filter(|it| is_declaration(it)).count() as u64;
        let behind_ms = now_ms - settings.close_of(*control.machine.published.borrow());
        if behind_ms > BEHIND_MS_MAX && declared > 0 {
            return Err(unavailable(
                "the cluster is catching up, and would date a destination too early",
            ));
        }
        if let Some(entry) = &self.entry {
            control.machine.state.lock().ledgers.admit_beside(0, entry)?;
        }
        if let Some(tenant) = inputs.first().and_then(sender) {
            let knowledge = control.machine.knowledge().get().await;
            let known = &control.machine.state.lock().school.inputs;
            if !known.digests.contains(&xxh3_64(&body)) {
                known.check_turn(tenant, inputs.len())?;
                let free =
                    knowledge.room_for_destinations().saturating_sub(known.uncounted() as u64);
                let room = [free, knowledge.destinations_max()];
                node.tenant_destinations.lock().take(tenant, declared, room, now_ms)?;
            }
        }
        control
            .propose(&self.entry.map_or(Command::RouteInputs, Command::LoggedInputs), &body)
            .await
    }
}

/// Asks for the digest of the latest request for inputs that was taken, if any was.
#[derive(Serialize, Deserialize)]
pub struct NewestDigest;

impl Call for NewestDigest {
    type Reply = Option<u64>;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<Option<u64>> {
        Ok(node.leading()?.machine.state.lock().school.inputs.digests.front().copied())
    }
}

/// Asks for a page of the inputs that apply from a slice or later.
#[derive(Serialize, Deserialize)]
pub struct ReadInputs(pub Slice);

impl Call for ReadInputs {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = RouteInputsPage;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<RouteInputsPage> {
        let control = node.leading()?;
        control.replica.read_barrier().await?;
        let (file, open) = {
            let state = control.machine.state.lock();
            let inputs = &state.school.inputs;
            let is_due = |last: &Slice| *last >= self.0 && Some(*last) >= state.alerts.gone_before;
            (inputs.filed.iter().copied().find(is_due), inputs.open.clone())
        };
        let record = match file {
            Some(last) => read_file(&node.histories, CONTROL, &file_name(last)).await?,
            None => open,
        };
        let mut page = RouteInputsPage { inputs: Vec::new(), next: file.map(|last| last + 1) };
        let mut points = 0;
        for (slice, inputs) in record.into_iter().filter(|(slice, _)| *slice >= self.0) {
            if points >= SLICE_POINTS {
                page.next = Some(slice);
                break;
            }
            points += inputs.iter().map(RouteInput::points).sum::<usize>();
            page.inputs.extend(inputs.iter().map(|input| (slice, input.clone())));
        }
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn destinations_beyond_the_room_are_refused_but_withdrawals_are_not() {
        let list = |numbers: std::ops::Range<u32>, to| {
            let input = |n: u32| RouteInput::Destination { vehicle: n.to_string().into(), to };
            Bytes::from(encode(&Vec::from_iter(numbers.map(input))))
        };
        let (mut inputs, to) = (Inputs::default(), Some(Point::default()));
        inputs.push(&list(0..60, to), 100).unwrap();
        inputs.turn(0);
        inputs.push(&list(60..90, to), 100).unwrap();
        assert!(matches!(inputs.push(&list(90..101, to), 100), Err(ServiceError::Overloaded(_))));
        inputs.push(&list(0..60, None), 0).unwrap();
    }

    #[test]
    fn a_destination_is_taken_once_however_many_requests_overtake_its_repeat() {
        let declare = |inputs: &Inputs, number: u64| {
            let input = RouteInput::Destination { vehicle: "a".into(), to: Some(Point::default()) };
            let token: Token = (1, 0, number);
            entry(&vec![input], &encode(&(token, inputs.digests.front())))
        };
        let (mut inputs, mut requests) = (Inputs::default(), Vec::new());
        for number in 0..5_000 {
            let request = declare(&inputs, number);
            inputs.push(&request, u64::MAX).unwrap();
            requests.push(request);
        }
        requests.iter().for_each(|request| drop(inputs.push(request, u64::MAX)));
        assert_eq!(inputs.waiting(), 5_000);
    }

    #[test]
    fn the_same_past_trips_are_taken_once() {
        let trips = |time_ms| {
            Bytes::from(encode(&vec![RouteInput::PastTrip(vec![(time_ms, Point::default())])]))
        };
        let mut inputs = Inputs::default();
        inputs.push(&trips(1), 0).unwrap();
        inputs.turn(0);
        for time_ms in [1, 2, 2] {
            inputs.push(&trips(time_ms), 0).unwrap();
        }
        assert_eq!((inputs.current.len(), inputs.waiting()), (1, 1));
    }
}
