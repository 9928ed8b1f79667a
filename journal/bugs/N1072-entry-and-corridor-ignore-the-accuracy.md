# N1072: `entry` and `corridor` ignored a fix's stated accuracy

State: fixed for `corridor`, and open for `entry`. It was what remained of [N550](../stated-accuracy.md).

**How it showed.** A parked truck whose fixes drifted 180 m, and stated 150 m, left a corridor of 200 m. One beside a forbidden zone enters it so.

**Fix.** A `corridor` is judged again with the archive's fixes, as an `exit` is. A fix is outside only if its circle reaches neither a corridor nor a zone in which the truck may stand.

**Cost.** A slice with such a breach reads the archive once, together with its exits. A detour with poor fixes is raised up to 200 m later.

**Why `entry` stays.** A thief soon gets further from a route than any accuracy. A truck that is taken into a shed stays there, and its fixes get poor just then.
The same rule would never raise it in a zone that is narrower than their circle. The two stories give one input, so the alert is raised. Nothing was built for it.

**Tests.** `a_drift_leaves_the_corridor_only_if_*`, which failed first, and `open_n1072_*`, in `triage/tests/guard/accuracy.rs`.
