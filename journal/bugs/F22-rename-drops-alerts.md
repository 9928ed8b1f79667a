# F22: renaming a zone drops a slice's alerts for the webhooks that filter by it

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/rename-zone-drops-alerts.py`.

**How it showed.** A rename in the second before a close lost all that slice's convoys in the zone.

**Cause.** An endpoint's task read the rules for each page, but learnt of its own new filter only from a poll once a second. The old name matched no zone.

**Fix.** The task reads its endpoint's version after each page's rules, and stops if that has changed. A rename changes both in one write, so the two are either both old or seen to differ.

**Test.** `a_change_holds_from_the_next_slice_however_soon_that_comes`, in `api/tests/http/catching_up.rs`.

**Cost.** One more read for each endpoint and page. That slice waits up to a second for the new task.
