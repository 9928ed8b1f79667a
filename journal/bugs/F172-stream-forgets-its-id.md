# F172: an event stream's first block makes a client forget its place

State: fixed

**Found by** a developer (a model), from reading the code. It was confirmed on the bytes of the answer, and not with a client.

**How it shows.** By the HTML standard, each connection starts with an empty ID, and every blank line makes that the client's last ID. So a client that reconnects, gets `retry:` and a `problem`, and reconnects again sends no `Last-Event-ID`. It then starts from its URL: with `after=now` it skips events, and otherwise it gets them again.

**Cause.** The opening block had no `id`. A `problem` later in a stream was safe, since the ID carries over within a connection.

**Fix.** The opening block repeats the request's `Last-Event-ID`, also when the node refuses for want of room.

**Test.** `a_stream_tells_of_a_passing_trouble_in_an_event_and_of_a_lasting_one_by_its_status`, in `api/tests/http/feed.rs`.

**Cost.** None.
