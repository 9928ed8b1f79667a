//! Twin endpoints in simulated time: one is sound, and the other dead, slow or picky at random.

use std::collections::BTreeSet;

use convoy_core::{Fix, Point};
use convoy_triage::ledger::{AlarmNews, AlarmRow, Press, Presses, Whence};
use convoy_triage::{Reason, Ruling, Silence};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, timeout};

use super::super::policy::Filter;
use super::own::{Told, judge};
use super::*;
use crate::testing::{DEPOT, ROAD, assessment, rules};

mod floods;

const ENTRIES: u64 = 60;
const ENTRIES_GAP: Duration = Duration::from_secs(2);

/// Presses, states, mutes, releases and ends of a few vehicles, in and out of the depot.
fn ledger(dice: &mut StdRng) -> Vec<Numbered> {
    let mut open: [Option<(i64, Presses)>; 4] = Default::default();
    let entry = |number: u64| {
        let (vehicle, slice) = (dice.random_range(0..open.len()), number as i64);
        let choice = if open[vehicle].is_some() { dice.random_range(0..4) } else { 0 };
        let (born, presses) = open[vehicle].get_or_insert((slice, Presses::default()));
        let alarms = if dice.random_bool(0.7) { Alarms::SOS } else { Alarms::parse(b"tow") };
        if choice < 2 {
            presses.add(Press { alarms, time_ms: 0, whence: Whence::Own });
        }
        let place = if dice.random_bool(0.7) { DEPOT } else { ROAD };
        let alert = Assessment {
            incident: format!("alarm-{born}-v{vehicle}").parse().unwrap(),
            silence: Some(Silence { last_fix_ms: 0, ended: None }),
            reasons: vec![(Reason::Presses(presses.clone()), 40)],
            ruling: Some(Ruling { muted: dice.random_bool(0.2), ..Ruling::default() }),
            ..assessment("a", slice, place, place)
        };
        let row = AlarmRow { fix: Fix { alarms, ..Fix::new(0, Point::default()) }, received_ms: 0 };
        let news = match choice {
            0 | 1 => AlarmNews::Raised(row, alert),
            2 => AlarmNews::Changed(alert),
            _ => {
                open[vehicle] = None;
                AlarmNews::Ended(alert)
            }
        };
        let sender = Some(number as u32 % 3);
        (number, AlarmEntry { vehicle: format!("v{vehicle}").into(), slice, news, sender })
    };
    (1..=ENTRIES).map(entry).collect()
}

/// Reads as an endpoint does, in short pages. `came` says when an entry is made.
async fn follow(
    lane: &Lane,
    (ledger, came): (&[Numbered], impl Fn(u64) -> Instant),
    (filter, told): (&Filter, &Mutex<Told>),
    write: fn(Due, &AlarmEntry) -> Option<Post>,
) {
    let rules = rules(Vec::new());
    let read_on = async |cursor: fn(&Outbox) -> Option<u64>| {
        while let Some(rest @ [next, ..]) = ledger.get(lane.until_some(cursor).await as usize..) {
            sleep_until(came(next.0)).await;
            let made = rest.iter().take(25).take_while(|it| came(it.0) <= Instant::now());
            let entries = Vec::from_iter(made.cloned());
            let through = next.0 - 1 + entries.len() as u64;
            let page = Found { entries, through, expired: 0, losses: Vec::new() };
            let judge = |_, entry: &_, reading| {
                judge((filter, &rules), &Default::default(), &mut told.lock(), (entry, reading))
            };
            lane.take((next.0 - 1, &page), |_| true, judge, write);
        }
    };
    tokio::join!(read_on(|it| Some(it.head())), read_on(Outbox::wanted));
}

/// The ID is the alert's, and then its count or `end`. The body is the entry's number.
fn write(due: Due, entry: &AlarmEntry) -> Option<Post> {
    let alert = entry.alert()?;
    let is_end = matches!(entry.news, AlarmNews::Ended(_));
    let what = if is_end { "end".into() } else { alert.alarms().to_string() };
    Some(Post { id: format!("{} {what}", alert.incident), body: vec![due.number as u8] })
}

#[derive(Clone, Default)]
struct Troubles {
    /// How long an attempt of the other lane takes. It always has one to make.
    other_attempt: Duration,
    dead: std::ops::Range<Duration>,
    /// The entries whose messages it refuses until all have come.
    refused: BTreeSet<u64>,
    /// How long each coordinator lasts.
    terms: Vec<Duration>,
    owed_max: usize,
}

/// Each ID in the order in which it was first taken, with its entry and how long that had waited.
async fn deliver(ledger: &[Numbered], troubles: &Troubles) -> Vec<(String, u64, Duration)> {
    let filter = Filter { zones: vec!["depot".into()], ..Filter::default() };
    let (began, taken) = (Instant::now(), Mutex::new(Vec::<(String, _, _)>::new()));
    let came = |number: u64| ENTRIES_GAP * number as u32;
    let receive = |post: Arc<Post>, _| {
        let (now, number) = (began.elapsed(), u64::from(post.body[0]));
        let is_refused = troubles.refused.contains(&number) && now < came(ENTRIES + 10);
        if is_refused || troubles.dead.contains(&now) {
            return std::future::ready(Err(Failure { cause: "no".into(), retry_after: None }));
        }
        let mut taken = taken.lock();
        if taken.iter().all(|it| it.0 != post.id) {
            taken.push((post.id.clone(), number, now - came(number)));
        }
        std::future::ready(Ok(()))
    };
    let mut saved = (Progress::default(), Told::default());
    for term in troubles.terms.iter().copied().chain([came(10 * ENTRIES)]) {
        let (lane, gate) = (Lane::new(saved.0.clone(), troubles.owed_max), Gate::new(1));
        let told = Mutex::new(saved.1.clone());
        lane.edit(|it| it.recall(ledger, ENTRIES, write));
        let follow = follow(&lane, (ledger, |it| began + came(it)), (&filter, &told), write);
        let other_lane = async {
            while !troubles.other_attempt.is_zero() {
                let _turn = gate.acquire().await;
                sleep(troubles.other_attempt).await;
            }
        };
        let save = async {
            loop {
                saved = (lane.look(Outbox::progress), told.lock().clone());
                sleep(Duration::from_secs(3)).await;
            }
        };
        let all = async { tokio::join!(follow, other_lane, save, lane.send(&gate, receive)) };
        timeout(term, all).await.expect_err("a lane never ends");
    }
    assert_eq!((saved.0.after, saved.0.owed, saved.0.problem), (ENTRIES, Vec::new(), None));
    taken.into_inner()
}

fn seconds(dice: &mut StdRng, most: u64) -> Duration {
    Duration::from_millis(dice.random_range(1..most * 1_000))
}

#[tokio::test(start_paused = true)]
async fn an_endpoint_gets_the_same_alarms_whatever_its_troubles_and_no_end_before_its_start() {
    for seed in 0..150 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let (ledger, dead_from) = (ledger(dice), seconds(dice, 100));
        let troubles = Troubles {
            other_attempt: Duration::from_millis(500) + seconds(dice, 5),
            dead: dead_from..dead_from + seconds(dice, 100),
            refused: (1..=ENTRIES).filter(|_| dice.random_bool(0.1)).collect(),
            terms: (0..dice.random_range(0..6)).map(|_| seconds(dice, 40)).collect(),
            owed_max: dice.random_range(1..40),
        };
        let sound = deliver(&ledger, &Troubles { owed_max: 1, ..Troubles::default() }).await;
        let troubled = deliver(&ledger, &troubles).await;
        let ids =
            |taken: &[(String, _, _)]| BTreeSet::from_iter(taken.iter().map(|it| it.0.clone()));
        assert!(sound.len() > 10 && sound.iter().all(|it| it.2.is_zero()), "seed {seed}");
        assert_eq!(ids(&troubled), ids(&sound), "seed {seed}");
        for (place, (id, ..)) in troubled.iter().enumerate() {
            let Some(alert) = id.strip_suffix("end") else { continue };
            let is_of_it = |it: &(String, _, _)| it.0.starts_with(alert);
            assert!(troubled[..place].iter().any(is_of_it), "seed {seed}: {id}");
            assert!(!troubled[place + 1..].iter().any(is_of_it), "seed {seed}: {id}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_press_waits_for_one_attempt_of_another_message_at_most() {
    for seed in 0..150 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let ledger = ledger(dice);
        let troubles = Troubles {
            other_attempt: Duration::from_millis(500) + seconds(dice, 15),
            refused: (1..=ENTRIES).filter(|_| dice.random_bool(0.3)).collect(),
            owed_max: usize::MAX,
            ..Troubles::default()
        };
        for (id, number, wait) in deliver(&ledger, &troubles).await {
            let is_press = ledger[number as usize - 1].1.alert().is_some_and(has_press);
            if is_press && !id.ends_with("end") && !troubles.refused.contains(&number) {
                assert!(wait <= troubles.other_attempt, "seed {seed}: {id} after {wait:?}");
            }
        }
    }
}
