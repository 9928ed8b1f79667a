# N80: an SOS under the name `alarms` was dropped

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A Parquet list column `alarms`, and OsmAnd's `alarms=sos`, saved the position without its alarm, and said nothing.

**Cause.** Parquet names that column `alarms.list.element`. The trackers' reader knew only the key `alarm`.

**Fix.** The alarms' column may be a list, and trackers take the names that files do.
A lead of the same tester was right too: a German spreadsheet's `FALSCH` was the grave alarm `other`, and was ignored in `gps_valid`. Truth values are read in the spreadsheet languages of Europe that `row/mod.rs` lists.

**Test.** `a_parquet_column_may_be_a_list_of_them`, `trackers_give_theirs_wherever_the_protocol_has_them` and `a_spreadsheets_false_is_read_in_its_language`, in `formats/tests/formats/alarms.rs`. Each was seen to fail without the fix.
