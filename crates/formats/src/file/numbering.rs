//! Gives a file's alarms their delivery IDs, so that the file can be sent again and raise none of them again.
//!
//! An ID rests on all the rows up to its own. So it stays when the file grows, and differs in a file that
//! only begins alike.

use convoy_core::{Fix, vehicle_hash};

use crate::row::Rows;

/// A hash of the file's fingerprint, and of its rows so far.
pub(super) struct Numbering(pub u64);

impl Numbering {
    fn add(&mut self, vehicle: &[u8], fix: &Fix) {
        let place = i64::from(fix.point.lat_e7) << 32 ^ i64::from(fix.point.lon_e7);
        let words = [self.0, vehicle_hash(vehicle), fix.time_ms as u64, place as u64];
        self.0 = vehicle_hash(words.map(u64::to_le_bytes).as_flattened());
    }

    /// Takes the next run of rows. How the file is cut into runs changes no ID.
    pub fn stamp(&mut self, rows: &mut Rows) {
        let mut of_good_rows = Vec::new();
        let (mut good, mut refused) = (rows.batch.fixes.iter(), rows.refused.iter_mut().peekable());
        for index in 0.. {
            if let Some(row) = refused.next_if(|it| it.index == index) {
                let Some(Ok(fix)) = &mut row.unplaced else { continue };
                self.add(row.vehicle.as_ref().map_or(b"", |it| it.as_bytes()), fix);
                fix.alarms = fix.alarms_sent_by(b"file", self.0);
                continue;
            }
            let Some((vehicle, fix)) = good.next() else { break };
            self.add(vehicle, &fix);
            if !fix.alarms.is_empty() {
                of_good_rows.push(fix.alarms_sent_by(b"file", self.0));
            }
        }
        drop(good);
        let mut stamped = of_good_rows.into_iter();
        rows.batch.fixes.change_alarms(|_, _, _| stamped.next().expect("each was stamped"));
    }
}
