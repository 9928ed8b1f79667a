# K31: the upgrade from 0.3.0 stops a cluster with a large route model for about a minute

State: open

**Found by** the developers (models), while testing that upgrade.

**How it showed.** The first start took about a minute with a model of 560 MB. Positions that wait past their slice's close get `late`.

**Cause.** Nodes of 0.3.0 cannot work with later ones, so all stop together, and each converts its model at its first start.

**Fix.** None has been tried, for lack of time. Converting after the start, or beforehand from a backup, would shorten the stop.

**No test shows it.** It needs the program of 0.3.0 and a model of hundreds of megabytes that this program has learnt. That is too large for a fixture,
and we know no way to learn it in the two minutes that a script has. With a small model the stop is about 5 s.
