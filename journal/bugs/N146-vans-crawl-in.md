# N146: vans that crawl in with a truck hide its stop

State: partly fixed. What is left is [a measured rate](../rates-on-one-page.md), whose test has replaced the expected failure.

**Found by** an independent tester (a model).

**How it showed.** A truck and three vans rolled their last 400 m at 10 km/h, and an hour there raised nothing. This is a rest of [W5](W5-vans-hide-a-stop.md).

**Cause.** Company was whoever had been under 15 km/h nearby just before the arrival.

**Fix.** One that crawled counts only if it was under half as fast as the truck then. So a queue that the truck drives up to is still company.

**Test.** `vans_that_crawl_in_with_a_truck_are_no_company`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail. `a_queue_that_crawled_there_before_the_truck_came_is_company` holds the other side.

**Cost.** A truck that crawls in step with 3 to 15 others and then stands with them at an unknown place is raised, also in an honest jam. The honest trips of W5 raise as many stops as before: 3, 2 and 5, and 4, 0 and 6.

**Tried and failed.** That rule alone raised 58 of 60 trucks at 13 km/h (8 before). The other two had halted at the rim of a stand, which noise then ended, so that they seemed to arrive after the vans. A truck that leaves a stand at under 3 km/h therefore keeps its time of arrival.

**Slow trackers.** Four of 400 were still missed: the truck's last leg before its arrival had begun at full speed, and the vans' legs later. A van that came half as far as the truck in the same time is now no company either.
`a_slow_trackers_last_fast_leg_does_not_outpace_the_vans_that_came_with_it` has those four seeds, which were seen to fail.

**Walking pace.** At 1.4 and 2.4 km/h, 7 and 18 of 100 stops were missed. Noise made the truck seem to leave a stand at over 3 km/h, and so to arrive anew after the vans. Its mean speed since the stand began now counts too.
`vans_that_creep_in_with_a_truck_at_walking_pace_*` was the expected failure, and misses none of 60 at either speed.

**Left.** At 1 km/h, 3 of 60 are still missed, against 13 of 100 before. The cause was not found: `open_N146_*`.
