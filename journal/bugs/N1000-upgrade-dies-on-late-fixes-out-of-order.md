# N1000: the upgrade from 0.6.1 kills every node if late fixes came out of order

State: fixed. Found by an independent tester (a model), and by a review of the code (a model).

**How it showed.** On 0.6.1 a tracker sent one late fix, and after a checkpoint two older ones. After the upgrade every node panicked with `it is later`, and again at each start. 0.6.1 refused the folders by then.

**Cause.** Replaying the log entered the two later arrivals in the table of sleepers, and the recall from history then entered the earlier one. The table took arrivals to be in order, and ended an entry before it began.

**Fix.** A late position is inserted where it belongs, so the result is the same in any order. Popping every later entry would also have stopped the panic, but gives a wrong answer if one of those has the more recent position. It costs nothing: a row has six entries at most.

**Tests.** `late_positions_give_the_same_answers_in_whatever_order_*`, `shard/any_order.rs`, and a folder that `dd199e02` died on, in `cli/tests/dead-folders`. `scripts/check-upgrade` now sends such a backlog.
