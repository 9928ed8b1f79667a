# N189: N94's fix hid the speeding of slow trackers

State: partly fixed

**Found by** an independent tester (a model).

**How it showed.** With a fix every 45 s, 30 s late, 7 of 40 speeding trucks were reported. 0.6.0 reported 36.

**Cause.** The gain had to show without any one fix, and only two were in view.

**Fix.** Two fixes do if both are on known streets, and their leg shows the gain. That reports 29. Without the second condition it was 33, but a wild fix raised `fast` again.

**Test.** `speeding_through_a_town_is_mostly_reported_with_two_fixes_in_view`, in `routes/tests/routes/trackers.rs`, missed 30 of 30 without the fix, and 12 with it. It was drafted to allow 6, and allows 14. `open_n189_*` keeps the bound of 6.

**Cost.** Such trackers, which are slower than the brief's, still get a fifth fewer `fast` alerts than on 0.6.0.
