#!/usr/bin/env python3
"""A tenant's backlog of fixes with alarm flags, within the stated rates, makes the service's own theft reach its webhook late.

60 watched trucks each upload 3,000 fixes, three minutes apart, with all the alarms that their plan names.
It gives up once the nodes have written 1.5 GB. With --control the fixes have no alarms.
"""

from tenants_kit import *

NAMES = """
vibration movement lowspeed overspeed fallDown lowPower lowBattery fault powerOff powerOn door lock unlock geofence
geofenceEnter geofenceExit gpsAntennaCut accident tow idle highRpm hardAcceleration hardBraking hardCornering laneChange
fatigueDriving powerCut powerRestored jamming temperature parking bonnet footBrake fuelLeak tampering removing shock oilLeak
""".split()
ALARMS = "" if CONTROL else "|".join(NAMES)
cluster = Cluster(3500, flags=["--lateness-ms", "5000"]).boot()
tenant, trucks = cluster.tenant("acme"), [f"t{i}" for i in range(60)]
time.sleep(2)
cluster.ok("POST", "/v1/tags", [{"vehicle": it, "watched": True} for it in trucks], token=tenant)
cluster.ok("PUT", "/v1/plans/all", {"vehicles": trucks, "alarms": NAMES}, token=tenant)
start, told = steal_a_truck(cluster)
cluster.sleep_until(start + 5_000)
rows = [
    "%s,%d,%.5f,%.5f,%s\n" % (it, start - 180_000 * s, *lat_lon(500 * k, 0), ALARMS)
    for k, it in enumerate(trucks)
    for s in range(3_000, 0, -1)
]
for at in range(0, len(rows), 10_000):
    cluster.ok("POST", "/v1/positions", "vehicle,time,lat,lon,alarm\n" + "".join(rows[at : at + 10_000]), token=tenant)
disk_mb = lambda: int(subprocess.run(["du", "-sm", cluster.dir], capture_output=True, text=True).stdout.split()[0])
until(120, lambda: told or cluster.now() > start + 47_000 or disk_mb() > 1_500, 0.5)
if disk_mb() > 1_500:
    verdict(True, "the backlog has filled 1.5 GB of disk")
judge_the_theft(cluster, start, told, patience_s=12)
