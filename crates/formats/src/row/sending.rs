//! How a row's alarms were sent, as text: `sos|@17` has the delivery ID 17, and `sos|@17|@old` is old too.

use convoy_core::{Alarms, DeliveryId};

const OLD: &[u8] = b"|@old";
const ID: &[u8] = b"|@";

pub(crate) fn write_sending(alarms: Alarms, out: &mut Vec<u8>) {
    if let Some(id) = alarms.delivery() {
        out.extend_from_slice(ID);
        out.extend_from_slice(itoa::Buffer::new().format(id.number()).as_bytes());
    }
    if alarms.is_old() {
        out.extend_from_slice(OLD);
    }
}

/// Reads a field, whose names `read_names` understands.
pub(super) fn read_sending(text: &[u8], read_names: impl FnOnce(&[u8]) -> Alarms) -> Alarms {
    let (text, is_old) = text.strip_suffix(OLD).map_or((text, false), |rest| (rest, true));
    let split = memchr::memmem::rfind(text, ID).and_then(|at| {
        let number = str::from_utf8(&text[at + ID.len()..]).ok()?.parse().ok()?;
        Some((&text[..at], DeliveryId::from_number(number)?))
    });
    let alarms = match split {
        Some((names, id)) => read_names(names).delivered_as(id),
        None => read_names(text),
    };
    if is_old { alarms.marked_old() } else { alarms }
}
