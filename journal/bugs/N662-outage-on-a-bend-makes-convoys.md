# N662: an outage on a long bend makes convoys of a crowd's pieces

State: fixed; see [unheard is not gone](../unheard-is-not-gone.md#a-long-bend). The cause below was one of three. The reference gave the same events, so `verify` could not see it.

**Found by** an independent tester (a model). Release 0.6.1 has it too, and on straight roads as well.

**Steps,** in `scan`. 160 vehicles drive round a circle, three abreast and 18 m apart. They report every 10 s at random phases, with 3 m of noise.
After six minutes, a random 70% stop at one instant, for two minutes.

**How it shows.** About 30 s later, a piece of a dozen starts as a new `convoy`, and triage raises it. It ends as `merged` three minutes after the outage.

| radius | speed | runs of 10 with a false convoy | in 0.6.1 |
|---|---|---|---|
| straight | 20 m/s | 0 | 7 |
| 1,500 m | 20 m/s | 0 | 7 |
| 1,000 m | 20 m/s | 3 | 7 |
| 600 m | 20 m/s | 7 | 7 |
| 600 m | 14 m/s | 0 | 7 |
| 300 m | 14 m/s | 6 | 7 |
| 300 m | 8 m/s | 0 | 7 |

With half of the trackers out, no run gave one. Nor did a right-angled corner at 3 or 8 m/s, or braking from 20 m/s on a straight road.

**Likely cause** (read, and not traced). A cut records each member's place at the start of its slice. By then the silent ones have been reckoned for about 30 s along a tangent,
and lie `v²t²/2r` beside the road. The runs fail where that is over about 150 m. The silent are then no piece's *neighbours*, so under a quarter of those are missing, and the piece "has left them".
With `--reckon-ms-max 20000`, 3 of the 10 runs at 600 m and 20 m/s fail. The property test in `reference/tests/outages.rs` has only a bend of 9 km.

**A fix to try.** Record all places as they were `reckon_ms_max` before the cut, when every member was still on a leg. Draw the test's bend at random.
That changes the rule, so it needs the check against the true groups that [the rule's entry](../unheard-is-not-gone.md) describes.
