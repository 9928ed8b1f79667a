# F47: the first node of a returning machine is given all of its copies

State: fixed

**Found by** an independent tester (a model), on load and memory: the tester's script
`stress/returning-machine-piles-on-one-node.py`.

**How it showed.** A machine of six nodes came back after 69 s, one node a second. The first was given every copy of the other
five, and ran far past its memory.

**Cause.** Each node counted as lost after 60 s of its own silence. With three machines, the first to return was the only place
for their copies.

**Fix.** The 60 s begin anew for a machine's nodes when the first of them returns.

**Test.** `simulation/returns.rs`: `a_machine_whose_nodes_return_one_by_one_keeps_its_copies_where_they_are`.

**Cost.** If only some of a machine's nodes return, the others' copies are made again up to 60 s later.

**What else was tried, and what is left.** A cap on one node's share was ruled out: on three machines it would leave logs at two
copies for good. So if most of a machine's nodes stay away, the rest still get their copies.
