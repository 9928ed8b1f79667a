# V11: a later save silently undoes a colleague's

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** Of two admins with Settings open, the second to save put back the first one's priorities, base map or webhook
fields. Two could add a webhook of one name.

**Cause.** Each form sent all its fields as they had been loaded.

**Fix.** A form reads the present values, and sends them with the fields that its user has changed. If a colleague has changed one
of the same, it saves nothing and names the new value. The request carries the version of the rules from before that read, and the
node answers 412 if it has moved, upon which the page reads again. Untouched priorities follow the cluster's. A vehicle's tags had
the same fault, and are merged too, but without the version.

**Test.** `dispatch/browser/colleagues.test.js`: the tests of priorities, of the base map and of webhooks, in which a colleague
saves while the request is on its way.

**Cost.** Two reads before each save. Requests without the header are unconditional, as before.
