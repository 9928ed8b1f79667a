# F443: a held convoy that is taken over while it stands is sent only as its old start

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F443-standing-takeover-sent-as-the-old-start.py`.

**How it showed.** Five vans drove as a convoy and parked, and five watched trucks came to stand with them. An endpoint with `tags` or `min_priority` got only the old `group.started`, which names no watched truck. So did a plain one, after a mute.

**Cause.** A released event counted as news of the slice in which it was released. So the gathering, which had been raised before that, seemed to have been told.

**Fix.** It counts as news of its own slice (`Memory::release`). The endpoint gets the start, and then the gathering.

**Test.** `a_held_start_does_not_stand_for_a_later_raising_as_a_gathering`, in `dispatch/src/webhooks/policy_tests.rs`.

**Cost.** None.
