# N850: a standing crowd that moves off during an outage becomes convoys

State: open in part. Found by an independent tester (a model). [Its entry](../outages-on-winding-roads.md#a-queue-that-sets-off) has the cause that is fixed, and the story that cannot be told from a true convoy.

**Steps.** Run [the script](../../tests/known-bugs/open/N850-outages-on-winding-roads.py) with one of the seeds below as `SEEDS`. A queue of 70 to 180 stands, a fifth to seven tenths of its trackers stop, and it drives off as a whole.
What is left befell 8 of 199 such queues, all of which reach 11 m/s or more within 30 s.

| seeds | how it shows |
|---|---|
| 268, 465, 590, 2296, 2332, 2359, 2386, 2539, 2695 | A piece is let go before any cut, or in the first two slices of one. The silent are probably still reckoned to stand, so the others seem to have left them. |
| 199, 2707, 2738 | Its neighbours are heard, mostly within 60 m, and in another cluster. None is missing, so it "has left them". |

`CONVOY_SEEDS=1328..1329 cargo test -p convoy-reference --test outages a_queue` fails too, with trackers at 30 s. It was not traced.

**To try.** Tell a cut which members are reckoned, as for [N750](N750-slow-trackers-out-on-a-tight-bend.md).
