# N173: a Resolve that is retried covers an SOS that came after the click

State: fixed

**Found by** an independent tester (a model), in a browser.

**How it showed.** The console's node hung, Resolve was clicked, and the driver pressed again 4 s later. After 10 s the console
tried another node, and the alert ended Resolved with both alarms.

**Cause.** The only condition of an action was `if_state`, and a New alert that is raised again is still New. The same held for
Acknowledge, for several alerts at once, and for a standing group that drove off between the look and the click.

**Fix.** A summary has its `raising`: the slice, whether it is an alert, and the count of its alarms. The console sends that back in
`if_raising`. An action on an incident with a later one is refused, and the page says why. It is compared by order and not for
equality, since a board that is still tracing an old alert may date it too late.

**Test.** `dispatch/browser/alarms.test.js`: "Resolve does not cover an SOS that came after the click", and the same for several
alerts. Both were seen to fail.

**Cost.** One field in each summary. A program that sends no `if_raising` acts on the incident as it then is, as before.
