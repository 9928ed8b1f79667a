//! How a row with alarms was sent, which tells a copy of a press from a new press with the same bytes.

use xxhash_rust::xxh3::xxh3_64;

/// One sending of a row, which its retries share. The same ID proves a copy. Another proves nothing,
/// since a tracker's own resend is a new message to its broker.
///
/// IDs are compared only among one vehicle's alarms at one place and time, so a few bits are enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeliveryId(u32);

impl DeliveryId {
    pub(crate) const BITS: u32 = 21;
    /// They count from 1, since 0 is stored for none.
    const COUNT: u64 = (1 << Self::BITS) - 1;

    /// That of a source's row with this number. Two million numbers in a row give no ID twice.
    pub fn new(source: &[u8], number: u64) -> Self {
        Self(1 + ((xxh3_64(source) % Self::COUNT + number % Self::COUNT) % Self::COUNT) as u32)
    }

    pub fn from_number(number: u32) -> Option<Self> {
        (1..=Self::COUNT).contains(&number.into()).then_some(Self(number))
    }

    pub fn number(self) -> u32 {
        self.0
    }
}
