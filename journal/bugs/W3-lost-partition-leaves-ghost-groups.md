# W3: lost partition leaves ghost groups

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** After `admin start-empty` of an event partition, the surviving events have other keys. Cursors skip, nodes list different groups, and webhooks stall or send the wrong event.

**Cause, by reading.** An emptied partition calls its lost slices empty, and indexes come from merging the partitions' shares.

**Expected failure.** `tests/known-bugs/open/W3-lost-partition-leaves-ghost-groups.py`, `tests/known-bugs/open/W3-lost-partition-renumbers-events.py`, `tests/known-bugs/open/W3-lost-partition-reuses-webhook-id.py`, `tests/known-bugs/open/W3-lost-partition-sends-muted-convoy.py`, `tests/known-bugs/open/W3-lost-partition-stalls-webhook.py`.
