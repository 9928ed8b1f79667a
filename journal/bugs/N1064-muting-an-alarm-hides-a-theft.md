# N1064: muting one alarm also hid the truck's theft

State: fixed. Found by an independent tester (a model), who followed the manual.

**How it showed.** With the manual's mute for a faulty `jamming` alarm, that truck's `exit` went to Muted, and no webhook got it.

**Cause.** A mute's `alarms` widened a mute of the vehicle. No mute could cover one alarm alone.

**Fix.** A mute that names alarms hides only those. That holds for stored mutes too.

**Cost.** To hide both an alarm and a vehicle's other alerts takes two mutes.

**Test.** `a_mute_that_names_alarms_hides_only_those` in `dispatch/src/rules/mutes.rs`.
