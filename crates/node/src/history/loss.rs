//! Segments that no copy has. They stay listed, and are sought again, since one may be put back.
//!
//! Each has an empty file as its mark, so that a node which restarts checks it at once. A mark also
//! speaks for a holder that is down, which could otherwise never be replaced.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use convoy_history::{Catalog, Segment};
use convoy_net::Address;
use convoy_replica::{GroupId, Replica};
use tokio::time::{Instant, sleep};

use super::HistoryNode;
use super::read::{first_to_have, holders, read_from};
use super::{History, State};

const MARK_PREFIX: &str = "lost-";
/// How long a copy may take to apply an edit that another has applied.
const EDIT_DELAY: Duration = Duration::from_millis(500);

/// The name of the file that a mark stands for.
pub(super) fn marked(name: &str) -> Option<&str> {
    name.strip_prefix(MARK_PREFIX)
}

/// Whether those that the node would ask for a file are all who may have it. A node that is back
/// on an old disk starts with an old topology, whose holders may have let the whole log go.
pub(super) fn knows_the_holders(node: &HistoryNode, group: GroupId, replica: &Replica) -> bool {
    let (now, asked) = (replica.state(), holders(node, group).unwrap_or_default());
    now.current && now.voters.values().all(|voter| asked.contains(voter))
}

/// Whether some holder has the segment's mark. Every holder has then said that it has no good copy.
pub(super) async fn was_lost(node: &HistoryNode, group: GroupId, segment: &Segment) -> bool {
    let mark = &format!("{MARK_PREFIX}{}", segment.file_name());
    let ask = |at: Address| async move { read_from(node, &at, group, mark.clone(), 0..0).await };
    matches!(first_to_have(node, group, ask).await, Ok(Some(_)))
}

impl State {
    pub(super) fn is_lost(&self, segment: &Segment) -> bool {
        !self.lost.is_empty() && self.lost.contains_key(&segment.file_name())
    }

    /// Whether a file is not lost, or it is time to seek it again.
    pub(super) fn is_due(&self, name: &str) -> bool {
        self.lost.get(name).is_none_or(|(_, due)| *due <= Instant::now())
    }

    pub(super) fn note_found(&mut self, name: &str) {
        self.damaged.remove(name);
        self.lost.remove(name);
    }
}

impl History {
    /// The other holders may have deleted the file by an edit that has not been applied here yet.
    pub(super) async fn note_lost(&self, replica: &Replica, segment: &Segment, rest: Duration) {
        if !self.state.lock().is_lost(segment) {
            sleep(EDIT_DELAY).await;
        }
        let (now, state) = (replica.state(), &mut *self.state.lock());
        if now.current && now.leader.is_some() && state.catalog.segments.contains(segment) {
            let (name, due) = (segment.file_name(), Instant::now() + rest);
            if state.lost.insert(name.clone(), (segment.clone(), due)).is_none() {
                tracing::error!(group = self.group, name, "no copy has a file of history");
                self.changed.notify_one();
            }
        }
    }

    /// Marks the lost files, and unmarks those that have been found good or struck off.
    pub(super) async fn keep_marks(
        &self,
        catalog: &Catalog,
        present: &BTreeSet<String>,
    ) -> io::Result<()> {
        let (lost, damaged) = {
            let state = self.state.lock();
            (BTreeSet::from_iter(state.lost.keys().cloned()), state.damaged.clone())
        };
        let is_over = |name: &str| {
            catalog.has_passed(name) && !lost.contains(name) && !damaged.contains(name)
        };
        for mark in present.iter().filter(|it| marked(it).is_some_and(is_over)) {
            self.folder.remove(mark).await?;
        }
        let marks = lost.iter().map(|name| format!("{MARK_PREFIX}{name}"));
        for mark in marks.filter(|mark| !present.contains(mark)) {
            self.folder.touch(&mark).await?;
        }
        Ok(())
    }
}
