# S5: a tenant learns where strangers are, and when their group began

State: open

**Found by** a model that reviewed release 0.6.0.

**How it showed.** Made-up trucks form groups with strangers, and raise `entry` in risk zones. A group's ID begins with the slice of its birth.

**Cause.** Groups are found across tenants, and an alias keeps that slice.

**Fix.** None is possible for places: a made-up truck and a real one send the same positions, and the real one must get its alert. None has been tried for the birth.
An incident is found by that slice, and other aliases would change the IDs that tenants hold from 0.6.0.

**Test.** `open_s5_*`, an expected failure.
