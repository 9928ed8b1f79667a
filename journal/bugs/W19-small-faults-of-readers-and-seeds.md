# W19: what is left of three faults of readers and seeds

State: fixed, as far as the input allows: see [readers and tokens](../readers-and-tokens.md). What follows is from before that.

**Found by** independent testers (models), and listed by the review of 0.6.0.

| how it shows | cause |
|---|---|
| With no date column, the time `123519` is a day in 1970. A cluster refuses it as too old, but `scan` takes it. | Any small number is Unix seconds ([F77](F77-ordinary-files.md)). To refuse them would break files that count from 0. |
| An unreadable row between two stray quotes is not counted. | It looks like the second line of a note ([F115](F115-multiline-address.md)). |
| A seed that is sent twice teaches twice, if 4,096 requests lie between. | Only so many digests are kept ([F99](F99-late-repeat-of-a-destination.md)). |

The first two rows have the very text of a file that 0.6.0 reads rightly, so any rule on them trades one wrong answer for another.
To keep more digests only moves the limit, and to keep all lets the replicated state grow without bound.

**Expected failures.** `open_w19_*`, one for each.
