# Keeping actions as long as alerts

## The problem

Actions were records in the control log's memory, and each new one deleted the one 50,000 before it.
At 9,000 incidents an hour that is five hours. A resolved incident then turned `new` again on a node
that had rebuilt its list, and stayed resolved on one that had not. A year of actions is 79 million, or
about 7 GB, so raising the limit was no cure.

## The design

A *ledger* is a numbered log in the control log's state. Its new entries move to a file whenever the
alerts do, and that file expires with theirs. The state keeps only which hours each file has entries
for. A test files a year, 175,200 files, and the checkpoint grows by under 30 bytes a file.

The hard part is finding one incident's actions among those files. Three indexes were weighed, on paper:

| index | why not |
|---|---|
| every incident's ID | It grows with the entries, which is the fault again. |
| the hour of the incident's birth | A convoy inherits the ID of the group that stood in its depot, perhaps for weeks. The alerts of one hour would then lie in thousands of files. |
| the hour of the action | An action may come at any time after the incident, so a look-up would read to the present. |

So an action is entered under the hour in which it was taken, or in which its incident ended if that is
earlier. Its actions then lie within the incident's own hours, about 20 files for each.

That leaves the group that is acknowledged and then stands for a month. A new list would have to read
the month. So an action on an open incident is also *pinned* in the records, until two hours after the
incident ends. The records of earlier releases have just that form, so they need no rewriting: they are
copied into the ledger under their numbers, and serve as pins.

## Two people at once

The page used to add a note by repeating the state that it showed, which could undo a colleague's
newer decision. An append now names the ledger's last number as its author knew it, and is planned again
if that has moved. So the state in each action is exact, and `if_state` can be checked without a lock.

## Exports

An export of positions is the way to rescue data, and did not need a coordinator. So it waits a second
for its entry and then goes ahead, with a warning in the node's log, and is entered later. The console's replay reads the same
tracks as an export after every slice, so it is entered only once in ten minutes.
