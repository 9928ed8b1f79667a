# F114: `node --check` passes options with which no node starts

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `tools/check_passes_bad_options.py`.

**How it showed.** A wrong `history_store` or `history_local`, and too little `memory` for `route_memory_mib`, were called valid.

**Cause.** Those checks were made later in the start than the point at which `--check` returns.

**Fix.** One function makes them for a start, for `--check` and for `convoy up`. `--check` leaves out the store's keys, which the
service has in its environment and the operator's shell does not. It does not open the folder, which a running node has locked.

**Test.** `processes/node.rs`: `check_refuses_what_a_start_would`.

**Cost.** None.
