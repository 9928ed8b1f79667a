//! The ledger of all that triage is told besides fixes and events, and the replay of it.
//!
//! Before it commits some slices, the driver enters how their rules and their intake differ from those
//! entered last. So the saved fixes and this ledger decide every alert, and `verify` can check them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use axum::extract::Path;
use bytes::Bytes;
use convoy_api::{Allowed, ApiError, Change, scope};
use convoy_core::{Settings, Slice, Vehicle};
use convoy_service::{Ledger, LedgerEntry, LedgerQuery};
use convoy_triage::{Conditions, Intake};
use serde::{Deserialize, Serialize};

use crate::ledger::{self, hour_of};
use crate::rules::Rules;
use crate::tags::Tags;
use crate::{Shared, store};

const PAGE_ENTRIES: usize = 256;

/// Rules with the same revision are the same: the versions of the rules and of the tags. Release 0.6.1
/// had a slice besides, which was never 0.
type Revision = (u64, u64, Slice);

/// What a successor is told of the rules with which the ledger ends.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    /// None if it ends amid a change.
    revision: Option<Revision>,
    /// See [`Tags::bases`]. They spare it entering all the tags again.
    bases: Vec<u64>,
}

impl Ending {
    /// What holds while the entries that lead to another are under way.
    pub fn towards(&self, next: &Self) -> Self {
        Self { revision: None, bases: Tags::bases_between(&self.bases, &next.bases) }
    }
}

/// An intake, and the watched vehicles whose shards saved nothing while others did.
type Hearing = (Intake, BTreeSet<Vehicle>);

#[derive(Serialize, Deserialize)]
enum Input {
    /// It also replaces those for later slices, which a coordinator entered and never committed.
    Intake(Hearing),
    /// Removes all of today's rules. A whole set follows.
    Reset,
    /// A record of the rules or its removal, a patch of tags, or a record of the past.
    Record(String, Option<Bytes>),
    /// Like `Reset`, but the tags stay.
    ResetButTags,
}

/// Finds what is to be entered.
#[derive(Default)]
pub struct Recorder {
    rules: Option<Arc<Rules>>,
    hearing: Option<Hearing>,
    pub ending: Ending,
    pub entries: Vec<LedgerEntry>,
}

impl Recorder {
    pub fn after(ending: Ending) -> Self {
        Self { ending, ..Self::default() }
    }

    fn enter(&mut self, settings: &Settings, from: Slice, input: Input) {
        self.entries.push(ledger::entry(hour_of(settings, from), String::new(), &(from, input)));
    }

    /// They may have changes from after that slice, since their past undoes those.
    pub fn rules(&mut self, settings: &Settings, from: Slice, rules: Arc<Rules>) {
        let of = (rules.version, rules.tags.version, 0);
        let before = self.rules.replace(rules.clone());
        let ending = Ending { revision: Some(of), bases: rules.tags.bases() };
        let Ending { revision, bases } = std::mem::replace(&mut self.ending, ending);
        let tags: Vec<_> = match &before {
            Some(before) if Arc::ptr_eq(before, &rules) => return,
            Some(before) => rules.tags.changes_since(&before.tags).collect(),
            None if revision == Some(of) => return,
            None if bases.is_empty() => {
                self.enter(settings, from, Input::Reset);
                rules.tags.changes_since(&Tags::default()).collect()
            }
            None => {
                self.enter(settings, from, Input::ResetButTags);
                rules.tags.changes_since_bases(&bases).collect()
            }
        };
        let tags = tags.into_iter().map(|it| (it.key, it.value));
        // The rules that were entered last came with all the past up to their own changes.
        let entered = revision.map(|(of_rules, of_tags, _)| of_rules.max(of_tags));
        let undos = rules.past.after(super::rules_needed_ms(settings, from)).iter();
        let undos = undos.filter(|it| Some(it.version) > entered);
        let undos = Vec::from_iter(undos.map(|it| (it.key.clone(), Some(it.value.clone()))));
        let records = rules.changes_since(&before.unwrap_or_default());
        for (key, value) in records.into_iter().chain(tags).chain(undos) {
            self.enter(settings, from, Input::Record(key, value));
        }
    }

    pub fn intake(&mut self, settings: &Settings, slice: Slice, hearing: Hearing) {
        if self.hearing.as_ref() != Some(&hearing) {
            self.enter(settings, slice, Input::Intake(hearing.clone()));
            self.hearing = Some(hearing);
        }
    }
}

/// Read what triage was told besides the positions
///
/// It is for `convoy verify --triage` of the same release, and its form may change.
#[utoipa::path(get, path = "/v1/triage/inputs/{after}", operation_id = "triage_inputs",
    tag = "incidents", params(("after" = u64, Path, description = "0, or where a page ended")),
    responses((status = 200, description = "A page", content_type = "application/octet-stream")))]
pub async fn get(
    caller: Allowed<scope::Read>,
    dispatch: Shared,
    Path(after): Path<String>,
) -> Result<Vec<u8>, ApiError> {
    let after = after.parse::<i64>().ok().and_then(|it| u64::try_from(it).ok());
    let after = after.ok_or_else(|| ApiError::bad_request("after must be an entry's number"))?;
    let service = &*dispatch.service;
    if after == 0 {
        let logged = Change::new(caller.name, service.stamp_ms().await?, "tags.exported", "");
        service.append(Vec::new(), logged.append()).await?;
    }
    Ok(page(service, after).await?)
}

pub async fn page(
    service: &dyn convoy_service::Service,
    after: u64,
) -> convoy_service::Result<Vec<u8>> {
    let query = LedgerQuery { limit: PAGE_ENTRIES, ..LedgerQuery::after(Ledger::Inputs, after) };
    let found = ledger::scan(service, query, |_, it| Some(it.value.clone())).await?;
    Ok(store::to_bytes(&(found.expired, found.through, found.entries)))
}

/// Gives the conditions under which a cluster took each slice.
#[derive(Default)]
pub struct TriageInputs {
    after: u64,
    waiting: VecDeque<(Slice, Input)>,
    hearings: BTreeMap<Slice, Hearing>,
    rules: Arc<Rules>,
}

impl TriageInputs {
    /// Where the next page begins.
    pub fn after(&self) -> u64 {
        self.after
    }

    /// Takes the next page, and returns whether more may follow.
    pub fn add(&mut self, page: &[u8]) -> Result<bool, &'static str> {
        const UNREADABLE: &str = "this version cannot read triage's inputs";
        let (expired, through, entries): (u64, u64, Vec<Bytes>) =
            store::from_bytes(page).ok_or(UNREADABLE)?;
        if expired > self.after {
            return Err("retention has deleted triage's first inputs");
        }
        for entry in &entries {
            match store::from_bytes(entry).ok_or(UNREADABLE)? {
                (from, Input::Intake(hearing)) => {
                    self.hearings.split_off(&from);
                    self.hearings.insert(from, hearing);
                }
                change => self.waiting.push_back(change),
            }
        }
        self.after = through;
        Ok(entries.len() == PAGE_ENTRIES)
    }

    /// Ask in order, and only for slices that triage had committed before the last page was read.
    pub fn of(&mut self, slice: Slice) -> Conditions {
        let mut changes = Vec::new();
        while let Some((_, input)) = self.waiting.pop_front_if(|it| it.0 <= slice) {
            match input {
                Input::Record(key, value) => changes.push((key, value)),
                reset => {
                    let mut rules = self.rules.changed(changes.drain(..)).cleared();
                    if matches!(reset, Input::Reset) {
                        rules.tags = Arc::default();
                    }
                    self.rules = Arc::new(rules);
                }
            }
        }
        if !changes.is_empty() {
            self.rules = Arc::new(self.rules.changed(changes));
        }
        let hearing = self.hearings.range(..=slice).next_back();
        let (intake, unreached) = hearing.map(|it| it.1.clone()).unwrap_or_default();
        Conditions { rules: self.rules.clone(), intake, unreached }
    }
}
