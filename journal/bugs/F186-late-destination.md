# F186: a destination that got 503 arrives late, and undoes a later one

State: fixed

**Found by** an independent tester (a model), who checked a record of requests: the tester's script `record2/late-write-undoes-later-one.py`.

**How it showed.** A node was cut off with a declaration under way. The client repeated it through another node, and then changed the destination. When the link was mended, the first declaration was taken last.

**Cause.** The fix of F99 knows the copies of one call. A client's second try is another request, and nothing limited how late a first copy could be.

**Fix.** From cluster version 2 on, a request first takes a turn: the coordinator's term and its count of requests. The coordinator refuses it if the term has changed, or one of its vehicles has been declared since.
A gateway that is still waiting takes another turn and sends the same bytes, so that a copy which was taken is still known as a repeat. One that has answered its client does not.
The coordinator keeps this in memory, which is enough because no turn outlives its term.

A deadline lost: it leaves a gap whenever the client gives up before it, and refuses a large list on a slow link for ever.

**Test.** `a_destination_that_comes_late_does_not_undo_a_later_one`, in `simulation/orders.rs`, and a unit test in `routes/overtaken.rs`.

**Cost.** One more round trip for a request with destinations, and more if requests for one vehicle race.
A request that is overtaken for 3 s on end gets a 503. With 64 clients that declared for one vehicle without pause, 1 of 10,297 did, and none of 11,447 with a vehicle each. That is retryable, and breaks no promise.
