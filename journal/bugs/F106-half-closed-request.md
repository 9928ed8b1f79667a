# F106: positions whose sender shuts its sending side are dropped

State: fixed

**Found by** an independent tester (a model), on connectors: the script `connectors/half-closed-request-dropped.py`.

**How it showed.** Of 20 whole requests that were followed by a half-close, as `nc -N` sends them, none was answered and one was saved.

**Cause.** `hyper` takes the end of input during a request for a hang-up, and drops the handler.

**Fix.** The two cannot be told apart on the wire, but they can in time: a half-close follows the last byte at once, and a hang-up
follows a wait. `api/src/half_close.rs` holds back an end of input that comes within 250 ms of a request with positions, until the answer
is written. Any later end shows at once, so admission still learns of senders who give up. So does an end behind input that lay unread
for longer than that, as in the queue for admission. A request whose end is being held gets a 429 rather than a place in that queue,
and a 408 if its body is short, so abandoned requests that a busy node finds late cost it little.

**Test.** `api/tests/http/ingest.rs`: `a_sender_that_shuts_its_sending_side_is_answered_but_never_queued`, on a stopped clock, and the
unit test in `half_close.rs`.

**Cost.** A sender who hangs up within 250 ms is served if there is room, and is not counted as a hang-up. The benchmark of overload
was not run again.

**What was ruled out.** `hyper`'s own `half_close`: it stops watching the socket, so no hang-up would be seen, and abandoned long polls
would stay. Holding the end on every path: a node that returns from a pause would carry out orders that their senders had given up.

**What is left.** On other paths a half-close still ends the request. So it does behind a large body that has queued for over 250 ms;
no answer means "send again".
