# V12: an open editor brings back a zone

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** Saving an outline made a zone again that a colleague had renamed or deleted.

**Cause.** `PUT` creates or replaces, and the editor did not look first.

**Fix.** The editor checks that the zone still has its name and the outline that it opened, under the same condition as in V11.

**Test.** `dispatch/browser/colleagues.test.js`: "an open editor does not bring back a zone that a colleague has renamed".

**Cost.** Each save reads all the zones.
