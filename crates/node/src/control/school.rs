//! What the control log knows of routes: the knowledge for the first slice that is not settled, and
//! the latest lessons, by which other nodes bring theirs up to date.
//!
//! A lesson is learned beside the log, and in place unless a checkpoint or a pupil still reads the
//! version before. The model is saved and sent in parts, so it is never in memory twice.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use convoy_core::{Settings, Slice};
use convoy_routes::{Knowledge, Lesson};
use convoy_service::{Charter, RouteStatus};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, ready};
use serde::{Deserialize, Serialize};

use super::State;
use super::inputs::Inputs;
use crate::Compute;

/// A node that is further behind than this is sent the whole knowledge.
const LESSONS_KEPT: usize = 18;

/// Knowledge that may still be taking in its last lesson.
#[derive(Clone)]
pub struct Learning {
    knowledge: Shared<BoxFuture<'static, Knowledge>>,
    /// What status shows until then.
    before: RouteStatus,
    was_relayed: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct School {
    /// A checkpoint saves it apart.
    #[serde(skip)]
    pub knowledge: Learning,
    /// A lesson that release 0.2.0 published with a slice that is not settled.
    pub pending: Bytes,
    /// Every lesson from slice `lessons_from` on.
    lessons: VecDeque<(Slice, Bytes)>,
    lessons_from: Slice,
    pub inputs: Inputs,
}

/// The knowledge for the slice after a lesson's, in which routes have `next_mib`.
pub fn learned(mut knowledge: Knowledge, slice: Slice, lesson: &[u8], next_mib: u32) -> Knowledge {
    knowledge.learn(slice, &Lesson::from_bytes(lesson));
    knowledge.with_memory(next_mib)
}

/// The work of saving each part, which starts when it is awaited.
pub fn save_parts(knowledge: &Knowledge, compute: &Compute) -> Vec<BoxFuture<'static, Vec<u8>>> {
    let save = |number| {
        let (knowledge, compute) = (knowledge.clone(), compute.clone());
        async move { compute.run(move || knowledge.save_part(number)).await }.boxed()
    };
    (0..knowledge.parts()).map(save).collect()
}

pub async fn load_part(
    mut knowledge: Knowledge,
    part: Bytes,
    compute: &Compute,
) -> io::Result<Knowledge> {
    let load = move || knowledge.load_part(&part).map(|()| knowledge);
    compute.run(load).await.map_err(io::Error::other)
}

fn status(knowledge: &Knowledge) -> RouteStatus {
    let (census, model) = (knowledge.census(), knowledge.model());
    RouteStatus {
        trips: census.travelling,
        scorable_share: census.scorable as f64 / census.travelling.max(1) as f64,
        places: model.places() as u64,
        model_bytes: model.bytes() as u64,
        districts_given_up: model.districts_given_up() as u64,
        inputs_waiting: 0,
    }
}

impl Learning {
    pub async fn get(self) -> Knowledge {
        self.knowledge.await
    }
}

impl From<Knowledge> for Learning {
    fn from(knowledge: Knowledge) -> Self {
        Self {
            before: status(&knowledge),
            was_relayed: knowledge.is_relayed(),
            knowledge: ready(knowledge).boxed().shared(),
        }
    }
}

/// Until the charter is known.
impl Default for Learning {
    fn default() -> Self {
        Knowledge::new(Settings::default()).into()
    }
}

impl State {
    /// [`School::lessons_from`], each with the `route_memory_mib` of the slice after its own.
    pub fn lessons_with_bounds(&self, first: Slice) -> Option<Vec<(Slice, Bytes, u32)>> {
        let charter = self.topology.charter.as_ref()?;
        let with_bound = |(at, lesson)| (at, lesson, charter.for_routes(at + 1).route_memory_mib);
        Some(self.school.lessons_from(first)?.into_iter().map(with_bound).collect())
    }
}

impl School {
    pub fn new(settings: Settings, first: Slice) -> Self {
        Self { knowledge: Knowledge::new(settings).into(), lessons_from: first, ..Self::default() }
    }

    /// Moves on from a slice's `knowledge` to that which has learned its lesson.
    pub fn settle(
        &mut self,
        slice: Slice,
        knowledge: Knowledge,
        lesson: Bytes,
        charter: &Charter,
        compute: Compute,
    ) {
        let (settings, next_mib) =
            (charter.for_routes(slice), charter.for_routes(slice + 1).route_memory_mib);
        let pending = std::mem::take(&mut self.pending);
        let lesson = if lesson.is_empty() { pending } else { lesson };
        self.lessons.push_back((slice, lesson.clone()));
        if self.lessons.len() > LESSONS_KEPT
            && let Some((oldest, _)) = self.lessons.pop_front()
        {
            self.lessons_from = oldest + 1;
        }
        if knowledge.settings() != &settings {
            // Lessons alone would not lead another node to the same knowledge.
            self.forget_lessons();
        }
        self.inputs.turn(slice + 1);
        let (before, was_relayed) = (status(&knowledge), knowledge.is_relayed());
        let learn = move || learned(knowledge.with_settings(settings), slice, &lesson, next_mib);
        let learn = async move { compute.run(learn).await };
        self.knowledge = Learning { knowledge: learn.boxed().shared(), before, was_relayed };
        tokio::spawn(self.knowledge.clone().get().map(drop));
    }

    /// A checkpoint does without them: they only spare other nodes a longer fetch.
    pub fn forget_lessons(&mut self) {
        self.lessons_from = self.lessons.back().map_or(self.lessons_from, |(last, _)| last + 1);
        self.lessons.clear();
    }

    /// Goes on without lessons that other nodes may have learned. Those must fetch the whole knowledge.
    pub fn miss_lessons_before(&mut self, next: Slice) {
        self.lessons.clear();
        self.lessons_from = next + 1;
        self.inputs.turn(next);
    }

    /// The lessons from a slice on, if they are all kept.
    pub fn lessons_from(&self, first: Slice) -> Option<Vec<(Slice, Bytes)>> {
        let lessons = self.lessons.iter().filter(|(slice, _)| *slice >= first);
        (first >= self.lessons_from).then(|| lessons.cloned().collect())
    }

    /// [`Knowledge::is_relayed`], as of the lesson before the last.
    pub fn is_relayed(&self) -> bool {
        self.knowledge.was_relayed
    }

    pub fn status(&self) -> RouteStatus {
        let Learning { knowledge, before, .. } = &self.knowledge;
        let status = knowledge.peek().map_or_else(|| before.clone(), status);
        RouteStatus { inputs_waiting: self.inputs.waiting() as u64, ..status }
    }
}
