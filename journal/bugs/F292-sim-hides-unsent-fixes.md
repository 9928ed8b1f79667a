# F292: `sim` exits 0 with fixes that were never sent

State: fixed

**Found by** an independent tester (a model), on clients: the script `F292-sim-exits-0-with-unsent.py`. 0.4.0 has it too.

**How it showed.** Two nodes of three were killed under `sim --url`. The summary counted the later fixes as `unsent`, and the exit status was 0. So the runbook's trial load could pass in a script with no cluster behind it.

**Cause.** A live load goes on after it has given up on a batch, and leaves the verdict to its caller. `send --now` looked at the tally, and `sim` did not.

**Fix.** Both end in `check_delivered`, in `cli/src/commands/send.rs`: they fail if a fix was given up on, or if every fix was refused. `sim` writes its `--planted` file first.
`bench` is unchanged, since it is meant to overload a cluster and reports `unsent` as a figure.

**Test.** `the_generator_fails_if_it_gave_up_on_fixes_and_still_lists_what_it_planted`, in `cli/tests/processes/traffic.rs`.

**Cost.** A script that runs `sim` through an outage of over `--give-up-s` now sees it fail. Ctrl-C is the usual end of `sim`, so the batches that are still under way then do not fail it.
