# N466: trucks that switch off in car parks hide other trucks' `dark` and `stop`

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 raised both.

**How it showed.** 1,600 watched trucks parked beside vans and switched off. Five minutes later two others broke their plan's limits by minutes, and neither was raised. Of 6,000 trucks with a gap of 70 s under a limit of 60 s, half were raised.

**Cause.** A slice took 1,000 stops and dark trackers in the order of their IDs, and counted doubts with sure breaches. A doubt with company came back in every slice until it got one of 16 inquiries. A sure breach that found no room was dropped, and was lost if it was over by its turn.

**Fix.** Sure breaches are always raised, like those of the other rules. The bound is for doubts alone, which cost reads, and they take turns when there are over 1,000. Those that came at about one time share an inquiry of up to 128 vehicles, and each is judged by its own part of the answer.

**Test.** The three in `crates/triage/tests/guard/crowds.rs`, which failed before.

**Cost.** A slice may raise a stop and a dark tracker for every guarded vehicle. Its 16 inquiries into company may read 2,048 vehicles over 140 s, where they read 528 over 70 s. Among over 1,000 doubts, one that is over before its turn is still not raised.
