# U4: release 0.6.0 had no fixture, since the draft's node with keys never answered

State: fixed. It was a fault of the draft, and not of the product.

**Found by** the last checks of 0.6.0.

**Cause.** The draft polled with `convoy token list --ca ...`. `token` takes its connection's flags before the subcommand, as the manual shows. So each try was a usage error, which the poll did not print.

**Fix.** The flags come first. The folder was written by the source of `2c4ad47c`, with only the test's file changed. It has a late position with an alarm, a plan, tags, a tenant's token, a split shard,
and open guard alerts. The ballast is left out, since it holds no data.
The draft compared all of triage's events. Those after the stop follow the opening release's rules, so the test compares those before it, and sees that triage goes on.
It reads them before the clock is trusted. Afterwards `alerts --triage` never ends, on 0.6.0 too: with an alert open, triage walks the 190 million empty slices at 3,000 a second (N57).

**Test.** `the_folder_of_every_release_opens_whole`.
