# K46: a JWT is accepted before its `nbf`

State: fixed

**Found by** an independent tester (a model), before release 0.6.0.

**How it showed.** A token whose `nbf` was a day ahead was accepted.

**Cause.** The library checks ID tokens, for which OpenID Connect does not name that claim.

**Fix.** It is checked after the signature, for sign-ins and bearer tokens alike. One that is no number is refused. It may be 60 s
ahead, since providers set it to the moment of issue, by their own clock.

**Test.** `dispatch/browser/sign-in.test.js`: "a token holds only from its nbf on", seen to fail on 0.6.0.

**Cost.** None.
