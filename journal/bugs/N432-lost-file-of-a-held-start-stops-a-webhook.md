# N432: a lost file that a webhook has passed stops it when a mute ends

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** A muted convoy's start was in a file that every copy then lost. When the mute ended, the endpoint got nothing more, not even an SOS, and had no `problem`.

**Cause.** A held event was made anew only if its slice had expired. A lost file gives another error, which was tried again for ever.

**Fix.** Both count as unreadable.

**Test.** `tests/known-bugs/cluster/fixed/N432-*.py`, seen to fail.
At first it could not lose the file in one run of four. History takes over the log's files once there are 16, which is about when the script deletes one, and links each into its own folder. The nodes rightly served that copy.
The script now deletes both names. It passes with the fix and fails without it, whether it does so before that moment or after.

**Cost.** None.
