//! What a tracker reports beside a position, such as a pressed panic button.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::DeliveryId;

/// Traccar's names, which most trackers' protocols are mapped to. A name's place is its bit in stored
/// data, and the bits above them are taken.
const NAMES: [&str; 41] = [
    "other",
    "sos",
    "general",
    "vibration",
    "movement",
    "lowspeed",
    "overspeed",
    "fallDown",
    "lowPower",
    "lowBattery",
    "fault",
    "powerOff",
    "powerOn",
    "door",
    "lock",
    "unlock",
    "geofence",
    "geofenceEnter",
    "geofenceExit",
    "gpsAntennaCut",
    "accident",
    "tow",
    "idle",
    "highRpm",
    "hardAcceleration",
    "hardBraking",
    "hardCornering",
    "laneChange",
    "fatigueDriving",
    "powerCut",
    "powerRestored",
    "jamming",
    "temperature",
    "parking",
    "bonnet",
    "footBrake",
    "fuelLeak",
    "tampering",
    "removing",
    "shock",
    "oilLeak",
];
/// What files and trackers write where there is no alarm, besides nothing and zero.
const NO_ALARM: [&str; 6] = ["false", "no", "none", "null", "nan", "na"];

/// A set of alarms, usually empty. As text, it is their names with `|` between.
///
/// Those of a row also say how it was sent: its [`DeliveryId`], and its [`Dating`].
/// These lie in the bits above the names, so they cost a fix without alarms nothing, in memory or in
/// any format. They are no part of the set, and no comparison sees them. A row without alarms may have
/// a [poor accuracy](crate::Fix::accuracy_m) there, for the same reason.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Alarms(u64);

/// What is known of the time on a row with alarms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dating {
    /// It is the tracker's, whose clock may stand still.
    Tracker,
    /// It is the tracker's, and the row comes from a backlog. So that clock has run on.
    Backlog,
    /// The row had none, and got its arrival. That says nothing about whether it is a copy.
    Arrival,
    /// The row had none, and a bridge of cluster version 5 made one up. It counts as [`Self::Arrival`].
    Bridge,
}

const NAME_BITS: u64 = (1 << Alarms::BITS) - 1;
const DATING_BITS: u64 = 0b11 << Alarms::BITS;
const DELIVERY_SHIFT: u32 = Alarms::BITS + 2;
const ACCURACY_SHIFT: u32 = Alarms::BITS + 1;
const ACCURACY_BITS: u64 = (u16::MAX as u64) << ACCURACY_SHIFT;
const _: () = assert!(DELIVERY_SHIFT + DeliveryId::BITS == u64::BITS);

impl PartialEq for Alarms {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.bare().0 == other.bare().0
    }
}

impl Eq for Alarms {}

impl Ord for Alarms {
    fn cmp(&self, other: &Self) -> Ordering {
        self.bare().0.cmp(&other.bare().0)
    }
}

impl PartialOrd for Alarms {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Alarms {
    pub const NONE: Self = Self(0);
    /// Any alarm whose name is not known.
    pub const OTHER: Self = Self(1);
    pub const SOS: Self = Self(2);
    /// Those that may be a button: `other`, `sos` and `general`. The rest are states, which trackers
    /// repeat for as long as they last.
    pub const PRESSED: Self = Self(0b111);
    /// How many bits the names take.
    pub const BITS: u32 = NAMES.len() as u32;

    /// Reads names with `,`, `;` or `|` between. Only their letters and digits count, in either case.
    pub fn parse(text: &[u8]) -> Self {
        fn letters(name: &[u8]) -> impl Iterator<Item = u8> {
            let counts = |byte: &&u8| byte.is_ascii_alphanumeric() || !byte.is_ascii();
            name.iter().filter(counts).map(u8::to_ascii_lowercase)
        }
        let one = |word: &[u8]| {
            let is_it = |name: &&str| letters(name.as_bytes()).eq(letters(word));
            match letters(word).all(|it| it == b'0') || NO_ALARM.iter().any(is_it) {
                true => Self::NONE,
                false => NAMES.iter().position(is_it).map_or(Self::OTHER, |bit| Self(1 << bit)),
            }
        };
        Self::items(text).map(one).fold(Self::NONE, Self::union)
    }

    /// The items of a list of alarms.
    pub fn items(text: &[u8]) -> impl Iterator<Item = &[u8]> {
        text.split(|byte| b",;|".contains(byte))
    }

    /// The same for a text that may be something else, so that only known names count.
    pub fn named_in(text: &[u8]) -> Self {
        Self(Self::parse(text).0 & !Self::OTHER.0)
    }

    #[inline]
    pub fn from_bits(bits: u64) -> Option<Self> {
        (bits & NAME_BITS != 0 || bits & !ACCURACY_BITS == 0).then_some(Self(bits))
    }

    /// Without what tells how their row was sent.
    #[inline]
    pub fn bare(self) -> Self {
        Self(self.0 & NAME_BITS)
    }

    pub fn delivery(self) -> Option<DeliveryId> {
        DeliveryId::from_number((self.0 >> DELIVERY_SHIFT) as u32).filter(|_| !self.is_empty())
    }

    /// No alarms, on a row with this accuracy.
    #[inline]
    pub(crate) fn of_accuracy(accuracy_m: u16) -> Self {
        Self(u64::from(accuracy_m) << ACCURACY_SHIFT)
    }

    #[inline]
    pub(crate) fn accuracy_m(self) -> Option<u16> {
        (self.is_empty() && self.0 != 0).then_some((self.0 >> ACCURACY_SHIFT) as u16)
    }

    /// Gives them an ID, unless they have one: whoever is nearer to the tracker sees more of its copies.
    pub fn delivered_as(self, id: DeliveryId) -> Self {
        match self.is_empty() || self.delivery().is_some() {
            true => self,
            false => Self(self.0 | u64::from(id.number()) << DELIVERY_SHIFT),
        }
    }

    pub fn dating(self) -> Dating {
        let all = [Dating::Tracker, Dating::Backlog, Dating::Arrival, Dating::Bridge];
        // Without alarms, those bits may hold an accuracy.
        let bits = if self.is_empty() { 0 } else { self.0 & DATING_BITS };
        all[(bits >> Self::BITS) as usize]
    }

    pub fn dated_by(self, dating: Dating) -> Self {
        match self.is_empty() {
            true => self,
            false => Self(self.0 & !DATING_BITS | (dating as u64) << Self::BITS),
        }
    }

    /// Whether their row is known to come from a backlog, and not from a clock that stands still.
    pub fn is_old(self) -> bool {
        self.dating() == Dating::Backlog
    }

    /// Only a tracker's own time can be old.
    pub fn marked_old(self) -> Self {
        if self.dating() == Dating::Tracker { self.dated_by(Dating::Backlog) } else { self }
    }

    #[inline]
    pub fn bits(self) -> u64 {
        self.0
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 & NAME_BITS == 0
    }

    /// Whether any of them [may be a button](Self::PRESSED).
    pub fn has_press(self) -> bool {
        self.0 & Self::PRESSED.0 != 0
    }

    pub fn contains(self, other: Self) -> bool {
        self.union(other) == self
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0).bare()
    }

    /// The union, which still tells how these were sent.
    pub fn with(self, further: Self) -> Self {
        match (self.is_empty(), further.is_empty()) {
            (true, false) => further.bare(),
            _ => Self(self.0 | further.bare().0),
        }
    }

    /// Each by itself, and [bare](Self::bare).
    pub fn each(self) -> impl Iterator<Item = Self> {
        (0..Self::BITS).map(|bit| Self(1 << bit)).filter(move |it| self.contains(*it))
    }

    pub fn names(self) -> impl Iterator<Item = &'static str> {
        (0..).zip(NAMES).filter(move |(bit, _)| self.0 >> bit & 1 == 1).map(|(_, name)| name)
    }
}

impl fmt::Display for Alarms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.names()).join("|"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alarms_are_read_however_they_are_spelled_and_none_is_dropped() {
        let read = |text: &str| Alarms::parse(text.as_bytes()).to_string();
        assert_eq!(read("power_cut, SOS"), "sos|powerCut");
        assert_eq!(["panic", "1", "тревога"].map(read), ["other"; 3]);
        assert_eq!(["", " ", "0.0", "None", "N/A", "-"].map(read), [""; 6]);
        let all = Alarms::from_bits((1 << Alarms::BITS) - 1).unwrap();
        assert_eq!(Alarms::parse(all.to_string().as_bytes()), all);
    }

    #[test]
    fn how_alarms_were_sent_is_stored_with_them_and_is_no_part_of_the_set() {
        let [first, second] = [0, 1].map(|number| DeliveryId::new(b"source", number));
        let sent = Alarms::SOS.delivered_as(first).marked_old().delivered_as(second);
        let stored = Alarms::from_bits(sent.bits()).unwrap();
        assert_eq!((stored.delivery(), stored.is_old()), (Some(first), true));
        assert!(stored == Alarms::SOS && Alarms::SOS.contains(stored));
        assert_eq!((stored.to_string().as_str(), stored.each().count()), ("sos", 1));
        assert!(Alarms::NONE.delivered_as(first).marked_old().is_empty());
        for dating in [Dating::Arrival, Dating::Bridge] {
            let undated = sent.dated_by(dating).marked_old();
            assert_eq!((undated.delivery(), undated.dating()), (Some(first), dating));
        }
        assert_eq!(Alarms::from_bits(sent.bits() ^ Alarms::SOS.bits()), None);
    }
}
