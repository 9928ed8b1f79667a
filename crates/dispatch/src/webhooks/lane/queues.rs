//! The queues into which an endpoint's alarms are parted, so that a flood in one delays no other.

use std::collections::BTreeMap;

use convoy_core::tenant::split;
use convoy_core::{Alarms, vehicle_hash};
use convoy_triage::ledger::{AlarmEntry, AlarmNews};
use serde::{Deserialize, Serialize};

/// A queue that has had so many turns without running dry is a flood.
pub const FLOOD_TURNS: u32 = 32;

/// One sender's presses of one kind. Ends, and alerts of states alone, have no queue, and go by the lane's last cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Queue {
    pub is_sos: bool,
    sender: u32,
}

impl Queue {
    /// That of an entry whose alert is open and has a press. All the entries that tell of the same
    /// alarms are in one queue, so each can be judged without those of the other queues.
    pub fn of(entry: &AlarmEntry) -> Option<Self> {
        let (AlarmNews::Raised(_, alert) | AlarmNews::Changed(alert)) = &entry.news else {
            return None;
        };
        // A state may bring to light a press that a mute has hidden.
        let all = alert.presses()?.names;
        let pressed = [super::latest_alarms(alert), all].into_iter().find(|it| it.has_press())?;
        let tenant = || split(&entry.vehicle).map_or(0, |it| vehicle_hash(it.0.as_bytes()) as u32);
        let sender = entry.sender.unwrap_or_else(tenant);
        Some(Self { is_sos: pressed.contains(Alarms::SOS), sender })
    }
}

#[derive(Clone, Copy, Default)]
struct Served {
    last_turn: u64,
    /// Its turns since it last ran dry.
    run: u32,
}

/// Which queues have been served when. `None` stands for the messages that are in none.
#[derive(Default)]
pub struct Turns {
    count: u64,
    served: BTreeMap<Option<Queue>, Served>,
}

impl Turns {
    /// Whether its presses go ahead of all else. A flood takes turns with the rest, and starves nothing.
    pub fn is_urgent(&self, queue: Option<Queue>) -> bool {
        queue.is_some() && self.served.get(&queue).is_none_or(|it| it.run < FLOOD_TURNS)
    }

    pub fn last_turn(&self, queue: Option<Queue>) -> u64 {
        self.served.get(&queue).map_or(0, |it| it.last_turn)
    }

    pub fn give(&mut self, queue: Option<Queue>) {
        self.count += 1;
        let served = self.served.entry(queue).or_default();
        *served = Served { last_turn: self.count, run: served.run.saturating_add(1) };
    }

    pub fn note_dry(&mut self, queue: Queue) {
        self.served.remove(&Some(queue));
    }
}
