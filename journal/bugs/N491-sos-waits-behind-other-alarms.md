# N491: at a webhook, an SOS waits behind a flood of other alarms

State: fixed. See [alarm-lane](../alarm-lane.md#floods).

**Found by** a developer (a model), while measuring [the ledger of alarms](../alarm-ledger.md).

**How it shows.** 100,000 watched vehicles began to report `jamming`, while other vehicles pressed SOS once a second. Boards had every SOS within 0.5 s.
The webhook took 1,782 messages in about 30 s. The first SOS after the flood's start came after 23 s, and the other 30 had not come when the run ended. Nothing is dropped.

**Cause.** The ledger enters an SOS first, but an endpoint's alarm lane sends entries in their order.

**One token's SOS delays another's too,** as an independent tester (a model) measured on three nodes of a busy machine, in one run each. 20,000 vehicles of one token pressed for 20 s,
and the [rates](../../docs/alarms.md#floods) let about 8,800 presses in. Other tokens sent 40 meanwhile. 0.6.1 was not tried.

| receiver | the other tokens' presses waited |
|---|---|
| answers at once, `parallel` 1 | 26 s at the median, and up to 32 s |
| answers at once, `parallel` 16 | up to 9.6 s |
| takes 30 ms, `parallel` 1 | 37 had not come a minute after the flood, when it had taken a quarter. Its other lane was 8 slices behind |
| their tenant's own endpoint | up to 0.4 s |

An entry does not say which token sent its row, and those beyond the 4,000 that are owed stay unread in the ledger.

**To try.** A second cursor for the entries whose alert `has_sos`, which goes first. Among those, take tokens or tenants in turn.

**Script.** `tests/known-bugs/stress/fixed/N491-*.py`. CI runs each by itself, since they go by the machine's speed.
