# F29: a crowd that has parked for over an hour raises nothing when it drives off

State: fixed

**Found by** an independent tester (a model), on dispatch, with `dispatch/crowd-sets-off-unnoticed.py`.

**Cause.** The crowd's alert had lapsed. Triage assessed only open alerts, and looked for concerns only among groups that were no
alerts, so a lapsed one was in neither set. A convoy escaped this because setting off changes its kind, which is an event.

**Fix.** A group whose alert has lapsed is a suspect again (`standing::is_at_rest`, `Case::suspect`), and a concern raises it anew.
A small group is judged only once it has left the place of its alert, or a parked gathering would be raised every hour. Its place
becomes usual like any other in which a group has stood for an hour, which also keeps a successor from raising it.

**Test:** `a_lapsed_alert_is_raised_again_when_it_drives_off_and_only_then`, which fails on the old triage.

**Cost.** Lapsed crowds are looked up after every slice, like other crowds.
