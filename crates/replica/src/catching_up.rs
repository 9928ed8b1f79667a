//! Whether a replica is current: after its start, and whenever it has fallen behind since.

use std::time::Duration;

use tokio::time::Instant;

use crate::group::Group;

/// A replica has caught up once it has applied all that was committed this long ago.
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(1);
/// It has fallen behind if it lacks what was committed this long ago, or was kept from running for so long.
const BEHIND_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct CatchingUp {
    /// A commit index of the leader's, and when it was learnt.
    goal: Option<(u64, Instant)>,
    is_done: bool,
    reviewed: Option<Instant>,
    /// When it last had a leader, and all of the goal in its log.
    abreast: Option<Instant>,
    /// After a pause: until when its leader's messages may be old ones that have waited for it.
    doubtful_until: Option<Instant>,
    /// The applied index at the last two marks, and when the later was made.
    marks: Option<(u64, u64, Instant)>,
}

impl CatchingUp {
    /// Says whether the replica is current. It must be called at each visit of the engine.
    pub fn review(&mut self, group: &Group, now: Instant) -> bool {
        let is_long_ago = |at: Instant| now > at + BEHIND_AFTER;
        let (applied, committed) = (group.applied, group.cluster_committed());
        if self.marks.is_none_or(|(.., at)| is_long_ago(at)) {
            self.marks = Some((self.marks.map_or(0, |(_, later, _)| later), applied.index, now));
        }
        let Some(floor) = group.floor else { return false };
        if self.reviewed.replace(now).is_some_and(is_long_ago) && group.voters().len() > 1 {
            (self.is_done, self.doubtful_until) = (false, Some(now + CAUGHT_UP_WITHIN / 2));
        }
        if self.doubtful_until.is_some_and(|until| now < until) {
            self.goal = None;
            return false;
        }
        let has_leader = group.leader(now).is_some();
        let is_due = |(index, learnt): (u64, Instant)| {
            now > learnt + CAUGHT_UP_WITHIN && (!self.is_done || group.committed() >= index)
        };
        if self.goal.is_none_or(is_due) || !has_leader {
            self.goal = Some((committed, now)).filter(|_| committed > 0 && has_leader);
        }
        let Some((goal, _)) = self.goal else { return self.is_done };
        if group.committed() >= goal {
            self.abreast = Some(now);
        } else if self.abreast.is_none_or(is_long_ago) {
            self.is_done = false;
        }
        self.is_done |= applied.index >= goal && applied >= floor.last;
        self.is_done
    }

    /// An index that was applied here between one and two times [`BEHIND_AFTER`] ago.
    pub fn applied_earlier(&self) -> u64 {
        self.marks.map_or(0, |(earlier, ..)| earlier)
    }
}
