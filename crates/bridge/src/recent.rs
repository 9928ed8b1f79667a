//! A bounded memory of topics or messages.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::LazyLock;

/// At least so many are remembered, and at most twice that.
const GENERATION: usize = 400_000;

/// Stands for a value. It is wide enough, and its key secret enough, that two never share one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Digest([u64; 2]);

impl Digest {
    pub fn of(value: impl Hash) -> Self {
        static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self([0_u8, 1].map(|half| KEY.hash_one((half, &value))))
    }
}

#[derive(Default)]
pub(crate) struct Recent {
    new: HashSet<Digest>,
    old: HashSet<Digest>,
}

impl Recent {
    pub fn insert(&mut self, digest: Digest) {
        if self.new.len() >= GENERATION {
            self.old = std::mem::take(&mut self.new);
        }
        self.new.insert(digest);
    }

    pub fn contains(&self, digest: Digest) -> bool {
        self.new.contains(&digest) || self.old.contains(&digest)
    }

    pub fn is_empty(&self) -> bool {
        self.new.is_empty()
    }
}
