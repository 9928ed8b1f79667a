# N1181: the route model is recounted at once at midnight UTC

State: open. No fix has been tried. Found by a model that reviewed the code.

**How it shows.** In the library alone, with a model of 706 MiB, that lesson took 2.8 s of CPU in place of 0.03 s. While a checkpoint held an earlier version, it took 3.9 s, and memory rose from 769 to 1,344 MiB. It was not run on a cluster.

**Cause,** as read. Every node ages the whole model in the same slice (`routes/src/model/mod.rs`), and the next alerts wait for that.

**To try.** Age a share of the tiles in each slice.

**Test.** None yet.
