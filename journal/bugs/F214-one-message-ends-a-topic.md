# F214: one odd message ends an MQTT topic

State: fixed

**Found by** an independent tester (a model), who read the fixes to the clients: the script `one-message-ends-a-topic.py`. It was never released.

**How it showed.** A feed named its vehicles by `track_id`. One message also had a `device`, with the tracker's model. The bridge refused and acknowledged all 500 later messages. In a request, one such row cost 5,000 good ones.

**Cause.** The second fix of [F75](F75-json-row-changes-its-key.md) took a single row with a better key as proof that a trip was no vehicle, and the bridge remembered that for the topic.

**Fix.** That fix is undone. Each message is judged alone, and a request by the count of [F116](F116-one-json-row-costs-all.md).

**Tests.** `an_odd_row_costs_no_other` in `formats/tests/formats/meaning.rs`, which again requires every row to be saved, now also for tracks.

**Cost.** F75's two expected failures are back. The odd row itself is saved under its `device`, as in 0.4.0.
