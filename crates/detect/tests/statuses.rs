//! The boundaries of each status, and of a slice's view.

use convoy_core::{Fix, FixBatch, Millis, Point, Settings, Verdict};
use convoy_detect::Shard;
use convoy_detect::chain::Scope;

const HERE: Point = Point { lat_e7: 520_000_000, lon_e7: 130_000_000 };
const THERE: Point = Point { lat_e7: 520_000_001, lon_e7: 130_000_000 };

fn offer(shard: &mut Shard, time_ms: Millis, point: Point, received_ms: Millis) -> Verdict {
    let mut batch = FixBatch::default();
    batch.push(b"v", &Fix::new(time_ms, point)).unwrap();
    shard.seal(shard.settings().closed_at(received_ms));
    let mut verdicts = Vec::new();
    shard.ingest(&batch, received_ms, |_, _, verdict| verdicts.push(verdict));
    verdicts[0]
}

/// Detects every sealed slice before `next`, with no clusters.
fn detect_until(shard: &mut Shard, next: i64) {
    while shard.next() < next {
        let segments = shard.segments();
        let labels = vec![convoy_detect::cells::NO_LABEL; segments.keys().len()];
        let (_, draft) = shard.nominate(&segments, labels, 1, Scope::All, 1);
        shard.advance(&draft.finish(&[]));
    }
}

fn shard(settings: Settings) -> Shard {
    Shard::new(settings, 0, 1, settings.closed_at(0) + 1)
}

#[test]
fn a_fix_received_exactly_at_the_close_is_late() {
    for (lateness_ms, close_ms) in [(45_000, 155_000), (0, 110_000), (7_001, 117_001)] {
        let shard = &mut shard(Settings { lateness_ms, ..Settings::default() });
        assert_eq!(offer(shard, 109_998, HERE, close_ms - 1), Verdict::Saved);
        assert_eq!(offer(shard, 109_999, HERE, close_ms), Verdict::Late);
        assert_eq!(offer(shard, 110_000, HERE, close_ms), Verdict::Saved);
    }
}

#[test]
fn a_fix_may_be_just_so_far_ahead() {
    for ahead_ms_max in [30_000, 0, 600_000] {
        let shard = &mut shard(Settings { ahead_ms_max, ..Settings::default() });
        assert_eq!(offer(shard, 100_001 + ahead_ms_max, HERE, 100_000), Verdict::Ahead);
        assert_eq!(shard.vehicles(), 0);
        assert_eq!(offer(shard, 100_000 + ahead_ms_max, HERE, 100_000), Verdict::Saved);
    }
}

#[test]
fn the_first_position_stays() {
    let shard = &mut shard(Settings::default());
    assert_eq!(offer(shard, 100_000, THERE, 100_000), Verdict::Saved);
    assert_eq!(offer(shard, 100_000, HERE, 100_000), Verdict::Conflict);
    assert_eq!(offer(shard, 100_000, THERE, 100_001), Verdict::Repeat);
    assert_eq!(offer(shard, 100_000, HERE, 155_000), Verdict::Conflict);
    assert_eq!(shard.track(b"v"), [Fix::new(100_000, THERE)]);
}

#[test]
fn a_repeat_is_known_for_a_minute_after_the_close_however_far_detection_is() {
    for (look_back_ms, keeps_up) in [(70_000, true), (70_000, false), (0, true), (600_000, true)] {
        let shard = &mut shard(Settings { look_back_ms, ..Settings::default() });
        assert_eq!(offer(shard, 100_000, HERE, 100_000), Verdict::Saved);
        for (after_ms, verdict) in
            [(0, Verdict::Repeat), (69_999, Verdict::Repeat), (70_000, Verdict::Late)]
        {
            shard.seal(shard.settings().closed_at(155_000 + after_ms));
            if keeps_up {
                detect_until(shard, shard.sealed() + 1);
            }
            assert_eq!(offer(shard, 100_000, HERE, 155_000 + after_ms), verdict);
        }
    }
}

/// Whether two fixes, the second received as given, make a segment in slice 20.
fn has_segment(settings: Settings, times_ms: [Millis; 2], received_ms: Millis) -> bool {
    let shard = &mut shard(settings);
    assert_eq!(offer(shard, times_ms[0], HERE, times_ms[0]), Verdict::Saved);
    assert_eq!(offer(shard, times_ms[1], HERE, received_ms), Verdict::Saved);
    shard.seal(20);
    detect_until(shard, 20);
    !shard.segments().keys().is_empty()
}

#[test]
fn a_view_reaches_back_exactly_the_look_back() {
    for look_back_ms in [70_000, 40_000] {
        let settings = Settings { look_back_ms, ..Settings::default() };
        assert!(has_segment(settings, [200_000 - look_back_ms, 190_000], 190_000));
        assert!(!has_segment(settings, [199_999 - look_back_ms, 190_000], 190_000));
    }
}

#[test]
fn a_view_holds_only_fixes_received_before_the_close() {
    assert!(has_segment(Settings::default(), [200_000, 230_000], 254_999));
    assert!(!has_segment(Settings::default(), [200_000, 230_000], 255_000));
}

#[test]
fn a_shard_pushes_back_while_detection_is_days_behind() {
    let (shard, week_ms) = (&mut shard(Settings::default()), 7 * 86_400_000);
    assert_eq!(offer(shard, 100_000, HERE, 100_000), Verdict::Saved);
    assert_eq!(offer(shard, week_ms, HERE, week_ms), Verdict::Retry);
    detect_until(shard, 20);
    assert!(shard.idle());
    shard.skip_to(shard.sealed() + 1);
    assert_eq!(shard.vehicles(), 0);
    assert_eq!(offer(shard, week_ms, HERE, week_ms), Verdict::Saved);
}

#[test]
fn vehicles_keep_their_shards_for_ever() {
    let shards = ["a0", "truck-17", "ß"].map(|v| convoy_detect::shard_of(v.as_bytes(), 1024));
    assert_eq!(shards, [154, 848, 997]);
}

#[test]
fn a_shard_gives_back_the_memory_of_the_vehicles_that_it_forgets() {
    let shard = &mut shard(Settings::default());
    let mut batch = FixBatch::default();
    for number in 0..50_000 {
        batch.push(format!("v{number}").as_bytes(), &Fix::new(0, HERE)).unwrap();
    }
    shard.ingest(&batch, 0, |_, _, verdict| assert_eq!(verdict, Verdict::Saved));
    let full = shard.memory_bytes();
    shard.seal(60);
    detect_until(shard, 61);
    let saved = shard.capture().save();
    assert!(saved.len() > 50_000, "a snapshot lists every slot, whether or not its replica shrank");
    let restarted = Shard::load(&saved).unwrap();
    assert_eq!((restarted.vehicles(), restarted.capture().save()), (0, saved));
    for empty in [shard.memory_bytes(), restarted.memory_bytes()] {
        assert!(empty < full / 10, "an empty shard still holds {empty} of {full} bytes");
    }
}

#[test]
fn a_flood_within_one_slice_takes_little_more_memory_than_its_stored_fixes() {
    let (shard, fixes) = (&mut shard(Settings::default()), 1_000_000);
    for time_ms in 0..fixes / 1_000 {
        let mut batch = FixBatch::default();
        for number in 0..1_000 {
            batch.push(format!("v{number}").as_bytes(), &Fix::new(time_ms, HERE)).unwrap();
        }
        shard.take_packed(&convoy_detect::PackedFixes::named(batch.as_bytes().to_vec().into(), 0));
    }
    shard.merge();
    assert_eq!(shard.fixes(), fixes as usize);
    assert!(shard.memory_bytes() < 18 * fixes as usize, "{}", shard.memory_bytes());
}
