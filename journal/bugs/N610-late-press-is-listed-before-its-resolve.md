# N610: a late press is listed before the Resolve that it undid

State: fixed. See [console-says-what-is-true](../console-says-what-is-true.md#order-and-repeats-n610-n611).

**Found by** an independent tester (a model), in Chromium. It was not tried on 0.6.1, which dated alarms in another way.

**Steps.** Send an SOS, and resolve its alert. Then send another whose fix is 30 s old.

The alert is New again, as it must be, and the page and both exports have the same times. But the page sorts its timeline by time, so the latest line is "Resolved",
and "Raised again" stands before the first press. *Raised* is the late press's time, though an earlier message had a later one. A dispatcher may take the alert for handled.

**Cause.** An alarm has only the time of its press, and an action only that of its arrival. The timeline would need each alarm's arrival too.
