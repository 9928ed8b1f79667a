# F69: two imports of one zone name both succeed

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/concurrent-imports-overwrite.py`.

**How it showed.** Both got a 200 in 38 of 40 rounds, and one outline was lost.

**Cause.** The names were checked once, before the guarded change that is repeated on a conflict.

**Fix.** They are checked within it.

**Test.** `of_two_imports_of_one_name_only_one_succeeds`, in `api/tests/http/zones.rs`.

**Cost.** None.
