# F442: a webhook with zones is sent a takeover from outside them

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F442-takeover-outside-the-zone.py`. The fix of [F312](F312-takeover-sent-as-the-old-start.md) brought it in.

**How it showed.** An endpoint asked for watched trucks in a port. A convoy formed there, and watched trucks took it over 4 km outside. The endpoint got that change, with no zones.

**Cause.** `Runner::follow_raisings` put the takeover in the held event's place without asking the filter.

**Fix.** It does so only if the filter selects the takeover, or the endpoint has been told of the convoy. Otherwise the start stays held, and is sent once the convoy has the tag.

**Test.** `a_takeover_outside_an_endpoints_zones_is_not_sent_in_place_of_the_held_start`, in `api/tests/http/catching_up.rs`.

**Cost.** None.
