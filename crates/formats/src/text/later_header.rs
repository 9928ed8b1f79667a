//! What a line of names below a CSV header means for the rows after it.

use crate::ReadOptions;
use crate::row::{Field, Mapping, VAGUE, simplify};

pub(super) enum Line {
    /// The header again, as between joined files.
    Repeat,
    /// A bad row, labels, or a header that puts the same things in the same columns.
    Harmless,
    OtherHeader,
}

/// The first header, and the fields of the line under it, which may be labels for its columns.
pub(super) struct Header<'a> {
    pub names: &'a [String],
    pub mapping: &'a Mapping,
    pub next_line: &'a [String],
}

impl Header<'_> {
    /// Judges the fields of a record that could not be read as a row.
    pub fn judge(&self, line: &[String], options: &ReadOptions) -> Line {
        let time = self.mapping.column(Field::Time).and_then(|at| line.get(at));
        let starts_as_row = time.is_some_and(|it| it.starts_with(|c: char| c.is_ascii_digit()));
        // After a file with no last line end, the first name is part of that file's last field.
        let glued = line.get(self.names.len() - 1..).unwrap_or_default();
        if glued.len() > 1 && is_same(&glued[1..], &self.names[1..]) {
            return Line::Harmless;
        }
        if is_same(line, self.names) {
            return Line::Repeat;
        }
        let names = if starts_as_row { glued } else { line };
        let new = Mapping::new(names, options, self.mapping.column(Field::Received).is_some());
        let point = |mapping: &Mapping| [Field::Lat, Field::Lon].map(|it| mapping.column(it));
        let [lat, lon] = point(&new);
        // Two words alone may be data: `LAT` is a country, and `LNG` a fuel.
        let is_header = lat.and(lon).is_some()
            && (new.required_found() > 2 || point(self.mapping).contains(&lat));
        let is_labels = || {
            is_same(line, self.next_line)
                && point(&new) == point(self.mapping)
                && !self.has_a_name_moved(line)
        };
        match !is_header || (!starts_as_row && (is_labels() || self.is_alike(line, &new, options)))
        {
            true => Line::Harmless,
            false => Line::OtherHeader,
        }
    }

    fn has_a_name_moved(&self, line: &[String]) -> bool {
        let old: Vec<_> = self.names.iter().map(|name| simplify(name)).collect();
        let mut new = line.iter().map(|name| simplify(name)).enumerate();
        new.any(|(at, name)| !name.is_empty() && old.get(at) != Some(&name) && old.contains(&name))
    }

    /// Whether rows under `names` mean the same when they are read under the first header.
    fn is_alike(&self, names: &[String], new: &Mapping, options: &ReadOptions) -> bool {
        let is_clear = |name| Field::Vehicle.fit(name, options).is_some_and(|rank| rank < VAGUE);
        self.mapping.marks == new.marks
            && Field::ALL.into_iter().all(|field| {
                match (self.mapping.column(field), new.column(field)) {
                    (None, Some(_)) => matches!(field, Field::Speed | Field::Heading),
                    (old, new) if old != new => false,
                    (Some(_), _) if field == Field::Speed => {
                        new.speed_unit == self.mapping.speed_unit
                    }
                    (Some(_), _) if field == Field::Accuracy => {
                        new.accuracy_unit == self.mapping.accuracy_unit
                    }
                    (Some(_), _) if field == Field::Time => {
                        new.in_utc.time == self.mapping.in_utc.time
                    }
                    (Some(_), _) if field == Field::Received => {
                        new.in_utc.received == self.mapping.in_utc.received
                    }
                    (Some(at), _) if field == Field::Vehicle => {
                        let (old, new) = (&self.names[at], &names[at]);
                        simplify(old) == simplify(new) || (is_clear(old) && is_clear(new))
                    }
                    _ => true,
                }
            })
    }
}

fn is_same(one: &[String], other: &[String]) -> bool {
    one.len() == other.len() && one.iter().zip(other).all(|(a, b)| simplify(a) == simplify(b))
}
