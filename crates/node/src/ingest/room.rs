//! Whether a shard's leader takes more fixes at all: a pure function of what it knows of its room.
//!
//! Which of them it then takes is for [`super::newcomers`].

use convoy_core::Slice;

use crate::health::Pressure;

/// With this many closed slices still to detect, a shard takes no more fixes.
const LAG_SLICES_MAX: Slice = 360;
/// From this many on, it takes them only while half of the memory is free, since they stay there until
/// they are detected, and catching up needs room.
const LONG_LAG_SLICES: Slice = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("detection is too far behind")]
    Behind,
    #[error(transparent)]
    Full(Pressure),
}

/// What the leader has heard of one of the shard's copies.
#[derive(Clone, Copy, Debug)]
pub enum CopyRoom {
    Unheard,
    Ample,
    Short(Pressure),
    /// This shard's own fixes have taken it far past its memory, while most copies have more.
    Overfilled,
}

pub struct Room {
    /// Those that are closed and not yet detected.
    pub slices_waiting: Slice,
    pub is_half_of_memory_used: bool,
    pub copies: Vec<CopyRoom>,
}

impl Room {
    pub fn refusal(&self, is_light: bool) -> Option<Refusal> {
        let lag_max = if self.is_half_of_memory_used { LONG_LAG_SLICES } else { LAG_SLICES_MAX };
        if self.slices_waiting >= lag_max {
            return Some(Refusal::Behind);
        }
        self.pressure(is_light).map(Refusal::Full)
    }

    /// Some copy has no room, and those that do have room, and answer, are no majority. An overfilled
    /// copy counts by itself, since that passes as the fixes expire. For light tokens there is always memory.
    pub fn pressure(&self, is_light: bool) -> Option<Pressure> {
        let mut with_room = 0;
        let mut cause = None;
        for copy in &self.copies {
            match *copy {
                CopyRoom::Unheard => {}
                CopyRoom::Ample => with_room += 1,
                CopyRoom::Overfilled
                | CopyRoom::Short(Pressure::Memory | Pressure::MemoryOverrun)
                    if is_light =>
                {
                    with_room += 1;
                }
                CopyRoom::Overfilled => return Some(Pressure::MemoryOverrun),
                CopyRoom::Short(pressure) => cause = cause.or(Some(pressure)),
            }
        }
        cause.filter(|_| with_room <= self.copies.len() / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::CopyRoom::{Ample, Overfilled, Short, Unheard};
    use super::Pressure::{Disk, Memory, MemoryOverrun};
    use super::*;

    /// For an ordinary token, and for a light one.
    fn pressures(copies: [CopyRoom; 3]) -> [Option<Pressure>; 2] {
        let room = Room { slices_waiting: 0, is_half_of_memory_used: true, copies: copies.into() };
        [false, true].map(|is_light| room.pressure(is_light))
    }

    #[test]
    fn a_shard_goes_on_while_most_copies_have_room_and_none_is_overfilled() {
        assert_eq!(pressures([Ample, Ample, Short(Disk)]), [None; 2]);
        assert_eq!(pressures([Ample, Unheard, Unheard]), [None; 2]);
        assert_eq!(pressures([Ample, Unheard, Short(Disk)]), [Some(Disk); 2]);
        assert_eq!(pressures([Ample, Short(Memory), Short(Memory)]), [Some(Memory), None]);
        assert_eq!(pressures([Ample, Ample, Overfilled]), [Some(MemoryOverrun), None]);
    }

    #[test]
    fn waiting_slices_stop_a_shard_sooner_if_memory_is_short() {
        let refusal = |(slices_waiting, is_half_of_memory_used)| {
            Room { slices_waiting, is_half_of_memory_used, copies: vec![Ample] }.refusal(true)
        };
        assert_eq!([(29, true), (359, false)].map(refusal), [None; 2]);
        assert_eq!([(30, true), (360, false)].map(refusal), [Some(Refusal::Behind); 2]);
    }
}
