# Two changed tests, reviewed

A model that wrote neither read both, between `3bd1bf76` and `dd199e02`.

| test | change | as strict? |
|---|---|---|
| `long_ids_count_against_the_room_*` | It takes the bytes of a vehicle from the code, which went from 520 to 440. The simulation's memory follows, so the room is still 12,000. | Yes. The window is the same 50 below and 400 above, and the eight copies of an ID are still a literal. It no longer pins the constant, but `node/tests/memory.rs` holds that to a measurement. |
| `messages_arrive_whole_*`, of `Fragments` | It no longer refuses fragments of over 16 KiB, since a frame may now pass whole if it is up to half again as long as an earlier one. A new test lists the lengths. | Not quite. That test had a frame at the bound and one at sixteen times the longest, so a bound of ten times would have passed it. It now also has a frame of one byte over the bound. |
