//! A coded block: the tracks of a range of vehicles, as streams of numbers.
//!
//! In order: the row count; the units and the origin; for each vehicle, how much of its ID it
//! shares with the one before, its ID's length and its number of fixes; the rest of each ID; and a
//! stream for each stage and quantity of [`super::track`]. If no row has a speed or heading, those
//! streams are empty. If any has alarms or an accuracy, the byte 1 follows, with a stream of those rows' places and
//! one of their alarms. Zeros pad a block that would take less than a bit a row.

use convoy_core::{Alarms, Fix, Millis, VEHICLE_BYTES_MAX, check_vehicle};

use super::entropy::{self, Reader};
use super::track::{
    ALARMS_SHIFT, Predictor, QUANTITIES, Row, SENDING_SHIFT, STAGES, Units, Values, WITHOUT_MOTION,
};
use super::{Block, CODED_VERSION, END, MAGIC, Tracks};

/// A block ends with the vehicle that brings it to this many rows. Its work then fits the cache.
pub const ROWS: usize = 8192;

const HAS_ALARMS: u8 = 1;

/// Writes a file, block by block.
#[derive(Default)]
pub(super) struct BlockEncoder {
    pub file: Vec<u8>,
    last_id: Vec<u8>,
    last_shared: usize,
    /// Each as a difference from the vehicle before.
    shared: Vec<i64>,
    lengths: Vec<i64>,
    /// Each byte as a difference from the one in its place in the ID before.
    id_bytes: Vec<i64>,
    counts: Vec<i64>,
    rows: Vec<Values>,
    streams: [[Vec<i64>; QUANTITIES]; STAGES],
}

impl BlockEncoder {
    /// For a whole file.
    pub fn new() -> Self {
        Self { file: [&MAGIC[..], &[CODED_VERSION]].concat(), ..Self::default() }
    }

    /// Vehicles must come in the order of their IDs.
    #[inline]
    pub fn add_track(&mut self, id: &[u8], rows: &[(Fix, Millis)]) {
        let start = self.rows.len();
        self.rows.extend(rows.iter().map(|(fix, at_ms)| Row::new(fix, *at_ms).values()));
        let track = &mut self.rows[start..];
        if track.is_empty() {
            return;
        }
        if !track.is_sorted_by(|a, b| a[0] < b[0]) {
            track.sort_unstable();
        }
        self.counts.push(track.len() as i64);
        self.add_id(id);
        if self.rows.len() >= ROWS {
            self.end_block();
        }
    }

    pub fn into_file(mut self) -> Vec<u8> {
        self.flush();
        self.file.push(END);
        self.file
    }

    pub fn flush(&mut self) {
        if !self.rows.is_empty() {
            self.end_block();
        }
    }

    fn add_id(&mut self, id: &[u8]) {
        let shared = id.iter().zip(&self.last_id).take_while(|(a, b)| a == b).count();
        self.shared.push(shared as i64 - self.last_shared as i64);
        self.lengths.push(id.len() as i64 - self.last_id.len() as i64);
        let before = |at: usize| i64::from(self.last_id.get(at).copied().unwrap_or(0));
        self.id_bytes.extend((shared..id.len()).map(|at| i64::from(id[at]) - before(at)));
        self.last_shared = shared;
        id.clone_into(&mut self.last_id);
    }

    /// Takes the alarms off the rows. Returns the steps from one such row to the next, and the alarms.
    fn take_alarms(&mut self) -> [Vec<i64>; 2] {
        let (mut steps, mut alarms, mut before) = (Vec::new(), Vec::new(), 0);
        for (place, [.., speed, heading]) in (0..).zip(&mut self.rows) {
            if *heading >> ALARMS_SHIFT | *speed >> SENDING_SHIFT != 0 {
                steps.push(place - std::mem::replace(&mut before, place));
                alarms.push(*heading >> ALARMS_SHIFT | (*speed >> SENDING_SHIFT) << Alarms::BITS);
                *speed &= (1 << SENDING_SHIFT) - 1;
                *heading &= (1 << ALARMS_SHIFT) - 1;
            }
        }
        [steps, alarms]
    }

    fn end_block(&mut self) {
        let alarms = self.take_alarms();
        let motion = self.rows.iter().any(|row| row[WITHOUT_MOTION..] != [0, 0]);
        let units = Units::of(&self.rows, motion);
        units.reduce(&mut self.rows);
        let origin = self.origin();
        if motion {
            self.predict::<QUANTITIES>(origin);
        } else {
            self.predict::<WITHOUT_MOTION>(origin);
        }

        let mut body = Vec::with_capacity(self.rows.len() * 10);
        body.extend_from_slice(&(self.rows.len() as u32).to_le_bytes());
        let Units { time_ms, degrees_e7, speed_cms, heading_cdeg } = units;
        entropy::encode(
            &[time_ms, degrees_e7.into(), speed_cms.into(), heading_cdeg.into()],
            &mut body,
        );
        entropy::encode(&origin, &mut body);
        let vehicles = [&mut self.shared, &mut self.lengths, &mut self.counts, &mut self.id_bytes];
        for stream in vehicles.into_iter().chain(self.streams.iter_mut().flatten()) {
            entropy::encode(stream, &mut body);
            stream.clear();
        }
        if !alarms[0].is_empty() {
            body.push(HAS_ALARMS);
            alarms.iter().for_each(|stream| entropy::encode(stream, &mut body));
        }
        body.resize(body.len().max(4 + self.rows.len().div_ceil(8)), 0);
        self.last_shared = 0;
        self.rows.clear();
        Block::put(&self.last_id, &mut self.file, |out| out.append(&mut body));
        self.last_id.clear();
    }

    /// The median of each quantity over the first fixes of some tracks.
    fn origin(&self) -> Values {
        let starts =
            self.counts.iter().scan(0, |next, &count| Some(std::mem::replace(next, *next + count)));
        let mut sample: Vec<Values> = starts.take(31).map(|at| self.rows[at as usize]).collect();
        let middle = sample.len() / 2;
        std::array::from_fn(|at| {
            sample.select_nth_unstable_by_key(middle, |values| values[at]).1[at]
        })
    }

    /// Fills the streams of the first `N` quantities.
    fn predict<const N: usize>(&mut self, origin: Values) {
        let longer = self.counts.iter().filter(|&&count| count > 1).count();
        let lengths = [self.counts.len(), longer, self.rows.len() - self.counts.len() - longer];
        for (streams, length) in self.streams.iter_mut().zip(lengths) {
            streams[..N].iter_mut().for_each(|stream| stream.resize(length, 0));
        }
        let (mut rest, mut filled) = (&self.rows[..], [0; STAGES]);
        for &count in &self.counts {
            let mut predictor = Predictor::new(origin);
            for &values in rest.split_off(..count as usize).expect("the counts add up") {
                let (stage, predicted) = (predictor.stage(), predictor.values(values[0]));
                for (at, stream) in self.streams[stage][..N].iter_mut().enumerate() {
                    stream[filled[stage]] = values[at].wrapping_sub(predicted[at]);
                }
                filled[stage] += 1;
                predictor.observe(values);
            }
        }
    }
}

/// A block whose streams have been found, and not yet read.
pub(super) struct BlockDecoder<'a> {
    rows: usize,
    units: Units,
    origin: Values,
    shared: Reader<'a>,
    lengths: Reader<'a>,
    counts: Reader<'a>,
    id_bytes: Reader<'a>,
    /// By stage, and then quantity.
    streams: Vec<Reader<'a>>,
    alarms: Option<[Reader<'a>; 2]>,
}

impl<'a> BlockDecoder<'a> {
    /// This and the other methods give `None` if the block is damaged.
    pub fn new(mut body: &'a [u8]) -> Option<Self> {
        let input = &mut body;
        // Every row takes at least a bit, which bounds what a damaged count can make us allocate.
        let rows =
            Some(entropy::take_u32(input)? as usize).filter(|&rows| rows <= input.len() * 8)?;
        let [time_ms, degrees, speed, heading] = Reader::take_all(input)?;
        let units = Units {
            time_ms,
            degrees_e7: degrees as i32,
            speed_cms: speed as u32,
            heading_cdeg: heading as u32,
        };
        let origin = Reader::take_all(input)?;
        let mut stream = |count_max| Reader::take(input, count_max);
        let (shared, lengths, counts) = (stream(ROWS)?, stream(ROWS)?, stream(ROWS)?);
        let id_bytes = stream(ROWS * VEHICLE_BYTES_MAX)?;
        let streams = (0..STAGES * QUANTITIES).map(|_| stream(rows)).collect::<Option<_>>()?;
        let mut alarms = None;
        if let [HAS_ALARMS, rest @ ..] = *input {
            *input = rest;
            alarms = Some([Reader::take(input, rows)?, Reader::take(input, rows)?]);
        }
        let decoder =
            Self { rows, units, origin, shared, lengths, counts, id_bytes, streams, alarms };
        input.iter().all(|&byte| byte == 0).then_some(decoder)
    }

    pub fn has_alarms(&self) -> bool {
        self.alarms.is_some()
    }

    /// Whether any fix is at or after an instant. It reads only times, and stops at the first.
    pub fn reaches(&self, from_ms: Millis) -> Option<bool> {
        let mut times: [_; STAGES] =
            std::array::from_fn(|at| self.streams[at * QUANTITIES].clone());
        for count in self.counts.clone() {
            let mut predictor = Predictor::new(self.origin);
            for _ in 0..count {
                let time = predictor.time().wrapping_add(times[predictor.stage()].next()?);
                if time.wrapping_mul(self.units.time_ms) >= from_ms {
                    return Some(true);
                }
                predictor.observe([time, 0, 0, 0, 0, 0]);
            }
        }
        Some(false)
    }

    pub fn decode(mut self) -> Option<Tracks> {
        let mut tracks =
            Tracks { rows: Vec::with_capacity(self.rows.min(2 * ROWS)), ..Tracks::default() };
        let mut motion = self.streams.chunks(QUANTITIES).flat_map(|stage| &stage[WITHOUT_MOTION..]);
        let has_motion = motion.any(|stream| !stream.is_empty());
        let (mut id, mut shared) = (Vec::<u8>::new(), 0usize);
        while let Some(count) = self.counts.next() {
            shared = shared.wrapping_add(self.shared.next()? as usize);
            let length = id.len().wrapping_add(self.lengths.next()? as usize);
            id.resize(Some(length).filter(|&length| length <= VEHICLE_BYTES_MAX)?, 0);
            for byte in id.get_mut(shared..)? {
                *byte = byte.wrapping_add(self.id_bytes.next()? as u8);
            }
            if has_motion {
                self.read_track::<QUANTITIES>(count, &mut tracks)?;
            } else {
                self.read_track::<WITHOUT_MOTION>(count, &mut tracks)?;
            }

            check_vehicle(&id).ok()?;
            tracks.ids.extend_from_slice(&id);
            tracks.ends.push((tracks.ids.len(), tracks.rows.len()));
        }
        if let Some([steps, alarms]) = &mut self.alarms {
            let mut place = 0usize;
            for step in steps {
                place = place.wrapping_add(step as usize);
                tracks.rows.get_mut(place)?.0.alarms = Alarms::from_bits(alarms.next()? as u64)?;
            }
        }
        let vehicles = [&self.shared, &self.lengths, &self.counts, &self.id_bytes];
        let streams = vehicles.into_iter().chain(&self.streams);
        let is_whole = streams.chain(self.alarms.iter().flatten()).all(Reader::is_spent);
        (is_whole && tracks.rows.iter().all(|(fix, _)| fix.check_any().is_ok())).then_some(tracks)
    }

    /// Reads the first `N` quantities of so many rows.
    #[inline]
    fn read_track<const N: usize>(&mut self, count: i64, tracks: &mut Tracks) -> Option<()> {
        let (stages, _) = self.streams.as_chunks_mut::<QUANTITIES>();
        let mut predictor = Predictor::new(self.origin);
        for _ in 0..count {
            let mut values = [0; QUANTITIES];
            for (value, stream) in values.iter_mut().zip(&mut stages[predictor.stage()][..N]) {
                *value = stream.next()?;
            }
            let predicted = predictor.values(predictor.time().wrapping_add(values[0]));
            let values = std::array::from_fn(|at| values[at].wrapping_add(predicted[at]));
            predictor.observe(values);
            let row = self.units.row(values);
            tracks.rows.push((row.fix(), row.received_ms));
        }
        Some(())
    }
}
