//! The open and recent incidents: one node's index of the feed, which all its consoles share.
//!
//! The board is derived from the feed, the rules, the actions, the alarms and triage's assessments, so it is
//! never stored, and every node arrives at the same one. It does no I/O; [`mod@follow`] feeds it.
//!
//! A new board starts with the last hour. Its [`backlog`] finds the older incidents that belong on it,
//! and has those whose earlier lives matter traced from their births.

pub mod backlog;
mod follow;
mod forming;
pub mod incident;
mod last_places;
mod presses;
pub mod query;
pub mod raising;
mod tenants;
#[cfg(test)]
pub mod tests;
mod verdict;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use convoy_core::{
    Event, GroupChange, Kind, Millis, Point, Roster, Settings, SettingsChange, Slice, SliceEvents,
};
use convoy_service::{Charter, SECOND_VERSION};

use self::backlog::Backlog;
pub use self::follow::{Beat, Shared, catch_up, follow, show_own_change};
use self::incident::{Happening, Incident};
use self::query::{Listing, Page};
use self::verdict::Judge;
use crate::actions::Action;
use crate::alarms::Numbered;
use crate::incidents::trace::Wanted;
use crate::ledger::{Found, hour_of};
use crate::locate::Witnesses;
use crate::rules::Rules;
use convoy_triage::Assessment;
use convoy_triage::alarm::lapse_slices;
use convoy_triage::{IncidentId, IncidentKind};

/// How long an alert that has been handled stays after it has ended.
pub const RECENT_MS: Millis = 3_600_000;
/// Past this many ended alerts, the older ones leave early: handled ones first, and then those of
/// least priority.
const ENDED_MAX: usize = 50_000;
/// So many of an incident's actions are kept, besides the one that decides its state.
const ACTIONS_MAX: usize = 200;
/// How long a standing group or a crowd stays after it has ended, so that an open page sees its end.
const LINGER_SLICES: Slice = 12;
/// How many vehicles are looked up after each slice.
const LOCATED_MAX: usize = 6_000;

/// An incident, which need not be on the board, with its actions.
pub struct Dossier {
    pub id: IncidentId,
    pub incident: Incident,
    pub actions: Vec<Action>,
}

pub struct Board {
    /// Those of the founding. What `admin set` can change needs [`Self::settings_at`].
    pub settings: Settings,
    changes: Vec<SettingsChange>,
    /// It has read the slices after this one.
    began: Slice,
    /// From this slice on, a convoy that others take over is raised anew. Those of release 0.4.0 were not.
    takeovers_from: Slice,
    pub published: Slice,
    /// When it was last settled.
    now_ms: Millis,
    incidents: BTreeMap<IncidentId, Incident>,
    pub rules: Arc<Rules>,
    /// Each incident's, oldest first.
    actions: HashMap<IncidentId, Vec<Action>>,
    /// The number up to which the ledger of actions has been read.
    pub last_action: u64,
    /// The number up to which it has expired.
    expired_action: u64,
    pub last_assessment: u64,
    pub last_alarm: u64,
    /// Whether it has had the assessments that were there when it was built.
    follows_triage: bool,
    /// Those of slices that the board has yet to read.
    assessments_ahead: BTreeMap<Slice, Vec<Assessment>>,
    /// The alerts that triage has raised after they had left the board. They are news when they are back.
    belated: BTreeSet<IncidentId>,
    pub backlog: Backlog,
    warnings: forming::Warnings,
    /// No alert that closed after this slice has been missed, or has left for want of room.
    whole_after: Slice,
    /// The pages made since consoles were last told of a change.
    pages: RefCell<VecDeque<(Listing, Arc<Page>)>>,
    shares: OnceCell<tenants::Shares>,
}

impl Board {
    /// A board that holds the groups of one slice.
    pub fn new(settings: Settings, published: Slice, roster: &Roster, rules: Arc<Rules>) -> Self {
        let groups = roster.groups.iter();
        let incidents = groups.map(|(id, group)| (id.into(), Incident::under_way(id.born, group)));
        let (incidents, actions) = (incidents.collect(), HashMap::new());
        Self {
            settings,
            changes: Vec::new(),
            began: published,
            takeovers_from: Slice::MAX,
            published,
            now_ms: 0,
            incidents,
            rules,
            actions,
            last_action: 0,
            expired_action: 0,
            last_assessment: 0,
            last_alarm: 0,
            follows_triage: false,
            warnings: Default::default(),
            whole_after: published,
            assessments_ahead: BTreeMap::new(),
            belated: BTreeSet::new(),
            backlog: Backlog::after(hour_of(&settings, published + RECENT_MS / settings.slice_ms)),
            pages: RefCell::default(),
            shares: OnceCell::new(),
        }
    }

    /// Takes the slice from which each cluster version's rules hold, and each change of the settings.
    pub fn obey(&mut self, charter: &Charter) {
        let second = charter.versions.iter().find(|change| change.version >= SECOND_VERSION);
        self.takeovers_from = second.map_or(Slice::MAX, |change| change.from_slice);
        self.changes.clone_from(&charter.changes);
    }

    pub fn settings_at(&self, slice: Slice) -> Settings {
        self.settings.at(&self.changes, slice).settings
    }

    /// Moves on to `through`. Call [`Self::settle`] before the board is read.
    pub fn advance(&mut self, slices: &[Arc<SliceEvents>], through: Slice) {
        self.replay(slices, through);
        self.forget();
    }

    /// The same, but nothing leaves the board.
    pub fn replay(&mut self, slices: &[Arc<SliceEvents>], through: Slice) {
        for SliceEvents { slice, events } in slices.iter().map(Arc::as_ref) {
            self.assess_through(slice - 1);
            events.iter().for_each(|event| self.apply(*slice, event));
        }
        self.published = through;
        self.assess_through(through);
    }

    /// Takes newer assessments. Returns whether there were any.
    pub fn learn_assessments(&mut self, found: Found<Assessment>) -> bool {
        let is_news = found.through > self.last_assessment;
        if is_news {
            self.expect(found.entries);
            self.last_assessment = found.through;
        }
        self.follows_triage = true;
        is_news
    }

    /// Takes assessments, each once its slice has been read.
    pub fn expect(&mut self, assessments: Vec<Assessment>) {
        for assessment in assessments {
            self.assessments_ahead.entry(assessment.slice).or_default().push(assessment);
        }
        self.assess_through(self.published);
    }

    fn assess_through(&mut self, slice: Slice) {
        let ahead = self.assessments_ahead.split_off(&(slice + 1));
        let due = std::mem::replace(&mut self.assessments_ahead, ahead);
        due.into_values().flatten().for_each(|it| self.assess(it));
    }

    /// Takes newer entries of the ledger of alarms, whatever their slices. Returns whether there were any.
    pub fn learn_alarms(&mut self, found: Found<Numbered>) -> bool {
        let after = self.last_alarm;
        self.last_alarm = after.max(found.through);
        let alerts = found.entries.iter().filter(|it| it.0 > after).filter_map(|it| it.1.alert());
        alerts.cloned().fold(false, |is_news, alert| self.hear(alert) | is_news)
    }

    /// Takes an alert of alarms, unless triage's copy of a later entry has come first.
    fn hear(&mut self, alert: Assessment) -> bool {
        let known = self.incidents.get(&alert.incident).map(Incident::alarms);
        let is_news = known <= Some(alert.alarms());
        if is_news {
            self.assess(alert);
        }
        is_news
    }

    fn assess(&mut self, assessment: Assessment) {
        let id = assessment.incident.clone();
        // The incident of an older one may have ended, and left the board.
        if !self.incidents.contains_key(&id) && assessment.due() > self.began.max(self.recent()) {
            let told = Incident::assessed(&assessment, self.began);
            self.incidents.extend(told.map(|it| (id.clone(), it)));
        }
        // Triage may be so far behind that what it raises has already ended, and left the board.
        let is_late = self.follows_triage || assessment.slice > self.began;
        let has_no_event = assessment.concern.is_some() || assessment.silence.is_some();
        if is_late && has_no_event && !self.incidents.contains_key(&id) {
            self.backlog.want(id.clone(), assessment.slice);
            self.belated.insert(id.clone());
        }
        if let Some(incident) = self.incidents.get_mut(&id) {
            let Self { settings, rules, published, .. } = self;
            let (published, was) = (assessment.slice.max(*published), incident.surfaced);
            incident.assess(settings, rules, Arc::new(assessment));
            if incident.surfaced > was {
                incident.surfaced = published;
            }
            let now_ms = self.now_ms.max(settings.close_of(published));
            let actions = self.actions.get(&id).map_or(&[][..], Vec::as_slice);
            Judge { settings, rules, published, now_ms }.settle(incident, actions);
        }
    }

    fn apply(&mut self, slice: Slice, event: &Event) {
        if let Event::Warning(warning) = event {
            return self.warnings.add(slice, warning);
        }
        let (id, heeds_members) = (IncidentId::of(event), slice >= self.takeovers_from);
        let settings = self.settings_at(slice);
        if let Some(started) = Incident::started_by(slice, event) {
            self.incidents.insert(id, started);
        } else if let Some(incident) = self.incidents.get_mut(&id) {
            incident.apply(&settings, &self.rules, heeds_members, slice, event);
        } else if let Some(mut incident) = Incident::ending(event) {
            incident.apply(&settings, &self.rules, heeds_members, slice, event);
            self.incidents.insert(id, incident);
        }
        let Event::Group(event) = event else { return };
        if event.kind == Kind::Convoy
            && let Some(convoy) = self.incidents.get(&IncidentId::from(&event.id))
        {
            self.warnings.fulfil(&convoy.vehicles);
        }
        let mut tell = |other, happening: &dyn Fn(String) -> Happening| {
            if let Some(other) = self.incidents.get_mut(&IncidentId::from(other)) {
                other.note(slice, happening(event.id.to_string()));
            }
        };
        match &event.change {
            GroupChange::Started { from, .. } => {
                from.iter().for_each(|parent| tell(parent, &|into| Happening::Split { into }));
            }
            GroupChange::Ended(convoy_core::Ending::Merged(heir)) => {
                tell(heir, &|group| Happening::Absorbed { group })
            }
            _ => {}
        }
    }

    /// The slice in which an incident ended or its alert lapsed, if one of them has.
    pub fn closed(&self, incident: &Incident) -> Option<Slice> {
        incident.closes(&self.settings).filter(|closes| *closes <= self.published)
    }

    /// Removes what has ended, and returns the alerts among that.
    pub fn take_ended(&mut self) -> impl Iterator<Item = (IncidentId, Incident)> {
        let ended = self.incidents.extract_if(.., |_, incident| incident.ended.is_some());
        ended.filter(|(_, incident)| incident.is_alert())
    }

    /// The last slice that is over an hour old.
    fn recent(&self) -> Slice {
        self.published - RECENT_MS / self.settings.slice_ms
    }

    fn has_recent(&self, actions: &[Action]) -> bool {
        actions.last().is_some_and(|action| action.slice > self.recent())
    }

    /// Whether a settled incident belongs on the board.
    fn keeps(&self, incident: &Incident, actions: &[Action]) -> bool {
        incident.ended.is_none_or(|ended| match incident.is_alert() {
            true => ended > self.recent() || incident.is_unhandled() || self.has_recent(actions),
            false => ended > self.published - LINGER_SLICES,
        })
    }

    fn forget(&mut self) {
        let leaves = |(id, incident): &(&IncidentId, &Incident)| {
            incident.ended.is_some()
                && !self.keeps(incident, self.actions_on(id))
                && !self.backlog.wanted.contains_key(id)
        };
        for id in Vec::from_iter(self.iter().filter(leaves).map(|(id, _)| id.clone())) {
            self.incidents.remove(&id);
        }
        self.make_room(self.recent());
        // An action may come before its incident is on the board, and no roster lists the episodes.
        let mut actions = std::mem::take(&mut self.actions);
        actions.retain(|id, actions| {
            self.has_recent(actions)
                || self.incidents.contains_key(id)
                || (id.group().is_none() && !self.backlog.is_read())
        });
        self.actions = actions;
    }

    fn ended_alerts(&self) -> impl Iterator<Item = (&IncidentId, &Incident)> {
        self.iter().filter(|(_, incident)| incident.is_alert() && incident.ended.is_some())
    }

    fn make_room(&mut self, recent: Slice) {
        let mut ended = Vec::from_iter(self.ended_alerts());
        let Some(excess) = ended.len().checked_sub(ENDED_MAX) else { return };
        ended.select_nth_unstable_by_key(excess, |&(id, it)| {
            let is_kept = it.is_waiting_sos() && it.is_unhandled();
            (is_kept, it.ended > Some(recent), it.is_unhandled(), it.priority(), it.ended, id)
        });
        let leaving = Vec::from_iter(ended[..excess].iter().map(|(id, _)| (*id).clone()));
        for incident in leaving.iter().filter_map(|id| self.incidents.remove(id)) {
            let closed = incident.closes(&self.settings);
            self.whole_after = self.whole_after.max(closed.unwrap_or(Slice::MIN));
            let closed = closed.filter(|_| incident.is_unhandled());
            self.backlog.crowded_out.extend(closed.map(|closed| hour_of(&self.settings, closed)));
        }
    }

    /// The board has every alert that closed after this slice.
    pub fn whole_after(&self) -> Slice {
        // A new board does not know which of the standing groups had been convoys just before.
        let has_read = self.backlog.has_read_from(hour_of(&self.settings, self.recent()));
        let seen_after = self.published.min(self.began + lapse_slices(&self.settings));
        self.whole_after.max(self.recent()).max(if has_read { Slice::MIN } else { seen_after })
    }

    /// Whether another hour's alerts would fit.
    pub fn has_room(&self) -> bool {
        self.ended_alerts().count() < ENDED_MAX * 4 / 5
    }

    /// The incidents that must be traced before it can tell all about them.
    pub fn lacking(&self) -> impl Iterator<Item = (IncidentId, Slice)> {
        let partial = self.iter().filter(|(_, it)| it.partial && it.is_alert());
        let wanted = self.backlog.wanted.iter().map(|(id, needed)| (id.clone(), *needed));
        partial.map(|(id, _)| (id.clone(), Slice::MAX)).chain(wanted)
    }

    /// Whether it has every alert that belongs on it, and knows its cause.
    pub fn is_complete(&self) -> bool {
        self.backlog.is_complete() && self.lacking().all(|(id, _)| id.group().is_some())
    }

    /// Those of some incidents of which it knows all, and the rest.
    pub fn whole(&self, mut wanted: Wanted) -> (Vec<Dossier>, Wanted) {
        let mut found = Vec::new();
        wanted.retain(|id, needed| {
            let known = self.get(id).filter(|it| it.is_whole_from(*needed));
            found.extend(known.map(|incident| Dossier {
                id: id.clone(),
                incident: incident.clone(),
                actions: self.actions_on(id).to_vec(),
            }));
            known.is_none()
        });
        (found, wanted)
    }

    /// Whether an incident may have had events after the slice through which it has been read.
    pub fn is_ahead_of(&self, Dossier { id, incident, .. }: &Dossier, through: Slice) -> bool {
        let is_ahead = match self.get(id) {
            Some(known) => known.timeline.back().is_some_and(|(slice, _)| *slice > through),
            None if id.group().is_some() => self.published > through,
            None => self.recent() > through,
        };
        // A board that is being built again may also be behind.
        (is_ahead || self.published < through) && incident.ended.is_none()
    }

    /// Settles an incident of the past, and takes it if it belongs here. Returns whether the board
    /// has changed.
    pub fn admit(
        &mut self,
        Dossier { id, incident, actions }: &mut Dossier,
        now_ms: Millis,
    ) -> bool {
        actions.extend_from_slice(self.actions_on(id));
        actions.sort_by_key(|action| action.number);
        actions.dedup_by_key(|action| action.number);
        if self.belated.remove(id) {
            incident.surfaced = self.published;
        }
        let Self { settings, rules, published, .. } = &*self;
        let known = self.get(id);
        if let Some(known) = known {
            incident.inherit(settings, rules, known);
        }
        Judge { settings, rules, published: *published, now_ms }.settle(incident, actions);
        if incident.ended > Some(*published) {
            return false;
        }
        if !self.keeps(incident, actions) {
            return self.incidents.remove(id).is_some();
        }
        // Later ones come with the ledger, after those that it has yet to read.
        let mut read =
            Vec::from_iter(actions.iter().filter(|it| it.number <= self.last_action).cloned());
        abridge(&mut read);
        self.actions.insert(id.clone(), read);
        self.incidents.insert(id.clone(), incident.clone());
        true
    }

    /// Takes newer rules and actions. Returns whether there were any.
    pub fn learn(&mut self, rules: Arc<Rules>, actions: Found<Action>, now_ms: Millis) -> bool {
        let before = (self.rules.revision(), self.last_action);
        for action in actions.entries.into_iter().filter(|action| action.number > before.1) {
            let Ok(id) = action.incident.parse::<IncidentId>() else { continue };
            self.look_for(&action);
            let all = self.actions.entry(id.clone()).or_default();
            all.push(action);
            abridge(all);
            if let Some(incident) = self.incidents.get_mut(&id) {
                let Self { settings, rules, published, .. } = self;
                Judge { settings, rules, published: *published, now_ms }.settle(incident, all);
            }
        }
        self.last_action = self.last_action.max(actions.through);
        if actions.expired > self.expired_action {
            self.expired_action = actions.expired;
            self.actions.values_mut().for_each(|all| all.retain(|it| it.number > actions.expired));
        }
        if rules.revision() > before.0 {
            self.rules = rules;
            self.settle(now_ms);
        }
        before != (self.rules.revision(), self.last_action)
    }

    /// An alert that somebody has acted on lately belongs here, however old it is.
    fn look_for(&mut self, action: &Action) {
        if action.of_alert
            && action.slice > self.recent()
            && let Ok(id) = action.incident.parse()
            && !self.incidents.contains_key(&id)
        {
            self.backlog.want(id, action.slice);
        }
    }

    /// Works out every incident's state, and whether it is muted.
    pub fn settle(&mut self, now_ms: Millis) {
        self.now_ms = now_ms;
        let Self { settings, rules, published, .. } = self;
        let judge = Judge { settings, rules, published: *published, now_ms };
        for (id, incident) in &mut self.incidents {
            judge.settle(incident, self.actions.get(id).map_or(&[], Vec::as_slice));
        }
    }

    /// The incidents to look up, each with the vehicles to ask about. Muted ones come first, since
    /// their place decides whether anybody is told; then the newest. Lapsed alerts that stand come last.
    pub fn moving(&self) -> (Vec<IncidentId>, Vec<Witnesses>) {
        let moving = self.incidents.iter().rev().filter(|(_, incident)| incident.may_move());
        let mut moving: Vec<_> = moving.collect();
        let stands = |incident: &Incident| incident.kind == IncidentKind::Stationary;
        moving.sort_by_key(|(_, it)| (stands(it) && self.closed(it).is_some(), !it.muted));
        let mut left = LOCATED_MAX;
        let witnessed = moving.into_iter().map_while(|(id, incident)| {
            let witnesses = match incident.muted {
                true => Witnesses::sure(&incident.vehicles, stands(incident)),
                false => Witnesses::one(&incident.vehicles),
            };
            left = left.checked_sub(witnesses.vehicles.len())?;
            Some((id.clone(), witnesses))
        });
        witnessed.unzip()
    }

    pub fn relocate(&mut self, ids: &[IncidentId], places: &[Option<Point>]) {
        for (id, place) in ids.iter().zip(places) {
            if let Some(incident) = self.incidents.get_mut(id).filter(|it| it.may_move()) {
                let Some(place) = *place else { continue };
                (incident.place, incident.is_located) = (place, true);
                if !incident.alarm.has_lapsed(&self.settings, self.published) {
                    incident.pass(&*self.rules, place, self.settings.close_of(self.published));
                }
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&IncidentId, &Incident)> {
        self.incidents.iter()
    }

    pub fn put(&mut self, id: IncidentId, incident: Incident) {
        self.incidents.insert(id, incident);
    }

    pub fn take(&mut self, id: &IncidentId) -> Option<Incident> {
        self.incidents.remove(id)
    }

    pub fn get(&self, id: &IncidentId) -> Option<&Incident> {
        self.incidents.get(id)
    }
}

/// Drops the older of too many actions, but for the one that may decide the state.
fn abridge(actions: &mut Vec<Action>) {
    if actions.len() > 2 * ACTIONS_MAX {
        let decided = actions.drain(..actions.len() - ACTIONS_MAX).rfind(|it| !it.note_only);
        actions.splice(..0, decided);
    }
}
