# N196: a leap to a third place passes for a return

State: partly fixed

**Found by** an independent tester (a model), on the real program.

**How it showed.** A truck leapt 30 km north, and five minutes later 45 km south. That raised nothing, and ended the first alert.

**Cause.** A jump was a return if its end could be reached at 250 km/h from before the first.

**Fix.** It must be within reach at 130 km/h, as the crow flies.

**Test.** `a_leap_to_where_no_truck_could_have_driven_meanwhile_is_no_return`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** A vehicle that has truly been faster raises a second `leap` when it returns.

**Still open.** A false place within that reach gives the very fixes of a truck that was driven there while spoofed, so no fix is possible. `open_N196_*` shows it.
