# F267: the Log page says "Nothing older is retained." if Older is clicked during a refresh

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F267-log-says-nothing-older.mjs`. It also failed a browser test now and then.

**Cause.** The answer for the latest page was filtered by the bound of the older one, which left nothing.

**Fix.** An answer is dropped if another page has been asked for meanwhile (`dispatch/web/pages/log.js`).

**Test.** "the log drops an answer that was asked for before Older was clicked", in `dispatch/browser/colleagues.test.js`.

**Cost.** None.
