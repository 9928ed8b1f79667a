//! A slice that is run again after it was published must store the episodes that were published.
//!
//! The same input and rules give the same events, so there is usually nothing to do. But the release
//! that published the slice may have had other rules, or the node another model.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::{TripEvent, TripEventType};

use super::Assessment;
use crate::knowledge::Knowledge;
use crate::trips::episodes::enact;
use crate::trips::{Note, Trips, deal};

type ByVehicle<'a> = BTreeMap<u64, Vec<&'a TripEvent>>;

fn by_vehicle<'a>(events: impl Iterator<Item = (u64, &'a TripEvent)>) -> ByVehicle<'a> {
    let mut all = ByVehicle::new();
    events.for_each(|(hash, event)| all.entry(hash).or_default().push(event));
    // A look may give them in another order than the feed does.
    all.values_mut()
        .for_each(|its| its.sort_by_key(|it| it.event_type >= TripEventType::PaceStarted));
    all
}

impl Trips {
    /// Makes an assessment of the sealed slice agree with the events that were published for this shard.
    /// A vehicle whose look gave others misses that look, and has only its episodes changed.
    pub fn abide_by(
        &self,
        published: &[TripEvent],
        assessment: &mut Assessment,
        knowledge: &Knowledge,
    ) {
        let batch = &self.batches[self.batch_of(assessment.slice)];
        let hash_of = |event: &TripEvent| deal(event.vehicle.as_bytes(), self.batches.len()).0;
        let published = by_vehicle(published.iter().map(|event| (hash_of(event), event)));
        let own = by_vehicle(assessment.events.iter().map(|(hash, event)| (*hash, event)));
        let gist = |events: &ByVehicle, hash| {
            let its = events.get(hash).into_iter().flatten();
            Vec::from_iter(its.map(|it| (it.event_type, it.since, it.reason.clone())))
        };
        let differing = published
            .keys()
            .chain(own.keys())
            .filter(|it| gist(&published, *it) != gist(&own, *it));
        let differing = BTreeSet::from_iter(differing.copied());
        assessment.take_back(batch, |hash| differing.contains(&hash));
        for due in assessment.due.iter_mut().filter(|due| differing.contains(&due.hash)) {
            due.set_records(None);
        }
        for hash in differing {
            let Some(index) = batch.states.find(hash) else { continue };
            let old = batch.states.get(index);
            let mut state = old.upgraded(knowledge.model());
            let mut open = batch.episodes.get(&hash).cloned().unwrap_or_default();
            for &event in published.get(&hash).into_iter().flatten() {
                enact(event, &mut state, &mut open);
                assessment.events.push((hash, event.clone()));
            }
            assessment.notes.push((index as u32, Note::Episodes(open)));
            assessment.note(index as u32, &old, Some(state), 0);
        }
    }
}
