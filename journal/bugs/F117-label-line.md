# F117: a line of labels under the header fails the whole input

State: fixed

**Found by** an independent tester (a model), on the fixes to the readers: the script `reader-fixes/label-line-fails-whole-file.py`.

**How it showed.** `Vehicle ID,Timestamp,Latitude,Longitude,Speed (km/h)` under `vehicle,time,lat,lon,speed` gave a 400 or exit 1. So did
a bad row with the country `LAT` and the fuel `LNG`. The fix of F77 brought this; no release had it.

**Cause.** Any refused row with words for lat and lon was a header, and one rule had to serve both for labels and for joined files.
It was too strict for the first, and too lax for the second (F119).

**Fix.** `formats/src/text/later_header.rs` tells them apart by place. The line right under the header is labels if lat and lon stay and no
name of the header has moved. It is remembered, so it may come again in joined files. A row whose time starts with a digit is no header,
though one may be glued to its end, and two words alone make none unless one stands in a coordinate's column.

**Test.** `formats/tests/formats/accounting.rs`: `labels_under_the_header_cost_no_row` and `a_bad_row_with_words_for_lat_and_lon_is_no_header`.

**Cost.** A unit in a label is not used, as in 0.4.0; `--speed-unit` gives it. A file with a header and no rows, joined to one with wholly
other names and lat and lon in the same columns, is read under the first header.
