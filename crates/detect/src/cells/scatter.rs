//! A source's side of clustering: segments go out to their parts, and labels come back.

use bytes::Bytes;
use convoy_core::Segment;
use convoy_core::prefetch::prefetch;

use super::halo::Halos;
use super::wire::{self, ParcelWriter, Series};
use super::{CellInfo, Label, Plan};

/// So many segments stay in the first-level cache while their owners are found.
const BATCH_LEN: usize = 128;

/// Which part each of a source's segments went to.
#[derive(Clone, Debug, Default)]
pub struct Routing {
    /// Each segment's part, twice, plus its class. The lanes of an amendment follow those.
    pub(super) lanes: Vec<u16>,
    /// How many segments each lane has. A part's reply has its lanes' labels in turn.
    pub(super) sizes: Vec<usize>,
    /// Each ghost's segment and holder, in the order of sending.
    pub(super) ghosts: Vec<(usize, usize)>,
}

/// Makes one message for each part. A key is unique in the fleet, and below [`super::NO_LABEL`].
pub fn scatter(plan: &Plan, segments: &[Segment], keys: &[u32]) -> (Vec<Bytes>, Routing) {
    scatter_together(plan, &[(segments, keys)])
}

/// The same for several lists of segments and their keys, as if they were joined.
pub fn scatter_together(plan: &Plan, lists: &[(&[Segment], &[u32])]) -> (Vec<Bytes>, Routing) {
    assert!(lists.iter().all(|it| it.0.len() == it.1.len()), "each segment has one key");
    let count = lists.iter().map(|(_, keys)| keys.len()).sum();
    let halos = Halos::new(plan);
    let series = if let [(_, keys)] = lists { Series::of(keys) } else { Series::WHOLE };
    let writer = |cell: &CellInfo| ParcelWriter::new(series, (cell.share * count as f64) as usize);
    let mut parcels: Vec<_> = plan.cells().iter().map(writer).collect();
    let (mut lanes, mut ghosts) = (vec![0; count], Vec::new());
    let mut first = 0;
    let batches = lists.iter().flat_map(|it| it.0.chunks(BATCH_LEN).zip(it.1.chunks(BATCH_LEN)));
    for (segments, keys) in batches {
        let lanes = &mut lanes[first..][..keys.len()];
        plan.find_owners(segments, lanes);
        for (lane, segment) in lanes.iter_mut().zip(segments) {
            *lane = 2 * *lane + wire::class_of(segment) as u16;
        }
        for (row, ((segment, &key), &lane)) in segments.iter().zip(keys).zip(&*lanes).enumerate() {
            prefetch((&raw const *segment).wrapping_add(BATCH_LEN));
            let (owner, class) = (usize::from(lane / 2), usize::from(lane % 2));
            if !halos.is_interior(segment, owner) {
                for part in halos.holders(segment, owner) {
                    parcels[owner].export_next(class, part);
                    parcels[part].haunt(segment, owner);
                    ghosts.push((first + row, part));
                }
            }
            parcels[owner].own(class, segment, key);
        }
        first += keys.len();
    }
    let sizes = parcels.iter().flat_map(ParcelWriter::sizes).collect();
    (parcels.into_iter().map(ParcelWriter::finish).collect(), Routing { lanes, sizes, ghosts })
}

impl Routing {
    /// Each segment's label, from every part's reply.
    pub fn gather(&self, replies: &[Bytes]) -> Vec<Label> {
        let replies: Vec<_> = replies.iter().map(|reply| wire::decode_labels(reply)).collect();
        let mut rests: Vec<_> = replies.iter().map(Vec::as_slice).collect();
        let labels = |(lane, &size): (usize, &usize)| {
            rests[lane / 2 % replies.len()].split_off(..size).expect("a label a segment").iter()
        };
        let mut lanes: Vec<_> = self.sizes.iter().enumerate().map(labels).collect();
        let next = |&lane: &u16| *lanes[usize::from(lane)].next().expect("a label a segment");
        self.lanes.iter().map(next).collect()
    }
}
