#!/usr/bin/env python3
"""If Kafka answers a partition's offset with an error, a bridge takes its group for new, and skips alerts.

With --control there is no error.
"""

from connectors_kit import *

UNKNOWN_TOPIC_OR_PARTITION = 3


class Forgetful(Kafka):
    errors = 0

    async def api9(self, i, version, r):
        answer = await super().api9(i, version, r)
        if self.errors <= 0:
            return answer
        # The group's reader asks too.
        self.errors -= 1
        return answer[:-18] + P("qi", -1, -1) + S("") + P("hh", UNKNOWN_TOPIC_OR_PARTITION, 0)


cluster, kafka = Cluster(), Forgetful({"alerts": 1})
start = lambda name: kafka_bridge(name, kafka, cluster, "--alerts-topic", "alerts", "--alerts-from-now")
first = start("first")
need(until(60, lambda: kafka.committed("convoy.alerts", "alerts")[0] > 0), "the bridge commits nothing")
first.terminate(), first.wait()
kafka.errors = 0 if CONTROL else 4
start("second")
need(until(60, lambda: "writing alerts" in said("second")), "no second writer: " + said("second"))
verdict("alerts, after" not in said("second"), said("second").splitlines()[-1])
