# N146: vans that crawl in with a truck hide its stop

State: partly fixed

**Found by** an independent tester (a model).

**How it showed.** A truck and three vans rolled their last 400 m at 10 km/h, and an hour there raised nothing. This is a rest of [W5](W5-vans-hide-a-stop.md).

**Cause.** Company was whoever had been under 15 km/h nearby just before the arrival.

**Fix.** One that crawled counts only if it was under half as fast as the truck then. So a queue that the truck drives up to is still company.

**Test.** `vans_that_crawl_in_with_a_truck_are_no_company`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail. `a_queue_that_crawled_there_before_the_truck_came_is_company` holds the other side.

**Cost.** A truck that crawls in step with 3 to 15 others and then stands with them at an unknown place is raised, also in an honest jam. The honest trips of W5 raise as many stops as before: 3, 2 and 5, and 4, 0 and 6.

**Tried and failed.** That rule alone raised 58 of 60 trucks at 13 km/h (8 before). The other two had halted at the rim of a stand, which noise then ended, so that they seemed to arrive after the vans. A truck that leaves a stand at under 3 km/h therefore keeps its time of arrival.

**Left.** All 60 are raised, but with `GUARD_SEEDS=400` it is 396. The four were not looked into. By reading, vans that come at under about 2.5 km/h pass for standing.
