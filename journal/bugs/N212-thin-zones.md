# N212: crossings of thin zones are missed

State: fixed

**Found by** an independent tester (a model).

**How it showed.** The tester saw 4 of 20 missed at 60 m, which did not repeat here. At 45 m, over 90% were.

**Cause.** A leg was tried every 20 m for a place that is 20 m inside the zone, and stepped over a narrower band.

**Fix.** Inside a zone it is tried every 5 m. A zone of 40 m or less has no such place.

**Test.** `crossing_a_forbidden_zone_is_an_entry_with_or_without_a_fix_inside`, in `triage/tests/guard`, now has 50 m. The same story was seen to fail at 45 m.

**Cost.** None that was measured.
