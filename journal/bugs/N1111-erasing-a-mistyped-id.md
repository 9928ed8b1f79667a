# N1111: `erase` of a mistyped ID reports success

State: fixed. Found by an independent tester (a model).

**How it showed.** `admin erase truck-6`, for `acme::truck-6`, exited with 0 and said that the fixes could no longer be read. All were still exported.

**Cause.** The command printed a fixed sentence.

**Fix.** It looks for one fix first, gives the order, and fails if there was none. If the search takes over 5 s, as with a dead store, it says that it could not tell.

**Why the order is given all the same.** The first try of an erasure may have hidden the fixes and then failed, before its journal had it. And fixes may be only in a backup, or still in the tracker. A refusal would leave those unerased.

**Cost.** A script that erases a vehicle twice now gets exit status 1. The log has an export before each erasure. As before, a mistyped erasure ends `verify` for earlier slices. `POST /v1/admin` still answers with the order alone.

**Test.** `one_vehicle_is_exported_found_in_the_alerts_and_erased`.
