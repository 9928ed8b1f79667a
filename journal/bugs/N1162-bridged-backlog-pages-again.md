# N1162: a backlog that comes again through a bridge pages again

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** A minute's backlog with 20 presses is published over MQTT, and again three minutes later. Four page again. The same body in a POST pages none. A pipe into `send` doubled 7 of 20, and by reading Kafka does so too.

**Cause,** as read. `mark_backlogs` (`api/src/ingest/repeats.rs`) sees one frame, and `Queue::take` (`client/src/send/queue.rs`) cuts a message into several. So a press and its next position part.

**To try.** Mark a message's backlog in the bridges and in `send`, before it is cut.

**Test.** [`open/N1162-bridged-backlog-pages-again.py`](../../tests/known-bugs/open/N1162-bridged-backlog-pages-again.py), an expected failure.
