# F46: a queue on a well-known road held back every alert

State: fixed

**Found by** an independent tester (a model), on detection, with the script `detect/queue-on-busy-road.py`.

**How it showed.** 40,000 vehicles queued on a road that 60,000 past trips had shared. A slice took 74 s of CPU, and group alerts waited for it.

**Cause.** A flow is a pair of square kilometres, so a trunk road gains one for nearly every trip. Each look at a standing or straying vehicle put all of them in a hash table.

**Fix** (`look/company.rs`). A company is a sorted list, which is merged with each list of postings, or searched for in it if that is much longer. Where a list at the fork has over 128 flows,
the company is drawn from the first 128 of each list that matters: the fork, the origin, the way, the destination and the place that is judged. Flows are hashes, so that is a fair sample.
Each is then looked up exactly. So a depot's few flows, or the three that take a small exit, are all found. Trips from elsewhere count as at most seven anyway.

**Test.** `a_look_reads_a_sample_of_a_trunk_roads_flows_and_still_finds_its_own`, in `routes/tests/routes/bounds.rs`. It bounds the company's size, and no time.
The script now has every slice within 0.1 s of its close, for about 2 s of CPU on three nodes. When 5,000 vehicles all leave such a road, their looks take about 5 s of CPU in all, over several minutes.

**Cost.** Results are the same up to 128 flows, and can differ beyond, so the bound waits for cluster version 2. An explanation then says "over" so many trips.
Ordinary looks take longer: see [route-rules-2](../route-rules-2.md).

**Not taken.** Keeping exact results, by remembering each company for the other vehicles of a jam. The key has the origin in it, so vehicles from everywhere share nothing, and the work has no bound.

**What remains.** Learning a trip still moves the tail of each tile's list. At the fastest seeding, onto that one road, it took up to 2 s of CPU a slice on three nodes together.
