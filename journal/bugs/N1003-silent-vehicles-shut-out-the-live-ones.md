# N1003: silent vehicles shut out the live ones

State: fixed. Found by an independent tester (a model).

**How it showed.** Millions of IDs that were each used once took a node of 1 GiB to its `memory`. A fleet of a tenth of the stated room then had 0 to 2% of its positions saved, and would have for four days.

**Cause.** The table of sleepers could have all the room that the fleet did not use. Admission goes by resident bytes, so the fleet could not come in to take it back.

**Fix.** It borrows only a quarter of that room. [The decision](../room-for-sleepers.md) has the options and the cost.

**Tests.** `sleepers_keep_their_own_part_*` and `late_fixes_of_ever_new_vehicles_push_out_no_sleeper`. In the tester's script all of the fleet's positions are now saved, with the node at 754 MiB.
