# G10: trackers at one placeholder make an unmarked group

State: fixed

**Found by** reading, as the rest of [N14](N13-N14-pairs-and-spoofed-groups.md).

**How it showed.** Five trackers that started at one default position, or drifted there at a possible speed, were a group like any other.

**Cause.** Only a jump made a group suspect.

**Fix.** From cluster version 4, so do the very same coordinates for over half of its members. Separate receivers hardly ever agree to the bit.

Trackers that add noise to their placeholder send what five vans in a yard would, so no rule can mark the one and not the other.

**Test.** `trackers_that_start_at_a_placeholder_or_drift_there_are_suspect`, in `detect/tests/accuracy.rs`.

**Cost.** A true gathering is marked too if its provider rounds most members to one point. It is still sent.
