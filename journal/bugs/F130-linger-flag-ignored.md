# F130: a cluster that was founded with a lingering of 3 ignores `--linger-slices 8`

State: open

**Found by** an independent tester (a model), who tried to break the fixes to calls and ingest.

**How it showed.** The node starts, and the cluster keeps 3. Any other value stops the node and names the difference.

**Cause.** The fix of [F17](F17-new-id-at-corners.md) lets a node with today's default start in such a cluster. By then the options have been merged, and a given 8 looks like the default. We kept that fix, since without it no node of 0.4.0 would start after its upgrade.

**Not tried, for lack of time.** The node's options must remember which settings were given.

**Test.** The expected failure `tests/known-bugs/core/linger-flag-ignored.py`.
