# N345: an SOS that is sent again after a dead spot is raised again

State: fixed where the rows come in one request. One by one, they are the input of a second press. See [repeated-alarms](../repeated-alarms.md).

**Found by** an independent tester (a model).

**How it showed.** A tracker missed its answer, and sent the SOS again three minutes later with newer positions. A second `guard.started` came. N192's fix brought this.

**Cause.** Only positions from before the last close show that a clock runs.

**Fix.** [One attempt](../experiments/repeat-beside-later-fixes.patch) counted the slice's own positions, and passed the test. But a press is told before its close, and a position after that would take it back.
It would also hide a second press in a garage just before the truck drives out. A fix needs to know which rows came together.

**No fix is possible if the rows come one by one,** as in the OsmAnd protocol. An alarm is told within a second of its arrival. Until the next row comes, the input is that of a second press on a tracker's last fix, which must be told.
If they come in one request, the SOS and the late positions are still stored and read apart, so `foresee` may see the one without the others. That needs the gateway to mark the row, which changes the stored format.

**Test.** `open_n345_*`, in `triage/tests/corpus/alarms.rs`.
