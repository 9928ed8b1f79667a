# F280: the runbook's removal of a machine drops all three first URLs

State: fixed

**Found by** an independent tester (a model), on the operator's tools, who followed the runbook with another machine's name: the script `F280-runbook-sed-drops-all-urls.sh`. 0.4.0 has it too.

**How it showed.** After `node3.example` had been removed, `URLS` in `env.sh` was `,https://node4.example:7700`.

**Cause.** The step deleted every line with the machine's name, and the first three URLs share a line.

**Fix.** It takes out that URL and one comma.

**Test.** `removing_any_machine_leaves_the_other_urls`, in `cli/tests/runbook.rs`, runs the runbook's own lines for each of the four machines.

**Cost.** None.
