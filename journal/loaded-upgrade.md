# Upgrading from 0.5.0 at the full load

**No check of it has passed;** [a later run](bugs/open-at-0.6.0.md) failed. `scripts/check-upgrade` upgrades a cluster of 2,000 vehicles, and does not time the stop.

One run with 2M vehicles never reached the upgrade. It seeded 22.5M past points beside the live load, on seven cores that a
compiler shared. After seven minutes 0.5.0 had taken 81,000 trips and had not finished, so we stopped it. It had used 6.3 GB of disk,
of which the past points were 1.5. Seed less, and before the load starts.

| draft | what it adds | state |
|---|---|---|
| The check, [since mended](bugs/U1-upgrade-check-lost-no-ids.md) | `AT_ONCE=1` times the stop, kills a node, restarts each in turn, and checks groups' IDs, an incident and a webhook. `PAST=FILE` seeds the model. | Only its set-up has run. |
| The fixture, [since finished](bugs/U4-fixture-of-0.6.0.md) | A late position with an alarm, a plan, a tenant's token, triage and a split shard, in the release's folder. | Never compiled. |
