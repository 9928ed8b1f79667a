//! Bridges with their own sessions on one topic (N572).

use std::ops::Range;

use super::*;

const GRANTED: &[u8] = &[0x90, 4, 0, 1, 0, 1];
const BEGAN_S: i64 = 1_780_300_800;

/// A payload, and the second at which it is published.
type Published = (u64, String);

fn row(time_s: Option<u64>, alarm: &str) -> String {
    let time = time_s.map_or(String::new(), |it| format!(r#""time":{},"#, BEGAN_S + it as i64));
    format!(r#"{{"vehicle":"truck",{time}"lat":50,"lon":10,"alarm":"{alarm}"}}"#)
}

/// The presses, among a position every 10 s until `reports_until_s`.
fn traffic(reports_until_s: u64, presses: &[(u64, Option<u64>)]) -> Vec<Published> {
    let positions = (5..reports_until_s).step_by(10).map(|s| (s, row(Some(s), "")));
    let presses = presses.iter().map(|&(s, time_s)| (s, row(time_s, "sos")));
    let mut all = Vec::from_iter(positions.chain(presses));
    all.sort_by_key(|it| it.0);
    all
}

/// One session, which begins with the first of its `runs` and gets every message from then on.
async fn serve(cluster: &Cluster, flags: &[&str], runs: &[Range<u64>], traffic: &[Published]) {
    let began = *cluster.began.get_or_init(Instant::now);
    let until = |s| tokio::time::sleep_until(began + Duration::from_secs(s));
    let mut queue = (1..).zip(traffic).filter(|(_, it)| it.0 >= runs[0].start).peekable();
    for (index, run) in runs.iter().enumerate() {
        until(run.start).await;
        let script = async |mut listener: Listener| {
            let mut peer = listener.accept(if index == 0 { ACCEPTED } else { RESUMED }).await;
            peer.socket.write_all(GRANTED).await.unwrap();
            for now_s in run.clone() {
                while let Some((pkid, (_, payload))) = queue.next_if(|(_, it)| it.0 <= now_s) {
                    let message = Publish::new("t", QoS::AtLeastOnce, payload.clone(), None);
                    let mut bytes = BytesMut::new();
                    Publish { pkid, ..message }.write(&mut bytes).unwrap();
                    peer.socket.write_all(&bytes).await.unwrap();
                }
                peer.acknowledged(1, Duration::ZERO).await;
            }
        };
        run_with(cluster.clone(), flags, script).await.unwrap();
    }
}

/// The pages behind two bridges, which have run at these seconds and got these messages.
async fn pages_of(runs: [&[Range<u64>]; 2], traffic: [&[Published]; 2]) -> usize {
    let folder = tempfile::tempdir().unwrap();
    let spool = format!("--spool={}", folder.path().display());
    let cluster = Cluster { urls: &["sound"], ..Cluster::default() };
    let flags = ["--client-id=a", "--client-id=b"].map(|id| ["--topic=t", &spool, id]);
    tokio::join!(
        serve(&cluster, &flags[0], runs[0], traffic[0]),
        serve(&cluster, &flags[1], runs[1], traffic[1])
    );
    cluster.pages()
}

async fn pages(runs: [&[Range<u64>]; 2], traffic: &[Published]) -> usize {
    pages_of(runs, [traffic; 2]).await
}

const ALWAYS: &[Range<u64>] = &[Range { start: 0, end: 600 }];

#[tokio::test(start_paused = true)]
async fn two_bridges_give_each_press_one_id_whatever_its_clock() {
    for reports_until_s in [0, 30, 600] {
        for time_s in [None, Some(20), Some(9_000)] {
            let traffic = traffic(reports_until_s, &[21, 22, 47, 300].map(|s| (s, time_s)));
            assert_eq!(pages([ALWAYS; 2], &traffic).await, 4, "{reports_until_s} {time_s:?}");
        }
    }
}

/// The broker drops the first press for the bridge that is away. The other bridge dies before the second.
#[tokio::test(start_paused = true)]
async fn a_press_that_the_broker_dropped_for_a_bridge_does_not_hide_the_next() {
    for (time_s, again_s) in [None, Some(70)].into_iter().flat_map(|it| [(it, 390), (it, 450)]) {
        let first = traffic(60, &[(70, time_s)]);
        let second = traffic(60, &[(again_s, time_s)]);
        let runs: [&[_]; 2] = [&[Range { start: 0, end: 100 }], &[0..50, 400..600]];
        assert_eq!(pages_of(runs, [&first, &second]).await, 2, "{time_s:?} {again_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bridge_that_returns_gives_its_own_ids_only_to_the_presses_of_its_absence() {
    let traffic = traffic(600, &[30, 70, 300, 420, 421].map(|s| (s, None)));
    assert_eq!(pages([ALWAYS, &[0..50, 400..600]], &traffic).await, 5 + 2);
}

/// Those from its absence on may page twice, since their vehicle has told no new time (N672).
#[tokio::test(start_paused = true)]
async fn a_bridge_that_returns_hides_no_press_of_a_right_or_a_stuck_clock() {
    let timed = traffic(60, &[(70, Some(70))]);
    let stuck = traffic(20, &[30, 70, 300, 450].map(|s| (s, Some(30))));
    for (traffic, presses, in_doubt) in [(timed, 1, 1), (stuck, 4, 3)] {
        let pages = pages([ALWAYS, &[0..50, 400..600]], &traffic).await;
        assert!((presses..=presses + in_doubt).contains(&pages), "{pages} for {presses}");
    }
}

/// The vehicle tells its last time at 15 s, so the bridges count from different instants.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "N672")]
async fn open_n672_a_press_without_a_time_pages_once_though_a_bridge_has_started_since_the_last_fix()
 {
    let traffic = traffic(20, &[(200, None)]);
    assert_eq!(pages([ALWAYS, &[0..20, 22..600]], &traffic).await, 1, "N672");
}

/// A lone bridge may lose its session or its spool at any moment, and no press may pass for an earlier one.
#[tokio::test(start_paused = true)]
async fn bridges_that_follow_each_other_page_for_every_press_without_a_time() {
    for seed in 0..150_u64 {
        let mut rolls = (0_u64..).map(|it| xxh3_64(format!("{seed} {it}").as_bytes()));
        let mut roll = |sides: u64| rolls.next().unwrap() % sides;
        let (ahead_s, stuck_s, change_s) =
            ([0, 5, 40][roll(3) as usize], 10 + roll(80), 10 + roll(50));
        let message = |s: u64| match roll(4) {
            0 => Some((s, row(None, "sos"))),
            1 => Some((s, row(Some(s.min(stuck_s) + ahead_s), ""))),
            _ => None,
        };
        let traffic = Vec::from_iter((0..90).filter_map(message));
        let presses = traffic.iter().filter(|it| it.1.contains("sos")).count();
        let runs = [0..change_s, change_s..100];
        assert_eq!(pages([&runs[..1], &runs[1..]], &traffic).await, presses, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tracker_that_repeats_two_old_fixes_has_no_press_hidden_by_a_new_session() {
    let press = |s| [(s, row(Some(1), "")), (s, row(Some(2), "")), (s, row(None, "sos"))];
    let (traffic, runs) = ([press(30), press(90)].concat(), [10..60, 60..120]);
    assert_eq!(pages([&runs[..1], &runs[1..]], &traffic).await, 2);
}

/// Only the first bridge sees the first press, and only the second sees the other.
#[tokio::test(start_paused = true)]
async fn a_bridge_that_may_have_missed_a_press_hides_none() {
    for time_s in [None, Some(20), Some(22)] {
        for again_s in [23, 300] {
            let presses = [(20, time_s), (again_s, time_s)];
            let mut with_a_stuck_position = traffic(20, &presses);
            with_a_stuck_position.insert(3, (22, row(Some(15), "")));
            for traffic in [traffic(0, &presses), with_a_stuck_position] {
                let runs = [0..21, 21..600];
                assert_eq!(pages([&runs[..1], &runs[1..]], &traffic).await, 2, "{traffic:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn bridges_that_split_a_topic_hide_none_of_each_others_presses() {
    let cluster = Cluster { urls: &["sound"], ..Cluster::default() };
    let flags = ["--topic=$share/all/t", "--share", "--no-spool"];
    let [first, second] = [20, 300].map(|s| traffic(0, &[(s, Some(20))]));
    tokio::join!(serve(&cluster, &flags, ALWAYS, &first), serve(&cluster, &flags, ALWAYS, &second));
    assert_eq!(cluster.pages(), 2);
}
