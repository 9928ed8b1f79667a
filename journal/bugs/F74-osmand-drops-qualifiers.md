# F74: `/v1/osmand` passes over hemispheres and marks of a bad position

State: fixed

**Found by** an independent tester (a model), on clients: the script `clients/osmand-drops-qualifiers.py`.

**How it showed.** `lat_dir=S&lon_dir=W` was saved as north and east. `approximate`, `horizontal_accuracy`, and `valid` or
`accuracy` anywhere but in one expected place were passed over. A `time` beside `location` became "now".

**Cause.** The tracker reader had its own short list of names for each place in a request. It borrowed the files' names only for
the time and the position, and threw away whatever stood beside `location`.

**Fix.** A request is now read as levels: the query, the body and each location. Every level's other keys go through the files'
table of names. Qualifiers are collected from all levels, and any one of them can refuse the position, so an inner `valid: true`
does not hide an outer `false`. The innermost time counts. Two levels with different positions are refused: before, a query's
position silently replaced a form's. A zone given as `time_zone=+02:00`, whose plus arrives as a space, is now read.

**Test.** `formats/tests/formats/trackers.rs`: `a_mark_counts_under_any_name_and_at_any_level`, `hemispheres_give_the_signs`,
`a_location_has_its_own_time_or_the_one_beside_it` and `a_second_position_is_never_dropped_unseen`.

**Cost.** Positions that were saved wrongly are now refused. Each unknown parameter is looked up in the table of names.

**What was ruled out.** `/v1/traccar` does not take aliases from `attributes`: Traccar has already signed the degrees, and puts
there whatever a device sent.

**Since then.** An independent tester (a model) saw that `?accuracy=5` hid a `horizontal_accuracy` of 2000 in `coords`. An outer name no
longer hides an inner level's best mark, unless that is `acc`; `an_outer_accuracy_does_not_hide_the_positions_own` tests it.
