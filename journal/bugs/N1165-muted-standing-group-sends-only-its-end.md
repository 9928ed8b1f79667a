# N1165: a webhook gets only the end of a standing group that began under a mute

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** An endpoint asks for the kind `stationary`. A group starts under a mute, which then ends. The endpoint never gets the start, and later gets the end.

**Cause,** as read. `Memory::judge` (`dispatch/src/webhooks/policy.rs`) holds no start of that kind, but passes its end once the mute is over.

**To try.** Hold it for an endpoint that lists that kind.

**Test.** [`open/N1165-muted-standing-group-sends-only-its-end.py`](../../tests/known-bugs/open/N1165-muted-standing-group-sends-only-its-end.py), an expected failure.
