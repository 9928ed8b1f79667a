# F102: `convoy send` collapses on a link of 8 Mbit/s

State: fixed

**Found by** an independent tester (a model), on connectors, with the script `connectors/send-collapses-on-slow-link.py`.

**How it showed.** A file that needs 20 s of the link had 0.5% saved after 60 s, and the command gave up.

**Cause.** Up to 256 batches shared the link, each with 10 s. All ran out of time together and began again. Only a 429 narrowed the window.

**Fix.** A sender has no more fixes under way than were answered in the last 3 s, or 10,000. So a request takes at most about 6 s on any link, and on a fast one the amount doubles with each round trip.
A time-out halves the floor, and batches are split to fit. A file's batch starts its 60 s only when it has room, and a request is repeated on another node only once it has taken twice the quickest recent answer.

The amount is worked out at each outcome, not by the clock. Otherwise a failover's silence would shrink it just when the backlog needs it.
Narrowing only at time-outs, as for a 429, was not built: it learns once in 10 s, and loses all that is under way each time.

**Test.** `a_link_of_any_speed_is_filled_and_not_flooded`, in `client/src/send/link.rs`, on a model of a shared link from 100 to 300,000 fixes a second.

**Cost.** A sender needs a few round trips to reach its full rate. We did not measure the full load again.
