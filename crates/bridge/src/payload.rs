//! What a message holds.

use std::collections::BTreeMap;

use convoy_core::Fix;
use convoy_formats::ReadOptions;
use convoy_formats::body::{self, BodyFormat, Parsed};
use convoy_formats::trackers::{self, Report};
use serde::de::IgnoredAny;

/// Enough for a row's index, since no message has more bytes.
pub(crate) const INDEX_BITS: u32 = 20;
const PAYLOAD_BYTES_MAX: usize = 1 << INDEX_BITS;
const TOGETHER: usize = 500;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Messages")]
pub struct PayloadOptions {
    /// The format of messages [default: a JSON object, an array of them, or Traccar's JSON]
    #[arg(long, value_name = "FORMAT")]
    pub payload: Option<BodyFormat>,
    /// Take the vehicle's ID from this level of the topic, counting from 1. Only for JSON
    #[arg(long, value_name = "LEVEL", conflicts_with = "payload")]
    pub vehicle_from_topic: Option<std::num::NonZeroUsize>,
    #[command(flatten)]
    pub read: ReadOptions,
}

#[derive(serde::Deserialize)]
struct Forwarded {
    position: BTreeMap<String, IgnoredAny>,
    device: BTreeMap<String, IgnoredAny>,
}

/// Whether a message has Traccar's two objects, and a key of Traccar's in one of them.
fn is_forwarded(payload: &[u8]) -> bool {
    payload.trim_ascii().starts_with(b"{")
        && serde_json::from_slice(payload).is_ok_and(|Forwarded { position, device }| {
            device.contains_key("uniqueId") || position.contains_key("fixTime")
        })
}

/// Whether a message can stand as a line of JSON Lines, and is not Traccar's.
fn is_line(payload: &[u8]) -> bool {
    payload.strip_prefix(b"{").is_some_and(|rest| {
        memchr::memchr2(b'\n', b'\r', rest).is_none()
            && (memchr::memchr(b'{', rest).is_none() || !is_forwarded(payload))
    })
}

pub(crate) enum Read<'a> {
    One(&'a [u8], Fix),
    Any(Parsed),
}

impl PayloadOptions {
    /// Gives what [`Self::read`] would for each message, with its place, in order.
    ///
    /// To work out what a row's keys mean costs far more than to read it. So messages of one object
    /// are read together, which cannot change a row's fate. Those that fail there are read alone.
    pub(crate) fn read_each(&self, payloads: &[&[u8]], mut take: impl FnMut(usize, Read)) {
        let is_json = !matches!(self.payload, Some(BodyFormat::Csv | BodyFormat::Binary));
        for (first, payloads) in (0..).step_by(TOGETHER).zip(payloads.chunks(TOGETHER)) {
            let are_lines = Vec::from_iter(payloads.iter().map(|it| is_json && is_line(it)));
            let lines = payloads.iter().zip(&are_lines).filter(|it| *it.1).map(|it| *it.0);
            let lines = Vec::from_iter(lines);
            let joint = body::parse(BodyFormat::JsonLines, &lines.join(&b'\n'), &self.read).ok();
            // A line of several objects counts as several rows.
            let joint = joint.filter(|it| it.fixes.len() + it.refused.len() == lines.len());
            let (joint, mut line) = (joint.unwrap_or_default(), 0);
            let mut good = joint.fixes.iter().zip(&joint.indexes).peekable();
            for (at, (payload, is_line)) in (first..).zip(payloads.iter().zip(are_lines)) {
                match good.next_if(|(_, index)| is_line && **index == line) {
                    Some(((vehicle, fix), _)) => take(at, Read::One(vehicle, fix)),
                    None => take(at, Read::Any(self.read(b"", payload))),
                }
                line += u32::from(is_line);
            }
        }
    }

    /// A message that cannot be read at all counts as one refused row.
    pub(crate) fn read(&self, topic: &[u8], payload: &[u8]) -> Parsed {
        self.try_read(topic, payload)
            .unwrap_or_else(|why| Parsed::from_iter([Report::unread(payload, why)]))
    }

    fn try_read(&self, topic: &[u8], payload: &[u8]) -> Result<Parsed, String> {
        if payload.len() > PAYLOAD_BYTES_MAX {
            return Err(format!("the message has more than {PAYLOAD_BYTES_MAX} bytes"));
        }
        let parsed = match (self.payload, self.vehicle_from_topic) {
            (Some(format), _) => body::parse(format, payload, &self.read),
            (None, Some(level)) => {
                let vehicle =
                    String::from_utf8_lossy(topic).split('/').nth(level.get() - 1).map(Into::into);
                let vehicle = vehicle.ok_or(format!("the topic has no level {level}"))?;
                let options = ReadOptions { vehicle: Some(vehicle), ..self.read.clone() };
                body::parse(BodyFormat::JsonArray, payload, &options)
            }
            _ if is_forwarded(payload) => {
                Ok(Parsed::from_iter(trackers::traccar(payload, &self.read)))
            }
            _ => body::parse(BodyFormat::JsonArray, payload, &self.read),
        };
        parsed.map_err(|error| error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(level: usize, payload: &str) -> (Vec<String>, Vec<String>) {
        let vehicle_from_topic = level.try_into().ok();
        let options =
            PayloadOptions { payload: None, vehicle_from_topic, read: Default::default() };
        let Parsed { fixes, refused, .. } = options.read(b"fleet/t7/gps", payload.as_bytes());
        let vehicles = fixes.iter().map(|(vehicle, _)| String::from_utf8_lossy(vehicle).into());
        (vehicles.collect(), refused.into_iter().map(|(_, reason)| reason).collect())
    }

    #[test]
    fn json_in_each_shape() {
        let flat = r#"{"vehicle":"a","time":1780300800,"lat":52,"lon":13}"#;
        let forwarded = r#"{"device":{"uniqueId":"b"},"position":{"fixTime":"2026-06-01T08:00:00Z","latitude":52,"longitude":13}}"#;
        assert_eq!(read(0, flat).0, ["a"]);
        assert_eq!(read(0, &format!("[{flat},{flat}]")).0, ["a", "a"]);
        assert_eq!(read(0, forwarded).0, ["b"]);
        let described = flat.replace(r#""vehicle""#, r#""device":"x","position":"y","vehicle""#);
        assert_eq!(read(0, &described).0, ["a"]);
        let described = described.replace(r#""x""#, r#"{"model":"x"}"#).replace(r#""y""#, "{}");
        assert_eq!(read(0, &described).0, ["a"]);
        assert!(read(0, &forwarded.replace("uniqueId", "id")).0.is_empty());
        assert_eq!(read(2, flat).0, ["t7"]);
        assert_eq!(read(4, flat).1, ["the topic has no level 4"]);
    }

    #[test]
    fn a_message_keeps_to_the_vehicle_key_of_those_before_it() {
        let options =
            PayloadOptions { payload: None, vehicle_from_topic: None, read: Default::default() };
        let rest = r#""trip_id":"t","time":1780300800,"lat":52,"lon":13}"#;
        options.read(b"fleet", format!(r#"{{"vehicle_id":"a",{rest}"#).as_bytes());
        let second = options.read(b"fleet", format!("{{{rest}").as_bytes());
        assert!(second.fixes.is_empty(), "saved under its trip");
    }

    #[test]
    fn messages_are_read_together_as_they_are_alone() {
        let good = r#"{"vehicle":"ID","time":1780300800,"lat":52,"lon":13}"#;
        let forwarded = r#"{"device":{"uniqueId":"ID"},"position":{"fixTime":1780300800,"latitude":5,"longitude":1}}"#;
        let odd = [
            format!("[{good},{good}]"),
            good.repeat(2),
            good.replace(',', ",\n"),
            good.replace("52", "99"),
        ];
        let all = Vec::from_iter(
            [good, forwarded, "", "{", "{\"a", "online"].map(String::from).into_iter().chain(odd),
        );
        let options =
            PayloadOptions { payload: None, vehicle_from_topic: None, read: Default::default() };
        for choice in 0..1_000 {
            let texts =
                [1, 10, 100].map(|unit| all[choice / unit % 10].replace("ID", &unit.to_string()));
            let (payloads, mut together) = (texts.each_ref().map(|it| it.as_bytes()), Vec::new());
            options.read_each(&payloads, |_, read| match read {
                Read::Any(parsed) => together.push(parsed),
                Read::One(vehicle, fix) => {
                    let mut parsed = Parsed { indexes: vec![0], ..Parsed::default() };
                    parsed.fixes.push(vehicle, &fix).unwrap();
                    together.push(parsed);
                }
            });
            assert_eq!(together, payloads.map(|it| options.read(b"", it)), "{texts:?}");
        }
    }

    /// N438
    #[test]
    fn the_record_of_a_refusal_tells_of_an_alarm_that_is_not_passed_on() {
        let options =
            PayloadOptions { payload: None, vehicle_from_topic: None, read: Default::default() };
        let told = |payload: &str| {
            let parsed = options.read(b"", payload.as_bytes());
            let lines = crate::record::Line::all_unread((b"", b""), &parsed);
            let lines = lines.map(|it| serde_json::to_string(&it).unwrap());
            Vec::from_iter(lines.map(|it| it.contains("the alarm sos is not stored, since")))
        };
        let zoneless =
            r#"{"vehicle":"a","time":"2020-06-01 10:00:00","lat":52,"lon":13,"alarm":"sos"}"#;
        let jammed = r#"{"vehicle":"a","time":1780300800,"alarm":"sos"}"#;
        let (quiet, nameless) = (zoneless.replace("sos", ""), jammed.replace(r#""a""#, "null"));
        let all = format!("[{quiet},{zoneless},{jammed},{nameless}]");
        assert_eq!(told(&all), [false, true, false, true]);
        assert_eq!(told(&(all + &" ".repeat(PAYLOAD_BYTES_MAX))), [true]);
    }

    #[test]
    fn an_unreadable_message_is_one_refusal() {
        assert!(read(0, "online").1[0].contains("not JSON"));
        assert!(read(0, &" ".repeat(PAYLOAD_BYTES_MAX + 1)).1[0].contains("more than"));
    }
}
