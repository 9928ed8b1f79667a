# N74: the tag `watched` cancels a plan's `dark`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A watched truck with `dark_s_max`, jammed while driving, raised only a silence.

**Cause.** A silence stood in for `dark`, with or without a limit.

**Fix.** It does so only without one.

**Test.** `a_silence_stands_in_for_dark_only_without_a_limit`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules.

**Cost.** Such a truck has both alerts.
