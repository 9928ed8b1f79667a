# N154: while a node is down, a bridge outlives its token

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With one of three nodes killed, a bridge whose token was revoked was still "waiting for the cluster" 78 s later. 0.6.0 ended with the 401.

**Cause.** N109's fix let a URL that had once taken the token give hope for ever.

**Fix.** That lapses when a dial fails and the URL has no open connection. Lapsed URLs give hope only while they outnumber those that refuse.
So neither a cut connection, nor a restart of the two good nodes beside one with old keys, ends a sender.

**Test.** Seen to fail without the fix: `a_dead_node_does_not_keep_a_revoked_sender_going`, in `client/src/send/outbox/tests.rs`.

**Cost.** A sender with two URLs ends if one refuses it while the other is down. One whose URLs are mostly down keeps trying, and says why.
