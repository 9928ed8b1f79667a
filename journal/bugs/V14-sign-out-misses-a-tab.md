# V14: Sign out misses a tab that is on another site

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** After Back, that tab was still signed in. And the drafts typed under a revoked token were shown to the next
admin.

**Cause.** A sign-out was only broadcast, which a tab that has navigated away does not hear, and the token stayed in its session
storage. A refused token cleared only itself.

**Fix.** A sign-out also leaves a mark in local storage. A tab compares it with the last that it saw whenever it loads or is shown
again, and clears its storage if they differ. A refused token clears the drafts.

**Test.** `dispatch/browser/access.test.js`: "a tab that was on another site during the sign-out is signed out when it comes back"
and "the drafts of a token that is refused are not shown to the next admin".

**Cost.** A dispatcher whose token is replaced loses a half-written note. Tabs at another node's address have storage of their
own, and are not signed out.
