#!/usr/bin/env python3
"""A fix that was sent twice comes back when retention deletes it, in a window of `received` that was final.

Promises: E12 (a past window is final), S5 and S1 (a repeat is stored once, and is in the export once), H3;
  storage.md: of a late repeat, "no read shows it", and it "does not put off the first one's expiry".
Steps: `retain 20min`. A fix is saved, and sent again 16 minutes later. Window 1 (up to the repeat) is exported, and has the
  fix. Window 2 (the repeat's) has nothing. Once the fix has expired, window 2 is exported again. --control sends no repeat.
"""

from suspects_kit import *

c = Cluster(2300, speed=50).boot(0, 1, 2)
need(c.cli("admin", "retain", "20min")[0] == 0, "retain")
need(until(20, lambda: saves_on_every_shard(c, 0)), "no ingest")
Load(c)
at = c.now()
row = f"truck,{at},50,8"
need(b'"saved":1' in c.post(0, [row])[1], "the fix is not saved")
time.sleep(16 * 60 / 50)
middle = c.now() - 10_000
need(CONTROL or b'"kept":true' in c.post(0, [row])[1], "the repeat is not kept")
end = c.now() + 10_000
time.sleep(0.5)
window = lambda a, b: export(c, "--late", "--vehicle", "truck", "--from", str(a), "--until", str(b))[0]
first, second = window(at - 60_000, middle), window(middle, end)
need(first and second == [], f"at first: {first}, {second}")
need(until(40, lambda: window(at - 60_000, middle) == []), "the fix does not expire")
again = until(5, lambda: window(middle, end))
verdict(again, f"window 1 had {first}; window 2 had {second}, and now has {again}")
