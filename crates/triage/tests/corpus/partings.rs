//! A group that has ended keeps the motion that it had, and not that of its scattering members.

use std::collections::BTreeMap;

use convoy_triage::Subject;

use crate::stories::{Owed, Story, Way};
use crate::{TRACKERS, tell, triage};

/// Six trucks drive east at 54 km/h, and then fan out to the north at 80.
fn fan(parts_s: f64) -> Story {
    let way = |member: u8| {
        let (member, (sin, cos)) = (f64::from(member), (0.3 + 0.4 * f64::from(member)).sin_cos());
        Box::new(move |s: f64| {
            let gone_m = 22.0 * (s - parts_s).max(0.0);
            Some([15.0 * s.min(parts_s) - 15.0 * member + gone_m * cos, gone_m * sin])
        }) as Way
    };
    Story { name: "fan", owed: Owed::Nothing, ways: (0..6).map(way).collect() }
}

#[test]
fn a_convoy_that_scatters_ends_with_its_own_speed_and_heading() {
    let stories = [300.0, 310.0, 320.0, 330.0, 340.0, 350.0].map(fan);
    let (rows, watched) = tell(&stories, &TRACKERS);
    let entries = triage(rows.into_iter(), 500, watched, false);
    let groups = entries.iter().map(|it| &it.assessment);
    let groups = groups.filter(|it| it.incident.subject == Subject::Group);
    let mut last = BTreeMap::from_iter(groups.map(|it| (&it.incident.vehicle, it.motion.unwrap())));
    assert_eq!(last.len(), stories.len() * TRACKERS.len());
    last.retain(|_, it| {
        it.speed_kmh.abs_diff(54) > 8 || it.heading_deg.is_none_or(|it| it.abs_diff(90) > 22)
    });
    assert!(last.is_empty(), "{} are wrong: {last:?}", last.len());
}
