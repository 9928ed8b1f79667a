# N380: an error in Kafka's OffsetFetch reads as no offset

State: fixed

**Found by** an independent tester (a model), as a lead, and confirmed on the real programs.

**How it showed.** A broker answered one partition's offset with an error. A restarted bridge with `--alerts-from-now` then began anew, and not after its cursor.

**Cause.** `krafka`'s consumer leaves out a partition that has an error, as it does one with no offset.

**Fix.** The alerts' cursor and the dating of old alarms ask through the admin client, which tells the two apart. The writer asks again until it has an answer.
The reader of positions gets its offsets inside `krafka`, so such an error still sends it back to the partition's beginning. That repeats rows, and loses none.

**Test.** `tests/known-bugs/bridge/fixed/N380-*.py`, seen to fail without the fix.
