# N107: a new webhook was sent an earlier SOS as if it were new

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** `guard.started` came from 11 slices before the endpoint was made, without `released`.

**Cause.** Every open alert of triage that an endpoint has not been told of is due, and none was marked.

**Fix.** That of [N61](N61-held-breach-lacks-released.md): it is marked as released. It is still sent, since an SOS that is open matters to a new pager.

**Test.** `a_breach_that_was_held_gives_its_present_place`, in `dispatch/src/webhooks/message.rs`. It was seen to fail without the fix.
