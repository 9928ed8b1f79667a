# C25: "Who was near" searches only half an hour

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** The manual has it search four hours. After Later, old contacts stood under "in the time that the replay shows".

**Cause.** The form had no times, and the results did not say theirs.

**Fix.** It takes two times, and the results name their radius, centre and times.

**Test.** `dispatch/browser/evidence.test.js`: "who was near covers the hours that are asked for, and says which". It was seen to
fail before the fix.
