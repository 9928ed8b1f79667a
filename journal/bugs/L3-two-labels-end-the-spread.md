# L3: two labelled nodes let one rack hold all copies of a log

State: fixed for clusters in which only some nodes have zones. Without labels, no fix is possible.

**Found by** a reviewer (a model), by reading.

**How it showed.** In the model of placement, with 18 machines in racks of six, of which two had zones, a rack held all three copies of a log.

**Cause.** The rule that spreads a log's copies by the machines' names ended as soon as two zones were named. The rule of zones binds only nodes that have one. So the rest had neither.

**Fix.** The rule of names holds until every active node has a zone. A log that is known to span two zones is exempt, so one forgotten label moves no other node's copies.

**Test.** `two_labels_leave_the_other_machines_spread_by_their_names`, in `topology/tests/placement/stories.rs`. It was seen to fail without the fix.

**Cost.** A partly labelled cluster may move copies once.

**What is left.** Without labels, the same names fit any layout of racks. For every placement there is thus a layout in which one rack holds a whole log.
