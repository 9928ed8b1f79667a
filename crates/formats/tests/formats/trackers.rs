//! Requests in the shapes that Traccar's decoder and forwarder have.

use convoy_core::{Fix, Point};
use convoy_formats::ReadOptions;
use convoy_formats::trackers::{self, Report};

use crate::support::NOON_MS;

fn osmand(query: &str, body: &str) -> Vec<Report> {
    trackers::osmand(query, None, body.as_bytes(), NOON_MS + 7, &ReadOptions::default())
}

fn position(time_ms: i64, speed_cms: Option<u16>, heading_cdeg: Option<u16>) -> Report {
    let point = Point { lat_e7: 525_000_000, lon_e7: 134_000_000 };
    Report::Position {
        vehicle: "a 1".into(),
        fix: Fix { speed_cms, heading_cdeg, ..Fix::new(time_ms, point) },
    }
}

#[test]
fn queries_and_forms() {
    let query = "id=a+1&lat=52.5&lon=13.4&timestamp=1780315200&speed=10&bearing=360&batt=7";
    assert_eq!(osmand(query, ""), [position(NOON_MS, Some(514), Some(0))]);
    assert_eq!(
        osmand("token=x", "deviceid=a%201&location=52.5,13.4"),
        [position(NOON_MS + 7, None, None)]
    );
    assert_eq!(osmand("id=a&batt=7", ""), [Report::Heartbeat]);
    let Report::Unplaced { reason, fix, .. } = &osmand("id=a&alarm=sos", "")[0] else { panic!() };
    assert_eq!((&**reason, &*fix.unwrap().alarms.to_string()), ("lat is missing", "sos"));
    assert!(
        matches!(&osmand("id=a&lat=52.5", "")[0], Report::Refused { vehicle: Some(id), .. } if id == "a")
    );
    for query in ["lat=52.5&lon=13.4", "id=%ff&lat=52.5&lon=13.4"] {
        assert!(matches!(osmand(query, "")[0], Report::Refused { vehicle: None, .. }));
    }
}

#[test]
fn the_apps_json() {
    let location = r#"{"timestamp":"2026-06-01T12:00:00.000Z","coords":{"latitude":52.5,"longitude":13.4,"speed":2.5,"heading":-1}}"#;
    let body = |location: &str| format!(r#"{{"device_id":"a 1","location":{location}}}"#);
    let expected = position(NOON_MS, Some(250), None);
    assert_eq!(
        osmand("", &body(&format!("[{location},{{}}]"))),
        [expected.clone(), Report::Heartbeat]
    );
    assert_eq!(osmand("", &body(location)), [expected]);
    assert!(matches!(osmand("", "{broken")[0], Report::Refused { .. }));
}

#[test]
fn forwarding_uses_the_fix_time_and_the_unique_id() {
    let body = br#"{"position":{"id":0,"deviceId":4,"serverTime":"2026-06-01T12:09:00.000+00:00",
        "fixTime":"2026-06-01T12:00:00.000+00:00","valid":true,"latitude":52.5,"longitude":13.4,
        "speed":10.0,"course":90.5,"address":null},"device":{"id":4,"uniqueId":"a 1"}}"#;
    assert_eq!(
        trackers::traccar(body, &ReadOptions::default())[0],
        position(NOON_MS, Some(514), Some(9050))
    );
    assert!(matches!(
        trackers::traccar(br#"{"device":{"uniqueId":"a"}}"#, &ReadOptions::default())[0],
        Report::Refused { .. }
    ));
}

fn reason(reports: &[Report]) -> &str {
    let [Report::Refused { vehicle: Some(_), reason }] = reports else { panic!("{reports:?}") };
    reason
}

#[test]
fn other_names_and_units_are_read_as_meant() {
    let noon = [position(NOON_MS, None, None)];
    assert_eq!(osmand("id=a+1&latitude=52.5&longitude=13.4&timestamp=1780315200", ""), noon);
    assert_eq!(osmand("id=a+1&lat=52.5&lng=13.4&time=1780315200", ""), noon);
    assert_eq!(osmand("id=a+1&lat=52.5&lon=13.4&time=9&timestamp=1780315200", ""), noon);
    assert_eq!(osmand("", r#"{"device_id":"a 1","lat":52.5,"lon":13.4,"tst":1780315200}"#), noon);
    assert_eq!(
        osmand("id=a+1&lat=52.5&lon=13.4&timestamp=1780315200&speed=13.9&speed_unit=mps", ""),
        [position(NOON_MS, Some(1390), None)]
    );
}

#[test]
fn what_may_be_a_position_is_never_a_heartbeat() {
    for (query, cause) in [
        ("id=a&gprmc=$GPRMC,080000.0,A,4854.0000,N,01115.0000,E,0.0,,140626,,,A*00", "gprmc"),
        ("id=a&cell=262,1,100,7", "cell"),
        ("id=a&lat=NaN&lon=NaN", "lat is missing"),
        ("id=a&lat=1&lon=2&lat=3&lon=4", "given twice"),
        ("id=a&lat=1&lon=2&fixtime=1780315200&gpstime=1780315201", "fixtime and gpstime"),
        ("id=a&lat=1&lon=2&speed=3&speed_unit=fps", "speed_unit"),
    ] {
        assert!(reason(&osmand(query, "")).contains(cause), "{query}");
    }
    assert!(reason(&osmand("id=a", r#"{"locations":[{}]}"#)).contains("locations"));
    assert!(reason(&osmand("id=a", r#"{"location":{"coords":[1,2]}}"#)).contains("lat is missing"));
}

#[test]
fn a_position_from_a_cell_tower_is_refused() {
    assert!(reason(&osmand("id=a&lat=1&lon=2&accuracy=2000", "")).contains("accuracy"));
    assert!(matches!(osmand("id=a&lat=1&lon=2&accuracy=65", "")[0], Report::Position { .. }));
    let app = r#"{"location":{"coords":{"latitude":1,"longitude":2,"accuracy":1414}}}"#;
    assert!(reason(&osmand("id=a", app)).contains("accuracy"));
    let forwarded = br#"{"device":{"uniqueId":"a"},"position":{"fixTime":1780315200,"valid":true,
        "latitude":1,"longitude":2,"accuracy":0.0,"attributes":{"approximate":true}}}"#;
    assert!(reason(&trackers::traccar(forwarded, &ReadOptions::default())).contains("approximate"));
}

#[test]
fn a_mark_counts_under_any_name_and_at_any_level() {
    for (name, value, cause) in [
        ("valid", "false", "flagged"),
        ("approximate", "true", "approximate"),
        ("accuracy", "3000", "too poor"),
        ("horizontal_accuracy", "3000", "too poor"),
        ("acc", "3000", "too poor"),
        ("_type", "\"waypoint\"", "region"),
    ] {
        let query = format!("id=a&{name}={}", value.trim_matches('"'));
        assert!(reason(&osmand(&format!("{query}&lat=1&lon=2"), "")).contains(cause), "{query}");
        let member = format!("\"{name}\":{value},");
        for at in 0..4 {
            let [root, location, coords] =
                [1, 2, 3].map(|level| if level == at { &*member } else { "" });
            let body = format!(
                r#"{{{root}"location":{{{location}"valid":true,"coords":{{{coords}"latitude":1,"longitude":2}}}}}}"#
            );
            let reports = osmand(if at == 0 { &query } else { "id=a" }, &body);
            assert!(reason(&reports).contains(cause), "{query} {body}");
        }
    }
}

#[test]
fn hemispheres_give_the_signs() {
    let point = Point { lat_e7: -10_000_000, lon_e7: -20_000_000 };
    let expected = [Report::Position { vehicle: "a".into(), fix: Fix::new(NOON_MS + 7, point) }];
    assert_eq!(osmand("id=a&lat=1&lon=2&lat_dir=S&lon_dir=W", ""), expected);
    assert_eq!(osmand("id=a", r#"{"ns":"S","location":{"lat":1,"lon":2,"ew":"W"}}"#), expected);
    assert!(reason(&osmand("id=a&lat=1&lon=2&ns=S&ns=N", "")).contains("twice"));
}

#[test]
fn a_location_has_its_own_time_or_the_one_beside_it() {
    let noon = [position(NOON_MS, None, None)];
    for (root, own) in
        [(r#""time":1780315200"#, r#""batt":1"#), (r#""timestamp":9"#, r#""time":1780315200"#)]
    {
        let body = format!(r#"{{{root},"location":{{{own},"lat":52.5,"lon":13.4}}}}"#);
        assert_eq!(osmand("id=a+1", &body), noon, "{body}");
    }
}

#[test]
fn a_second_position_is_never_dropped_unseen() {
    for (query, body) in [
        ("id=a&lat=1&lon=2", "lat=3&lon=4"),
        ("id=a&lat=1&lon=2&location=1,3", ""),
        ("id=a&lat=1&lon=2", r#"{"location":{"lat":3,"lon":4}}"#),
        ("id=a", r#"{"lat":1,"lon":2,"location":{"lat":3,"lon":4}}"#),
        ("id=a", r#"{"location":{"lat":1,"lon":2},"location":{"lat":3,"lon":4}}"#),
    ] {
        assert!(reason(&osmand(query, body)).contains("twice"), "{query} {body}");
    }
    assert!(matches!(
        osmand("id=a&lat=1&lon=2", r#"{"location":[]}"#)[..],
        [Report::Position { .. }]
    ));
}

#[test]
fn an_outer_accuracy_does_not_hide_the_positions_own() {
    let with = |mark| {
        let body = format!(r#"{{"location":{{"coords":{{"latitude":1,"longitude":2,{mark}}}}}}}"#);
        osmand("id=a&accuracy=5", &body)
    };
    assert!(reason(&with(r#""horizontal_accuracy":2000"#)).contains("too poor"));
    assert!(matches!(with(r#""acc":2000"#)[0], Report::Position { .. }));
}

#[test]
fn a_good_mark_hides_no_bad_one() {
    for (marks, cause) in [
        ("fix_valid=true&gps_valid=false", "flagged"),
        ("gps.valid=true&position.valid=false", "flagged"),
        ("horizontal_accuracy=5&gps_accuracy=2000", "too poor"),
    ] {
        assert!(
            reason(&osmand(&format!("id=a&lat=1&lon=2&{marks}"), "")).contains(cause),
            "{marks}"
        );
    }
}

#[test]
fn an_endless_accuracy_is_a_poor_one() {
    for word in ["inf", "Infinity", "+inf", "%2Binf", "%2BInfinity"] {
        assert!(
            reason(&osmand(&format!("id=a&lat=1&lon=2&accuracy={word}"), "")).contains("accuracy")
        );
    }
}

#[test]
fn an_empty_time_hides_no_other() {
    let query = "id=a+1&lat=52.5&lon=13.4&time=&ts=1780315200";
    assert_eq!(osmand(query, ""), [position(NOON_MS, None, None)]);
}

#[test]
fn a_request_that_names_two_vehicles_is_refused() {
    let json = r#"{"device_id":"two","location":{"coords":{"latitude":52,"longitude":13}}}"#;
    for (query, body) in [
        ("id=one&lat=52&lon=13&deviceid=two", ""),
        ("id=one&lat=52&lon=13&id=two", ""),
        ("id=one", "deviceid=two&lat=52&lon=13"),
        ("id=one", json),
    ] {
        assert!(reason(&osmand(query, body)).contains("two vehicles"), "{query} {body}");
    }
}

#[test]
fn a_request_may_repeat_its_vehicle_or_choose_among_two() {
    let expected = [position(NOON_MS, None, None)];
    let rest = "lat=52.5&lon=13.4&timestamp=1780315200";
    assert_eq!(osmand("id=a+1&deviceid=a+1&id=", rest), expected);
    let options = ReadOptions { vehicle_column: Some("id".into()), ..Default::default() };
    let query = "id=a+1&deviceid=two&vehicle_column=id";
    assert_eq!(trackers::osmand(query, None, rest.as_bytes(), 0, &options), expected);
}

#[test]
fn a_receivers_own_flag_counts() {
    assert!(reason(&osmand("id=a&lat=1&lon=2&gps_valid=0", "")).contains("not valid"));
}

/// N363
#[test]
fn a_speed_is_in_knots_in_the_query_and_in_metres_a_second_in_json() {
    let at = r#""latitude":52.5,"longitude":13.4"#;
    for (body, speed_cms) in [
        ("{}".into(), 514),
        (r#"{"batt":7,"speed":null}"#.into(), 514),
        (format!(r#"{{"location":{{"coords":{{{at}}}}}}}"#), 514),
        (r#"{"speed":2}"#.into(), 200),
        (format!(r#"{{"location":{{"coords":{{{at},"speed":2}}}}}}"#), 200),
    ] {
        let reports = osmand("id=a+1&lat=52.5&lon=13.4&speed=10", &body);
        assert_eq!(reports, [position(NOON_MS + 7, Some(speed_cms), None)], "{body}");
    }
}
