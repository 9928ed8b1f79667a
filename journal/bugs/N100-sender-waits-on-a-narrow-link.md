# N100: the sender leaves timely positions waiting on one node's narrow link

State: fixed

**Found by** an independent tester (a model), under load.

**How it showed.** `send` streamed 250,000 rows a second to three nodes, and one node's link fell to about 10 Mbit/s. In two runs of five, 30,041 and 42,966 rows ended as `late`.

**Cause.** The stream's window had grown to megabytes while the link was fast. The node's beats still arrived, so the sender waited for all of that to cross.

**Fix.** That of [F293](F293-sender-behind-a-balancer.md#posts-that-are-overtaken). A connection is closed once a frame of it is overtaken by 1.5 s, and its rows go elsewhere. The next one starts with a small window.

**Test.** `rows_leave_a_node_whose_link_has_turned_narrow_although_it_is_heard`, in `client/tests/links`.

**Cost.** The closed connection's rows are sent twice.
