# S3: a sign-in outlasts the removal of its provider

State: partly fixed

**Found by** an independent tester (a model), before release 0.6.0.

**How it showed.** After `DELETE /v1/sign-in`, or a change of roles, a session kept its rights for up to 12 hours.

**Cause.** A session was a token like any other.

**Fix.** It names its issuer. Removing or replacing that provider revokes its sessions in the same commit.

**Test.** `dispatch/browser/sign-in.test.js`: "a session outlasts new settings of its provider, and ends when that is removed",
seen to fail on 0.6.0.

**Cost.** An admin who has signed in, and removes the provider, is signed out too.

**What stays.** A change of roles holds from the next sign-in. Sessions from 0.6.0 name no issuer, and run out. So does one that
is made during the removal.
