# The final check of 0.5.0

All runs were on one machine of 32 cores, beside other work. In none of the recorded runs was a saved position lost, and no feed differed from the reference.
They left two faults open, [F50](bugs/F50-large-fleet-passes-memory.md) and [F601](bugs/F601-ended-mute-on-another-node.md). Each round of testers still found new bugs, so more are to be expected.

| check | code | result |
|---|---|---|
| `convoy-faults run full-load`, seed 1 | `0555802` | Passed. 123.9 million fixes, 413,785 events equal to the reference's, 22,557 webhook messages. Alerts took 235 ms at the median and 884 ms at most. The longest stall was 734 ms, and the largest node had 2,352 MiB. |
| the other 58 fault scenarios | `0555802` | Passed, and none was slow. |
| the record check of an independent tester (a model): seven runs under faults, and eight scripts | `816b625` | 14 of 15 passed. One run broke one promise: F601. |
| the 116 scripts of the bugs that were known in 0.4.0 | `816b625` | 113 passed. That of [F8](bugs/F8-former-members-revive.md) fails. Those of [F48](bugs/F48-tags-fill-the-memory.md) and one of [F85](bugs/F85-read-error-is-no-loss.md) cannot set their scene, and have replacements, which were not run again. |
| the six scripts for overload and memory | `816b625` | Five passed. That of F50 failed. |
| three loaded upgrades from the real 0.4.0, with kills and going back, by an independent tester (a model) | `a01bca2` | None of 294,000 saved fixes or 2,208 actions was lost, and `verify` passed. While the releases were mixed, 4 silences and 8 gatherings were missed, nearly all while 0.4.0 coordinated. |
| [timing against 0.4.0](against-the-baseline.md#050-against-040) | `0555802` | See there. |

After `816b625` only tests and documents changed.

## Leads that nobody followed up

- In one of those upgrades, a silence was missed that fell due across four coordinators of both releases.
- Muted convoys that had parked under 0.4.0 were not sent after an upgrade. That looks like [F33](bugs/F33-held-convoy-parks.md) in the old release.
- After an outage of a majority, two muted alerts were in New for 5 to 15 s, and were not sent. It was seen once.
- A failover lost one queue of 24 that had been alone for 160 to 190 s.
- Triage's look for a missed halt does not check how large the group was at that time.
- With one node at a round trip of 600 ms, a full restart gave no coordinator within 10 s.
- A reconnection to the broker during a backlog on a slow link left 6,348 of 17,000 fixes `late`, in one run.
- Parquet files that are joined with a byte between them are still read as one.

## What we would do differently

Late fixes of rules for alerts often caused new bugs. The last two to the rule for long silences traded false alerts against lost ones, and the second was undone ([F580](bugs/F580-jammed-past-the-turn.md)).
Those regressions were found by testers with stories of their own, and not by the tests that came with the fixes. The same holds for the senders' pacing on slow links, where no one design covers the open faults.
