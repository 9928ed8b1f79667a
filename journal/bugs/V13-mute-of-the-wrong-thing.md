# V13: a new mute can turn to the wrong thing

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** When the chosen zone was renamed, the form switched to the vehicles of the mute before.

**Cause.** A `select` whose option goes falls back to its first.

**Fix.** It falls back to an empty choice that says so, and cannot be submitted.

**Test.** `dispatch/browser/colleagues.test.js`: "a new mute does not turn to other vehicles when its zone is renamed".

**Cost.** Nothing measurable.
