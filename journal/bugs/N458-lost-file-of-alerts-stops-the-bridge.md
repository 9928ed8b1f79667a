# N458: a lost file of alerts ends a Kafka bridge at every start

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Every copy had lost an old file of alerts. A bridge whose group had yet to pass it exited, and so read no positions either. It has no flag for the cursor that the refusal names.

**Cause.** The bridge took every refusal of the feed as final.

**Fix** (`next_page` in `bridge/src/kafka/alerts.rs`). If a refusal names the slice to read on after, the bridge prints the refusal and does so.

**Test.** `only_a_refusal_that_names_a_way_on_is_passed`, in that file, seen to fail.

**Cost.** The bridge's log tells of the gap, but the topic does not.
