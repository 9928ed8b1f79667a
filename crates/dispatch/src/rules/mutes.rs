//! `/v1/mutes`: silences for a zone, for some vehicles or for a tag.
//!
//! A mute is a span of time, and is kept after it ends. So a search, or a webhook that catches up
//! after an outage, judges each event by the mutes that held when it was published.

use axum::Json;
use axum::http::StatusCode;
use convoy_api::{Allowed, ApiError, Change, ErrorBody, JsonBody, scope};
use convoy_core::{Millis, Vehicle, check_vehicle};
use convoy_service::ServiceError;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Rules;
use crate::input::{NOTE_BYTES_MAX, Named, author, check_length, stamp};
use crate::tags::Tag;
use crate::{Shared, store};

pub const PREFIX: &str = "mute/";
/// Counting those that have ended, which are the first to make room.
const MUTES_MAX: usize = 10_000;
const VEHICLES_MAX: usize = 100;
const VEHICLES_IN_ALL_MAX: usize = 100_000;
const DURATION_S_MAX: u32 = 366 * 86_400;
const KEPT_AFTER_END_MS: Millis = 400 * 86_400_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Mute {
    pub id: String,
    pub zone: Option<String>,
    #[schema(value_type = Vec<String>)]
    pub vehicles: Vec<Vehicle>,
    #[schema(value_type = String)]
    pub from: Timestamp,
    #[schema(value_type = String)]
    pub until: Timestamp,
    pub by: String,
    pub note: String,
    pub tag: Option<Tag>,
    /// Somebody has ended it, so it is over even where the time trails `until`.
    pub ended: bool,
    /// If it names any trackers' alarms, it hides those and nothing else.
    pub alarms: Vec<String>,
}

impl Mute {
    pub(super) fn is_over(&self, now: Timestamp) -> bool {
        self.ended || self.until <= now
    }

    pub fn key(&self) -> String {
        format!("{PREFIX}{}", self.id)
    }

    /// A stored one has its zone's ID. This has the name.
    fn shown(&self, rules: &Rules) -> Self {
        Self { zone: self.zone.as_ref().map(|it| rules.name_of(it)), ..self.clone() }
    }

    fn in_words(&self) -> String {
        let zone = self.zone.as_ref().map(|zone| format!("the zone {zone}"));
        let tag = self.tag.as_ref().map(|tag| format!("the tag {tag}"));
        let what = zone.or(tag).unwrap_or_else(|| self.vehicles.join(", "));
        let note = if self.note.is_empty() { String::new() } else { format!(": {}", self.note) };
        let alarms = match self.alarms.is_empty() {
            true => String::new(),
            false => format!(", only the alarms {}", self.alarms.join(", ")),
        };
        format!("{what}{alarms}, until {}{note}", self.until)
    }

    fn logged(&self) -> Change {
        Change::new(Some(self.by.clone()), self.from.as_millisecond(), "mute.started", &self.id)
            .with(self.in_words())
    }
}

/// Give one of `zone`, `vehicles` and `tag`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMute {
    zone: Option<String>,
    /// Up to 100. A group is muted only if all its members are.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    vehicles: Vec<Vehicle>,
    /// Mutes every vehicle that has this tag.
    tag: Option<Tag>,
    /// Hides only these alarms of the trackers, such as `jamming`. Without any, it hides all other alerts and no
    /// alarm. A zone's mute can name none.
    #[serde(default)]
    alarms: Vec<String>,
    /// Up to a year.
    #[schema(minimum = 1, maximum = 31_622_400)]
    duration_s: u32,
    #[serde(default)]
    note: String,
    /// Who is acting, on a node without tokens.
    by: Option<String>,
}

impl NewMute {
    fn check(&self) -> Result<(), ApiError> {
        check_length("note", &self.note, NOTE_BYTES_MAX)?;
        for vehicle in &self.vehicles {
            check_vehicle(vehicle.as_bytes()).map_err(ApiError::bad_request)?;
        }
        let given = [self.zone.is_some(), !self.vehicles.is_empty(), self.tag.is_some()];
        let problem = if given.into_iter().filter(|it| *it).count() != 1 {
            "give one of zone, vehicles and tag".into()
        } else if self.zone.is_some() && !self.alarms.is_empty() {
            "a zone's mute hides no alarms; give vehicles or a tag".into()
        } else if self.vehicles.len() > VEHICLES_MAX {
            format!("a mute lists up to {VEHICLES_MAX} vehicles")
        } else if !(1..=DURATION_S_MAX).contains(&self.duration_s) {
            format!("duration_s is {}; allowed: 1 to {DURATION_S_MAX}", self.duration_s)
        } else {
            return Ok(());
        };
        Err(ApiError::bad_request(problem))
    }
}

#[derive(Serialize, ToSchema)]
pub struct Mutes {
    mutes: Vec<Mute>,
}

/// List the mutes in force
#[utoipa::path(get, path = "/v1/mutes", operation_id = "mutes", tag = "zones",
    responses((status = 200, description = "The first to end comes first", body = Mutes)))]
pub async fn list(_: Allowed<scope::Read>, dispatch: Shared) -> Result<Json<Mutes>, ApiError> {
    let service = &*dispatch.service;
    let rules = dispatch.rules.current(service).await?;
    let now = stamp(match service.learn_time().await {
        Ok(()) => service.now_ms(),
        // A cluster that follows no clock stands at its last close.
        Err(error) => {
            service.charter()?.settings.close_of(service.health().published.ok_or(error)?)
        }
    });
    let mut mutes: Vec<Mute> =
        rules.mutes.iter().filter(|it| !it.is_over(now)).map(|it| it.shown(&rules)).collect();
    mutes.sort_by_key(|mute| mute.until);
    Ok(Json(Mutes { mutes }))
}

/// The ended mutes to delete so that another fits, or `None` if it cannot.
fn make_room<'a>(rules: &'a Rules, new: &Mute) -> Option<Vec<&'a Mute>> {
    let mut mutes: Vec<&Mute> = rules.mutes.iter().collect();
    mutes.sort_by_key(|mute| mute.until);
    let mut vehicles: usize = mutes.iter().chain([&new]).map(|mute| mute.vehicles.len()).sum();
    let mut deleted = 0;
    for mute in &mutes {
        let is_full = mutes.len() - deleted >= MUTES_MAX || vehicles > VEHICLES_IN_ALL_MAX;
        let ended_ms = new.from.as_millisecond() - mute.until.as_millisecond();
        if !is_full && ended_ms < KEPT_AFTER_END_MS {
            break;
        } else if ended_ms < 0 {
            return None;
        }
        (deleted, vehicles) = (deleted + 1, vehicles - mute.vehicles.len());
    }
    mutes.truncate(deleted);
    Some(mutes)
}

/// Mute a zone, some vehicles or a tag
#[utoipa::path(post, path = "/v1/mutes", operation_id = "mute", tag = "zones",
    request_body = NewMute,
    responses(
        (status = 200, description = "It is in force", body = Mute),
        (status = 404, description = "There is no such zone", body = ErrorBody),
        (status = 409, description = "The mutes are at their limit", body = ErrorBody),
    ))]
pub async fn post(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    JsonBody(new): JsonBody<NewMute>,
) -> Result<Json<Mute>, ApiError> {
    new.check()?;
    let alarms = super::alarms_named(&new.alarms).map_err(ApiError::bad_request)?;
    let now_ms = dispatch.service.stamp_ms().await?;
    let mute = Mute {
        id: format!("{:016x}", rand::random::<u64>()),
        zone: new.zone,
        vehicles: new.vehicles,
        from: stamp(now_ms),
        until: stamp(now_ms + Millis::from(new.duration_s) * 1000),
        by: author(caller.name, new.by)?,
        note: new.note,
        tag: new.tag,
        ended: false,
        alarms: alarms.names().map(String::from).collect(),
    };
    let plan = |rules: &Rules| {
        let zone = mute.zone.as_ref().map(|it| rules.zone_id(it)).transpose()?;
        let ended = make_room(rules, &mute).ok_or_else(|| {
            ServiceError::Rejected(format!(
                "a cluster holds {MUTES_MAX} mutes with {VEHICLES_IN_ALL_MAX} vehicles in all"
            ))
        })?;
        let deletions = ended.into_iter().map(|mute| store::remove(mute.key()));
        Ok(deletions.chain([store::put(mute.key(), &Mute { zone, ..mute.clone() })]).collect())
    };
    super::change(&dispatch, mute.logged(), |_| String::new(), plan).await?;
    Ok(Json(mute))
}

/// End a mute now
#[utoipa::path(delete, path = "/v1/mutes/{id}", operation_id = "unmute", tag = "zones",
    params(("id" = String, Path)),
    responses(
        (status = 204, description = "It has ended"),
        (status = 404, description = "No such mute is in force", body = ErrorBody),
    ))]
pub async fn delete(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(id): Named,
) -> Result<StatusCode, ApiError> {
    let now = stamp(dispatch.service.stamp_ms().await?);
    let plan = |rules: &Rules| {
        let mute = rules.mutes.iter().find(|mute| mute.id == id && !mute.is_over(now));
        let mute = mute.ok_or_else(|| ServiceError::NotFound("no such mute is in force".into()))?;
        Ok(vec![store::put(mute.key(), &Mute { until: now, ended: true, ..mute.clone() })])
    };
    let logged = Change::new(caller.name, now.as_millisecond(), "mute.ended", &id);
    let was = |rules: &Rules| {
        let mute = rules.mutes.iter().find(|mute| mute.id == id);
        mute.map(|mute| format!("{} (by {})", mute.shown(rules).in_words(), mute.by))
            .unwrap_or_default()
    };
    super::change(&dispatch, logged, was, plan).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mute(from_ms: Millis, until_ms: Millis) -> Mute {
        Mute { from: stamp(from_ms), until: stamp(until_ms), ..Mute::default() }
    }

    #[test]
    fn a_mute_that_names_alarms_hides_only_those() {
        use convoy_triage::Rules as _;
        let hidden = |each: &[&[&str]]| {
            let of_truck = |names: &&[&str]| Mute {
                vehicles: vec!["truck".into()],
                alarms: names.iter().map(|it| (*it).into()).collect(),
                ..mute(0, 10)
            };
            let rules = Rules::new(1, Default::default(), each.iter().map(of_truck).collect());
            let truck = "truck".into();
            (rules.mutes_vehicle(&truck, 5), rules.muted_alarms(&truck, 5).to_string())
        };
        assert_eq!(hidden(&[&["jamming"]]), (false, "jamming".into()));
        assert_eq!(hidden(&[&[]]), (true, String::new()));
        assert_eq!(hidden(&[&["jamming"], &[], &["tow"]]), (true, "tow|jamming".into()));
    }

    #[test]
    fn only_ended_mutes_make_room() {
        let now_ms = 2 * KEPT_AFTER_END_MS;
        let deleted = |mutes| {
            let rules = Rules::new(1, Default::default(), mutes);
            make_room(&rules, &mute(now_ms, now_ms + 1)).map(|ended| ended.len())
        };
        assert_eq!(deleted(vec![mute(0, 1), mute(0, now_ms - 1), mute(0, now_ms + 1)]), Some(1));
        assert_eq!(deleted(vec![mute(0, now_ms - 1); MUTES_MAX]), Some(1));
        assert_eq!(deleted(vec![mute(0, now_ms + 1); MUTES_MAX]), None);
    }
}
