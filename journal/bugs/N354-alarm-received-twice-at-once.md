# N354: an alarm that is received twice at once is exported twice

State: fixed

**Found by** an independent tester (a model), in the fix of [F293](F293-sender-behind-a-balancer.md). No release has it.

**How it showed.** A node behind nginx was paused for 2 s, ten times. Of 150 SOS rows with an unset clock, 2 to 7 were in `export --late` more than once, with one `received` time.

**Cause.** The balancer gave a POST and its repeat to the paused node, which read both on waking. A late file keeps every arrival of an alarm, and the export strikes a row only for an earlier one:
by `received`, and then by block. Of two copies that agree in both, neither was the earlier.

**Fix** (`history/src/late.rs`). The sieve takes such copies once. The sender is unchanged, since any sender may repeat a request.

**Test.** `of_an_alarms_copies_that_were_received_together_one_passes_the_sieve`, in the same file. It was seen to fail without the fix.

**Cost.** None.

**Limits.** Each copy of an alarm with an unset clock is still raised, as [N161](N161-stuck-clock-hides-a-second-sos.md) demands. So the sender's repeats can page twice: 10 of the 150 in one run.
