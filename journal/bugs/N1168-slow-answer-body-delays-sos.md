# N1168: the body of an answer that has said 200 delays the next message

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A receiver said 200 at once and ended its body 6 s later. The fourth SOS took 18 s.

**Cause.** The body was read to its end, for up to 15 s, so that the connection could be used again.

**Fix.** It is read for 0.1 s at most. Reading it in the background was rejected, since nothing would bound the open connections.

**Test.** `a_message_is_taken_though_the_body_of_its_answer_never_ends`, in `dispatch/src/webhooks/send.rs`.

**Cost.** Such a receiver gets a new connection for each message, and ten messages a second for each one of `parallel`.
