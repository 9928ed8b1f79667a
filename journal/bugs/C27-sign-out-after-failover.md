# C27: signing out after a failover ends on the browser's error page

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** So did a revocation.

**Cause.** The page reloaded from its dead node.

**Fix.** It goes to a node that answers, and tells that address why, since each has a storage of its own.

**Test.** `dispatch/browser/access.test.js`: "signing out when the page's own node is dead leads to another node's sign-in". It
was seen to fail before the fix.
