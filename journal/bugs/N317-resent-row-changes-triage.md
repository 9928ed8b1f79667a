# N317: a resent row made `verify --triage` fail

State: fixed

**Found by** an independent tester (a model), with a script on the real program.

**How it showed.** A repeat placed a late SOS, or raised one from before its truck's guard. The reference did neither.

**Cause.** Triage reads the stored repeats, and the export struck them.

**Fix.** `verify` reads them too, since [N192](N192-stuck-clock-hides-second-accident.md).

**Test.** `a_second_press_on_a_trackers_last_fix_*`, in `cli/tests/processes/alarms.rs`. Both forms of the script pass.

**Cost.** An SOS from before the guard began is still raised, once, if it is sent again. Nobody had been told of it.
