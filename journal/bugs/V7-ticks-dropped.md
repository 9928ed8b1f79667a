# V7: ticks are dropped when rows move to the next page

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** Five rows were ticked, newer alerts pushed three off the page, and the button acted on two.

**Cause.** The ticks lived in the rows that were shown.

**Fix.** A ticked row is kept while its section has other pages, and the bar says how many are not on this one. Changing the
section or a filter clears the ticks.

**Test.** `dispatch/browser/colleagues.test.js`: "ticks outlast their rows' move to the next page".

**Cost.** Nothing measurable.
