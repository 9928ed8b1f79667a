# F240: `admin set` is scheduled by clocks that the cluster does not follow

State: fixed

**Found by** an independent tester (a model), who was checking the fix of [F202](F202-wrong-clock-spoils-mutes.md), with the script `record3/set-under-doubted-clocks.py`.

**How it showed.** All nodes started 30 days fast. `admin set` succeeded, but held only from 30 days later, and the next `set` dropped it. The list of mutes was empty although one was in force, and an erasure was logged under the wrong date.

**Cause.** F202's, in three places that its fix did not reach, since they are no writes of dispatch.

**Fix.** `set` and `erase` wait for the cluster's time too, and the list of mutes goes by the last close if there is none. Other orders must not, since `trust-clock` and `trust-disk` are how a cluster gets its time.

**Test.** `a_node_that_has_only_its_own_clock_stores_no_time`, in `api/tests/http/dispatch.rs`.

**Cost.** Those two orders get 503 while the cluster has no time.
