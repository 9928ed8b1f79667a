//! The rosters that name the members in endpoints' messages.
//!
//! Each endpoint holds the roster of the slice that it has reached, and carries it forward by the
//! events that it reads anyway. Endpoints at the same slice share one. So an endpoint on its own
//! changes its roster in place, and any number that keep step make one copy between them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use convoy_api::Lane;
use convoy_core::{Roster, Slice, SliceEvents};
use tokio::sync::Mutex;

#[derive(Default)]
pub struct Rosters(Mutex<BTreeMap<Slice, Weak<Roster>>>);

impl Rosters {
    /// The roster after a slice, given the one before it.
    pub async fn advance(
        &self,
        lane: &Lane,
        mut roster: Arc<Roster>,
        events: Arc<SliceEvents>,
    ) -> Arc<Roster> {
        let (slice, mut held) = (events.slice, self.0.lock().await);
        if let Some(shared) = held.get(&slice).and_then(Weak::upgrade) {
            return shared;
        }
        let apply = move || {
            if !events.events.is_empty() {
                Arc::make_mut(&mut roster).apply(&events.events);
            }
            roster
        };
        let roster = lane.run(apply).await;
        // An empty slice leaves the same roster, whose earlier entry would never die.
        held.retain(|_, it| it.strong_count() > 0 && it.as_ptr() != Arc::as_ptr(&roster));
        held.insert(slice, Arc::downgrade(&roster));
        roster
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::Kind::Convoy;

    use super::*;
    use crate::testing::*;

    #[tokio::test]
    async fn endpoints_in_step_share_a_roster_and_one_alone_copies_nothing() {
        let (rosters, lane) = (Rosters::default(), Lane::new(1));
        let slice =
            |slice, name| Arc::new(SliceEvents { slice, events: vec![starts(name, Convoy, ROAD)] });
        let first = rosters.advance(&lane, Arc::default(), slice(1, "a")).await;
        let second = rosters.advance(&lane, Arc::default(), slice(1, "a")).await;
        assert!(Arc::ptr_eq(&first, &second));

        let first = rosters.advance(&lane, first, slice(2, "b")).await;
        assert_eq!((first.groups.len(), second.groups.len()), (2, 1));
        let members = |roster: &Roster| roster.groups[&id("a")].vehicles.as_ptr();
        let before = members(&first);
        assert_eq!(members(&*rosters.advance(&lane, first, slice(3, "c")).await), before);
    }
}
