# A fix's stated accuracy

## The problem

A parked truck raised `exit` for 30 s of fixes that lay 110 m from the middle of its yard, and stated an accuracy of 150 m.
Accuracy only refused rows, at 200 m, and was then dropped. `tests/known-bugs/cluster/fixed/N550-*.py` shows it on 0.6.1.

## Where it is kept

It had to cost nothing for fixes that state none, and little for the usual ones.

| option | why not, or why |
|---|---|
| a field of `Fix` | `Fix` has 32 bytes and no padding that a field can use. It would have 40, in every backlog and decoded block. |
| a shard's recent fixes | They have 8 bytes, and not even a speed. |
| refuse rows of over 30 m | It loses positions that show a theft well enough. |
| **the word of the alarms** | Batches, packed entries and the archive already leave it out where it is zero. A row without alarms has no use for its upper bits. |

Only the last was built. The guard allows any fix 30 m, so only worse accuracies are kept. A row with alarms keeps none, since its delivery ID has those bits. That errs towards raising.

A fix with alarms waits for its file whole, in 64 bytes. A fleet of phones may state a poor accuracy in every row, so those keep their receipts, with 12 bytes in a list beside them.

## When it is read

Triage's evidence comes from memory, which has no accuracy. So the guard first judges by places alone. For those that then seem to have left,
the same slice reads the archive, and judges their fixes again. A read that fails or finds nothing raises the `exit`.
That read used to copy all of a shard's unfiled fixes, and now copies only those asked for, if they are few.

A fix may be in a zone if the zone holds one of 64 places in its circle, or the place at which the truck was secured. The second is for yards that are smaller than the gaps between the first.

## What failed

Trackers' requests dropped it at first. They set the alarms of the whole request after the fix was read, and so overwrote the word. The test of every way in caught that.

## What stays

- Exports have no accuracy, so that their readers see no new column or bit. `verify` gets it with the repeats. A `scan` of an export can raise an `exit` that the cluster did not.
- A thief whose fixes state 200 m is raised 170 m later.
- `entry` does [not look at it](bugs/N1072-entry-and-corridor-ignore-the-accuracy.md). A poor fix there still raises the alert.
