# N189: N94's fix hid the speeding of slow trackers

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With a fix every 45 s, 30 s late, 7 of 40 speeding trucks were reported. 0.6.0 reported 36.

**Cause.** The gain had to show without any one fix, and only two were in view. Also, about two moves in three were not timed at all, since a position that is reckoned past a corner is on no street. So runs were too short to outlast two legs.

**Fix.** Two fixes do if both are on known streets, and their leg shows the gain. That alone reported 29. A move that ends on no timed street is now timed as a share of its leg. The run must outlast that leg, or one wild fix on the road behind would do.

Of 100 speeders on random ways through towns, 0.6.0's rules report 64 at 45 s and 44 at 60 s. The first step gave 56 and 36, and both give 85 and 65. False alerts on 600 honest trips fell from 0.6.0's 14 and 9 to 2 and 0.
Timing every move by its leg had no false alerts, but found only 69 and 49, since a leg is shorter than its road.

**Test.** `four_in_five_speeders_in_a_town_are_reported_with_two_fixes_in_view`, in `routes/tests/routes/trackers.rs`, was an expected failure.

**Cost.** A vehicle with company has its fixes read at each look that finds no usual time.
