//! How much of something that the cluster has a limit on one tenant may hold.

pub struct Quota {
    pub each: usize,
    /// For all tenants. The rest of the cluster's limit is the service's.
    pub together: usize,
}

/// A tenant may fill one part of what the others leave, so that some is left for the next.
const PARTS: usize = 8;

impl Quota {
    pub fn room(&self, of_others: usize) -> usize {
        self.together.saturating_sub(of_others).div_ceil(PARTS).min(self.each)
    }

    /// A tenant that is past its room may stay there.
    pub fn check(
        &self,
        what: &str,
        [old, new]: [usize; 2],
        of_others: usize,
    ) -> Result<(), String> {
        let room = self.room(of_others);
        (new <= old.max(room))
            .then_some(())
            .ok_or_else(|| format!("this tenant has room for {room} {what}"))
    }
}
