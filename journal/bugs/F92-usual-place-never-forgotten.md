# F92: in a small fleet a usual place is never forgotten

State: fixed

**Found by** an independent tester (a model), on wrong answers. In `answers/usual-place-never-forgotten.py` a gathering was missed
in a field that nobody had used for 60 days.

**Cause.** Old squares were dropped only when their part of the model was saved, and a part was saved only when it had changed.
In a small fleet most never do. A new visit also revived the old points.

**Fix.** A square's age counts when it is read, and a visit to an expired one starts from nothing. A visit now renews the eight
squares around it too, since their points count for the place: otherwise real expiry would have forgotten a depot that is in daily
use, but whose points lie next door. A part that is full is marked for saving, which frees its expired squares.

**Test:** `a_place_is_forgotten_after_thirty_days_without_a_group_in_it_or_next_to_it` in `places.rs`, which fails on the old code.

**Cost.** A cluster that was stopped for over 30 days knows no depots, and is not in its first day either, so each small depot is raised once more.
