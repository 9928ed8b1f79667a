//! An incident and its tracks as GeoJSON, which the console replays, or as CSV for a spreadsheet.

use std::borrow::Cow;
use std::ops::Range;

use convoy_core::time::rfc3339;
use convoy_core::{Fix, Millis, Point};
use convoy_service::WholeTracks;
use serde_json::{Value, json};

use crate::board::incident::{Happening, Names};
use crate::board::query::{Detail, TimelineEntry};
use crate::triage::ranking::Ranking;

pub struct Replay {
    pub detail: Detail,
    pub window: Range<Millis>,
    pub whole: WholeTracks,
    pub normal_paths: Vec<Vec<Point>>,
    /// Normal paths that may have been learned since the alert.
    pub doubtful_paths: Vec<Vec<Point>>,
}

/// A line needs two positions, so a lone one is a point.
fn feature(points: impl Iterator<Item = Point>, properties: Value) -> Value {
    let positions: Vec<[f64; 2]> = points.map(|point| [point.lon(), point.lat()]).collect();
    let geometry = match &positions[..] {
        [] => Value::Null,
        [only] => json!({ "type": "Point", "coordinates": only }),
        all => json!({ "type": "LineString", "coordinates": all }),
    };
    json!({ "type": "Feature", "properties": properties, "geometry": geometry })
}

pub fn track_features(whole: &WholeTracks) -> impl Iterator<Item = Value> {
    whole.tracks.iter().map(|(vehicle, fixes)| {
        let times: Vec<Millis> = fixes.iter().map(|fix| fix.time_ms).collect();
        let mut about = json!({ "role": "track", "vehicle": vehicle, "times_ms": times });
        let alarmed = fixes.iter().filter(|fix| !fix.alarms.is_empty());
        let alarm = |fix: &Fix| json!({ "time_ms": fix.time_ms, "alarm": fix.alarms.to_string() });
        about["alarms"] = alarmed.map(alarm).collect();
        if whole.may_lack_late {
            about["late_file_lost"] = true.into();
        }
        feature(fixes.iter().map(|fix| fix.point), about)
    })
}

/// Keeps a spreadsheet from running people's text: an apostrophe goes before whatever could start a
/// formula, also where a reader that splits at semicolons, tabs or line breaks would start a cell.
pub fn inert(text: &str) -> Cow<'_, str> {
    at_formulas(text, |safe| safe.push('\''))
}

/// Undoes [`inert`].
pub fn restored(text: &str) -> Cow<'_, str> {
    at_formulas(text, |plain| plain.truncate(plain.strip_suffix('\'').unwrap_or(plain).len()))
}

/// Copies a text, and has the copy so far edited wherever a formula could start.
fn at_formulas(text: &str, edit: impl Fn(&mut String)) -> Cow<'_, str> {
    const STARTS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
    if !text.contains(STARTS) {
        return text.into();
    }
    let (mut copy, mut at_start) = (String::new(), true);
    for character in text.chars() {
        if at_start && STARTS.contains(&character) {
            edit(&mut copy);
        }
        copy.push(character);
        at_start = matches!(character, ';' | '\t' | '\n' | '\r')
            || (at_start && (character.is_whitespace() || matches!(character, '"' | '\'')));
    }
    copy.into()
}

/// The name that a variant has in JSON.
fn word(variant: impl serde::Serialize) -> String {
    json!(variant).as_str().unwrap_or_default().to_owned()
}

impl Replay {
    pub fn geojson(&self) -> Vec<u8> {
        let Detail { summary, members, timeline, abridged, actions, .. } = &self.detail;
        // The whole summary, so that no field that the page gains is left out here.
        let mut about = json!(summary);
        about["role"] = "incident".into();
        about["raised"] = json!(summary.alert.then_some(summary.raised));
        about["members"] = json!(members);
        about["timeline"] = json!(timeline);
        about["abridged"] = json!(abridged);
        about["actions"] = json!(actions);
        about["from"] = rfc3339(self.window.start).into();
        about["until"] = rfc3339(self.window.end).into();
        let incident = feature([Point::from_degrees(summary.lat, summary.lon)].into_iter(), about);
        let roles = [("normal_path", &self.normal_paths), ("doubtful_path", &self.doubtful_paths)];
        let paths = roles.into_iter().flat_map(|(role, paths)| {
            paths.iter().map(move |path| feature(path.iter().copied(), json!({ "role": role })))
        });
        let corridors = self.detail.corridors.iter().flat_map(|it| &it.left).map(|it| {
            let about = json!({ "role": "corridor", "plan": it.plan, "width_m": it.width_m });
            json!({ "type": "Feature", "properties": about, "geometry": it.route })
        });
        let tracks = track_features(&self.whole);
        let features: Vec<Value> =
            [incident].into_iter().chain(paths).chain(corridors).chain(tracks).collect();
        json!({ "type": "FeatureCollection", "features": features }).to_string().into_bytes()
    }

    /// An event in words.
    fn cause(&self, what: &Happening) -> String {
        let list = |Names { count, names }: &Names| match count - names.len() {
            0 => names.join(", "),
            more => format!("{} and {more} more", names.join(", ")),
        };
        let is_alarm = |it: &TimelineEntry| matches!(it.what, Happening::Alarm { .. });
        match what {
            // The explanation is that of the latest alarm.
            Happening::Started { .. } if self.detail.timeline.iter().any(is_alarm) => {
                "its tracker has sent a first alarm".into()
            }
            Happening::Started { kind, size, from } => match &self.detail.summary.explanation {
                Some(explanation) => explanation.clone(),
                None if from.count > 0 => format!("{kind} of {size}, split from {}", list(from)),
                None => format!("{kind} of {size}"),
            },
            Happening::Changed { kind, was, size, joined, left } => {
                let was = if was == kind { String::new() } else { format!(", was {was}") };
                format!("{kind} of {size}{was}: {} joined, {} left", joined.count, left.count)
            }
            Happening::Split { into } => format!("some members split off as {into}"),
            Happening::Absorbed { group } => format!("joined by the group {group}"),
            Happening::Ended { reason, into: Some(heir) } => format!("{reason} into {heir}"),
            Happening::Alarm { explanation } => explanation.clone(),
            Happening::Ended { reason, into: None } => reason.clone(),
        }
    }

    /// What its page says above the timeline, as names and values.
    fn facts(&self) -> Vec<(&'static str, String)> {
        let summary = &self.detail.summary;
        let Ranking { priority, reasons, since, motion, concern, earlier } = &summary.ranking;
        let mut facts = vec![("since", since.to_string())];
        if summary.alert {
            facts.push(("raised", summary.raised.to_string()));
            facts.push(("priority", priority.to_string()));
        }
        facts.extend(reasons.iter().map(|it| ("reason", format!("{}: {}", it.points, it.text))));
        facts.extend(motion.map(|it| ("speed_kmh", it.speed_kmh.to_string())));
        facts.extend(motion.and_then(|it| Some(("heading_deg", it.heading_deg?.to_string()))));
        let length_m = motion.map(|it| it.length_m).filter(|it| *it > 0);
        facts.extend(length_m.map(|it| ("length_m", it.to_string())));
        facts.extend([
            ("kind", summary.kind.to_string()),
            ("state", word(summary.state)),
            ("muted", summary.muted.to_string()),
            ("split_off", summary.split_off.to_string()),
            ("size", summary.size.to_string()),
            ("lat", summary.lat.to_string()),
            ("lon", summary.lon.to_string()),
        ]);
        facts.extend(concern.map(|it| ("concern", word(it))));
        facts.extend(summary.zones.iter().map(|it| ("zone", it.clone())));
        facts.extend(summary.owners.iter().map(|it| ("owner", it.clone())));
        facts.extend(summary.cargoes.iter().map(|it| ("cargo", it.clone())));
        let corridors = self.detail.corridors.iter().flat_map(|it| &it.left);
        facts.extend(corridors.map(|it| ("corridor", it.plan.clone())));
        facts.extend(earlier.iter().map(|it| ("met_before", it.id.clone())));
        facts
    }

    pub fn csv(&self) -> Vec<u8> {
        let mut out = csv::Writer::from_writer(Vec::new());
        let mut write = |row: [&str; 9]| out.write_record(row).expect("a vector has room");
        let id = inert(&self.detail.summary.id);
        write(["incident", "record", "time", "vehicle", "lat", "lon", "what", "by", "note"]);
        for TimelineEntry { at, what, .. } in &self.detail.timeline {
            let (at, name) = (at.to_string(), word(json!(what)["type"].take()));
            write([&id, "event", &at, "", "", "", &name, "", &inert(&self.cause(what))]);
            let Happening::Changed { joined, left, .. } = what else { continue };
            for (name, names) in [("joined", joined), ("left", left)] {
                for vehicle in &names.names {
                    write([&id, "member", &at, &inert(vehicle), "", "", name, "", ""]);
                }
            }
        }
        let last_seen = self.detail.summary.ended.unwrap_or(self.detail.shown_until).to_string();
        for vehicle in &self.detail.members {
            write([&id, "member", &last_seen, &inert(vehicle), "", "", "present", "", ""]);
        }
        for action in &self.detail.actions {
            let what = if action.note_only { "note".into() } else { word(action.state) };
            let at = action.at.to_string();
            write([
                &id,
                "action",
                &at,
                "",
                "",
                "",
                &what,
                &inert(&action.by),
                &inert(&action.note),
            ]);
        }
        for (name, value) in self.facts() {
            write([&id, "fact", &last_seen, "", "", "", name, "", &inert(&value)]);
        }
        if self.whole.may_lack_late {
            let note = "late positions and alarms may be missing";
            write([&id, "warning", "", "", "", "", "late_file_lost", "", note]);
        }
        for (vehicle, fixes) in &self.whole.tracks {
            let vehicle = inert(vehicle);
            for Fix { time_ms, point, alarms, .. } in fixes {
                let [lat, lon] = [point.lat(), point.lon()].map(|degrees| degrees.to_string());
                write([
                    &id,
                    "fix",
                    &rfc3339(*time_ms),
                    &vehicle,
                    &lat,
                    &lon,
                    &alarms.to_string(),
                    "",
                    "",
                ]);
            }
        }
        out.into_inner().expect("a vector has room")
    }
}

#[cfg(test)]
mod tests {
    use super::inert;

    #[test]
    fn formulas_stay_text_and_plain_text_is_untouched() {
        assert_eq!(inert("=1+1"), "'=1+1");
        assert_eq!(inert(" @SUM(A1)"), " '@SUM(A1)");
        assert_eq!(inert("ok;=1\n-2"), "ok;'=1\n'-2");
        assert_eq!(inert("178-truck-7 + escort"), "178-truck-7 + escort");
    }
}
