//! A source's side of clustering: segments go out to their parts, and labels come back.

use bytes::Bytes;
use convoy_core::Segment;
use convoy_core::prefetch::prefetch_slice;
use fearless_simd::{Level, dispatch, i32x16, prelude::*};

use super::fields::{Fields, LANES};
use super::halo::Halos;
use super::order::Sorter;
use super::scale::Scale;
use super::wire::{self, Contents, Series, Shared};
use super::{Label, NO_LABEL, Plan, stitch};

/// How many vectors of segments ahead memory is fetched.
const PREFETCH_AHEAD: usize = 8;

/// Where each of a source's segments went.
#[derive(Clone, Debug, Default)]
pub struct Routing {
    /// Each segment's place among those of all parcels, end to end and without their ghosts.
    pub(super) places: Vec<u32>,
    /// Where each part's parcel ends among them. Those of an amendment follow.
    pub(super) ends: Vec<u32>,
    /// Each ghost's segment, its holder, and its origin in that part's parcel.
    pub(super) ghosts: Vec<(u32, usize, u32)>,
}

/// Makes one message for each part. A key is unique in the fleet, and below [`NO_LABEL`].
pub fn scatter(plan: &Plan, segments: &[Segment], keys: &[u32]) -> (Vec<Bytes>, Routing) {
    scatter_at(Level::new(), plan, segments, keys)
}

pub(super) fn scatter_at(
    level: Level,
    plan: &Plan,
    segments: &[Segment],
    keys: &[u32],
) -> (Vec<Bytes>, Routing) {
    assert_eq!(segments.len(), keys.len(), "each segment has one key");
    let Addresses { mut bins, strips, ghosts } =
        dispatch!(level, simd => address(simd, plan, segments));
    let mut order = Vec::new();
    let mut sorter = Sorter::default();
    sorter.sort(&bins, &mut order);

    let mut rest = &order[..];
    let mut take_list = |list: usize| {
        let count = rest.partition_point(|&index| bins[index as usize] / strips <= list as u32);
        rest.split_off(..count).expect("they have been counted")
    };
    let mut contents = Vec::from_iter((0..plan.parts()).map(|part| Contents {
        calm: take_list(2 * part),
        lively: take_list(2 * part + 1),
        ..Contents::default()
    }));
    let mut starts = vec![0];
    for (part, own) in contents.iter().enumerate() {
        starts.push(starts[part] + (own.calm.len() + own.lively.len()) as u32);
    }

    // The bins have done their work, and lend their memory.
    for (place, &index) in (0..).zip(&order) {
        bins[index as usize] = place;
    }
    let mut routing = Routing { places: bins, ends: starts[1..].to_vec(), ghosts: Vec::new() };
    let mut ghosts_order = Vec::new();
    sorter.sort(
        &Vec::from_iter(ghosts.iter().map(|it| it.strip.cast_unsigned() ^ 1 << 31)),
        &mut ghosts_order,
    );
    for at in ghosts_order {
        let Ghost { index, owner, holder, rank, .. } = ghosts[at as usize];
        let (owner, holder) = (usize::from(owner), usize::from(holder));
        let origin = routing.places[index as usize] - starts[owner];
        contents[owner].exports.push(Shared { origin, part: holder as u32, rank });
        let origin = starts[holder + 1] - starts[holder] + contents[holder].ghosts.len() as u32;
        contents[holder].imports.push(Shared { origin, part: owner as u32, rank });
        contents[holder].ghosts.push(index);
        routing.ghosts.push((index, holder, origin));
    }

    let series = Series::of(keys);
    let pack = |own: &Contents| dispatch!(level, simd => own.pack(simd, segments, keys, series));
    (contents.iter().map(pack).collect(), routing)
}

struct Ghost {
    index: u32,
    owner: u16,
    holder: u16,
    strip: i32,
    rank: u32,
}

/// Where segments must go.
struct Addresses {
    /// Each one's list, times `strips`, plus its strip counted from the southernmost. Each part has two lists.
    bins: Vec<u32>,
    strips: u32,
    ghosts: Vec<Ghost>,
}

#[inline(always)]
fn address<S: Simd>(simd: S, plan: &Plan, segments: &[Segment]) -> Addresses {
    let (scale, halos) = (Scale::new(plan.radius_m), Halos::new(plan));
    let (whole, rest) = segments.as_chunks::<LANES>();
    let padded = rest.last().map(|&last| std::array::from_fn(|at| *rest.get(at).unwrap_or(&last)));
    let mut bins: Vec<u32> = Vec::with_capacity(segments.len() + LANES);
    let mut ghosts = Vec::new();
    let mut south = i32x16::splat(simd, i32::MAX);
    let mut north = i32x16::splat(simd, i32::MIN);
    for (at, sixteen) in whole.iter().chain(&padded).enumerate() {
        prefetch_slice(whole.get(at + PREFETCH_AHEAD).map_or(&[][..], |ahead| ahead));
        let fields = Fields::load(simd, sixteen);
        let (owners, is_at_edge) = halos.locate(&fields);
        let strips = fields.mean[0] >> scale.strip_bits();
        south = south.min(strips);
        north = north.max(strips);
        let lists = owners + wire::are_lively(&fields).select(owners + 1, owners);
        let first = bins.len();
        bins.extend_from_slice((lists << 16 | strips & 0xffff).cast_unsigned().as_array());
        let mut at_edge = is_at_edge.to_bitmask();
        while at_edge != 0 {
            let lane = at_edge.trailing_zeros() as usize;
            at_edge &= at_edge - 1;
            let Some(segment) = segments.get(first + lane) else { break };
            let (index, owner) = ((first + lane) as u32, (bins[first + lane] >> 17) as usize);
            for holder in halos.holders(segment, owner) {
                let (strip, rank) =
                    (scale.strip_of(segment.mean.lat_e7), stitch::rank(scale, segment));
                ghosts.push(Ghost {
                    index,
                    owner: owner as u16,
                    holder: holder as u16,
                    strip,
                    rank,
                });
            }
        }
    }
    bins.truncate(segments.len());
    let south = south.reduce_min();
    let strips = north.reduce_max().saturating_sub(south).max(0) as u32 + 1;
    for bin in &mut bins {
        *bin = (*bin >> 16) * strips + (i32::from(*bin as i16) - south) as u32;
    }
    Addresses { bins, strips, ghosts }
}

impl Routing {
    /// Each segment's label, from every part's reply.
    pub fn gather(&self, replies: &[Bytes]) -> Vec<Label> {
        let mut by_place = vec![NO_LABEL; self.ends.last().map_or(0, |&end| end as usize)];
        let mut replies = Vec::from_iter(replies.iter().map(|reply| &reply[..]));
        let (parts, mut start) = (replies.len(), 0);
        for (parcel, &end) in self.ends.iter().enumerate() {
            wire::read_labels(&mut replies[parcel % parts], &mut by_place[start..end as usize]);
            start = end as usize;
        }
        self.places.iter().map(|&place| by_place[place as usize]).collect()
    }
}
