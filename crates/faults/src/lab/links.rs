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
        self.cut_between(&[node], others)?;
        sleep(hold).await;
        self.note(format_args!("the links of node {node} are mended"));
        self.block(Vec::new())
    }

    /// Leaves some nodes only each other, in place of any earlier cut.
    pub fn cut_off(&mut self, nodes: &[usize]) -> Result<()> {
        let others = Vec::from_iter((0..self.machines.len()).filter(|it| !nodes.contains(it)));
        self.cut_between(nodes, &others)
    }

    /// In place of any earlier cut.
    pub fn cut_between(&mut self, nodes: &[usize], others: &[usize]) -> Result<()> {
        self.note(format_args!("nodes {nodes:?} are cut off from {others:?}"));
        let links = nodes.iter().flat_map(|node| others.iter().map(move |other| (*node, *other)));
        self.block(links.flat_map(|(node, other)| self.both_ways(node, other)).collect())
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
