//! Every group that drives reaches a dispatcher, by `scan --triage`.

use std::fmt::Write;
use std::process::Command;

use serde_json::Value;

/// Triage's events for vehicles that `place` puts so many metres east and north at each second.
fn triage(vehicles: i64, every_s: i64, place: impl Fn(i64, i64) -> [i64; 2]) -> Vec<Value> {
    let mut csv = String::from("vehicle,time,lat,lon,received\n");
    for vehicle in 0..vehicles {
        for at_s in (7 * vehicle % every_s..700).step_by(every_s as usize) {
            let noise_m = (31 * at_s + 17 * vehicle) % 7 - 3;
            let [lon, lat] = place(vehicle, at_s).map(|m| 1.0 + (m + noise_m) as f64 / 111_195.0);
            let (time, late_s) = (1_780_300_800 + at_s, 13 * vehicle % 45);
            writeln!(csv, "v{vehicle},{time},{lat:.7},{lon:.7},{}", time + late_s).unwrap();
        }
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, csv).unwrap();
    let mut scan = Command::new(env!("CARGO_BIN_EXE_convoy"));
    let output =
        scan.args(["scan", "--triage", "--threads", "2"]).arg(file.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

fn raised(events: Vec<Value>) -> Vec<Value> {
    events.into_iter().filter(|it| it["type"] == "alert.raised").collect()
}

#[test]
fn a_long_column_is_raised_if_it_drives_and_not_if_it_crawls() {
    for (vehicles, gap_m, every_s) in [(51, 30, 5), (60, 40, 1), (130, 20, 30), (400, 35, 15)] {
        for (speed_mps, drives) in [(15, true), (4, false)] {
            let round_a_corner = |vehicle, at_s| {
                let along_m: i64 = speed_mps * at_s - gap_m * vehicle;
                [along_m.min(2_500), (along_m - 2_500).max(0)]
            };
            let found = raised(triage(vehicles, every_s, round_a_corner));
            assert_eq!(
                found.iter().any(|it| it["kind"] == "crowd"),
                drives,
                "{vehicles} at {speed_mps} m/s"
            );
        }
    }
}

#[test]
fn a_group_whose_trackers_jumped_is_raised_with_its_mark() {
    // In an underpass of 300 m, the trackers hold their last position.
    let place = |vehicle: i64, at_s: i64| {
        let along_m = 20 * at_s - 10 * vehicle;
        [if (600..900).contains(&along_m) { 600 } else { along_m }, 0]
    };
    for vehicles in [5, 55] {
        let alert = raised(triage(vehicles, 1, place)).pop().expect("it is raised");
        assert!(alert.to_string().contains("suspect") && alert["muted"] != true, "{alert}");
        assert!(alert["priority"].as_u64() > Some(0), "{alert}");
    }
}
