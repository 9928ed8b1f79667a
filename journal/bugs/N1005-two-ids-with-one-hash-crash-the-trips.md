# N1005: two IDs with one hash crash the nodes that score trips

State: fixed. A review of the code (a model) suspected it, and a developer (a model) showed it in a test. It was not tried on a cluster.

**How it shows.** Trips go by a 64-bit hash of the ID, with no secret. A search on one core took 13 s to find `APLMGFNGJLEPKJIJ` and `MIDKFONCNECMBAMG`, which have the same. If two such vehicles drive in one shard, working out a slice's outcome can panic.

**Cause.** An assessment looks at one vehicle for each hash. Its revision could look at the other, and left the first one's claim to grow the trail. So the trail was grown twice, or after it had ended.

**Fix.** A revision takes back the claim of every vehicle with that hash. It costs one more pass over the vehicles that are due.

**What stays.** The two share one trip, so their own route alerts are wrong. Making an ID with the hash of a given one is far harder than finding any pair.

**Test.** `vehicles_with_one_hash_*` in `routes/tests`.
