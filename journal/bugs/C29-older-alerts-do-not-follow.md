# C29: a vehicle's older alerts do not follow colleagues' actions

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** They still offered Acknowledge, which then failed.

**Cause.** The page read only a search's first answer again.

**Fix.** Older rows are renewed from the list, which has any alert for an hour after an action.

**Test.** `dispatch/browser/routes.test.js`: "a vehicle's older alerts follow a colleague's action". It was seen to fail before
the fix.

**Cost.** Four reads of the list for each change of the board, on a page that has older rows.

**Not chosen.** Repeating the whole search would read the stored feed after every slice.
