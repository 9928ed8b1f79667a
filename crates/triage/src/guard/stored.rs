//! A guarded vehicle's row as release 0.6.0 stored it.

use convoy_core::{Fix, Millis, Slice};
use serde::{Deserialize, Serialize};

use super::dark::Contact;
use super::fence::{Secured, Stay};
use super::lonely::Site;
use super::track::Trace;
use super::{Guard, alarms, tail};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstGuard {
    unheard_since: Option<Slice>,
    last: Option<(Fix, bool)>,
    deaf_ms: Millis,
    is_parked: bool,
    secured_in: Option<String>,
    stand: Option<Fix>,
    has_driven: bool,
    departure: Option<Fix>,
    frozen: Option<Fix>,
    leap: Option<[Fix; 2]>,
    alarms: alarms::Heard,
    tail: tail::Tail,
}

impl From<FirstGuard> for Guard {
    fn from(old: FirstGuard) -> Self {
        let FirstGuard { unheard_since, stand, has_driven, departure, alarms, tail, .. } = old;
        let (last, was_driving) = old.last.unzip();
        let contact = Contact {
            last: Vec::from_iter(last),
            was_driving: was_driving == Some(true),
            deaf: (old.deaf_ms > 0).then_some((old.deaf_ms, 0)),
            // Its next slice finds out, unless the gap is over.
            is_silence: last.is_some(),
        };
        let (repeats, leap) =
            (old.frozen.map(|it| (it, Some(true))), old.leap.map(|it| (it, true)));
        let trace = Trace { stand, has_driven, departure, repeats, leap, ..Trace::default() };
        let secured = Secured(old.secured_in.map(|zone| Stay { zone, place: None }));
        let mut guard =
            Self { unheard_since, contact, secured, trace, alarms, tail, ..Self::default() };
        let parked = guard.arrival().zip(last).filter(|_| old.is_parked);
        guard.site = parked.map(|(arrival, last)| Site::parked(arrival, last));
        guard
    }
}
