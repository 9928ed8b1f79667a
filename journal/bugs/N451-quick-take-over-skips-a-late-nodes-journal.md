# N451: a quick `take-over` skips the journal of a node that has just joined

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With no store, `take-over` came straight after the start of the only node that knew of an erasure and a revocation. Both were undone for good.

**Cause.** A drill looked for new nodes every 2 s, and an owner does not look.

**Fix.** Before the takeover, each log's leader reads the journal of every member that is not down. The order is refused if one does not answer.
A member that is down is not waited for, since a restore may lack a machine for good.

**Test.** `a_takeover_first_reads_the_journal_of_a_node_that_has_just_joined` in `crates/node/tests/simulation/compaction/journals.rs`. The tester's script showed the bug, and passes now.

**Cost.** A running node that cannot read its `journal/` must be mended or stopped before a takeover.

A tester (a model) has since seen the final tests fail with this fix switched off.
