# L14: a wrong store endpoint is not noticed

State: open for the endpoint. A wrong bucket or prefix [is noticed](../going-back.md#a-typo-in-the-stores-url). Found by a developer (a model), by reading.

**How it shows.** The nodes restart with another endpoint, which has a bucket of the same name. History is uploaded there, and must be copied over after the correction.

**Cause.** The control log records the store's URL (`node/src/history/home.rs`), which has only the bucket and the prefix.

**To try.** Record the endpoint too.

**Test.** [`open/L14-wrong-endpoint-is-not-noticed.py`](../../tests/known-bugs/open/L14-wrong-endpoint-is-not-noticed.py), an expected failure.
