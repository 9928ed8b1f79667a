# N109: one node's 401 ends a sender that other nodes serve

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A node returned with keys from before a token was added. A running `send` ended at once, with 30 of 80 rows stored. `export` and `status` failed if that node was named first.

**Cause.** Any final error was the sender's failure. A request was spared only if other nodes were already racing for it.

**Fix.** The sender keeps each URL's last word on the token, and goes on dialling one that refused. It ends when each URL has refused or has never been reached, and no stream is open.
After a 401 or 403, a request goes on to the other nodes that live. Behind a lone URL, a refusal still ends a request, and a sender that has no stream.

**Test.** Seen to fail with the fix switched off: `a_sender_ends_for_its_token_only_if_every_node_refuses_that` and `a_request_fails_for_its_token_only_if_every_node_refuses_that`, in `client/tests/sending.rs`.
An older test there used a 401 as its final refusal, and so asserted this bug. It uses a 400.

**Cost.** A wrong token is shown to every URL. If a node hangs, a request tells of it 2 s later, and a sender 10 s later.
A sender whose token is revoked after one of its nodes has died kept trying, which is N154.
