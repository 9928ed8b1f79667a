# A list that a dispatch team can work

## The problem

At two million vehicles the list gained 9,000 convoys an hour, in order of arrival, and 2.7% of them were
planted. No feature of the tracks separates those well: time together did best, and then little traffic
nearby. Meanwhile five trucks in a lay-by, five at 6 km/h and a column of 55 reached nobody, and an alert
left the list an hour after it ended whether or not anybody had seen it.

## Who ranks

Three places were weighed, on paper:

| where | why, or why not |
|---|---|
| detection, in the feed | Tags and weights change at any time, so the feed could no longer be checked against the reference. |
| each node's board, and each webhook | The traffic around a group is known only at that moment. Nodes would disagree, and a search or a late webhook could not know it at all. |
| the coordinator, into a [ledger](ledgers.md) | Chosen. It looks once, and everybody reads the same. A successor needs only its own board and the ledger. |

It runs after a slice is published, and only on a cluster with dispatchers, tags or webhooks. New alerts go
first, from their members' fixes alone, since webhooks wait for that. Neighbours, concerns and silences follow.

## Measurements

`sim --preset peak` on three nodes with `--cores 2`, with all two million vehicles tagged and 1% watched. The
nodes shared a busy 32-core machine, at load averages of 110 to 300, so small differences mean nothing.

| | before triage ran | with it, and one reader of the list |
|---|---|---|
| close to alert, median of 9 and of 18 slices | 301 ms | 263 ms |
| cores, all nodes | 1.09 | 1.18 |
| memory a node | 1.3 GiB | 1.6 to 1.8 GiB |

New alerts were ranked 15 to 130 ms after the coordinator's board had them, and the whole round mostly took 2 to 4 s
on threads of low priority. Assessments take 1 MB for each three minutes. The tags take about 35 MB of the control
log's checkpoint, and their 71 MiB file was saved in 5 to 11 s. During one upload, at a load average of 300, two
slices took 3 s; during two others none took over 0.5 s.

The list answered in 3 to 4 ms at the median and 172 ms at most. The first request to a node that had no board took
2.6 and 4.6 s, with only six minutes of feed to read. So "under a second" holds only for a node that is in use.

## What the first run showed

- **Watched convoys missed the first page.** About one alert in twenty has a watched member, so far more are open than a
  page holds, and time together ranked the newest last. Hence `newly_watched`, which takes each through the first page.
  With it, all 11 planted convoys of three minutes were on that page 0.8 to 3.1 s after their slice closed. They were in
  rows 33 to 47 of 50, so the margin is thin while nobody works the list.
- **168 gatherings in six minutes were depots**, on the model's first day. That members had driven there was meant to
  keep those quiet, and did only for vehicles that were parked from the start. While a young model keeps finding places,
  it now raises only groups with a watched member. In a second run 30 were raised.
- **Of 16 creeping groups, 14 were setting off**, at 15 to 69 km/h, in the minute before they counted as convoys. A
  creeping group must now be slow at two instants. In the second run there was none.
- **A search of the current hour took 2.7 s** after ten minutes, since it read the feed again. The last hour now comes
  from the board, in 20 to 180 ms.

How the model of places does after a day has not been measured.

## Nothing vanishes

A board starts from the last hour, so older unhandled alerts have to be found again. Keeping them in the records would
put 9,000 an hour into the checkpoint. Instead a new board reads back through the stored feed an hour at a time, as a
search does, and boards record the hours that are wholly handled so that nobody reads those twice. The cost is that an
hour of the past takes two hours of feed to rebuild, seven million events at this size. An index of alerts by vehicle
would be the next step.

## One state machine

The board and the webhooks each decided when a convoy is raised anew, and differed: only the board counted an hour's rest.
Both now use `board/alarm.rs`.
