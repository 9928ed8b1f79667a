//! The alarms that a text seems to have, where it could not be read as rows. None is stored for that,
//! but the refusal names them, so that no alarm is dropped in silence.

use convoy_core::Alarms;
use serde_json::value::RawValue;

use super::{decoded, split_line};
use crate::row;

const KEY: &[u8] = b"alarm";

/// The text may be JSON, a form or CSV, and may be broken anywhere.
pub(crate) fn alarms_in(text: &[u8]) -> Alarms {
    let text = decoded(text).to_ascii_lowercase();
    let (mut found, mut end, mut header) = (Alarms::NONE, text.len(), None);
    // From the last key to the first, so that a value ends at the next key and is read only once.
    for start in memchr::memmem::rfind_iter(&text, KEY) {
        if text[..start].last().is_some_and(|it| it.is_ascii_alphanumeric() || *it == b'_') {
            continue;
        }
        let rest = &text[start + KEY.len()..end];
        let rest = rest.strip_prefix(b"s").unwrap_or(rest);
        let quotes = rest.iter().take_while(|it| b"\"'\\ ".contains(it)).count();
        let alarms = match &rest[quotes..] {
            [b':', value @ ..] => of_json(value),
            [b'=', ..] => of_form(&rest[quotes..]),
            [b',' | b';' | b'\t' | b'|' | b'\r' | b'\n', ..] => {
                header = Some(start);
                continue;
            }
            _ => continue,
        };
        (found, end) = (found.union(alarms), start);
    }
    let is_json = matches!(text.trim_ascii_start(), [b'{' | b'[', ..]);
    let below = header.filter(|_| !is_json).map(|start| split_line(&text[start..]).1);
    found.union(of_words(below.unwrap_or_default()))
}

fn of_json(value: &[u8]) -> Alarms {
    let mut values = serde_json::Deserializer::from_slice(value).into_iter::<&RawValue>();
    match values.next() {
        Some(Ok(whole)) => row::alarms(whole.get().as_bytes()),
        _ => of_words(value.split(|it| b":]}".contains(it)).next().unwrap_or_default()),
    }
}

/// The text begins at the `=`.
fn of_form(text: &[u8]) -> Alarms {
    let (_, value) = form_urlencoded::parse(split_line(text).0).next().unwrap_or_default();
    row::alarms(value.as_bytes())
}

/// Any of the words may mean something else, so only known names count.
fn of_words(text: &[u8]) -> Alarms {
    let words = text.split(|it| !it.is_ascii_alphanumeric() && *it != b'_');
    let names = words.filter(|it| it.first().is_some_and(u8::is_ascii_alphabetic));
    names.map(Alarms::named_in).fold(Alarms::NONE, Alarms::union)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_is_found_in_whatever_form_a_reader_would_take_it() {
        for (text, expected) in [
            (r#"{"alarm":"sos""#, "sos"),
            (r#"{"a":{"Alarms" : ["door",  "SOS"]}, "#, "sos|door"),
            ("{\"alarm\": [\n \"sos\"\n]", "sos"),
            (r#"{"alarm":{"sos":true,"tow":false}"#, "sos"),
            (r#"{"alarm":"panic","#, "other"),
            (r#"{"alarm":["tow","sos"#, "sos|tow"),
            ("{'alarm': 'sos', 'kind': 'tow'}", "sos"),
            (r#"{"body":"{\"alarm\":\"sos\"}""#, "sos"),
            ("id=a&alarm=door%2Csos&note=tow", "sos|door"),
            ("vehicle,alarm,lat\na,,1\nb,power_cut,2", "powerCut"),
            (r#"{"alarm":"","last_alarm":"sos","alarmed":true,"alarms":[]"#, ""),
            (r#"{"alarm":null,"alarm":false,"names":["alarm","sos"],"#, ""),
            ("vehicle,note\na,sos", ""),
        ] {
            assert_eq!(alarms_in(text.as_bytes()).to_string(), expected, "{text}");
        }
    }
}
