# N60: small edits of tags starve a large import

State: fixed

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** Beside five edits a second, an import of 2 million rows got 503 in 6 of 6 tries of 30 to 39 s, with no row
saved.

**Cause.** Each try worked out all 256 buckets, for seconds, and then needed the head record to be unchanged.

**Fix.** Each part reads the head just before its commit, and needs only its own buckets to be unchanged. Buckets that others have
changed are edited anew, and the limits checked again. After a clash, a part has one bucket.

**Test.** `api/tests/http/changes.rs`: `an_import_is_saved_though_an_edit_comes_after_each_of_its_parts`, seen to fail.

**Cost.** Saves that race through several nodes can pass a limit by one part each.
