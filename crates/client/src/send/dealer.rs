//! Deals rows out by the nodes that lead their shards. `journal/senders-deal.md` has the reasons.
//!
//! Any node takes any row, and passes on those that it does not lead. So a row's *lane* is only a
//! preference, and a wrong one costs no more than that hop.

use convoy_core::vehicle_hash;
use convoy_service::stream::Leads;

use super::queue::Rows;

/// A frame costs a node about as much as passing on so many rows, so smaller ones do not pay.
const LANE_ROWS_MIN: f64 = 1_300.0;

/// The rows of one node, named by a key that it led when they were dealt. So they stay with a node whose
/// other leads change, and follow that key's shard if the node dies. `None` is for any node.
pub type Lane = Option<u32>;

/// How a connection stands to a lane. It takes the better first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    Own,
    /// No connection that has room leads it.
    Vacant,
    /// It is left to another.
    Attended,
}

#[derive(Default)]
pub struct Dealer {
    prefix: Vec<u8>,
    /// In order, with `None` first.
    lanes: Vec<Lane>,
    /// The first key of each range, and the place of its lane. The first range starts at 0.
    ranges: Vec<(u32, usize)>,
    /// The share of all keys that a lane has, on average.
    lane_share: f64,
}

/// The lane of a node's rows.
fn lane_of(leads: &Leads) -> Lane {
    // A range's ends may share their keys with its neighbours'.
    leads.keys.first().map(|&[first, last]| first.midpoint(last))
}

pub fn leads_lane(leads: &Leads, lane: Lane) -> bool {
    lane.is_some_and(|key| leads.keys.iter().any(|&[first, last]| (first..=last).contains(&key)))
}

impl Dealer {
    /// Nodes may claim the same keys, during an election. Either gets them.
    pub fn new<'a>(nodes: impl Iterator<Item = &'a Leads>) -> Self {
        let (mut claims, mut dealer) = (Vec::new(), Self { lanes: vec![None], ..Self::default() });
        for leads in nodes.filter(|it| !it.keys.is_empty()) {
            claims.extend(leads.keys.iter().map(|&keys| (keys, lane_of(leads))));
            dealer.lanes.push(lane_of(leads));
            dealer.prefix = leads.prefix.clone().into();
        }
        dealer.lanes.sort_unstable();
        dealer.lanes.dedup();
        claims.sort_unstable();

        let (mut next, mut claimed) = (0_u64, 0);
        for ([first, last], lane) in claims {
            let (start, end) = (next.max(first.into()), u64::from(last) + 1);
            if start >= end {
                continue;
            }
            if start > next {
                dealer.ranges.push((next as u32, 0));
            }
            dealer.ranges.push((start as u32, dealer.lanes.partition_point(|it| *it < lane)));
            (next, claimed) = (end, claimed + end - start);
        }
        dealer.ranges.extend(u32::try_from(next).map(|unclaimed| (unclaimed, 0)));
        dealer.lane_share =
            claimed as f64 / 2_f64.powi(32) / (dealer.lanes.len() - 1).max(1) as f64;
        dealer
    }

    /// Keeps the order of each vehicle's rows. With one node known, all rows would go there anyway.
    pub fn deal(&self, batches: Vec<Rows>) -> Vec<(Lane, Rows)> {
        let rows: usize = batches.iter().map(Rows::len).sum();
        if self.lanes.len() <= 2 || !self.fill_lanes(rows) {
            return batches.into_iter().map(|rows| (None, rows)).collect();
        }
        // Small batches are joined first, or nearly every row would be a part of its own.
        let (mut parts, mut batches) = (Vec::new(), batches.into_iter());
        while let Some(mut joined) = batches.next() {
            while !self.fill_lanes(joined.len())
                && let Some(next) = batches.next()
            {
                joined.append(&next);
            }
            parts.extend(self.split(&joined));
        }
        parts
    }

    fn fill_lanes(&self, rows: usize) -> bool {
        rows as f64 * self.lane_share >= LANE_ROWS_MIN
    }

    fn split(&self, rows: &Rows) -> Vec<(Lane, Rows)> {
        let mut stored = self.prefix.clone();
        let place_of = |vehicle: &[u8]| {
            let hash = if self.prefix.is_empty() {
                vehicle_hash(vehicle)
            } else {
                stored.truncate(self.prefix.len());
                stored.extend_from_slice(vehicle);
                vehicle_hash(&stored)
            };
            let after = self.ranges.partition_point(|(first, _)| *first <= Leads::key_of(hash));
            self.ranges[after - 1].1
        };
        let parts = self.lanes.iter().copied().zip(rows.split(self.lanes.len(), place_of));
        parts.filter(|(_, rows)| !rows.is_empty()).collect()
    }
}
