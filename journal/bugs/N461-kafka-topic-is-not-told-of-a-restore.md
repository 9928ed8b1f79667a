# N461: after a restore, alerts that began since the backup stay open in the Kafka alerts topic

State: fixed by [the reset in the feed](../reset-in-the-feed.md). What follows is from before that.

**Found by** an independent tester (a model).

**How it showed.** An SOS came between a backup and its restore. Twelve minutes later the topic had its start, but no end. Webhooks get `alerts.voided`.

**Cause.** `bridge/src/kafka/alerts.rs` goes on after its committed slice, and knows nothing of timelines.

**Fix.** None has been tried. It needs a new kind of record, as [N460](N460-kafka-topic-never-ends-lost-groups.md) does. The bridge would also have to keep the timeline, and not every broker keeps an offset's metadata.

**Test.** `tests/known-bugs/open/N461-*.py`.
