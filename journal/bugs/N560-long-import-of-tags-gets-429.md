# N560: a very long import of tags gets 429 partway

State: open. No fix has been tried. Found by a developer (a model), who [measured the log's long lists](../one-commit-with-the-entry.md#long-lists).

**How it shows.** An import for 1.5 million random IDs, with 500 owners and 20 cargoes, stops partway. It can be sent again a few minutes later.

**Cause.** The log names every vehicle of an import, and has 32 MiB for that between two filings. Random IDs hardly compress.

**Test.** [`stress/N560-long-import-of-tags-gets-429.py`](../../tests/known-bugs/stress/N560-long-import-of-tags-gets-429.py), which is run by hand, since a filing can come in between.
