# N581: a standing crowd that is heard again bit by bit is first a small group

State: open again. It was [fixed](../unheard-is-not-gone.md#large-pieces-and-crowds-that-fade), but a crowd's largest heard part is [no longer held back](../one-share-a-vehicle.md). The rate `outage-fading` in [the page of error rates](../../docs/quality.md#outages) holds it. Release 0.6.1 has it too.

**Found by** an independent tester (a model).

**Steps.** Park 200 vehicles in three rows, 12 m apart, with trackers at 5 to 30 s. From 300 s on, silence nine in ten for 240 s each, from one end to the other within 200 s.
`scan` starts a `stationary` group of 16 at 680 s. It grows into a crowd within a minute, while the first crowd ends as `silent`. A jam that creeps at 1 m/s does the same if its trackers stop in no order.

Of 300 random stories of outages, 2 had it in a crowd of over 50. The two others that were run with `--triage` raised no alert.

**Cause.** Not traced. A standing crowd is [cut](../unheard-is-not-gone.md) only if a twentieth falls silent in one slice, so those that were lost more slowly are probably in no cut.
