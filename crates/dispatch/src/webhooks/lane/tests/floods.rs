//! A slow receiver under floods of states and of presses (N491).

use super::*;

const ATTEMPT: Duration = Duration::from_millis(30);
const OWED_MAX: usize = 20;
const FLOOD: usize = 600;
/// The token that floods nothing.
const QUIET: u32 = 9;

/// Each entry with when it is made: three floods at once, their ends, and meanwhile the quiet token's presses.
/// Every third of those is muted at first. Half of all are ranked anew later, which is no news.
/// Also gives the numbers of those that are to be sent.
fn story(dice: &mut StdRng) -> (Vec<Numbered>, Vec<Duration>, BTreeSet<u64>) {
    let mut made = Vec::new();
    let mut add = |at: Duration, number: usize, alarms: &str, sender: u32| {
        let (alarms, mut presses) = (Alarms::parse(alarms.as_bytes()), Presses::default());
        presses.add(Press { alarms, time_ms: 0, whence: Whence::Own });
        let alert = Assessment {
            incident: format!("alarm-1-v{number}").parse().unwrap(),
            reasons: vec![(Reason::Presses(presses), 40)],
            ruling: Some(Ruling::default()),
            ..assessment("a", 1, DEPOT, DEPOT)
        };
        let row = AlarmRow { fix: Fix::new(0, Point::default()), received_ms: 0 };
        let (vehicle, sender) = (format!("v{number}"), Some(sender));
        let entry = |news| AlarmEntry { vehicle: vehicle.as_str().into(), slice: 1, news, sender };
        let ruling = Some(Ruling { muted: true, ..Ruling::default() });
        let (muted, moment) = (Assessment { ruling, ..alert.clone() }, Duration::from_millis(1));
        if number >= FLOOD && number.is_multiple_of(3) {
            made.push((at - 500 * moment, entry(AlarmNews::Raised(row, muted)), false));
            made.push((at, entry(AlarmNews::Changed(alert.clone())), true));
        } else {
            made.push((at, entry(AlarmNews::Raised(row, alert.clone())), true));
        }
        if number.is_multiple_of(2) {
            made.push((at + 200 * moment, entry(AlarmNews::Changed(alert.clone())), false));
        }
        made.push((at + Duration::from_secs(3), entry(AlarmNews::Ended(alert)), true));
    };
    for vehicle in 0..FLOOD {
        let (alarms, sender) = [("jamming", 0), ("sos", 0), ("sos", 1)][dice.random_range(0..3)];
        add(seconds(dice, 1) / 10, vehicle, alarms, sender);
    }
    for step in 0..12 {
        let at = Duration::from_secs(1 + step as u64) + seconds(dice, 1) / 2;
        add(at, FLOOD + step, ["sos", "general"][step % 2], QUIET);
    }
    made.sort_by_key(|it| it.0);
    let due = (1..).zip(&made).filter(|(_, it)| it.2).map(|it| it.0).collect();
    let (ledger, came) =
        (1..).zip(made).map(|(number, (at, entry, _))| ((number, entry), at)).unzip();
    (ledger, came, due)
}

fn numbered(due: Due, _: &AlarmEntry) -> Option<Post> {
    Some(Post { id: due.number.to_string(), body: Vec::new() })
}

/// Checks that all is delivered, in order and in bounded memory. Returns the longest waits of the quiet
/// token's presses, and of the other lane.
async fn longest_waits(dice: &mut StdRng, terms: &[Duration]) -> (Duration, Duration) {
    let ((ledger, came, due), began) = (story(dice), Instant::now());
    let came = |number: u64| began + came[number as usize - 1];
    let taken = Mutex::new(Vec::<(u64, Duration)>::new());
    let receive = async |post: Arc<Post>| {
        let (number, started) = (post.id.parse().unwrap(), Instant::now());
        sleep(ATTEMPT).await;
        taken.lock().push((number, started - came(number)));
        Ok(())
    };
    let (mut saved, mut other_wait) = ((Progress::default(), Told::default()), Duration::ZERO);
    for term in terms.iter().copied().chain([Duration::from_secs(90)]) {
        let (lane, gate) = (Lane::new(saved.0.clone(), OWED_MAX), Gate::new(1));
        let (filter, told) = (Filter::default(), Mutex::new(saved.1.clone()));
        lane.edit(|it| it.recall(&ledger, ledger.len() as u64, numbered));
        let other_lane = async {
            loop {
                let asked = Instant::now();
                let _turn = gate.acquire().await;
                // A flood is known for one only after its first turns.
                if asked > began + Duration::from_secs(4) {
                    other_wait = other_wait.max(asked.elapsed());
                }
                assert!(asked.elapsed() < ATTEMPT * 3 * queues::FLOOD_TURNS, "it is starved");
                sleep(ATTEMPT).await;
            }
        };
        let save = async {
            loop {
                saved = (lane.look(Outbox::progress), told.lock().clone());
                assert!(saved.0.owed.len() <= 3 * OWED_MAX);
                sleep(Duration::from_millis(200)).await;
            }
        };
        let follow = follow(&lane, (&ledger, came), (&filter, &told), numbered);
        let send = lane.send(&gate, |post, _| receive(post));
        let all = async { tokio::join!(follow, other_lane, save, send) };
        timeout(term, all).await.expect_err("a lane never ends");
    }
    assert!(saved.0.after == ledger.len() as u64 && saved.0.owed.is_empty() && saved.1.is_empty());
    let (mut seen, mut started, mut press_wait) =
        (BTreeSet::new(), BTreeSet::new(), Duration::ZERO);
    for (number, wait) in taken.into_inner() {
        let entry = &ledger[number as usize - 1].1;
        if !seen.insert(number) {
            assert!(!terms.is_empty(), "only a failover repeats a message");
        } else if matches!(entry.news, AlarmNews::Ended(_)) {
            assert!(started.contains(&entry.vehicle), "an end before its start");
        } else if started.insert(&entry.vehicle) && entry.sender == Some(QUIET) {
            press_wait = press_wait.max(wait);
        }
    }
    assert_eq!(seen, due);
    (press_wait, other_wait)
}

#[tokio::test(start_paused = true)]
async fn a_flood_delays_neither_another_tokens_press_nor_the_other_lane() {
    for seed in 0..5 {
        let (press, other_lane) = longest_waits(&mut StdRng::seed_from_u64(seed), &[]).await;
        assert!(press <= ATTEMPT, "seed {seed}: a press waited {press:?}");
        // The second is for one of those presses.
        assert!(other_lane <= 2 * ATTEMPT, "seed {seed}: the other lane waited {other_lane:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_delivered_whole_and_in_order_through_failovers() {
    for seed in 0..10 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let terms = Vec::from_iter((0..6).map(|_| seconds(dice, 12)));
        let (press, _) = longest_waits(dice, &terms).await;
        assert!(press < Duration::from_millis(300), "seed {seed}: a press waited {press:?}");
    }
}
