# F83: a UTF-16 body has every row refused under a 200

State: fixed

**Found by** an independent tester (a model), on clients: the script `clients/utf16-body.py`.

**How it showed.** `send` saved a file that `POST /v1/positions` answered with eight `invalid` rows for three.

**Cause.** Files went through a decoder, while bodies only lost UTF-8's mark. The header was still found, since names are compared
without their punctuation, and zero bytes counted as that.

**Fix.** Files, bodies and OsmAnd requests share one decoder. A header with zero bytes, which is UTF-16 with no mark, is an error that
says so.

**Test.** `formats/tests/formats/meaning.rs`: `utf_16_needs_only_its_mark`.

**Cost.** A body that starts with a mark is copied once while it is parsed. The budget does not count that copy.

**What was ruled out.** Guessing the encoding where there is no mark.
