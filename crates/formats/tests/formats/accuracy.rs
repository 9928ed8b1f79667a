//! A poor accuracy stays with its fix, on every way in and in the archive.

use convoy_core::{Alarms, Fix};
use convoy_formats::trackers::{self, Report};
use convoy_formats::{ReadOptions, archive};

use crate::support::{NOON_MS, batch_of, read, rows_of, traffic};

const STATED: [&str; 6] = ["6", "30", "30.2", "150", "200", "0"];
const KEPT: [Option<u16>; 6] = [None, None, Some(31), Some(150), Some(200), None];

fn accuracies(text: String) -> Vec<Option<u16>> {
    let (rows, _) = read(text, &ReadOptions::default()).unwrap();
    rows.iter().map(|(_, fix, _)| fix.accuracy_m()).collect()
}

#[test]
fn files_and_trackers_keep_an_accuracy_only_if_it_is_worse_than_usual() {
    let rows = |row: &dyn Fn(usize, &str) -> String| {
        String::from_iter(STATED.iter().enumerate().map(|(at, it)| row(1_780_315_200 + at, it)))
    };
    let header = "vehicle,time,lat,lon,accuracy\n".to_owned();
    assert_eq!(accuracies(header.clone() + &rows(&|s, m| format!("a,{s},1,2,{m}\n"))), KEPT);
    assert_eq!(accuracies(header + &rows(&|s, m| format!("\"a\",{s},1,2,{m} m\n"))), KEPT);
    let json =
        |s, m: &str| format!("{{\"vehicle\":1,\"ts\":{s},\"lat\":1,\"lon\":2,\"accuracy\":{m}}}\n");
    assert_eq!(accuracies(rows(&json)), KEPT);
    let osmand = |accuracy_m: &str| {
        let query = format!("id=a&lat=1&lon=2&accuracy={accuracy_m}");
        match &trackers::osmand(&query, None, b"", NOON_MS, &ReadOptions::default())[..] {
            [Report::Position { fix, .. }] => fix.accuracy_m(),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(STATED.map(osmand), KEPT);
}

#[test]
fn an_accuracy_is_no_alarm_and_hides_none() {
    let text =
        "vehicle,time,lat,lon,accuracy,alarm\na,1780315200,1,2,150,\na,1780315201,1,2,150,sos\n";
    let (rows, _) = read(text, &ReadOptions::default()).unwrap();
    let [vague, pressed] = [rows[0].1, rows[1].1];
    assert!(vague.alarms.is_empty() && vague.alarms.delivery().is_none());
    assert!(!batch_of(&rows[..1]).fixes.has_alarms());
    assert_eq!((pressed.alarms.bits(), pressed.accuracy_m()), (Alarms::SOS.bits(), None));
    assert_eq!(vague.alarms.with(Alarms::SOS).bits(), Alarms::SOS.bits());
}

#[test]
fn batches_and_the_archive_keep_it_and_the_plain_export_does_not() {
    let (mut rows, plain) = (traffic(5, 40), batch_of(&traffic(5, 40)));
    for (accuracy_m, (_, fix, _)) in (31..).step_by(900).zip(rows.iter_mut().step_by(3)) {
        fix.state_accuracy(100 * accuracy_m);
    }
    let mut batch = batch_of(&rows);
    let tracks = Vec::from_iter(rows.iter().map(|(_, fix, at_ms)| (*fix, *at_ms)));
    let stored = archive::decode(&archive::encode([(&b"a"[..], &tracks[..])].into_iter())).unwrap();
    let stated = |fixes: Vec<Fix>| {
        let mut all =
            Vec::from_iter(fixes.iter().map(|it| (it.time_ms, it.point, it.accuracy_m())));
        all.sort();
        all
    };
    let sent = stated(rows.iter().map(|it| it.1).collect());
    assert!(sent.iter().filter(|it| it.2.is_some()).count() > 60);
    for kept in [&batch, &stored] {
        assert_eq!(stated(rows_of(kept).iter().map(|it| it.1).collect()), sent);
    }
    batch.fixes.forget_accuracies();
    assert_eq!(batch.fixes.as_bytes(), plain.fixes.as_bytes());
}
