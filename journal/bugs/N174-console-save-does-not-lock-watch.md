# N174: saving Watched in the console does not take a tenant's watch over

State: fixed

**Found by** an independent tester (a model), on [C13's fix](C13-tenant-ends-the-services-watch.md).

**How it showed.** A haulier had watched its truck. A dispatcher saved the truck's tags with Watched ticked. The haulier could still
end the watch, and the next SOS raised nothing.

**Cause.** The form sends only the fields that were edited, and no answer said whose a watch is.

**Fix.** A vehicle's answer has `watched_by`. Its page shows that, and a save repeats a watch that is the tenant's.

**Test.** `dispatch/browser/tenant.test.js`: "saving a truck's tags takes its haulier's watch over, and the page says whose it is".
It was seen to fail.

**Cost.** A dispatcher who saves only a cargo takes the watch over too. The page says so beforehand.
