//! Reads the feed and the groups past a file that no copy has.
//!
//! Each file of alerts begins with the groups of the slice before. So what became of the groups in
//! a lost one follows from those on both sides, and only what began and ended within it is gone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{
    Ending, Event, Group, GroupChange, GroupEvent, GroupId, Kind, Roster, Slice, SliceEvents,
    Vehicle,
};
use convoy_service::{FeedPage, Result, Service, ServiceError};
use convoy_triage::change_members;

use crate::Dispatch;
use crate::ledger::hour_of;

/// `None` if it needs a lost file.
fn unless_lost<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(ServiceError::Rejected(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The groups of a slice, or else of the last before it that can be read.
async fn last_groups(service: &dyn Service, mut slice: Slice) -> Result<(Slice, Arc<Roster>)> {
    loop {
        match unless_lost(service.groups(Some(slice)).await) {
            Ok(Some(found)) => return Ok(found),
            Ok(None) => slice -= 1,
            // The oldest that is retained is lost.
            Err(ServiceError::NotFound(_)) => return Ok((slice, Arc::default())),
            Err(error) => return Err(error),
        }
    }
}

/// [`Service::groups`].
pub async fn groups(dispatch: &Dispatch, slice: Slice) -> Result<Arc<Roster>> {
    let service = &*dispatch.service;
    if let Some((_, roster)) = unless_lost(service.groups(Some(slice)).await)? {
        return Ok(roster);
    }
    let (mut reached, mut roster) = last_groups(service, slice).await?;
    // If the oldest groups are lost, the events tell only of those that were born since.
    let is_guess = roster.groups.is_empty();
    reached = reached.max(service.status().await?.retained_from - 1);
    while reached < slice {
        let page = feed(dispatch, reached, Duration::from_secs(1)).await?;
        for events in page.slices.iter().filter(|it| it.slice <= slice) {
            for event in &events.events {
                if change_of(event).is_none_or(|it| roster.groups.contains_key(it.0)) {
                    Arc::make_mut(&mut roster).apply(std::slice::from_ref(event));
                }
            }
        }
        reached = page.through;
    }
    if is_guess {
        let mut older = from_later_groups(dispatch, slice).await?;
        older.groups.append(&mut Arc::make_mut(&mut roster).groups);
        return Ok(Arc::new(older));
    }
    Ok(roster)
}

/// The group that an event changes, those that join and leave it, and its kind before.
fn change_of(event: &Event) -> Option<(&GroupId, &[Vehicle], &[Vehicle], Kind)> {
    let Event::Group(GroupEvent { id, change, .. }) = event else { return None };
    let GroupChange::Changed { joined, left, was } = change else { return None };
    Some((id, joined, left, *was))
}

/// Those groups of a slice that live until the next whose groups can be read.
async fn from_later_groups(dispatch: &Dispatch, slice: Slice) -> Result<Roster> {
    let next = next_with_groups(&*dispatch.service, slice).await?;
    let mut roster = Arc::unwrap_or_clone(dispatch.service.groups(Some(next)).await?.1);
    roster.groups.retain(|id, _| id.born <= slice);
    let (mut reached, mut since) = (slice, Vec::new());
    while reached < next {
        let page = feed(dispatch, reached, Duration::from_secs(1)).await?;
        since.extend(page.slices.into_iter().filter(|it| it.slice <= next));
        reached = page.through;
    }
    let changes = since.iter().flat_map(|it| &it.events).filter_map(change_of);
    for (id, joined, left, was) in changes.rev() {
        if let Some(group) = roster.groups.get_mut(id) {
            group.kind = was;
            change_members(&mut group.vehicles, left, joined);
        }
    }
    Ok(roster)
}

/// [`Service::groups`], made from earlier groups and the events since if their file is lost. Unlike
/// [`groups`] it guesses nothing: those that cannot be made are `NotFound`, as if they had expired.
pub async fn exact_groups(dispatch: &Dispatch, slice: Slice) -> Result<Arc<Roster>> {
    let (service, mut reached) = (&*dispatch.service, slice);
    let mut roster = loop {
        if let Some((_, roster)) = unless_lost(service.groups(Some(reached)).await)? {
            break roster;
        }
        reached -= 1;
        if reached < service.charter()?.first_slice {
            break Arc::default();
        }
    };
    while reached < slice {
        let page = unless_lost(service.feed(Some(reached), Duration::from_secs(1)).await)?;
        let page = page.ok_or_else(|| ServiceError::NotFound("those groups are lost".into()))?;
        reached = page.through;
        let carry = move || {
            for events in page.slices.iter().filter(|it| it.slice <= slice) {
                Arc::make_mut(&mut roster).apply(&events.events);
            }
            roster
        };
        roster = dispatch.lane.run(carry).await;
    }
    Ok(roster)
}

/// The first slice from this one on whose groups are in no lost file.
pub async fn next_with_groups(service: &dyn Service, mut slice: Slice) -> Result<Slice> {
    while unless_lost(service.groups(Some(slice)).await)?.is_none() {
        slice += 1;
    }
    Ok(slice)
}

/// [`Service::feed`].
pub async fn feed(dispatch: &Dispatch, after: Slice, wait: Duration) -> Result<FeedPage> {
    let service = &*dispatch.service;
    if let Some(page) = unless_lost(service.feed(Some(after), wait).await)? {
        return Ok(page);
    }
    let ((_, before), mut through) = (last_groups(service, after).await?, after + 1);
    let (published, losses, later) = loop {
        if let Some(page) = unless_lost(service.feed(Some(through), Duration::ZERO).await)?
            && let Some((_, later)) = unless_lost(service.groups(Some(through)).await)?
        {
            break (page.published, page.losses, later);
        }
        through += 1;
    };
    let settings = service.charter()?.settings;
    let hours = hour_of(&settings, after + 1)..=hour_of(&settings, through);
    _ = dispatch.board.work(|board| board.backlog.with_losses.extend(hours)).await;
    let bridge = move || between(&before, &later, through).split_off(&(after + 1));
    let slices = dispatch.lane.run(bridge).await.into_iter();
    let slices = slices.map(|(slice, events)| Arc::new(SliceEvents { slice, events }));
    Ok(FeedPage { slices: slices.collect(), through, published, losses })
}

/// Events that lead from one roster to that of a later slice. All but births are put in that slice.
fn between(before: &Roster, later: &Roster, slice: Slice) -> BTreeMap<Slice, Vec<Event>> {
    let mut events = BTreeMap::<Slice, Vec<Event>>::new();
    let born = later.groups.iter().filter(|(id, _)| !before.groups.contains_key(id));
    for (id, group) in before.groups.iter().chain(born) {
        let only_in = |one: &Group, other: &Group| {
            let lacks = |it: &&_| other.vehicles.binary_search(it).is_err();
            one.vehicles.iter().filter(lacks).cloned().collect()
        };
        let (slice, group, change) = match (before.groups.get(id), later.groups.get(id)) {
            (Some(old), Some(new)) if (old.kind, &old.vehicles) == (new.kind, &new.vehicles) => {
                continue;
            }
            (Some(old), Some(new)) => {
                let (joined, left) = (only_in(new, old), only_in(old, new));
                (slice, new, GroupChange::Changed { joined, left, was: old.kind })
            }
            (Some(_), None) => (slice, group, GroupChange::Ended(Ending::Dispersed)),
            (None, _) => {
                let (vehicles, from) = (group.vehicles.clone(), Vec::new());
                (id.born, group, GroupChange::Started { vehicles, from, suspect: false })
            }
        };
        let (id, size, Group { kind, place, .. }) =
            (id.clone(), group.vehicles.len() as u32, group);
        let event = GroupEvent { id, kind: *kind, size, place: *place, change };
        events.entry(slice).or_default().push(Event::Group(event));
    }
    events
}
