# F116: one odd JSON row has every good row refused

State: fixed

**Found by** an independent tester (a model), on the fixes to the readers: the script `reader-fixes/one-json-row-costs-all.py`.

**How it showed.** Beside 100 rows with `device_id` and `ts`, one had `"vehicle":null` too. None was saved. Likewise one good row with
`timestamp` or `"vehicle":"Volvo FH"` cost all the others, and `ts` and `tst` could not be mixed. The fix of F75 brought this; no release had it.

**Cause.** The best key that any row named, good or bad, was required of all rows.

**Fix.** `formats/src/text/keys.rs` now asks for evidence that a key is a stand-in: good rows that have it beside a better one. It is barred
if those are at least as many as the good rows that rely on it. Refused rows have no say, and keys that never meet in a row do not
affect each other. The summary names the keys of the most rows.

**Test.** `formats/tests/formats/meaning.rs`: `an_odd_row_costs_no_other` and `sources_with_different_keys_may_be_mixed`. Two tests of F75
asserted the fault, and changed: `device_id` in one row beside `vehicle_id` in another is now read, and the long file has 10,000 rows
with the better key instead of one.

**Cost.** F75 is back where most rows leave the better key out; `no_key_stands_in_for_one_that_most_rows_leave_out` shows it, and is
expected to fail. In a tie the barring wins, as it does if the odd row is all that a slow pipe has at first: a refusal is seen, and a
wrong vehicle is not.

**What was ruled out.** Only ignoring bad rows: a good row with a key too many would still cost all. Reading the odd row under the
others' key: that saves a row under its trip although it names its vehicle.
