# F550: a dead URL's error hides why the living nodes failed

State: fixed

**Found by** a developer (a model).

**How it showed.** Every living node broke off an export, and one URL was dead. If that was tried last, the command said only "Connection refused".

**Cause.** The latest failure was reported, unless an earlier one had a `Retry-After`.

**Fix.** `more_telling`, in `client/src/choice.rs`. A connection that could not be made replaces no other kind of failure. That holds for every request that fails over.

**Test.** `a_dead_url_does_not_hide_why_the_living_could_not_export`, in `client/tests/choosing.rs`.
