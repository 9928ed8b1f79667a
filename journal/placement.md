# Founding a cluster, and where copies go

Repairs and rebalancing now [keep teams together](zones.md).

## The problem

An emptied node must never start a second cluster, or vote under its old name. And one shard without
a majority stops every alert, so the chance that two failures share a shard has to stay small.

## Founding

| option | fault |
|---|---|
| a `--bootstrap` flag on one node | it stays in the unit file, and that node's next empty disk founds a rival cluster |
| the first seed founds alone, and grows | a copy of its disk from that moment is a working one-voter cluster |
| **all seeds must answer, all empty; each then derives the same founding from their IDs** | founding needs every seed up |

A node's ID is random and lives on its disk, so an empty disk is a new node by construction. The
cluster's ID is a hash of the seeds' IDs, and is in every call.

## Placement

Nodes are formed into disjoint teams of three on different machines, and shards are dealt to the
teams. Twelve machines make 4 teams, of 220 possible: two failures stop the alerts in 18% of pairs,
against nearly 70% for 24 shards placed at random (by arithmetic, not measured). The price is that a
dead node's leads fall on just two others. Within a team the shards take all six orders in turn, so
that those two share them evenly.

Repairs and rebalancing are greedy, one copy at a time, and prefer a move that gives a team that
already exists. Recomputing the ideal teams after each change would keep them fewer, but would move
archives that are hundreds of gigabytes a day. For the same reason a node is given 60 s before its
copies are made again.

The coordinator only writes down where copies are wanted. Each node starts and discards its own, and
each group's leader changes its own voters. So a move survives any failover with no plan to resume.

## A readiness bug that could lose the cluster

An independent fault run replaced three disks in turn, going on as soon as every node was ready and the
status showed three current copies. Once, both were true 257 ms after the first wipe, and the second
wipe then left one voter of three. A node that had not yet been admitted held no copies, so it had
nothing to catch up on, and called itself ready. The status still showed the dead ID's last heartbeat,
under the same address. The simulation had missed it because its helper slept 2 s before it looked.

A node is now ready only once it is a member and no earlier ID at its address holds a copy, and only
the latest ID at an address is reported. A story wipes the next disk the instant that the last is ready.

## Not done

The shard count is fixed at the founding. Splitting a shard means splitting its archive files, label
keys and trips, and nothing has been built for it. A cluster can grow to three nodes a shard.

## From one copy to three

A cluster that one seed had founded kept one copy for ever, because placement only ever swapped a node for another.
Each group now gains two voters in one change, once there are machines for them. Two copies would need both machines
for every write, which is worse than one. Nothing new is stored, so older folders grow too.

That made a new way to split a cluster: the seed loses its disk, asks only itself, and founds another. Asking operators to
list more seeds would leave the fault in place by default. So the coordinator invites the holders that it misses. Our first version had a lone
seed wait a second for that, and failed whenever the seed came back at once: the coordinator took longer to miss it.
Now any call from a member, such as a pulse, extends the wait.
