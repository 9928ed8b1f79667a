//! A shard's lists of the archive files that history has not taken over, and the late fixes that are
//! not in one yet. The shard itself keeps the timely ones. The two kinds have separate files.
//!
//! Every copy cuts its files at the same log entries, so they are the same files, and a damaged
//! one can be fetched from a peer.

use std::collections::VecDeque;
use std::io;
use std::mem::take;
use std::ops::Range;

use bytes::Bytes;
use convoy_core::{Alarms, Fix, Millis, Vehicle};
use convoy_detect::{Edition, Shard};
use convoy_formats::archive::{PackedEncoder, recode};
use convoy_history::{Kind, Span, cover, overlaps};
use serde::{Deserialize, Serialize};

use super::late::{Entry, LateHeader, Unfiled};
use crate::codec::{decode_stored, encode};

/// The version of a shard's checkpoint, which begins with its archive. It also stands for the form of
/// the log's entries.
const VERSION: u8 = 4;
/// That of releases up to 0.6.1 has the same archive, and no sleepers among its parts.
const VERSION_WITHOUT_SLEEPERS: u8 = 3;
const LATE_PREFIX: &str = "late-";

/// Files of one kind, numbered in order.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FileList {
    /// The number of the first file in `spans`.
    first: u64,
    spans: VecDeque<Span>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Archive {
    timely: FileList,
    pub bounds: Bounds,
    late: FileList,
    #[serde(skip)]
    open_span: Option<Span>,
    #[serde(skip)]
    open_late: Unfiled,
    /// What the last checkpoint since the start was told to keep.
    #[serde(skip)]
    keep_from_ms: Option<Millis>,
    /// The rows with an SOS in each file of the last cut. An SOS must not wait until that is written.
    #[serde(skip)]
    sos_of_last_cut: Vec<(String, Vec<AlarmRow>)>,
}

/// A fix with its vehicle and its `received` time.
type AlarmRow = (Vehicle, Fix, Millis);

fn sos_among<'a>(rows: impl Iterator<Item = (&'a [u8], Fix, Millis)>) -> Vec<AlarmRow> {
    let pressed = rows.filter(|(_, fix, _)| fix.alarms.contains(Alarms::SOS));
    pressed.map(|(id, fix, at_ms)| (Vehicle::from_utf8_lossy(id), fix, at_ms)).collect()
}

/// What readers rely on.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bounds {
    /// The latest that any checkpoint was told to keep. Fixes from before it may be gone.
    expired_ms: Option<Millis>,
    /// The latest stamp in the log. No later fix is dated before it.
    pub stamp_ms: Millis,
}

fn file_name(kind: Kind, number: u64) -> String {
    format!("{}{number:08}", if kind == Kind::Late { LATE_PREFIX } else { "fixes-" })
}

/// What a shard's file holds, whether it has been merged or not.
pub fn kind_of(file_name: &str) -> Kind {
    match file_name.strip_prefix(LATE_PREFIX) {
        Some(rest) if rest.starts_with("repeats-") => Kind::Repeats,
        Some(_) => Kind::Late,
        None => Kind::Fixes,
    }
}

/// A packed file of fixes that were received in a span.
pub(super) fn encode_timely(fixes: convoy_detect::Unfiled, (first_ms, _): Span) -> Vec<u8> {
    let mut encoder = PackedEncoder::new(first_ms, fixes.count());
    fixes.each_run(|vehicle, rows| encoder.push(vehicle, rows));
    encoder.finish()
}

impl FileList {
    fn next_number(&self) -> u64 {
        self.first + self.spans.len() as u64
    }

    /// Lists the next file, and names it.
    fn add(&mut self, kind: Kind, span: Span) -> String {
        self.spans.push_back(span);
        file_name(kind, self.next_number() - 1)
    }

    fn drop_first(&mut self) {
        self.first += u64::from(self.spans.pop_front().is_some());
    }
}

impl Archive {
    pub fn save(&self) -> Bytes {
        encode(&(VERSION, self)).into()
    }

    pub fn load(saved: &[u8]) -> io::Result<Self> {
        match crate::legacy::archive(saved) {
            Some((timely, bounds)) => Ok(Self { timely, bounds, ..Self::default() }),
            None => decode_stored(VERSION_WITHOUT_SLEEPERS, saved)
                .or_else(|_| decode_stored(VERSION, saved)),
        }
    }

    /// Notes that the shard has stored a timely fix.
    #[inline]
    pub fn note_saved(&mut self, received_ms: Millis) {
        let (first_ms, last_ms) = self.open_span.unwrap_or((received_ms, received_ms));
        self.open_span = Some((first_ms.min(received_ms), last_ms.max(received_ms)));
    }

    pub fn push_late(&mut self, header: LateHeader, entry: Entry) {
        self.bounds.stamp_ms = self.bounds.stamp_ms.max(header.received_ms);
        self.open_late.push(entry, header.wants_room);
    }

    /// The names and the spans of the files of a kind, oldest first.
    pub fn files(&self, kind: Kind) -> impl Iterator<Item = (String, Span)> {
        let list = if kind == Kind::Late { &self.late } else { &self.timely };
        (list.first..).zip(&list.spans).map(move |(number, span)| (file_name(kind, number), *span))
    }

    fn list_mut(&mut self, kind: Kind) -> &mut FileList {
        if kind == Kind::Late { &mut self.late } else { &mut self.timely }
    }

    /// Strikes off those of these files that have not expired meanwhile. They are the oldest of
    /// their kinds, in order.
    pub fn release(&mut self, names: &[String]) {
        for name in names {
            let list = self.list_mut(kind_of(name));
            if *name == file_name(kind_of(name), list.first) {
                list.drop_first();
            }
        }
    }

    /// The first and the last `received` of all its fixes.
    pub fn span(&self) -> Option<Span> {
        cover(self.spans().chain(self.late.spans.iter().copied()).chain(self.open_late.span()))
    }

    /// The same of each file of timely fixes, and of those that are in none.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.timely.spans.iter().copied().chain(self.open_span)
    }

    pub fn keep_from_ms(&self) -> Millis {
        self.keep_from_ms.unwrap_or(Millis::MIN)
    }

    pub fn expired_ms(&self) -> Millis {
        self.bounds.expired_ms.unwrap_or(Millis::MIN)
    }

    pub fn span_of(&self, name: &str) -> Option<Span> {
        self.files(kind_of(name)).find(|(listed, _)| listed == name).map(|(_, span)| span)
    }

    /// Whether some timely fix that is in no file may have been received in the window.
    pub fn has_unfiled_in(&self, window: &Range<Millis>) -> bool {
        self.open_span.is_some_and(|span| overlaps(span, window))
    }

    pub fn unfiled_span(&self, kind: Kind) -> Option<Span> {
        if kind == Kind::Late { self.open_late.span() } else { self.open_span }
    }

    /// The late fixes that are in no file.
    pub fn late(&self) -> &Unfiled {
        &self.open_late
    }

    /// The rows of a file that have an SOS, if it is of the last cut.
    pub fn sos_in(&self, name: &str) -> Option<&[AlarmRow]> {
        self.sos_of_last_cut.iter().find(|(cut, _)| cut == name).map(|(_, rows)| &rows[..])
    }

    /// Lists the unfiled fixes as the next files, and returns the work of making those.
    pub fn cut(
        &mut self,
        shard: &mut Shard,
    ) -> impl FnOnce() -> Vec<(String, Vec<u8>)> + Send + use<> {
        let span = self.open_span.take();
        let timely =
            span.map(|span| (self.timely.add(Kind::Fixes, span), shard.take_unfiled(), span));
        // A copy that replays a cut from before the upgrade must make the very file that its peers have.
        let is_coded = shard.edition() < Edition::Fifth;
        let late = take(&mut self.open_late);
        let late = late.span().map(|span| (self.late.add(Kind::Late, span), late));
        let of_timely = timely.iter().map(|(name, it, _)| (name.clone(), sos_among(it.alarms())));
        let ever = Millis::MIN..Millis::MAX;
        let of_late = late.iter().map(|(name, it)| (name.clone(), sos_among(it.alarms_in(&ever))));
        self.sos_of_last_cut = of_timely.chain(of_late).collect();
        move || {
            let timely = timely.map(|(name, fixes, span)| {
                let file = encode_timely(fixes, span);
                (name, if is_coded { recode(&file).expect("it was just made") } else { file })
            });
            let late = late.map(|(name, fixes)| (name, fixes.encode(&ever, |_| true)));
            timely.into_iter().chain(late).collect()
        }
    }

    /// Strikes off the files whose fixes were all received before an instant, and names them.
    pub fn expire(&mut self, before_ms: Millis) -> Vec<String> {
        self.keep_from_ms = Some(before_ms);
        self.bounds.expired_ms = self.bounds.expired_ms.max(Some(before_ms));
        let expired = |kind| self.files(kind).take_while(|(_, (_, last_ms))| *last_ms < before_ms);
        let names = [Kind::Fixes, Kind::Late].into_iter().flat_map(expired).map(|(name, _)| name);
        let names = Vec::from_iter(names);
        self.release(&names);
        names
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::{FixBatch, Point, Settings};
    use convoy_detect::PackedFixes;
    use convoy_formats::archive;

    use super::*;
    use crate::base::account::Account;

    #[test]
    fn a_checkpoint_has_the_bounds_and_both_kinds_of_file() {
        let mut archive = Archive::default();
        for received_ms in [5, 9] {
            archive.note_saved(received_ms);
            let header = LateHeader { received_ms, erased_before_ms: None, wants_room: false };
            archive.push_late(header, Entry::new(received_ms, &[], &Account::new(0, 1)).0);
            assert_eq!(archive.cut(&mut Shard::new(Default::default(), 0, 1, 0))().len(), 2);
        }
        assert_eq!(archive.expire(7), ["fixes-00000000", "late-00000000"]);
        let loaded = Archive::load(&archive.save()).unwrap();
        assert_eq!(loaded.expired_ms(), 7);
        assert_eq!(Vec::from_iter(loaded.files(Kind::Late)), [("late-00000001".into(), (9, 9))]);
    }

    #[test]
    fn an_sos_can_be_read_from_a_cut_before_its_files_are_made() {
        let settings = Settings::default();
        let received_ms = settings.close_of(99);
        let calm = Fix::new(received_ms, Point::from_degrees(50.0, 8.0));
        let (sos, mut batch) = (Fix { alarms: Alarms::SOS, ..calm }, FixBatch::default());
        batch.push(b"calm", &calm).unwrap();
        batch.push(b"pressed", &sos).unwrap();
        let rows = Bytes::copy_from_slice(batch.as_bytes());
        let (mut archive, mut shard) = (Archive::default(), Shard::new(settings, 0, 1, 100));
        shard.take_packed(&PackedFixes::named(rows.clone(), received_ms));
        archive.note_saved(received_ms);
        let header = LateHeader { received_ms, erased_before_ms: None, wants_room: false };
        archive.push_late(header, Entry::new(received_ms, &rows, &Account::new(0, 1)).0);
        let _unmade = archive.cut(&mut shard);
        for name in ["fixes-00000000", "late-00000000"] {
            assert_eq!(archive.sos_in(name).unwrap(), [("pressed".into(), sos, received_ms)]);
        }
        let _next = archive.cut(&mut shard);
        assert_eq!(archive.sos_in("fixes-00000000"), None);
    }

    #[test]
    fn a_cut_that_was_logged_before_the_upgrade_gives_the_file_of_that_release() {
        let settings = Settings::default();
        let received_ms = settings.close_of(99);
        let fix = Fix::new(received_ms, Point::from_degrees(50.0, 8.0));
        let file_at = |edition| {
            let (mut archive, mut shard) = (Archive::default(), Shard::new(settings, 0, 1, 100));
            let mut batch = FixBatch::default();
            batch.push(b"truck", &fix).unwrap();
            shard.take_packed(&PackedFixes::named(batch.as_bytes().to_vec().into(), received_ms));
            shard.merge();
            shard
                .take_merged_span()
                .into_iter()
                .flatten()
                .for_each(|at_ms| archive.note_saved(at_ms));
            shard.set_edition(edition);
            archive.cut(&mut shard)().remove(0).1
        };
        let coded = archive::encode([(&b"truck"[..], &[(fix, received_ms)][..])].into_iter());
        assert_eq!(file_at(Edition::Fourth), coded);
        assert_ne!(file_at(Edition::Fifth), coded);
        assert_eq!(recode(&file_at(Edition::Fifth)).unwrap(), coded);
    }
}
