//! From a row's fields to a fix: the one place that gives values their meaning.

mod accuracy;
pub(crate) mod decimal;
mod key_use;
mod names;
pub(crate) mod sending;
mod stranded;
pub(crate) mod time;

use std::borrow::Cow;

pub(crate) use accuracy::LengthUnit;
use convoy_core::{Alarms, Fix, Invalid, Millis, Point, ReceivedBatch, Vehicle, check_vehicle};
use jiff::tz::TimeZone;
pub(crate) use key_use::KeyUse;
pub(crate) use names::{
    Chosen, Field, InUtc, Mapping, Mark, VAGUE, is_wanted, leads_to_wanted, looks_required,
    may_name_a_time, simplify,
};
use serde_json::Value;
pub use stranded::{Stranded, UNDATED_UNTIL_MS};

use crate::refusal::{Cause, Fault};
use crate::{Arrival, ReadOptions, SpeedUnit};

/// A row's text, by field. An absent field is empty.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fields<'a> {
    texts: [&'a [u8]; Field::COUNT],
    in_utc: InUtc,
    accuracy_unit: LengthUnit,
    /// Those of its other alarm columns.
    further_alarms: Alarms,
}

impl<'a> Fields<'a> {
    /// Takes each field from the column that `mapping` gives it.
    pub fn pick(mapping: &Mapping, column: impl Fn(usize) -> &'a [u8]) -> Self {
        Self::under(mapping, |field| mapping.column(field).map_or(&[][..], &column))
    }

    /// With the zones and the unit that the names in `mapping` imply.
    pub fn under(mapping: &Mapping, text: impl FnMut(Field) -> &'a [u8]) -> Self {
        Self { accuracy_unit: mapping.accuracy_unit, ..Self::all(text, mapping.in_utc) }
    }

    pub fn all(text: impl FnMut(Field) -> &'a [u8], in_utc: InUtc) -> Self {
        Self { texts: Field::ALL.map(text), in_utc, ..Self::default() }
    }

    pub fn set(&mut self, field: Field, text: &'a [u8]) {
        self.texts[field as usize] = text;
    }

    /// Sets a field that speaks of the position's quality.
    pub fn set_mark(&mut self, field: Field, text: &'a [u8], accuracy_unit: LengthUnit) {
        self.set(field, text);
        if field == Field::Accuracy {
            self.accuracy_unit = accuracy_unit;
        }
    }

    /// Takes a further mark's text in place of its field's, if it says more against the position.
    /// Alarms add up.
    pub fn heed(&mut self, mark: &Mark, text: &'a [u8], options: &ReadOptions) {
        if mark.field == Field::Alarm {
            return self.add_alarms(alarms(text));
        }
        let mut marked = *self;
        marked.set_mark(mark.field, text, mark.accuracy_unit);
        if (mark.always_counts || self.get(mark.field).is_none())
            && marked.doubt(mark.field, options) > self.doubt(mark.field, options)
        {
            *self = marked;
        }
    }

    pub fn add_alarms(&mut self, alarms: Alarms) {
        self.further_alarms = self.further_alarms.union(alarms);
    }

    /// How much a field's value says against the position. It compares within one field only.
    fn doubt(&self, field: Field, options: &ReadOptions) -> Option<i64> {
        let text = self.get(field)?;
        match field {
            Field::Accuracy => self.accuracy_cm(text),
            Field::Satellites => {
                decimal::parse(text, 0).map(|count| (!options.has_satellites(count)).into())
            }
            Field::Approximate => boolean(text).map(i64::from),
            _ => boolean(text).map(|is_valid| (!is_valid).into()),
        }
    }

    pub fn vehicle(&self) -> &'a [u8] {
        self.texts[Field::Vehicle as usize]
    }

    /// The field's text, unless it is empty or one of the usual words for nothing.
    pub fn get(&self, field: Field) -> Option<&'a [u8]> {
        Some(self.texts[field as usize].trim_ascii()).filter(|text| !is_nothing(text))
    }

    /// The checked fix and its received time, which is its own time if the row gives none.
    pub fn read(&self, options: &ReadOptions, unit: SpeedUnit) -> Result<(Fix, Millis), Fault> {
        self.check_quality(options)?;
        let time_ms = self.fix_time(options)?;
        let point = self.point(options)?;
        let mut fix = Fix {
            time_ms,
            point,
            speed_cms: self.speed_cms(unit),
            heading_cdeg: self.number(Field::Heading, 2).and_then(heading_cdeg),
            alarms: self.alarms(),
        };
        if let Some(accuracy_cm) = self.get(Field::Accuracy).and_then(|it| self.accuracy_cm(it)) {
            fix.state_accuracy(accuracy_cm);
        }
        fix.check().map_err(|why| {
            let [lat, lon] = [Field::Lat, Field::Lon].map(|field| self.texts[field as usize]);
            Cause::from(why).at(&[b"lat ", lat, b", lon ", lon].concat())
        })?;
        Ok((fix, self.received_ms(options).unwrap_or(Ok(time_ms))?))
    }

    #[inline]
    fn point(&self, options: &ReadOptions) -> Result<Point, Fault> {
        Ok(Point {
            lat_e7: self.signed(
                self.degrees(Field::Lat, options)?,
                Field::NorthSouth,
                ["north", "south"],
            )?,
            lon_e7: self.signed(
                self.degrees(Field::Lon, options)?,
                Field::EastWest,
                ["east", "west"],
            )?,
        })
    }

    pub fn check_quality(&self, options: &ReadOptions) -> Result<(), Fault> {
        if let Some(kind @ (b"transition" | b"waypoint")) = self.get(Field::Kind) {
            return Err(Cause::NotLocation.at(kind));
        }
        let valid =
            self.get(Field::Valid).map(|it| boolean(it).ok_or_else(|| Cause::NotBoolean.at(it)));
        let flags = [valid.transpose()?, self.get(Field::FixValid).and_then(boolean)];
        if flags.contains(&Some(false)) {
            return Err(Cause::Flagged.at(b""));
        }
        // A phone that is placed by Wi-Fi has no satellites, but says how good its position is.
        if let Some(count) = self.get(Field::Satellites)
            && decimal::parse(count, 0).is_some_and(|count| !options.has_satellites(count))
            && !flags.contains(&Some(true))
            && self
                .get(Field::Accuracy)
                .and_then(|it| self.accuracy_cm(it))
                .is_none_or(|cm| cm <= 0)
        {
            return Err(Cause::NoSatellites.at(count));
        }
        if self.get(Field::Approximate).and_then(boolean) == Some(true) {
            return Err(Cause::Approximate.at(b""));
        }
        let is_poor =
            |text: &&[u8]| self.accuracy_cm(text).is_some_and(|cm| !options.is_accurate(cm));
        self.get(Field::Accuracy)
            .filter(is_poor)
            .map_or(Ok(()), |text| Err(Cause::Inaccurate.at(text)))
    }

    fn accuracy_cm(&self, text: &[u8]) -> Option<i64> {
        accuracy::parse_cm(text, self.texts[Field::Lat as usize], self.accuracy_unit)
    }

    pub fn alarms(&self) -> Alarms {
        self.get(Field::Alarm).map_or(Alarms::NONE, alarms).with(self.further_alarms)
    }

    pub fn fix_time(&self, options: &ReadOptions) -> Result<Millis, Fault> {
        let time = self.time_as_written(options);
        if let Err(Fault { cause: Cause::Time(_, time::TimeFault::ClockChange), .. }) = time
            && let Some(Ok(received_ms)) = self.received_ms(options)
        {
            let arrival = Arrival::At(received_ms);
            return self.time_as_written(&ReadOptions { arrival, ..options.clone() });
        }
        time
    }

    #[inline]
    fn received_ms(&self, options: &ReadOptions) -> Option<Result<Millis, Fault>> {
        let text = self.get(Field::Received)?;
        Some(instant(Field::Received, text, &zoned(options, self.in_utc.received)))
    }

    fn time_as_written(&self, options: &ReadOptions) -> Result<Millis, Fault> {
        let options = &*zoned(options, self.in_utc.time);
        let text = self.get(Field::Time).ok_or_else(|| Cause::Missing(Field::Time).at(b""))?;
        let Some(date) = self.get(Field::Date).or_else(|| self.get(Field::SpareDate)) else {
            return instant(Field::Time, text, options);
        };
        time::parse_on(date, text, options)
            .map_err(|why| Cause::Time(Field::Time, why).at(&[date, b" ", text].concat()))
    }

    /// Gives degrees the sign of their hemisphere. Any other value means that the column holds
    /// something else, as one named `ns` may.
    fn signed(&self, degrees: i32, field: Field, [plus, minus]: [&str; 2]) -> Result<i32, Fault> {
        let Some(text) = self.get(field) else { return Ok(degrees) };
        let is = |word: &str| {
            [word, &word[..1]].iter().any(|it| text.eq_ignore_ascii_case(it.as_bytes()))
        };
        match degrees {
            0.. if is(minus) => Ok(-degrees),
            ..0 if is(plus) => Err(Cause::Hemisphere.at(text)),
            _ => Ok(degrees),
        }
    }

    fn number(&self, field: Field, places: i32) -> Option<i64> {
        decimal::parse(self.get(field)?, places)
    }

    /// A column that is named for both holds `LAT,LON`.
    fn degrees(&self, field: Field, options: &ReadOptions) -> Result<i32, Fault> {
        let mut text = self.get(field).ok_or_else(|| Cause::Missing(field).at(b""))?;
        if options.lat_column.is_some() && options.lat_column == options.lon_column {
            let parts: Vec<_> = text.split(|&byte| byte == b',').collect();
            let [lat, lon] = parts[..] else { return Err(Cause::Location.at(text)) };
            text = if field == Field::Lat { lat } else { lon }.trim_ascii();
        }
        let value = decimal::parse(text, 7).ok_or_else(|| Cause::NotNumber(field).at(text))?;
        Ok(value.clamp(i32::MIN.into(), i32::MAX.into()) as i32)
    }

    /// A speed that is negative or too large to store is a device's way to say "unknown". So is
    /// one that is no number: it is not worth a position.
    fn speed_cms(&self, unit: SpeedUnit) -> Option<u16> {
        if unit == SpeedUnit::Mps {
            return self.number(Field::Speed, 2)?.try_into().ok();
        }
        speed_cms(self.number(Field::Speed, 6)?, unit)
    }
}

/// Whether a text is empty, or one of the usual words for nothing.
#[inline(always)]
pub(crate) fn is_nothing(text: &[u8]) -> bool {
    const WORDS: [&[u8]; 8] = [b"-", b"na", b"n/a", b"#n/a", b"nan", b"null", b"none", b"\\n"];
    text.is_empty() || (text.len() <= 4 && WORDS.iter().any(|word| text.eq_ignore_ascii_case(word)))
}

pub(crate) fn alarms(text: &[u8]) -> Alarms {
    match text.contains(&b'{').then(|| serde_json::from_slice(text)) {
        Some(Ok(value)) => alarms_of_json(&value),
        _ => sending::read_sending(text, alarms_of_list),
    }
}

/// Each item of a list may say that there is none, as a table with gaps does by 0.0.
fn alarms_of_list(text: &[u8]) -> Alarms {
    let one = |item: &[u8]| {
        let is_bare = |byte: &u8| !byte.is_ascii_whitespace() && !b"[]\"'".contains(byte);
        let word = &item[item.iter().position(is_bare)?..=item.iter().rposition(is_bare)?];
        (!is_nothing(word) && boolean(word) != Some(false)).then(|| Alarms::parse(word))
    };
    Alarms::items(text).filter_map(one).fold(Alarms::NONE, Alarms::union)
}

/// An object's key may name an alarm, whose value then says whether it is on.
pub(crate) fn alarms_under(named: Alarms, given: Alarms) -> Alarms {
    match given.is_empty() || named.is_empty() {
        true => given,
        false => given.each().filter(|it| *it != Alarms::OTHER).fold(named, Alarms::union),
    }
}

fn alarms_of_json(value: &Value) -> Alarms {
    let member = |(key, value): (&String, &Value)| {
        alarms_under(Alarms::named_in(key.as_bytes()), alarms_of_json(value))
    };
    match value {
        Value::Object(members) => members.iter().map(member).fold(Alarms::NONE, Alarms::union),
        Value::Array(items) => items.iter().map(alarms_of_json).fold(Alarms::NONE, Alarms::union),
        Value::String(text) => alarms_of_list(text.as_bytes()),
        plain => alarms_of_list(plain.to_string().as_bytes()),
    }
}

fn boolean(text: &[u8]) -> Option<bool> {
    // A and V are NMEA's "active" and "void".
    match &text.to_ascii_lowercase()[..] {
        b"true" | b"t" | b"yes" | b"y" | b"on" | b"a" => Some(true),
        b"false" | b"f" | b"no" | b"n" | b"off" | b"v" => Some(false),
        // A table with gaps holds its flags as 1.0 and 0.0.
        number => match decimal::parse(number, 6) {
            Some(0) => Some(false),
            Some(1_000_000) => Some(true),
            Some(_) => None,
            None => translated_boolean(text),
        },
    }
}

/// A spreadsheet saves its truth values, and its yes and no, in its user's language.
#[cold]
fn translated_boolean(text: &[u8]) -> Option<bool> {
    const TRUE: &str = "WAHR VRAI VERDADERO VERDADEIRO VERO WAAR PRAWDA PRAVDA IGAZ SANT SAND SANN TOSI DOĞRU ИСТИНА \
        JA OUI SÍ SÌ SIM TAK ДА";
    const FALSE: &str = "FALSCH FAUX FALSO ONWAAR FAŁSZ NEPRAVDA HAMIS FALSKT FALSK USANN EPÄTOSI YANLIŞ ЛОЖЬ \
        NEIN NEE NEI NEJ NON NÃO NIE НЕТ";
    let word = str::from_utf8(text).ok()?.to_uppercase();
    [(TRUE, true), (FALSE, false)]
        .into_iter()
        .find(|it| it.0.split(' ').any(|it| it == word))
        .map(|it| it.1)
}

/// Whether an ID is what a spreadsheet leaves of twelve digits or more, such as `3.56001E+14`.
#[inline(always)]
pub(crate) fn is_rounded_id(id: &[u8]) -> bool {
    matches!(id, [.., b'E' | b'e', b'+', _, _])
        && id.len() <= "3.56001E+14".len()
        && decimal::parse(id, 0).is_some_and(|number| number >= 100_000_000_000)
}

/// From millionths of a unit.
#[inline]
pub(crate) fn speed_cms(millionths: i64, unit: SpeedUnit) -> Option<u16> {
    const PER_CMS: u64 = 1_000_000 * 36_000;
    let scaled = millionths.checked_mul(unit.mm_per_hour())?;
    ((u64::try_from(scaled).ok()? + PER_CMS / 2) / PER_CMS).try_into().ok()
}

/// 360 degrees is north; a heading outside 0 to 360 means "unknown".
pub(crate) fn heading_cdeg(value: i64) -> Option<u16> {
    (0..=36_000).contains(&value).then_some((value % 36_000) as u16)
}

/// The options for one time, whose name may say that it is in UTC.
#[inline]
pub(crate) fn zoned(options: &ReadOptions, is_utc: bool) -> Cow<'_, ReadOptions> {
    match is_utc {
        true => Cow::Owned(ReadOptions { time_zone: Some(TimeZone::UTC), ..options.clone() }),
        false => Cow::Borrowed(options),
    }
}

fn instant(field: Field, text: &[u8], options: &ReadOptions) -> Result<Millis, Fault> {
    time::parse(text, options).map_err(|why| Cause::Time(field, why).at(text))
}

/// A row that was not taken.
#[derive(Debug)]
pub(crate) struct Refused {
    /// Its place among the data rows, from 0.
    pub index: usize,
    /// Its line, or its row in a format without lines, from 0.
    pub place: usize,
    pub fault: Fault,
    /// Its vehicle, if that much could be read.
    pub vehicle: Option<Vehicle>,
    /// Its alarms, if it has any.
    pub unplaced: Option<Stranded>,
}

/// What became of a run of rows.
#[derive(Debug, Default)]
pub(crate) struct Rows {
    pub batch: ReceivedBatch,
    pub refused: Vec<Refused>,
    /// The place of the row being read; at the end, how many lines or rows there were.
    pub place: usize,
    /// For a JSON file's summary.
    pub keys: KeyUse,
    /// How many lines were read as the rest of a quoted field.
    pub quoted_lines: u64,
}

impl Rows {
    /// Makes room for the fixes of a text, going by how many rows end in its first part.
    pub fn reserve(&mut self, text: &[u8], row_end: u8) {
        const SAMPLE_BYTES: usize = 4 << 10;
        /// What a fix with a UUID, a speed and a heading takes in a batch.
        const FIX_BYTES: usize = 56;
        let sample = &text[..text.len().min(SAMPLE_BYTES)];
        let row_bytes = sample.len() / memchr::memchr_iter(row_end, sample).count().max(1);
        let rows = text.len() / (row_bytes * 15 / 16).max(16);
        self.batch.received_ms.reserve_exact(rows);
        self.batch.fixes.reserve(text.len().min(rows * FIX_BYTES));
    }

    /// A column of rounded times refuses every row, however exact the numbers beside it are.
    pub fn has_no_rounded_column(&self) -> bool {
        !self.batch.fixes.is_empty()
    }

    pub fn add(&mut self, fields: &Fields, options: &ReadOptions, unit: SpeedUnit) {
        match fields.read(options, unit) {
            Ok((fix, received_ms)) => self.add_fix(fields.vehicle(), &fix, received_ms),
            Err(fault) => self.refuse_of(fields, options, fault),
        }
    }

    #[inline]
    pub fn add_fix(&mut self, vehicle: &[u8], fix: &Fix, received_ms: Millis) {
        let pushed: Result<(), Invalid> = self.batch.fixes.push(vehicle, fix);
        let Err(why) = pushed else { return self.batch.received_ms.push(received_ms) };
        let unplaced =
            (!fix.alarms.is_empty()).then(|| Ok(Fix::unplaced(Some(fix.time_ms), fix.alarms)));
        self.refuse_with(vehicle, Cause::from(why).at(vehicle), unplaced);
    }

    pub fn refuse(&mut self, fault: Fault) {
        self.refuse_with(b"", fault, None);
    }

    /// Refuses a row whose alarms cannot be stored, for want of its vehicle or its age.
    pub fn refuse_losing(&mut self, alarms: Alarms, fault: Fault) {
        self.refuse_with(b"", fault, (!alarms.is_empty()).then_some(Err(alarms)));
    }

    pub fn refuse_of(&mut self, fields: &Fields, options: &ReadOptions, fault: Fault) {
        let alarms = Some(fields.alarms()).filter(|it| !it.is_empty());
        self.refuse_with(fields.vehicle(), fault, alarms.map(|it| fields.strand(it, options)));
    }

    fn refuse_with(&mut self, vehicle: &[u8], fault: Fault, unplaced: Option<Stranded>) {
        let vehicle = check_vehicle(vehicle).ok().and_then(|()| Vehicle::from_utf8(vehicle).ok());
        let index = self.batch.fixes.len() + self.refused.len();
        self.refused.push(Refused { index, place: self.place, fault, vehicle, unplaced });
    }

    /// Whether so many rows are bad that a parser should stop, to bound its memory.
    pub fn is_hopeless(&self, refused_max: usize) -> bool {
        self.refused.len() > refused_max
    }
}
