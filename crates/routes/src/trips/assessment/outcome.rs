//! The change that an assessment makes to the trips, as every copy applies it.

use bytemuck::Zeroable;

use super::{Assessment, PREFETCH_VIEWS, Pass, mark};
use crate::format;
use crate::knowledge::Knowledge;
use crate::trips::change::write_number;
use crate::trips::state::{State, flag};
use crate::trips::{Fleet, Note, Outcome, Trips};

/// What takes each recorder's trail to the slice's end.
fn grow_trails(pass: &Pass, assessment: &Assessment) -> Vec<(u32, Note)> {
    let recorders = assessment.due.iter().filter_map(|due| Some((due.records()?, due.at)));
    let mut recorders = Vec::from_iter(recorders);
    recorders.sort_unstable_by_key(|(index, _)| *index);
    let (mut notes, mut trails) = (Vec::with_capacity(recorders.len()), pass.batch.trails.iter());
    for some in recorders.chunks(PREFETCH_VIEWS) {
        pass.fleet.expect_views(&Vec::from_iter(some.iter().map(|(_, at)| *at)));
        let tips = Vec::from_iter(some.iter().map(|&(index, _)| {
            let hash = pass.batch.states.hashes()[index as usize];
            trails.find(|(of, _)| *of == hash).expect("it is being recorded").1.tip()
        }));
        for (&(index, at), tip) in some.iter().zip(tips) {
            let note = match pass.scene.steps(tip, at as usize) {
                Some(steps) if steps.is_empty() => continue,
                Some(steps) => Note::TrailGrew(steps),
                None => Note::TrailEnded,
            };
            notes.push((index, note));
        }
    }
    notes
}

impl Trips {
    /// The bytes for [`Self::advance`] on every copy, from an assessment of the sealed slice.
    pub fn outcome(
        &self,
        assessment: &Assessment,
        fleet: &impl Fleet,
        knowledge: &Knowledge,
    ) -> Vec<u8> {
        let pass = Pass::new(self, assessment.slice, fleet, knowledge);
        let grown = grow_trails(&pass, assessment);
        let overfull = grown.iter().filter(|(_, note)| matches!(note, Note::TrailEnded));
        let overfull = Vec::from_iter(overfull.map(|(index, _)| *index as usize));

        let mut changes = Vec::with_capacity(assessment.changes.len() + assessment.looked.len());
        let (mut removed, mut next) = (Vec::new(), 0);
        let mut begin_change = |index: usize, changes: &mut Vec<u8>| {
            write_number((index - std::mem::replace(&mut next, index + 1)) as u32, changes);
        };
        for (index, looked) in assessment.looked.iter().enumerate() {
            let mut change =
                &assessment.changes[looked.change_at as usize..][..looked.change_bytes.into()];
            if !looked.has(mark::KEPT) {
                removed.push(index as u32);
            } else if overfull.binary_search(&index).is_ok() {
                let old = pass.batch.states.get(index);
                let mut new = old;
                if !change.is_empty() {
                    new.read_change(&mut change);
                }
                new.set(flag::RECORDING, false);
                begin_change(index, &mut changes);
                old.write_change(&new, &mut changes);
            } else if !change.is_empty() {
                begin_change(index, &mut changes);
                changes.extend_from_slice(change);
            }
        }
        let mut newcomers = Vec::from_iter(&assessment.newcomers);
        newcomers.sort_unstable_by_key(|(hash, _)| *hash);
        for (index, (_, new)) in (assessment.looked.len()..).zip(&newcomers) {
            begin_change(index, &mut changes);
            State::zeroed().write_change(new, &mut changes);
        }

        // A vehicle's own notes keep their order, and the growth of its trail comes last.
        let mut notes = Vec::from_iter(assessment.notes.iter().chain(&grown));
        notes.sort_by_key(|(index, _)| *index);
        let added = newcomers.iter().map(|(hash, _)| *hash).collect();
        let outcome =
            Outcome { slice: assessment.slice, added, changes: changes.into(), removed, notes };
        format::encode(format::OUTCOME, &outcome)
    }
}
