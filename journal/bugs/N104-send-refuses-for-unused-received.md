# N104: a plain `send` refuses rows for a received time that it does not use

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 3 of 6 rows were stored, with exit 0. A POST of the same bytes saved all.

**Cause.** `send` set an option that only the Parquet reader heeded.

**Fix.** It reads no received time at all, and that option is gone. A column that `--received-column` names is still taken for no other field.

**Test.** Seen to fail without the fix: `a_plain_send_ignores_received_times`, in `cli/tests/processes/traffic.rs`.

**Cost.** The summary of a plain `send` does not list that column.
