//! Which column is which.
//!
//! Names are compared without case, spaces or punctuation. Each field has convoy's own name, the
//! usual ones, vague ones such as `id` that count only when nothing better is there, and last
//! resorts. Two equally good columns are an error, never a guess. A position's quality is the
//! exception: every column that speaks of it counts.
//!
//! A table's header declares its columns for every row. A JSON row has only its own keys, and a
//! writer may leave out those that are empty. So unless a flag names its vehicle's key, a row must
//! have exactly one clear name for it. Then no other key can stand in for one that is left out.

use std::fmt;
use std::sync::LazyLock;

use foldhash::HashMap;
use jiff::tz::TimeZone;

use super::LengthUnit;
use crate::refusal::{Cause, Fault};
use crate::{ReadOptions, SpeedUnit};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Field {
    Vehicle,
    Time,
    Lat,
    Lon,
    Received,
    Speed,
    Heading,
    Valid,
    /// The day, where the time column holds only the time of day.
    Date,
    /// The radius of the position's error, in metres.
    Accuracy,
    /// Traccar's mark on a position that comes from cell towers or Wi-Fi.
    Approximate,
    /// The hemispheres, where lat and lon have no sign.
    NorthSouth,
    EastWest,
    /// The type of an OwnTracks message.
    Kind,
    /// A plain `date`, for rows in which the time's own date is empty.
    SpareDate,
    /// A receiver's own flag, such as `position.valid`. It counts beside `valid`.
    FixValid,
    /// How many satellites gave the position.
    Satellites,
    /// What the tracker reports beside the position, such as a pressed panic button.
    Alarm,
}

/// The rank of a name that may well mean something else.
pub(crate) const VAGUE: usize = 2;
/// The rank of a name that counts only if no other does.
const LAST_RESORT: usize = 3;
/// The rank of a name inside a position's object, such as `position.accuracy`.
const NESTED: usize = 5;

/// The usual names of an object that describes a position.
const POSITIONS: [&str; 6] = ["position", "location", "gps", "gnss", "fix", "coords"];

impl Field {
    pub const COUNT: usize = 18;
    pub const REQUIRED: [Self; 4] = [Self::Vehicle, Self::Time, Self::Lat, Self::Lon];
    pub const ALL: [Self; Self::COUNT] = [
        Self::Vehicle,
        Self::Time,
        Self::Lat,
        Self::Lon,
        Self::Received,
        Self::Speed,
        Self::Heading,
        Self::Valid,
        Self::Date,
        Self::Accuracy,
        Self::Approximate,
        Self::NorthSouth,
        Self::EastWest,
        Self::Kind,
        Self::SpareDate,
        Self::FixValid,
        Self::Satellites,
        Self::Alarm,
    ];
    /// Those that say whether a position may be used.
    pub const QUALITIES: [Self; 6] = [
        Self::Valid,
        Self::Accuracy,
        Self::Approximate,
        Self::Kind,
        Self::FixValid,
        Self::Satellites,
    ];
    /// Those that are also read from the object that holds the position.
    const OF_POSITION: [Self; 4] =
        [Self::FixValid, Self::Accuracy, Self::Approximate, Self::Satellites];
    /// Those that a row may leave out, even if a flag names them.
    pub const OMISSIBLE: [Self; 3] = [Self::Speed, Self::Heading, Self::Alarm];
    pub const HEMISPHERES: [Self; 2] = [Self::NorthSouth, Self::EastWest];

    /// Its own name, the usual names, the vague ones and the last resorts, each separated by spaces.
    fn names(self) -> &'static [&'static str] {
        match self {
            Self::Vehicle => &[
                "vehicle",
                "vehicleid vehiclenumber vehicleno vehid deviceid uniqueid truckid unitid assetid \
                 trackerid",
                "id device imei truck unit asset tracker plate vin trip tripid",
                "trackid trajectoryid trajid",
            ],
            Self::Time => &[
                "time",
                "timestamp datetime fixtime gpstime timeutc utctime timelocal localtime timems \
                 timestampms timestamputc unixtime recordedat",
                "ts tst epoch devicetime",
                "t",
            ],
            Self::Lat => &["lat", "latitude latdeg latitudedeg gpslat gpslatitude"],
            Self::Lon => &["lon", "longitude lng long londeg longitudedeg gpslon gpslongitude"],
            Self::Received => &["received", "receivedat receivedtime receivedms servertime"],
            Self::Speed => &["speed", "speedmps speedms speedkmh speedkph speedmph speedknots"],
            Self::Heading => &["heading", "bearing course headingdeg"],
            Self::Valid => &["valid"],
            Self::Alarm => &["alarm", "alarms"],
            Self::Date => &["date"],
            Self::Accuracy => &["accuracy", "horizontalaccuracy", "gpsaccuracy", "acc"],
            Self::Approximate => &["approximate"],
            Self::NorthSouth => &["ns", "northsouth latns latdir latdirection lathemisphere"],
            Self::EastWest => &["ew", "eastwest lonew londir londirection lonhemisphere"],
            Self::Kind => &["_type"],
            // No plain name has a hyphen, so no column is this by its name.
            Self::SpareDate => &["spare-date"],
            Self::FixValid => &[
                "fix_valid",
                "fixvalid validfix gpsvalid gnssvalid positionvalid locationvalid isvalid",
            ],
            Self::Satellites => &["satellites", "sats satellitecount numsatellites gpssatellites"],
        }
    }

    /// The name that an option gives for it.
    pub fn flagged(self, options: &ReadOptions) -> Option<&str> {
        match self {
            Self::Vehicle => options.vehicle_column.as_deref(),
            Self::Time => options.time_column.as_deref(),
            Self::Lat => options.lat_column.as_deref(),
            Self::Lon => options.lon_column.as_deref(),
            Self::Received => options.received_column.as_deref(),
            Self::Speed => options.speed_column.as_deref(),
            Self::Heading => options.heading_column.as_deref(),
            Self::Valid => options.valid_column.as_deref(),
            Self::Alarm => options.alarm_column.as_deref(),
            Self::Date => options.date_column.as_deref(),
            Self::Accuracy => options.accuracy_column.as_deref(),
            Self::Approximate
            | Self::NorthSouth
            | Self::EastWest
            | Self::Kind
            | Self::SpareDate
            | Self::FixValid
            | Self::Satellites => None,
        }
    }

    /// How well a column's name fits this field: the lower, the better.
    pub fn fit(self, name: &str, options: &ReadOptions) -> Option<usize> {
        self.rank(name, &simplify(name), is_flagged(name, options), options)
    }

    /// Whether a name of this rank counts even beside a better one that has a value.
    pub fn always_counts(self, rank: usize, options: &ReadOptions) -> bool {
        self.has_many_columns(options) && !(LAST_RESORT..NESTED).contains(&rank)
    }

    fn has_many_columns(self, options: &ReadOptions) -> bool {
        (self == Self::Alarm || Self::OF_POSITION.contains(&self))
            && self.flagged(options).is_none()
    }

    /// A name that a flag gives for one field is taken for no other.
    fn rank(self, name: &str, plain: &str, is_taken: bool, options: &ReadOptions) -> Option<usize> {
        match self.flagged(options) {
            Some(flag) => self.choices(flag).enumerate().find_map(|(at, choice)| {
                (choice == name || is_alike(choice, plain))
                    .then(|| 2 * at + usize::from(choice != name))
            }),
            None if is_taken => None,
            // The flag that was named is the only one.
            None if matches!(self, Self::FixValid | Self::Satellites)
                && options.valid_column.is_some() =>
            {
                None
            }
            // A plain `type` is anybody's.
            None if self == Self::Kind => (name == self.names()[0]).then_some(0),
            // OwnTracks' `acc` is in lower case, and `ACC` may be the ignition.
            None if self == Self::Accuracy && plain == "acc" && name != plain => {
                Some(LAST_RESORT + 1)
            }
            None => self.usual_rank(plain).or_else(|| self.nested_rank(name, options)),
        }
    }

    fn usual_rank(self, plain: &str) -> Option<usize> {
        let stem = if self == Self::Accuracy { LengthUnit::split_off(plain).0 } else { plain };
        // A request of one row has its keys looked up too, each for every field.
        static RANKS: LazyLock<HashMap<(u8, &str), usize>> = LazyLock::new(|| {
            let mut ranks = HashMap::default();
            for field in Field::ALL {
                for (rank, names) in field.names().iter().enumerate() {
                    for name in names.split_ascii_whitespace() {
                        ranks.entry((field as u8, name)).or_insert(rank);
                    }
                }
            }
            ranks
        });
        // With a unit, it is not the field's own name.
        Some(RANKS.get(&(self as u8, stem)).copied()?.max(usize::from(stem != plain)))
    }

    /// The rank of a name such as `position.valid`, by its last part.
    fn nested_rank(self, name: &str, options: &ReadOptions) -> Option<usize> {
        if self == Self::Alarm {
            let (_, last) = name.rsplit_once('.').filter(|it| may_hold_alarms(it.0, options))?;
            return self.usual_rank(&simplify(last)).map(|it| NESTED + it);
        }
        Self::OF_POSITION.contains(&self).then_some(())?;
        let (_, last) = name.rsplit_once('.').filter(|(parent, _)| is_position(parent, options))?;
        match (self, &*simplify(last)) {
            (Self::FixValid, "valid") | (Self::Satellites, "sat") => Some(NESTED),
            (_, last) => self.usual_rank(last).filter(|&it| it <= VAGUE).map(|it| NESTED + it),
        }
    }

    /// The names that a flag gives, the best first. A name may itself have commas.
    fn choices(self, flag: &str) -> impl Iterator<Item = &str> {
        let is_list = self == Self::Vehicle && flag.contains(',');
        std::iter::once(flag).chain(flag.split(',').filter(move |_| is_list).map(str::trim))
    }
}

fn flagged_names(options: &ReadOptions) -> impl Iterator<Item = &str> {
    let flags = Field::ALL.iter().filter_map(|field| Some((field, field.flagged(options)?)));
    flags.flat_map(|(field, flag)| field.choices(flag))
}

fn is_flagged(name: &str, options: &ReadOptions) -> bool {
    flagged_names(options).any(|flag| flag == name)
}

/// Why the key at this place, which fits best, cannot name a JSON row's vehicle without a flag.
fn undeclared(at: usize, names: &[impl AsRef<str>], options: &ReadOptions) -> Option<Fault> {
    let is_clear = |name: &str| Field::Vehicle.fit(name, options).is_some_and(|rank| rank < VAGUE);
    let best = names[at].as_ref();
    if !is_clear(best) {
        return Some(Cause::Undeclared.at(best.as_bytes()));
    }
    let other = names.iter().map(AsRef::as_ref).find(|&name| name != best && is_clear(name))?;
    Some(Cause::Rivals(Field::Vehicle).at(format!("{best} and {other}").as_bytes()))
}

/// Whether this is the path of an object that describes the position.
fn is_position(path: &str, options: &ReadOptions) -> bool {
    let lat_parent = options.lat_column.as_deref().and_then(|flag| flag.rsplit_once('.'));
    POSITIONS.iter().any(|known| known.eq_ignore_ascii_case(path))
        || lat_parent.is_some_and(|(parent, _)| is_alike(parent, path))
}

/// Traccar has a position's alarm under `attributes`, its phone apps under `extras`, and GeoJSON under `properties`.
fn may_hold_alarms(path: &str, options: &ReadOptions) -> bool {
    let (parent, last) = path.rsplit_once('.').unzip();
    let is_it = |known: &&str| known.eq_ignore_ascii_case(last.unwrap_or(path));
    is_position(path, options)
        || (["attributes", "extras", "properties"].iter().any(is_it)
            && parent.is_none_or(|it| is_position(it, options)))
}

/// Whether the nested value at this path is read.
pub(crate) fn is_wanted(path: &str, options: &ReadOptions) -> bool {
    flagged_names(options).any(|flag| is_alike(flag, path))
        || Field::OF_POSITION.iter().any(|field| field.nested_rank(path, options).is_some())
        || Field::Alarm.nested_rank(path, options).is_some()
}

/// Whether any value inside the one at this path may be read.
pub(crate) fn leads_to_wanted(path: &str, options: &ReadOptions) -> bool {
    let passes = |flag: &str| flag.match_indices('.').any(|(end, _)| is_alike(&flag[..end], path));
    may_hold_alarms(path, options) || flagged_names(options).any(passes)
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.names()[0])
    }
}

/// Whether a path ends in a name for one of the required fields.
pub(crate) fn looks_required(path: &str) -> bool {
    let last = simplify(path.rsplit('.').next().unwrap_or(path));
    Field::REQUIRED.iter().any(|field| field.usual_rank(&last).is_some())
}

/// Whether a key could be that of the row's time, as `seen_at`, `gpsDate` or `ts` could.
pub(crate) fn may_name_a_time(name: &str) -> bool {
    let plain = simplify(name);
    Field::Time.usual_rank(&plain).is_some()
        || ends_with_any(name, "_at At _ts")
        || ["time", "date"].iter().any(|word| plain.contains(word))
}

fn plain_chars(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase)
}

pub(crate) fn simplify(name: &str) -> String {
    plain_chars(name).collect()
}

fn ends_with_any(name: &str, ends: &str) -> bool {
    ends.split(' ').any(|end| name.ends_with(end))
}

/// A name that gives an offset, as `Time (-05:00 UTC)` does, is of a local time.
fn names_utc(plain: &str) -> bool {
    ["utc", "gmt"].into_iter().any(|zone| plain.starts_with(zone) || plain.ends_with(zone))
        && !plain.replace("iso8601", "").contains(char::is_numeric)
        && !["plus", "minus", "offset", "local"].into_iter().any(|word| plain.contains(word))
}

/// Which of a row's times are in UTC by their names.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct InUtc {
    pub time: bool,
    pub received: bool,
}

fn is_alike(one: &str, other: &str) -> bool {
    plain_chars(one).eq(plain_chars(other))
}

/// Which columns a file is read from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Chosen {
    names: Vec<(Field, String)>,
    unit: SpeedUnit,
}

impl Chosen {
    pub fn name(&self, field: Field) -> Option<&str> {
        self.names.iter().find(|(known, _)| *known == field).map(|(_, name)| name.as_str())
    }
}

impl fmt::Display for Chosen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, (field, name)) in self.names.iter().enumerate() {
            write!(f, "{}{field}={name:?}", if at == 0 { "" } else { ", " })?;
            if *field == Field::Speed {
                write!(f, " in {}", self.unit.symbol())?;
            }
        }
        Ok(())
    }
}

/// A further column that speaks of the position's quality, or holds alarms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub field: Field,
    pub column: usize,
    /// If not, it counts only where the better columns are empty.
    pub always_counts: bool,
    pub accuracy_unit: LengthUnit,
}

/// Where each field is among a header's columns or an object's keys.
#[derive(Clone, Debug)]
pub(crate) struct Mapping {
    columns: [Option<usize>; Field::COUNT],
    /// For each field that two columns fit equally well, the second of them.
    rivals: [Option<usize>; Field::COUNT],
    /// For each field, the best first.
    pub marks: Vec<Mark>,
    pub speed_unit: SpeedUnit,
    pub accuracy_unit: LengthUnit,
    pub in_utc: InUtc,
    /// Whether no value needs another column to be understood, and an accuracy is in metres.
    pub stands_alone: bool,
    /// Whether times and speeds are in their usual units too, and times in one zone.
    pub is_plain: bool,
}

impl Mapping {
    /// `with_received` is false where the receiver's own clock gives that time.
    pub fn new(names: &[impl AsRef<str>], options: &ReadOptions, with_received: bool) -> Self {
        let plain: Vec<String> = names.iter().map(|name| simplify(name.as_ref())).collect();
        let taken: Vec<bool> = names.iter().map(|it| is_flagged(it.as_ref(), options)).collect();
        let (mut columns, mut rivals) = ([None; Field::COUNT], [None; Field::COUNT]);
        let mut marks = Vec::new();
        let unit_of = |column: usize| LengthUnit::split_off(&plain[column]).1;
        let with_received = with_received && !options.no_received;
        for field in Field::ALL.into_iter().filter(|&f| with_received || f != Field::Received) {
            let rank = |at: usize| {
                Some((field.rank(names[at].as_ref(), &plain[at], taken[at], options)?, at))
            };
            let mut fits: Vec<(usize, usize)> = (0..names.len()).filter_map(rank).collect();
            fits.sort_unstable();
            columns[field as usize] = fits.first().map(|&(_, at)| at);
            if field.has_many_columns(options) {
                marks.extend(fits.iter().skip(1).map(|&(rank, column)| Mark {
                    field,
                    column,
                    always_counts: field.always_counts(rank, options),
                    accuracy_unit: unit_of(column),
                }));
            }
            // Beside a `track_id`, an `id` is as likely to number the rows as to name the vehicle.
            if let [(best, first), (next, at), ..] = fits[..]
                && !field.always_counts(best, options)
                && (best == next
                    || (next == LAST_RESORT
                        && plain[first] == "id"
                        && field.flagged(options).is_none()))
            {
                rivals[field as usize] = Some(at);
            }
        }
        if options.vehicle.is_some() {
            rivals[Field::Vehicle as usize] = None;
        }
        // The day of `gps_time` is in `gps_date`.
        if let (Some(time), None) = (columns[Field::Time as usize], &options.date_column) {
            let day = plain[time].replace("time", "date");
            let is_day = |&at: &usize| plain[at] == day && !columns.contains(&Some(at));
            if let Some(at) = (0..names.len()).find(is_day) {
                columns[Field::SpareDate as usize] = columns[Field::Date as usize].replace(at);
            }
        }
        if columns[Field::Time as usize].is_none() && options.time_column.is_none() {
            columns.swap(Field::Time as usize, Field::Date as usize);
        }
        let named_unit = match columns[Field::Speed as usize].map_or("", |at| &plain[at]) {
            name if ends_with_any(name, "kmh kph kmph kmhr kmperhour") => SpeedUnit::Kmh,
            name if ends_with_any(name, "mph milesperhour") => SpeedUnit::Mph,
            name if ends_with_any(name, "knots kts") => SpeedUnit::Knots,
            _ => SpeedUnit::Mps,
        };
        let speed_unit = options.speed_unit.unwrap_or(named_unit);
        let mut qualifiers =
            [Field::Approximate, Field::Kind].into_iter().chain(Field::HEMISPHERES);
        let is_utc = |field: Field| columns[field as usize].is_some_and(|at| names_utc(&plain[at]));
        let in_utc = InUtc { time: is_utc(Field::Time), received: is_utc(Field::Received) };
        let has_two_zones = (in_utc.time || in_utc.received)
            && options.time_zone.as_ref().is_some_and(|it| *it != TimeZone::UTC);
        let accuracy_unit = columns[Field::Accuracy as usize].map(unit_of).unwrap_or_default();
        let has_dated_format =
            options.time_format.is_some() && columns[Field::Date as usize].is_some();
        let stands_alone = accuracy_unit == LengthUnit::default()
            && !has_dated_format
            && marks.is_empty()
            && qualifiers.all(|field| columns[field as usize].is_none());
        let is_plain = stands_alone
            && !has_two_zones
            && speed_unit == SpeedUnit::Mps
            && options.time_format.is_none();
        Self { columns, rivals, marks, speed_unit, accuracy_unit, in_utc, stands_alone, is_plain }
    }

    #[inline]
    pub fn column(&self, field: Field) -> Option<usize> {
        self.columns[field as usize]
    }

    /// Why a JSON row with these keys cannot be read, if it cannot.
    pub fn fault_of_row(
        &self,
        names: &[impl AsRef<str>],
        options: &ReadOptions,
        with_received: bool,
    ) -> Option<Fault> {
        let is_needed = |field| match field {
            Field::Vehicle => options.vehicle.is_none(),
            Field::Received => with_received && !options.no_received,
            _ => true,
        };
        let fault = |field: Field| match (self.column(field), field.flagged(options)) {
            (None, Some(flag)) => {
                // Writers leave out a speed of 0, so that is a slip only beside a key much like it.
                let is_meant = |name: &_| {
                    let (name, flag) = (simplify(AsRef::as_ref(name)), simplify(flag));
                    name.len().abs_diff(flag.len()) <= 4 && strsim::osa_distance(&name, &flag) == 1
                };
                (!Field::OMISSIBLE.contains(&field) || names.iter().any(is_meant))
                    .then(|| Cause::NoSuchKey(field).at(flag.as_bytes()))
            }
            (None, None) => Field::REQUIRED.contains(&field).then(|| Cause::NoKey(field).at(b"")),
            (Some(at), flag) => self.ambiguity_of(field, names).or_else(|| {
                (field == Field::Vehicle && flag.is_none())
                    .then(|| undeclared(at, names, options))?
            }),
        };
        Field::ALL.into_iter().filter(|&field| is_needed(field)).find_map(fault)
    }

    pub fn ambiguity_of(&self, field: Field, names: &[impl AsRef<str>]) -> Option<Fault> {
        let second = self.rivals[field as usize]?;
        let both =
            format!("{} and {}", names[self.column(field)?].as_ref(), names[second].as_ref());
        Some(Cause::Rivals(field).at(both.as_bytes()))
    }

    /// The name of each field's column.
    pub fn chosen(&self, names: &[impl AsRef<str>]) -> Chosen {
        let name = |field| Some((field, names[self.column(field)?].as_ref().to_owned()));
        Chosen { names: Field::ALL.into_iter().filter_map(name).collect(), unit: self.speed_unit }
    }

    /// How many of the four required fields it has.
    pub fn required_found(&self) -> usize {
        Field::REQUIRED.iter().filter(|&&field| self.column(field).is_some()).count()
    }

    /// Says why a table with these columns cannot be read, if it cannot.
    pub fn check(&self, names: &[impl AsRef<str>], options: &ReadOptions) -> Result<(), String> {
        let name = |at: usize| names[at].as_ref().chars().take(40).collect::<String>();
        let wanted = |field: &Field| match field {
            Field::Received if options.no_received => false,
            _ => Field::REQUIRED.contains(field) || field.flagged(options).is_some(),
        };
        if let Some(field) =
            Field::ALL.into_iter().filter(wanted).find(|&f| self.column(f).is_none())
        {
            let found: Vec<String> = (0..names.len().min(30)).map(name).collect();
            return Err(match field.flagged(options) {
                Some(flag) => format!("no column is named {flag:?}; the columns are {found:?}"),
                None if self.required_found() == 0 => format!(
                    "no header names vehicle, time, lat and lon; the widest line near the top is \
                     {found:?}; if there is no header, name the columns in order with --columns"
                ),
                None => format!(
                    "no {field} column among {found:?}; the header must name vehicle, time, lat \
                     and lon, or name the column with --{field}-column"
                ),
            });
        }
        let rival = |field| Some((field, self.rivals[field as usize]?));
        let Some((field, second)) = Field::ALL.into_iter().find_map(rival) else { return Ok(()) };
        let (first, second) = (self.column(field).map(name).unwrap_or_default(), name(second));
        Err(format!(
            "both {first:?} and {second:?} could be the {field} column; rename one, or choose \
             with --{field}-column"
        ))
    }
}
