# N110: behind nginx, `alerts --follow` ends for good if a large page is cut

State: fixed

**Found by** an independent tester (a model), with nginx and a relay that cut one answer.

**How it showed.** "It is not a page of alerts", with none of 600 starts printed.

**Cause.** nginx spoke HTTP/1.0 to the node, where a body without a length ends with its connection. So the cut page came as a whole answer, and an unreadable answer was final.

**Fix.** A page that opens rightly and lacks its end counts as a broken connection, and is asked for again. So does any other JSON answer that stops short. Exports have an end mark, and did so already.

**Test.** Seen to fail with the fix switched off: `an_answer_that_a_proxy_passes_on_without_its_end_may_be_retried`, in `client/tests/reading.rs`, cuts a plain and a compressed page at every byte.

**Cost.** A server that is no node, and answers 200 with no body, is retried before the command fails.
