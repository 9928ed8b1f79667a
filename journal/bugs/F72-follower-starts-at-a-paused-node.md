# F72: `alerts --follow --after now` misses its first 20 s when its first URL is paused

State: fixed

**Found by** an independent tester (a model), on clients, with the script `clients/alerts-first-url-paused.py`.

**How it showed.** Of two followers that started together, the one that listed the paused node first never printed 7 of 12 alerts.

**Cause.** Only requests that wait were raced. The first does not wait, so it sat out its time limit, and `now` became a cursor 20 s late.

**Fix.** A request for `now` goes to three nodes at once, and any other page to a further node after 300 ms. See [choosing a node](../choosing-a-node.md).

**Test.** `a_paused_machine_holds_up_no_page_however_many_nodes_it_has`, in `client/tests/choosing.rs`.

**Cost.** One more request at the start. If the first three URLs are all paused, `now` is still fixed up to about 4 s late.
