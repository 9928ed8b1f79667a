# T2: a rename can lift a zone's mute for a moment

State: fixed

**Found by** an independent tester (a model), on dispatch, as a lead.

**How it showed.** Once in 5,793 renames. That run was not repeated.

**Cause.** A node read zones and mutes in separate calls. After a rename between them it had the old name and mutes of the new one.

**Fix.** It reads the rules' version again afterwards, and starts over if that has changed.

A related fault is part of F65: a zone that was renamed to the name of a deleted one inherited that one's former outlines, which cut off its own mutes. Those outlines now give up the name.

**Test.** `rules_that_change_while_they_are_read_are_read_again`, in `api/tests/http/zones.rs`, and `a_zone_that_takes_the_name_of_a_deleted_one_keeps_its_own_past`, in `dispatch/src/rules/zones.rs`.

**Cost.** One more read after each change of the rules.
