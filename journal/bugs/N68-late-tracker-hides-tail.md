# N68: no tail is found behind a truck whose fixes are late

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 0 of 3 tails were found through twelve turns with fixes 40 s late, and 3 of 3 at 2 s.

**Cause.** A turn was sought at the slice's end, and needs 130 m after it. Those fixes had not arrived.

**Fix.** It is sought at the latest fix that has 20 s of fixes after it, or at the slice's end if that is sooner. A follower with no fix on one side of that instant is compared with the truck at the time of its nearest fix.

**Test.** `a_tail_is_found_however_late_the_fixes_are`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules. Those missed over half of 200 late pairs of trackers, and these none.

**Cost.** With prompt fixes, seeds 0, 21 and 22 of the corpus give 817 of 899 tails and 37 of 1,789 innocents, against 820 and 37. Shards compare the vehicles within 1,350 m of a turning truck, where they took 600 m.
Lateness can still move this rule's instants, and so decide a tail that is on the edge.
