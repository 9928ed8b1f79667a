# C12: reusing a plan's name takes it from other trucks

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** `night` covered two trucks. Saving `night` on a third truck's page asked only "Replace night?", and left the
two without a plan.

**Cause.** That of C11.

**Fix.** The form refuses a name that is taken by a plan which it does not show, and says whose it is. The question before a
deletion names the vehicles or the tag too.

**Test.** `dispatch/browser/changes.test.js`: "reusing a plan's name does not take it from other trucks". It was seen to fail
before the fix.

**Cost.** None.
