# V17: pages opened while two nodes are dead say that there are no zones

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** They said "No zones." and "No mutes.", and the Cluster page listed no nodes.

**Cause.** The lists began as empty ones. The Cluster page knew only the nodes of a status that it had fetched itself.

**Fix.** The lists say that they have not been read. The Cluster page asks its node for the last list of nodes that it had, and
calls each. A node that never had one says so.

**Test.** `dispatch/browser/colleagues.test.js`: "pages that are opened while two nodes are dead claim nothing that they could not
read".

**Cost.** Nothing measurable.
