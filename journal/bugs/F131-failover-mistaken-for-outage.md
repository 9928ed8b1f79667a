# F131: a new coordinator takes parked trucks for a failed feed, and loses real silences

State: fixed

**Found by** an independent tester (a model), on the fixes to dispatch: the script `failover-mistaken-for-outage.py`. The fixes for K10 and
for outages of the feed brought it, and it was never released.

**How it showed.** 300 watched trucks were parked and reported every four minutes, while 40 went silent 10 s apart for five minutes.
With seven kills of the coordinator, 15 or 16 of the 40 were never raised.

**Cause.** The rule for a failed feed counted whatever one look found silent. That included parked vehicles, and a successor's first look
covers over two minutes. Real silences were then held, and dropped when their trucks reported again. A held one also moved the handover back,
and the next successor read that one time both as "fixes are needed from here" and as "nobody has looked since". So it waited out a break that never was.

**Fix.** Only vehicles that were moving count, and they count by the slice in which each fell due, so a successor goes through the same
steps as a coordinator that had stayed. The handover is two times, written together: `lookout-from` and `lookout-unjudged`.

**Test.** In `dispatch/src/triage/silence.rs`, with a new coordinator in every slice: `parked_vehicles_are_no_failure_of_the_feed`,
`a_successor_does_not_take_the_silences_of_many_slices_for_a_failure_of_the_feed` and `a_successor_does_not_take_held_silences_for_a_break`.

**Cost.** A failed feed that takes no more than 20 moving watched vehicles a slice raises each of them, however many parked ones it
takes too. That now also holds after a stop of the cluster. Those alerts are true, but many.
