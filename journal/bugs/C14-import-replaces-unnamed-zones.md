# C14: a zone import replaces zones that its question did not name

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** While "Replace?" was open for `Twin`, a colleague drew `Gate`, and OK overwrote it. With `Köln; Tor 3` and
`Twin`, the question named only "Köln".

**Cause.** The page took the names from the error's text, which has five at most, and cut that at the first `;`. It then sent a
bare `replace=true`.

**Fix.** The 412 has all the names in `taken`. The replacement is bound to the version of the rules from before that answer. If
they have changed, the page finds the names again, and asks again if there is a new one.

**Test.** `dispatch/browser/changes.test.js`: "an import replaces only the zones that its question has named". It was seen to fail
before the fix.

**Cost.** The file is sent twice more whenever the rules change during the question. A browser may shorten a very long question,
so it begins with the count.
