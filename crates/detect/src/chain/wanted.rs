//! Which blocks are decided in the second round, and where.
//!
//! The members of a group that lingers may lie in several blocks, and a block may hold members of
//! several such groups. So it is with the members of a cut. Whatever is so *tied* must meet on one reducer. Each reducer names the ties
//! that it has seen, and every shard joins them up in the same way.

use foldhash::{HashMap, HashMapExt};

use super::{Candidate, reducer_of};
use crate::cells::sets::Sets;

/// The digest of a block, and the tag of a group or of a cut that it is tied to, or else the digest
/// again. A block of which more is wanted than its candidates is also tied to its digest, with some bits flipped.
type Tie = [[u8; 8]; 2];

/// A request for no block, from a reducer that may still be sent a group that lingers.
pub const NO_BLOCK: [u8; size_of::<Tie>()] = [u8::MAX; size_of::<Tie>()];

/// The bits that ask for a block's traces.
const FOR_TRACES: u64 = u64::MAX;

/// Adds a block's ties to a reducer's request.
pub fn request(members: &[Candidate], with_traces: bool, cuts: &[u64], out: &mut Vec<u8>) {
    let digest = members[0].digest;
    let mut tags = Vec::from_iter(members.iter().filter(|it| it.lingers).map(|it| it.old_label));
    tags.sort_unstable();
    tags.dedup();
    tags.extend(cuts);
    tags.extend(with_traces.then_some(digest ^ FOR_TRACES));
    tags.extend(tags.is_empty().then_some(digest));
    out.extend(tags.into_iter().flat_map(|tag| [digest, tag]).flat_map(u64::to_le_bytes));
}

/// Asks for what has a digest, and is tied to nothing.
pub fn request_digest(digest: u64, out: &mut Vec<u8>) {
    out.extend([digest; 2].into_iter().flat_map(u64::to_le_bytes));
}

/// So about one digest in as many that are not wanted passes the filter.
const FILTER_BITS_A_NAME: usize = 16;

pub struct Wanted {
    /// For each digest and tag that is wanted, the first of those that it is tied to.
    roots: HashMap<u64, u64>,
    /// A power of two of bits, set at the low bits of each.
    filter: Vec<u64>,
}

impl Wanted {
    /// Reads the reducers' requests, joined end to end.
    pub fn read(requests: &[u8]) -> Self {
        let ties: &[Tie] = bytemuck::cast_slice(requests);
        let (mut roots, mut names) = (HashMap::with_capacity(ties.len()), Vec::new());
        let mut sets = Sets::new(2 * ties.len());
        for tie in ties {
            let [block, group] = tie.map(u64::from_le_bytes).map(|name| {
                *roots.entry(name).or_insert_with(|| {
                    names.push(name);
                    names.len() as u64 - 1
                })
            });
            sets.join(block as u32, group as u32);
        }
        roots.values_mut().for_each(|number| *number = names[sets.root(*number as u32) as usize]);
        let words = (names.len() * FILTER_BITS_A_NAME).div_ceil(64).next_power_of_two();
        let mut filter = vec![0; words];
        for name in names {
            filter[(name / 64) as usize & (words - 1)] |= 1 << (name % 64);
        }
        Self { roots, filter }
    }

    /// Holds for all that it [has](Self::has), and for few others. It has no branch.
    #[inline]
    pub(crate) fn may_have(&self, digest: u64) -> bool {
        self.filter[(digest / 64) as usize & (self.filter.len() - 1)] >> (digest % 64) & 1 == 1
    }

    #[inline]
    pub(crate) fn has(&self, digest: u64) -> bool {
        self.may_have(digest) && self.roots.contains_key(&digest)
    }

    pub(crate) fn has_traces(&self, digest: u64) -> bool {
        self.has(digest ^ FOR_TRACES)
    }

    /// Where a candidate goes, with all that it is tied to.
    #[inline]
    pub(crate) fn reducer(&self, candidate: &Candidate, reducers: usize) -> usize {
        let name = if candidate.lingers { candidate.old_label } else { candidate.digest };
        self.reducer_of(name, reducers)
    }

    /// Where a digest or a tag goes.
    #[inline]
    pub(crate) fn reducer_of(&self, name: u64, reducers: usize) -> usize {
        reducer_of(self.roots.get(&name).copied().unwrap_or(name), reducers)
    }
}
