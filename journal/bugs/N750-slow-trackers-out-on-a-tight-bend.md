# N750: an outage of slow trackers on a tight bend can still give an alert

State: open. It is what is left of [N662](N662-outage-on-a-bend-makes-convoys.md): 1 of 500 random columns.

**Steps.** `CONVOY_SEEDS=2132..2133 cargo test -p convoy-reference --test outages long_bend`

192 vehicles drive at 21 m/s on a bend of 521 m, with a fix every 30 s. 63% fall silent for 67 s. A small group or a warning comes about 50 s after the outage began.

**Cause.** Not traced. Trackers of 30 s fall silent over three slices, so some are still reckoned off the road in the slices after the cut's own, where witnesses count.

**To try.** Print the rows that decide in the reference's `holds`. If it is the witnesses, ask none until `reckon_ms_max` after the cut, and measure what that costs five that leave.
