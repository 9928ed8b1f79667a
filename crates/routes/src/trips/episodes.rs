//! Sets a vehicle's episodes by what the feed says, where that and the shard have parted.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::TripEventType::{PaceEnded, PaceStarted, RouteEnded, RouteStarted};
use convoy_core::{Slice, TripEvent, hash_prefix};
use serde::{Deserialize, Serialize};

use super::state::{State, flag, note};
use super::{Episodes, Trips, deal};
use crate::look::{PAUSE_S, UNOBSERVED};

/// A shard's episodes that are open in the feed.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenEpisodes {
    /// It says nothing of those that started before this slice.
    pub known_from: Slice,
    pub starts: Vec<TripEvent>,
}

/// Opens or closes an event's episode.
pub(super) fn enact(event: &TripEvent, state: &mut State, open: &mut Episodes) {
    let starts = matches!(event.event_type, RouteStarted | PaceStarted);
    let is_route = matches!(event.event_type, RouteStarted | RouteEnded);
    open.vehicle = event.vehicle.clone();
    open.since[usize::from(!is_route)] = starts.then_some(event.since);
    if is_route {
        state.note(note::UNOBSERVED, event.reason == UNOBSERVED);
    }
    if event.reason == UNOBSERVED {
        return;
    } else if starts && state.lost_since_ms().is_some() {
        state.find_at(event.place);
    } else if starts && !state.has(flag::TRAVELLING) {
        (state.flags, state.streak) = (flag::TRAVELLING | flag::SCORED, 0);
        state.set_out(event.origin.unwrap_or(state.anchor()));
    }
    if is_route {
        if state.streak == 0 {
            state.set_fork(state.anchor(), state.headings());
        }
        (state.streak, state.return_looks, state.uncharted_m) = (starts.into(), 0, 0);
        state.set(flag::ROUTE_ALERT | flag::STRAYED, starts);
    } else {
        let alert = match &event.reason[..] {
            "slow" => flag::SLOW_ALERT,
            "fast" => flag::FAST_ALERT,
            _ => flag::HALT_ALERT,
        };
        state.set(flag::PACE_ALERT, false);
        state.set(alert, starts);
    }
}

impl Trips {
    /// Drops the episodes that the feed has ended, and opens those that only the feed has. They end at
    /// later looks, as any others do.
    pub fn take_over(&mut self, OpenEpisodes { known_from, starts }: &OpenEpisodes) {
        let count = self.batches.len();
        let key = |it: &TripEvent| {
            let hash = deal(it.vehicle.as_bytes(), count).0;
            (hash, usize::from(it.event_type == PaceStarted), it.since)
        };
        let mut lacking = BTreeSet::from_iter(starts.iter().map(key));
        let mut changed = vec![BTreeMap::new(); count];
        for (batch, changed) in self.batches.iter_mut().zip(&mut changed) {
            batch.episodes.retain(|&hash, open| {
                let Some(index) = batch.states.find(hash) else { return false };
                for (subject, since) in open.since.into_iter().enumerate() {
                    let Some(since) = since else { continue };
                    if !lacking.remove(&(hash, subject, since)) && since >= *known_from {
                        let state = changed.entry(hash).or_insert_with(|| batch.states.get(index));
                        let end = TripEvent {
                            vehicle: open.vehicle.clone(),
                            event_type: [RouteEnded, PaceEnded][subject],
                            since,
                            reason: String::new(),
                            explanation: String::new(),
                            place: state.anchor(),
                            origin: None,
                        };
                        enact(&end, state, open);
                    }
                }
                open.since != [None; 2]
            });
        }
        for start in starts.iter().filter(|it| lacking.contains(&key(it))) {
            let (hash, batch) = deal(start.vehicle.as_bytes(), count);
            let (batch, changed) = (&mut self.batches[batch], &mut changed[batch]);
            let state = changed.entry(hash).or_insert_with(|| match batch.states.find(hash) {
                Some(index) => batch.states.get(index),
                None => {
                    let mut state = State::parked_at(start.place);
                    // It has been out of sight, so its pace from there is not judged.
                    (state.missed_s, state.prefix) =
                        (PAUSE_S + 1, hash_prefix(start.vehicle.as_bytes()));
                    state
                }
            });
            enact(start, state, batch.episodes.entry(hash).or_default());
        }
        for (batch, changed) in self.batches.iter_mut().zip(changed) {
            batch.states.merge(changed.into_iter());
        }
    }
}
