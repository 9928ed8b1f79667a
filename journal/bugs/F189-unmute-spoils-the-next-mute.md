# F189: an unmute just before a close makes open alerts immune to the next mute

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/unmute-at-a-close-spoils-the-next-mute.py`. It was never released.

**How it showed.** A zone was unmuted 0.2 s before a slice closed, and muted again. Its convoys stayed in New, at first on the coordinator alone.

**Cause.** A board took a ruling of "not muted" at a place that its own rules muted as proof that the alert had been outside the zone. But its rules can be a second older than triage's. A mute that was dated before a close and saved after it could do the same.

**Fix.** The ruling now says outright whether the alert had left its zone, and nothing is inferred.

**Test.** `a_ruling_by_other_mutes_than_the_boards_is_no_sign_that_an_alert_has_left_its_zone`, in `board/tests/mod.rs`.

**Cost.** A byte in each assessment.
