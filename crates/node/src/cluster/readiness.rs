//! What a node says of its own health, from the word of all its parts.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use convoy_service::Health;

use super::ClusterNode;

/// A disk that is further behind is a problem, even if the others are no better.
const DISK_DELAY_MAX: Duration = Duration::from_secs(2);

/// A handover leaves all copies of a group without a leader at once, but for less than this.
const LEADERLESS_MAX: Duration = Duration::from_millis(400);

const SLEEPERS_FAULT: &str = "a bug has cost a shard where some vehicles fell silent, so a guard that \
                              begins before they report may miss their exit: please report the panic in the log";

impl ClusterNode {
    /// What keeps this node from being ready.
    fn obstacles(&self) -> Vec<String> {
        let mut obstacles = super::losses::obstacles(self);
        obstacles.extend(self.meters.isolation.lock().clone());
        let (Ok(view), Ok(_)) = (self.view(), self.known_charter()) else {
            obstacles.push("the cluster has not formed yet".into());
            return obstacles;
        };
        // An emptied node holds nothing yet, which must not pass for having caught up.
        let mut here =
            view.topology.nodes.iter().filter(|(_, at)| at.address == self.config.address);
        if !view.topology.nodes.contains_key(&self.id) {
            let hint = ", which has one copy, and so admits only the `seeds` of its first node";
            let hint = if view.topology.has_one_copy() { hint } else { "" };
            obstacles.push(format!("waiting to be admitted to the cluster{hint}"));
        } else if here.any(|(id, _)| *id != self.id && view.topology.held_by(*id).next().is_some())
        {
            obstacles.push("taking over the copies of the disk that it replaces".into());
        }
        let (mut recovering, mut behind, mut timeless) = (Vec::new(), Vec::new(), Vec::new());
        // Copies that move here do not count, or a drain would make every other node unready at once.
        let held = view.topology.held_by(self.id);
        for (group, _) in held.filter(|(_, placement)| !placement.is_moving_to(self.id)) {
            let replica = self.replica(group);
            let state = replica.as_ref().map(|replica| replica.state()).unwrap_or_default();
            if replica.is_some_and(|replica| replica.awaits_peers()) {
                recovering.push(view.topology.name(group));
            } else if !state.current
                || (state.leader.is_none() && !self.was_led_within(group, LEADERLESS_MAX))
            {
                behind.push(view.topology.name(group));
            } else if state.leading && self.agreed_wall_ms(&state.voters).is_none() {
                timeless.push(view.topology.name(group));
            }
        }
        let waiting = "restarted, and waiting to hear from the other copies (if one is lost for \
                       good, and no node runs on an old copy of its disk, give `convoy admin \
                       trust-disk --all --accept-loss`)";
        let lists = [
            (waiting, recovering),
            ("catching up, or without a leader", behind),
            ("no majority of clocks agree", timeless),
        ];
        let lists = lists.into_iter().filter(|(_, groups)| !groups.is_empty());
        obstacles.extend(lists.map(|(what, groups)| format!("{what}: {}", groups.join(", "))));
        let lacks_room = self.replicas().iter().any(|(_, it)| it.is_withdrawn());
        obstacles.extend(lacks_room.then(|| crate::base::withdrawal::PROBLEM.into()));
        obstacles.extend(self.leaving.load(Relaxed).then(|| "shutting down".into()));
        obstacles
    }

    pub(crate) fn own_health(&self) -> Health {
        let mut problems = self.obstacles();
        let ready = problems.is_empty();
        problems.extend(self.pressure().map(|it| it.to_string()));
        let full = self.shards.copies().iter().find_map(|copy| self.ingest.fleet_problem(copy));
        problems.extend(full.map(String::from));
        if self.disk_delay() > DISK_DELAY_MAX {
            problems.push(format!("the disk is {} s behind", self.disk_delay().as_secs()));
        }
        problems.extend(self.peers.slowness_problem());
        problems.extend(self.histories.problem());
        let mut warnings = self.histories.warnings();
        if self.shards.copies().iter().any(|it| it.machine.progress.borrow().sleepers_faults > 0) {
            warnings.push(SLEEPERS_FAULT.into());
        }
        problems.extend_from_slice(&warnings);
        problems.extend(self.holdover.lock().doubt.clone());
        let clock_offset_ms = self.clock_offset_ms();
        if self.clock_is_wrong() {
            problems.push(format!("the clock is off by {clock_offset_ms} ms"));
        }
        Health { ready, problems, warnings, ..self.readings() }
    }
}
