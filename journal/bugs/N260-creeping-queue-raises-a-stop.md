# N260: a truck in a queue that creeps on raised a false `stop`

State: fixed

**Found by** a control for the fix of [N146](N146-vans-crawl-in.md).

**How it showed.** A truck drove up to three vehicles, and crept 400 m with them at 1 to 2.4 km/h. About four in five were raised.

**Cause.** Its company was sought at the time of its arrival, but around the place where it stood in the end.

**Fix.** The guard remembers where it arrived, and those that were there count too.

**Test.** `a_queue_that_a_truck_drives_up_to_is_company_however_far_it_creeps`, in `triage/tests/guard/rough_tracks.rs`. Its story was seen to fail.

**Cost.** One more place in a creeping truck's row.
