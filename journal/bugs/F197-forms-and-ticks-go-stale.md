# F197: the console says "Saved" for a value that it has not saved, and Search drops ticks

State: fixed

**Found by** an independent tester (a model), on dispatch, in a browser (the tester's script `dispatch2/console-forms.py`).

**How it showed.**

- A webhook's least priority was 5. An admin typed 7, a colleague set 90, and the save was refused. The admin typed 5, was told
  "Saved", and the webhook stayed at 90.
- A vehicle's page kept "Watched" ticked after a colleague had cleared it. Saving said "Tags saved", and left it unwatched.
- In Search, an action on one row cleared the ticks beyond the first 50 rows.

**Cause.** The forms shared the test for a clash, but each kept its own account of what had been shown. The webhook's form had two
such accounts, of which a clash renewed one. Only the priorities and the base map followed the cluster. Search reads its pages again
after an action, and told the list that the first was the only one, so the fix of V7 did not apply.

**Fix.** `web/edit.js` keeps that account for all four forms. A form only says how each field is read and written. Search tells the
list whether more pages follow, and clears the ticks when the question changes, so that no action reaches a row of an earlier search.

Two more faults of the kind turned up, and went with it:

- A field that was edited, changed by a colleague, and typed back to its old value counted as untouched, so a save skipped it. It
  now stays edited, and clashes.
- Following the cluster rewrote every field, which took a space off the end of what was being typed. Only a field with news is written now.

The zone editor saves an outline as a whole and refuses a stale one, and the forms for mutes and notes edit nothing that is saved. They
are unchanged.

**Tests.** `dispatch/browser/colleagues.test.js`: "a webhook's form follows a colleague…", "a field that is typed back…",
"a colleague's save takes no space…", "a vehicle's tags follow…" and "ticks in Search outlast…".

**Cost.** An open webhook's form reads the webhooks once more when the rules change. A vehicle's tags follow with the next slice. The node
does not guard tags by a version, so of two saves of one tag within one round trip the later wins without a warning, as before.
