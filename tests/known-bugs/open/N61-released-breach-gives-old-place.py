#!/usr/bin/env python3
"""A breach that a mute has held is sent without `data.released`, and so with only the place where it began.

Promise: docs/webhooks.md, "A start that is muted ... is held. If that changes while the alert lasts, it is sent then, and
  `data.released` gives the present place." "Only a released event comes after later ones."
Steps: a muted truck leaves its corridor, and drives on for five minutes. Then the mute is deleted. `--control` has no mute.
Expected: `guard.started` with a place, in `data.released`, near the truck.
Got: no `released`. The message's only place is about 7 km from the truck.
"""

from guard_kit import *

c = Cluster(18500)
c.call("PUT", "/v1/plans/run", {"vehicles": ["truck"], "route": line((0, 0), (30_000, 0))})
pager, road = c.hook(), path((0, 0, 0), (80, 1600, 0), (1080, 1600, 20_000))
mute = CONTROL or c.call("POST", "/v1/mutes", {"vehicles": ["truck"], "duration_s": 3600})
c.play([Tracker("truck", road)])
c.at(450)
CONTROL or c.call("DELETE", "/v1/mutes/%s" % mute["id"])
c.at(520)
c.all_saved()
need(pager, "the webhook got nothing")
data, sent = pager[0]["data"], c.now() - (time.time() - pager[0]["at"]) * c.speed
print(json.dumps(pager[0]))
off_m = abs(data.get("released", data)["lat"] - degrees(*road(sent))[0]) * 111_195
verdict(off_m > 2500, "released: %s. The place is %d m from where the truck was when it was sent" % (data.get("released"), off_m))
