# Upgrading at the full load

It passes from 0.5.0 and from 0.6.0, in one run each. CI runs the same check with 2,000 vehicles.

    AT_ONCE=1 PATIENCE_S=300 NODE_FLAGS="--cores 3 --memory 8GiB --duration-ms 60000" \
        SIM_FLAGS="--preset peak --seed 5 --duration-s 450" scripts/check-upgrade OLD NEW

Three nodes take 2 million vehicles from the old release's sender. All stop and start on the new build. One is then killed, and each is restarted in turn.
The machine had 32 cores and a load of 60 to 200 from other work.

| | `0e65cc6` (0.5.0) to `1dc36941` | `2c4ad47c` (0.6.0) to `acbf297e` |
|---|---|---|
| whole again after | 5 s | 3 s |
| fixes acknowledged, and stored | 111,843,984 of 111,843,984 | 111,839,727 of 111,839,727 |
| of those, `late` | 1 | 28 |
| unchanged open groups, which all kept their IDs | 21,205 | 35,695 |
| convoys, which the webhook all got | 3,843 | 4,105 |
| an open `dark` alert | 0.5.0 has no guard | stayed open, and ended under its ID |
| `verify` after the upgrade | passed | passed |

A group needed 60 s, not the default 180, so that some were open at the stop. The route model was empty, so no route alert crossed it.

## Runs that failed

- The first from 0.6.0 said that fixes were lost: 111,841,338 acknowledged, and 111,839,832 stored. The check had counted 1,510 late fixes twice, and had counted the guarded truck's 4 as stored only. Without that, the two are equal. A reviewer confirmed it.
- An earlier one said that groups had lost their IDs. That too was [the check's fault](bugs/U1-upgrade-check-lost-no-ids.md).
- One seeded 22.5M past points beside the live load, on seven cores that a compiler shared, and never reached the upgrade. After seven minutes 0.5.0 had taken 81,000 trips, and used 6.3 GB of disk. Seed less, and before the load starts.
