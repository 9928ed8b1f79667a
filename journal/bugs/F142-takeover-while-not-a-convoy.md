# F142: strangers who take over a resolved convoy reach nobody, if it stands or they make it a crowd

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/takeover-while-not-a-convoy.py`.

**How it showed.** A resolved convoy stopped in a field, eight vans joined it, and the trucks left. It stayed in Resolved, and no message named a van. The same held when 50 others made it a moving crowd.

**Cause.** The fix of F16 looked for a takeover only while the group was of the kind `convoy`. Triage, which judges the other kinds, left out every group whose alert was current.

**Fix.** From cluster version 2, triage also judges a standing group or a crowd whose alert has been taken over, like one that is no alert. If it is a concern, it is raised anew. An endpoint saves the slice in which it was told, and so knows a later raising from the one that it has had. Raising at the change itself, as for a convoy, was considered and dropped: every convoy that parks in a depot would be New again.

**Tests.** `strangers_who_take_over_a_convoy_that_stands_or_make_it_a_crowd_are_raised_but_not_in_a_depot` in `triage/tests.rs`, and `a_convoy_that_strangers_make_a_moving_crowd_is_sent_again_once` in `api/tests/http/catching_up.rs`.

**Cost.** A gathering that gains `group_size` members is New again. A takeover is judged only while its group exists, so one that also ends during a failover leaves the alert as it was.
