# N1105: backlogs with an alarm flag slow the ledger of alarms, or stop it for good

State: fixed. Found by an independent tester (a model).

**How it showed.** One watched truck uploaded 100,000 rows with `powerCut`. Triage stood still, and another token's SOS took up to 10 s.
With 64 trucks of 6,000 rows on one shard, 26 of 186 saved SOS never paged, also after a restart of all nodes.

**Cause.** A vehicle's page listed its decided rows, and was encoded and committed again for each. That is quadratic. The keeper also looked at a commit's room only every 64 rows, so 64 large pages passed the limit of 4 MiB.
It then began again from its records, and met the same rows.

**Fix.** The names of decided rows are apart from the pages (`alarms/decided.rs`). Each commit stores only its own, at about ten bytes a row, and they are deleted once the shard's cursor has passed.
The room is checked after every row, and the cursor follows each slice. A takeover moves the lists out of an earlier release's pages, so a stuck cluster goes on after the upgrade.

| option | against it |
|---|---|
| Store no name for a row that made no entry | A backlog with a fix every three minutes makes an entry for each row. After a failover, a repeated state could be told twice. |
| A cursor within the slice | The bell reads rows before their seal, in no fixed order. |

**Bounds.** The records and the keeper hold the names of one sealed slice, and of the open ones that the bell has read: 4 MB for a token that floods one gateway at its full rate.

**Cost.** One more record for each commit that decides a row, and its later removal.

**Tests.** `long_backlogs_of_a_state_are_decided_once_and_stop_no_sos`, with and without a takeover, and `rows_that_an_earlier_release_listed_in_its_pages_stay_decided`.
