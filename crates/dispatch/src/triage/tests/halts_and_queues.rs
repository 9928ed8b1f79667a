//! Halts near depots, and queues, across failovers and outages.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_successor_raises_a_meeting_once_its_latecomers_are_members() {
    let (mut story, field) = (Story::new(), ("field", 18));
    story.drive(names("field", 0..9), 0, arrives(0));
    story.run(18, vec![starts(field, 5, spot(0, 0), None)]).await;
    story.run(25, Vec::new()).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    story.fail_over();
    let (joined, was) = (names("field", 5..9), Kind::Stationary);
    let change = GroupChange::Changed { joined, left: Vec::new(), was };
    story.run(26, vec![event(field, 9, spot(0, 0), change)]).await;
    story.run(60, Vec::new()).await;
    assert_eq!(story.alert(field).await, Some((Gathering, 26)));
}

#[tokio::test(start_paused = true)]
async fn trucks_that_leave_a_depot_and_wait_at_a_light_are_no_gathering() {
    let (story, five) = halt_near_a_depot(90).await;
    story.run(50, Vec::new()).await;
    assert_eq!(story.concern(five).await, None, "raised at the light");
}

#[tokio::test(start_paused = true)]
async fn trucks_that_leave_a_depot_and_are_switched_off_after_a_short_halt_are_raised() {
    let (story, five) = halt_near_a_depot(9_999).await;
    let end = GroupChange::Ended(Ending::Silent);
    story.run(46, vec![event(five, 5, spot(0, 400), end)]).await;
    story.run(90, Vec::new()).await;
    assert!(story.first_raised_at(five).await.is_some());
    assert_eq!(story.unhandled().await, ["five-00"]);
    assert_eq!(story.concern(five).await, Some(Gathering));
}

#[tokio::test(start_paused = true)]
async fn a_successor_goes_on_with_the_halt_of_trucks_that_have_left_a_depot() {
    for fails_in in 33..40 {
        let (mut story, five) = halt_near_a_depot(110).await;
        story.run(fails_in, Vec::new()).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        story.fail_over();
        story.run(50, Vec::new()).await;
        assert_eq!(story.concern(five).await, Some(Gathering), "{fails_in}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_goes_on_with_the_halt_of_trucks_that_have_left_a_usual_place() {
    let mut raised = Vec::new();
    for fails_in in [33, 34, 35, 36, 37, 38, 39, 49] {
        let (mut story, five) = (Story::new(), ("five", 32));
        story.drive(names("depot", 0..8), 0, |_| 0);
        story.drive(names("five", 0..5), 0, |s| arrives(290)(s) + 10 * (s - 300).clamp(0, 60));
        story.run(18, vec![starts(("depot", 18), 8, spot(0, 0), None)]).await;
        story.run(32, vec![starts(five, 5, spot(0, 50), Some(("depot", 18)))]).await;
        story.run(fails_in, Vec::new()).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        story.fail_over();
        story.run(70, Vec::new()).await;
        raised.push(story.alert(five).await.expect("it is raised").1);
    }
    assert_eq!(raised, [raised[7]; 8], "the last has its verdict before the failover");
}

/// Six trucks leave a depot and halt for good, but one of them drives on.
#[tokio::test(start_paused = true)]
async fn a_successor_does_not_take_the_halt_of_trucks_from_a_depot_for_another_depot() {
    for (last_seen, resumes) in [(25, 40), (34, 40), (36, 36), (38, 38)] {
        let (mut story, depot, six) = (Story::new(), ("depot", 18), ("six", 32));
        story.drive(names("depot", 0..20), 0, |_| 0);
        story.drive(names("six", 0..5), 0, |s| 10 * (s - 300).clamp(0, 60));
        story.drive(names("six", 5..6), 0, |s| 10 * (s - 300).max(0));
        let (left, was) = (names("six", 5..6), Kind::Stationary);
        let change = GroupChange::Changed { joined: Vec::new(), left, was };
        let events = [
            (18, starts(depot, 20, spot(0, 0), None)),
            (32, starts(six, 6, spot(0, 50), Some(depot))),
            (resumes, event(six, 5, spot(0, 600), change)),
        ];
        let (seen, missed): (Vec<_>, Vec<_>) = events.into_iter().partition(|it| it.0 <= last_seen);
        for (slice, event) in seen {
            story.run(slice, vec![event]).await;
        }
        story.run(last_seen, Vec::new()).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        story.node = story.cluster.node(false);
        for (slice, event) in missed {
            story.cluster.publish(FIRST + slice, vec![event]);
        }
        story.fail_over();
        story.run(90, Vec::new()).await;
        assert_eq!(story.concern(six).await, Some(Gathering), "{last_seen}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_halt_of_trucks_from_a_depot_that_ends_without_a_coordinator_is_raised() {
    let (mut story, five) = halt_near_a_depot(400).await;
    let (joined, left, was) = (Vec::new(), Vec::new(), Kind::Stationary);
    let change = GroupChange::Changed { joined, left, was };
    story.run(36, vec![event(five, 5, spot(0, 400), change)]).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    story.node = story.cluster.node(false);
    story.cluster.publish(FIRST + 76, vec![ends(five, 5, spot(0, 400))]);
    story.fail_over();
    story.run(85, Vec::new()).await;
    assert_eq!(story.unhandled().await, ["five-00"]);
}

#[tokio::test(start_paused = true)]
async fn a_halt_from_which_trucks_drive_on_before_there_is_a_coordinator_is_raised() {
    let (mut story, five) = halt_near_a_depot(110).await;
    story.run(36, Vec::new()).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    story.node = story.cluster.node(false);
    story.cluster.publish(FIRST + 43, Vec::new());
    story.fail_over();
    story.run(50, Vec::new()).await;
    assert_eq!(story.concern(five).await, Some(Gathering), "the halt is lost");
}

#[tokio::test(start_paused = true)]
async fn a_halt_is_raised_by_a_coordinator_that_has_missed_it() {
    let (story, five) = halt_near_a_depot(110).await;
    story.run(36, Vec::new()).await;
    story.cluster.publish(FIRST + 43, Vec::new());
    story.run(50, Vec::new()).await;
    assert_eq!(story.concern(five).await, Some(Gathering));
}

#[tokio::test(start_paused = true)]
async fn a_halt_is_raised_though_its_slices_are_published_late() {
    for last_seen in [31, 34] {
        let (story, five) = outing(110, last_seen, last_seen + 1).await;
        *story.cluster.closed.lock() = FIRST + 48;
        story.run(60, Vec::new()).await;
        assert!(story.first_raised_at(five).await.is_some(), "{last_seen}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_missed_halt_outlasts_an_archive_that_cannot_be_read_and_another_failover() {
    let (mut story, five) = outing(110, 35, 50).await;
    story.cluster.stored.lock().lacks_archive = true;
    story.cluster.publish(FIRST + 60, Vec::new());
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_eq!(story.first_raised_at(five).await, None);
    story.break_until(61, Vec::new()).await;
    story.cluster.stored.lock().lacks_archive = false;
    story.run(63, Vec::new()).await;
    assert!(story.first_raised_at(five).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_missed_halt_beside_another_group_or_a_queue_is_not_raised() {
    let (story, five) = outing(110, 33, 48).await;
    story.drive(names("queue", 0..3), 0, |_| 600);
    story.run(60, Vec::new()).await;
    assert_eq!(story.concern(five).await, None);

    let (mut story, five) = halt_near_a_depot(110).await;
    story.drive(names("jam", 0..20), 0, |_| 600);
    story.break_until(48, vec![(34, starts(("jam", 34), 20, spot(0, 600), None))]).await;
    story.run(50, Vec::new()).await;
    assert_eq!(story.concern(five).await, None);
}

/// Five trucks halt 400 m from their depot and drive on. From some second, the cluster is out for
/// two minutes, and the fixes that are late by then are refused.
async fn is_raised_after_an_outage(halt_s: i64, out_s: i64) -> bool {
    let (mut story, five) = halt_near_a_depot(halt_s).await;
    story.run(((out_s - 45) / 10).max(32), Vec::new()).await;
    let zero_ms = Settings::default().end_of(FIRST);
    for vehicle in names("five", 0..5) {
        let mut stored = story.cluster.stored.lock();
        let way = stored.ways.remove(&vehicle).unwrap();
        let saved = (0..900).step_by(5).filter(|s| !(out_s..out_s + 75).contains(s));
        stored.fixes.insert(vehicle, saved.map(|s| Fix::new(zero_ms + 1000 * s, way(s))).collect());
    }
    story.break_until((out_s + 75) / 10, Vec::new()).await;
    story.run((out_s + 75) / 10 + 3, Vec::new()).await;
    story.first_raised_at(five).await.is_some_and(|it| it.distance_m(spot(0, 400)) < 50.0)
}

#[tokio::test(start_paused = true)]
async fn an_outage_makes_no_halt_of_a_short_stop() {
    for out_s in (360..440).step_by(5) {
        assert!(!is_raised_after_an_outage(30, out_s).await, "raised at the light: {out_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_raises_a_meeting_that_ended_in_its_wait_but_no_queue() {
    let (mut story, groups) = (Story::new(), Vec::from_iter((0..30).map(|it| format!("g{it}"))));
    let (mut born, mut ended) = (Vec::new(), Vec::new());
    for (road, name) in groups.iter().enumerate() {
        story.drive(names(name, 0..5), road, |s| arrives(0)(s) + 15 * (s - 260).max(0));
        born.push(starts((name, 18), 5, spot(road, 0), None));
        ended.push(ends((name, 18), 5, spot(road, 0)));
    }
    // A latecomer must not undo the alert.
    story.drive(names("next", 0..1), 7, arrives(300));
    // Only the predecessor saw the vehicles behind it.
    story.drive(names("queue", 0..5), 40, arrives(0));
    story.drive(names("tail", 0..4), 40, |s| arrives(0)(s) - 180 - 15 * (s - 300).max(0));
    born.push(starts(("queue", 18), 5, spot(40, 0), None));
    ended.push(ends(("queue", 18), 5, spot(40, 0)));
    story.run(18, born).await;
    story.run(29, ended).await;
    story.run(31, Vec::new()).await;
    story.fail_over();
    story.run(45, Vec::new()).await;
    let raised = story.unhandled().await;
    assert!(raised.len() == 30 && !raised.contains(&"queue-00".into()), "{raised:?}");
}

#[tokio::test(start_paused = true)]
async fn a_successor_goes_on_with_the_wait_of_a_group_whose_company_has_left() {
    // It is back before the wait is over, after the members have parted, and after the groups have ended.
    for back_in in [50, 64, 75] {
        let (mut story, stays, follows) = (Story::new(), ("stays", 18), ("follows", 18));
        for (road, (name, parts_s)) in [("stays", 620), ("follows", 490)].into_iter().enumerate() {
            for (member, mps) in [-28, -14, 9, 14, 28].into_iter().enumerate() {
                let way = move |s| arrives(0)(s) + mps * (s - parts_s).max(0);
                story.drive(names(name, member..member + 1), road, way);
            }
            let way = |s| arrives(0)(s) + 150 + 15 * (s - 400).max(0);
            story.drive(names(&format!("jam{road}"), 0..4), road, way);
        }
        let born = vec![starts(stays, 5, spot(0, 0), None), starts(follows, 5, spot(1, 0), None)];
        story.run(18, born).await;
        story.run(48, Vec::new()).await;
        assert_eq!(story.unhandled().await, [""; 0]);
        story.node = story.cluster.node(false);
        for slice in 49..=85 {
            let events = match slice {
                58 => vec![ends(follows, 5, spot(1, 0))],
                71 => vec![ends(stays, 5, spot(0, 0))],
                _ => Vec::new(),
            };
            if slice == back_in {
                story.fail_over();
            }
            if slice < back_in {
                story.cluster.publish(FIRST + slice, events);
            } else {
                story.run(slice, events).await;
            }
        }
        assert_eq!(story.unhandled().await, ["stays-00"], "back in {back_in}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_does_not_raise_a_queue_that_was_excused_while_an_older_group_waited() {
    let (mut story, groups) = (Story::new(), Vec::from_iter((0..30).map(|it| format!("g{it}"))));
    let (mut born, queue) = (Vec::new(), ("queue", 20));
    for (road, name) in groups.iter().enumerate() {
        story.drive(names(name, 0..5), road, arrives(0));
        born.push(starts((name, 18), 5, spot(road, 0), None));
    }
    story.drive(names("queue", 0..5), 40, |s| arrives(20)(s) + 30 * (s - 260).max(0));
    story.drive(names("tail", 0..4), 40, |s| arrives(20)(s) - 180 - 30 * (s - 260).max(0));
    story.run(18, born).await;
    story.run(20, vec![starts(queue, 5, spot(40, 0), None)]).await;
    story.run(23, Vec::new()).await;
    story.fail_over();
    story.run(30, vec![ends(queue, 5, spot(40, 0)), ends(("g0", 18), 5, spot(0, 0))]).await;
    story.run(60, Vec::new()).await;
    let raised = story.unhandled().await;
    assert!(raised.len() == 30 && !raised.contains(&"queue-00".into()), "{raised:?}");
}

/// Five trucks queue with four cars, and all creep so far. The cars drive on in some second, and the trucks
/// part a while later. Returns whether that is raised, with a failover after a slice.
async fn is_queue_raised(creep_m: i64, leave_s: i64, alone_s: i64, fails_in: Slice) -> bool {
    let (mut story, queue) = (Story::new(), ("queue", 18));
    let queues = move |s: i64| arrives(0)(s) + (2 * (s - 200)).clamp(0, creep_m);
    story.drive(names("cars", 0..4), 0, move |s| queues(s) + 150 + 15 * (s - leave_s).max(0));
    for (member, mps) in [-28, -14, 9, 14, 28].into_iter().enumerate() {
        let way = move |s| queues(s) + mps * (s - leave_s - alone_s).max(0);
        story.drive(names("queue", member..member + 1), 0, way);
    }
    story.run(18, vec![starts(queue, 5, spot(0, 0), None)]).await;
    story.run(fails_in, Vec::new()).await;
    story.break_until(fails_in + 1, Vec::new()).await;
    let ended = (leave_s + alone_s) / 10 + 2 + Slice::from(Settings::default().linger_slices);
    story.run(ended, vec![ends(queue, 5, spot(0, creep_m))]).await;
    story.run(ended + 10, Vec::new()).await;
    story.concern(queue).await.is_some()
}

#[tokio::test(start_paused = true)]
async fn a_successor_does_not_take_a_queue_that_crept_long_ago_for_one_that_has_driven_off() {
    for leave_s in (800..860).step_by(10) {
        assert!(!is_queue_raised(450, leave_s, 100, leave_s / 10 - 3).await, "{leave_s}");
        assert!(is_queue_raised(450, leave_s, 240, leave_s / 10 - 3).await, "{leave_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_does_not_raise_a_queue_that_parted_before_its_wait_was_over() {
    for leave_s in (800..860).step_by(10) {
        assert!(!is_queue_raised(0, leave_s, 100, leave_s / 10 + 3).await, "{leave_s}");
        assert!(is_queue_raised(0, leave_s, 240, leave_s / 10 + 3).await, "{leave_s}");
    }
}

/// Five trucks split from a depot that has been learned, and halt so far out for so long.
async fn is_raised_by_a_known_depot(way_m: i64, halt_s: i64) -> Option<Point> {
    let (story, depot, five) = (Story::new(), ("depot", 18), ("five", 32));
    story.drive(names("depot", 0..12), 0, |_| 0);
    let way = move |s: i64| (10 * (s - 300)).clamp(0, way_m) + 12 * (s - 345 - halt_s).max(0);
    // They come late, since a depot is not learned while others stand around it.
    story.drive(names("five", 0..5), 0, move |s| arrives(290)(s) + way(s));
    story.run(18, vec![starts(depot, 12, spot(0, 0), None)]).await;
    story.run(32, vec![starts(five, 5, spot(0, 200), Some(depot))]).await;
    story.run(((345 + halt_s) / 10 + 5).min(70), Vec::new()).await;
    story.first_raised_at(five).await
}

#[tokio::test(start_paused = true)]
async fn trucks_that_stand_just_outside_a_known_depot_are_raised_there() {
    let raised_at = is_raised_by_a_known_depot(450, 9_999).await.expect("it is raised");
    assert!(raised_at.distance_m(spot(0, 450)) < 50.0, "{raised_at:?}");
    assert_eq!(is_raised_by_a_known_depot(340, 9_999).await, None, "in its squares");
    assert_eq!(is_raised_by_a_known_depot(450, 110).await, None, "at a light");
}

#[tokio::test(start_paused = true)]
async fn a_halt_of_under_four_minutes_just_outside_a_known_depot_is_raised() {
    assert!(is_raised_by_a_known_depot(450, 225).await.is_some(), "the halt is lost");
}

#[tokio::test(start_paused = true)]
async fn a_halt_beside_a_depot_is_judged_alike_whatever_the_depots_size() {
    for size in [12, 20] {
        let (story, depot, five) = (Story::new(), ("depot", 18), ("five", 32));
        story.drive(names("depot", 0..size), 0, |_| 0);
        story.drive(names("five", 0..5), 0, |s| (10 * (s - 300)).clamp(0, 340));
        story.run(18, vec![starts(depot, size, spot(0, 0), None)]).await;
        story.run(32, vec![starts(five, 5, spot(0, 200), Some(depot))]).await;
        story.run(70, Vec::new()).await;
        assert_eq!(story.concern(five).await, Some(Gathering), "{size}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_halt_that_ends_while_fixes_are_refused_is_raised_if_it_had_outlasted_a_light() {
    for out_s in (445..495).step_by(5) {
        // It begins at 340 s, and the last fix before the outage must show 105 s of it.
        assert_eq!(is_raised_after_an_outage(155, out_s).await, out_s >= 450, "{out_s}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "W9")]
async fn open_w9_a_halt_of_80_s_that_ends_while_fixes_are_refused_is_raised() {
    for out_s in (370..420).step_by(5) {
        assert!(is_raised_after_an_outage(80, out_s).await, "W9: {out_s}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "W9")]
async fn open_w9_a_light_of_110_s_is_no_gathering() {
    let (story, five) = halt_near_a_depot(110).await;
    story.run(50, Vec::new()).await;
    assert_eq!(story.concern(five).await, None, "W9");
}
