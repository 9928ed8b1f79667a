//! A history written out in full, so that vehicles can be taken out of it and put into it.

use super::{Changes, History, Mark, SavedFirsts, SavedHistory};
use convoy_core::Settings;

/// A row for each slot: its final marks from slice `n-D` on, and then its first marks from `n-R` on.
pub struct Table {
    finals: usize,
    columns: Vec<Vec<Mark>>,
}

impl History {
    pub fn table(&self) -> Table {
        let mut columns = self.chain(&self.oldest, &self.settled);
        if self.rejudges() {
            columns.extend(self.chain(&self.first, &self.fresh));
        }
        Table { finals: self.settled.len() + 1, columns }
    }
}

impl Table {
    /// The bits in which each mark differs from the one before, up to the last that does.
    pub fn row(&self, slot: usize) -> Vec<u32> {
        let marks = self.columns.iter().map(|column| column.get(slot).map_or(0, |mark| mark.0));
        let flips = marks.scan(0, |before, mark| Some(mark ^ std::mem::replace(before, mark)));
        let mut row = Vec::from_iter(flips);
        row.truncate(row.iter().rposition(|flips| *flips != 0).map_or(0, |last| last + 1));
        row
    }

    pub fn set_row(&mut self, slot: usize, row: &[u32]) {
        let (mut mark, mut flips) = (0, row.iter());
        for column in &mut self.columns {
            mark ^= flips.next().unwrap_or(&0);
            column.resize(column.len().max(slot + 1), Mark::NONE);
            column[slot] = Mark(mark);
        }
    }

    pub fn into_history(self, settings: &Settings, slots: usize) -> History {
        let chain = |columns: &[Vec<Mark>]| {
            let first = columns.first().map(|marks| Changes::between(&[], marks));
            let later = columns.windows(2).map(|it| Changes::between(&it[0], &it[1]));
            Vec::from_iter(first.into_iter().chain(later))
        };
        let (finals, firsts) = self.columns.split_at(self.finals);
        let mut finals = chain(finals);
        let saved = SavedHistory { oldest: finals.remove(0), later: finals.into() };
        History::load((saved, SavedFirsts(chain(firsts))), settings, slots)
            .expect("the table has these settings' columns")
    }
}
