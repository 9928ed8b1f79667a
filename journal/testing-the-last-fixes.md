# Testing the last fixes of 0.7.0

Three late changes had been tested only in the simulation. A model that had written none of them read them, and tried the real programs of `3d8a0a03`.
The store was a mock, and the machine was overloaded. Each story ran once unless it says otherwise. "Before" is a build from before all three.

## Orders and other stores ([N890](bugs/N890-orders-go-to-a-mistyped-store.md))

| story | outcome |
|---|---|
| The coordinator has a mistyped store, or none. Three erasures, a revocation, a kill, and a restore from the right store alone | All held. Before, with the typo, all four were undone. |
| A follower's other store gives 503, or refuses connections | All 140 orders were answered within 0.9 s, and status named the store. One that came back had them within 20 s. But backups were refused: [N982](bugs/N981-followers-store-holds-up-orders.md), since fixed. |
| It hangs | Most orders of a stream failed: [N981](bugs/N981-followers-store-holds-up-orders.md), since fixed. |
| The store of all nodes hangs | Orders took 1.2 s at most, as before. |

## A late returner's files ([N892](bugs/N892-late-returner-keeps-erased-fixes.md))

Five nodes followed that entry's steps. The returner had 99 files, ten of them with vehicles that were to be erased. The holders had merged all but three away.

| story | outcome |
|---|---|
| The erasure comes before the return | The ten were gone within 10 s. It kept the one file that was still listed. The export had just the 16,640 other fixes. |
| It comes after the return, while one or all holders are killed every 10 s | The same, in four runs, two of them after the fixes below. |
| Every holder has lost a listed file, and the returner has the last copy | It kept that. But the holders did not fetch it from there, and the export was still refused a minute after the second node had returned. |

In three of those four, some of the holders' files still had an erased ID. In the two runs that named them, they were the control log's, with the record of the order.

## `nearby` without a leader ([N891](bugs/N891-nearby-waits-for-its-own-vehicle.md))

Two of six nodes were paused, and then killed. Around the leaderless shard's vehicles, 503 came within 1.7 s, and around the others 200 within 1.9 s. A replay waited out 15 s, and was right.
Just after each of six single kills, all 18 searches got 200.

The corrected test is as strict as it should be. With one of two crashed holders back, the log waits by design, as the [guarantees](../docs/guarantees.md) say, so the first version asked for what is not promised.
Its limits are 2 s for the refusal and 15 s for the replay. It takes any error for a refusal, and would not notice if the HTTP handler went back to `whole_tracks`. The runs above cover both.

## A full shard

Three nodes of 384 MiB held 400,000 of 480,000 vehicles, and got 10,000 late rows a second of strangers. Each kind of row was tried 26 times, and sent again each second.

| the longest wait | before | `3d8a0a03` |
|---|---|---|
| a held vehicle's late position | 0.1 s | 39.5 s |
| an SOS with a late position, of a held vehicle or a stranger | 0.1 s | 39.5 s |
| a stranger's timely SOS | 0.1 s | 0.1 s |

About half of the late rows waited, for the minute's checkpoint. For a position that is the change's price. For an SOS it was a fault, [N945](bugs/N945-late-sos-waits-in-a-full-shard.md).
[Its script](../tests/known-bugs/stress/fixed/N945-full-shard-defers-a-late-sos.py) had 44 of 90 presses refused, and none after the fix.

Every SOS that was taken had its alert. After all nodes were killed, `export --late` had each of the 2.6 million rows that were answered saved or kept. So it had in a second run, with kills under load. A third run, after the fix, agreed. Its slowest SOS took 1.3 s, across the kills.

A stranger's late position changed no guard's alert, and a sleeper's still counted on a full shard, through a kill of its leader. But a table that overflows can forget it: [N984](bugs/N984-forgotten-late-position-raises-exit.md), which is older than this change.

**Not reached.** A late returner in a restored cluster or with a store, a move that is called off during its check, a drill's store as the other one, and a full shard that splits.
