# N1160: one SOS request pages twice if its shard's leader fails

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** A request with an SOS and no time is sent once and answered `saved`, and pages under two `webhook-id`s. That befell 3 to 6 of about 80 presses at a one-way cut, and 2 of 2,356 under kills.

**Cause,** as read. A request without an `Idempotency-Key` gets no delivery ID (`save_as` in `api/src/ingest/mod.rs`). The gateway offers the row to the next leader too, hears `Repeat`, and keeps it as a second row. Without a usable time, each row counts.

**To try.** Give each request that has alarms and no key a random one at the gateway.

**Test.** [`open/N1160-one-sos-request-pages-twice.py`](../../tests/known-bugs/open/N1160-one-sos-request-pages-twice.py), an expected failure.
