//! The flows of a company, and how a list of postings is matched with them.

use std::ops::{Deref, DerefMut};

use super::company::Member;
use crate::model::{Flow, Posting};

/// A table with so many places for each member seldom needs a second probe.
const PLACES_A_MEMBER: usize = 4;

/// In no order.
#[derive(Default)]
pub(super) struct Members {
    list: Vec<Member>,
    /// By flow, which is a hash, with linear probing: the flow above a member's index, or 0.
    places: Vec<u64>,
}

impl Members {
    /// None, with room for so many.
    pub fn with_room(room: usize) -> Self {
        let places = (room * PLACES_A_MEMBER).next_power_of_two();
        Self { list: Vec::with_capacity(room), places: vec![0; places] }
    }

    /// The place that has a flow, or else the free one where it belongs.
    #[inline]
    fn place(&self, flow: Flow) -> usize {
        let mask = self.places.len() - 1;
        let mut at = flow as usize & mask;
        // One branch, which is nearly never taken, whether or not the flow is there.
        while ((self.places[at] >> 32) as Flow).min((self.places[at] >> 32) as Flow ^ flow) != 0 {
            at = (at + 1) & mask;
        }
        at
    }

    #[inline]
    pub fn get_or_add(&mut self, flow: Flow) -> &mut Member {
        let at = self.place(flow);
        if self.places[at] == 0 {
            self.places[at] = u64::from(flow) << 32 | self.list.len() as u64;
            self.list.push(Member::new(flow));
        }
        &mut self.list[self.places[at] as u32 as usize]
    }

    pub fn retain(&mut self, keeps: impl Fn(&Member) -> bool) {
        let mut kept = Self::with_room(self.list.iter().filter(|it| keeps(it)).count());
        for member in self.list.iter().filter(|it| keeps(it)) {
            *kept.get_or_add(member.flow) = *member;
        }
        *self = kept;
    }

    /// Calls `each` with the members that a list has, and their trips there. It may also be called with no
    /// trips. A much longer list is searched and not read, so that the work follows the members.
    #[inline]
    pub fn meet(&mut self, list: &[Posting], mut each: impl FnMut(&mut Member, u8)) {
        if list.len() > 8 * self.list.len() {
            for member in &mut self.list {
                if let Ok(at) = list.binary_search_by_key(&member.flow, |it| it.flow()) {
                    each(member, list[at].trips());
                }
            }
            return;
        }
        for posting in list {
            let found = self.places[self.place(posting.flow())];
            each(&mut self.list[found as u32 as usize], posting.trips() * u8::from(found != 0));
        }
    }
}

impl Deref for Members {
    type Target = [Member];

    fn deref(&self) -> &[Member] {
        &self.list
    }
}

impl DerefMut for Members {
    fn deref_mut(&mut self) -> &mut [Member] {
        &mut self.list
    }
}
