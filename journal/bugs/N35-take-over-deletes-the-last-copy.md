# N35: `take-over` on a returned original deletes the last copy of saved history

State: fixed

**Found by** an independent tester (a model), with the script `restore/second-take-over-deletes-the-last-copy.py`.

**How it showed.** A restore took over, deleted what its original had uploaded after the backup, and uploaded its own form of that
history. The original came back and was given `take-over`, as the manual offers. It deleted the restore's objects without a word, and
neither cluster could export fixes that both had once had. 3 of 3 runs.

**Cause.** An owner deletes every object of a taken timeline that its catalog does not list. The order never asked what those hold.

**Fix.** Before it changes anything, the order has each log's leader survey what its sweep would delete, with the sweep's own code.
An object is harmless only if the taker has listed it itself, and has lost no file since. For that a restore records its `Fork`: the
last version of the catalog that it shares with its parent. An object's name has the version at which it was born. Any other object
makes the order fail, unless it has `--accept-loss`.

**Test.** `no_takeover_deletes_what_only_the_other_cluster_has_unless_the_loss_is_accepted`, in
`node/tests/simulation/compaction/restored.rs`, seen to fail without the refusal.

**Cost.** A takeover whose original uploaded anything new after the backup needs the flag. The check errs on the safe side: it also
counts an object that the original merged from files which the restore still has, and any unlisted object if the restore began on
0.6.0. The catalog's stored form is version 3.

**Weighed and dropped,** by reasoning alone.

| option | why not |
|---|---|
| Take over, and leave those objects. | No catalog lists them, so no erasure or retention would ever reach them. |
| Adopt the rival's objects in place of lost ones. | The two clusters merge differently, so checksums match only by luck. |
| Tell shared objects by their names, with no new state. | Both timelines number their merges alike after the backup. |
