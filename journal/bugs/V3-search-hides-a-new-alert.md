# V3: Search hides a New alert behind an older one of the same ID

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** A search counted two alerts and showed one row, with the state of the earlier raising.

**Cause.** Each raising was a result, in the hour in which it closed, and the page kept the last row of each ID.

**Fix.** An incident is found only in the hour in which its latest alert closed. If one is raised again between two pages of a
search, the page keeps the first row.

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP: `a_search_finds_a_convoy_once_as_it_was_last_raised`.

**Cost.** A search by time no longer finds an incident by an earlier raising.
