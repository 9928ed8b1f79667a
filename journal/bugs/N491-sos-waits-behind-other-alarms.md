# N491: at a webhook, an SOS waits behind a flood of other alarms

State: open. No fix has been built.

**Found by** a developer (a model), while measuring [the ledger of alarms](../alarm-ledger.md).

**How it shows.** 100,000 watched vehicles began to report `jamming`, while other vehicles pressed SOS once a second. Boards had every SOS within 0.5 s.
The webhook took 1,782 messages in about 30 s. The first SOS after the flood's start came after 23 s, and the other 30 had not come when the run ended. Nothing is dropped.

**Cause.** The ledger enters an SOS first, but an endpoint's alarm lane sends entries in their order. A burst of 2,000 SOS from one token would delay another token's in the same way.

**To try.** A second cursor for the entries whose alert `has_sos`, which goes first. Among those, take tokens or tenants in turn.

**Script.** `tests/known-bugs/stress/N491-*.py`. It goes by the machine's speed, so CI does not run it.
