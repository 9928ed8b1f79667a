# N111: `warnings=true` does nothing beside `type`

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** `alerts --type group.started --warnings` gave no warning, while a webhook with the same filter got it.

**Cause.** The feed's selection was made from `type` alone.

**Fix.** `warnings=true` adds `group.forming` to the types.

**Test.** `tests/known-bugs/client/fixed/N111-type-filter-drops-warnings.py`, which failed before the fix.
