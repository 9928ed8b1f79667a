# N1110: while an event partition has no leader, a new board shows no SOS

State: fixed. Found by an independent tester (a model), with the two bugs below.

**How it showed.** Two of six nodes died. An SOS was saved and reached a webhook, but each node without an open console answered `GET /v1/incidents` with 503 until they returned.

**Cause.** A new board began with the last hour's groups and feed, which that partition holds.

**Fix.** If status shows a partition without a leader, the board is made of the ledgers alone, and is not `complete`. It is rebuilt when every partition has a leader.

**Not chosen.** Falling back after a wait, as for a silent store. A large healthy board takes longer than that to build, and would have shown no convoys meanwhile.

**Cost.** One more call for the status when a board is built. A console that opens during such an election sees no groups for a second or two.

**Test.** `a_new_board_shows_an_sos_while_an_event_partition_has_no_leader`.

## An SOS's link gave 404

After an outage of the control log, the ledger can decide a press later than its slice is published. The board then took the ID for an old one, and looked only in history.
It now reads the ledger for any alarm that it lacks. This is a race, and has no test of its own.

## C50: a filter hid every other truck's SOS

The list said "0 New". A page of incidents now has `hidden_sos`, and the console shows a line that clears the filters. The test is in `dispatch/browser/alarms.test.js`.
Letting an SOS pass every filter would have changed what programs get from `?vehicle=`.
