//! Alarms as a Parquet list or struct, whose leaves together mean what the same JSON does.

use convoy_core::Alarms;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

use super::column::{Cells, Column};
use crate::ReadOptions;
use crate::row::{Field, alarms, alarms_under};

/// The name of the list or struct of alarms that a leaf is in, as `alarms` for `alarms.list.element`.
fn nest_of(leaf: &ColumnDescriptor, options: &ReadOptions) -> Option<String> {
    let parts = leaf.path().parts();
    let mut outer = (1..parts.len()).map(|count| parts[..count].join("."));
    outer.find(|it| Field::Alarm.fit(it, options).is_some())
}

/// The name of each leaf, and then of each nest. A leaf in a list of alarms has none of its own.
pub(super) fn names(schema: &SchemaDescriptor, options: &ReadOptions) -> Vec<String> {
    let (mut names, mut nests) = (Vec::new(), Vec::new());
    for leaf in schema.columns() {
        let nest = nest_of(leaf, options);
        let is_nameless = nest.is_some() && leaf.max_rep_level() > 0;
        names.push(if is_nameless { String::new() } else { leaf.path().string() });
        nests.extend(nest);
    }
    nests.dedup();
    [names, nests].concat()
}

/// Each leaf, with the alarms that its path names.
pub(super) struct Nest(Vec<(Column, Alarms)>);

impl Nest {
    pub fn new(group: &dyn RowGroupReader, name: &str, options: &ReadOptions) -> Result<Self> {
        let mut leaves = Vec::new();
        for (at, leaf) in group.metadata().schema_descr().columns().iter().enumerate() {
            if nest_of(leaf, options).is_none_or(|it| it != name) {
                continue;
            }
            let path = leaf.path().string();
            // The format's name for a map's keys, and that of older writers.
            if path.ends_with(".key_value.key") || path.ends_with(".map.key") {
                return Err(ParquetError::General(format!("column {name} holds a map")));
            }
            let named = path[name.len()..].split('.').map(|it| Alarms::named_in(it.as_bytes()));
            let named = named.fold(Alarms::NONE, Alarms::union);
            leaves.push((Column::new(group, at, false, true)?, named));
        }
        Ok(Self(leaves))
    }

    pub fn read(&mut self, rows: usize) -> Result<Cells> {
        let (mut all, mut text) = (vec![Alarms::NONE; rows], Vec::new());
        for (leaf, named) in &mut self.0 {
            let cells = leaf.read(rows)?;
            for (at, row) in all.iter_mut().enumerate().filter(|it| !cells.is_null(it.0)) {
                text.clear();
                cells.write(at, &mut text);
                *row = row.union(alarms_under(*named, alarms(&text)));
            }
        }
        Ok(Cells::of_texts(all.iter().map(|it| (!it.is_empty()).then(|| it.to_string()))))
    }
}
