# N1104: a delayed first try of an import of tags undoes later watches

State: fixed. Found by an independent tester (a model), who also found that a misspelt `if_replaces` was ignored.

**How it showed.** An import was held up, repeated on another node, and followed by a newer one. The first try then arrived, got 208, and had ended about 950 of 1,000 new watches.

**Cause.** A large import has several commits, and only the last was bound to the receipt.

**Fix.** Each earlier commit requires that the receipt is absent. The other writes that take a receipt have one commit each: actions, and all that go through `store::change`.
The query of `POST /v1/tags` was the only one that took unknown parameters, and now refuses them.

**Tests.** `api/tests/http/tags.rs`. It forces the order with `Expect: 100-continue`.
