# N640: two cuts can hide an identical MQTT press

State: fixed, [also for one cut](../repeated-alarms.md#in-doubt-a-person-is-told), which `a_press_under_a_number_that_was_acknowledged_counts` failed before. See [repeated-alarms](../repeated-alarms.md#an-acknowledgement-that-nothing-confirms). Found by reading the fix of [N501](N501-mqtt-number-is-reused-across-a-restart.md).

**What it takes.** The broker gets the acknowledgement of a press, and the link or the bridge fails within that round trip. The next alarm with that packet
number has the same bytes, and its first try is lost too, so that the bridge first sees it with `dup`. It gets the earlier press's ID, and pages nobody.

**Cause.** The bridge keeps an ID until a ping's answer shows that the broker has the acknowledgement. If that answer is lost, the ID stays.

**Fix.** If both are the same cut, the input equals that of a lost acknowledgement, and only paging for every `dup` would help. Otherwise the bridge
could forget what a resumed session has not sent again by its first new message. That trusts each broker to resend first, which has not been checked.
