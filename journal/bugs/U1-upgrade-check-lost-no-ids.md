# U1: the draft check of the upgrade said that open groups lost their IDs

State: fixed. It was a fault of the check.

**Found by** the last checks of 0.6.0. An independent tester (a model) found the cause.

**Cause.** The check picked a slice's lines of `alerts --groups` by the field `slice`, which they lack. It so compared no groups, and called that a failure.

**Fix.** It picks them by `slice_end`. CI runs it from 0.6.0 with 2,000 vehicles, as `AT_ONCE=1 scripts/check-upgrade`.

It also keeps a guard's alert open through the stop, and [has been run at 2 million vehicles](../loaded-upgrade.md).
