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

/// The cluster behind two bridges, which have run at these seconds.
async fn after(runs: [&[Range<u64>]; 2], traffic: &[Published]) -> Cluster {
    let folder = tempfile::tempdir().unwrap();
    let spool = format!("--spool={}", folder.path().display());
    let cluster = Cluster { urls: &["sound"], ..Cluster::default() };
    let flags = ["--client-id=a", "--client-id=b"].map(|id| ["--topic=t", &spool, id]);
    tokio::join!(
        serve(&cluster, &flags[0], runs[0], traffic),
        serve(&cluster, &flags[1], runs[1], traffic)
    );
    cluster
}

async fn pages(runs: [&[Range<u64>]; 2], traffic: &[Published]) -> usize {
    after(runs, traffic).await.pages()
}

const ALWAYS: &[Range<u64>] = &[Range { start: 0, end: 600 }];

#[tokio::test(start_paused = true)]
async fn two_bridges_give_each_press_one_id_whatever_its_clock() {
    for reports_until_s in [0, 30, 600] {
        for time_s in [None, Some(20), Some(9_000)] {
            let traffic = traffic(reports_until_s, &[21, 22, 47, 300].map(|s| (s, time_s)));
            let cluster = after([ALWAYS; 2], &traffic).await;
            assert_eq!((cluster.ids(), cluster.pages()), (4, 4), "{reports_until_s} {time_s:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bridge_that_returns_gives_the_presses_of_its_absence_the_others_ids() {
    let absent: &[_] = &[0..50, 400..600];
    let timed = traffic(60, &[(70, Some(70))]);
    let stuck = traffic(20, &[30, 70, 300, 450].map(|s| (s, Some(30))));
    let untimed = traffic(600, &[30, 70, 71, 300, 450].map(|s| (s, None)));
    for (traffic, presses) in [(timed, 1), (stuck, 4), (untimed, 5)] {
        let cluster = after([ALWAYS, absent], &traffic).await;
        assert_eq!((cluster.ids(), cluster.pages()), (presses, presses));
    }
}

/// N672. The vehicle tells its last time at 15 s.
#[tokio::test(start_paused = true)]
async fn a_press_without_a_time_pages_once_though_a_bridge_has_started_since_its_vehicle_reported()
{
    let restarted: &[_] = &[0..20, 22..600];
    let joined: &[_] = &[Range { start: 20, end: 600 }];
    let away_at_the_press: &[_] = &[0..20, 22..30, 300..600];
    for runs in [restarted, joined, away_at_the_press] {
        for presses in [&[36][..], &[39, 40, 40, 45], &[200], &[200, 500]] {
            let traffic = traffic(20, &Vec::from_iter(presses.iter().map(|s| (*s, None))));
            assert_eq!(
                pages([ALWAYS, runs], &traffic).await,
                presses.len(),
                "{runs:?} {presses:?}"
            );
        }
    }
}

/// N672.
#[tokio::test(start_paused = true)]
async fn a_wrong_clock_that_runs_places_the_presses_of_a_bridges_absence() {
    for wrong_s in [5, -3_600, 50_000] {
        let told = |s: u64| {
            row(Some(s), "").replace(
                &(BEGAN_S + s as i64).to_string(),
                &(BEGAN_S + s as i64 + wrong_s).to_string(),
            )
        };
        let traffic = [
            (5, told(5)),
            (15, told(15)),
            (31, row(None, "sos")),
            (35, told(35)),
            (38, row(None, "sos")),
        ];
        assert_eq!(pages([ALWAYS, &[0..30, 42..600]], &traffic).await, 2, "{wrong_s} s");
    }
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
