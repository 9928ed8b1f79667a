# N720: a full route model raises more false alerts

State: fixed. Release 0.6.1 has it.

**Steps.** Give a fleet less `route_memory_mib` than its roads need. On scaled-down `continent` traffic, with a model that was full from the second hour on, 44% of the alerts of hours 1.5 to 3 were true.
A fleet four times as large, with a model that filled later, had 60%. One that overfilled it four times raised ten times as many alerts as with enough memory. Each is one run.

**Cause.** A full model forgets what the fewest trips did, everywhere. So a usual road that few take is forgotten before it becomes a habit, and is flagged again each time.

**Fix.** It [gives up whole districts](../routes-for-the-whole-fleet.md#forgetting-by-area), and judges nobody in them. The tests are in `crates/routes/tests/routes/full.rs`.
