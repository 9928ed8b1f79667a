//! Early warnings: sets of vehicles that lack only the next few slices to be a convoy.
//!
//! Let a warning look `W` slices ahead. A *runner* has had a label in each of the last `D-W` slices, and
//! moved in a quarter of them. Runners with the same labels go to one reducer. Few such sets may be forming.
//! It asks for those, gets their outlooks in the second round, and clusters each alone in each slice ahead.

use convoy_core::{GroupId, Settings, Warning};
use serde::{Deserialize, Serialize};

use super::wire::text;
use super::{Notice, Order, Reducer, wanted};
use crate::track::Outlook;

/// It is sent as it is.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
pub struct Runner {
    /// Stands for its labels in the last `D-W` slices.
    pub digest: u64,
    /// Stands for those in the last `D`.
    pub whole_digest: u64,
    /// 1 if it has them all, or else 0.
    pub is_whole: u8,
    /// In how many of the last `D-W` it moved.
    pub moving: u8,
}

/// A runner whose set may be forming.
#[derive(Serialize, Deserialize)]
pub struct Prospect<'a> {
    /// That of the runner.
    pub digest: u64,
    pub key: u32,
    /// Whether its group lingers, it has jumped, it is in a cut, or it was lately in a forming set.
    pub is_known: bool,
    pub vehicle: &'a [u8],
    pub outlook: Outlook,
}

/// Adds the sets that may be forming to a reducer's request.
pub fn request(settings: &Settings, mut runners: Vec<Runner>, out: &mut Vec<u8>) {
    runners.sort_unstable_by_key(|runner| runner.digest);
    for set in runners.chunk_by_mut(|a, b| a.digest == b.digest) {
        let moving: usize = set.iter().map(|member| usize::from(member.moving)).sum();
        let segments = set.len() * (settings.duration_slices() - settings.warning_lead());
        if 2 * moving < segments || !settings.warning_sizes().contains(&set.len()) {
            continue;
        }
        set.sort_unstable_by_key(|runner| runner.whole_digest);
        let is_group =
            |same: &[Runner]| same[0].is_whole == 1 && same.len() >= settings.group_size as usize;
        if !set.chunk_by(|a, b| a.whole_digest == b.whole_digest).any(is_group) {
            wanted::request_digest(set[0].digest, out);
        }
    }
}

pub fn warn(mut prospects: Vec<Prospect>, out: &mut Reducer) {
    let settings = &out.settings.clone();
    prospects.sort_unstable_by_key(|prospect| prospect.digest);
    for set in prospects.chunk_by(|a, b| a.digest == b.digest) {
        for forming in staying_together(settings, set) {
            let mut vehicles = Vec::from_iter(forming.iter().map(|member| text(member.vehicle)));
            forming
                .iter()
                .for_each(|it| out.order(it.vehicle, it.key, &Order::Notify(Notice::Forming)));
            if forming.iter().all(|member| !member.is_known) {
                vehicles.sort_unstable();
                let smallest = forming.iter().min_by_key(|member| member.vehicle);
                let place = smallest.and_then(|it| it.outlook.place()).expect("it has a segment");
                let id = GroupId { born: out.slice, vehicle: vehicles[0].clone() };
                out.warnings.push(Warning { id, vehicles, place });
            }
        }
    }
}

/// The parts of a set that are large enough for a group, and share a chain in every slice ahead.
fn staying_together<'a>(settings: &Settings, set: &'a [Prospect]) -> Vec<Vec<&'a Prospect<'a>>> {
    let mut paths = Vec::from_iter(set.iter().map(|member| (0_u64, member)));
    for ahead in 1..=settings.warning_lead() {
        let mut chains = Vec::from_iter(0..set.len());
        for (a, b) in (0..set.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let (kept, gone) = (chains[b], chains[a]);
            if kept != gone
                && set[a].outlook.is_neighbour(&set[b].outlook, ahead, settings.radius_m)
            {
                chains.iter_mut().filter(|chain| **chain == gone).for_each(|chain| *chain = kept);
            }
        }
        // A set has under 256 members.
        paths
            .iter_mut()
            .zip(chains)
            .for_each(|((path, _), chain)| *path = *path << 8 | chain as u64);
    }
    paths.sort_unstable_by_key(|(path, _)| *path);
    let parts =
        paths.chunk_by(|a, b| a.0 == b.0).filter(|it| it.len() >= settings.group_size as usize);
    parts.map(|part| part.iter().map(|(_, member)| *member).collect()).collect()
}
