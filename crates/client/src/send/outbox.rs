//! The sender's decisions, with no I/O: events and the time go in, and actions come out.
//!
//! A row crosses a living connection once, and again only if its node says so. No frame has a time
//! limit of its own. Instead each node is heard several times a second, and a connection is dead once
//! it has been silent while others were heard. If all are silent, the link may be at fault, and a
//! repeat would gain nothing. Then only new connections are tried, which carry no rows until they open.
//!
//! A node behind a narrow link is still heard, and without a stream none is. So rows also go again once
//! their frame is [overtaken](super::overtaking). If no later request is at hand, an empty one is the *pacer*.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use convoy_service::stream::{Answer, BEAT, NodeState, Notice, Refused};
use tokio::time::Instant;

use super::connection::{Connection, Frame, Standing};
use super::dealer::{Claim, Dealer, Lane, leads_lane};
use super::overtaking::{CONNECTION_LEAD, Overtaker, Pace, REQUEST_LEAD};
use super::pool::{Calendar, Pool, Taker};
use super::queue::{Room, Rows};
use super::rivals::Rivals;
use super::{SendOptions, SendTally};
use crate::ClientError;

/// How often [`Outbox::tick`] is due.
pub const TICK: Duration = Duration::from_millis(50);
/// Over all URLs. A lone URL may be a balancer's, which gives each to another node.
const CONNECTIONS_MIN: usize = 3;
/// A URL has at most so many times its share, with those that are in doubt.
const SPARE_FACTOR: usize = 3;
/// After this, a handshake no longer keeps another from starting.
const HANDSHAKE_DOUBT: Duration = Duration::from_secs(1);
const REDIAL_PAUSE: Duration = Duration::from_millis(500);
/// These end what nothing else does: silence on all connections, and beats with no progress.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const STANDSTILL_MAX: Duration = Duration::from_secs(30);

/// For each lane in which rows wait, the connections in use that lead it.
type Leaders = BTreeMap<Lane, Vec<u64>>;

/// What has happened on a connection.
#[derive(Debug)]
pub enum Event {
    /// Without a stream, each frame is a request, and only its answer confirms it.
    Opened {
        is_stream: bool,
        state: NodeState,
    },
    Notice(Notice),
    /// An error that is not retryable ends the sender, unless it may be its node's alone.
    Closed(ClientError),
}

#[derive(Debug)]
pub enum Action {
    Open {
        connection: u64,
        node: usize,
    },
    /// A connection's frames are numbered from 0.
    Send {
        connection: u64,
        rows: Arc<Rows>,
    },
    /// Ends the request for a frame.
    Cancel {
        connection: u64,
        frame: u64,
    },
    Close {
        connection: u64,
    },
    Answered(Receipt),
}

/// The answer to a frame.
#[derive(Debug)]
pub struct Receipt {
    pub rows: Arc<Rows>,
    pub refused: Vec<Refused>,
}

impl Receipt {
    /// For each row its refusal, unless it is saved. One with `retry` will be in a later receipt too.
    pub fn fates(&self) -> Vec<Option<&Refused>> {
        let mut fates = vec![None; self.rows.len()];
        for refused in &self.refused {
            refused.rows.iter().for_each(|&row| fates[row as usize] = Some(refused));
        }
        fates
    }
}

/// What a URL has last said to the token. Nodes may differ while their keys are being changed.
#[derive(Clone)]
enum Welcome {
    Untried,
    NeverReached,
    Given,
    /// It was given, but the node cannot be dialled.
    Lapsed,
    Refused(ClientError),
}

#[derive(Clone)]
struct Url {
    text: String,
    welcome: Welcome,
    dial_at: Instant,
    round_trip: Duration,
}

pub struct Outbox {
    options: SendOptions,
    urls: Vec<Url>,
    connections: BTreeMap<u64, Connection>,
    dialled: u64,
    /// The connection that was last given a frame.
    turn: u64,
    /// When any connection was last heard, and a time that runs only while some are.
    heard: (Instant, Duration),
    pool: Pool,
    rivals: Rivals,
    /// Frames under way whose rows were never refused.
    new_frames: usize,
    /// How often pacers have been sent.
    pacings: usize,
    pace: Pace,
    /// Of the frames that were confirmed since the last poll, the one that set out last, and its node.
    overtaker: Option<(usize, Overtaker)>,
    /// The latest rows were all answered `retry`, so that stuck ones would gain nothing by a repeat.
    is_refused: bool,
    actions: Vec<Action>,
    /// The memory of the rows that are not settled.
    pub(super) weight: usize,
    /// When a row was last settled, or there was none to be.
    pub(super) progress_at: Instant,
    pub(super) tally: SendTally,
    /// The first answer that no retry can mend, such as a wrong token.
    pub(super) failure: Option<ClientError>,
}

impl Outbox {
    pub fn new(urls: Vec<String>, options: SendOptions, now: Instant) -> Self {
        let url =
            |text| Url { text, welcome: Welcome::Untried, dial_at: now, round_trip: Duration::MAX };
        Self {
            options,
            urls: urls.into_iter().map(url).collect(),
            connections: BTreeMap::new(),
            dialled: 0,
            turn: 0,
            heard: (now, Duration::ZERO),
            pool: Pool::default(),
            rivals: Rivals::default(),
            new_frames: 0,
            pacings: 0,
            pace: Pace::default(),
            overtaker: None,
            is_refused: false,
            actions: Vec::new(),
            weight: 0,
            progress_at: now,
            tally: SendTally::default(),
            failure: None,
        }
    }

    pub fn add(&mut self, rows: Rows, now: Instant) {
        if self.tally.waiting == 0 {
            self.progress_at = now;
        }
        if !rows.is_empty() {
            self.tally.waiting += rows.len() as u64;
            self.weight += rows.weight();
            self.pool.add(rows);
        }
    }

    /// Each rival waits for the row with its vehicle and time, which must be among the winners.
    pub fn add_with_rivals(&mut self, winners: Rows, rivals: &Rows, now: Instant) {
        self.add(winners, now);
        self.tally.waiting += rivals.len() as u64;
        self.weight += rivals.weight();
        self.rivals.hold(rivals);
    }

    /// Ends the connections that carry rows too, so that no answer to those is awaited.
    pub fn discard(&mut self, now: Instant) {
        let busy = self.connections.iter().filter(|(_, it)| !it.frames.is_empty());
        for id in Vec::from_iter(busy.map(|(&id, _)| id)) {
            self.close(id, None, now);
        }
        (self.pool, self.rivals, self.weight) = Default::default();
        self.tally.unsent += std::mem::take(&mut self.tally.waiting);
    }

    /// Gives up hopeless and refused rows, until the rest weigh less than this. Says whether they do.
    pub fn shed_to(&mut self, weight_max: usize, now: Instant) -> bool {
        let calendars = self.connections.values().map(|it| it.calendar(now));
        let open = calendars.map(|it| it.open).max().unwrap_or(Calendar::UNKNOWN.open);
        while self.weight >= weight_max
            && let Some(rows) = self.pool.shed(open)
        {
            self.weight -= rows.weight();
            self.tally.waiting -= rows.len() as u64;
            self.tally.unsent += rows.len() as u64;
        }
        self.weight < weight_max
    }

    /// Credits an answered POST to all the connections that share its window.
    fn share_out(&mut self, id: u64, frame: u64) -> Option<()> {
        let bytes = self.connections.get(&id).filter(|it| it.posts())?.frames.get(&frame)?.bytes();
        let sharers = Vec::from_iter(self.connections.values_mut().filter(|it| it.posts()));
        let share = bytes / sharers.len();
        sharers.into_iter().for_each(|it| it.carried_bytes += share);
        Some(())
    }

    pub fn handle(&mut self, id: u64, event: Event, now: Instant) {
        if let Event::Notice(Notice::Answer(answer)) = &event {
            self.share_out(id, answer.frame);
        }
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let url = &mut self.urls[connection.node];
        let notice = match event {
            Event::Closed(error) => {
                url.dial_at = now + REDIAL_PAUSE;
                return self.close(id, Some(error), now);
            }
            Event::Opened { is_stream, state } => {
                connection.opened(is_stream, state, now);
                // Without a stream, only an answer shows that rows are taken.
                if is_stream || !matches!(url.welcome, Welcome::Refused(_)) {
                    url.welcome = Welcome::Given;
                }
                if connection.is_stray() {
                    self.tally.connection_fault =
                        Some(format!("{}: it is in no cluster yet", url.text));
                }
                None
            }
            Event::Notice(notice) => Some(notice),
        };
        // A pause of this process counts for one beat, so it makes no node look silent.
        self.heard = (now, self.heard.1 + BEAT.min(now - self.heard.0));
        connection.heard = self.heard;
        let (node, mut overtaker) = (connection.node, None);
        match notice {
            None => {}
            Some(Notice::Answer(Answer { frame, .. }) | Notice::TurnedAway { frame, .. })
                if connection.ends_given_up(frame, now) => {}
            Some(Notice::State(state)) => connection.told(state, now),
            Some(Notice::Received(count)) => {
                overtaker = connection.confirm_all(count, &mut url.round_trip, now);
            }
            Some(Notice::Answer(answer)) => {
                overtaker = connection.confirm(answer.frame, &mut url.round_trip, now);
                self.settle(id, answer, now);
            }
            Some(Notice::TurnedAway { error: cause, retry_after_ms: None, .. }) => {
                let error = ClientError::Unexpected { url: url.text.clone(), cause };
                self.close(id, Some(error), now);
            }
            Some(Notice::TurnedAway { frame, error, retry_after_ms: Some(rest_ms) }) => {
                let rest = Duration::from_millis(rest_ms.into());
                self.tally.retry_cause = Some(format!("{}: {error}", url.text));
                if let Some(frame) = connection.turned_away(frame, rest, now) {
                    self.take_back(frame, now);
                }
            }
        }
        if let Some(by) = overtaker {
            self.pace.note(by);
            let both = self.overtaker.into_iter().chain([(node, by)]);
            self.overtaker = both.max_by_key(|(_, it)| (it.sent_at, it.bytes));
        }
    }

    /// This looks at all connections, so it is done once a poll and not for each confirmation. A sender
    /// that falls behind then has less to do for each event, and catches up.
    fn rescue_overtaken(&mut self, now: Instant) {
        let Some((node, by)) = self.overtaker.take() else { return };
        let drain = self.drain();
        let lags = |it: &Connection| it.overtaken(by, REQUEST_LEAD, drain).next().is_some();
        let laggards = self.connections.iter().filter(|(_, it)| !self.is_refused && lags(it));
        for id in Vec::from_iter(laggards.map(|(&id, _)| id)) {
            self.rescue(id, (node, by), drain, now);
        }
    }

    fn drain(&self) -> Duration {
        self.pace.drain(self.connections.values().map(|it| it.unconfirmed_bytes).sum())
    }

    fn slowest_beside(&self, id: u64, now: Instant) -> Duration {
        let others = self.connections.iter().filter(|(other, _)| **other != id);
        others.map(|(_, it)| it.slowest.at(now)).max().unwrap_or_default()
    }

    /// Takes back a connection's overtaken rows. If its URL answers others, that is a balancer's, and
    /// only those requests are at fault.
    fn rescue(&mut self, id: u64, (node, by): (usize, Overtaker), drain: Duration, now: Instant) {
        let (slowest, connection) = (self.slowest_beside(id, now), &self.connections[&id]);
        let is_alone = |number: &u64| {
            connection.posts() && (connection.node == node || connection.has_passed(*number))
        };
        if !connection.overtaken(by, CONNECTION_LEAD + slowest, drain).all(|it| is_alone(&it)) {
            let url = &self.urls[connection.node].text;
            let error = ClientError::unanswered(url, "it is far slower than the others");
            return self.close(id, Some(error), now);
        }
        let stuck = Vec::from_iter(
            connection.overtaken(by, REQUEST_LEAD + slowest, drain).filter(is_alone),
        );
        for number in stuck {
            let given_up = self.connections.get_mut(&id).and_then(|it| it.give_up(number, now));
            let (frame, runs_on) = given_up.expect("it was just seen");
            self.take_back(frame, now);
            self.actions
                .extend((!runs_on).then_some(Action::Cancel { connection: id, frame: number }));
        }
    }

    /// One and two by turns, or a balancer that goes round could give each repeat to the same node.
    fn send_pacers(&mut self, now: Instant) {
        let laggards = self
            .connections
            .iter()
            .filter(|(_, it)| !self.is_refused && it.needs_pacer(REQUEST_LEAD, now));
        for id in Vec::from_iter(laggards.map(|(&id, _)| id)) {
            let lead = REQUEST_LEAD + self.slowest_beside(id, now) + self.drain();
            let connection = self.connections.get_mut(&id).expect("it was just seen");
            if connection.needs_pacer(lead, now) {
                for rows in vec![Arc::<Rows>::default(); 1 + self.pacings % 2] {
                    connection.send(rows.clone(), None, now);
                    self.new_frames += 1;
                    self.actions.push(Action::Send { connection: id, rows });
                }
                self.pacings += 1;
            }
        }
    }

    fn settle(&mut self, id: u64, answer: Answer, now: Instant) {
        let connection = self.connections.get_mut(&id).expect("it has just been heard");
        let count = connection.frames.get(&answer.frame).map(|frame| frame.rows.len());
        if !count.is_some_and(|count| answer.accounts_for(count)) {
            let cause = format!("it does not account for each of the {} fixes", count.unwrap_or(0));
            let url = self.urls[connection.node].text.clone();
            return self.close(id, Some(ClientError::Unexpected { url, cause }), now);
        }
        let frame = connection.frames.remove(&answer.frame).expect("it was just seen");
        let (refuser, mut again) = ((id, connection.calendar(now)), Rows::default());
        self.urls[connection.node].welcome = Welcome::Given;
        self.tally.count(&answer);
        let receipt = Receipt { rows: frame.rows.clone(), refused: answer.refused };
        if receipt.refused.iter().any(Refused::is_retry) || !self.rivals.is_empty() {
            for (row, fate) in receipt.rows.iter().zip(receipt.fates()) {
                if let Some(refused) = fate.filter(|it| it.is_retry()) {
                    again.push(row.0, &row.1, row.2);
                    self.pool.hold(row, (refused.code, refused.shard), refuser, now);
                } else if let Some(rivals) = self.rivals.release(row.0, row.1.time_ms) {
                    self.pool.add(rivals);
                }
            }
        }
        let settled = frame.rows.len() - again.len();
        if !frame.rows.is_empty() {
            self.is_refused = settled == 0;
        }
        if settled > 0 {
            self.progress_at = now;
        }
        self.tally.waiting -= settled as u64;
        self.weight -= frame.rows.weight() - again.weight();
        self.end(&frame, settled, now);
        self.actions.extend((!receipt.rows.is_empty()).then_some(Action::Answered(receipt)));
    }

    fn end(&mut self, frame: &Frame, settled: usize, now: Instant) {
        match frame.cause {
            Some(cause) => self.pool.repeated(cause, frame.rows.len(), settled, now),
            None => self.new_frames -= 1,
        }
    }

    /// The rows were not at fault, so they wait with those that were never sent.
    fn take_back(&mut self, frame: Frame, now: Instant) {
        self.end(&frame, 0, now);
        self.tally.retries += frame.rows.len() as u64;
        if !frame.rows.is_empty() {
            self.pool.add(Arc::unwrap_or_clone(frame.rows));
        }
    }

    fn close(&mut self, id: u64, error: Option<ClientError>, now: Instant) {
        let connection = self.connections.remove(&id).expect("only one that is there is closed");
        let is_opening = |it: &Connection| it.standing(now) == Standing::Opening;
        let is_gone = is_opening(&connection)
            && self.connections.values().filter(|it| it.node == connection.node).all(is_opening);
        connection.frames.into_values().for_each(|frame| self.take_back(frame, now));
        self.actions.push(Action::Close { connection: id });
        let Some(error) = error else { return };
        if !error.is_retryable() && !error.may_be_local() {
            self.failure.get_or_insert(error);
            return;
        }
        self.tally.connection_fault = Some(error.to_string());
        match &mut self.urls[connection.node].welcome {
            welcome if error.may_be_local() => *welcome = Welcome::Refused(error),
            welcome @ Welcome::Untried => *welcome = Welcome::NeverReached,
            welcome @ Welcome::Given if is_gone => *welcome = Welcome::Lapsed,
            _ => {}
        }
        self.failure = self.failure.take().or_else(|| self.general_refusal());
    }

    /// A node's refusal, if no other gives hope. Behind one URL, an open stream may be another's.
    /// Nodes that took the token and are gone give hope only while they outnumber those that refuse.
    fn general_refusal(&self) -> Option<ClientError> {
        let (mut refusals, mut lapsed) = (Vec::new(), 0);
        for url in &self.urls {
            match &url.welcome {
                Welcome::Untried | Welcome::Given => return None,
                Welcome::NeverReached => {}
                Welcome::Lapsed => lapsed += 1,
                Welcome::Refused(error) => refusals.push(error),
            }
        }
        let has_hope =
            lapsed > refusals.len() || self.connections.values().any(Connection::streams);
        refusals.first().copied().filter(|_| !has_hope).cloned()
    }

    fn best_standing(&self, now: Instant) -> Option<Standing> {
        self.connections
            .values()
            .map(|it| it.standing(now))
            .min()
            .filter(|it| *it != Standing::Opening)
    }

    /// Closes the connections that are dead or not needed, and opens those that are lacking.
    pub fn tick(&mut self, now: Instant) {
        let (share, best) = (CONNECTIONS_MIN.div_ceil(self.urls.len()), self.best_standing(now));
        // For each URL: all its connections, and the sound ones.
        let (mut counts, mut ended) = (vec![(0, 0); self.urls.len()], Vec::new());
        for (&id, it) in &self.connections {
            let (standing, silence) = (it.standing(now), now - it.heard.0);
            let is_open = standing != Standing::Opening;
            let is_dead = silence > SILENCE_MAX.max(it.silence_max())
                || (is_open && self.heard.1 - it.heard.1 > it.silence_max())
                || (!it.frames.is_empty() && now - it.progress_at > STANDSTILL_MAX);
            let (all, sound) = &mut counts[it.node];
            let is_outranked = standing == Standing::LongUnready && best < Some(standing);
            if is_dead {
                ended.push((
                    id,
                    Some(ClientError::unanswered(&self.urls[it.node].text, "no answer")),
                ));
            } else if is_open && it.frames.is_empty() && (is_outranked || *sound >= share) {
                ended.push((id, None));
            } else {
                let doubt_after = if is_open { it.silence_max() } else { HANDSHAKE_DOUBT };
                *all += 1;
                *sound += usize::from(silence <= doubt_after && standing != Standing::LongUnready);
            }
        }
        ended.into_iter().for_each(|(id, error)| self.close(id, error, now));
        for (node, (all, sound)) in counts.into_iter().enumerate() {
            if sound < share && all < SPARE_FACTOR * share && now >= self.urls[node].dial_at {
                self.dialled += 1;
                self.connections.insert(self.dialled, Connection::new(node, (now, self.heard.1)));
                self.actions.push(Action::Open { connection: self.dialled, node });
            }
        }
        self.send_pacers(now);
    }

    /// What is to be done now. Call it after any other call.
    pub fn poll(&mut self, now: Instant) -> Vec<Action> {
        self.rescue_overtaken(now);
        let best = self.best_standing(now).filter(|_| self.failure.is_none());
        let ids =
            self.connections.range(self.turn + 1..).chain(self.connections.range(..=self.turn));
        let in_use = ids.filter(|(_, it)| Some(it.standing(now)) == best && now >= it.rests_until);
        let in_use = Vec::from_iter(in_use.map(|(&id, _)| id));
        if self.pool.has_undealt() && !in_use.is_empty() {
            let leads = in_use.iter().map(|id| &self.connections[id].leads);
            self.pool.deal(&Dealer::new(leads.filter(|_| !self.options.any_node)));
        }
        let (leaders, is_alone) = (self.leaders_among(&in_use), in_use.len() == 1);
        let mut takers = in_use;
        while !takers.is_empty() {
            takers.retain(|&id| self.fill(id, &leaders, is_alone, now).is_some());
        }
        std::mem::take(&mut self.actions)
    }

    /// Each connection asks about each lane for each frame, so the answer must not take a search of
    /// all connections. There may be a thousand, of which few lead anything.
    fn leaders_among(&self, in_use: &[u64]) -> Leaders {
        let all = in_use.iter().map(|&id| (id, &self.connections[&id].leads));
        let leading = Vec::from_iter(all.filter(|(_, leads)| !leads.keys.is_empty()));
        let leaders_of = |lane| {
            let found = leading.iter().filter(|(_, leads)| leads_lane(leads, lane));
            (lane, Vec::from_iter(found.map(|&(id, _)| id)))
        };
        self.pool.lanes().into_iter().map(leaders_of).collect()
    }

    /// Gives a connection one frame, if it has room and any rows may go.
    fn fill(&mut self, id: u64, leaders: &Leaders, is_alone: bool, now: Instant) -> Option<()> {
        let connections = &self.connections;
        let connection = connections.get(&id)?;
        let claims = |lane: Lane| {
            // Refused rows are for any node, so their lane may not be listed.
            let ids = leaders.get(&lane).map_or(&[][..], Vec::as_slice);
            if ids.contains(&id) {
                Claim::Own
            } else if ids.iter().any(|other| connections[other].room_bytes(now).is_some()) {
                Claim::Attended
            } else {
                Claim::Vacant
            }
        };
        let taker = Taker {
            connection: id,
            is_alone,
            takes_new: self.new_frames < self.options.in_flight as usize,
            room: Room { rows: self.options.batch as usize, bytes: connection.room_bytes(now)? },
            calendar: connection.calendar(now),
            claims: &claims,
        };
        let (rows, cause) = self.pool.take(taker, now)?;
        let rows = Arc::new(rows);
        self.connections.get_mut(&id)?.send(rows.clone(), cause, now);
        self.new_frames += usize::from(cause.is_none());
        self.turn = id;
        self.actions.push(Action::Send { connection: id, rows });
        Some(())
    }
}

#[cfg(test)]
mod tests;
