# N911: a new secure zone takes over a truck that has not been seen standing since it moved

State: open. Found by an independent tester (a model). It is what remains of [N852](N852-stale-place-misjudges-a-new-secure-zone.md).

**Steps.** A truck with a secure yard is shunted 300 m, from its west to its east. Over a minute later its plan is changed to name only the west. It then raises `exit`, though that plan never secured it.

| in the east it | invented exits |
|---|---|
| falls silent within 8 s of arriving | 87 of 146 |
| keeps driving at 5 m/s, with a fix every 1 to 30 s | 35 of 156, all at 10 or 30 s |

**Cause.** The place that decides the handover moves only once the last fixes show the truck standing.

**To try.** Move it also when all the last fixes lie well inside the zone, away from any gate.
