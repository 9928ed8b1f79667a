#!/usr/bin/env python3
"""Many open guard alerts and several webhooks make the coordinator step down again and again, for want of memory.

Trucks with one tag have a plan with `dark_s_max`, and a carrier's outage silences them. The webhooks answer at once.
A convoy far away forms just after, and another truck presses SOS every 5 s. The clock is real, and no node has a fault.
With --control the plan has no `dark_s_max` that the outage breaks. --hooks and --vehicles set the sizes,
and 60,000 vehicles pass. It needs numpy.
"""

from limits_kit import *

N, HOOKS, WATCH_S = option("vehicles", 100_000), option("hooks", 32), option("seconds", 360)
phases = np.random.default_rng(1).integers(0, 10000, N)


def scene(from_ms, until_ms):
    numbers, times = due(phases, 10000, from_ms, until_ms)
    parked = [("truck-", numbers, times, *e7(numbers % 300 * 1000, numbers // 300 * 1000 - 400_000))]
    return [far_convoy(from_ms)] + (parked if from_ms < 20_000 else [])


cluster = Cluster(11350)
write(cluster, "POST", "/v1/tags", "vehicle,cargo\n" + "".join(name("truck-", it) + ",copper\n" for it in range(N)), "text/csv")
write(cluster, "PUT", "/v1/plans/copper", {"tag": "cargo:copper", "dark_s_max": 6000 if CONTROL else 60})
receiver = Receiver(cluster, lambda path, data: path == "pager" and b"truck-" not in data)
for i in range(HOOKS - 1):
    write(cluster, "PUT", "/v1/webhooks/centre-%02d" % i, {"url": receiver.url + str(i), "parallel": 16})
# This one wants none of the trucks' alerts.
write(
    cluster,
    "POST",
    "/v1/tags",
    "vehicle,owner\nconvoy0000000,acme\n" + "".join(name("sos", it) + ",acme\n" for it in range(200)),
    "text/csv",
)
write(cluster, "PUT", "/v1/webhooks/pager", {"url": receiver.url + "pager", "filter": {"tags": ["owner:acme"]}})
reader, fleet, pressed, terms = Reader(cluster), Fleet(cluster, scene), {}, len(cluster.grep("coordinating"))
while fleet.seconds() < WATCH_S:
    time.sleep(5)
    vehicle = name("sos", len(pressed))
    write(
        cluster,
        "POST",
        "/v1/positions",
        [{"vehicle": vehicle, "time": cluster.now_ms() / 1000, "lat": 53 + len(pressed) / 100, "lon": 9, "alarm": "sos"}],
    )
    pressed[vehicle] = time.time()
    if len(pressed) % 4 == 0:
        log(
            "%d messages;" % receiver.count,
            len(cluster.grep("coordinating")) - terms,
            "new coordinators; MiB",
            cluster.mib(),
            fleet.counts,
        )
time.sleep(3)
told = {}
for _, when, message in receiver.messages:
    if message["type"].endswith("started"):
        told.setdefault(message["data"]["vehicles"][0], when)
waits = [told.get(it, time.time()) - when for it, when in pressed.items()]
convoy = [it for it in reader.events if it["type"] == "group.started" and it["kind"] == "convoy"]
need(convoy, "the feed has no convoy")
convoy_s = told.get("convoy0000000", time.time()) - cluster.close_of(convoy[0]["slice"])
log(problems(cluster)[:2])
verdict(
    max(waits) > 2 or convoy_s > 30 or cluster.peak_mib() > cluster.memory + SLACK_MIB,
    "%d of %d SOS took over 2 s (worst %.1f s, %d never came); the convoy was %s %.0f s after its close; %d new coordinators; peak %d MiB of %d"
    % (
        sum(it > 2 for it in waits),
        len(waits),
        max(waits),
        len(set(pressed) - set(told)),
        "sent" if "convoy0000000" in told else "still unsent",
        convoy_s,
        len(cluster.grep("coordinating")) - terms,
        cluster.peak_mib(),
        cluster.memory,
    ),
)
