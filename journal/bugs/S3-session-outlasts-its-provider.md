# S3: a sign-in outlasts the removal of its provider

State: partly fixed

**Found by** an independent tester (a model), before release 0.6.0.

**How it showed.** After `DELETE /v1/sign-in`, or a change of roles, a session kept its rights for up to 12 hours.

**Cause.** A session was a token like any other.

**Fix.** It names its issuer. Removing or replacing that provider revokes its sessions in the same commit. Sessions from 0.6.0 name
none, so they are found in the last six days of the log.

**Test.** `dispatch/browser/sign-in.test.js`: "a session outlasts new settings of its provider, and ends when that is removed",
seen to fail on 0.6.0. `a_session_that_names_no_issuer_*` was not run without its fix; a tester's script failed there.

New settings also end each session that a withdrawn or lowered role may have granted, and all sessions if `roles_claim` or `tenant_claim` changes:
`a_session_ends_with_any_setting_*`, and "a session ends when its role loses its scope" in the browser.

**Cost.** An admin who has signed in, and removes the provider, is signed out too. So are those who hold the same scope by another role.

**What stays.** A change of a person's roles at the provider holds from the next sign-in: "open S3" in the browser. Convoy would have to keep refresh tokens and poll with them,
which has not been tried. A session that is made during the change of settings runs out. So does one from 0.6.0 if the log cannot be read then.
