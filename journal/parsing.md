# Reading positions

## One meaning, two speeds

The fast path that this section describes has been [replaced](the-way-in.md#parsing).

Files, bodies and trackers all cut their input into named pieces of text, and one function makes a
fix of them. Decimals are rounded from their digits, because a double cannot tell which side of a tie
`13.40000005` is on, and the cluster and the reference must agree to the bit.

That general path was too slow for `scan`, whose whole budget is 670 ns a row. So plain CSV rows take
a single pass that reads eight digits at a time. It may only accept: anything unusual, and every
refusal, goes to the general path, and a property test holds the two to the same output.

Figures are ns a row from `examples/formats_bench.rs`, on one thread of a shared, busy machine.

| | before | after |
|---|---|---|
| CSV body | 278 | 55 |
| CSV file | 339 | 72 |
| CSV file through `Replay` | 386 | 106 |

The "before" build also had inlining between units off. JSON Lines, whose code did not change, went
from 710 to 369 between the same two builds, so the fast path's own gain is about 2.5 times, not 5.

| format | parse | write | bytes a row |
|---|---|---|---|
| binary body | 12 | 17 | 24 |
| CSV body | 55 | 60 | 46 |
| JSON Lines body | 369 | 71 | 79 |
| JSON array body | 509 | 128 | 79 |
| CSV file, gzipped | 213 | 537 | 21 |
| Parquet file | 89 | 134 | 20 |

At peak, JSON costs a tenth of a core and the binary body almost nothing, so the bridge uses binary.

## Why not the `csv` crate

It was not benchmarked; the reason is behaviour. Under RFC 4180, one stray quote makes a field of all
the rows up to the next quote, and a bad row must cost no other. Here a quoted field may span lines
only if its record then has the header's width. That also lets a block be cut for another thread by
looking at most 64 KiB ahead.

A row wider than the header is refused even if the surplus is empty, unless lat and lon both show a
decimal mark. Otherwise `46,07` under a header that ends in an empty `speed` would be read as lat 46,
lon 7.

## Order

A file may be in any order, so nothing can be printed before its last row is read. But a sort is
rarely needed: the order of rows matters only between two positions for one vehicle and time. `Replay`
moves whole batches to their epoch, checks each millisecond's rows for such a pair, and sorts an epoch
only if that check or the received order fails. Its remaining cost is mostly the kernel clearing the
pages that hold the rows. Reading a regular file twice, first only for its received times, would avoid
holding them; that has not been tried.

At first, reaching the memory budget spilled everything, and parsing stood still meanwhile. Now only
the latest epochs go to disk, while the other threads parse on. Inside `scan`, on 65M rows under a
load of about 50, reading and ordering took 157 ns a row on one thread and 53 on eight. Reading the
file is serial, and a profile showed 9 ns a row there going to zeroing new blocks, so blocks are now
reused. The benchmark then gave 35 ns on eight threads, under a different load.

## What other spellings found

182 respellings of four small files (encodings, delimiters, titles, number and date styles) found one
misreading. A spreadsheet's dates as day counts, such as `46174.33334`, were taken for seconds in 1970,
and `scan` printed no alerts and succeeded. Refusing all small times would have broken files that count
from zero, so only numbers in the range of this century's day counts, with more than three places, are
refused. Refusing row by row was not enough either, since `46174.5` passes. The read now stops once
most rows have a fault of the whole column.

Thousands separators in times, month names, and comment lines above JSON Lines are refused with their
cause, and were left so.

libFuzzer ran 500,000 inputs through the body, tracker and archive decoders in 157 s, and found nothing.

## Trackers and the bridge

Traccar's decoder differs from ours on purpose in three ways. It reads a time without a zone in the
host's zone, and we ask for one. It takes the first two parts of `location=46,07,11,1`, and we refuse
it. It ignores a form body once the URL has any parameter, and we read both, since the token may be in
the URL.

The bridge uses MQTT 5, where the client sets how many messages may be unacknowledged. It announces
the protocol's largest packet size, because a broker drops anything above the announced size without
telling anyone; a large message is refused and recorded instead.
