# F53: notes fill the records, which stops webhooks, acknowledgements and mutes

State: fixed

**Found by** an independent tester (a model), on dispatch: the script `dispatch/notes-fill-records-and-stop-webhooks.py`.

**How it showed.** After 123,000 long notes on standing groups, every write to the records was refused until those groups had
ended.

**Cause.** Every action on an open incident was copied, with its note, into the records, so that a new board need not read old
ledger files.

**Fix.** An open incident has one pin, without its note: the last action that set its state, or else the first. The pin gives a
new board the state at once, and tells it to read the rest from the ledger. The sweep trims the pins that 0.4.0 left. Both wait
for cluster version 2, since a node of 0.4.0 knows old notes only by their pins. The ledger had the same weakness, with 64 MiB of
unfiled entries: its leader now puts off appends of actions over 16 KiB once half of that is taken. Tags could fill the records
too, and are now limited (F48).

**Test.** `dispatch/src/board/tests/rebuilt.rs`: `notes_leave_one_small_pin_and_a_late_board_has_them_all`.
`node/src/control/ledgers.rs`: `a_flood_of_notes_leaves_room_for_an_acknowledgement`.

**Cost.** A new board reads the ledger for the lives of the open incidents that have actions. During a flood, an action on over
about 150 incidents gets 429 until the log is next filed.
