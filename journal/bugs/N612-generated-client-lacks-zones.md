# N612: a generated Python client lacks two calls for zones

State: open

**Found by** an independent tester (a model). It was not tried on 0.6.1.

**Steps.** Run `openapi-python-client generate --url http://127.0.0.1:7700/v1/openapi.json`. It warns that it leaves out `PUT /v1/zones/{name}`, and the answer of `GET /v1/zones`.

**Likely cause.** Both use the schema `GeoJson`, a `oneOf` that refers to itself for a Feature's geometry. That is valid, but the generator does not resolve it.
A schema of its own for the two geometries would end the recursion. No fix has been tried.
