# A row is judged alone

**Problem.** A JSON row's vehicle depended on counts over its neighbours (`text/keys.rs`, `text/late.rs`). Eleven bug records, from
[F75](bugs/F75-json-row-changes-its-key.md) to [F361](bugs/F361-row-uuid-stands-in.md), each moved a threshold and traded one wrong case for another.
F75's bad row, which has lost its `vehicle_id`, and [F215](bugs/F215-mixed-sources-refused.md)'s good row, from a source that has only `imei`, are the same bytes.
No count can tell them apart, and a request of one row has nothing to count.

**Decision.** A row's fate is a function of its bytes and the options. The counts are deleted, and `formats/tests/formats/keys.rs` holds every row
to one fate alone, in company and in any order. What remains is to choose which keys count when nothing is declared.

| default keys | F75 with a trip | F75 with `imei` | F215 | senders of 0.5.0 that are refused |
|---|---|---|---|---|
| all of 0.5.0's | wrong ID | wrong ID | read | none |
| all but trips and tracks | refused | wrong ID | read | those with only `trip_id` or `track_id` |
| clear names only | refused | refused | refused until declared | also those with only `id`, `imei`, `plate` or `vin` |
| **exactly one clear name** | refused | refused | refused until declared | also those with `vehicle` beside `device_id` or the like |
| one ID-like key to a row | refused for a row with two | the same | refused until declared | all that send two IDs, such as `id` and `vehicle_id` |

We first took the second, since an IMEI or plate is the vehicle for many senders, and to refuse those at an upgrade loses their positions. That was wrong: it left a false ID by default, even in files where 0.5.0 had refused the row.
We now take the fourth. Unlike the third it is airtight: if a row is read, no subset of its keys is read under another ID. The fifth is too, but refuses the many rows that have a record's `id`.
A list of keys for each token would spare old senders the step, but would keep the fault for just those.

**What this costs.** A sender with only `id` or `imei` must add `?vehicle_column=`. Release 0.5.0 takes that too, so it can be done before the upgrade, and the refusal names it.
A row that loses `gps_time` and keeps `ts` is still read by `ts`. That is a time of the same report, and OwnTracks has no other. `--time-column` forbids it.

## Nested keys

Flattening every row would let `device.id` match the usual name `device_id`, which reads Geotab's rows with no flag. We rejected it: `device.id` or `gps.time` would become a rival
of a key that works today, and an array of varying length would give each row a new set of keys. So only the paths that an option names are opened, and
the objects that usually hold a position, for their flags. Speeds are not taken from there, since flespi's `position.speed` is in km/h and does not say so.

## A misspelt flag (N21)

"No row has that key" is a fact about neighbours. So each row must have each key that is named. That also suits writers that leave out `false`.
Writers leave out a speed of 0 too, and a speed is not worth a position. Its absence refuses a row only beside a key at an edit distance of 1.

## No satellites (N22)

A tracker without a fix repeats its last position, so vans in a tunnel gathered at its mouth. A count of 0 now refuses the row. Phones report 0 with a good position
from Wi-Fi, so a stated accuracy or a true flag overrules the count. A sender that always writes 0 needs `--satellites-min 0`. The OsmAnd path does not count satellites: it has `valid`, and
its senders never read a refusal.

## Cost in instructions

Counted by cachegrind, for reading 200,000 rows on one thread, with this code and 0.5.0's built alike (release, without LTO).

| input | 0.5.0 | first version | now |
|---|---|---|---|
| CSV of four columns | 157M | 156M | 157M |
| flat JSON Lines | 307M | 316M | 315M |
| CSV with `satellites` and `gps_valid`, which 0.5.0 skipped | 182M | 208M | 192M |
| JSON Lines with those | 443M | 433M | 431M |
| JSON Lines with a nested object that is not read | 2,023M | 2,542M | 2,212M |
| 2,000 bodies of one row | 186M | 218M | 154M |

The first version looked through all flags for each pair of a field and a name, and simplified each object's key six times.
