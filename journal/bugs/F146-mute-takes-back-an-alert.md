# F146: a mute takes an unhandled alert out of New when the stranger who raised it leaves

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/mute-takes-back-a-strangers-alert.py`.

**How it showed.** A stranger tailed five trucks of a muted owner, and turned off. The alert moved to Muted unseen, and ended there.

**Cause.** A mute of vehicles or of a tag looked only at the present members.

**Fix.** An incident keeps the members whose leaving would have put it under a mute, until it is raised anew. A mute must cover them too. Counting every former member was considered and dropped: a dispatcher who mutes a group's present members would then not mute it.

**Test.** `a_mute_does_not_take_back_an_alert_when_its_stranger_leaves_unless_it_is_newer`, in `api/tests/http/catching_up.rs`.

**Cost.** A muted convoy that a passer-by joins for a while stays in New until somebody handles it. A board that is rebuilt picks those members by today's tags, but a closed alert goes by triage's last word.
