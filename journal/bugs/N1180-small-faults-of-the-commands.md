# N1180: small faults of the commands

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** A tester met these in a first week's work by the manual.

- A JSON tag for `"t8 "` keeps its space, while CSV positions trim theirs. The watch then guards nothing. Plans and mutes keep such a space too.
- `No alarm`, `nil` and `undefined` in an `alarm` column raise an alarm for each row of a watched truck.
- `export --until 20270111` takes the date for Unix seconds, exports nothing, and exits with 0.
- `export -o x.xlsx`, `x.tsv`, `x.geojson` and `x.csv.zst` write plain CSV. `sim -o X.CSV.GZ` is not gzipped.
- `convoy keys node3.example` renews a certificate without the other names that it had, and does not say so.
- `convoy keys` panics if its output is closed, and leaves half a folder, on which every later run fails.
- `send --now` of a recording with a few stale dates stays at `1 saved`, with no hint at `--start`.
- `alerts --triage --type guard.started` gets 400, though the feed has that type.
- Errors do not name their remedy: `http://` for a node with keys, a missing `CONVOY_CA`, and a time that needs `--time-format`.
- While shards split, status once said `erasing unknown` though there had been no erasure, and `whole copies: 1` with every node up.

**Test.** [`open/N1180-small-faults-of-the-commands.py`](../../tests/known-bugs/open/N1180-small-faults-of-the-commands.py), an expected failure for the first three.
