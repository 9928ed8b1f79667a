# N582: a short outage of fast and slow trackers can raise the fast ones' silences

State: fixed; see [silences by fix times](../silences-by-fix-times.md#a-short-outage). Release 0.6.1 raises more.

**Found by** an independent tester (a model).

**Steps.** Watch 150 driving trucks. Half report every 10 s and half every 60 s, up to 40 s late. Silence 60% of them within 20 s, for 50 to 110 s. `scan` raised 33 silences, and 0.6.1 raised 61.

Of 400 random outages of 60 to 100% of a fleet, 27 raised a silence, against 308 in 0.6.1. In most of those, repeated outages or slow trackers left a gap of over five minutes, after which a silence is owed.
Apart from that, this was the only one with over 8.

**Cause.** Not traced. A slow tracker loses at most two fixes and is soon back, so [the rule](../silences-by-fix-times.md#an-outage-flooded-the-board) probably counts it among those that still report.
