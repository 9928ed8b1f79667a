# Leads after the first fixes to 0.6.0

State: open. None has been reproduced, unless it says so.

- Seen once, behind TCP relays that may be at fault: after a cut that moved, the fixed build saved 0 of 200 positions, and 0.6.0 saved 128. Both stalled if a survivor restarted within 4 s of a death. Seven later runs with moving cuts did not show the first.
- An erased alarm without a position, which a fast clock dated after the order, is kept if it is sent again. No fix is possible: only the erased row could tell it from a jammed tracker's new SOS. It brings back no place.
- `read/tracks.rs` has no bound on the fixes of one read. Other routes have not been audited for memory.
- Seen: a column that fills a ring road raises nothing.
- Seen once each: `alerts --after` with Unix seconds prints nothing; a Parquet decimal ID gets an exponent; publishing stalled for 7.8 s as a cut healed.
- On a machine at a load of over 200, 13 fault scenarios did not recover within 90 s. No other promise but those of time was reported broken, but those 13 ended before their records were compared. The same binary passed all 13 on cores of its own. That fits [K45](late-peers-are-taken-for-dead.md).
- N131 has no test in the project, since its script needs release 0.5.0.
- Seen once, on seven starved nodes with the coordinator cut one way: the cluster raised `dark` in a slice with no fixes, and the reference did not. Nine targeted runs passed. The logged intake may not be the one that was used.
- Seen once each: a cut-off coordinator logged `coordinating` in its stale term; ingest stopped after all three nodes restarted with one link cut; a recreated Kafka topic lost its first 100 records, on a mock without topic IDs.
- Acknowledged alerts that outlive the retention return to attention. A lost partition's unhandled alerts leave the board.
- A replay omits an SOS with no earlier fix in view. With `retain 10min`, `verify` skipped routes in 7 of 14 runs.
- After K45's fix, at a load of about 140, `twelve-nodes` did not recover in 90 s, and `routes` stalled ingest for 3.7 s at a power loss. On three cores, builds from before and after that fix passed `twelve-nodes` alike. The slack, which lengthens a failover on a late cluster, may explain the stall.
- Seen with N432's script: if a file of alerts is deleted from every log's folder just after history has taken it over, the nodes log it as lost, though history has it and serves it. By reading, status lists it until the next checkpoint.
- By reading, in the last fixes: a zone that is redrawn in an outage judges every slice that was held up (N404). A Kafka alarm that was dated anew may count twice if it is sent again with its zone.
- Seen by a tester, without a script: with a store that hangs, `status --wait` succeeds while issued tokens get 503. A lone CSV row can lose its SOS if its commas match the count of `columns` (N393).
- Seen in the last check of the promises: in a flood of millions of alarms, a watched truck's SOS took up to 9 s, and 17 s on crowded cores. Beside a clock that was an hour ahead, three rows that were sent 8 ms after the close were saved.
- Seen once each by later testers: a 7.6 s stall of ingest as a cut healed, on crowded cores. Under faults and a fast clock, fixes outlasted their retention by up to 23 minutes. A bridge read nothing from tansu, with compressed batches and null headers. OsmAnd's `extras.alarm` at the root was ignored, and a Traccar alarm event without a position got `invalid`, not `alarm_lost`.
- Seen around restores: expired files are listed as lost for about 20 s. An original that returns after its heir's erasure lists its history as lost. With a dead store, `take-over --without-lease` and then `trust-clock` deleted history by the backup's period, and neither warned.
- By reading: `erase` succeeds while the store is down, so losing the site then undoes it. An erasure that only a disk without that shard has does not reach the store. Going back to 0.6.0 revives revoked tokens. `convoy alerts` omits `groups_restarted`.
- At a load of about 400 on 32 cores, `routes` failed in the runner: a node that had met a full disk printed its last line at once, but took over 1 s to exit, so the runner did not start it again. Six other scenarios broke only promises of time in that run.
- By reading: `store_holders_orders` omits `Owner`, so an owner's erasure may reach the store without binding a restore. Seen: a missing lease is still called a returned original once there is an object to delete (N475).
