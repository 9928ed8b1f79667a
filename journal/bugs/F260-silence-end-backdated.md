# F260: a silence that ends during a catch-up is dated too early

State: fixed

**Found by** an independent tester (a model), who checked the record of requests, with the script `silence-end-backdated.py`.

**How it showed.** Trucks were dark from 50 to 420 s, and two machines were down from 200 to 450 s. The ends were dated 158 to 188 s.

**Cause.** While old slices are published, triage reads the fixes of now, and it dated the end at the old slice.

**Fix.** The end is dated at the latest slice that has closed (`dispatch/src/triage/sentry.rs`).

**Test.** `a_silence_that_ends_while_old_slices_are_published_is_not_dated_back_to_them`, in `api/tests/http/catching_up.rs`.

**Cost.** The date is when the return was seen, which after an outage can be later than the return.
