# K33: a replay, or an export without a coordinator, leaves no entry in the log

State: fixed

**Found by** the developers (models), while designing [the ledgers](../ledgers.md#exports).

**How it shows.** Somebody reads vehicles' positions, and `/v1/log` does not say so.

**Cause.** An export must be able to rescue data while the control log is down. It waits a second for its entry and then goes ahead, with a warning in the
node's own log, and nothing enters it later. The console's replay reads the tracks again after every slice, and was left out.

**Fix.** An export still waits only a second, but its node then keeps the entry, and makes it once the log answers. It is dated when it is entered, since the log
is searched by bisection, and its detail says when the export was made. A replay of an incident or a vehicle is entered the same way, once in ten minutes for each token, subject and node.

**Test.** `replays_are_logged_once_and_an_export_when_the_log_is_back`, in `api/tests/http/catching_up.rs`. The script that showed both, with seven nodes and one shard so that
the control log can lose its majority while the shard keeps its own, passed unchanged.

**The rest.** The entry waited in memory, and was lost if its node stopped first. After its second of waiting it is now written to `data/drawer/` and synced, and the next process enters what it finds there.
The read waits one more second for that at most, so that a hung disk stops no rescue. A note in the node's identity lost, since a backup would carry it, and a failed write of one stops the node.
`an_export_without_a_coordinator_is_entered_although_its_node_is_killed`, in `cli/tests/processes/export.rs`, fails without it, and the script passes.

**Cost.** Two syncs for each read that is made without a coordinator. An append that fails may still take effect, so a failover or a crash can enter a read twice. A disk that is lost takes its entries along.
