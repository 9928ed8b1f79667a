# N302: an SOS is dropped in silence in three kinds of row

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `send` exited with 0 and stored no SOS: on a row between two ditto marks, on one above the header, and in `alarms` beside an empty `alarm`.

**Cause.** The first two were refused without a look at their alarms. In the third, only the best name was read.

**Fix.** A row between stray quotes is treated as one that has them. One above the header is `alarm_lost`, since its columns are unknown. Alarm columns add up, as in trackers' requests.

**Test.** `the_alarms_of_two_columns_add_up` and `an_alarm_between_stray_quotes_is_kept_and_one_above_the_header_is_said_to_be_lost`, in `formats/tests/formats/alarms.rs`, seen to fail.

**Cost.** A file with two alarm columns is read without the fast path.
