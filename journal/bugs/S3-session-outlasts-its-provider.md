# S3: a sign-in outlasts the removal of its provider

State: partly fixed

**Found by** an independent tester (a model), before release 0.6.0.

**How it showed.** After `DELETE /v1/sign-in`, or a change of roles, a session kept its rights for up to 12 hours.

**Cause.** A session was a token like any other.

**Fix.** It names its issuer. Removing or replacing that provider revokes its sessions in the same commit. Sessions from 0.6.0 name
none, so they are found in the last six days of the log.

**Test.** `dispatch/browser/sign-in.test.js`: "a session outlasts new settings of its provider, and ends when that is removed",
seen to fail on 0.6.0. `a_session_that_names_no_issuer_*` was not run without its fix; a tester's script failed there.

**Cost.** An admin who has signed in, and removes the provider, is signed out too.

**What stays.** A change of roles holds from the next sign-in. A session that is made during the removal runs out. So does one
from 0.6.0 if the log cannot be read then.
