//! Messages that a whole cluster is hard to coax into sending.

use raft::eraftpb::MessageType::{MsgRequestVote, MsgTimeoutNow};

use super::*;
use crate::entry::Entry;
use crate::sim::{self, SimDisk};

/// Whether a voter with ten entries of term 1 stands, when the leader of term 2 tells it to.
fn obeys_handover(floor: LogId, leaders_last: LogId) -> bool {
    sim::run(0, async {
        let store = Arc::new(Store::open(SimDisk::new(0).mount(), 0).unwrap());
        let members = Membership::of((0..3).map(|node| (node, node.to_string())).collect());
        let payload = Payload::Membership(members);
        let entry = |index| Entry { id: LogId { term: 1, index }, payload: payload.clone() };
        store.wal.append(0, (1..=10).map(entry));
        let now = Instant::now();
        let mut group = Group::open(store, 0, Timing::default(), now);
        group.recover(Floor { term: 2, last: floor }, now);
        let LogId { term: log_term, index } = leaders_last;
        let order =
            eraftpb::Message { term: 2, log_term, index, ..message::local(MsgTimeoutNow, None) };
        group.receive(
            &(1, "1".into()),
            false,
            Message::new(0, Sender::default(), <_>::default(), order),
            now,
        );
        group.term() > 2
    })
}

#[test]
fn an_heir_stands_only_with_the_leaders_log_and_above_its_floor() {
    let (own, newer) = (LogId { term: 1, index: 10 }, LogId { term: 2, index: 5 });
    assert!(obeys_handover(own, own));
    assert!(!obeys_handover(own, newer), "its log is longer, but stale");
    assert!(!obeys_handover(newer, own), "its disk has forgotten entries");
}

/// Release 0.3.0 let a leader log its own removal, and the cluster may have been stopped just then.
#[test]
fn a_leader_that_alone_has_logged_its_removal_votes_for_its_heir() {
    let votes_for = |heirs_last| {
        sim::run(0, async {
            let store = Arc::new(Store::open(SimDisk::new(0).mount(), 0).unwrap());
            let of = |nodes: std::ops::Range<NodeId>| {
                Membership::of(nodes.map(|node| (node, node.to_string())).collect())
            };
            let joint = Membership { configs: vec![[0].into(), [1].into()], ..of(0..2) };
            let entries = (1..).zip([of(0..1), joint, of(1..2)]).map(|(index, members)| Entry {
                id: LogId { term: 1, index },
                payload: Payload::Membership(members),
            });
            store.wal.append(0, entries);
            let now = Instant::now();
            let mut group = Group::open(store, 0, Timing::default(), now);
            group.recover(Floor { term: 1, ..Floor::default() }, now);
            let request = message::local(MsgRequestVote, None);
            let request = eraftpb::Message { term: 2, log_term: 1, index: heirs_last, ..request };
            let request = Message::new(0, Sender::default(), <_>::default(), request);
            group.receive(&(1, "1".into()), false, request, now);
            node_id(group.raft.vote)
        })
    };
    assert_eq!([1, 2].map(votes_for), [None, Some(1)]);
}
