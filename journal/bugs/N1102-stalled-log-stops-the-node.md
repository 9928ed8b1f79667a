# N1102: a log that nobody reads stops webhooks or ingest, and a full one kills a bridge

State: fixed. Found by an independent tester (a model).

**How it showed.** With the coordinator's standard error on a full pipe, one failed post stopped a webhook's convoys, and no node took over. A bridge whose log was on a full disk panicked at its first line.

**Cause.** Each line was written by the thread that logged it. The bridges used `eprintln!`, which panics if the write fails.

**Fix.** Nodes and bridges log through `tracing-appender`'s non-blocking writer (`cli/src/log.rs`), and clippy refuses `eprintln!` in the bridges.
An exit, also by a panic, waits at most a second for the last lines. The library's guard is dropped on a thread of its own, since it prints to standard output when it gives up, and that may be the same pipe.

**Bounds and cost.** 10,000 lines wait, and later ones are dropped. SIGKILL can now lose the lines of the last instant. The Kafka client's warnings have lost their time and level, since a bridge's lines have neither.

**A lead.** A bridge writes its refusals to standard output by default, and waits for that, since they are data. If that pipe stalls too, the first refusal stops the bridge. `--refusals FILE` avoids it.

**Tests.** `cli/tests/processes/log.rs`.
