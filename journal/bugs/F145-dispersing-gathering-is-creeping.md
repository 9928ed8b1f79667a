# F145: a gathering whose members drive off is recorded as creeping

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/dispersing-gathering-is-creeping.py`. It was a regression from judging standing groups again, and was never released.

**How it showed.** Five vans left a field in five directions at 50 km/h, and the alert's `concern` became `creeping` for good.

**Cause.** The rule for a group that had only waited at a light took its place from the latest fixes, and its speed from the slice's end, when it still stood.

**Fix.** By the latest fixes, most members must also be near each other, and each of those must be slow. The group's own speed would not do, since opposite directions cancel in it.

**Test.** `a_gathering_whose_members_drive_off_does_not_creep`, in `triage/tests.rs`.

**Cost.** A group that stops and goes is called creeping at its next stop, and not while it drives there.
