# V18: smaller untruths of the console

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** Settings kept a renamed zone's old name. The log listed fields that a webhook's edit had not changed, and its
oldest page repeated entries. A deleted webhook's secret stayed on the screen. The Cluster page briefly said that no node was up.
A vehicle's page listed the alerts of IDs that differ in case, did not load for `.` and `..`, and an ID of 110 bytes was "not
reporting".

**Cause.** Each had its own. The Cluster page showed a new coordinator's status before its first heartbeat. A browser resolves `.`
and `..` in a path even when they are percent-encoded. The search for IDs had the limit of a name, 100 bytes, and the page took
its refusal for no match.

**Fix.** Untouched settings follow the cluster, and an edit sends only what changed. An older page of the log stops before the
newer one. The secret goes with its webhook. A status in which the coordinator itself is down is not shown. Search has `member`
for an exact ID, the console's paths put `id-` before a vehicle's, and the limit is that of an ID.

**Test.** `dispatch/browser/colleagues.test.js`: one test or assertion for each. The coordinator's early status is supplied by the
test.

**Cost.** A console that was loaded before the upgrade must be reloaded to show a vehicle's track.
