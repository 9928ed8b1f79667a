# S7: a tenant claim that cannot be read gives the whole fleet

State: fixed

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** A claim that was null, or `org:[{"id":"acme"}]` where `org.id` was expected, counted as none. Its holder got
any role in `roles`, unconfined.

**Cause.** The look-up gave null both for a claim that is missing and for one that it could not follow.

**Fix.** Only a claim that is plainly missing counts as none. Null, a path through anything but objects, and a claim that
`_claim_names` leaves to be fetched all get 403. A path whose first key has dots of its own, as a URL has, was never found either,
and is followed.

**Test.** `sign_in/settings.rs`: `a_tenant_claim_that_cannot_be_read_is_refused`. `dispatch/browser/sign-in.test.js`: "a tenant
claim that is null gives nothing", seen to fail on 0.6.0. An older test wrote a missing claim as null, and leaves it out instead.

**Cost.** A provider that sends null for the service's own staff must leave the claim out.
