# Input that was misread in silence

## The problem

The files in `tests/inputs` are written as people who handle GPS feeds say theirs are. On most, 0.3.0 exited with 0
and printed no event, which looks the same as a fleet with no convoy. Over HTTP, several forms of request got a 200
and were neither saved nor refused.

## Decisions

| choice | instead of | why |
|---|---|---|
| A heartbeat must be understood whole | A list of other names for a position, such as `gprmc` | Such a list is never complete. A refusal is still a 200, so refusing a true heartbeat blocks no tracker |
| A position sent to `/` gets a 404 | Saving it | Trackers keep what is refused, and `/` stays free of tokens and writes |
| `--time-format` | Telling units and dates by their digits | `260614080000` is a date and a count of milliseconds; so is `2026061408000000` in microseconds |
| `id` beside `track_id` is a question | Preferring `track_id` | A file may name the vehicle in `id` and its trips in `track_id` |
| Refuse an accuracy over 200 m | Storing the accuracy and widening the slack | More slack would join more phones at one tower, not fewer. The 200 is a judgement between Wi-Fi positions and towers, not a measurement, so it has a flag |
| INT96 times follow `--time-zone`, or else are UTC | Always asking for a zone | Spark's files, which are UTC, were read rightly and still are |

Traccar Client for iOS sets `components.query` in `ProtocolFormatter.swift`, which drops a token in the query, and
counts any response with a body as success in `RequestManager.swift`. The token can go in the path. Nothing on
our side makes the app send again.

## The census

The summary needs a pass over the fixes with some state for each vehicle. A second table of 2M vehicles would repeat
the dearest part of ingest, so the census follows at most 16,384, chosen by the hash of the ID. It estimated a fleet of
100,000 at 99,408 and 100,008 under two hashes. The price is that in a large fleet a single shared ID is usually missed.

The first version ran after each slice, and cost a fleet of 5,500 about a tenth more CPU. The wrong guess was that the
distances and a list of sampled rows were to blame: removing both gained nothing. A profile put 78% of the census in two
loads from its table, which detection had pushed out of the cache. Taking 200,000 fixes at once brought its share of
`scan` from 7% to 3%. The table gives the user CPU time of `scan --threads 1 --no-routes` on CSV from `convoy sim`, as the
median and range of seven runs on a busy shared machine.

| file | 0.3.0 | now |
|---|---|---|
| 100,000 vehicles, 5.0 million rows | 2.80 s (2.33 to 3.02) | 2.86 s (2.22 to 3.15) |
| 5,500 vehicles, 3.8 million rows | 2.51 s (1.90 to 2.74) | 2.53 s (1.98 to 2.79) |
