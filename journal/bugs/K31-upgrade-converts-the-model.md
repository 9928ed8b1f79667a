# K31: the upgrade from 0.3.0 stops a cluster with a large route model for about a minute

State: open

**Found by** the developers (models), while testing that upgrade.

**How it showed.** The first start took about a minute with a model of 560 MB. Positions that wait past their slice's close get `late`.

**Cause.** Nodes of 0.3.0 cannot work with later ones, so all stop together, and each converts its model at its first start.

**Fix.** None has been built. We read the code for two.

- Converting after the start. The control log already holds its knowledge as a future, but each `Settle` entry waits for it, and up to three minutes of those follow a checkpoint. So the log would still stop there, unless
  it queued lessons, which it avoids for the sake of memory.
- Converting tiles side by side. On the manual's machines of two cores that would at best halve the stop.

**No expected failure now.** Only an upgrade from 0.3.0 meets this, and its test judged by a ratio of two times. That test, in `routes/tests/routes/conversion.rs`, wrote 4,000 routes in the format of 0.3.0. Loading them took 95 ms of CPU, and loading the converted model 7 ms. It shows the cost, and not the positions that get `late`,
which takes a model of hundreds of megabytes.
