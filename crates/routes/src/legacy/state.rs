//! A vehicle's state as releases up to 0.6.1 laid it out. Their outcomes change it lane by lane.

use bytemuck::{Pod, Zeroable};
use convoy_core::Point;

use crate::trips::change::read_lanes;
use crate::trips::state::{Nearby, Run, State};

/// Tells a state from one that release 0.3.0 or an earlier one left.
const CURRENT: u16 = 1 << 15;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct FormerState {
    low: Nearby,
    headings: u16,
    flags: u16,
    guide: u32,
    still_s: u16,
    missed_s: u16,
    fork: Nearby,
    retreat_m: u16,
    streak: u16,
    return_looks: u8,
    excused: u8,
    bound_for: u16,
    uncharted_m: u16,
    high: [i16; 2],
    version: u16,
    origin: Point,
    run: Run,
    passed: [Nearby; 2],
    prefix: u32,
}

impl FormerState {
    /// From its first lanes.
    pub fn from_bytes(lanes: &[u8]) -> Self {
        let mut state = Self::zeroed();
        bytemuck::bytes_of_mut(&mut state)[..lanes.len()].copy_from_slice(lanes);
        state
    }

    /// A state after such a release's change to it, or a new vehicle's.
    pub fn changed(state: Option<State>, input: &mut &[u8]) -> State {
        let mut former = state.map_or(Self::zeroed(), Self::from);
        read_lanes(bytemuck::cast_mut(&mut former), 0, input);
        former.into()
    }
}

impl From<FormerState> for State {
    fn from(it: FormerState) -> Self {
        let mut state = Self {
            low: it.low,
            flags: it.flags,
            high: it.high.map(|lane| lane as i8),
            prefix: it.prefix,
            streak: it.streak,
            headings: it.headings,
            passed: it.passed,
            still_s: it.still_s,
            missed_s: it.missed_s,
            guide: it.guide,
            run: it.run,
            fork: it.fork,
            retreat_m: it.retreat_m,
            uncharted_m: it.uncharted_m,
            return_looks: it.return_looks,
            excused: it.excused,
            bound_for: it.bound_for,
            outdated: (it.version ^ CURRENT).into(),
            ..Self::zeroed()
        };
        state.set_origin(it.origin);
        state
    }
}

impl From<State> for FormerState {
    fn from(it: State) -> Self {
        Self {
            low: it.low,
            headings: it.headings,
            flags: it.flags,
            guide: it.guide,
            still_s: it.still_s,
            missed_s: it.missed_s,
            fork: it.fork,
            retreat_m: it.retreat_m,
            streak: it.streak,
            return_looks: it.return_looks,
            excused: it.excused,
            bound_for: it.bound_for,
            uncharted_m: it.uncharted_m,
            high: it.high.map(i16::from),
            version: it.outdated as u16 ^ CURRENT,
            origin: it.origin(),
            run: it.run,
            passed: it.passed,
            prefix: it.prefix,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn any_former_state_comes_back_lane_for_lane() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..10_000 {
            let lanes = std::array::from_fn(|_| if rng.random() { 0 } else { rng.random() });
            let high = [(); 2].map(|()| rng.random_range(-27..27));
            let former = FormerState { high, ..bytemuck::cast::<[u16; 32], _>(lanes) };
            let again = FormerState::from(State::from(former));
            assert_eq!(bytemuck::bytes_of(&again), bytemuck::bytes_of(&former));
        }
    }
}
