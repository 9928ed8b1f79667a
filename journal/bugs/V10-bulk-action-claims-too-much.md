# V10: a bulk action claims a colleague's

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** Acknowledging a row that a colleague had just acknowledged was counted as one's own.

**Cause.** The node stores such an action as a note, and the page counted all that was stored.

**Fix.** The page counts the actions that changed a state.

**Test.** `dispatch/browser/colleagues.test.js`: "a bulk action does not claim a colleague's".

**Cost.** Nothing measurable.
