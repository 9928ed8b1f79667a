# F90: trucks in a column on a new road were reported for detours

State: fixed

**Found by** an independent tester (a model), following leads, with the script `answers/column-on-new-road-false-detours.py`.

**How it showed.** Forty trucks drove 30 km in a straight line, and up to 29 had "left the route of 2 trips".

**Cause.** Trips from a new origin are learned in pieces while they are under way, and a piece's road stops where it was cut. A rule already excused trips that end just past the fork. But it took the
largest count of any one cell, where the pieces of one flow end in many, and it looked only 750 m along a straight line.

**Fix** (`Company::excuse_fades`). Trips that faded anywhere on the vehicle's own path from the fork are summed over the cells, and do not count. If none is left, the vehicle has no company, and its distance on unknown streets starts again.

**Test.** `trucks_in_a_column_on_a_new_road_do_not_leave_each_others_route`, in `routes/tests/routes/learning.rs`.

**What failed.** Summing along a straight line of 1,250 m. Our test has a corner, which the script has not. One truck became a suspect there, and pieces that were learned after that ended round the corner, off the line.

**Cost.** A suspect's look reads the cells along its path.
