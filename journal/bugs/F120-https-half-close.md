# F120: over HTTPS, positions whose sender shuts its sending side are dropped

State: fixed

**Found by** an independent tester (a model), on the fixes to the readers: the script `reader-fixes/https-half-close-dropped.py`.

**How it showed.** Of 20 whole requests over TLS, each followed by a half-close with no `close_notify`, none was answered. 0.4.0 has it too.

**Cause.** `rustls` reports such an end as the error `UnexpectedEof`. The fix of F106 held back only a clean end, and passed every error on.

**Fix.** That error is held back under the same rule, and passed on after the answer. A request that was cut short gains nothing by it,
since HTTP's own framing says where a request ends.

**Test.** `an_end_that_tls_did_not_announce_is_held_back_too` in `api/src/half_close.rs`. It stands in for TLS with a stream that gives
the error; the script checks the real thing.

**Cost.** As for F106: a sender who hangs up within 250 ms is served if there is room.
