# N945, N983: a late SOS waits in a full shard

State: fixed. It was never released. The change's author found it by reading, and an independent tester (a model) with real processes.

**How it showed.** Three nodes of 384 MiB held 400,000 vehicles and refused 80,000, whose fixes came back late. Of 26 presses with a time of 90 s ago, 13 got `retry` for 4 to 40 s. The build before took each within 0.1 s.

**Cause.** An SOS without a place, or with an old time, is kept among the late fixes. It got `retry` while those had no room, which a checkpoint frees.
A shard that refuses new vehicles [no longer brings its checkpoint forward](../beyond-capacity.md#what-it-costs), so that room stayed full for most of each minute.

**Fix.** Rows with alarms have as much room again. A full shard brings its checkpoint forward only once they have used half of that.

| option that lost | why |
|---|---|
| [More room for presses alone](../experiments/room-for-late-presses.patch), which was not compiled | A late `jamming` or `tow` would still wait for a minute. |
| Let every alarm ask for a checkpoint | A large fleet always has some, so the checkpoints of N25 would be back. |

**Test.** `a_late_sos_is_kept_at_once_*` in `node/tests/simulation/full.rs`.
It fails without the fix. With it, [the tester's script](../../tests/known-bugs/stress/fixed/N945-full-shard-defers-a-late-sos.py) has none of 90 presses refused, in place of 44.
