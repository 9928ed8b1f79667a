//! Disjoint sets of indexes, with path halving. A set's root is its smallest member.

use std::hint::select_unpredictable;

pub struct Sets {
    parents: Vec<u32>,
}

impl Sets {
    /// So many sets of one member each.
    pub fn new(members: usize) -> Self {
        Self { parents: (0..members as u32).collect() }
    }

    /// Each member's parent is of its set and no larger, and only a root is its own.
    pub fn of_parents(parents: Vec<u32>) -> Self {
        Self { parents }
    }

    pub fn into_parents(self) -> Vec<u32> {
        self.parents
    }

    /// For some members in a row, a member of the same set, which is often its root.
    #[inline]
    pub fn parents(&self, first: u32, count: usize) -> &[u32] {
        &self.parents[first as usize..][..count]
    }

    #[inline]
    pub fn root(&mut self, mut member: u32) -> u32 {
        loop {
            let parent = self.parents[member as usize];
            let grandparent = self.parents[parent as usize];
            self.parents[member as usize] = grandparent;
            if self.parents[grandparent as usize] == grandparent {
                return grandparent;
            }
            member = grandparent;
        }
    }

    /// Joins two members' sets, and gives the root of the result.
    #[inline]
    pub fn join(&mut self, a: u32, b: u32) -> u32 {
        let (a, b) = (self.root(a), self.root(b));
        self.join_roots(a, b)
    }

    #[inline]
    pub fn join_roots(&mut self, a: u32, b: u32) -> u32 {
        self.parents[a.max(b) as usize] = a.min(b);
        a.min(b)
    }

    /// Each member that is no root, in order, with its root.
    pub fn into_followers(mut self) -> Vec<[u32; 2]> {
        let mut followers = Vec::new();
        for member in 0..self.parents.len() as u32 {
            if self.parents[member as usize] != member {
                followers.push([member, self.root(member)]);
            }
        }
        followers
    }

    /// Numbers the sets from 0, and gives their count and each member's number.
    pub fn number(mut self) -> (usize, Vec<u32>) {
        let mut count = 0;
        for member in 0..self.parents.len() {
            // A parent comes before its child, so it holds its number already.
            let parent = self.parents[member] as usize;
            let is_root = parent == member;
            self.parents[member] = select_unpredictable(is_root, count, self.parents[parent]);
            count += u32::from(is_root);
        }
        (count as usize, self.parents)
    }
}
