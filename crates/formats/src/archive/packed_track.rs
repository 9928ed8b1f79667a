//! One vehicle's fixes as a run of bits that needs no other track, so tracks can be packed in one order
//! and filed in another.
//!
//! Each quantity has the width that its values in this track need. Arithmetic wraps, so any values come
//! back exactly. In order, and filled up to a whole byte:
//!
//! | part | has |
//! |---|---|
//! | the [`Head`] | a byte with what the track has and its number of fixes |
//! | three numbers, each after its width | the first fix's time from the file's base, the least step in time, and the least delay |
//! | four widths, and the first fix | its position in full, and its delay above the least |
//! | each other fix | its step in time and its delay, above the least ones, and its steps in lat and lon |
//! | each fix, if any has details | its speed, heading and alarms, which include an accuracy |

use convoy_core::{Alarms, Fix, Millis, Point};

use super::bits::{BitReader, BitWriter, STEP_BITS, fold, unfold, width_of};

/// A fix and its `received` time.
type Row = (Fix, Millis);

/// A width is 0 to 64.
const WIDTH_BITS: u32 = 7;
/// With the room that a [`BitWriter`] needs.
const HEAD_BYTES_MAX: usize = 64;
const ROW_BYTES_MAX: usize = 40;
/// A count of this or more follows the first byte in full.
const LONG_COUNT: usize = 63;

/// What the first byte says, and the count if it follows.
#[derive(Clone, Copy)]
pub struct Head {
    pub count: usize,
    has_details: bool,
    pub has_alarms: bool,
}

impl Head {
    #[inline(always)]
    fn put(self, writer: &mut BitWriter) {
        let flags = u64::from(self.has_details) | u64::from(self.has_alarms) << 1;
        writer.put(flags | (self.count.min(LONG_COUNT) as u64) << 2, 8);
        if self.count >= LONG_COUNT {
            writer.put(u32::try_from(self.count).expect("a file is smaller").into(), 32);
        }
    }

    #[inline(always)]
    fn take(reader: &mut BitReader) -> Self {
        let byte = reader.take(8);
        let count = match (byte >> 2) as usize {
            LONG_COUNT => reader.take(32) as usize,
            count => count,
        };
        Self { count, has_details: byte & 1 != 0, has_alarms: byte & 2 != 0 }
    }

    #[inline]
    pub fn of(track: &[u8]) -> Self {
        Self::take(&mut BitReader::new(track))
    }
}

#[inline(always)]
fn delay_of((fix, received_ms): &Row) -> Millis {
    received_ms.wrapping_sub(fix.time_ms)
}

#[inline(always)]
fn step_ms_between((from, _): &Row, (to, _): &Row) -> Millis {
    to.time_ms.wrapping_sub(from.time_ms)
}

/// The steps in lat and lon, folded.
#[inline(always)]
fn move_between((from, _): &Row, (to, _): &Row) -> [u64; 2] {
    let north = to.point.lat_e7.wrapping_sub(from.point.lat_e7);
    let east = to.point.lon_e7.wrapping_sub(from.point.lon_e7);
    [fold(north.into()), fold(east.into())]
}

/// The least and the greatest of some spans of time. A steady tracker's differ in few bits.
#[derive(Clone, Copy)]
struct Bounds {
    least_ms: Millis,
    greatest_ms: Millis,
}

impl Bounds {
    #[inline(always)]
    fn at(ms: Millis) -> Self {
        Self { least_ms: ms, greatest_ms: ms }
    }

    #[inline(always)]
    fn take_in(&mut self, ms: Millis) {
        (self.least_ms, self.greatest_ms) = (self.least_ms.min(ms), self.greatest_ms.max(ms));
    }

    #[inline(always)]
    fn excess(self, ms: Millis) -> u64 {
        ms.wrapping_sub(self.least_ms) as u64
    }
}

/// Speed and heading, each one more than its value or 0 for none; the alarms' names, and the bits above them.
#[inline(always)]
fn details_of(fix: &Fix) -> [[u64; 2]; 2] {
    let code = |value: Option<u16>| value.map_or(0, |value| u64::from(value) + 1);
    let alarms = [fix.alarms.bare().bits(), fix.alarms.bits() >> Alarms::BITS];
    [[code(fix.speed_cms), code(fix.heading_cdeg)], alarms]
}

#[inline(always)]
fn has_details(fix: &Fix) -> bool {
    fix.speed_cms.is_some() | fix.heading_cdeg.is_some() | (fix.alarms.bits() != 0)
}

#[inline(always)]
fn union([[a, b], [c, d]]: [[u64; 2]; 2], [[e, f], [g, h]]: [[u64; 2]; 2]) -> [[u64; 2]; 2] {
    [[a | e, b | f], [c | g, d | h]]
}

/// Writes the widths that numbers with these bits need, and returns them.
#[inline(always)]
fn put_widths([[a, b], [c, d]]: [[u64; 2]; 2], writer: &mut BitWriter) -> [[u32; 2]; 2] {
    let [a, b, c, d] = [width_of(a), width_of(b), width_of(c), width_of(d)];
    let all = a | b << WIDTH_BITS | c << (2 * WIDTH_BITS) | d << (3 * WIDTH_BITS);
    writer.put(all.into(), 4 * WIDTH_BITS);
    [[a, b], [c, d]]
}

#[inline(always)]
fn take_width(reader: &mut BitReader) -> Option<u32> {
    Some(reader.take(WIDTH_BITS) as u32).filter(|width| *width <= u64::BITS)
}

#[inline(always)]
fn take_widths(reader: &mut BitReader) -> Option<[[u32; 2]; 2]> {
    Some([[take_width(reader)?, take_width(reader)?], [take_width(reader)?, take_width(reader)?]])
}

/// Writes a number after its width.
#[inline(always)]
fn put_number(value: i64, writer: &mut BitWriter) {
    let (folded, width) = (fold(value), width_of(fold(value)));
    writer.put_pair([width.into(), folded], [WIDTH_BITS, width]);
}

#[inline(always)]
fn take_number(reader: &mut BitReader) -> Option<i64> {
    let width = take_width(reader)?;
    Some(unfold(reader.take_pair([0, width])[1]))
}

/// The bytes that [`pack`] needs for so many rows.
#[inline]
pub fn room_for(rows: usize) -> usize {
    HEAD_BYTES_MAX + rows * ROW_BYTES_MAX
}

/// Packs some rows into the start of `room`, and gives their length. It is `None` if there are none, or if they
/// are not in time order. With `may_tie`, two may have the same time.
#[inline]
pub fn pack(rows: &[Row], base_ms: Millis, may_tie: bool, room: &mut [u8]) -> Option<usize> {
    let first = rows.first()?;
    let mut steps = Bounds::at(rows.get(1).map_or(1, |second| step_ms_between(first, second)));
    let (mut delays, mut moves) = (Bounds::at(delay_of(first)), [0; 2]);
    let mut any_details = has_details(&first.0);
    for pair in rows.windows(2) {
        steps.take_in(step_ms_between(&pair[0], &pair[1]));
        delays.take_in(delay_of(&pair[1]));
        let [north, east] = move_between(&pair[0], &pair[1]);
        moves = [moves[0] | north, moves[1] | east];
        any_details |= has_details(&pair[1].0);
    }
    if steps.least_ms <= 0 && !may_tie {
        return None;
    }
    let details =
        any_details.then(|| rows.iter().map(|row| details_of(&row.0)).fold([[0; 2]; 2], union));
    let has_alarms = details.is_some_and(|[_, [names, _]]| names != 0);

    let mut writer = BitWriter::new(room);
    Head { count: rows.len(), has_details: any_details, has_alarms }.put(&mut writer);
    put_number(first.0.time_ms.wrapping_sub(base_ms), &mut writer);
    put_number(steps.least_ms, &mut writer);
    put_number(delays.least_ms, &mut writer);
    // A step takes at least a bit, which bounds what a damaged count can make a reader allocate.
    let times = [steps.excess(steps.greatest_ms) | 1, delays.excess(delays.greatest_ms)];
    let [time_widths, move_widths] = put_widths([times, moves], &mut writer);
    writer.put((first.0.point.lat_e7 as u32).into(), 32);
    writer.put((first.0.point.lon_e7 as u32).into(), 32);
    writer.put_pair([0, delays.excess(delay_of(first))], [0, time_widths[1]]);
    let values_of = |pair: &[Row]| {
        let step_ms = step_ms_between(&pair[0], &pair[1]);
        let times = [steps.excess(step_ms), delays.excess(delay_of(&pair[1]))];
        [times, move_between(&pair[0], &pair[1])]
    };
    let north_at = time_widths[0] + time_widths[1];
    let (east_at, row_bits) =
        (north_at + move_widths[0], north_at + move_widths[0] + move_widths[1]);
    if row_bits <= STEP_BITS {
        // The same bits as below, in one step.
        for [[step, delay], [north, east]] in rows.windows(2).map(values_of) {
            let row = step | delay << time_widths[0] | north << north_at | east << east_at;
            writer.put(row, row_bits);
        }
    } else {
        for [times, moves] in rows.windows(2).map(values_of) {
            writer.put_pair(times, time_widths);
            writer.put_pair(moves, move_widths);
        }
    }
    if let Some(used) = details {
        let [motion_widths, alarm_widths] = put_widths(used, &mut writer);
        for [motion, alarms] in rows.iter().map(|row| details_of(&row.0)) {
            writer.put_pair(motion, motion_widths);
            writer.put_pair(alarms, alarm_widths);
        }
    }
    Some(writer.finish().len())
}

/// Takes a track off the front of `bytes`, and appends its rows. It is `None` if that is damaged.
#[inline]
pub fn unpack(bytes: &mut &[u8], base_ms: Millis, rows: &mut Vec<Row>) -> Option<()> {
    let mut reader = BitReader::new(bytes);
    let Head { count, has_details, .. } = Head::take(&mut reader);
    let mut time_ms = base_ms.wrapping_add(take_number(&mut reader)?);
    let (least_step_ms, least_delay_ms) = (take_number(&mut reader)?, take_number(&mut reader)?);
    let [time_widths, move_widths] = take_widths(&mut reader)?;
    if count == 0 || time_widths[0] == 0 || count > bytes.len() * 8 {
        return None;
    }
    let row_of = |time_ms: Millis, point, delay: u64| {
        (
            Fix::new(time_ms, point),
            time_ms.wrapping_add(least_delay_ms).wrapping_add_unsigned(delay),
        )
    };
    let mut point = Point { lat_e7: reader.take(32) as i32, lon_e7: reader.take(32) as i32 };
    let first = rows.len();
    rows.push(row_of(time_ms, point, reader.take_pair([0, time_widths[1]])[1]));
    for _ in 1..count {
        let [step, delay] = reader.take_pair(time_widths);
        let [north, east] = reader.take_pair(move_widths);
        time_ms = time_ms.wrapping_add(least_step_ms).wrapping_add_unsigned(step);
        point.lat_e7 = point.lat_e7.wrapping_add(unfold(north) as i32);
        point.lon_e7 = point.lon_e7.wrapping_add(unfold(east) as i32);
        rows.push(row_of(time_ms, point, delay));
    }
    if has_details {
        let [motion_widths, alarm_widths] = take_widths(&mut reader)?;
        let value = |code: u64| code.checked_sub(1).map(|value| value as u16);
        for (fix, _) in &mut rows[first..] {
            let [speed, heading] = reader.take_pair(motion_widths);
            let [names, sending] = reader.take_pair(alarm_widths);
            (fix.speed_cms, fix.heading_cdeg) = (value(speed), value(heading));
            fix.alarms = Alarms::from_bits(names | sending << Alarms::BITS)?;
        }
    }
    *bytes = bytes.get(reader.bytes_read()..)?;
    Some(())
}
