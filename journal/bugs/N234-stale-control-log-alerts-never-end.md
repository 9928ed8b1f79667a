# N234: after a stale control log, some alerts never end at webhooks

State: fixed by [the reset in the feed](../reset-in-the-feed.md). What follows is from before that.

**Found by** an independent tester (a model).

**How it showed.** Of 12 convoys that started while the trusted copy was down, 6 got no end, at the service's endpoint or a tenant's. The tenant's `lost_slices` was 0.

**Cause.** The webhook's memory and triage's state go back with the control log.

**Why a `group.ended` is not always possible.** With three nodes, what is left is the same whichever convoys began in the missed slices, so nothing can name them.
Shards that survive know their groups' IDs, but not the members, which an end must list, and by which it finds its tenants.

**Fix.** Each restart of the groups is posted as `groups.restarted`, to tenants too. It ends groups by their age, as `groups_restarted` does in the feed.
So it also ends a lost partition's standing groups and crowds (W2).

**Test.** `tests/known-bugs/cluster/fixed/N234-*.py`. Its receiver now heeds that message.

**Cost.** A new type of message.

**What is left.** A receiver that ignores the message keeps those groups open. An episode, silence or breach that began in the missed slices may get no end. The message only says from when on that is so.
`tests/known-bugs/open/N234-*.py` shows it. `alerts.voided` ([N318](N318-restore-leaves-webhook-alerts-open.md)) was not tried here: shards that survive may still have such episodes open.
