//! A guarded truck falls silent after 300 s, and is erased.

use convoy_core::Settings;
use convoy_triage::{Entry, Input, Intake, Local, Machine, Seed};

use crate::stage::{Story, in_words, off, seeds};
use crate::{forbidding, motorway};

fn play(story: &Story, local: &Local) -> Vec<Entry> {
    play_erased_at(850_000, story, local)
}

fn play_erased_at(erased_ms: i64, story: &Story, local: &Local) -> Vec<Entry> {
    let (settings, mut all) = (Settings::default(), Vec::new());
    let mut machine = Machine::new(&settings, -1, Default::default(), Seed::default());
    for slice in 0..story.length_s / 10 {
        let rules = story.rules.clone();
        let input = Input { events: &[], settings, rules, intake: Intake::Open };
        let (next, found) = machine.run(input, |ask| {
            let mut evidence = local.fixes.answer(&settings, ask);
            if slice >= 80 {
                evidence.erased_ms.insert("v0".into(), erased_ms);
                // The shard's table forgets the erased fixes too.
                evidence
                    .rests
                    .values_mut()
                    .for_each(|it| it.retain(|fix| fix.time_ms >= erased_ms));
            }
            evidence
        });
        machine = next;
        all.extend(found);
    }
    all
}

#[test]
fn a_sleepers_yard_is_forgotten_only_if_its_fixes_there_are_erased() {
    let story = crate::stolen_asleep(Default::default());
    let play = |at_ms| in_words(&play_erased_at(at_ms, &story, &story.record(0, true)));
    assert_eq!([-900_000, 850_000].map(play), ["exit", ""]);
}

#[test]
fn a_breach_ends_with_the_fixes_that_it_rests_on_and_the_guard_goes_on() {
    let mut orders = forbidding([3_000, -300, 90_000, 300]);
    orders.plan.as_mut().unwrap().dark_ms_max = Some(300_000);
    let story = Story::new(1_300, off(300, 1_000, motorway()), orders);
    for seed in seeds() {
        let words = in_words(&play(&story, &story.record(seed, true)));
        let later = words.strip_prefix("entry dark /entry ");
        assert!(matches!(later, Some("/dark entry" | "entry /dark")), "{words}");
    }
}
