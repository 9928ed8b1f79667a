//! [`dbscan()`] of a large fleet, in bands of latitude side by side.
//!
//! A band is clustered with all that lies within three reaches of it. Then every segment within two
//! reaches is rightly a core or not, and every one within one reach is in a part of its true cluster.
//! Any two neighbours are that near to one band, so joining those parts gives the true clusters.

use std::ops::Range;

use convoy_core::geo::METRES_PER_E7;
use convoy_core::{Segment, Settings};
use rayon::prelude::*;

use crate::dbscan;

/// The clusters of [`dbscan()`], from bands of `band_size` segments. Each is named by a member's index.
pub fn dbscan_in_bands(
    settings: &Settings,
    segments: &[Option<Segment>],
    band_size: usize,
) -> Vec<Option<u32>> {
    let key = |(index, segment): (usize, &Option<Segment>)| {
        Some((segment.as_ref()?.mean.lat_e7, index as u32))
    };
    let mut northwards: Vec<_> = segments.par_iter().enumerate().filter_map(key).collect();
    northwards.par_sort_unstable();
    let reach_e7 = (1.01 * Segment::mean_reach_m(settings.radius_m) / METRES_PER_E7) as i32 + 1;
    let widened = |band: &[(i32, u32)], reaches: i32| -> Range<usize> {
        let (south, north) = (band[0].0, band[band.len() - 1].0);
        northwards.partition_point(|it| it.0 < south - reaches * reach_e7)
            ..northwards.partition_point(|it| it.0 <= north + reaches * reach_e7)
    };
    let link = |band: &[(i32, u32)]| {
        let (seen, sure) = (widened(band, 3), widened(band, 1));
        let indices = Vec::from_iter(northwards[seen.clone()].iter().map(|it| it.1));
        let own = Vec::from_iter(indices.iter().filter_map(|&index| segments[index as usize]));
        let clusters = dbscan(settings, &own);
        let sure = sure.map(|at| at - seen.start);
        Vec::from_iter(sure.filter_map(|at| Some([indices[at], indices[clusters[at]?]])))
    };
    // A band that ended within a dense crowd would have most of the crowd around it too.
    let (mut bands, mut rest) = (Vec::new(), &northwards[..]);
    while let Some(&(south, _)) = rest.first() {
        let least = rest.partition_point(|it| it.0 <= south + 6 * reach_e7);
        bands.extend(rest.split_off(..least.max(band_size).min(rest.len())));
    }
    let links: Vec<_> = bands.into_par_iter().with_max_len(1).map(link).collect();
    join(segments.len(), &links)
}

/// Union-find. An index that has no link is in no set.
fn join(count: usize, links: &[Vec<[u32; 2]>]) -> Vec<Option<u32>> {
    fn root(parents: &mut [u32], mut at: u32) -> u32 {
        while parents[at as usize] != at {
            parents[at as usize] = parents[parents[at as usize] as usize];
            at = parents[at as usize];
        }
        at
    }
    let (mut parents, mut sets) = (Vec::from_iter(0..count as u32), vec![None; count]);
    for link in links.iter().flatten() {
        let [member, name] = link.map(|index| root(&mut parents, index));
        parents[member as usize] = name;
    }
    for &[member, name] in links.iter().flatten() {
        sets[member as usize] = Some(root(&mut parents, name));
    }
    sets
}
