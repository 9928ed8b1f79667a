//! What trackers send: the OsmAnd protocol, and Traccar's JSON forwarding.
//!
//! Both follow Traccar's own code (`OsmAndProtocolDecoder`, `PositionForwarderJson`). Nothing here
//! fails: these senders repeat a request for ever unless it succeeds, so a bad one is a report too.
//! A request is a heartbeat only if all of it is understood, since the rest might be a position.

use std::borrow::Cow;

use clap::ValueEnum;
use convoy_core::{Alarms, Fix, Millis, Vehicle, check_vehicle};
use serde::de::IgnoredAny;

use crate::body::Parsed;
use crate::refusal::{Cause, Fault};
use crate::row::{Field, Fields, InUtc, LengthUnit, Mapping, VAGUE, decimal, simplify};
use crate::text::decoded;
use crate::text::json::{self, Object, check_id, value_text};
use crate::text::unread::alarms_in;
use crate::{ReadOptions, SpeedUnit};

/// What senders add to a request, and what is known to hold neither a position nor its time.
const ASIDES: [&str; 18] = [
    "token",
    "vehicle_column",
    "time_zone",
    "time_format",
    "date_order",
    "accuracy_m_max",
    "satellites_min",
    "batt",
    "battery",
    "charge",
    "event",
    "activity",
    "is_moving",
    "odometer",
    "altitude",
    "hdop",
    "driverUniqueId",
    "notificationToken",
];

/// The most locations that are read of one request.
const LOCATIONS_MAX: usize = 200_000;
/// Each location is read with the whole query, so a query that is twice as long halves their number.
const USUAL_QUERY_BYTES: usize = 8 << 10;

/// What a request says about one vehicle.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Report {
    /// A checked fix.
    Position { vehicle: Vehicle, fix: Fix },
    /// A sign of life with no position.
    Heartbeat,
    /// Final: sending it again will not help.
    Refused { vehicle: Option<Vehicle>, reason: String },
    /// The same, of a request that has alarms.
    Unplaced { vehicle: Option<Vehicle>, reason: String, fix: crate::Stranded },
}

impl Report {
    /// Refuses it for a fault of its whole request. That costs no alarm.
    pub fn refuse(self, reason: &str) -> Self {
        let reason = reason.into();
        match self {
            Self::Position { vehicle, fix } if !fix.alarms.is_empty() => {
                let fix = Ok(Fix::unplaced(Some(fix.time_ms), fix.alarms));
                Self::Unplaced { vehicle: Some(vehicle), reason, fix }
            }
            Self::Position { vehicle, .. } => Self::Refused { vehicle: Some(vehicle), reason },
            Self::Heartbeat => Self::Refused { vehicle: None, reason },
            Self::Refused { vehicle, .. } => Self::Refused { vehicle, reason },
            Self::Unplaced { vehicle, fix, .. } => Self::Unplaced { vehicle, reason, fix },
        }
    }

    /// The refusal of a body that is not read, which tells of the alarms that it names.
    pub fn unread(body: &[u8], reason: String) -> Self {
        Self::Refused { vehicle: None, reason }.losing(body)
    }

    /// One refusal for many reports, whose alarms are then not stored.
    pub fn in_place_of(reports: &[Self], reason: String) -> Self {
        Self::refusal(None, reason, Self::alarms_of(reports))
    }

    fn refusal(vehicle: Option<Vehicle>, reason: String, lost: Alarms) -> Self {
        match lost.is_empty() {
            true => Self::Refused { vehicle, reason },
            false => Self::Unplaced { vehicle, reason, fix: Err(lost) },
        }
    }

    fn alarms_of(reports: &[Self]) -> Alarms {
        reports.iter().map(Self::alarms).fold(Alarms::NONE, Alarms::union)
    }

    pub fn is_unplaced(&self) -> bool {
        matches!(self, Self::Unplaced { .. })
    }

    /// Has a refusal tell of the alarms in a body that was not read.
    fn losing(self, body: &[u8]) -> Self {
        let Self::Refused { vehicle, reason } = self else { return self };
        Self::refusal(vehicle, reason, alarms_in(body))
    }

    /// Those that it has, whether or not they can be stored.
    fn alarms(&self) -> Alarms {
        match self {
            Self::Position { fix, .. } | Self::Unplaced { fix: Ok(fix), .. } => fix.alarms,
            Self::Unplaced { fix: Err(lost), .. } => *lost,
            Self::Heartbeat | Self::Refused { .. } => Alarms::NONE,
        }
    }

    fn time_ms(&self) -> Option<Millis> {
        match self {
            Self::Position { fix, .. } | Self::Unplaced { fix: Ok(fix), .. } => Some(fix.time_ms),
            _ => None,
        }
    }
}

/// Has the reports tell of every alarm in their body. One in a place that is not read belongs to the
/// only refusal, or else is a further row.
fn account_for(body: &[u8], mut reports: Vec<Report>) -> Vec<Report> {
    let told = Report::alarms_of(&reports);
    let untold = alarms_in(body).each().filter(|it| !told.contains(*it));
    let Some(lost) = untold.reduce(Alarms::union) else { return reports };
    if let [Report::Refused { vehicle, reason }] = &reports[..] {
        return vec![Report::refusal(vehicle.clone(), reason.clone(), lost)];
    }
    reports.push(Report::refusal(None, "it is under a key that is not read".into(), lost));
    reports
}

impl FromIterator<Report> for Parsed {
    /// Each report is a row, and a heartbeat is neither a fix nor a refusal.
    fn from_iter<I: IntoIterator<Item = Report>>(reports: I) -> Self {
        let mut parsed = Self::default();
        for (index, report) in reports.into_iter().enumerate() {
            match report {
                Report::Position { vehicle, fix } => {
                    parsed.fixes.push(vehicle.as_bytes(), &fix).expect("a report's fix is checked");
                    parsed.indexes.push(index as u32);
                }
                Report::Refused { vehicle, reason } => {
                    parsed.refused.push((index, reason));
                    parsed.refused_vehicles.push(vehicle);
                }
                Report::Unplaced { vehicle, reason, fix } => {
                    parsed.refused_alarms.push((index, fix));
                    parsed.refused.push((index, reason));
                    parsed.refused_vehicles.push(vehicle);
                }
                Report::Heartbeat => {}
            }
        }
        parsed
    }
}

/// A field, the rank of its name, its text, and the unit that the name implies.
type GivenMark<'a> = (Field, usize, Cow<'a, str>, LengthUnit);

/// A request's fields as text, or those of one of its levels: the query, a JSON body, a location.
#[derive(Clone, Default)]
struct Request<'a> {
    texts: [Cow<'a, str>; Field::COUNT],
    /// Every ID that any level gives, with its name.
    ids: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    /// Every quality and hemisphere that any level gives.
    marks: Vec<GivenMark<'a>>,
    /// Names and values that are not the protocol's.
    others: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    /// Whether it has a place for a position, even an empty one.
    means_position: bool,
    /// Those of every level.
    alarms: Alarms,
    speed_unit: Option<SpeedUnit>,
    /// Whether its speed is that of OsmAnd's JSON, and so in m/s. Others are in knots.
    has_json_speed: bool,
    in_utc: InUtc,
    fault: Option<Fault>,
    /// Two names could be the time. An inner level's time settles that.
    time_fault: Option<Fault>,
}

/// Reads a request to the OsmAnd endpoint. A fix without a time gets `now_ms`.
pub fn osmand(
    query: &str,
    content_type: Option<&str>,
    body: &[u8],
    now_ms: Millis,
    options: &ReadOptions,
) -> Vec<Report> {
    let is_json =
        content_type.is_some_and(|name| name.to_ascii_lowercase().starts_with("application/json"));
    let body = decoded(body);
    let body = body.trim_ascii();
    if (is_json && !body.is_empty()) || body.starts_with(b"{") {
        return account_for(body, osmand_json(query, &json::standard(body), now_ms, options));
    }
    let mut request = Request::default();
    request.take_form(body);
    request.take_form(query.as_bytes());
    request.take_aliases(options);
    account_for(body, vec![request.report(Some(now_ms), options)])
}

fn osmand_json(query: &str, body: &[u8], now_ms: Millis, options: &ReadOptions) -> Vec<Report> {
    let (mut common, mut level) = (Request::default(), Request::default());
    common.take_form(query.as_bytes());
    common.take_aliases(options);
    let root = match Object::parse(body) {
        Ok(root) => root,
        Err(fault) => {
            common.fault = Some(fault);
            return vec![common.report(Some(now_ms), options)];
        }
    };
    level.take_json(&root, &[(Field::Vehicle, "device_id"), (Field::Time, "timestamp")]);
    let is_plural = root.get("location").is_none()
        && root.get("locations").is_some_and(|it| it.get().contains("\"coords\""));
    let key = if is_plural { "locations" } else { "location" };
    level.take_others(&root, &["device_id", key]);
    let location = level.take_once(&root, key);
    if location.is_none() {
        level.take_json(&root, &[(Field::Speed, "speed"), (Field::Heading, "heading")]);
    }
    common.take_level(level, options);
    let has_vehicle = check_vehicle(common.id(options).0.as_bytes()).is_ok();
    let count_max = LOCATIONS_MAX / query.len().div_ceil(USUAL_QUERY_BYTES).max(1);
    let count = location.and_then(|it| serde_json::from_str::<Vec<IgnoredAny>>(it).ok());
    if count.is_some_and(|it| it.len() > count_max) {
        let reason = format!("a request may have {count_max} locations; send fewer");
        return vec![Report::refusal(None, reason, common.alarms.union(alarms_in(body)))];
    }
    // An app that syncs in batches sends an array of locations.
    let locations = location.filter(|_| has_vehicle).map_or(vec![], |location| {
        let batch = serde_json::from_str::<Vec<&serde_json::value::RawValue>>(location);
        batch.map_or(vec![location], |batch| batch.iter().map(|raw| raw.get()).collect())
    });
    if location.is_some() {
        common.others.clear();
    }
    if locations.is_empty() {
        return vec![common.report(Some(now_ms), options)];
    }
    let own_alarms = std::mem::take(&mut common.alarms);
    let report = |location: &str, alarms| {
        let (mut request, mut level) = (Request { alarms, ..common.clone() }, Request::default());
        match Object::parse(location.as_bytes()) {
            Ok(location) => {
                let coords = location.child("coords");
                level.take_json(&location, &[(Field::Time, "timestamp")]);
                level.take_json(
                    &location.child("extras"),
                    &[(Field::Alarm, "alarm"), (Field::Alarm, "alarms")],
                );
                level.take_json(&coords, &COORDINATES);
                level.take_json(&coords, &[(Field::Heading, "heading")]);
                level.take_others(&location, &["timestamp", "coords"]);
                level.take_others(&coords, &COORDINATES.map(|(_, key)| key));
                level.means_position |= level.take_once(&location, "coords").is_some();
            }
            Err(fault) => level.fault = Some(fault),
        }
        request.take_level(level, options);
        request.report(Some(now_ms), options).losing(location.as_bytes())
    };
    let mut reports = Vec::from_iter(locations.iter().map(|it| report(it, Alarms::NONE)));
    // The request's own alarms were raised once, so only its latest location has them.
    if !own_alarms.is_empty() {
        let alarmed = locations.iter().map(|it| report(it, own_alarms)).enumerate();
        let latest =
            alarmed.max_by_key(|(at, it)| (reports[*at] != Report::Heartbeat, it.time_ms()));
        latest.into_iter().for_each(|(at, it)| reports[at] = it);
    }
    reports
}

const COORDINATES: [(Field, &str); 4] = [
    (Field::Lat, "latitude"),
    (Field::Lon, "longitude"),
    (Field::Speed, "speed"),
    (Field::Accuracy, "accuracy"),
];

/// A position that is older than its message by more is a copy of an earlier one.
const FRESH_MS: Millis = 5_000;

/// Reads one position forwarded by a Traccar server.
///
/// Traccar gives a message without a fix the last one's place and `fixTime`. Its alarms are then a
/// report of their own, at `deviceTime`, or each would be a repeat of the first.
pub fn traccar(body: &[u8], options: &ReadOptions) -> Vec<Report> {
    let root = match Object::parse(body) {
        Ok(root) => root,
        Err(fault) => return vec![Report::unread(body, fault.to_string())],
    };
    let mut request = Request::default();
    let position = root.child("position");
    request.take_json(&root.child("device"), &[(Field::Vehicle, "uniqueId")]);
    request.take_json(&position, &COORDINATES);
    let rest = [(Field::Time, "fixTime"), (Field::Heading, "course"), (Field::Valid, "valid")];
    request.take_json(&position, &rest);
    let attributes =
        [(Field::Approximate, "approximate"), (Field::Alarm, "alarm"), (Field::Alarm, "alarms")];
    request.take_json(&position.child("attributes"), &attributes);
    let sent = position.get("deviceTime").filter(|_| !request.alarms.is_empty());
    let sent_ms = sent.and_then(|it| options.parse_time(&value_text(it)).ok());
    let own = Ok(Fix::unplaced(sent_ms, request.alarms));
    let is_copy = |fix: &Fix| sent_ms > Some(fix.time_ms + FRESH_MS);
    let reports = match request.report(None, options) {
        Report::Position { vehicle, fix } if is_copy(&fix) => {
            let reason = "the position is older than the message's alarm".into();
            let alarm = Report::Unplaced { vehicle: Some(vehicle.clone()), reason, fix: own };
            vec![Report::Position { vehicle, fix: Fix { alarms: Alarms::NONE, ..fix } }, alarm]
        }
        Report::Unplaced { vehicle, reason, fix: Ok(fix) } if is_copy(&fix) => {
            vec![Report::Unplaced { vehicle, reason, fix: own }]
        }
        report => vec![report],
    };
    account_for(body, reports)
}

impl<'a> Request<'a> {
    fn take_form(&mut self, form: &'a [u8]) {
        for (key, value) in form_urlencoded::parse(form) {
            let field = match &*key {
                "id" | "deviceid" => Field::Vehicle,
                "timestamp" => Field::Time,
                "lat" => Field::Lat,
                "lon" => Field::Lon,
                "speed" => Field::Speed,
                "bearing" | "heading" => Field::Heading,
                "valid" => Field::Valid,
                "accuracy" => Field::Accuracy,
                "location" => Field::Lat,
                "speed_unit" => {
                    self.speed_unit = SpeedUnit::from_str(&value, true).ok();
                    if self.speed_unit.is_none() {
                        self.fault = Some(Cause::SpeedUnit.at(value.as_bytes()));
                    }
                    continue;
                }
                _ => {
                    self.take_other(key, value);
                    continue;
                }
            };
            self.means_position |= matches!(field, Field::Lat | Field::Lon);
            // The form decoder puts this character for bytes that are not UTF-8.
            if field == Field::Vehicle && value.contains(char::REPLACEMENT_CHARACTER) {
                self.fault = Some(Cause::from(convoy_core::Invalid::VehicleNotText).at(b""));
                continue;
            }
            match field {
                Field::Lat if key == "location" => self.take_location(&value),
                Field::Vehicle => self.ids.push((key, value)),
                Field::Time => self.set(field, restore_plus(value)),
                _ => self.set(field, value),
            }
        }
    }

    fn set(&mut self, field: Field, value: Cow<'a, str>) {
        if Field::QUALITIES.contains(&field) {
            return self.marks.push((field, 0, value, LengthUnit::default()));
        }
        if field == Field::Alarm {
            let mut fields = Fields::default();
            fields.set(field, value.as_bytes());
            return self.alarms = self.alarms.union(fields.alarms());
        }
        let known = &mut self.texts[field as usize];
        if value.is_empty() {
            return;
        }
        // Several positions in one request: to save the last would lose the rest unseen.
        let number = |text: &str| decimal::parse(text.as_bytes(), 7);
        let is_same = match field {
            Field::Lat | Field::Lon => number(known) == number(&value),
            _ => field != Field::Time || *known == value,
        };
        if !known.is_empty() && !is_same {
            self.fault = Some(Cause::Twice(field).at(b""));
        }
        *known = value;
    }

    /// Adds what a level inside this one says. Its time is the position's, and not the request's.
    fn take_level(&mut self, mut level: Self, options: &ReadOptions) {
        level.take_aliases(options);
        let (outer, inner) = (self.best_ranks(), level.best_ranks());
        if !level.texts[Field::Time as usize].is_empty() {
            (self.texts[Field::Time as usize], self.time_fault) = ("".into(), level.time_fault);
            self.in_utc = level.in_utc;
        }
        self.has_json_speed |= !level.texts[Field::Speed as usize].is_empty();
        for (field, text) in Field::ALL.into_iter().zip(level.texts) {
            self.set(field, text);
        }
        // No outer name hides the level's best mark, unless that is a last resort.
        self.marks.extend(level.marks.into_iter().map(|(field, rank, text, unit)| {
            let counts = rank == inner[field as usize] && rank <= VAGUE;
            (field, if counts { rank.min(outer[field as usize]) } else { rank }, text, unit)
        }));
        self.alarms = self.alarms.union(level.alarms);
        self.ids.extend(level.ids);
        self.others.extend(level.others);
        self.means_position |= level.means_position;
        self.fault = level.fault.or(self.fault.take());
    }

    /// The value of a key that holds positions, of which a second would be lost.
    fn take_once(&mut self, object: &Object<'a>, key: &str) -> Option<&'a str> {
        if object.members().filter(|(name, _)| *name == key).count() > 1 {
            self.fault = Some(Cause::Twice(Field::Lat).at(key.as_bytes()));
        }
        object.get(key).map(|raw| raw.get())
    }

    fn take_other(&mut self, key: Cow<'a, str>, value: Cow<'a, str>) {
        if Field::Alarm.fit(&key, &ReadOptions::default()).is_some() {
            self.set(Field::Alarm, value);
        } else if !ASIDES.contains(&&*key) {
            self.others.push((key, value));
        }
    }

    fn take_others(&mut self, object: &Object<'a>, taken: &[&str]) {
        for (key, raw) in object.members().filter(|(key, _)| !taken.contains(&&***key)) {
            self.take_other(key.clone(), value_text(raw));
        }
    }

    /// Takes each mark, and a missing time or position, from the names that a file's columns may have.
    fn take_aliases(&mut self, options: &ReadOptions) {
        for (name, value) in &self.others {
            let unit = || LengthUnit::split_off(&simplify(name)).1;
            let mark =
                |field: Field| Some((field, field.fit(name, options)?, value.clone(), unit()));
            self.marks
                .extend(Field::QUALITIES.into_iter().chain(Field::HEMISPHERES).find_map(mark));
        }
        let lacks = |field: Field| self.texts[field as usize].is_empty();
        if self.others.is_empty() || ![Field::Time, Field::Lat, Field::Lon].into_iter().any(lacks) {
            return;
        }
        // An empty time must not hide one under a lesser name.
        let is_no_time = |(name, value): &&(Cow<str>, Cow<str>)| {
            value.is_empty() && Field::Time.fit(name, options).is_some()
        };
        let given: Vec<_> = self.others.iter().filter(|other| !is_no_time(other)).collect();
        let names: Vec<_> = given.iter().map(|(name, _)| name).collect();
        let mapping = Mapping::new(&names, options, false);
        for field in [Field::Time, Field::Date, Field::SpareDate, Field::Lat, Field::Lon] {
            let (Some(at), "") = (mapping.column(field), &*self.texts[field as usize]) else {
                continue;
            };
            let value = given[at].1.clone();
            self.in_utc.time |= field == Field::Time && mapping.in_utc.time;
            self.texts[field as usize] =
                if field == Field::Time { restore_plus(value) } else { value };
            self.means_position |= matches!(field, Field::Lat | Field::Lon);
            if let Some(fault) = mapping.ambiguity_of(field, &names) {
                let place =
                    if field == Field::Time { &mut self.time_fault } else { &mut self.fault };
                *place = Some(Cause::Twice(field).at(fault.value.as_bytes()));
            }
        }
    }

    fn take_location(&mut self, location: &str) {
        let parts: Vec<&str> = location.split(',').collect();
        let [lat, lon] = parts[..] else {
            self.fault = Some(Cause::Location.at(location.as_bytes()));
            return;
        };
        self.set(Field::Lat, lat.to_owned().into());
        self.set(Field::Lon, lon.to_owned().into());
    }

    fn take_json(&mut self, object: &Object<'a>, keys: &[(Field, &str)]) {
        for (name, raw) in object.members() {
            let Some(&(field, _)) = keys.iter().find(|(_, key)| key == name) else { continue };
            match if field == Field::Vehicle { check_id(raw) } else { Ok(()) } {
                Ok(()) if field == Field::Vehicle => self.ids.push((name.clone(), value_text(raw))),
                Ok(()) => self.set(field, value_text(raw)),
                Err(fault) => self.fault = Some(fault),
            }
        }
    }

    /// The last ID, and a fault if another differs. `vehicle_column` chooses among them by name.
    fn id(&self, options: &ReadOptions) -> (&str, Option<Fault>) {
        let given = || self.ids.iter().filter(|(_, id)| !id.is_empty());
        let is_named = |name: &str| options.vehicle_column.as_deref() == Some(name);
        let has_named = given().any(|(name, _)| is_named(name));
        let mut ids = given().filter(|(name, _)| !has_named || is_named(name));
        let Some((name, id)) = ids.next_back() else { return ("", None) };
        let fault = ids.find(|(_, other)| other != id).map(|(other_name, other)| {
            Cause::TwoVehicles.at(format!("{other_name}={other} and {name}={id}").as_bytes())
        });
        (id, fault)
    }

    fn given_marks(&self) -> impl Iterator<Item = &GivenMark<'a>> {
        self.marks.iter().filter(|(_, _, text, _)| !text.is_empty())
    }

    /// For each field, the rank of the best name among its marks.
    fn best_ranks(&self) -> [usize; Field::COUNT] {
        let mut best = [usize::MAX; Field::COUNT];
        for &(field, rank, ..) in self.given_marks() {
            best[field as usize] = rank.min(best[field as usize]);
        }
        best
    }

    /// Reads the fix. As in a file, any mark can refuse it, but a last resort gives way to a better
    /// name.
    fn read<'b>(&'b self, mut fields: Fields<'b>, options: &ReadOptions) -> Result<Fix, Fault> {
        let best = self.best_ranks();
        let counts = |&&(field, rank, ..): &&GivenMark| {
            rank == best[field as usize] || field.always_counts(rank, options)
        };
        // Satellites count only where the other marks do not vouch for the position.
        let marks =
            |are_last| self.given_marks().filter(move |it| (it.0 == Field::Satellites) == are_last);
        for (field, _, text, accuracy_unit) in marks(false).chain(marks(true)).filter(counts) {
            let differs = |known: &[u8]| !known.eq_ignore_ascii_case(text.trim().as_bytes());
            if Field::HEMISPHERES.contains(field) && fields.get(*field).is_some_and(differs) {
                return Err(Cause::Twice(*field).at(text.as_bytes()));
            }
            fields.set_mark(*field, text.as_bytes(), *accuracy_unit);
            fields.check_quality(options)?;
        }
        let unit = if self.has_json_speed { SpeedUnit::Mps } else { SpeedUnit::Knots };
        fields
            .read(options, self.speed_unit.unwrap_or(unit))
            .map(|(fix, _)| Fix { alarms: fix.alarms.with(self.alarms), ..fix })
    }

    /// `now_ms` is the time of a fix that gives none, where the protocol allows that.
    fn report(&self, now_ms: Option<Millis>, options: &ReadOptions) -> Report {
        let mut digits = itoa::Buffer::new();
        let mut fields = Fields::all(|field| self.texts[field as usize].as_bytes(), self.in_utc);
        let mut options = Cow::Borrowed(options);
        if let Some(now_ms) = now_ms.filter(|_| self.texts[Field::Time as usize].is_empty()) {
            fields.set(Field::Time, digits.format(now_ms).as_bytes());
            options.to_mut().time_format = None;
        }
        let options = &*options;
        let (id, id_fault) = self.id(options);
        let has_two_ids = id_fault.is_some();
        let vehicle = check_vehicle(id.as_bytes()).map(|()| Vehicle::new(id));
        let (vehicle, fault) =
            match (vehicle, self.fault.as_ref().or(self.time_fault.as_ref()).cloned().or(id_fault))
            {
                (vehicle, Some(fault)) => (vehicle.ok(), fault),
                (Err(why), None) => (None, Cause::from(why).at(b"")),
                (Ok(vehicle), None) if !self.means_position && now_ms.is_some() => {
                    match self.others.first() {
                        Some((name, _)) => {
                            (Some(vehicle), Cause::NotUnderstood.at(name.as_bytes()))
                        }
                        None if self.alarms.is_empty() => return Report::Heartbeat,
                        None => (Some(vehicle), Cause::Missing(Field::Lat).at(b"")),
                    }
                }
                (Ok(vehicle), None) => match self.read(fields, options) {
                    Ok(fix) => return Report::Position { vehicle, fix },
                    Err(fault) => (Some(vehicle), fault),
                },
            };
        let reason = fault.to_string();
        if self.alarms.is_empty() {
            return Report::Refused { vehicle, reason };
        }
        let fix = if has_two_ids { Err(self.alarms) } else { fields.strand(self.alarms, options) };
        Report::Unplaced { vehicle, reason, fix }
    }
}

/// A `+` that a sender did not escape arrives as a space, as in `2026-06-01T10:00:00 02:00`.
fn restore_plus(time: Cow<'_, str>) -> Cow<'_, str> {
    if time.contains('T') && time.ends_with(|c: char| c.is_ascii_digit()) && !time.contains('+') {
        return time.replacen(' ', "+", 1).into();
    }
    time
}
