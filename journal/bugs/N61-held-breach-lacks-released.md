# N61: a breach that a mute held was sent without `released`

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** `guard.started` came five minutes late, and its only place was 7 km from the truck.

**Cause.** Only detection's events were given `released`. Breaches, silences and concerns are written elsewhere.

**Fix.** Any start that is sent after a later slice than its own has `released`, with the place of its latest assessment.

**Test.** `a_breach_that_was_held_gives_its_present_place`, in `dispatch/src/webhooks/message.rs`. It was seen to fail without the fix.
