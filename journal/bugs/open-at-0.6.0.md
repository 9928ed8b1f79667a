# Faults found in the last checks of 0.6.0

State: open

- **K47.** Of 100 trucks with 30 s trackers that crossed a forbidden zone of 1 km, each with a fix over 100 m inside, 45 raised `entry`. With 5 s trackers all did.
- By reading, after a partition's loss: reloaded triage can panic, a webhook can stall or send the wrong event, and `/v1/groups` can keep lost groups. [A patch](../experiments/lost-partition-and-crossed-zone.patch) for these and K47 has never been tested.
- The check of promises, repeated on `9ffca4dc` beside a build, had one timely row end as `late` in its flood. We do not know why.
- An upgrade from 0.5.0 to `9ffca4dc` at 2M vehicles, with an empty route model, was whole after 4 s. But the draft check then failed, and that has not been looked into.

Since then, [K47](K47-zone-crossed-unseen.md) and [the fixture](U4-fixture-of-0.6.0.md) have been settled, and [the check of the upgrade](U1-upgrade-check-lost-no-ids.md) mended.
