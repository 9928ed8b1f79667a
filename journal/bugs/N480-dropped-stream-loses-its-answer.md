# N480: a stream that gives way loses the rest of its answer

State: open. No fix has been built.

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it shows.** A WebSocket's sender read late, on a node that was short of connections. It got a fifth of an answer of 1.9 MB, after its rows were saved. Sending them again is safe.

**Cause.** N441's fix hands only HTTP answers to the kernel. After a takeover, `attend` and `gives_way` end the stream at once.

**Expected failure.** `tests/known-bugs/open/N480-*.py`.
