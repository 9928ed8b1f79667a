//! Commits edits of tags, a few buckets at a time.
//!
//! Other writers may come between two parts. Only the buckets that they have changed are edited anew.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use convoy_api::{Change, Quota, Tenant};
use convoy_service::{RecordChange, Result, Service, ServiceError};

use super::rows::Edits;
use super::{BUCKETS, HEAD_KEY, Tags, VEHICLES_MAX, WATCHED_MAX, differences};
use crate::console::writes;
use crate::rules::room;
use crate::{Dispatch, store};

/// A commit ends with the bucket that takes it past this, so that no alert waits long behind it.
const COMMIT_BYTES: usize = 256 << 10;
/// How often in a row others may change the very bucket that is to be saved.
const CLASHES_MAX: u32 = 100;
const TAGGED: Quota = Quota { each: VEHICLES_MAX / 50, together: VEHICLES_MAX / 4 * 3 };
const WATCHED: Quota = Quota { each: WATCHED_MAX / 50, together: WATCHED_MAX / 4 * 3 };

/// One commit.
struct Part {
    before: Arc<Tags>,
    after: Tags,
    /// The buckets that it covers, and those of them that change.
    span: std::ops::Range<usize>,
    changed: Vec<usize>,
    /// With the requests to keep what they replace.
    records: Vec<RecordChange>,
    logged: Change,
}

fn bytes_of(records: &[RecordChange]) -> usize {
    records.iter().flat_map(|it| &it.value).map(|it| it.len()).sum()
}

impl Part {
    /// Brings buckets from `old` to `new`, from `first` on, until that has taken so many bytes.
    fn new([old, new]: [Arc<Tags>; 2], (first, bytes_max): (usize, usize), logged: Change) -> Self {
        let (mut after, mut span, mut bytes) = (Tags::clone(&old), first..first, 0);
        let (mut changed, mut records) = (Vec::new(), Vec::new());
        after.buckets.resize(BUCKETS, Default::default());
        while span.end < BUCKETS && bytes < bytes_max {
            let number = span.end;
            span.end += 1;
            if new.buckets[number].0 != after.buckets[number].0 {
                after.buckets[number] = new.buckets[number].clone();
                let mut of_bucket = new.buckets[number].1.records(number);
                of_bucket.push(old.keeping(number, &new));
                bytes += bytes_of(&of_bucket);
                changed.push(number);
                records.extend(of_bucket);
            }
        }
        let logged = differences::tell(logged, &old, &new, &changed);
        Self { before: old, after, span, changed, records, logged }
    }

    /// Returns `false` if somebody has changed one of its buckets meanwhile.
    async fn commit(&self, service: &dyn Service) -> Result<bool> {
        let attempt = || async {
            let (version, mut counts) = Tags::head(service).await?;
            if self.span.start == 0 {
                writes::check_seen(version)?;
            }
            counts.resize(BUCKETS, 0);
            for &number in &self.changed {
                if counts[number] != self.before.changes_of(number) {
                    return Ok(Ok(false));
                }
                counts[number] = self.after.changes_of(number);
            }
            let (at_ms, mut changes) = (service.stamp_ms().await?, self.records.clone());
            changes.push(store::swap(HEAD_KEY, version, &counts));
            match self.span.end {
                BUCKETS => changes = writes::bind(changes)?,
                _ => changes.extend(writes::unless_done()),
            }
            let logged = Change { at_ms, ..self.logged.clone() };
            Ok(service.append(changes, logged.append()).await.map(|()| true))
        };
        store::retry(attempt).await
    }
}

fn check_quota(tenant: &Tenant, old: &Tags, new: &Tags) -> std::result::Result<(), String> {
    let is_anothers = |id: &str| Tenant::name_in(id).is_some_and(|it| it != tenant.as_str());
    let watched =
        new.watched().filter(|it| is_anothers(it) && new.of(it).has_tenants_watch()).count();
    // A pass over all tags is needed only when there are nearly too many.
    let is_tight = TAGGED.room(new.count()) < TAGGED.each;
    let tagged = new
        .rows()
        .take_while(|_| is_tight)
        .filter(|it| is_anothers(it.0) && it.1.has_tenants_tag())
        .count();
    let [old, new] = [old, new].map(|it| it.counts(Some(tenant)));
    TAGGED.check("tagged vehicles", [old.0, new.0], tagged)?;
    WATCHED.check("watched vehicles", [old.1, new.1], watched)
}

/// What the edits from bucket `next` on make of the `stored` tags. `goal` is that, but for the `stale` buckets.
async fn aim(
    dispatch: &Dispatch,
    edits: Arc<Edits>,
    [stored, goal]: [Arc<Tags>; 2],
    (stale, next): (Vec<usize>, usize),
) -> Result<Arc<Tags>> {
    let memory_bytes = dispatch.memory_bytes.load(Ordering::Relaxed);
    let edit = move || {
        let mut goal = Arc::unwrap_or_clone(goal);
        for (number, bucket) in stale.iter().filter_map(|&it| Some((it, stored.buckets.get(it)?))) {
            goal.buckets[number] = bucket.clone();
        }
        let goal = goal.edited(&edits, stale.into_iter().filter(|it| *it >= next))?;
        if !edits.only_removes() {
            edits.tenant.iter().try_for_each(|it| check_quota(it, &stored, &goal))?;
            goal.check_size(&stored, memory_bytes, edits.tenant.as_ref())?;
        }
        Ok(Arc::new(goal))
    };
    dispatch.bulk.run(edit).await.map_err(ServiceError::Rejected)
}

/// Commits all the edits, and gives the tags after them.
pub async fn save(
    dispatch: &Dispatch,
    edits: &Arc<Edits>,
    by: Option<String>,
) -> Result<Arc<Tags>> {
    let service = &*dispatch.service;
    let rules = dispatch.rules.current(service).await?;
    let (mut stored, past) = (rules.tags.clone(), rules.past.clone());
    drop(rules);
    let (mut goal, mut stale) = (stored.clone(), Vec::from_iter(0..BUCKETS));
    let (mut next, mut clashes) = (0, 0);
    while next < BUCKETS {
        if clashes > CLASHES_MAX {
            return Err(ServiceError::Unavailable("others keep changing the tags".into()));
        } else if !stale.is_empty() {
            goal = aim(dispatch, edits.clone(), [stored.clone(), goal], (stale, next)).await?;
        }
        // After a clash it takes one bucket alone, which leaves others the least time to come between.
        let extent = (next, if clashes == 0 { COMMIT_BYTES } else { 1 });
        let tags = [stored.clone(), goal.clone()];
        let logged = Change::new(by.clone(), 0, "tags.saved", "");
        let part = dispatch.bulk.run(move || Part::new(tags, extent, logged)).await;
        if next == 0 {
            // Only here, so that a file is not refused halfway.
            room::check(dispatch, &past, &part.logged, bytes_of(&part.records))?;
        }
        match part.commit(service).await? {
            true => (stored, next, clashes) = (Arc::new(part.after), part.span.end, 0),
            false => clashes += 1,
        }
        let newer = stored.newer(service, &dispatch.bulk, Tags::head(service).await?).await?;
        let newer = newer.map_or_else(|| stored.clone(), Arc::new);
        stale = (0..BUCKETS).filter(|it| newer.changes_of(*it) != stored.changes_of(*it)).collect();
        stored = newer;
    }
    dispatch.rules.adopt_tags(service, stored.clone()).await;
    Ok(stored)
}
