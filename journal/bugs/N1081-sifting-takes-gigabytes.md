# N1081: sifting late fixes takes gigabytes

State: fixed. Found by an independent tester (a model).

**How it showed.** A node of 1 GiB kept one late fix each of 3 million vehicles. Ten minutes later it went from 895 to 2,564 MiB with no sender at work, and refused 41 of 50 requests.

**Cause.** It sifted all twelve of its shards at once. A sieve was bounded by its rows, and a vehicle with one row had a map's entry and a vector with room for four. The list of repeats had the same fault.

**Fix.** Both count their bytes, and the list is flat. Shards are sifted one at a time. Every sieve, also that of an `export --late`, reserves its 32 MiB in the node's [account](../late-backlog.md) first.
The same run now goes from 899 to 927 MiB, and refuses nothing.

**Cost.** Sifting uses one core of a node, and late exports take turns on a small one. A sieve holds a third as many vehicles of one fix each. The time of an export was not measured.

**Tests.** `history/tests/memory.rs` holds what a sieve and a list claim to the allocator's count. `background_reads_take_turns_once_their_share_is_used` has the turns.
