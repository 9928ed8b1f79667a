//! How a row's alarms were sent, as text: `sos|@17` has the delivery ID 17, and `sos|@17|@old` is old too.

use convoy_core::{Alarms, Dating, DeliveryId};

const DATINGS: [(Dating, &[u8]); 3] =
    [(Dating::Backlog, b"|@old"), (Dating::Arrival, b"|@undated"), (Dating::Bridge, b"|@relayed")];
const ID: &[u8] = b"|@";

pub(crate) fn write_sending(alarms: Alarms, out: &mut Vec<u8>) {
    if let Some(id) = alarms.delivery() {
        out.extend_from_slice(ID);
        out.extend_from_slice(itoa::Buffer::new().format(id.number()).as_bytes());
    }
    if let Some((_, mark)) = DATINGS.iter().find(|it| it.0 == alarms.dating()) {
        out.extend_from_slice(mark);
    }
}

/// Reads a field, whose names `read_names` understands.
pub(super) fn read_sending(text: &[u8], read_names: impl FnOnce(&[u8]) -> Alarms) -> Alarms {
    let marked =
        DATINGS.iter().find_map(|(dating, mark)| Some((text.strip_suffix(*mark)?, *dating)));
    let (text, dating) = marked.unwrap_or((text, Dating::Tracker));
    let split = memchr::memmem::rfind(text, ID).and_then(|at| {
        let number = str::from_utf8(&text[at + ID.len()..]).ok()?.parse().ok()?;
        Some((&text[..at], DeliveryId::from_number(number)?))
    });
    let alarms = match split {
        Some((names, id)) => read_names(names).delivered_as(id),
        None => read_names(text),
    };
    alarms.dated_by(dating)
}
