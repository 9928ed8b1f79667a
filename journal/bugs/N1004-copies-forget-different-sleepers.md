# N1004: copies forget different sleepers

State: fixed. Found by a review of the code (a model).

**How it showed.** When memory was short, an `exit` depended on which copy of the shard was asked.

**Cause.** There were three. Each copy shrank its table to its own node's memory. Each decided by itself whether the shard was full, and so which late positions to note. And a checkpoint of changes did not list forgotten rows, so a restart brought them back.

**Fix.** The leader logs the bound and whether the shard is full, and checkpoints hold both, with the rows that are gone. It costs an entry of a few bytes when the bound moves by 2 to 3%.
Tables that already differ at the upgrade go on differing until those rows expire.

**Test.** `shard/any_order.rs` compares the tables byte for byte, under changing bounds and restarts.
