# One commit for a change and its entry

The [log of changes](changes-in-the-log.md) had three ways to be written: with the change, before it, and after it. So it could tell of an order that had failed with
a 503, and of retention late (W20, S8). It dated entries before their commits, so racing ones were out of order. It cut lists at 6,000 bytes, and lacked a destination's former value.

## Orders and destinations

Two commands of the control log now carry the entry: `LoggedOrder` and `LoggedInputs`. The state machine appends it only if the order or the inputs take effect
for the first time. `log_ahead` and `change.refused` are gone. An order's entry skips the check for room, since retention may be what frees it.

An order holds for one version of the topology, and its gateway tries again with the next. The entry is worded anew for each try, from a fresh status, so of two racing orders
the second tells what the first left. Wording it on the coordinator would have moved the API's words into the node.

An erasure is carried out on many logs, so no commit can hold it. Its first entry says only that it was ordered, and a second that it was taken.

## Times

| option | verdict |
|---|---|
| Append only if the log has not grown, as actions do | Every export and replay would make a change try again |
| Let readers raise each time to the one before | Two pages that start at different entries disagree |
| The state machine dates the entry with the change's stamp | Taken. The time is a prefix of eight bytes, so it parses no JSON. Older entries have another first byte, and replay as they did |

## Long lists

A list goes on in further entries of 15,000 bytes, each compressed. Plain text was out: the log has 32 MiB for bulk between two filings.
One large entry for each commit was out too, since a page of the log must stay small. Boards do not unpack these entries.

The cost was measured on one node of a debug build, with 500 owners and 20 cargoes dealt at random.

| import | outcome |
|---|---|
| 2,000,000 IDs such as `truck-1234567`, 67 MB | saved, with 8,668 entries |
| 1,500,000 random UUIDs, 86 MB | 429 after 8,088 entries |

So a large import fills many pages of the log, and one that passes the room stops partway, where before it went through with most of it unnamed (N560).
More room would make the ledger's files larger, and each page of the log and each new board reads such a file whole. That has not been tried.

## A destination's former value

| option | verdict |
|---|---|
| Read all route inputs of the last day | Up to 480 files for each request |
| A table in the control log's state | About 24 bytes for each open destination in every checkpoint, and it cannot know which were reached |
| Ask the coordinator's queue, then the shards | Taken: one call, and one for each shard concerned. After 2 s the entry says `unknown`, and the destinations are taken all the same |

A wrong guess: that a settled slice's declarations are in the shard's trips. They are only staged until the next slice, and a simulation that asks four times a second found the gap.
The read precedes the commit, so two requests that race for one vehicle name the same former value. The second's true one is then in the entry before.

## Tests

`the_log_names_every_tag_of_an_import` and `the_log_has_no_change_that_never_happened` were the expected failures of S8 and W20. The two simulations in `orders.rs` use new calls,
and so could not be run before the change.
