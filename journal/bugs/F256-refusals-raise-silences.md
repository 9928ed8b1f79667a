# F256: watched trucks are raised as silent while convoy refuses their positions

State: fixed as far as the input allows; the rest is a limit in the manual

**Found by** an independent tester (a model), who checked the record of requests, with the script `full-disks-raise-silences.py`. 0.4.0 has it too.

**How it showed.** Two of three disks were nearly full for three minutes. All 12 trucks, which never stopped sending, were raised and sent to the webhook.

**Cause.** Triage knew that the cluster took no fixes only by a break in its own rounds. With full disks, slices are still published.

**Fix.** It reads the nodes' counts of fixes. While some get `retry` and none is saved, the cluster is not listening, and the [grace](F258-short-outage-raises-silences.md) does not run (`dispatch/src/triage/grace.rs`).

**Tests.** `a_time_in_which_the_cluster_took_no_fixes_is_nobodys_silence`, in `silence.rs`, and those in `grace.rs`.

**What is left.** If only some shards or senders are refused, their trucks are still raised. `trucks_whose_shard_refuses_while_others_save_get_time_to_report_again` is the expected failure.
Counting any refusal, or a majority of them, was set aside: one refused flood would then hold back every true silence. It needs each shard to tell, with a track, when it last refused that vehicle.

**Cost.** The coordinator reads the status once a slice, if any vehicle is watched.

**Since [triage became a function of the input](../triage-as-a-function.md).** The code and tests that are named above are gone. While the cluster refuses positions, a shard that saves none raises no silence for up to five minutes. If it saves others, the silence is raised, marked as refused, and ranks lower. The tests are in `crates/triage/tests/corpus/silences.rs`.
Those spells, and the vehicles whose shards saved nothing, are in the [ledger of inputs](../triage-as-a-function.md#the-ledger-of-inputs), so a replay finds the same.
