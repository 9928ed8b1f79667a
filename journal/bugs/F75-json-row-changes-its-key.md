# F75: a JSON row without its vehicle is saved under another key

State: partly fixed

**Found by** an independent tester (a model), on clients: the script `clients/json-row-changes-its-id-key.py`.

**How it showed.** One of four trucks left `vehicle_id` out of every other row. Those rows were saved under their `trip_id`, and
made the fifth member of a convoy.

**Cause.** The keys were ranked anew for each set of keys, so a missing key promoted the next best.

**Fix.** `formats/src/text/keys.rs` makes the choice once, for a whole body or from a file's first block, and a row with any other
key for its vehicle is refused. Rows are read while the best key is learned, and read again only if they differed, so ordinary bodies
are still parsed once. The time had the same fault, with `ts` standing in for `gps_time`, and is held in the same way. Clear names
of the time may still be mixed. The summary names the keys that were chosen, not those of the first row.

**Test.** `formats/tests/formats/meaning.rs`: `no_key_stands_in_for_one_that_a_row_leaves_out` and
`the_vehicles_key_holds_through_a_long_file`.

**Cost.** A body that mixes sources, with `vehicle` in some rows and `id` in others, has the latter refused. A file's first block is
parsed twice.

**What was ruled out.** Taking the first row's keys, as a header: the first row may be the one with the gap.

That choice let one odd row cost all the others, and F116 replaced it with a count: a key was barred if half the rows that had it had a better one too.

**The second fix.** The count left two holes. Where most rows lacked their vehicle, they were saved under their trips. And the few rows with the better key were
saved under that, so one truck had two IDs. By their keys alone, the two inputs cannot be told apart. But the names can:

- A trip or a track is never a vehicle where any good row names one.
- For `imei`, `id` and the like the count still decides, but the side that loses is now always refused, with both keys named.
- A key that first appears after a file's first block is judged by the block in which it stands. Before, it was not judged at all.
- The bridge remembers which topics have named a vehicle, and takes no trip for one there.

**Its tests.** `no_key_stands_in_for_one_that_most_rows_leave_out` and the bridge's `a_message_keeps_to_the_vehicle_key_of_those_before_it` were expected failures, and now pass.
`no_vehicle_gets_two_ids_from_keys_that_come_late_in_a_file` is new. The long file again has a case with a single named row. `an_odd_row_costs_no_other` required
the odd row to be saved under `Volvo FH`, which was the fault, and now requires its refusal.

**Its cost.** A source that has only trips cannot share a body or a topic with one that names vehicles, and one stray row with a vehicle costs such a source its rows.
`--vehicle-column trip_id` settles it.

**Also ruled out.** Reading the odd row under the others' key: its ID would change with the company that it came in. Letting a topic remember `imei` or `id`:
if the first message decides, one odd message costs all later ones, and a running count flips back and forth when half the messages lack the key.
Refusing `trip_id` in all requests: 0.4.0's manual allows it, and such a feed would lose everything at the upgrade.

**What is left.** A request in which no row has the better key has no neighbour to be held to, and is saved under the key that it has. Remembering keys between
requests would make a row's fate depend on the node and on its last restart. The same goes for an MQTT message with `imei` or `id`, and for what a slow pipe has sent
before the rows that tip the count. `--vehicle-column`, or `?vehicle_column=`, closes the gap. `a_request_keeps_to_the_vehicle_key_of_those_before_it` shows it, and is expected to fail.
