//! The faults that strike links between nodes which are well.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::Lab;
use super::proxy::Direction;

/// A congested link's delay grows in so many steps of [`STEP`], so that it is never silent.
const STEPS: u32 = 75;
const STEP: Duration = Duration::from_millis(100);

impl Lab {
    pub async fn cut_links(&mut self, node: usize, others: &[usize], hold: Duration) -> Result<()> {
        self.note(format_args!("node {node} is cut off from {others:?}"));
        let cut = others.iter().flat_map(|other| self.both_ways(node, *other)).collect();
        self.block(cut)?;
        sleep(hold).await;
        self.note(format_args!("the links of node {node} are mended"));
        self.block(Vec::new())
    }

    /// Lets a link's delay grow, as that of a filling queue does, and holds it there.
    pub async fn congest_link(
        &mut self,
        node: usize,
        other: usize,
        delay: Duration,
        hold: Duration,
    ) -> Result<()> {
        self.note(format_args!("the link between nodes {node} and {other} fills"));
        let ways = self.both_ways(node, other);
        for step in 1..=STEPS {
            let delays = ways.map(|way| (way, delay * step / STEPS));
            self.change_network(|network| network.distances.extend(delays))?;
            sleep(STEP).await;
        }
        sleep(hold).await;
        self.note(format_args!("the link between nodes {node} and {other} is clear"));
        self.change_network(|network| network.distances.retain(|way, _| !ways.contains(way)))
    }

    fn both_ways(&self, node: usize, other: usize) -> [Direction; 2] {
        let (here, there) = (self.machines[node].ip, self.machines[other].ip);
        [(here, there), (there, here)]
    }
}
