# N1002: the way back to 0.6.1 loses stored history

State: fixed. Found by an independent tester (a model).

**How it showed.** After the upgrade a position was repeated late, and a vehicle was erased. Back on 0.6.1 with the backup, every object that the erasure had rewritten was `LOST`, with the other vehicles' positions.

**Cause.** The statement that explains rewritten objects kept its version, but its catalog could list a new kind of file, the late repeats. 0.6.1 failed to decode it, and took that for damage.

**Fix.** A new version would not help, since the reader is the old program. All that concerns the repeats now follows the statement's end, where 0.6.1 does not look. That includes the lineage, which names kinds too.
`dd199e02` wants them among the rest, or it takes a rewritten list of repeats for emptied. No one form suits both, so a cluster that has had version 5 keeps that form.
A sound statement that cannot be decoded is now an error, and no longer a loss.

**What stays.** A cluster that went from 0.6.1 through `dd199e02` cannot go back two releases without this loss.

**The other forms.** An old release refuses the new `data/`, so only what lies outside it can matter. This was checked by reading the changes since 0.6.1:

| form | what an old release makes of it |
|---|---|
| the journal's names | The same names. It skips those that it does not know |
| `retained.*` notes | They are no longer written, so a restore on 0.6.1 has the retention of its backup, and not a longer one that was ordered after the upgrade |
| rewritten objects of the backup | They hold only what it wrote. The test exports them with the old program |
| objects from after the backup | Its catalog does not list them |
| leases | It only hashes them |

**Tests.** `history/statement.rs`, and `BACK=1 scripts/check-upgrade` with the real old programs.
