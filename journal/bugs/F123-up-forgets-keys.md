# F123: `convoy up` forgets `--keys` when one node exits

State: fixed

**Found by** an independent tester (a model), on the storage fixes: the tester's script `storage-fixes/up_forgets_keys.py`. The fix of F113 brought it, and no release has it.

**How it showed.** One node's disk was not mounted at `up --keys`. The other two ran with the keys, but after the next restart all
three served plain HTTP without a token. Nothing had said so.

**Cause.** Any node's exit counted as a refusal of every new flag.

**Fix.** Flags are taken back only if every node that the folder had before exits, and `up` then says so. New nodes do not count,
since they have no data to disagree with. `--keys` is never taken back: the keys are read before any node starts, and with one disk
under all the nodes, all can exit for another reason.

**Test.** `processes/up.rs`: `nodes_that_exit_for_reasons_of_their_own_cost_no_flag`.

**Cost.** An `up` with new flags that loses some of its nodes waits 10 s for the rest to exit. A flag that only some nodes refuse
stays until it is given anew.
