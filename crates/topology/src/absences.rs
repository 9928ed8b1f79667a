//! When a silent node is given up, so that its copies are made again.
//!
//! One silent machine has probably broken. Many at once have lost their power or their network, and
//! will return with their disks. Copying all that they hold would burden the others just when those
//! have most to do, so an *outage* is waited out for far longer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Member, NodeId, Presence, Standing, Topology};

/// How long a node may be silent, from its last word or from the end of an outage.
pub const REPLACE_AFTER: Duration = Duration::from_secs(60);
/// How long it may be silent in any case.
pub const OUTAGE_MAX: Duration = Duration::from_secs(3600);

/// What one coordinator has seen of the silent nodes. Times count from any fixed instant.
#[derive(Default)]
pub struct Absences(BTreeMap<NodeId, Absence>);

struct Absence {
    since: Duration,
    excused_at: Duration,
    is_machine_up: bool,
}

impl Absences {
    /// Takes note of who is up now, and says who is lost.
    pub fn observe(
        &mut self,
        topology: &Topology,
        up: BTreeSet<NodeId>,
        now: Duration,
    ) -> Presence {
        self.0.retain(|id, _| !up.contains(id) && topology.is_active(*id));
        for (id, _) in topology.active().filter(|(id, _)| !up.contains(id)) {
            self.0.entry(id).or_insert(Absence {
                since: now,
                excused_at: now,
                is_machine_up: true,
            });
        }
        let is_hoped_for = |id| self.0.get(&id).is_none_or(|it| now <= it.since + OUTAGE_MAX);
        let mut machines = Machines::default();
        for (id, node) in topology.active().filter(|(id, _)| is_hoped_for(*id)) {
            machines.0.entry(&node.machine).or_insert((node, false)).1 |= up.contains(&id);
        }
        let inactive = topology.nodes.iter().filter(|(_, it)| it.standing != Standing::Active);
        let mut lost = BTreeSet::from_iter(inactive.map(|(id, _)| *id));
        let mut outages = BTreeMap::new();
        for (id, absence) in &mut self.0 {
            let Member { machine, zone, .. } = &topology.nodes[id];
            let is_machine_up = machines.0.get(machine.as_str()).is_some_and(|it| it.1);
            // A machine's nodes return one by one, and the first must not get the others' copies.
            let has_booted = is_machine_up && !absence.is_machine_up;
            absence.is_machine_up = is_machine_up;
            if has_booted || *outages.entry(zone).or_insert_with(|| machines.has_outage(zone)) {
                absence.excused_at = now;
            }
            if now > (absence.excused_at + REPLACE_AFTER).min(absence.since + OUTAGE_MAX) {
                lost.insert(*id);
            }
        }
        Presence { up, lost }
    }
}

/// For each machine, one of its nodes, and whether any is up.
#[derive(Default)]
struct Machines<'a>(BTreeMap<&'a str, (&'a Member, bool)>);

impl Machines<'_> {
    /// Whether several machines are silent, and they are most of the zone or a quarter of all.
    fn has_outage(&self, zone: &Option<String>) -> bool {
        let in_zone = self.0.values().filter(|(node, _)| zone.is_some() && node.zone == *zone);
        let silent_in_zone = in_zone.clone().filter(|(_, is_up)| !is_up).count();
        let silent = self.0.values().filter(|(_, is_up)| !is_up).count();
        (silent_in_zone >= 2 && 2 * silent_in_zone > in_zone.count())
            || (silent >= 3 && 4 * silent >= self.0.len())
    }
}
