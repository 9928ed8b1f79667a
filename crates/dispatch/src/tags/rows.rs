//! Changes to tags, as CSV or JSON, and what they do to the table.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_api::Tenant;
use convoy_core::{Vehicle, check_vehicle};
use serde::Deserialize;
use utoipa::ToSchema;

use super::{BUCKETS, Bucket, Tagged, Tags, VEHICLES_MAX, WATCHED_MAX, bucket_of};
use crate::incidents::export::{inert, restored};

pub const WORD_BYTES_MAX: usize = 100;
/// A bucket is written whole once more of its rows have changed than this, or than one in so many.
const RECENT_ROWS_MAX: usize = 64;
const RECENT_ONE_IN: usize = 16;
const COLUMNS: [&str; 4] = ["vehicle", "owner", "cargo", "watched"];

/// A field that is left out stays as it is. An empty word removes that tag.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = TagRow)]
pub struct Row {
    #[schema(value_type = String)]
    pub(super) vehicle: Vehicle,
    #[schema(value_type = Option<String>)]
    pub(super) owner: Option<Vehicle>,
    #[schema(value_type = Option<String>)]
    pub(super) cargo: Option<Vehicle>,
    pub(super) watched: Option<bool>,
}

pub struct Edits {
    /// The rows of each bucket, in the order given.
    rows: Vec<Vec<Row>>,
    /// Who makes them, unless it is the service.
    pub tenant: Option<Tenant>,
    /// The tags of which their author has agreed to what is replaced. No later one may be.
    pub agreed: Option<Arc<Tags>>,
}

impl Edits {
    fn new() -> Self {
        Self { rows: (0..BUCKETS).map(|_| Vec::new()).collect(), tenant: None, agreed: None }
    }

    fn push(&mut self, row: Row) -> Result<(), String> {
        check_vehicle(row.vehicle.as_bytes()).map_err(|why| why.to_string())?;
        let is_fit =
            |word: &Vehicle| word.len() <= WORD_BYTES_MAX && !word.contains(char::is_control);
        if !row.owner.iter().chain(&row.cargo).all(is_fit) {
            return Err(format!("an owner or cargo is up to {WORD_BYTES_MAX} bytes on one line"));
        }
        let bucket = &mut self.rows[bucket_of(&row.vehicle)];
        if bucket.len() > 2 * VEHICLES_MAX / BUCKETS {
            return Err(format!("a cluster holds tags for {VEHICLES_MAX} vehicles"));
        }
        bucket.push(row);
        Ok(())
    }

    /// The same rows, of a tenant's own vehicles.
    pub fn of_tenant(self, tenant: &Tenant) -> Result<Self, String> {
        let mut edits = Self { tenant: Some(tenant.clone()), ..Self::new() };
        for row in self.rows.into_iter().flatten() {
            let vehicle = tenant.stored(&row.vehicle).map_err(|why| why.to_string())?;
            edits.push(Row { vehicle, ..row })?;
        }
        Ok(edits)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter().flatten()
    }

    pub fn count(&self) -> usize {
        self.rows.iter().map(Vec::len).sum()
    }

    pub fn only_removes(&self) -> bool {
        self.iter().all(|row| {
            row.watched != Some(true) && row.owner.iter().chain(&row.cargo).all(|it| it.is_empty())
        })
    }
}

pub fn read_json(body: &[u8]) -> Result<Edits, String> {
    let rows: Vec<Row> = convoy_api::read_json(body).map_err(|why| why.to_string())?;
    let mut edits = Edits::new();
    for (number, row) in (1..).zip(rows) {
        edits.push(row).map_err(|why| format!("row {number}: {why}"))?;
    }
    Ok(edits)
}

fn read_watched(text: &str) -> Result<bool, String> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "yes" | "1" => Ok(true),
        "false" | "no" | "0" | "" => Ok(false),
        _ => Err(format!("watched is {text:?}; allowed: true, yes, 1, false, no, 0 or nothing")),
    }
}

/// The place of each of [`COLUMNS`] in the header.
fn read_header(header: &csv::StringRecord) -> Result<[Option<usize>; 4], String> {
    let mut places = [None; 4];
    for (place, name) in header.iter().enumerate() {
        let Some(column) = COLUMNS.iter().position(|it| it.eq_ignore_ascii_case(name)) else {
            let name = &name[..name.floor_char_boundary(80)];
            return Err(format!(
                "the header has the column {name:?}; allowed: vehicle, owner, cargo and watched, \
                 with commas between"
            ));
        };
        if places[column].replace(place).is_some() {
            return Err(format!("the header has {name} twice"));
        }
    }
    if places[0].is_none() || header.len() < 2 {
        return Err("the header needs vehicle, and one of owner, cargo and watched".into());
    }
    Ok(places)
}

pub fn read_csv(body: &[u8]) -> Result<Edits, String> {
    let at = |position: Option<&csv::Position>, why: String| {
        format!("line {}: {why}", position.map_or(1, |it| line_at(body, it.byte() as usize)))
    };
    let explain = |error: csv::Error| {
        let why = match error.kind() {
            csv::ErrorKind::Utf8 { .. } => "save the file as UTF-8".into(),
            csv::ErrorKind::UnequalLengths { expected_len, len, .. } => {
                format!("it has {len} cells, and the header has {expected_len}")
            }
            _ => error.to_string(),
        };
        at(error.position(), why)
    };
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(body);
    let places = read_header(reader.headers().map_err(explain)?)?;
    let (mut edits, mut record) = (Edits::new(), csv::StringRecord::new());
    while reader.read_record(&mut record).map_err(explain)? {
        if record.iter().all(str::is_empty) {
            continue;
        }
        let [vehicle, owner, cargo, watched] = places.map(|place| record.get(place?));
        let row = watched.map(read_watched).transpose().and_then(|watched| {
            let vehicle = vehicle.unwrap_or_default();
            if is_rounded(vehicle) {
                return Err(format!("a spreadsheet has rounded the ID {vehicle}; save it as text"));
            }
            let (owner, cargo) = (owner.map(from_cell), cargo.map(from_cell));
            edits.push(Row { vehicle: from_cell(vehicle), owner, cargo, watched })
        });
        row.map_err(|why| at(record.position(), why))?;
    }
    Ok(edits)
}

/// The line of the record that the reader has found from this byte on. Its own count stops before the
/// breaks that it skips there, which in a file with CRLF include the end of the line before.
fn line_at(body: &[u8], byte: usize) -> usize {
    let skipped = body[byte..].iter().take_while(|it| matches!(it, b'\r' | b'\n')).count();
    1 + body[..byte + skipped].iter().filter(|it| **it == b'\n').count()
}

/// Such as `3.56938E+14`.
fn is_rounded(vehicle: &str) -> bool {
    vehicle.contains("E+") && vehicle.parse::<f64>().is_ok()
}

/// Whether the reader would trim it, once any apostrophes around it are gone.
fn is_padded(text: &str) -> bool {
    let bare = text.trim_matches('\'');
    bare.trim() != bare
}

/// A text as the export has it: safe in a spreadsheet, and read back as it was.
pub fn to_cell(text: &str) -> Cow<'_, str> {
    match inert(text) {
        cell if is_padded(&cell) => format!("'{cell}'").into(),
        cell if is_rounded(cell.trim_start_matches('\'')) => format!("'{cell}").into(),
        cell => cell,
    }
}

fn from_cell(cell: &str) -> Vehicle {
    let bare = match cell.strip_prefix('\'') {
        Some(rest) if is_padded(cell) => rest.strip_suffix('\''),
        rest => rest.filter(|rest| is_rounded(rest.trim_start_matches('\''))),
    };
    restored(bare.unwrap_or(cell)).as_ref().into()
}

impl Tags {
    /// These tags with the edits of some buckets made.
    pub(super) fn edited(
        &self,
        edits: &Edits,
        buckets: impl Iterator<Item = usize>,
    ) -> Result<Self, String> {
        let mut tags = self.clone();
        tags.buckets.resize(BUCKETS, Default::default());
        for number in buckets.filter(|&number| !edits.rows[number].is_empty()) {
            let (changes, old) = tags.buckets[number].clone();
            let mut rows: BTreeMap<_, _> = old.rows().collect();
            for row in &edits.rows[number] {
                let seen = edits.agreed.as_ref().map(|it| it.of(&row.vehicle));
                if seen.is_some_and(|seen| row.undoes(seen, old.get(&row.vehicle))) {
                    let why = "a colleague has just changed one of these tags, so the import has \
                               stopped partway; import the file again";
                    return Err(why.into());
                }
                rows.entry(&row.vehicle).or_default().edit(row, edits.tenant.as_ref())?;
            }
            let mut new =
                Bucket::from_rows(rows.into_iter().filter(|it| it.1 != Tagged::default()));
            let changed = new.differing(&old);
            if changed.is_empty() {
                continue;
            }
            let recent = BTreeSet::from_iter(changed.into_iter().chain(&old.recent));
            (new.base, new.packed_bytes, new.recent) =
                if recent.len() > RECENT_ROWS_MAX.min(old.vehicles.len() / RECENT_ONE_IN) {
                    (changes + 1, new.pack().len(), Vec::new())
                } else {
                    (old.base, old.packed_bytes, recent.into_iter().cloned().collect())
                };
            tags.buckets[number] = (changes + 1, Arc::new(new));
        }
        if tags.count() > VEHICLES_MAX || tags.watched().count() > WATCHED_MAX {
            return Err(format!(
                "a cluster holds tags for {VEHICLES_MAX} vehicles, of which {WATCHED_MAX} may be watched"
            ));
        }
        Ok(tags)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_as_a_spreadsheet_saves_it_changes_only_the_columns_that_it_has() {
        let first = "\u{feff}Vehicle,Owner,Watched\r\n007,\"Müller, Inc\",TRUE\r\nb,x,\r\n,,\r\n";
        let tags = Tags::from_csv(first);
        let edits = read_csv(b"vehicle,cargo\n007,steel\n").unwrap();
        let tags = tags.edited(&edits, 0..BUCKETS).unwrap();
        assert_eq!(tags.of("007"), Tagged::new("Müller, Inc", "steel", 1));
        assert!(tags.of("007").has(&String::from("owner:MÜLLER, inc").try_into().unwrap()));
        let edits = read_json(br#"[{"vehicle":"b","owner":""}]"#).unwrap();
        assert_eq!(tags.edited(&edits, 0..BUCKETS).unwrap().count(), 1);
    }

    #[test]
    fn an_export_is_imported_as_it_was() {
        let pieces = ["", "'", " ", "+", "=", ";", "\"", "a", "1E+5", "＠"];
        let longer = |texts: Vec<String>| {
            Vec::from_iter(texts.iter().flat_map(|text| pieces.map(|it| format!("{text}{it}"))))
        };
        let mut texts = (0..4).fold(vec![String::new()], |texts, _| longer(texts));
        texts.retain(|text| !text.is_empty());
        let rows = texts.iter().map(|it| serde_json::json!({ "vehicle": it, "owner": it }));
        let edits = read_json(&serde_json::to_vec(&Vec::from_iter(rows)).unwrap()).unwrap();
        let tags = Tags::default().edited(&edits, 0..BUCKETS).unwrap();
        let lines =
            tags.buckets.iter().flat_map(|(_, it)| super::super::endpoints::to_csv(it, None));
        let file =
            format!("{}\n{}", COLUMNS.join(","), String::from_utf8(lines.collect()).unwrap());
        let imported = Tags::from_csv(&file);
        assert_eq!(imported.count(), tags.count());
        for text in &texts {
            assert_eq!(imported.of(text).owner, text);
            assert!(!to_cell(text).trim_start().starts_with(['+', '=', '＠']));
        }
    }

    #[test]
    fn a_file_that_cannot_be_read_names_the_cause() {
        let cases: [(&[u8], &str); 8] = [
            (b"vehicle,watched\r\na,1\r\n\r\nb,maybe\r\n", "line 4: watched"),
            (b"vehicle,watched\r\na,1\r\nb\r\n", "line 3: it has 1 cells"),
            (b"vehicle;owner\na;b\n", "with commas between"),
            (b"a,acme\n", "the column \"a\""),
            (b"vehicle,owner\na,M\xfcller\n", "UTF-8"),
            (b"vehicle,watched\na,1\nb,maybe\n", "line 3: watched"),
            (b"vehicle,watched\n3.56938E+14,1\n", "rounded"),
            (b"vehicle,watched\n,1\n", "line 2"),
        ];
        for (file, cause) in cases {
            let found = read_csv(file).err().unwrap();
            assert!(found.contains(cause), "{found}");
        }
    }
}
