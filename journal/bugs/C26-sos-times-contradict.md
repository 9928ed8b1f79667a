# C26: an SOS's times contradict each other

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** A second after the press it was "1 min ago" and "Open for 45 s". Another was raised in the future.

**Cause.** Pages dated it by its slice's end and close, though an alarm waits for neither. Rows rounded every age up to a minute.

**Fix.** Pages date an alarm by its own time, kept within the slice in which it arrived, and show its text's time in the browser's
zone. A fresh row is "under 1 min ago". The API and the exports keep their slices' ends.

**Test.** `dispatch/browser/evidence.test.js`: "an SOS is dated when it came". It was seen to fail before the fix.
