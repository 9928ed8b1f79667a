# N56: a repeated alarm row with an unset clock was stored each time

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** The same bytes, dated 1980 and sent three times, gave three alarms at three times and places.

**Cause.** Each arrival was given the present as its time.

**Fix.** That of [N51](N51-sos-refused-for-good.md). The row keeps the time that it came with, even if that is wrong. Its arrival counts in its place for the age limit, for erasures and on tracks.

**Test.** `a_row_with_a_wrong_clock_is_stored_once`, in `cli/tests/processes/alarms.rs`. It was seen to fail without the fix.

**What is left.** A row with no time at all cannot be told from a new press, so each one counts.
