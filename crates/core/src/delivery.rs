//! How a row with alarms was sent, which tells a copy of a press from a new press with the same bytes.

use xxhash_rust::xxh3::xxh3_64;

use crate::Millis;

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

/// The time that a bridge gives a press which has none: the second of its receipt, and as the
/// milliseconds, how many came before it in its *burst*.
///
/// It is a second name for the press, beside its [`DeliveryId`]. Bridges that get the press at about the
/// same time agree on it, whatever each has seen before the burst.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayTime(pub Millis);

impl RelayTime {
    /// By how many seconds two bridges' receipts of one press may differ.
    const SLACK_S: Millis = 2;
    /// A vehicle's presses are one burst until it pauses for so long. That exceeds the slack, so one
    /// bridge never gives two presses times that are [alike](Self::alike).
    pub const BURST_GAP_MS: Millis = 1_000 * (Self::SLACK_S + 2);
    /// Further from its arrival, the row has waited, or the bridge's clock is wrong.
    pub const FRESH_MS: Millis = 1_000 * (Self::SLACK_S + 2);

    pub fn new(received_ms: Millis, earlier_presses: u32) -> Option<Self> {
        let second_ms = received_ms - received_ms.rem_euclid(1_000);
        (earlier_presses < 1_000).then_some(Self(second_ms + Millis::from(earlier_presses)))
    }

    /// The times that other bridges may give the same press.
    pub fn alike(self) -> impl Iterator<Item = Millis> {
        (-Self::SLACK_S..=Self::SLACK_S).map(move |seconds| self.0 + 1_000 * seconds)
    }
}
