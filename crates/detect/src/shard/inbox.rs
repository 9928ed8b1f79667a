//! The timely fixes that wait for a merge, in the log's order, by buckets of slots.
//!
//! Appending reads nothing of the vehicle, so on a copy that does not lead some rows repeat a time. The
//! first of each time counts. Rows are of two *epochs* at most: that before the latest seal, and the open one.

use std::ops::Range;

use convoy_core::prefetch::prefetch;
use convoy_core::{Alarms, Fix, Millis, Point, Settings, Slice};

use super::allocated;
use super::fleet::Slot;
use super::tracks::BUCKET_SLOTS;

/// The fields of [`Row::head`], from the lowest bit up. No settings let a fix be 2^21 ms into the open slices,
/// or let a slice last 2^16 ms.
const PLACE: Range<u32> = 0..BUCKET_SLOTS.ilog2();
const INTO_OPEN_MS: Range<u32> = PLACE.end..PLACE.end + 21;
const AFTER_CLOSE_MS: Range<u32> = INTO_OPEN_MS.end..INTO_OPEN_MS.end + 16;
const LINK: Range<u32> = AFTER_CLOSE_MS.end..u64::BITS;
/// The link to a row that is at least so far back.
const FAR: u32 = (1 << (LINK.end - LINK.start)) - 1;
/// The most rows of one vehicle that a search goes through.
const CHAIN_MAX: usize = 128;
const HEADINGS: u32 = 36_001;

/// The time between two seals.
#[derive(Clone, Copy)]
pub struct Epoch {
    /// The earliest open slice: the first whose view holds its fixes.
    pub open: Slice,
    pub open_ms: Millis,
    /// The close of the slice before.
    pub closed_ms: Millis,
}

impl Epoch {
    pub fn after(settings: &Settings, sealed: Slice) -> Self {
        let open = sealed + 1;
        Self { open, open_ms: settings.start_of(open), closed_ms: settings.close_of(sealed) }
    }
}

/// A fix, without its speed, heading and alarms.
#[derive(Clone, Copy)]
pub struct Row {
    /// Its place in the bucket and its two times. A leader adds how many rows back its vehicle's last is.
    head: u64,
    pub point: Point,
}

impl Row {
    #[inline(always)]
    fn field(&self, bits: Range<u32>) -> u32 {
        (self.head >> bits.start) as u32 % (1 << (bits.end - bits.start))
    }

    #[inline(always)]
    pub fn place(&self) -> usize {
        self.field(PLACE) as usize
    }

    #[inline(always)]
    pub fn time_ms(&self, epoch: &Epoch) -> Millis {
        epoch.open_ms + Millis::from(self.after_open_ms())
    }

    #[inline(always)]
    pub fn after_open_ms(&self) -> u32 {
        self.field(INTO_OPEN_MS)
    }

    #[inline(always)]
    pub fn received_ms(&self, epoch: &Epoch) -> Millis {
        epoch.closed_ms + Millis::from(self.after_close_ms())
    }

    #[inline(always)]
    pub fn after_close_ms(&self) -> u16 {
        self.field(AFTER_CLOSE_MS) as u16
    }

    #[inline(always)]
    fn link(&mut self, rows_back: u32) {
        let unlinked = self.head & ((1 << LINK.start) - 1);
        self.head = unlinked | u64::from(rows_back.min(FAR)) << LINK.start;
    }
}

/// A vehicle's waiting rows are too many, or too far apart, to be searched.
pub struct TooLong;

#[derive(Clone, Default)]
pub struct Bucket {
    pub rows: Vec<Row>,
    /// The speed and heading of each row, through the last that has either.
    motions: Vec<u32>,
    /// The rows that have alarms or an accuracy, by index.
    alarms: Vec<(usize, Alarms)>,
    /// How many rows are from before the seal.
    pub sealed: usize,
    /// The first row's number. The numbers run on, and wrap, so that no link need be cleared.
    first: u32,
    /// The number of the first row since the seal.
    first_open: u32,
    /// How many rows it was given between the last two seals.
    expected: usize,
}

impl Bucket {
    /// The fix of the row at an index.
    #[inline(always)]
    pub fn fix(&self, at: usize, epoch: &Epoch) -> Fix {
        let row = &self.rows[at];
        self.complete(at, Fix::new(row.time_ms(epoch), row.point))
    }

    /// Gives the bare fix of the row at an index its speed, heading and alarms.
    #[inline(always)]
    pub fn complete(&self, at: usize, mut fix: Fix) -> Fix {
        if let Some(motion) = self.motions.get(at) {
            let decode = |code: u32| code.checked_sub(1).map(|value| value as u16);
            (fix.speed_cms, fix.heading_cdeg) =
                (decode(motion / HEADINGS), decode(motion % HEADINGS));
        }
        if let Ok(found) = self.alarms.binary_search_by_key(&at, |it| it.0) {
            fix.alarms = self.alarms[found].1;
        }
        fix
    }

    /// The places of the rows that have alarms.
    pub fn alarmed_places(&self) -> impl Iterator<Item = usize> {
        self.alarms.iter().filter(|it| !it.1.is_empty()).map(|it| self.rows[it.0].place())
    }

    /// Drops so many rows from the front.
    pub fn remove(&mut self, count: usize) {
        self.rows.drain(..count);
        self.motions.drain(..count.min(self.motions.len()));
        self.alarms.drain(..self.alarms.partition_point(|it| it.0 < count));
        self.alarms.iter_mut().for_each(|it| it.0 -= count);
        self.sealed = self.sealed.saturating_sub(count);
        self.first = self.first.wrapping_add(count as u32);
        self.rows.shrink_to(self.room());
        self.motions.shrink_to(self.rows.capacity());
        self.alarms.shrink_to_fit();
    }

    /// Links the row at an index to its vehicle's row with the number `last`, and makes that its own number.
    #[inline(always)]
    pub fn link(&mut self, at: usize, last: &mut u32) {
        let rows_back = self.rows_back(at, last);
        self.rows[at].link(rows_back);
    }

    /// The link that [`Self::link`] gives.
    #[inline(always)]
    fn rows_back(&self, at: usize, last: &mut u32) -> u32 {
        let number = self.first.wrapping_add(at as u32);
        let back = number.wrapping_sub(std::mem::replace(last, number));
        if back as usize <= at { back } else { 0 }
    }

    /// The room that it should have, for more rows than it has. A node needs most memory just after a close, when
    /// a source has few. So the room is for a quarter of a usual slice's rows at first, and then for all.
    fn room(&self) -> usize {
        let (len, usual) = (self.rows.len(), self.expected + self.expected / 7);
        let step = [usual / 4, usual].into_iter().find(|&room| room > len);
        step.unwrap_or(len + len / 8) + 32
    }

    #[cold]
    fn grow(&mut self) {
        self.rows.reserve_exact(self.room() - self.rows.len());
    }

    /// Gives the last row a fix's speed, heading and alarms.
    #[inline(always)]
    pub fn describe_last(&mut self, fix: &Fix) {
        let at = self.rows.len() - 1;
        if fix.speed_cms.is_some() | fix.heading_cdeg.is_some() {
            let encode = |value: Option<u16>| value.map_or(0, |value| u32::from(value) + 1);
            if self.motions.len() < at {
                self.motions.resize(at, 0);
            }
            self.motions.push(encode(fix.speed_cms) * HEADINGS + encode(fix.heading_cdeg));
        }
        if fix.alarms.bits() != 0 {
            self.alarms.push((at, fix.alarms));
        }
    }

    fn memory_bytes(&self) -> usize {
        allocated(&self.rows) + allocated(&self.motions) + allocated(&self.alarms)
    }
}

/// Appends fixes that were received at one time.
pub struct Appender<'a> {
    buckets: &'a mut [Bucket],
    open_ms: Millis,
    /// Their part of a row's head.
    received: u64,
}

impl Appender<'_> {
    /// [`Inbox::push`] for a fix's time and position alone. It gives the bucket.
    #[inline(always)]
    pub fn push(&mut self, slot: Slot, fix: &Fix, last: Option<&mut u32>) -> &mut Bucket {
        let bucket = &mut self.buckets[slot as usize / BUCKET_SLOTS];
        let time = ((fix.time_ms - self.open_ms) as u64) << INTO_OPEN_MS.start;
        let mut head = (u64::from(slot) % BUCKET_SLOTS as u64) | time | self.received;
        if let Some(last) = last {
            head |= u64::from(bucket.rows_back(bucket.rows.len(), last).min(FAR)) << LINK.start;
        }
        // The processor cannot follow so many streams by itself.
        prefetch(bucket.rows.as_ptr().wrapping_add(bucket.rows.len() + 16));
        if bucket.rows.len() == bucket.rows.capacity() {
            bucket.grow();
        }
        bucket.rows.push(Row { head, point: fix.point });
        bucket
    }
}

#[derive(Clone)]
pub struct Inbox {
    pub buckets: Vec<Bucket>,
    /// That of the rows from before the seal.
    pub sealed_epoch: Epoch,
}

impl Inbox {
    pub fn new(settings: &Settings, sealed: Slice) -> Self {
        Self { buckets: Vec::new(), sealed_epoch: Epoch::after(settings, sealed - 1) }
    }

    pub fn len(&self) -> usize {
        self.buckets.iter().map(|bucket| bucket.rows.len()).sum()
    }

    /// How many rows are from before the seal.
    pub fn sealed_len(&self) -> usize {
        self.buckets.iter().map(|bucket| bucket.sealed).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.buckets.iter().map(Bucket::memory_bytes).sum()
    }

    /// Any slots that go must have no rows.
    pub fn resize(&mut self, slots: usize) {
        self.buckets.resize_with(slots.div_ceil(BUCKET_SLOTS), Bucket::default);
    }

    /// Ends the `open` epoch.
    pub fn seal(&mut self, open: Epoch) {
        assert_eq!(self.sealed_len(), 0, "the rows of the epoch before are merged first");
        self.sealed_epoch = open;
        for bucket in &mut self.buckets {
            bucket.sealed = bucket.rows.len();
            let next = bucket.first.wrapping_add(bucket.rows.len() as u32);
            let given = next.wrapping_sub(std::mem::replace(&mut bucket.first_open, next));
            bucket.expected = given as usize;
            bucket.rows.shrink_to(bucket.room());
        }
    }

    /// Appends a fix that is timely in the `open` epoch. A leader gives the number of the vehicle's `last` row.
    #[inline(always)]
    pub fn push(
        &mut self,
        open: &Epoch,
        slot: Slot,
        (fix, received_ms): (&Fix, Millis),
        last: Option<&mut u32>,
    ) {
        self.appender(*open, received_ms).push(slot, fix, last).describe_last(fix);
    }

    #[inline(always)]
    pub fn appender(&mut self, open: Epoch, received_ms: Millis) -> Appender<'_> {
        let received = ((received_ms - open.closed_ms) as u64) << AFTER_CLOSE_MS.start;
        Appender { buckets: &mut self.buckets, open_ms: open.open_ms, received }
    }

    /// The epoch of a bucket's row at an index.
    #[inline(always)]
    pub fn epoch_at<'a>(&'a self, open: &'a Epoch, bucket: &Bucket, at: usize) -> &'a Epoch {
        if at < bucket.sealed { &self.sealed_epoch } else { open }
    }

    /// Starts to load a slot's row with the number `last`.
    #[inline(always)]
    pub fn prefetch(&self, slot: Slot, last: u32) {
        let bucket = &self.buckets[slot as usize / BUCKET_SLOTS];
        bucket.rows.get(last.wrapping_sub(bucket.first) as usize).inspect(|row| prefetch(*row));
    }

    /// The first position that waits for a slot and a time, by the links from its row with the number `last`.
    /// A stale link leads to another vehicle's row, or to none.
    pub fn find(
        &self,
        open: &Epoch,
        (slot, last): (Slot, u32),
        time_ms: Millis,
    ) -> Result<Option<Point>, TooLong> {
        let bucket = &self.buckets[slot as usize / BUCKET_SLOTS];
        let (mut at, mut found) = (last.wrapping_sub(bucket.first) as usize, None);
        for _ in 0..CHAIN_MAX {
            let own = bucket.rows.get(at).filter(|row| row.place() == slot as usize % BUCKET_SLOTS);
            let Some(row) = own else { return Ok(found) };
            if row.time_ms(self.epoch_at(open, bucket, at)) == time_ms {
                found = Some(row.point);
            }
            match row.field(LINK) {
                back if back == 0 || back as usize > at => return Ok(found),
                FAR => return Err(TooLong),
                back => at -= back as usize,
            }
        }
        Err(TooLong)
    }
}
