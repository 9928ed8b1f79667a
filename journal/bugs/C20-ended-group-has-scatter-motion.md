# C20: an ended group has its scattering members' speed and heading

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** Six trucks at 54 km/h east ended as "69 km/h north-east", also in `alert.closed`.

**Cause.** A group lingers for a few slices after its members part. Triage kept its length through that, but not its speed and
heading.

**Fix.** The motion is kept while members' velocities differ by over 3 m/s and would have them apart a slice later.

**Test.** `a_convoy_that_scatters_ends_with_its_own_speed_and_heading`, in `triage/tests/corpus/partings.rs`, with trackers at 1 to 30 s.
Without the fix all 48 convoys were wrong, and with it none.

**Cost.** A column in a bend keeps its former heading until it is through. Groups that are too large for all members' fixes to be
read are as before.

**Not chosen.** Keeping it whenever the members are apart would freeze the motion of a group that strangers hold together.
