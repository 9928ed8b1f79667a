# F133: an unhandled alert is in New on two nodes, and in Muted on the third

State: fixed

**Found by** an independent tester (a model), on the fixes to dispatch: the script `mute-as-convoy-returns-differs-by-node.py`. The fix for
F64 brought it, and it was never released.

**How it showed.** A depot was muted 25 s before six convoys that had been raised in it came back. A node that was then restarted had two or
three of them in Muted. After a restart of all nodes, they were muted everywhere.

**Cause.** A running board saw by its own look-ups that a convoy was outside the muted zone. A new board knew only the places in the
assessments, and none fell in those 25 s.

**Fix.** The ruling already has the answer. If it says "not muted" while a muted zone holds both the raising and the assessment's place,
the alert has been outside, and every board now concludes that. Coming back changes the ruling's zones, so such an assessment is written at once.
So is one when the mute begins while the convoy is outside, in case the coordinator's own board is built anew before it is back.
A field of its own in the ruling would do the same, but change what is stored.

**Test.** `a_board_that_did_not_see_a_convoy_outside_its_muted_zone_goes_by_the_ruling`, in `dispatch/src/board/tests/mod.rs`, and
`a_convoy_that_is_outside_its_zone_when_that_is_muted_is_assessed_at_once`, in `dispatch/src/triage/case.rs`.

**Cost.** One more assessment of each such convoy. By reading, boards can still differ over a trip outside that lies wholly in a failover,
when nothing is assessed.
