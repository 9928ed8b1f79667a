//! An assessment as the list and the webhooks' messages give it.

use convoy_core::{Settings, Slice};
use jiff::Timestamp;
use serde::Serialize;
use utoipa::ToSchema;

use crate::input::stamp;
use convoy_triage::Motion;
use convoy_triage::{Assessment, Concern, Reason};
use convoy_triage::{IncidentId, Subject};

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct PriorityReason {
    pub points: u32,
    pub text: String,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct EarlierIncident {
    pub id: String,
    #[schema(value_type = String)]
    raised: Timestamp,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Ranking {
    /// The sum of the reasons' points, and half that once it has ended.
    pub priority: u32,
    /// The weightiest first.
    pub reasons: Vec<PriorityReason>,
    /// Why a standing group or a crowd is an alert, unless it is a convoy that has stopped.
    pub concern: Option<Concern>,
    /// When the members met, the episode began, or the silent vehicle last reported.
    #[schema(value_type = String)]
    pub since: Timestamp,
    pub motion: Option<Motion>,
    /// Up to three earlier alerts on most of these vehicles, the latest first.
    pub earlier: Vec<EarlierIncident>,
}

impl Ranking {
    pub fn new(
        settings: &Settings,
        id: &IncidentId,
        assessment: Option<&Assessment>,
        raised: Slice,
    ) -> Self {
        let lead_ms = if id.subject == Subject::Group { settings.duration_ms } else { 0 };
        let silence = assessment.and_then(|it| it.silence);
        let reasons = assessment.iter().flat_map(|it| &it.reasons);
        let earlier = assessment.iter().flat_map(|it| &it.earlier).map(|(id, raised)| {
            EarlierIncident { id: id.to_string(), raised: stamp(settings.close_of(*raised)) }
        });
        let told = |why: &Reason| match why {
            // Its points count from the latest raising, and `since` from the start.
            Reason::Together { minutes } if raised > id.born => {
                format!("in its present form for {minutes} min")
            }
            _ => why.to_string(),
        };
        Self {
            priority: assessment.map_or(0, Assessment::priority),
            reasons: reasons
                .map(|(why, points)| PriorityReason { points: *points, text: told(why) })
                .collect(),
            concern: assessment.filter(|it| it.slice >= raised).and_then(|it| it.concern),
            since: stamp(silence.map_or(settings.end_of(id.born) - lead_ms, |it| it.last_fix_ms)),
            motion: assessment.and_then(|it| it.motion),
            earlier: earlier.collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use convoy_core::evidence::{Evidence, PackedTrack};
    use convoy_core::{Event, Fix, Kind, TripEvent, TripEventType};
    use convoy_triage::{Input, Intake, Machine, Seed};

    use super::*;
    use crate::rules::Rules;
    use crate::tags::Tags;
    use crate::testing::*;

    /// Those of a convoy in the depot, of which one member is silent and one is off its route.
    fn told(rules: Rules) -> Vec<String> {
        let settings = Settings { duration_ms: 20 * 60_000, ..Settings::default() };
        let Event::Trip(trip) = trip(TripEventType::RouteStarted, DEPOT) else { unreachable!() };
        let off_route = Event::Trip(TripEvent { vehicle: "a3".into(), ..trip });
        let events = &[starts("a", Kind::Convoy, DEPOT), off_route];
        let input = Input { events, settings, rules: Arc::new(rules), intake: Intake::Open };
        let track = PackedTrack::new(&[0, 20_000].map(|time_ms| Fix::new(time_ms, at(DEPOT))));
        let machine = Machine::new(&settings, 0, Default::default(), Seed::default());
        let (_, entries) = machine.run(input, |ask| Evidence {
            tracks: five("a").into_iter().take(4).map(|it| (it, track.clone())).collect(),
            ..ask.nothing()
        });
        let assessment = &entries[0].assessment;
        let ranking = Ranking::new(&settings, &assessment.incident, Some(assessment), 1);
        ranking.reasons.iter().map(|it| format!("{} {}", it.points, it.text)).collect()
    }

    #[test]
    fn every_reason_earns_its_weight_and_is_told_in_words() {
        let mut rules = rules(Vec::new());
        rules.tags = Arc::new(Tags::from_csv("vehicle,owner,watched\na0,x,1\na1,X,1\na2,y,0"));
        rules.weights.risk_zones.insert("depot".into());
        let expected = [
            "50 a0 and 1 more are watched",
            "30 just raised",
            "20 a4 has gone silent",
            "20 in depot, a zone of risk",
            "15 a3 has a route or pace alert",
            "10 together for 20 min",
            "10 on an empty road",
            "5 mixed owners (2)",
        ];
        assert_eq!(told(rules.clone()), expected);
        rules.weights.watched = 0;
        assert_eq!(told(rules), expected[1..]);
    }

    #[test]
    fn an_owner_is_the_same_whether_its_accents_are_composed_or_not() {
        let mut rules = rules(Vec::new());
        rules.tags = Arc::new(Tags::from_csv("vehicle,owner\na0,M\u{fc}ller\na1,Mu\u{308}ller"));
        let told = told(rules);
        assert!(told.iter().all(|it| !it.contains("mixed")), "{told:?}");
    }
}
