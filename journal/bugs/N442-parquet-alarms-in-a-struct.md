# N442: an SOS in a Parquet struct is dropped without a word

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 drops it too.

**How it showed.** `alarm: struct<sos, tow>` was saved with no alarm. A file with `alarm` beside a list `alarms` was not read at all. As JSON, both kept their SOS.

**Cause.** Only one leaf of a list could stand for the alarms. A struct's leaves were unknown columns.

**Fix.** A list or struct with an alarm's name is one column, whose leaves mean what a JSON object's members do. A map is refused by name, since its keys and values are separate leaves.

**Test.** `a_parquet_struct_of_alarms_means_what_a_json_object_does`, seen to fail.

**Cost.** None.

**A failed attempt** took any repeated leaf named `key` for a map's, and so refused a list of structs that had been read before. A second tester found that.
