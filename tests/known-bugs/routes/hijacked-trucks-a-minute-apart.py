#!/usr/bin/env python3
"""F30 remains if the trucks are not bumper to bumper. Four trucks leave a minute apart, turn off, drive 7 km where
the fleet has never been, and stand together in a field for 30 minutes. One or two raise no event of any kind.
--control: they leave 15 s apart."""

from customer_kit import *

missed = []
for seed in range(5):
    fleet = Fleet(seed)
    fleet.traffic(40, [(8e3, 0), (8e3, 3e3)])
    fleet.now += 1200
    for i in range(4):
        fleet.send(
            "x%d" % i, parked().go([(3e3, 0), (3e3, -4e3), (6e3 - 25 * i, -4e3)]).wait(1380), headway=15 if CONTROL else 60
        )
    alerts = fleet.alerts()
    print(seed, [e["vehicle"] + ":" + e["reason"] for e in alerts])
    missed.append(4 - len({e["vehicle"] for e in alerts}))
print("BUG:" if any(missed) else "ok:", "trucks with no alert:", missed)
sys.exit(int(any(missed)))
