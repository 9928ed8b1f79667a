# N331: with `--columns`, a row that is alone in its message is misread

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A misshapen row's SOS was not stored. And `truck;1799510106,5;50,1;8,1` was cut at its commas.

**Cause.** The delimiter was the first that gave the named width, and without one the whole message was refused.

**Fix.** It is the first under which a row reads. Failing that, the width decides, and then an alarm that can be saved.

**Test.** `a_row_without_a_header_is_read_alone_as_it_is_beside_others`, in `formats/tests/formats/alarms.rs`, seen to fail.

**Cost.** The first row of each such message is read twice.
