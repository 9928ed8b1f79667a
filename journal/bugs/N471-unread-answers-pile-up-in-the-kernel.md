# N471: dropped senders' answers pile up in the kernel

State: fixed for answers of over 1 MiB

**Found by** an independent tester (a model), who tried the fix of [N441](N441-overload-cuts-a-senders-answer.md). No release has the bug.

**How it showed.** 250 requests of 3 KB each had 30,000 rows refused, and never read their answers. The closed sockets of a node of 1 GiB then held 930 MiB. Before N441's fix, they held 35 MiB.

**Cause.** The kernel was given up to 4 MiB for each dropped sender, and nothing counted the sum.

**Fix.** An answer of over 1 MiB counts for 60 s against an allowance as large as the connections' part of the budget (`api/src/budget/leftovers.rs`). One that does not fit is cut short, as before N441.

**Tests.** `unread_large_answers_do_not_pile_up_in_the_kernel` in `api/tests/http/budget.rs` was seen to fail without the fix. A unit test in `leftovers.rs` covers the times.
With 150 such requests at a node of 768 MiB, the kernel now held 145 MiB.

**Cost.** Beyond the allowance, a slow sender with a large answer must send again.

**What is left.** Answers of up to 1 MiB (about 8,000 refused rows) are not counted, so very many unread ones still pile up, each for 60 s. Only the kernel's own limits bound that.
The node cannot see when a closed socket is empty. Counting these too would count those long since read, and cut the answers of ordinary overload, which is N441.
