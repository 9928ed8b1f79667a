//! Early warnings: moving sets that lack only the next few slices to be a convoy.

use std::collections::{BTreeMap, VecDeque};

use convoy_core::{GroupId, Roster, Segment, Settings, Slice, Vehicle, Warning};
use convoy_detect::track::{Outlook, clean};
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::cuts::Shares;
use crate::fleet::Fleet;
use crate::groups::{Jumps, Snapshot, refine};

/// Gives each slice's warnings, from its history.
#[derive(Default)]
pub struct Warner {
    /// The latest slice in which each vehicle was in a forming set.
    forming: HashMap<Vehicle, Slice>,
}

impl Warner {
    /// `lingering` has the groups that lingered in the slice before, and `shares` are from earlier slices.
    pub fn warn(
        &mut self,
        settings: &Settings,
        (slice, fleet, segments): (Slice, &Fleet, &[Option<Segment>]),
        (history, jumps): (&VecDeque<Snapshot>, &Jumps),
        lingering: &Roster,
        shares: &Shares,
    ) -> Vec<Warning> {
        self.forming.retain(|_, since| slice - *since <= settings.warning_pause());
        let lingering: HashSet<_> = lingering.groups.values().flat_map(|it| &it.vehicles).collect();
        let mut warnings = Vec::new();
        for mut members in forming_sets(settings, slice, fleet, history) {
            members.sort_by_key(|&number| fleet.vehicle(number));
            let vehicles = Vec::from_iter(members.iter().map(|&it| fleet.vehicle(it).clone()));
            let is_known = |it| self.forming.contains_key(it) || lingering.contains(it);
            let is_news = !vehicles.iter().any(is_known)
                && !members.iter().any(|it| jumps.has(*it) || shares.contains_key(it));
            self.forming.extend(vehicles.iter().map(|vehicle| (vehicle.clone(), slice)));
            if is_news {
                let place = segments[members[0]].map(|it| it.ends[1]);
                let id = GroupId { born: slice, vehicle: vehicles[0].clone() };
                warnings.push(Warning { id, vehicles, place: place.expect("it is in a cluster") });
            }
        }
        warnings.sort_by(|a, b| a.id.cmp(&b.id));
        warnings
    }
}

fn forming_sets(
    settings: &Settings,
    slice: Slice,
    fleet: &Fleet,
    history: &VecDeque<Snapshot>,
) -> Vec<Vec<usize>> {
    let lead = settings.warning_lead();
    if lead == 0 || history.len() < settings.duration_slices() {
        return Vec::new();
    }
    let recent = || history.iter().skip(lead);
    let moves = |number: usize| recent().filter(|snapshot| snapshot.is_moving(number)).count();
    let moving =
        (0..fleet.len()).into_par_iter().filter(|&it| 4 * moves(it) >= recent().len()).collect();
    let mut sets = refine(settings, moving, recent());
    sets.retain(|set| {
        settings.warning_sizes().contains(&set.len())
            && 2 * set.iter().map(|&it| moves(it)).sum::<usize>() >= set.len() * recent().len()
            && refine(settings, set.clone(), history.iter()).is_empty()
    });
    sets.into_par_iter()
        .flat_map_iter(|set| staying_together(settings, slice, fleet, &set))
        .collect()
}

/// The parts of a set that are large enough for a group, and share a chain in every slice ahead.
fn staying_together(
    settings: &Settings,
    slice: Slice,
    fleet: &Fleet,
    set: &[usize],
) -> Vec<Vec<usize>> {
    let view = |number| clean(settings, &fleet.view(settings, slice, slice, number));
    let outlooks = Vec::from_iter(set.iter().map(|&it| Outlook::new(settings, slice, &view(it))));
    // The first member that a chain of neighbours leads to.
    let chain = |from: usize, ahead: usize| {
        let (mut reached, mut next) = (vec![from], 0);
        while let Some(&a) = reached.get(next) {
            let links =
                |&b: &usize| outlooks[a].is_neighbour(&outlooks[b], ahead, settings.radius_m);
            let new = Vec::from_iter((0..set.len()).filter(|b| !reached.contains(b)).filter(links));
            reached.extend(new);
            next += 1;
        }
        reached.into_iter().min()
    };
    let mut parts = BTreeMap::<Vec<_>, Vec<usize>>::new();
    for (member, &number) in set.iter().enumerate() {
        let chains = (1..=settings.warning_lead()).map(|ahead| chain(member, ahead));
        parts.entry(chains.collect()).or_default().push(number);
    }
    parts.into_values().filter(|part| part.len() >= settings.group_size as usize).collect()
}
