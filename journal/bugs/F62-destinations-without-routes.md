# F62: with `--no-routes`, destinations had no bound

State: fixed

**Found by** an independent tester (a model), on detection, with the script `detect/destinations-unbounded.py`.

**How it showed.** 40,000 destinations were taken at a bound of 4,096, and kept for a day on three copies.

**Cause.** Destinations are counted by the looks, and without routes there are none. Past trips likewise built a model that nothing read, in memory that a node without routes is not asked to have.

**Fix** (`node/src/routes/inputs.rs`). Such a cluster refuses both with a 409 that names `--no-routes`.

**Test.** `a_cluster_without_routes_refuses_destinations_and_past_trips`, in `cli/tests/processes/routes.rs`.

**Cost.** A program that sent them to such a cluster got a 200, and now gets an error.

**Not taken.** Counting them. None is ever reached without routes, so the sender would have met a 429 for a day, with nothing to say why.
