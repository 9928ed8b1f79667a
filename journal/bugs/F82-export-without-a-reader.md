# F82: `export` exits with 0 when its reader dies

State: fixed

**Found by** an independent tester (a model), on clients, with the script `clients/export-exit-0.py`.

**How it showed.** The reader of a named pipe left after 3% of the rows. The command said nothing and succeeded.

**Cause.** `main` turns any broken pipe into success, for the sake of `convoy alerts | head`.

**Fix.** An export reports it as a failure, on standard output too, since the manual tells users to check the status there. The other commands keep the old rule.

**Test.** `an_export_whose_reader_has_gone_fails`, in `cli/tests/processes/export.rs`.

**Cost.** `convoy export | head` now prints one line of complaint, and fails under `pipefail`.
