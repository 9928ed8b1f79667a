# S6: a new tenant gets the vehicles that already have its prefix

State: impossible

**Found by** a model that reviewed release 0.6.0.

**How it showed.** The service sends `acme::truck`. A tenant `acme` is made later, and exports that truck.

**Cause.** The prefix is the ownership.

**Why no fix is possible.** Two cases have the same requests: a position of `acme::truck` under the service's token, and then a token for `acme`. In one, the service's bridge
sends for Acme as the manual says, and Acme must see the truck. In the other the ID is a coincidence, and it must not. Refusing the token until an admin confirms would break the first case's programs.

**Test.** `open_s6_*`, an expected failure.
