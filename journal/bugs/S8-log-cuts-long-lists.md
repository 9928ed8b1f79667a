# S8: the log of changes leaves some things out

State: fixed, by [one commit for a change and its entry](../one-commit-with-the-entry.md). The rest is as it was found.

**Found by** a model that reviewed release 0.6.0.

**How it showed.** An entry names only 6,000 bytes of tags. A destination's entry lacks the one before. Retention is entered after it applies.

**Cause.** [Each was chosen](../changes-in-the-log.md), to keep the log within its room and a full log from blocking the order that frees it.

**Fix.** None has been tried.

**Test.** `open_s8_*`, an expected failure, shows the first.
