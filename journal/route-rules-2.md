# Changing the route rules in a running cluster

**Problem.** A dozen faults in the route rules had to be fixed, while nodes of 0.4.0 and new ones agree on every slice, and `verify` checks a cluster's whole life.

## The design

`Rules` names the rules of a cluster version. A source is told a slice's rules by the layout. It writes them into its lesson, and the model learns each lesson by the rules in it. So the control log
decides by its entries alone, and the model is saved in the old format until it has learned a lesson by the new rules. `verify`, `reference` and `scan` take a `Rulebook` from the charter.

The other way was to keep the rules in the model, and switch them when a slice is settled. But idle slices are skipped without a lesson, and nodes without the control log follow by lessons alone. Both would have needed the switch too.

A vehicle's state has no lane to spare, so the new notes use free bits, which the first rules never set. `the_first_rules_give_the_events_and_the_bytes_of_release_0_4_0` pins the old rules by a digest.
We also upgraded five loaded nodes of 0.4.0 one by one with SIGKILL, and then killed three more. `verify` matched all 257 route and pace events, of which 59 came before the change.

## What the new rules changed

The fixes are in `bugs/`: F18, F19, F30, F31, F32, F46, F90 and K13. They were tuned on seeds 1 to 4, half of Warsaw's lines, and Chicago's trips from 50% to 70%. These figures are from the other parts,
and [the manual](../docs/routes.md#accuracy) has the rest. They are for all the fixes together.

| better | 0.4.0 | now |
|---|---|---|
| plain generator: found | 96.2% | 96.9% |
| with traffic lights: precision | 92.7% | 93.7% |
| the first four hours: precision, in time | 91.4%, 79.6% | 94.0%, 84.3% |
| the second hour of 40,000 vehicles: found, precision | 78.1%, 50.0% | 83.1%, 52.2% |
| Warsaw: real trips flagged | 1.8% | 1.3% |

| worse | 0.4.0 | now | likely cause |
|---|---|---|---|
| Chicago: fast trips found, as recorded and at 30 s | 60%, 46% | 56%, 34% | F31: a position off every street is not timed |
| Warsaw: detours found, across the blocks and along other lines | 78%, 17% | 76%, 14% | F18 and F90: buses are in the class without habits, and their company is mostly pieces |
| generator: normal trips flagged, plain, declared, and with 25 m of noise | 0.08%, 0.12%, 0.06% | 0.09%, 0.16%, 0.11% | F18 and F32: a lower threshold for depots, and the third trip on a reported road |
| Andorra: normal trips flagged | 0.03% | 0.05% | not traced |
| rush hour: trips in it that are flagged | 0.2% | 0.3% | F30: three slow trucks no longer excuse each other |

They also cost CPU and memory. With 400,000 vehicles at 60 and 90 minutes, run side by side, looking took 603 and 453 ms a slice where it took 432 and 311, and the model
has 75 and 96 MB where it had 61 and 79. Most of the time is in weighing companies, and the memory is F31's pairs. Meeting two sorted lists by galloping through both was slower still, at 684 ms. Nothing was run at 2M.
