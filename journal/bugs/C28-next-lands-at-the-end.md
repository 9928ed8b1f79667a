# C28: on a phone, Next lands at row 97

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** Next showed the end of the second page.

**Cause.** Only the list was scrolled back, and on a phone it is the page that scrolls.

**Fix.** The first row is scrolled into view.

**Test.** `dispatch/browser/desk.test.js`: "on a phone, Next shows the first row of the next page". It was seen to fail before the
fix.
