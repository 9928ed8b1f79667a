# F31: beside a slower street, every normal motorway trip was `fast`

State: fixed

**Found by** an independent tester (a model), writing a customer's stories, with the script `customer/motorway-beside-street.py`.

**How it showed.** With a street 60 m beside a motorway, all trips on the less used of the two were flagged, however old the model.

**Cause.** A cell of 250 m kept one mean for each direction. And the time was taken from whichever of four cells the vehicle's guide was found in, so a street 260 m away could time it too.

**Fix.** The time comes from the road that runs through the vehicle's own patch, with its nearest heading (`Model::usual_for`). When a trip is 1.3 times off a road's mean, the road also gets a
*pair* of heaps, each with its own times, its place across the cell and its hours (`model/pair.rs`). A pair is used only if the place or the hour tells its heaps apart. A vehicle that is plainly on one street is
timed by that, and any other by the heap nearer its own pace. Red lights make two heaps too, but at one place and all hours, so they keep the one mean with its spread.

**Test.** `a_motorway_and_the_street_beside_it_each_have_their_own_pace`, in `routes/tests/routes/learning.rs`, at five distances and shares. It also requires the alerts for a motorway's pace on the street, and the reverse.

**Cost.** 32 bytes for each road with a pair: the model of Chicago's shuttles grew by half. A position that is reckoned off every street is no longer timed. So of the fast trips planted in Chicago,
56% are found where 60% were, and at a fix every 30 s, 34% where 46% were.

**What failed.** Falling back to any road nearby when the vehicle's patch has none. On the tuning trips it won back 7 of 9 lost fast trips, but false alerts in a young fleet rose from 8 to 13. Falling back
within the vehicle's own cell won back 5, for 2 more false ones at 30 s. Both time a vehicle by a street that it is not on, which is this bug.

**What remains.** Streets under 25 m apart, a third street in one cell, and the first four trips on the second.
