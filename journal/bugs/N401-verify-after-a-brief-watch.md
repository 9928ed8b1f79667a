# N401: `verify --triage` fails after an SOS during a watch of a few seconds

State: fixed by [the ledger of alarms](../alarm-ledger.md)

**Found by** a developer (a model), from the cost of [N325's fix](N325-new-watch-delays-sos.md).

**How it showed.** A truck was watched, sent an SOS and was no longer watched, all between two closes. The webhook got the SOS, and the feed had it, as they should.
`verify --triage` reported that event as a difference. With the watch left on, it passed.

**Cause.** An alert that has been told is upheld at its slice's close. The inputs that `verify` reads have only the rules at each close, under which that truck was never guarded.

**Fix.** None has been built. Without upholding, the webhook would never get that alert's end. If `verify` took the cluster's word for any alarm, it would pass invented ones.
So the inputs must record what was upheld, which changes their stored format. That is left to try.
`--triage` checks from the first slice on, so one such SOS fails every later run with it. Plain `verify` is not affected.

**Expected failure.** `tests/known-bugs/cluster/fixed/N401-verify-after-a-brief-watch.py`.
