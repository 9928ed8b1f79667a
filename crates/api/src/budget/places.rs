//! A bounded amount that clients share, and from which the stuck ones are evicted.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use slab::Slab;
use tokio::time::{Instant, sleep};

use super::Client;
use crate::ApiError;

/// For places that are counted one by one, such as exports, which cost much to begin again.
const PATIENCE_DEFAULT: Duration = Duration::from_secs(10);
/// For a connection's first request, while others can make room instead. A client tries again if a
/// connection that it has used is closed, but takes the close of a new one for a failure.
const FIRST_REQUEST_PATIENCE: Duration = Duration::from_secs(10);
/// A search for stuck clients visits every share. So it frees this part of the places beyond what
/// is needed, and one that finds too little is not repeated at once.
const SPARE_DIVISOR: usize = 16;
const SEARCH_GAP: Duration = Duration::from_millis(10);

/// A number of places or bytes, with no queue: when working clients have them all, the answer is 429.
#[derive(Clone)]
pub struct Places(Arc<Pool>);

struct Pool {
    count: usize,
    what: &'static str,
    /// How long a client may make no progress, and still keep places that another needs.
    patience: Duration,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    holders: Slab<Holder>,
    taken: usize,
    /// The part of `taken` whose clients have been dropped. Their tasks are about to give it back.
    leaving: usize,
    search_from: Option<Instant>,
}

struct Holder {
    client: Option<Arc<Client>>,
    count: usize,
    is_leaving: bool,
}

/// Some of the [`Places`]. Dropping it gives them back.
pub struct Share {
    places: Places,
    key: usize,
}

impl Places {
    pub fn new(count: usize, what: &'static str) -> Self {
        Self::with_patience(count, what, PATIENCE_DEFAULT)
    }

    pub(crate) fn with_patience(count: usize, what: &'static str, patience: Duration) -> Self {
        Self(Arc::new(Pool { count, what, patience, ledger: Mutex::default() }))
    }

    /// Takes places for the client whose request is being answered.
    pub fn take(&self, count: usize) -> Result<Share, ApiError> {
        let mut share = self.open(Client::current());
        share.grow(count)?;
        Ok(share)
    }

    /// An empty share.
    pub(crate) fn open(&self, client: Option<Arc<Client>>) -> Share {
        let holder = Holder { client, count: 0, is_leaving: false };
        Share { places: self.clone(), key: self.0.ledger.lock().holders.insert(holder) }
    }

    pub fn taken(&self) -> usize {
        self.0.ledger.lock().taken
    }

    pub(crate) fn count(&self) -> usize {
        self.0.count
    }

    /// Whether so many places are free, or will be once the clients that this drops are gone.
    pub(crate) fn make_room(&self, count: usize) -> bool {
        self.0.make_room(&mut self.0.ledger.lock(), count)
    }

    /// Waits until so many places are free, with those of dropped clients really given back.
    pub(crate) async fn room_for(&self, count: usize) {
        let has_room = || {
            let mut ledger = self.0.ledger.lock();
            self.0.make_room(&mut ledger, count) && ledger.taken + count <= self.0.count
        };
        while !has_room() {
            sleep(SEARCH_GAP).await;
        }
    }
}

impl Pool {
    /// Whether `count` more places fit, if need be once stuck clients are gone.
    fn make_room(&self, ledger: &mut Ledger, count: usize) -> bool {
        let fits = |ledger: &Ledger, count| ledger.taken - ledger.leaving + count <= self.count;
        if fits(ledger, count) {
            return true;
        }
        let now = Instant::now();
        if ledger.search_from.is_some_and(|from| now < from) {
            return false;
        }
        let spares_new = self.can_spare_new(ledger, now);
        let patience = |client: &Client| match spares_new && client.is_new() {
            true => FIRST_REQUEST_PATIENCE,
            false => self.patience,
        };
        let weigh = |(key, holder): (usize, &Holder)| {
            let client =
                holder.client.as_ref().filter(|_| holder.count > 0 && !holder.is_leaving)?;
            let stall = match client.is_dropped() {
                true => Duration::MAX,
                false => client.stall(now).filter(|stall| *stall >= patience(client))?,
            };
            Some((Reverse(stall.as_millis() * holder.count as u128), key))
        };
        let mut stuck: Vec<_> = ledger.holders.iter().filter_map(weigh).collect();
        stuck.sort_unstable();
        let mut has_cut_a_stream = false;
        for (_, key) in stuck {
            // No stream is cut just for the spare part, if others have made the room.
            let is_stream = ledger.holders[key].client.as_deref().is_some_and(Client::is_stream);
            if is_stream && !has_cut_a_stream && fits(ledger, count) {
                return true;
            }
            let holder = &mut ledger.holders[key];
            if holder.client.as_ref().is_some_and(|client| client.excuse()) {
                continue;
            }
            holder.client.iter().for_each(|client| client.disconnect());
            has_cut_a_stream |= is_stream;
            holder.is_leaving = true;
            ledger.leaving += holder.count;
            tracing::debug!(count = holder.count, of = self.what, "dropped a stuck client");
            if fits(ledger, count + self.count / SPARE_DIVISOR) {
                return true;
            }
        }
        ledger.search_from = Some(now + SEARCH_GAP);
        fits(ledger, count)
    }

    /// Whether the connections that are late with their first request hold at most half of what
    /// readers leave. The other half is soon idle, closed or late too, so room is always made.
    /// Beside a stream none is spared, since a stream gives way only by being cut.
    fn can_spare_new(&self, ledger: &Ledger, now: Instant) -> bool {
        if ledger.held_by(Client::is_stream) > 0 {
            return false;
        }
        let half = ledger.held_by(|client| client.is_new() || client.is_sender()) / 2;
        let is_late = |client: &Client| client.is_new() && client.stall(now) >= Some(self.patience);
        // The second count asks the kernel about each.
        ledger.held_by(is_late) <= half
            || ledger.held_by(|client| is_late(client) && !client.excuse()) <= half
    }
}

impl Ledger {
    fn held_by(&self, is_meant: impl Fn(&Client) -> bool) -> usize {
        let staying = self.holders.iter().map(|(_, it)| it).filter(|it| !it.is_leaving);
        staying.filter(|it| it.client.as_deref().is_some_and(&is_meant)).map(|it| it.count).sum()
    }

    fn add(&mut self, key: usize, count: usize) {
        let holder = &mut self.holders[key];
        holder.count += count;
        self.taken += count;
        self.leaving += if holder.is_leaving { count } else { 0 };
    }
}

impl Share {
    pub(crate) fn grow(&mut self, count: usize) -> Result<(), ApiError> {
        let pool = &self.places.0;
        let mut ledger = pool.ledger.lock();
        if !pool.make_room(&mut ledger, count) {
            let cause = format!("this node takes {} {} at once", pool.count, pool.what);
            return Err(ApiError::overloaded(cause));
        }
        ledger.add(self.key, count);
        Ok(())
    }

    /// Counts what cannot be refused any more. Nobody else gets a place until it fits.
    pub(crate) fn overdraw(&mut self, count: usize) {
        let pool = &self.places.0;
        let mut ledger = pool.ledger.lock();
        pool.make_room(&mut ledger, count);
        ledger.add(self.key, count);
    }

    /// Keeps the share until the last of these bytes has been sent.
    pub(crate) fn attach(self, bytes: Bytes) -> Bytes {
        struct Charged {
            bytes: Bytes,
            _share: Share,
        }
        impl AsRef<[u8]> for Charged {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Charged { bytes, _share: self })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut ledger = self.places.0.ledger.lock();
        let holder = ledger.holders.remove(self.key);
        ledger.taken -= holder.count;
        ledger.leaving -= if holder.is_leaving { holder.count } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A client that has its places, and whose answer is blocked from now on.
    fn blocked(places: &Places, count: usize) -> (Arc<Client>, Share) {
        let client = Arc::<Client>::default();
        client.note_request(false);
        client.note_written(None);
        let mut share = places.open(Some(client.clone()));
        share.grow(count).unwrap();
        (client, share)
    }

    #[tokio::test(start_paused = true)]
    async fn whoever_has_held_most_for_longest_goes_first() {
        let places = Places::with_patience(100, "bytes", SECOND);
        let old = blocked(&places, 5);
        advance(2 * SECOND).await;
        let (large, small) = (blocked(&places, 40), blocked(&places, 15));
        advance(SECOND).await;
        let fresh = blocked(&places, 40);
        let _share = places.take(10).unwrap();
        let dropped = [&old, &large, &small, &fresh].map(|(client, _)| client.is_dropped());
        assert_eq!(dropped, [false, true, false, false]);
        drop(large);
        assert_eq!(places.taken(), 70);
        assert!(places.take(51).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_connection_has_longer_for_its_request_while_senders_hold_as_much() {
        for (senders, wait, is_dropped) in [(2, 9, false), (2, 10, true), (1, 1, true)] {
            let places = Places::with_patience(2 + senders, "connections", SECOND);
            let [new, sender] = [2, senders].map(|count| {
                let client = Arc::<Client>::default();
                let mut share = places.open(Some(client.clone()));
                share.grow(count).unwrap();
                (client, share)
            });
            new.0.note_read(0);
            sender.0.note_request(true);
            advance(wait * SECOND).await;
            assert_eq!((places.make_room(1), new.0.is_dropped()), (is_dropped, is_dropped));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn beside_a_stream_a_silent_connection_gives_way_as_soon_as_any_other() {
        let places = Places::with_patience(3, "connections", SECOND);
        let [stream, sender] = [1; 2].map(|count| blocked(&places, count));
        let silent = Arc::<Client>::default();
        let mut share = places.open(Some(silent.clone()));
        share.grow(1).unwrap();
        silent.note_read(0);
        stream.0.note_stream();
        sender.0.note_request(true);
        sender.0.note_written(Some(1));
        advance(SECOND).await;
        stream.0.note_keepalive(0);
        assert!(places.make_room(1) && silent.is_dropped() && !stream.0.is_dropped());
        let _newcomer = places.take(1).unwrap();
        advance(SECOND).await;
        assert!(places.make_room(1) && stream.0.is_dropped(), "an idle stream gives way too");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "N472")]
    async fn open_n472_a_flood_of_silent_connections_turns_over_within_the_patience() {
        let (places, mut shares) = (Places::with_patience(2, "connections", SECOND), Vec::new());
        for _ in 0..2 {
            let silent = Arc::<Client>::default();
            silent.note_read(0);
            let mut share = places.open(Some(silent));
            share.grow(1).unwrap();
            shares.push(share);
            advance(SECOND / 2).await;
        }
        assert!(places.make_room(1), "N472: a newcomer waits behind a silent connection");
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickle_is_no_progress_and_the_nodes_own_time_is_no_stall() {
        let places = Places::with_patience(3, "readers", SECOND);
        let [trickling, reading, served] = [1; 3].map(|count| blocked(&places, count));
        served.0.note_written(Some(1));
        for _ in 0..4 {
            assert!(places.take(1).is_err());
            advance(SECOND / 4).await;
            for (client, bytes) in [(&trickling.0, 100), (&reading.0, 40_000)] {
                client.note_written(Some(bytes));
                client.note_written(None);
            }
        }
        assert!(places.take(2).is_err());
        let dropped = [&trickling, &reading, &served].map(|(client, _)| client.is_dropped());
        assert_eq!(dropped, [true, false, false]);
    }
}
