# N612: a generated Python client lacks two calls for zones

State: fixed

**Found by** an independent tester (a model). It was not tried on 0.6.1.

**Steps.** Run `openapi-python-client generate --url http://127.0.0.1:7700/v1/openapi.json`. It warns that it leaves out `PUT /v1/zones/{name}`, and the answer of `GET /v1/zones`.

**Cause.** Both use the schema `GeoJson`, a `oneOf` that referred to itself for a Feature's geometry. That is valid, but the generator does not resolve it.
It also left out every order of `POST /v1/admin` that has fields, since those were objects inside a union's variants. That call then failed on import.

**Fix.** The two geometries, and each order's fields, have schemas of their own.

**Test.** `scripts/check-api` generates a client, imports all of it, and has it put and list a zone and give an order.
