//! The promises under test, and the evidence against them. `docs/guarantees.md` states each in full.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::Serialize;

pub const ALERT_MS_MAX: i64 = 10_000;
pub const STALL_MS_MAX: i64 = 3_000;
pub const SOS_MS_MAX: i64 = 2_000;
const EXAMPLES_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// A fix that was answered `saved` is in the export, unaltered and once.
    Durable,
    /// A `late` fix is kept: the export with the late fixes has it, unaltered and once.
    LateIsKept,
    /// The export holds nothing that was refused for good, or never sent.
    NothingElse,
    /// Every fix gets a status, in an answer of the documented form.
    Answered,
    /// `late`, `invalid` and `conflict` are given when they are true, and only then.
    TrueStatus,
    /// A refusal of a whole request, or of a page of the feed, can be retried, and says when.
    Retryable,
    /// No slice is published before it closes.
    NotEarly,
    /// Events come once, in order, and the same from every node at any time.
    Once,
    /// The events are those of the reference, run on the export.
    Reference,
    /// Scripted convoys are warned of, start, linger and end just as the definition says.
    Defined,
    /// An action, zone, mute or route input that was answered is stored once, and a deleted one is gone.
    /// No node refuses one for good because it has yet to learn what another node has shown.
    Kept,
    /// Each webhook gets its events at least once, in order, signed, and under one ID.
    Delivered,
    /// Once the faults end, every node serves again, and none has exited unprovoked.
    Recovers,
    /// Memory stays under its limit.
    Memory,
    /// The run met every status and some events, so that passing means something.
    Exercised,
    /// Alerts come within 10 s of the close.
    AlertTime,
    /// No fix waits more than 3 s for its status.
    IngestTime,
    /// No fix that was first sent over 3 s before its slice's close ends as `late`.
    Timely,
    /// A saved SOS reaches boards and webhooks within 2 s, while its shard and the control log have leaders.
    SosTime,
}

impl Promise {
    /// Those that a busy test machine can break.
    pub const TIMED: &[Self] = &[Self::AlertTime, Self::IngestTime, Self::Timely, Self::SosTime];

    pub fn is_timed(self) -> bool {
        Self::TIMED.contains(&self)
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Evidence {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Default)]
pub struct Findings(Mutex<BTreeMap<Promise, Evidence>>);

impl Findings {
    pub fn add(&self, promise: Promise, describe: impl FnOnce() -> String) {
        let mut broken = self.0.lock();
        let evidence = broken.entry(promise).or_default();
        evidence.count += 1;
        if evidence.examples.len() < EXAMPLES_MAX {
            // The time is written as in the nodes' logs.
            evidence.examples.push(format!("{:.3} {}", jiff::Timestamp::now(), describe()));
        }
    }

    pub fn broken(&self) -> BTreeMap<Promise, Evidence> {
        self.0.lock().clone()
    }

    #[cfg(test)]
    pub fn promises(&self) -> Vec<Promise> {
        self.broken().into_keys().collect()
    }
}
