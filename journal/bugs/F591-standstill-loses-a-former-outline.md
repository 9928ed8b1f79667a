# F591: while the time stands still, a zone's second change overwrites the outline that the first kept

State: fixed

**Found by** an independent tester (a model), on the core, with the script `F591-standstill-loses-a-former-outline.py`.

**How it showed.** One clock was 0.9 s slow and another node died. A zone was redrawn twice in the next moment, while a webhook that filters by it was behind.
The convoys that had formed in it were never sent: 4 of 17, in 2 of 3 runs.

**Cause.** A regression of the fix for F501 and F504, by which the time waits out a small step back. A former outline is stored under its name and the instant of its end, and two now had the same.

**Fix.** The first one stays, since the second held for no time (`dispatch/src/rules/former.rs`). No other record of dispatch has a time in its key.

**Test.** `two_changes_of_a_zone_in_one_instant_keep_the_outline_that_held_until_then`, in `api/tests/http/catching_up.rs`, fails without the fix. The script passes.

**Cost.** None.
