//! What triage records about an alert.

use std::borrow::Cow;
use std::collections::BTreeSet;

use convoy_core::{Alarms, GroupEvent, Millis, Point, Slice, Vehicle};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ledger::Presses;
use crate::{IncidentId, IncidentKind, Life, Motion, Reason, Rule, Rules};

/// The most owners, the most cargoes and the most zones that a ruling records.
const NAMES_MAX: usize = 16;

/// Why a standing group or a crowd is an alert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Concern {
    /// It has gathered where vehicles do not usually stand.
    Gathering,
    /// It moves too slowly for a convoy, and is in no jam.
    Creeping,
    MovingCrowd,
}

/// The course of an alert that has no event of detection: a silence, or a guarded vehicle's breach.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Silence {
    /// For a breach, the time of the fix with which it began.
    pub last_fix_ms: Millis,
    pub ended: Option<(Slice, SilenceEnd)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SilenceEnd {
    Reported,
    Unwatched,
    TimedOut,
    Kept(Rule),
    Unguarded,
    MayBeDark,
    Erased,
    LeftZone,
}

impl SilenceEnd {
    /// Published events are rendered anew at each read, so other words need another variant.
    pub fn words(self) -> &'static str {
        match self {
            Self::Reported => "it has reported again",
            Self::Unwatched => "it is no longer watched",
            Self::TimedOut => "it is still silent after six hours",
            Self::Kept(rule) => rule.end_words(),
            Self::Unguarded => "it is no longer guarded",
            Self::MayBeDark => "it may now be dark there for that long",
            Self::Erased => "its positions have been erased",
            Self::LeftZone => "it has left that zone, or may now be there",
        }
    }
}

/// A gathering that release 0.5.0 judged after it had ended. Its assessment is dated at its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bygone {
    /// The latest slice published when it was judged.
    pub found: Slice,
    pub members: Vec<Vehicle>,
    /// Its end as the feed has it, with its place in its slice, and the members then.
    pub end: GroupEvent,
    pub index: u32,
    pub last_members: Vec<Vehicle>,
}

/// Each replaces the one before on its incident.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assessment {
    pub incident: IncidentId,
    pub slice: Slice,
    /// When the alert was raised, and where, if triage saw that.
    pub raised: Slice,
    pub raised_at: Option<Point>,
    /// The last slice in which it called for a dispatcher.
    pub called: Slice,
    pub place: Point,
    pub concern: Option<Concern>,
    pub silence: Option<Silence>,
    pub motion: Option<Motion>,
    /// Other vehicles around it, if they have been counted.
    pub others_near: Option<u32>,
    /// With the points of each, the most first.
    pub reasons: Vec<(Reason, u32)>,
    /// The latest earlier alerts on most of these vehicles, each with when it was raised.
    pub earlier: Vec<(IncidentId, Slice)>,
    /// Release 0.4.0 recorded none.
    pub ruling: Option<Ruling>,
    pub bygone: Option<Bygone>,
}

impl Assessment {
    /// The first slice after which webhooks may take it.
    pub fn due(&self) -> Slice {
        self.bygone.as_ref().map_or(self.slice, |it| it.found)
    }

    /// Whether the alert had ended or lapsed, so that this is the last word on it.
    pub fn is_closed(&self) -> bool {
        self.ruling.as_ref().is_some_and(|it| it.closed)
    }

    /// How a guarded vehicle has broken its rule, in words.
    pub fn breach(&self) -> Option<&str> {
        self.reasons.iter().find_map(|(reason, _)| match reason {
            Reason::Breach(words) | Reason::Alarms(words, _) => Some(words.as_str()),
            Reason::Presses(presses) => Some(presses.words.as_str()),
            _ => None,
        })
    }

    /// How many of a tracker's alarms it tells of. Whoever has seen fewer has yet to see the latest.
    pub fn alarms(&self) -> u32 {
        let count = |(reason, _): &(Reason, _)| match reason {
            Reason::Presses(presses) => presses.count,
            Reason::Alarms(_, count) => *count,
            _ => 0,
        };
        self.reasons.iter().map(count).sum()
    }

    /// The tracker's alarms, if it is an alert of those.
    pub fn presses(&self) -> Option<Cow<'_, Presses>> {
        let is_alarm = self.incident.subject.rule() == Some(Rule::Alarm);
        self.reasons.iter().find_map(|(reason, _)| match reason {
            Reason::Presses(presses) => Some(Cow::Borrowed(presses)),
            Reason::Alarms(words, count) => {
                Some(Cow::Owned(Presses::of_words(self, words, *count)))
            }
            Reason::Breach(words) if is_alarm => {
                Some(Cow::Owned(Presses::of_words(self, words, 1)))
            }
            _ => None,
        })
    }

    /// Whether it is the alert of a tracker that has sent an SOS.
    pub fn has_sos(&self) -> bool {
        self.presses().is_some_and(|it| it.names.contains(Alarms::SOS))
    }

    /// Whether the ledger of alarms has made it. Releases up to 0.6.1 raised alarms with the slices.
    pub fn is_from_ledger(&self) -> bool {
        self.reasons.iter().any(|it| matches!(it.0, Reason::Presses(_)))
    }

    pub fn priority(&self) -> u32 {
        self.reasons.iter().map(|(_, points)| points).sum()
    }
}

/// An assessment, and what is new in it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub assessment: Assessment,
    pub kind: IncidentKind,
    /// The members, if the alert is raised with this entry.
    pub raised: Option<Vec<Vehicle>>,
    /// Whether its priority differs from that of the entry before.
    pub is_reranked: bool,
    /// Whether the alert is over, and has not only lapsed. Release 0.6.0 did not record that.
    pub has_ended: bool,
}

/// What the mutes, tags and zones said of an alert when it was assessed. They change, so whoever
/// judges the alert later, such as a new board or a webhook that catches up, goes by this.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ruling {
    /// At the close of the assessment's slice.
    pub muted: bool,
    /// Whether no zone could mute it any more, wherever it was.
    pub out_of_zones: bool,
    /// Whether the alert had ended or lapsed, so that this ruling is its last.
    pub closed: bool,
    /// Those that held its place, by the names that they had then.
    pub zones: Vec<String>,
    pub watched: bool,
    pub owners: Vec<String>,
    pub cargoes: Vec<String>,
}

impl Ruling {
    /// For an open alert.
    pub fn new(rules: &dyn Rules, life: &Life, time_ms: Millis) -> Self {
        let then = rules.at(time_ms);
        let tags = Vec::from_iter(life.vehicles.iter().map(|member| then.tags(member)));
        let [owners, cargoes] = [0, 1].map(|which| {
            let all = BTreeSet::from_iter(tags.iter().map(|it| [it.owner, it.cargo][which]));
            all.into_iter().filter(|it| !it.is_empty()).take(NAMES_MAX).map(String::from).collect()
        });
        let zones = then.zones_of(life.place);
        Self {
            muted: life.is_in_muted_zone(rules, time_ms) || life.has_muted_members(rules, time_ms),
            out_of_zones: life.zone_anchor().is_none(),
            closed: false,
            zones: zones.iter().take(NAMES_MAX).map(|it| then.zone_name(it).into()).collect(),
            watched: tags.iter().any(|it| it.watched),
            owners,
            cargoes,
        }
    }

    /// Whether there may have been more owners or cargoes than it records.
    pub fn is_abridged(&self) -> bool {
        self.owners.len().max(self.cargoes.len()) == NAMES_MAX
    }
}
