//! A client that is generated from the OpenAPI file drops a field that the file lacks, and fails on an
//! unlisted value. So every page of alerts that any test reads is checked against the file.

use std::sync::LazyLock;

use serde_json::{Value, json};

use crate::fake::Node;

/// The file's named schemas. They come from a node of their own, since a test's may be full or stalled.
static SCHEMAS: LazyLock<Value> = LazyLock::new(|| {
    let fetch = async {
        let node = Node::open().await;
        let answer = node.get("/v1/openapi.json").send().await.unwrap();
        answer.json::<Value>().await.unwrap()["components"]["schemas"].take()
    };
    std::thread::spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(fetch)).join().unwrap()
});

/// Unlike a validator, this also refuses the fields that a schema does not name.
fn check(schema: &Value, value: &Value) {
    if let Some(path) = schema["$ref"].as_str() {
        return check(&SCHEMAS[path.rsplit('/').next().unwrap()], value);
    }
    // That is how an optional field of a named type is described.
    if let Some([null, other]) = schema["oneOf"].as_array().map(Vec::as_slice)
        && null["type"] == "null"
        && !value.is_null()
    {
        return check(other, value);
    }
    if let Some(listed) = schema["enum"].as_array() {
        assert!(listed.contains(value), "the OpenAPI file lacks the value {value}");
    }
    for name in schema["required"].as_array().into_iter().flatten() {
        assert!(value.get(name.as_str().unwrap()).is_some(), "{value} lacks {name}");
    }
    for (name, field) in value.as_object().into_iter().flatten() {
        let described = schema["properties"].get(name);
        check(described.unwrap_or_else(|| panic!("the OpenAPI file lacks {name}")), field);
    }
    for item in value.as_array().into_iter().flatten() {
        check(&schema["items"], item);
    }
}

pub fn check_page(page: &Value) {
    for event in page["events"].as_array().unwrap() {
        check(&SCHEMAS["Alert"], event);
    }
}

#[tokio::test]
async fn a_position_of_the_openapi_file_can_carry_an_sos_with_or_without_a_place() {
    let node = Node::open().await;
    let placed = json!({"vehicle": "a", "time": crate::fake::NOW_MS, "lat": 52.5, "lon": 13.4, "alarm": "sos"});
    let unplaced = json!({"vehicle": "b", "alarm": "sos"});
    let rows = [placed, unplaced];
    rows.iter().for_each(|row| check(&SCHEMAS["Position"], row));
    crate::json(node.post("/v1/positions", "application/json", json!(rows).to_string()), 200).await;
    let script = node.fake.script.lock();
    let stored = script.saved.fixes.iter().chain(script.kept_alarms.iter());
    assert_eq!(stored.filter(|(_, fix)| !fix.alarms.is_empty()).count(), 2);
}

#[test]
fn a_tuple_has_its_length_by_number_since_generators_refuse_a_schema_that_is_false() {
    assert!(!SCHEMAS.to_string().contains(r#""items":false"#));
    assert_eq!(SCHEMAS["RouteInputLine"]["properties"]["trip"]["items"]["maxItems"], 3);
}
