# F75: a JSON row without its vehicle is saved under another key

State: fixed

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

**What is left.** A request or MQTT message in which no row has the better key has no neighbour to be held to, and is saved under the
key that it has. Remembering keys between requests would make a row's fate depend on the node and on its last restart.
`--vehicle-column`, or `?vehicle_column=`, closes that gap.
The test `a_message_keeps_to_the_vehicle_key_of_those_before_it` in `bridge/src/payload.rs` shows it, and is expected to fail.

**Since then.** That choice let one odd row cost all the others. F116 replaced it, and says what that gave up.

**A second fix, which we undid.** The count leaves two holes. Where most rows lack their vehicle, they are saved under their trips. And the few rows with the better key are
saved under that, so one truck has two IDs. We tried to go by the names: a trip was never a vehicle where any good row, or any earlier message on the topic, named one. For `imei`,
`id` and the like, the side that lost the count was always refused. A key that came late in a file was judged by its block. Both expected failures passed, but
[one odd message ended a topic](F214-one-message-ends-a-topic.md), [mixed sources were refused](F215-mixed-sources-refused.md), and [late keys still gave two IDs](F218-late-keys-give-two-ids.md).
By their keys alone, good and bad input look the same. The code is in [refuse-the-losing-key.patch](../experiments/refuse-the-losing-key.patch), and the bridge's part in
[second-connection.patch](../experiments/second-connection.patch).

Also ruled out: reading the odd row under the others' key, since its ID would change with the company that it came in; and refusing `trip_id` in all requests, which 0.4.0's manual allows.

**The third fix.** [A row is now judged alone](../a-row-is-judged-alone.md), and the counts are deleted. A trip or track names a vehicle only if it is declared, so the three expected failures are plain tests.
A row that kept only a name such as `imei` was still read under it, since it is the same bytes as a good row.

**The last fix.** Where two rows are the same bytes, only their sources can tell them apart. So `imei`, `id` and the like now name a JSON row's vehicle only if they are declared, and a row with two clear names
is refused. Test: `no_key_that_a_row_leaves_out_gives_it_another_vehicle`, in `formats/tests/formats/keys.rs`.
