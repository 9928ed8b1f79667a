# F81: `send --now` raises a group that the file does not have

State: fixed

**Found by** an independent tester (a model), on clients, with the script `clients/send-now-joins-days.py`.

**How it showed.** Five trucks stood together for two minutes on each of two days. `scan` found nothing, and the cluster one group.

**Cause.** A long silence was cut to less than a slice, so legs bridged it and the two stays added up.

**Fix.** It is cut to a length that nothing in the definition of a group reaches across: the longest of a leg's gap, the look back, and reckoning plus lingering, with
room for fixes that are late or ahead. It follows from the cluster's settings.

**Test.** `a_shortened_silence_still_parts_what_is_on_either_side`, in `cli/tests/processes/traffic.rs`.

**Cost.** Each such silence, and so each stray date, now takes a few minutes of the cluster's clock. `--start` passes over old ones.
Trips are not covered: one that was under way before the silence may go on after it.
