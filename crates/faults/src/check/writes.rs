//! Holds what a node lists of actions, zones, mutes and route inputs against the dispatcher's record.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::http::Nodes;
use crate::record::desk::{Kind, Known, MARK};
use crate::record::trips;

type Listed = BTreeMap<(Kind, String), Vec<Value>>;

/// Whether every field of `part` is the same in `whole`.
pub fn is_within(part: &Value, whole: &Value) -> bool {
    part.as_object().is_some_and(|part| part.iter().all(|(name, value)| whole[name] == *value))
}

/// Every item of a list that is paged by number.
async fn numbered(nodes: &Nodes, node: usize, path: &str, field: &str) -> Result<Vec<Value>> {
    let mut all = Vec::<Value>::new();
    loop {
        let after = all.last().and_then(|last| last["number"].as_u64()).unwrap_or(0);
        let mut page = nodes.json(node, &format!("/v1/{path}?after={after}")).await?;
        let page: Vec<Value> = serde_json::from_value(page[field].take())?;
        let Some(last) = page.last() else { return Ok(all) };
        ensure!(last["number"].as_u64() > Some(after), "{last} follows {after}");
        all.extend(page);
    }
}

pub async fn check(
    nodes: &Nodes,
    node: usize,
    writes: &BTreeMap<(Kind, String), Known>,
) -> Result<()> {
    let items = |page: &mut Value, name| serde_json::from_value::<Vec<Value>>(page[name].take());
    let actions = numbered(nodes, node, "actions", "actions").await?;
    // Actions share one numbering with changes and exports. The whole log has no gap.
    let log = numbered(nodes, node, "log", "entries").await?;
    for (number, entry) in (1_u64..).zip(&log) {
        ensure!(entry["number"] == number, "{entry} follows {}", number - 1);
    }
    let is_action = |entry: &&Value| {
        entry["what"]
            .as_str()
            .is_some_and(|it| it.starts_with("incident.") && it != "incident.exported")
    };
    let logged = log.iter().filter(is_action).map(|entry| &entry["number"]);
    ensure!(logged.eq(actions.iter().map(|it| &it["number"])), "the log has other actions");
    let (mut inputs, mut from) = (Vec::new(), Some(0));
    while let Some(slice) = from {
        let mut page = nodes.json(node, &format!("/v1/route-inputs?from={slice}")).await?;
        inputs.extend(items(&mut page, "inputs")?);
        from = page["next"].as_i64();
    }
    let is_ours = |input: &&Value| input["trip"][0][1] == 1.0;
    let past_trips = inputs.iter().filter(is_ours).count();
    ensure!(past_trips == trips::PAST_TRIPS, "{past_trips} of {} past trips", trips::PAST_TRIPS);
    let zones = items(&mut nodes.json(node, "/v1/zones").await?, "features")?;
    let mutes = items(&mut nodes.json(node, "/v1/mutes").await?, "mutes")?;

    let mut listed = Listed::new();
    for (kind, items, pointer) in [
        (Kind::Action, actions, "/note"),
        (Kind::Zone, zones, "/properties/name"),
        (Kind::Mute, mutes, "/note"),
        (Kind::Destination, inputs, "/vehicle"),
    ] {
        for item in items {
            let mark = item.pointer(pointer).and_then(Value::as_str).unwrap_or_default();
            if mark.starts_with(MARK) || mark.starts_with(trips::PREFIX) {
                listed.entry((kind, mark.into())).or_default().push(item);
            }
        }
    }
    compare(writes, listed)
}

fn compare(writes: &BTreeMap<(Kind, String), Known>, mut listed: Listed) -> Result<()> {
    let mut wrong = Vec::new();
    for (key, known) in writes {
        let found = listed.remove(key).unwrap_or_default();
        match (known, &found[..]) {
            (Known::Present(stored), [item]) if is_within(stored, item) => {}
            (Known::Absent | Known::Unsure, []) | (Known::Unsure, [_]) => {}
            _ => wrong.push(format!("{key:?} was {known:?}, and is listed as {found:?}")),
        }
    }
    wrong.extend(listed.keys().map(|key| format!("{key:?} was never sent")));
    let first = wrong.first().map_or(Ok(()), |first| Err(anyhow::anyhow!("{first}")));
    first.with_context(|| format!("{} writes are wrong", wrong.len()))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn lost_altered_doubled_and_revived_writes_are_caught() {
        let holds = |known: Known, found: &[Value]| {
            let key = (Kind::Action, String::new());
            compare(&[(key.clone(), known)].into(), [(key, found.into())].into()).is_ok()
        };
        let [one, other] = [[json!({"number": 1})], [json!({"number": 2})]];
        let present = || Known::Present(one[0].clone());
        assert!(holds(present(), &one) && holds(Known::Unsure, &one) && holds(Known::Absent, &[]));
        assert!(!holds(present(), &[]) && !holds(present(), &other));
        assert!(!holds(Known::Absent, &one) && !holds(Known::Unsure, &[one, other].concat()));
    }
}
