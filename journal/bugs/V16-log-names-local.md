# V16: without tokens, the log names "local"

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** Imports, unmutes, deletions and priorities were logged as by `local`, though a name had been typed.

**Cause.** Only the bodies of actions and mutes had a field for the name.

**Fix.** The page sends `Convoy-Name` with every write and export. It is read where a handler learns its caller, and only if there
is no token.

**Test.** `dispatch/browser/colleagues.test.js`: "without tokens, the log has the name that was typed".

**Cost.** Nothing measurable.
