# N482: some rules still go by the watch at the close

State: fixed by [one past for all rules](../one-past-for-all-rules.md). What follows is from before.

**Found by** an independent tester (a model). It is what N403's fix has left.

| in the minute before a watch begins or ends | cause |
|---|---|
| Beside a plan of a tenant's tag, an `entry` is missed or invented. The invented one came with N416's fix. | `Round::is_services` asks for the service's watch at the close. |
| A breach misses webhooks that filter by `watched`, and lacks the watch's priority. | Filters and priorities take the tags at the close. |
| A `leap` is missed or invented. | It counts by the fix that confirms it. |
| A cluster's first watch judges the three minutes before it. | Triage begins so far back, with today's tags. |

Also seen, without scripts: a tracker that reports once a minute can raise a brief `silent` if it is switched off just after its watch ends.
Swapping 99,000 watches every 10 s took 1.8 GB at its peak, against 0.6 GB before N403's fix.

**Expected failure.** `tests/known-bugs/cluster/fixed/N482-*.py`.
