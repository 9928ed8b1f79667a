# F77: ordinary files are misread, or refused whole

State: fixed

**Found by** an independent tester (a model), on clients: the script `clients/ordinary-files.py`.

**How it showed, why, and the fixes.**

| file | before | cause | now |
|---|---|---|---|
| two CSV files joined, the second with `lon` first | on another continent, exit 0 | its header was one bad row | a refused row that names lat and lon is a header: skipped if it is the same but for case or a byte order mark, and an error if it moves a field |
| `gps_date` beside `gps_time=100000` | 1970, exit 0 | only `date` was a date | the time column's name with "date" for "time" is its day |
| `heading=NE`, `speed=45 km/h` | every row refused | any unreadable number refused its row | unknown, as -1 is |
| `valid=1.0` | every row refused | a list of words | any number that is 0 or 1 |
| a date with midnight beside a time of day | every row refused | the two were joined as text | midnight is dropped; any other hour is still refused |
| Python's bare `NaN` | every row refused, or a 400 | it is not JSON | outside strings, `NaN` becomes `null` and `Infinity` a huge number, so an infinite accuracy still refuses |

**Test.** `formats/tests/formats/meaning.rs`, and `joined_files_must_have_the_same_columns` in `accounting.rs`.

**Cost.** JSON is searched for two words before it is parsed. A speed column that is wholly unreadable is now dropped without a
word; detection does not use it.

**What failed.** At first every other header was an error, which would have cost files that describe their columns on a second line.

**What was ruled out.** Reading on under the second header: blocks are parsed side by side, under one layout. More names for `date`:
files with two of them and a full timestamp would have become ambiguous.

**What is left.** A second header is known only by its names for lat and lon. A time of day as six digits, with no date column of a
known name, is still Unix seconds.

**Since then.** F117 and F119 replaced the rule for a second header.
An independent tester (a model) also saw that an empty `gps_date` hid a filled `date`, which 0.4.0 read. `date` now counts in such a
row; `a_time_of_day_finds_its_day` tests it.
