# K33: a replay, or an export without a coordinator, leaves no entry in the log

State: open

**Found by** the developers (models), while designing [the ledgers](../ledgers.md#exports).

**How it shows.** Somebody reads vehicles' positions, and `/v1/log` does not say so.

**Cause.** An export must be able to rescue data while the control log is down. It waits a second for its entry and then goes ahead, with a warning in the
node's own log, and nothing enters it later. The console's replay reads the tracks again after every slice, and was left out.

**Fix.** None has been tried, for lack of time. A node could keep the entry until there is a coordinator, and a replay could be entered once.

**Expected failure.** `tests/known-bugs/cluster/K33-export-not-in-the-log.py` showed both. It takes seven nodes and one shard, so that the control log can lose its majority while the shard keeps its own.
