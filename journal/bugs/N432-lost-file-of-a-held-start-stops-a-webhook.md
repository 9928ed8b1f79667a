# N432: a lost file that a webhook has passed stops it when a mute ends

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** A muted convoy's start was in a file that every copy then lost. When the mute ended, the endpoint got nothing more, not even an SOS, and had no `problem`.

**Cause.** A held event was made anew only if its slice had expired. A lost file gives another error, which was tried again for ever.

**Fix.** Both count as unreadable.

**Test.** `tests/known-bugs/cluster/fixed/N432-*.py`, seen to fail.

**Cost.** None.
