# N630: memory passes its limit after a flood

State: open. The cause is not known, and no fix has been tried.

**Found by** an independent tester (a model), in both runs of [the check of the promises](../promises-after-the-gate.md).

**Steps.** Give three nodes 1,024 MiB each, and nine minutes of 400,000 vehicles. Send 16 million fixes of a million new vehicles within 12 s.
Half a minute later, as the load ends, start `export`, `export --late`, `verify` and `verify --triage` together.

**How it shows.** The nodes' peaks were 971 MiB just after those began, and then reached 1,576, 1,406 and 1,547 MiB. The manual allows 1,280.
`status` repeatedly said "memory is at its limit, and far past it", with four closed slices unpublished. The webhooks fell 12 slices behind, and `export --late` stood still.
It recovered by itself, and all answers were right. The nodes shared four busy cores with those readers, so the delays may be the machine's.

With a million vehicles and 1,536 MiB, one node had reached 1,845 MiB just after the readers began, and 1,378 MiB before the flood.

**A smaller story did not show it.** It had 10 s of history, 400,000 standing vehicles that went on sending, no faults, and four exports from 140 s after the flood.
The peak was 963 MiB on `4185a9b2`, which had saved 17.1 million of the flood's fixes, and 776 MiB on 0.6.1, which had saved 13.5 million. So it is not known whether 0.6.1 has the fault.
